// bench and simulate.

#include <absl/strings/numbers.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <iostream>
#include <sstream>

#include "base/status.h"
#include "bench/bench.h"
#include "bench/policy_sim/comparison.h"
#include "cli/commands.h"
#include "cli/target.h"
#include "config/quantity.h"
#include "config/settings.h"
#include "local/local_cluster.h"
#include "os/signals.h"
#include "report/health.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;

// The flags for `up`: those that were typed, and the workload's cluster for the rest.
Arguments ClusterArguments(const Arguments& typed, const bench::ClusterShape& shape) {
  Arguments arguments = typed;
  arguments.erase("dir");
  arguments.erase("credentials");
  arguments.insert({{"nodes", std::to_string(shape.nodes)},
                    {"memory", std::to_string(shape.memory_bytes)},
                    {"disk", std::to_string(shape.disk_bytes)},
                    {"archive_rate", std::to_string(shape.archive_rate_bytes_per_s)},
                    {"archive_latency", fmt::format("{}s", Seconds(shape.archive_latency))}});
  return arguments;
}

Status Reshape(bench::ClusterShape& shape, const Arguments& for_up) {
  UPWELL_LET(settings, ParseSettings(OnlySettings(for_up)));
  UPWELL_LET(nodes, NodeCount(for_up));
  shape = {static_cast<int>(nodes), settings.node.memory_bytes, settings.node.disk_bytes,
           settings.archive_rate_bytes_per_s, settings.archive_latency};
  return {};
}

Status Replay(const bench::Workload& workload, Target target, const Arguments& arguments) {
  const Progress progress;
  const auto show = [&](std::string_view phase, std::int64_t done, std::int64_t total) {
    progress.Show(phase, done, total);
  };
  const auto announce = [&](std::chrono::system_clock::time_point start) {
    if (!arguments.contains("json")) return;
    std::cout << fmt::format("starts at {:.6f}\n", Seconds(start.time_since_epoch())) << std::flush;
  };
  UPWELL_LET(priority,
             Blame("--priority", ParsePriority(ValueOr(arguments, "priority", "normal"))));
  target.options.priority = priority;
  std::ostringstream figures;
  const auto right = bench::RunBench(workload, target.addresses,
                                     {.connect = std::move(target.options),
                                      .json = arguments.contains("json"),
                                      .declared = arguments.contains("declared"),
                                      .replace = arguments.contains("replace"),
                                      .report = ValueOr(arguments, "report"),
                                      .progress = show,
                                      .announce_start = announce},
                                     figures);
  progress.Clear();
  std::cout << figures.view() << std::flush;
  UPWELL_TRY(right);
  return *right ? Status() : Error(Code::kDataLoss, "some operations were wrong or failed");
}

Status ReplayOnOwnCluster(bench::Workload& workload, const Arguments& arguments) {
  const Arguments for_up = ClusterArguments(arguments, workload.cluster);
  UPWELL_TRY(Reshape(workload.cluster, for_up));
  // /tmp is often memory, which must not stand in for a disk.
  const char* temporary = std::getenv("TMPDIR");
  const fs::path parent = ValueOr(arguments, "dir", temporary ? temporary : "/var/tmp");
  fs::create_directories(parent);
  std::string dir = parent / "upwell-bench-XXXXXX";
  if (mkdtemp(dir.data()) == nullptr) throw std::system_error(errno, std::generic_category(), dir);

  BlockStopSignals();
  std::atomic<bool> interrupted = false;
  const StopSignals signals([&] { interrupted = true; });
  LocalCluster cluster(dir, /*tied=*/true);
  const auto addresses = cluster.Up(for_up);
  Status status = addresses.status();
  if (status.ok()) {
    status = Replay(workload, {*addresses, {.interrupted = [&] { return interrupted.load(); }}},
                    arguments);
  }
  const Status stopped = cluster.Down();
  if (arguments.contains("keep")) {
    fmt::print(stderr, "The stopped cluster, with its logs, is in {}\n", dir);
  } else {
    fs::remove_all(dir);
  }
  return status.ok() ? stopped : status;
}

