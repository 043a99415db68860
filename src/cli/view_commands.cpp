// view, and `--archive` on the commands that only look.
#include <netinet/in.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <csignal>
#include <future>
#include <thread>

#include "cli/commands.h"
#include "cli/moment_option.h"
#include "cli/target.h"
#include "cli/view_sources.h"
#include "client/cluster/retry.h"
#include "host/credentials.h"
#include "host/paths.h"
#include "host/services/open_archive.h"
#include "node/archive/markers.h"
#include "recovery/archive_view.h"
#include "recovery/backup.h"
#include "report/json.h"

namespace upwell {
namespace {

// A running cluster changes its markers every few seconds. The rest allows for clocks that differ.
constexpr auto kSurelyStoppedAfter = 5min;

struct View {
  std::string addresses;
  std::string token;
  BackupMoment moment;
  std::string history;  // Tells the moment from others of its version.
};

// The socket keeps the port from others, until a node listens on it too.
Result<std::pair<Fd, std::string>> HoldLoopbackPort() {
  sockaddr_in address = {.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  const int on = 1;
  Fd holder(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (setsockopt(holder.get(), SOL_SOCKET, SO_REUSEADDR, &on, sizeof on) != 0 ||
      bind(holder.get(), reinterpret_cast<const sockaddr*>(&address), size) != 0 ||
      getsockname(holder.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) {
    return SystemError(Code::kUnavailable, "find a free port");
  }
  return std::pair(std::move(holder), fmt::format("127.0.0.1:{}", ntohs(address.sin_port)));
}

// Spares a directory the wait for a pulse.
bool IsLongStopped(const std::filesystem::path& archive) {
  std::error_code error;
  const auto changed = std::filesystem::last_write_time(archive / kMarkerFolder, error);
  return !error && changed < std::filesystem::file_time_type::clock::now() - kSurelyStoppedAfter;
}

Task<Status> ServeView(HostRuntime& runtime, const Arguments& arguments,
                       std::function<void(View)> on_open) {
  UPWELL_CO_LET(opened, co_await OpenMoment(runtime, arguments, "archive"));
  UPWELL_CO_LET(point, co_await ReadBackup(*opened.archive));
  if (!arguments.contains("again") && !IsLongStopped(arguments.at("archive"))) {
    UPWELL_CO_LET(live, co_await IsInUse(*opened.archive, point.found.cluster_id()));
    if (live) {
      co_return Error(Code::kPermissionDenied,
                      "a cluster is running on it; connect to that, stop it, or open a backup");
    }
  }
  const std::unique_ptr<SourceStore> sources = OpenSourcesOfView(runtime);
  UPWELL_CO_LET(first, HoldLoopbackPort());
  UPWELL_CO_LET(second, HoldLoopbackPort());
  const ViewOptions options{{first.second, second.second},
                            fmt::format("{:016x}{:016x}", runtime.Random(), runtime.Random())};
  View view{
      first.second + "," + second.second, options.token, opened.moment,
      fmt::format("{:016x}", point.found.cluster_id() ^ point.found.life() ^ point.last_checksum)};
  // Nodes try again by themselves, and must see an object fail in order to use its parity.
  UPWELL_CO_LET(store, OpenArchive(runtime, arguments.at("archive"), 0, 0ns, /*patience=*/0ns));
  const std::unique_ptr<Archive> archive = AsOf(std::move(store), opened.moment.taken_at);
  on_open(std::move(view));
  co_return co_await ServeArchive(runtime, *archive, *sources, std::move(point), options);
}

// Serves on a thread of its own, for as long as `use` takes.
Status WithView(Arguments arguments, const std::function<Status(const View&)>& use) {
  UPWELL_LET(path, ExpandPath(arguments.at("archive")));
  arguments["archive"] = path;
  UPWELL_LET(runtime, HostRuntime::Create({.node_users = std::set<uid_t>()}));
  std::signal(SIGPIPE, SIG_IGN);
  spdlog::set_level(spdlog::level::off);
  std::promise<Result<View>> opened;
  const std::jthread server([&](const std::stop_token& stop) {
    bool is_open = false;
    const auto on_open = [&](View view) {
      is_open = true;
      opened.set_value(std::move(view));
    };
    const auto failure = runtime->Run(ServeView(*runtime, arguments, on_open),
                                      [&stop] { return stop.stop_requested(); });
    if (failure && is_open) fmt::print(stderr, "upwell: {}: {}\n", path, failure->message());
    if (failure && !is_open) opened.set_value(*failure);
  });
  UPWELL_LET(view, Blame(path, opened.get_future().get()));
  return use(view);
}

// A read waits for its shards by itself, but the nodes count only the sizes of those that they own.
Task<Status> AwaitAllShards(Client& client) {
  UPWELL_CO_TRY(co_await client.Connect());
  for (Retry retry(client); !retry.expired(); co_await retry.Pause()) {
    const Status refreshed = co_await client.RefreshMap();
    if (!refreshed.ok() && !MayPass(refreshed.code())) co_return refreshed;
    const auto map = client.view().map();
    std::size_t served = 0;
    for (std::uint32_t shard = 0; shard < map->shard_count(); ++shard) {
      const auto members = map->WriteSet(ShardId{shard});
      served +=
          std::ranges::count(members, pb::ROLE_SERVING, &ClusterMap::Member::role) == 2 ? 1 : 0;
    }
    if (served > 0 && served == map->shard_count()) co_return Status();
  }
  co_return Status(Code::kUnavailable, "the archive did not open in time");
}

// A failure is also an answer, so that the caller can tell its kind.
Status RunView(const Arguments& arguments) {
  const Status status = WithView(arguments, [](const View& view) {
    fmt::print("{}\n", Dump({{"addresses", view.addresses},
                             {"token", view.token},
                             {"version", Raw(view.moment.version)},
                             {"history", view.history},
                             {"made", TimeOf(view.moment)}}));
    std::fflush(stdout);
    while (std::getchar() != EOF) {
    }
    return Status();
  });
  if (!status.ok())
    fmt::print("{}\n",
               Dump({{"code", static_cast<int>(status.code())}, {"error", status.message()}}));
  return {};
}

}  // namespace

Command WithArchiveOption(Command command) {
  command.options.push_back({"--archive", "Look at a backup or a stopped cluster's archive"});
  command.options.push_back(MomentOption());
  command.run = [run = std::move(command.run)](Arguments arguments) -> Status {
    if (arguments.contains(arguments.contains("archive") ? "cluster" : "at"))
      return {Code::kInvalidArgument, "give either --cluster, or --archive and perhaps --at"};
    if (!arguments.contains("archive")) return run(arguments);
    return WithView(arguments, [&](const View& view) {
      fmt::print(stderr, "As of {}.\n", ToString(view.moment));
      arguments["cluster"] = view.addresses;
      arguments["credentials"] = kNoCredentials;
      arguments["view_token"] = view.token;
      UPWELL_TRY(WithClient(arguments, [](HostRuntime& /*runtime*/, Client& client) {
        return AwaitAllShards(client);
      }));
      return run(arguments);
    });
  };
  return command;
}

std::vector<Command> ViewCommands() {
  return {{"view",
           "Serve an archive to Python's open_archive, which runs this, until its input ends",
           "upwell view /shared/upwell",
           {{"ARCHIVE", "A backup, or a stopped cluster's archive", Option::kRequired},
            MomentOption(),
            {"--again", "This moment was opened before, so do not watch for a running cluster",
             Option::kFlag}},
           RunView}};
}

}  // namespace upwell
