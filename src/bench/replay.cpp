#include "bench/replay.h"

#include <algorithm>
#include <semaphore>
#include <thread>

#include "base/status.h"
#include "bench/lane.h"
#include "bench/parallel.h"
#include "host/cores.h"

namespace upwell::bench {
namespace {

constexpr unsigned kCoresPerLane = 4;
constexpr unsigned kMaxLanes = 8;
// Lets every lane start, and early writers make their cells.
constexpr Duration kLeadIn = 500ms;
constexpr Duration kSamplePeriod = 1s;
// Workloads tend to schedule on whole seconds. Samples come just before, outside the bursts.
constexpr Duration kSampleLead = 50ms;
constexpr Duration kCheckInPeriod = 200ms;

Result<Cluster> Connect(const std::string& addresses, ConnectOptions options, unsigned threads) {
  options.io_threads = static_cast<int>(threads);
  return Cluster::Connect(addresses, options);
}

// Gives each client its handles, and deals the clients out to lanes.
Result<std::vector<std::vector<Player>>> Cast(const Workload& workload, const Cluster& readers,
                                              const Cluster& writers, std::size_t lanes,
                                              const BenchOptions& options) {
  const std::string& name = workload.array.name;
  std::vector<std::vector<Player>> players(lanes);
  for (std::size_t i = 0; i < workload.clients.size(); ++i) {
    players[i % lanes].push_back({.client = &workload.clients[i]});
  }
  std::optional<Snapshot> snapshot;
  if (options.declared) {
    UPWELL_LET(array, readers.OpenArray(name));
    UPWELL_LET(taken, readers.TakeSnapshot(array.info()->id));
    snapshot = taken;
  }
  UPWELL_TRY(RunInParallel(options, "opening", std::ssize(workload.clients), [&](std::int64_t i) {
    Player& player = players[i % lanes][i / lanes];
    const bool writes = std::ranges::count(player.client->ops, Op::Kind::kWrite, &Op::kind) > 0;
    UPWELL_LET(array, (writes ? writers : readers).OpenArray(name));
    player.array = array;
    if (!snapshot) return Status();
    UPWELL_LET(frozen, readers.OpenArray(name, &*snapshot));
    player.stream = frozen.OpenStream();
    return Status();
  }));
  return players;
}

class Run {
 public:
  Run(const Workload& workload, const BenchOptions& options, Ledger& ledger, Cluster cluster)
      : options_(options), cluster_(std::move(cluster)), stage_(workload, ledger) {
    for (const Client& client : workload.clients) total_ops_ += std::ssize(client.ops);
    stage_.on_written = [this](std::int64_t step, Duration when) {
      for (Lane& lane : lanes_) lane.StepWritten(step, when);
    };
    stage_.on_answered = [this] { wanted_samples_.release(); };
  }

  Result<Trace> Play(std::vector<std::vector<Player>> players) {
    while (lanes_.size() < players.size()) {
      UPWELL_LET(runtime, HostRuntime::Create());
      lanes_.emplace_back(stage_, std::move(runtime));
    }
    UPWELL_TRY(TakeSample());
    trace_.samples.front().begin = trace_.samples.front().end = -kLeadIn;
    stage_.origin = std::chrono::steady_clock::now() + kLeadIn;
    trace_.start = std::chrono::system_clock::now() + kLeadIn;
    if (options_.announce_start) options_.announce_start(trace_.start);
    {
      std::vector<std::jthread> threads;
      threads.reserve(lanes_.size());
      for (std::size_t i = 0; i < lanes_.size(); ++i) {
        threads.emplace_back(&Lane::Run, &lanes_[i], std::move(players[i]));
      }
      const Status watched = Watch();
      for (Lane& lane : lanes_) lane.Stop();
      UPWELL_TRY(watched);
    }
    std::ignore = TakeSample();
    GatherCalls();
    return std::move(trace_);
  }

 private:
  Status TakeSample() {
    const Duration begin = stage_.Elapsed();
    UPWELL_LET(status, cluster_.GetStatus());
    for (NodeStatus& node : status.nodes) node.sweeps.clear();
    trace_.samples.push_back({begin, stage_.Elapsed(), std::move(status)});
    return {};
  }

  // Samples each period, when the warm-up ends, and after each step's burst of reads.
  Status Watch() {
    const Duration warm = stage_.workload.warmup - kSampleLead;
    for (Duration next = -kSampleLead; stage_.ops_done < total_ops_;) {
      UPWELL_TRY(CheckIn(options_, "running", stage_.ops_done, total_ops_));
      const Duration pause = std::min(next - stage_.Elapsed(), kCheckInPeriod);
      if (!wanted_samples_.try_acquire_for(pause) && stage_.Elapsed() < next) continue;
      std::ignore = TakeSample();  // Clients report a cluster that is down.
      const Duration now = stage_.Elapsed();
      next = ((now + kSampleLead) / kSamplePeriod + 1) * kSamplePeriod - kSampleLead;
      if (now < warm) next = std::min(next, warm);
    }
    return {};
  }

  void GatherCalls() {
    for (Lane& lane : lanes_) std::ranges::move(lane.TakeCalls(), std::back_inserter(trace_.calls));
    std::ranges::sort(trace_.calls, {}, &Call::begin);
    trace_.skipped_ops = total_ops_ - std::ssize(trace_.calls);
    for (const auto& [index, step] : stage_.steps.all()) trace_.skipped_ops -= step.awaits;
  }

  const BenchOptions& options_;
  Cluster cluster_;
  Stage stage_;
  std::int64_t total_ops_ = 0;
  std::vector<Lane> lanes_;
  std::counting_semaphore<> wanted_samples_{0};
  Trace trace_;
};

}  // namespace

Result<Trace> Replay(const Workload& workload, const std::string& addresses,
                     const BenchOptions& options, Ledger& ledger) {
  const unsigned lanes =
      std::clamp(static_cast<unsigned>(UsableCores()) / kCoresPerLane, 1U, kMaxLanes);
  // Jobs and ranks are separate programs, so a read must not queue behind writes in the client.
  // Connections with equal settings would share their threads, hence the unequal counts.
  ConnectOptions of_jobs = options.connect;
  of_jobs.read_ahead_bytes *= std::ssize(workload.clients);  // Each program would have its own.
  UPWELL_LET(readers, Connect(addresses, of_jobs, 2 * lanes));
  UPWELL_LET(writers, Connect(addresses, options.connect, lanes));
  UPWELL_LET(players, Cast(workload, readers, writers, lanes, options));
  return Run(workload, options, ledger, readers).Play(std::move(players));
}

}  // namespace upwell::bench
