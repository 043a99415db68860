#include "web/site.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <map>

#include "base/crypto.h"
#include "client/catalog/admin.h"
#include "client/catalog/room_usage.h"
#include "client/cluster/metadata.h"
#include "os/http_server.h"
#include "os/machine.h"
#include "report/dashboard.h"
#include "report/json.h"
#include "report/tier_map.h"
#include "rpc/tokens.h"
#include "upwell/group_steps.h"
#include "web/assets.h"
#include "web/metrics.h"
#include "wire/methods.h"

namespace upwell {
namespace {

constexpr Duration kOwnStatusTimeout = 2s;
constexpr Duration kClusterTimeout = 5s;
constexpr Duration kUsageTimeout = 2s;  // The other metrics matter most while a node is down.
// However many are watching, the cluster is asked no more often.
constexpr Duration kDashboardLifetime = 1s;
constexpr int kMapBins = 256;
constexpr std::string_view kUseHttps =
    "HTTP/1.1 400 Bad Request\r\nConnection: close\r\n\r\nThis cluster uses TLS: ask for "
    "https://\n";

HttpResponse Unavailable(const Status& failure) { return {503, failure.message() + "\n"}; }
HttpResponse Unauthorized() {
  return {401, "send one of this cluster's tokens as a bearer token\n"};
}
HttpResponse AsJson(const Json& json) { return {200, Dump(json), "application/json"}; }

class Routes {
 public:
  Routes(Runtime& runtime, const Settings& settings, bool has_tls)
      : node_(settings.node),
        has_tls_(has_tls),
        session_secret_(fmt::format("{} {}", runtime.Random(), runtime.Random())),
        port_offset_(ParseAddress(settings.http)->port - ParseAddress(node_.address)->port),
        client_(runtime, std::make_shared<ClusterView>(std::vector{node_.address}),
                {.timeout = kClusterTimeout, .token = node_.peer_token}) {}

  Task<HttpResponse> Answer(HttpRequest request) {
    const std::string& path = request.path;
    if (path == "/") co_return HttpResponse{200, kPageHtml, "text/html; charset=utf-8"};
    if (path == "/page.js") co_return HttpResponse{200, kPageJs, "text/javascript"};
    if (path == "/page.css") co_return HttpResponse{200, kPageCss, "text/css"};
    if (path == "/health") co_return co_await ShowHealth();
    if (const auto session = sessions_.find(request.token); session != sessions_.end())
      request.token = session->second;
    // Only the node knows users and their rights, so it is asked in the user's own name.
    std::optional<Client> user;
    if (!AccessOf(request.token, node_.tokens)) {
      if (request.token.empty()) co_return Unauthorized();
      user.emplace(
          client_.runtime(), std::make_shared<ClusterView>(std::vector{node_.address}),
          ClientOptions{.timeout = kClusterTimeout, .token = request.token, .name = "status-page"});
      const Status admitted = co_await user->Connect();
      if (admitted.code() == Code::kPermissionDenied) co_return Unauthorized();
      if (!admitted.ok()) co_return Unavailable(admitted);
    }
    Client& viewer = user ? *user : client_;
    if (path == "/metrics") co_return co_await ShowMetrics(viewer);
    if (path == "/targets") co_return co_await ShowTargets();
    if (path == "/api/dashboard") co_return co_await ShowDashboard(user ? &*user : nullptr);
    if (path == "/api/session") co_return AsJson(SessionFor(request.token));
    if (path == "/api/arrays") co_return co_await ShowArrays(viewer);
    constexpr std::string_view kSteps = "/metrics/steps/";
    if (path.starts_with(kSteps)) co_return co_await ShowSteps(viewer, path.substr(kSteps.size()));
    constexpr std::string_view kTiers = "/api/tiers/";
    if (std::uint64_t id = 0;
        path.starts_with(kTiers) && absl::SimpleAtoi(path.substr(kTiers.size()), &id)) {
      co_return co_await ShowTiers(viewer, ArrayId{id});
    }
    co_return HttpResponse{404, "no such page\n"};
  }

