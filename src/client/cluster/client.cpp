#include "client/cluster/client.h"

#include <algorithm>
#include <bit>
#include <tuple>

#include "base/sabotage.h"
#include "client/cluster/retry.h"
#include "wire/methods.h"
#include "wire/probe_method.h"

namespace upwell {
namespace {

constexpr std::int64_t kStagingMessages = 64;

constexpr Duration kConnectLimit = 4s;
// Nodes that refuse outright may be restarting, but more likely the address is wrong.
constexpr Duration kRefusalLimit = 1s;

constexpr Duration kRefreshLimit = 1s;
constexpr Duration kRefreshSpacing = 10ms;
// How long one node may be silent before the next is asked too.
constexpr Duration kAskStagger = 100ms;

// Long, because a runtime that nobody drives may leave a probe half done.
constexpr Duration kProbeLimit = 10s;
constexpr Duration kRecheckPeriod = 500ms;
constexpr Duration kComplaintPeriod = 400ms;

constexpr Duration kPositionLife = 500ms;

}  // namespace

Client::Client(Runtime& runtime, std::shared_ptr<ClusterView> view, ClientOptions options)
    : runtime_(runtime),
      view_(std::move(view)),
      options_(std::move(options)),
      order_seed_(runtime.Random()),
      caller_(runtime, {.token = options_.token,
                        .client = options_.name,
                        .priority = options_.priority,
                        .patience = options_.timeout,
                        .max_streams = options_.max_streams,
                        .large_call_bytes = options_.large_call_bytes()}),
      staging_room_(kStagingMessages * options_.message_bytes) {}

Task<Status> Client::Connect() {
  const MonotonicTime deadline = Now() + std::min(options_.timeout, kConnectLimit);
  std::vector<std::string> seeds = view_->seeds();
  std::ranges::sort(seeds, {},
                    [&](const std::string& seed) { return Checksum(seed, order_seed_); });
  // However many there are, each gets its turn in the first half of the time.
  const Duration stagger = std::min(kAskStagger, (deadline - Now()) / (2 * std::ssize(seeds) + 1));
  for (Retry retry(*this, std::min(options_.timeout, kRefusalLimit));; co_await retry.Pause()) {
    const Status status = co_await AskInTurn(seeds, 0, stagger, deadline);
    if (status.code() != Code::kUnavailable) co_return status;
    if (retry.expired()) {
      co_return Error(Code::kUnavailable,
                      "cannot reach the cluster: {}; check the address, and that it is running",
                      status.message());
    }
  }
}

Task<Status> Client::RefreshMap() {
  StartRefresh();
  const Future<Status> round = refresh_.value();
  co_await round.Wait();
  co_return round.value();
}

void Client::StartRefresh() {
  if (!refresh_) Spawn(RunRefresh(refresh_.emplace()));
}

void Client::NoteMapVersion(std::uint64_t version) {
  if (!refresh_ && version > view_->map()->version()) StartRefresh();
}

void Client::NotePosition(Version position) {
  if (position < position_) return;
  position_ = position;
  position_stale_at_ = Now() + kPositionLife;
}

Task<Version> Client::RecentPosition() {
  // If no node answers, the commit that wants the position will find that out for itself.
  if (Now() >= position_stale_at_) std::ignore = co_await RefreshMap();
  co_return position_;
}

std::vector<NodeId> Client::Contacts() const { return ContactsIn(*view_->routes()); }

std::vector<NodeId> Client::ContactsIn(const ClusterView::Routes& routes) const {
  std::vector<std::tuple<bool, std::uint64_t, NodeId>> ranked;
  for (const ClusterMap::Node& node : routes.map->nodes()) {
    if (!IsRunning(node)) continue;
    const NodeId id{node.id()};
    ranked.emplace_back(routes.suspects.contains(id), Checksum(node.address(), order_seed_), id);
  }
  std::ranges::sort(ranked);
  std::vector<NodeId> nodes;
  for (const auto& [suspect, rank, id] : ranked) nodes.push_back(id);
  return nodes;
}

Task<bool> Client::Probe(NodeId node, Duration patience) {
  const Future<bool> probe = StartProbe(node);
  const bool alive = co_await probe.Wait(Now() + patience) && probe.value();
  if (!alive) view_->SetSuspect(node, true);
  // A node that was expelled for being slow still answers, but is not worth waiting for.
  co_return alive && (IsRunning(*view_->map()->Find(node)) || Sabotaged("wait-for-expelled"));
}

void Client::RecheckSuspects(const ClusterView::Routes& routes) {
  if (routes.suspects.empty() || Now() < next_recheck_) return;
  next_recheck_ = Now() + kRecheckPeriod;
  for (const NodeId suspect : routes.suspects) {
    const ClusterMap::Node* node = routes.map->Find(suspect);
    if (node != nullptr && IsRunning(*node)) StartProbe(suspect);
  }
}

Task<Status> Client::AskForMap(std::string address, std::uint64_t known_version,
                               MonotonicTime deadline, bool* sent) {
  pb::MapRequest request;
  request.set_known_version(known_version);
  UPWELL_CO_LET(reply, co_await caller_.Call<MapMethod>(address, request, deadline, {}, sent));
  if (reply.message.has_map()) {
    UPWELL_CO_LET(map, ClusterMap::Decode(std::move(*reply.message.mutable_map())));
    UPWELL_CO_TRY(view_->Offer(std::move(map)));
  }
  NotePosition(Version{reply.message.position()});
  co_return Status();
}

Task<Status> Client::AskInTurn(std::vector<std::string> addresses, std::uint64_t known_version,
                               Duration stagger, MonotonicTime deadline) {
  Status outcome(Code::kUnavailable, "no node answered");
  std::size_t pending = 0;
  Signal ended;
  const auto ask = [&](std::string address) -> Task<> {
    Status status = co_await AskForMap(std::move(address), known_version, deadline);
    // An answer, even a refusal, says more than another node's silence.
    if (status.ok() || outcome.code() == Code::kUnavailable) outcome = std::move(status);
    --pending;
    ended.NotifyAll();
  };
  Scope asking;
  for (std::string& address : addresses) {
    ++pending;
    asking.Spawn(ask(std::move(address)));
    co_await ended.Wait(Now() + stagger);
    if (outcome.ok() || Now() >= deadline) break;
  }
  while (!outcome.ok() && pending > 0) co_await ended.Wait();
  co_return outcome;
}

// A node that is cut off from the others answers with an old map, so rounds start at different
// nodes. Each new node costs a connection, so they start at contact 0, 1, 0, 2, 0, 1, 0, 3...
std::vector<std::string> Client::MapSources() {
  const auto routes = view_->routes();
  std::vector<std::string> sources;
  for (const NodeId node : ContactsIn(*routes))
    sources.push_back(routes->map->Find(node)->address());
  if (!sources.empty()) {
    const std::ptrdiff_t first = std::countr_zero(++rounds_) % std::ssize(sources);
    std::ranges::rotate(sources, sources.begin() + first);
  }
  for (const ClusterMap::Node& node : routes->map->nodes()) {
    if (!IsRunning(node)) sources.push_back(node.address());
  }
  for (const std::string& seed : view_->seeds()) {
    if (std::ranges::find(sources, seed) == sources.end()) sources.push_back(seed);
  }
  return sources;
}

Task<> Client::RunRefresh(Future<Status> outcome) {
  // Even when this is in the past, it lets the operation that wanted the map go first.
  co_await SleepUntil(std::max(next_refresh_, Now()));
  next_refresh_ = Now() + kRefreshSpacing;
  outcome.Set(co_await AskInTurn(MapSources(), view_->map()->version(), kAskStagger,
                                 Now() + kRefreshLimit));
  refresh_.reset();
}

Future<bool> Client::StartProbe(NodeId node) {
  const auto [probe, is_new] = probes_.try_emplace(node);
  if (is_new) Spawn(RunProbe(node, probe->second));
  return probe->second;
}

// The committer takes a node out if enough of its clients keep saying that they cannot reach it.
void Client::Complain(const ClusterMap::Node& silent) {
  view_->SetSuspect(NodeId{silent.id()}, true);
  std::vector<NodeId> others = Contacts();
  if (std::erase(others, NodeId{silent.id()}) == 0 || others.empty()) return;
  pb::Complaint complaint;
  complaint.set_member(silent.member());
  StartRefresh();
  caller_.Tell<ComplainMethod>(view_->map()->Find(others.front())->address(), complaint);
}

Task<> Client::RunProbe(NodeId node, Future<bool> outcome) {
  const auto map = view_->map();
  const ClusterMap::Node* listed = map->Find(node);
  bool alive = false;
  if (listed != nullptr) {
    Status asked;
    bool sent = false;
    Scope asking;
    asking.Spawn(
        Into(AskForMap(listed->address(), map->version(), Now() + kProbeLimit, &sent), asked));
    while (!co_await asking.Join(Now() + kComplaintPeriod)) {
      // If this process is starved, no node seems to answer in time.
      if (Sabotaged("complain-lightly") || ((co_await RefreshMap()).ok() && asking.size() > 0))
        Complain(*listed);
    }
    alive = asked.ok();
    // An old connection that turns out to be closed proves nothing, and nor does a refused call.
    if (!sent || (!alive && Sabotaged("complain-lightly"))) Complain(*listed);
  }
  if (alive) view_->SetSuspect(node, false);
  outcome.Set(alive);
  probes_.erase(node);
}

}  // namespace upwell