Status ReplayOnRunningCluster(bench::Workload& workload, Arguments arguments) {
  for (const Option& option : UpOptions()) {
    if (!arguments.contains(option.key())) continue;
    return Error(Code::kInvalidArgument, "{} is for a cluster that bench starts, not for --cluster",
                 option.name);
  }
  arguments.emplace("timeout", "30s");
  UPWELL_LET(target, FindTarget(arguments));
  UPWELL_LET(status, AskStatus(target));
  const auto answers = [](const NodeStatus& node) { return !node.counters.empty(); };
  bench::ClusterShape& shape = workload.cluster;
  shape.nodes = std::max<int>(1, std::ranges::count_if(status.nodes, answers));
  shape.memory_bytes = CounterOf(Totals(status), "memory_cap_bytes_now") / shape.nodes;
  shape.disk_bytes = CounterOf(Totals(status), "disk_cap_bytes_now") / shape.nodes;
  return Replay(workload, target, arguments);
}

Status Bench(const Arguments& arguments) {
  UPWELL_LET(workload, bench::LoadWorkload(arguments.at("workload")));
  double& land = workload.land;
  if (!absl::SimpleAtod(ValueOr(arguments, "land", "0.3"), &land) || !(land >= 0 && land <= 1))
    return Error(Code::kInvalidArgument, "--land must be a number from 0 to 1");
  return arguments.contains("cluster") ? ReplayOnRunningCluster(workload, arguments)
                                       : ReplayOnOwnCluster(workload, arguments);
}

Status Simulate(const Arguments& arguments) {
  UPWELL_LET(workload, bench::LoadWorkload(arguments.at("workload")));
  UPWELL_TRY(Reshape(workload.cluster, ClusterArguments(arguments, workload.cluster)));
  UPWELL_LET(jitter, ParseDuration(ValueOr(arguments, "archive_jitter", "0s")));
  bench::ComparePolicies(workload, jitter, arguments.contains("json"), std::cout);
  return {};
}

}  // namespace

std::vector<Command> BenchCommands() {
  const Option workload = {"WORKLOAD", "A workload file, in JSON Lines", Option::kRequired};
  const Option json = {"--json", "End with the figures as one line of JSON", Option::kFlag};
  std::vector<Option> simulated = {workload, json, {"--nodes", "How many nodes there are"}};
  for (const char* key : {"memory", "disk", "archive_rate", "archive_latency"}) {
    simulated.push_back(FindSetting(key)->option());
  }
  simulated.push_back({"--archive-jitter", "The median of a random delay on each archive request"});
  std::vector<Option> options = {
      workload,
      json,
      {"--report", "Draw the run's plots into this HTML file"},
      {"--declared", "Clients declare their reads ahead", Option::kFlag},
      {"--land", "The share of cells that are land, and hold the fill value (0.3)"},
      {"--priority", "Of its clients: low, normal or high (normal)"},
      {"--cluster", "HOST:PORT of a running cluster to use, whose caches are emptied first"},
      {"--credentials", "With --cluster: an `admin` directory from `upwell init`"},
      {"--replace", "With --cluster: delete an array that has the workload's name", Option::kFlag},
      {"--dir", "Where its own cluster's directory goes ($TMPDIR, or /var/tmp)"},
      {"--keep", "Keep that directory, with its logs", Option::kFlag}};
  std::ranges::move(UpOptions(), std::back_inserter(options));
  return {{"bench",
           "Replay a workload on a cluster of its own, check every value, and print the figures",
           "upwell bench forecast.jsonl --prefetch off --json", options, Bench},
          {"simulate",
           "Replay a workload through the prefetcher in simulated time, beside other policies",
           "upwell simulate forecast.jsonl --memory 128MiB", simulated, Simulate}};
}

}  // namespace upwell