 private:
  // What the page keeps and sends in place of a token. Without TLS it cannot tell this process from
  // a stranger who takes the port later, so that must be worth nothing by then.
  std::string SessionFor(const std::string& token) {
    if (has_tls_) return token;
    std::string key = absl::BytesToHexString(Sha256(session_secret_ + token));
    sessions_[key] = token;
    return key;
  }

  Task<Result<Reply<pb::StatusResponse>>> OwnStatus() {
    co_return co_await client_.caller().Call<StatusMethod>(node_.address, {},
                                                           Now() + kOwnStatusTimeout);
  }

  // Needs no token, so it gives no detail.
  Task<HttpResponse> ShowHealth() {
    const auto status = co_await OwnStatus();
    if (status.ok() && status->message.problems().empty()) co_return HttpResponse{200, "ok\n"};
    co_return HttpResponse{503, "unwell; `upwell status` says why\n"};
  }

  Task<HttpResponse> ShowMetrics(Client& viewer) {
    const auto own = co_await OwnStatus();
    if (!own.ok()) co_return Unavailable(own.status());
    Counters counters(own->message.counters().begin(), own->message.counters().end());
    counters["problems_now"] = own->message.problems_size();
    // The committer alone speaks for the cluster, or each scrape would cost every node a call.
    const Status reached = co_await client_.RefreshMap();
    std::string of_names;
    const auto map = client_.view().map();
    if (reached.ok() && map->committer() && map->committer()->address() == node_.address) {
      if (const auto cluster = co_await GetStatus(client_); cluster.ok()) {
        counters["cluster_shards_now"] = cluster->shards;
        counters["cluster_shards_with_one_copy_now"] = cluster->shards_with_one_copy;
        counters["cluster_spare_failures_now"] = cluster->spare_failures;
        counters["cluster_shards_with_no_copy_now"] = cluster->shards_with_no_copy;
        counters["cluster_shards_moving_now"] = cluster->shards_moving;
      }
      const auto room = co_await Within(Now() + kUsageTimeout, GetUsage(viewer, ""));
      if (room && room->ok()) of_names = FormatUsageMetrics(**room);
    }
    co_return HttpResponse{200, FormatMetrics(counters) + of_names, "text/plain; version=0.0.4"};
  }

  // A forecast that has yet to appear is as late as one that has published nothing.
  static Task<HttpResponse> ShowSteps(Client& viewer, std::string name) {
    const auto listing = co_await List(viewer, name);
    if (!listing.ok() && listing.code() != Code::kNotFound) co_return Unavailable(listing.status());
    Counters counters;
    counters["latest_step_now"] = -1;
    if (listing.ok()) {
      if (const auto steps = GroupSteps::Of(*listing); steps.ok())
        counters["latest_step_now"] = steps->latest().value_or(-1);
    }
    co_return HttpResponse{200, FormatMetrics(counters), "text/plain; version=0.0.4"};
  }

  // For Prometheus's discovery. A node that is down stays listed, at its likely port, to be missed.
  Task<HttpResponse> ShowTargets() {
    const auto cluster = co_await GetStatus(client_);
    if (!cluster.ok()) co_return Unavailable(cluster.status());
    Json targets = Json::array();
    for (const NodeStatus& node : cluster->nodes) {
      const auto address = ParseAddress(node.address);
      if (!address.ok() || node.state == "drained") continue;
      const auto told = node.counters.find("http_port_now");
      const auto port = told != node.counters.end() ? told->second : address->port + port_offset_;
      targets.push_back(WithPort(node.address, static_cast<int>(port)));
    }
    co_return AsJson(Json::array({{{"targets", targets}}}));
  }

  // All viewers share one dashboard, whose sweeps and problems name arrays that a `user` may have
  // no right to.
  Task<HttpResponse> ShowDashboard(Client* user) {
    if (const Status made = co_await RefreshDashboard(); !made.ok()) co_return Unavailable(made);
    Json dashboard = dashboard_;
    if (user == nullptr) co_return AsJson(dashboard);
    dashboard["sweeps"].clear();
    if (dashboard["healthy"] == true) co_return AsJson(dashboard);
    const auto status = co_await GetStatus(*user);
    if (!status.ok()) co_return Unavailable(status.status());
    dashboard["summary"] = Judge(*status).sentences;
    co_return AsJson(dashboard);
  }

