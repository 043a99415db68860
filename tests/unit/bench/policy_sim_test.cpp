// Whole workloads in the policy simulator: each disease beside its cure.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>
#include <sstream>

#include "bench/policy_sim/comparison.h"
#include "bench/policy_sim/simulation.h"

namespace upwell::bench {
namespace {

constexpr std::int64_t kTiles = 32;
constexpr std::int64_t kSteps = 4000;
constexpr std::int64_t kMemoryChunks = 1024;  // Of all four nodes.

// (time, x), in chunks of one step and 128 KiB, with no clients yet.
Workload Empty(const std::string& start_tier, Duration warmup = {}) {
  std::istringstream lines(nlohmann::json::parse(R"({"name": "test",
      "array": {"dims": ["time", "x"], "shape": [4000, 1048576], "chunks": [1, 32768],
                "dtype": "float32", "order": "time", "partition": ["x"]},
      "cluster": {"nodes": 4, "memory_mib": 32, "disk_mib": 8192, "archive_mib_s": 100,
                  "archive_latency_ms": 20},
      "preloaded_steps": 4000, "start_tier": "archive", "warmup_ms": 0})")
                               .dump() +
                           R"(
      {"client": "first", "kind": "first", "start_ms": 0, "ops": []})");
  Workload workload = *ParseWorkload(lines);
  workload.starts_on_disk = start_tier == "disk";
  workload.warmup = warmup;
  return workload;
}

// Adds a job that reads one chunk at each of `step(0)`, `step(1)` and so on.
void AddJob(Workload& workload, std::int64_t tile, int reads, Duration think, auto step) {
  Client& client = workload.clients.emplace_back(Client{.kind = "job", .start = tile * 7ms});
  for (int i = 0; i < reads; ++i) {
    const std::int64_t at = step(i);
    client.ops.push_back({.box = {{at, at + 1}, {tile * 32768, tile * 32768 + 9}}, .think = think});
  }
}

Workload Loops(double ratio) {
  Workload workload = Empty("disk", 5s);
  const int lap = static_cast<int>(ratio * kMemoryChunks / kTiles);
  for (std::int64_t tile = 0; tile < kTiles; ++tile) {
    AddJob(workload, tile, 750, 20ms, [&](int i) { return i % lap; });
  }
  return workload;
}

TEST(PolicySimulator, ReadaheadOverLruThrashesAndTheForecastDoesNot) {
  const Workload workload = Loops(1.2);
  EXPECT_LT(Simulate(workload, Contender::kLru).all.ready_rate(), 0.1);
  EXPECT_GT(Simulate(workload, Contender::kLruWithReadahead).loaded_over_belady, 4);
  const SimulatedFigures cured = Simulate(workload, Contender::kForecast);
  EXPECT_GE(cured.all.ready_rate(), 0.99);
  EXPECT_LE(cured.loaded_over_belady, 1.5);
  EXPECT_LT(cured.unused_prefetch, 0.03);
  EXPECT_LT(cured.loaded_bytes, Simulate(workload, Contender::kS3Fifo).loaded_bytes);
}

TEST(PolicySimulator, LargerLoopsMeetNoCliff) {
  for (const double ratio : {0.8, 1.5, 2.0, 3.0}) {
    const SimulatedFigures figures = Simulate(Loops(ratio), Contender::kForecast);
    EXPECT_GE(figures.all.ready_rate(), 0.99) << ratio;
    EXPECT_LE(figures.loaded_over_belady, 1.5) << ratio;
  }
}

// The same jobs and archive, with everything taking a hundred times as long.
Workload Slowed(Workload workload) {
  workload.warmup *= 100;
  workload.cluster.archive_latency *= 100;
  workload.cluster.archive_rate_bytes_per_s /= 100;
  for (Client& client : workload.clients) {
    client.start *= 100;
    for (Op& op : client.ops) op.think *= 100;
  }
  return workload;
}

TEST(PolicySimulator, SlowLoopsAreForeseenAsWellAsBriskOnes) {
  const SimulatedFigures figures = Simulate(Slowed(Loops(1.2)), Contender::kForecast);
  EXPECT_GE(figures.all.ready_rate(), 0.99);
  EXPECT_LE(figures.loaded_over_belady, 1.5);
}

TEST(PolicySimulator, ColdSweepsHardlyWaitAndWasteLittle) {
  Workload workload = Empty("archive");
  for (std::int64_t job = 0; job < 96; ++job) {
    const std::int64_t stride = std::array{1, 1, -1, 3}[job % 4];
    AddJob(workload, job % kTiles, 40 + job, 40ms,
           [&](int i) { return 200 + 35 * job + i * stride; });
    workload.clients.back().start = job * 300ms;
  }
  EXPECT_GT(Simulate(workload, Contender::kLru).all.stall_share(), 0.3);
  for (const Workload& paced : {workload, Slowed(workload)}) {
    const SimulatedFigures figures = Simulate(paced, Contender::kForecast);
    EXPECT_LE(figures.all.stall_share(), 0.02);
    EXPECT_LE(figures.archive_read_bytes, 1.15 * figures.distinct_bytes);
  }
}

TEST(PolicySimulator, AnAnnouncedShuffleIsLoadedAtTheArchivesRate) {
  std::mt19937 random(3);
  Workload workload = Empty("archive");
  for (std::int64_t tile = 0; tile < 4; ++tile)
    AddJob(workload, tile, 2000, 1ms, [&](int) { return random() % kSteps; });
  for (const Workload& paced : {workload, Slowed(workload)}) {
    const SimulatedFigures figures = Simulate(paced, Contender::kAnnounced);
    const double least_s = static_cast<double>(figures.distinct_bytes) /
                           static_cast<double>(paced.cluster.archive_rate_bytes_per_s);
    EXPECT_LE(Seconds(figures.all.waited + figures.all.thought) / 4, 1.1 * least_s);
    EXPECT_LE(figures.archive_read_bytes, 1.01 * figures.distinct_bytes);
  }
}

TEST(PolicySimulator, RandomReadsAreNoWorseThanWithPrefetchOff) {
  std::mt19937 random(1);
  for (const char* tier : {"disk", "archive"}) {
    Workload workload = Empty(tier);
    for (std::int64_t tile = 0; tile < kTiles; ++tile) {
      AddJob(workload, tile, 300, 80ms, [&](int) { return random() % 400; });
    }
    const SimulatedFigures on = Simulate(workload, Contender::kForecast);
    const SimulatedFigures off = Simulate(workload, Contender::kLru);
    EXPECT_LE(on.all.waited, off.all.waited * 1.03) << tier;
    EXPECT_LE(on.loaded_bytes, off.loaded_bytes * 1.03) << tier;
  }
}

TEST(PolicySimulator, GuessesGiveWayWhenTheArchiveIsSaturated) {
  std::mt19937 random(2);
  Workload workload = Empty("archive");
  for (std::int64_t job = 0; job < 2 * kTiles; ++job) {
    std::int64_t step = 0;
    AddJob(workload, job % kTiles, 300, 1ms, [&](int i) {
      return step = i == 0 || random() % 5 == 0 ? random() % (kSteps - 300) : step + 1;
    });
  }
  for (const Duration jitter : {0ms, 5ms, 10ms, 20ms}) {
    EXPECT_LE(Simulate(workload, Contender::kForecast, jitter).all.waited,
              Simulate(workload, Contender::kLru, jitter).all.waited * 1.05)
        << Seconds(jitter);
  }
}

TEST(PolicySimulator, TheSameWorkloadGivesTheSameReport) {
  const Workload workload = Loops(1.2);
  std::ostringstream first, second, table;
  ComparePolicies(workload, {}, true, first);
  ComparePolicies(workload, {}, true, second);
  EXPECT_EQ(first.str(), second.str());
  EXPECT_GE(nlohmann::json::parse(first.str())["forecast"]["ready_rate"], 0.99);
  ComparePolicies(workload, {}, false, table);
  EXPECT_THAT(table.str(), testing::HasSubstr("lru+readahead"));
}

}  // namespace
}  // namespace upwell::bench
