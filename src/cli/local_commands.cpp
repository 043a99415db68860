// up, add-node and down.
#include "base/status.h"
#include "cli/commands.h"
#include "cli/moment_option.h"
#include "cli/seed_log.h"
#include "local/local_cluster.h"

namespace upwell {
namespace {

Status Print(const Result<std::string>& addresses) {
  if (addresses.ok()) fmt::print("{}\n", *addresses);
  return addresses.status();
}

Status Up(Arguments arguments) {
  if (arguments.contains("at") && !arguments.contains("from"))
    return Error(Code::kInvalidArgument, "--at goes with --from");
  if (arguments.contains("take_over") &&
      (arguments.contains("from") || !arguments.contains("archive")))
    return Error(Code::kInvalidArgument,
                 "--take-over needs --archive, and does not go with --from");
  LocalCluster cluster(arguments.extract("dir").mapped());
  if (!arguments.contains("from") && !arguments.contains("take_over"))
    return Print(cluster.Up(arguments));
  const auto seed = [&]() -> Status {
    UPWELL_LET(runtime, HostRuntime::Create());
    UPWELL_LET(setup, ReadNodeSetup({{"config", cluster.ConfigPath()}, {"dir", "."}}));
    const auto recovery = runtime->Run(SeedLog(*runtime, setup, arguments, RecoveredNodes::kNew));
    if (recovery.ok()) fmt::print(stderr, "{}", *recovery);
    return recovery.status();
  };
  const auto seeded = [&]() -> Status {
    UPWELL_LET(runtime, HostRuntime::Create());
    UPWELL_LET(setup, ReadNodeSetup({{"config", cluster.ConfigPath()}, {"dir", "."}}));
    std::ignore = runtime->Run(EndSeeding(*runtime, setup));
    return {};
  };
  return Print(cluster.Up(arguments, seed, seeded));
}

}  // namespace

std::vector<Command> LocalCommands() {
  const Option dir = {"--dir", "The directory that holds the whole cluster", Option::kRequired};
  std::vector<Option> up_options = UpOptions();
  up_options.insert(
      up_options.begin(),
      {dir,
       {"--from", "Start a new cluster with a copy of this backup"},
       MomentOption(),
       {"--take-over", "Start a new cluster on the standby that --archive names", Option::kFlag}});
  return {
      {"up", "Start a cluster on this machine, or what is missing from it, and print its addresses",
       "export UPWELL_CLUSTER=$(upwell up --dir ~/cluster --nodes 8 --memory 256MiB --disk 2GiB)",
       up_options, Up},
      {"add-node",
       "Add a node to a cluster that `up` started, and print the addresses",
       "upwell add-node --dir ~/cluster",
       {dir},
       [](const Arguments& given) { return Print(LocalCluster(given.at("dir")).AddNode()); }},
      {"down",
       "Stop a cluster that `up` started. Its data stays",
       "upwell down --dir ~/cluster",
       {dir},
       [](const Arguments& given) { return LocalCluster(given.at("dir")).Down(); }},
  };
}

}  // namespace upwell