  Task<Status> RefreshDashboard() {
    const auto turn = co_await dashboard_turn_.Acquire(1);
    if (Now() < dashboard_stale_at_) co_return Status();
    UPWELL_CO_LET(status, co_await GetStatus(client_));
    const Dashboard made = maker_.Next(status, std::chrono::steady_clock::now());
    dashboard_ = Json({{"safe", made.health.safe},
                       {"healthy", made.health.healthy},
                       {"summary", made.health.sentences},
                       {"period", made.period},
                       {"figures", made.figures},
                       {"nodes", made.nodes},
                       {"loads", made.loads},
                       {"sweeps", made.sweeps}});
    dashboard_stale_at_ = Now() + kDashboardLifetime;
    co_return Status();
  }

  static Task<HttpResponse> ShowArrays(Client& viewer) {
    const auto listing = co_await List(viewer, "");
    if (!listing.ok()) co_return Unavailable(listing.status());
    Json arrays = Json::array();
    for (const ArrayInfo& array : listing->arrays) {
      arrays.push_back({{"id", std::to_string(array.id)}, {"name", array.spec.name}});
    }
    co_return AsJson(arrays);
  }

  Task<HttpResponse> ShowTiers(Client& viewer, ArrayId id) {
    const auto turn = co_await survey_turn_.Acquire(1);
    const auto array = co_await RefreshArray(viewer, id);
    if (!array.ok()) {
      co_return HttpResponse{array.code() == Code::kNotFound ? 404 : 503, array.status().message()};
    }
    const auto facts = (*array)->facts();
    const auto map = co_await MapTiers(viewer, facts->info, kMapBins);
    if (!map.ok()) co_return Unavailable(map.status());
    Json bins = Json::array();
    for (const TierMap::Bin& bin : map->bins) {
      bins.push_back({{"start", bin.start},
                      {"stop", bin.stop},
                      {"chunks", bin.chunks},
                      {"memory", bin.in_memory},
                      {"disk", bin.on_disk},
                      {"dropped", bin.dropped}});
    }
    co_return AsJson({{"order", facts->info.spec.order},
                      {"latest", facts->info.latest ? Json(*facts->info.latest) : Json()},
                      {"silent_nodes", map->silent_nodes},
                      {"bins", bins}});
  }

  const NodeOptions& node_;
  const bool has_tls_;
  const std::string session_secret_;
  std::map<std::string, std::string> sessions_;  // At most one for each token that was good.
  const int port_offset_;
  Client client_;
  Semaphore dashboard_turn_{1};
  Semaphore survey_turn_{1};
  DashboardMaker maker_;
  Json dashboard_;
  MonotonicTime dashboard_stale_at_ = MonotonicTime::min();
};

Task<> Serve(Runtime& runtime, Settings settings, bool has_tls,
             std::unique_ptr<StreamListener> listener, Future<bool> stop) {
  Routes routes(runtime, settings, has_tls);
  Scope scope;
  scope.Spawn(
      ServeHttp(*listener, [&](HttpRequest request) { return routes.Answer(std::move(request)); }));
  co_await stop.Wait();
}

}  // namespace

Result<std::unique_ptr<Site>> Site::Start(const NodeSetup& setup) {
  UPWELL_LET(runtime, HostRuntime::Create({.tls = setup.credentials.tls,
                                           .node_users = setup.credentials.node_users}));
  UPWELL_LET(listener, StreamListener::Open(runtime->poller(), setup.settings.http,
                                            setup.credentials.tls, kUseHttps));
  return std::make_unique<Site>(std::move(runtime), std::move(listener), setup.settings,
                                setup.credentials.tls != nullptr);
}

Site::Site(std::unique_ptr<HostRuntime> runtime, std::unique_ptr<StreamListener> listener,
           const Settings& settings, bool has_tls)
    : runtime_(std::move(runtime)),
      thread_([this, task = Serve(*runtime_, settings, has_tls, std::move(listener),
                                  stop_)]() mutable { runtime_->Run(std::move(task)); }) {}

Site::~Site() {
  runtime_->Post([this] { stop_.Set(true); });
  thread_.join();
}

}  // namespace upwell
