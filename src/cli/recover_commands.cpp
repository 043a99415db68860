// recover.
#include "base/status.h"
#include "cli/commands.h"
#include "cli/moment_option.h"
#include "cli/seed_log.h"
#include "config/machine_nodes.h"
#include "config/node_setup.h"
#include "etcd/salvage.h"
#include "host/services/directory_disk.h"
#include "local/local_cluster.h"
#include "recovery/recovery_losses.h"

namespace upwell {
namespace {

using Paths = std::vector<std::filesystem::path>;

Task<Status> Salvage(HostRuntime& runtime, const NodeSetup& setup, std::string member_dir) {
  UPWELL_CO_LET(stores, OpenSharedStores(runtime, setup));
  // It goes on with what an interrupted run has copied.
  const Status empty = co_await AwaitEmptyLog(*stores.log);
  if (empty.code() != Code::kAlreadyExists) UPWELL_CO_TRY(empty);
  UPWELL_CO_LET(last,
                Blame("--from-etcd", co_await SalvageLog(runtime, setup, member_dir, *stores.log)));
  fmt::print(
      "Copied the log, up to batch {}, into the new etcd. Start all nodes. If one stops because "
      "the "
      "log has gone backwards, that member had lagged; recover from the archive then.\n",
      last);
  co_return Status();
}

Task<Status> SeedAndReport(HostRuntime& runtime, const NodeSetup& setup,
                           const Arguments& arguments) {
  if (arguments.contains("from_etcd"))
    co_return co_await Salvage(runtime, setup, arguments.at("from_etcd"));
  const auto recovery = co_await SeedLog(runtime, setup, arguments, RecoveredNodes::kSame);
  UPWELL_CO_TRY(recovery);
  std::ignore = co_await EndSeeding(runtime, setup);
  fmt::print("{}", *recovery);
  co_return Status();
}

Task<Status> ListLosses(HostRuntime& runtime, const NodeSetup& setup, Paths node_dirs) {
  UPWELL_CO_LET(stores, OpenSharedStores(runtime, setup));
  std::vector<std::unique_ptr<Disk>> opened;
  std::vector<Disk*> disks;
  for (const std::filesystem::path& dir : node_dirs) {
    UPWELL_CO_LET(disk, OpenDisk(runtime, dir));
    disks.push_back(opened.emplace_back(std::move(disk)).get());
  }
  UPWELL_CO_LET(losses, co_await FindLostWrites(runtime, *stores.archive, disks));
  fmt::print("{}", ToString(losses));
  co_return Status();
}

Status RecoverLocal(HostRuntime& runtime, const Arguments& arguments) {
  LocalCluster cluster(arguments.at("dir"));
  const auto node_dirs = cluster.NodeDirs();
  if (node_dirs.code() == Code::kNotFound) {
    return Error(Code::kNotFound,
                 "{0} holds no cluster. To open a backup there, run `upwell up --dir {0} --from "
                 "BACKUP`",
                 arguments.at("dir"));
  }
  UPWELL_TRY(node_dirs);
  UPWELL_LET(setup, ReadNodeSetup({{"config", cluster.ConfigPath()}, {"dir", node_dirs->front()}}));
  if (!arguments.contains("losses")) {
    UPWELL_TRY(cluster.RefoundEtcd(arguments.contains("discard_etcd"), [&] {
      return runtime.Run(SeedAndReport(runtime, setup, arguments));
    }));
  }
  if (arguments.contains("from_etcd")) return {};
  return runtime.Run(ListLosses(runtime, setup, *node_dirs));
}

Status Recover(const Arguments& arguments) {
  if (arguments.contains("dir") == arguments.contains("config")) {
    return Error(Code::kInvalidArgument, "give either --dir or --config");
  }
  if (arguments.contains("at") && !arguments.contains("from"))
    return Error(Code::kInvalidArgument, "--at goes with --from");
  if (arguments.contains("from_etcd") && arguments.count("from") + arguments.count("losses") > 0)
    return Error(Code::kInvalidArgument, "--from-etcd goes with neither --from nor --losses");
  if (arguments.contains("take_over") &&
      arguments.count("from") + arguments.count("from_etcd") + arguments.count("losses") > 0) {
    return Error(Code::kInvalidArgument,
                 "--take-over goes with none of --from, --from-etcd and --losses");
  }
  UPWELL_LET(created, HostRuntime::Create());
  HostRuntime& runtime = *created;
  if (arguments.contains("dir")) return RecoverLocal(runtime, arguments);
  UPWELL_LET(setup, ReadNodeSetup(arguments));
  return runtime.Run(arguments.contains("losses")
                         ? ListLosses(runtime, setup, NodeDirectories(setup.settings.node.dir))
                         : SeedAndReport(runtime, setup, arguments));
}

}  // namespace

std::vector<Command> RecoverCommands() {
  return {
      {"recover",
       "Reopen what is in the archive, after etcd's data is lost for good",
       "upwell recover --dir ~/cluster && upwell up --dir ~/cluster",
       {{"--dir", "A stopped cluster that `up` made"},
        // Gets past an etcd that cannot start, but loses the writes that only it knew of. For when
        // its data is damaged for good. See journal/switches.md, for the next flag too.
        {"--discard-etcd", "With --dir: go on although two etcd members still have data",
         Option::kFlag},
        {"--config", "A real cluster's settings. Its nodes are stopped, and its etcd is new"},
        {"--from-etcd", "Take the log from this directory of a surviving member, not the archive"},
        {"--from", "First copy this backup into the archive, which must be empty"},
        MomentOption(),
        {"--take-over",
         "The archive is a standby. Cut the first site off from it, and copy nothing",
         Option::kFlag},
        // Reopens what is left, but gives up chunks that might yet return. For when they cannot.
        {"--allow-missing", "Go on although the archive lacks objects; their chunks are lost",
         Option::kFlag},
        {"--losses", "Only list the writes on this machine that a recovery did not restore",
         Option::kFlag}},
       Recover}};
}

}  // namespace upwell
