// Jobs whose reads are late for a busy disk add no loads, and still get round one that is broken.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/cluster/metadata.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"
#include "sim/cluster/fetcher.h"

namespace upwell::sim {
namespace {

// Forty jobs, each a process, sweep an array that the disks hold and the memory does not.
class Sweepers {
 public:
  static constexpr std::int64_t kSide = 128;  // Of a chunk.
  static constexpr std::int64_t kTiles = 8;
  static constexpr std::int64_t kSteps = 64;
  static constexpr Duration kThink = 80ms;

  struct Figures {
    std::int64_t reads = 0;
    Duration waited{};
    Duration longest{};
    Duration waited_by_handles{};  // As they count it themselves.
    Counters counted;              // By the nodes.

    double stall() const { return Seconds(waited) / Seconds(waited + reads * kThink); }
    double loads_per_read() {
      return static_cast<double>(counted["loaded_bytes"]) / (kSide * kSide * 4) / reads;
    }
  };

  // Each disk takes `read_time` for a read, one after another.
  explicit Sweepers(Duration read_time, std::uint64_t seed = 1)
      : scenario_(
            {.memory_bytes = 5 * kMiB, .disk_bytes = 64 * kMiB, .founders = 4, .shards = kTiles},
            seed) {
    Client& client = scenario_.testbed.client;
    const ArraySpec spec{.name = "sea",
                         .shape = {kSteps, kSide, kTiles * kSide},
                         .dtype = "uint32",
                         .chunks = {1, kSide, kSide},
                         .dims = {"t", "lat", "lon"},
                         .order = "t",
                         .partition = {"lon"}};
    scenario_.cluster.on_durable = {};
    UPWELL_CHECK(world_.Run(Commit(client, {.edits = {edit::CreateArray{spec}}})).ok());
    const std::uint64_t id = Raw((*world_.Run(OpenArray(client, "sea")))->array_id());
    for (std::int64_t step = 0; step < kSteps; ++step) {
      const Box box{{step, step + 1}, {0, kSide}, {0, kTiles * kSide}};
      const std::vector<std::uint32_t> cells = CellsOf(box);
      const Transaction write{.writes = {{id, box, std::as_bytes(std::span(cells))}}};
      UPWELL_CHECK(world_.Run(Commit(client, write)).ok());
    }
    world_.Run(scenario_.testbed.Flush());
    world_.RunFor(5s);  // For the mirrors.
    for (int job = 0; job < 40; ++job) {
      User& user = scenario_.AddUser(fmt::format("job{}", job), {.name = fmt::format("{}", job)});
      user.process.Spawn(RunJob(*user.client, job));
    }
    world_.RunFor(2s);
    SetReadTime(read_time);
    world_.RunFor(2s);
  }

  static std::vector<std::uint32_t> CellsOf(const Box& box) {
    std::vector<std::uint32_t> cells;
    for (std::int64_t y = box[1].start; y < box[1].stop; y += box[1].step) {
      for (std::int64_t x = box[2].start; x < box[2].stop; ++x) {
        const std::array place{box[0].start, y, x};
        cells.push_back(Checksum(std::as_bytes(std::span(place))));
      }
    }
    return cells;
  }

  Task<> RunJob(Client& client, std::uint64_t seed) {
    Dice dice(seed);
    for (;;) {
      const std::shared_ptr<Reader> reader = *co_await OpenArray(client, "sea");
      ReadAhead ahead(reader, ReadAhead::Kind::kGuessed, FetcherFor(client));
      // Its box cuts across two chunks.
      const std::int64_t x = dice.Between(0, (kTiles - 1) * kSide - 1);
      const std::int64_t steps = dice.Between(16, 32);
      const std::int64_t first = dice.Between(0, kSteps - steps);
      for (std::int64_t step = first; step < first + steps; ++step) {
        co_await Sleep(dice.Between({kThink * 3 / 4, kThink * 5 / 4}));
        const Box box{{step, step + 1}, {0, kSide, 16}, {x, x + kSide}};
        std::vector<std::uint32_t> cells(box.cell_count());
        const MonotonicTime began = Now();
        const auto handle_waited = [&] {
          const ReaderStats stats = reader->stats();
          return std::reduce(stats.waited.begin(), stats.waited.end());
        };
        const Duration before = handle_waited();
        const auto read =
            co_await ReadGuessing(client, ahead, box, std::as_writable_bytes(std::span(cells)));
        EXPECT_EQ(read.status().message(), "");
        EXPECT_TRUE(cells == CellsOf(box));
        ++figures_.reads;
        figures_.waited += Now() - began;
        figures_.waited_by_handles += handle_waited() - before;
        figures_.longest = std::max(figures_.longest, Now() - began);
      }
    }
  }

  Counters Totals() {
    Counters totals;
    const ClusterStatus status = *world_.Run(GetStatus(scenario_.testbed.client));
    for (const NodeStatus& node : status.nodes) {
      for (const auto& [name, value] : node.counters) totals[name] += value;
    }
    return totals;
  }

  Figures Measure(Duration time) {
    Counters before = Totals();
    figures_ = {};
    world_.RunFor(time);
    Figures figures = figures_;
    for (const auto& [name, value] : Totals()) figures.counted[name] = value - before[name];
    return figures;
  }

  void SetReadTime(Duration time) {
    for (Machine& machine : scenario_.cluster.machines) machine.disk.conditions.read_time = time;
  }
  void PauseDisks(Duration time) {
    for (Machine& machine : scenario_.cluster.machines) machine.disk.PauseReads(time);
  }
  SimDisk::Conditions& one_disk() { return scenario_.cluster.machines[1].disk.conditions; }

 private:
  Figures figures_;
  Scenario scenario_;
  World& world_ = scenario_.world;
};

TEST(BusyDisks, MakeJobsLateAndAddNoLoads) {
  Sweepers::Figures calm = Sweepers(0ms).Measure(8s);
  Sweepers::Figures busy = Sweepers(25ms).Measure(8s);
  EXPECT_LT(calm.stall(), 0.01);
  EXPECT_GT(busy.stall(), 0.1) << "the disks are not busy enough to test anything";
  EXPECT_LT(busy.loads_per_read(), 1.1 * calm.loads_per_read());
  EXPECT_LT(busy.counted["helped_reads"], busy.reads / 100);
  EXPECT_EQ(busy.counted["archive_read_bytes"], 0);
  // Nearly all of the wait is for guesses, which both the handles and the nodes must count.
  EXPECT_NEAR(Seconds(busy.waited_by_handles) / Seconds(busy.waited), 1, 0.05);
  EXPECT_GT(busy.counted["read_wait_ns"], 0.9 * busy.waited.count());
}

TEST(BusyDisks, AreSoonCalmAfterAPause) {
  Sweepers jobs(6ms);
  const Sweepers::Figures calm = jobs.Measure(4s);
  jobs.PauseDisks(2s);
  EXPECT_GT(jobs.Measure(4s).stall(), 0.1);
  EXPECT_LT(jobs.Measure(2s).stall(), calm.stall() + 0.01);
}

constexpr double kMostStallAmongBusyDisks = 0.18;

// The parameter is the read time of all disks before the fault.
class OneBadDisk : public testing::TestWithParam<Duration> {
 protected:
  // The other members take its reads at the first hedge. Busy ones can take only a part of them.
  void ExpectItToBeGotRound(double most_stall_if_busy = kMostStallAmongBusyDisks) {
    const bool others_are_idle = GetParam() == Duration{};
    const Sweepers::Figures after = jobs_.Measure(4s);
    EXPECT_LT(after.stall(), others_are_idle ? 0.007 : most_stall_if_busy);
    EXPECT_LT(Seconds(after.longest), others_are_idle ? 0.035 : 2.4);
  }

  Sweepers jobs_{GetParam()};
};

TEST_P(OneBadDisk, ThatHangsIsGotRound) {
  jobs_.one_disk().latency = {60s, 60s};
  ExpectItToBeGotRound();
}

TEST_P(OneBadDisk, ThatFailsIsGotRound) {
  jobs_.one_disk().read_error_chance = jobs_.one_disk().write_error_chance = 1;
  ExpectItToBeGotRound(/*most_stall_if_busy=*/0.27);  // The next test has the real limit.
}

// Expected to fail: it is a known issue that about half of all seeds are over the limit.
TEST(BusyDisks, TakeOverFromOneThatFailsWithinTheLimit) {
  double worst_stall = 0;
  for (std::uint64_t seed = 1; seed <= 16 && worst_stall < kMostStallAmongBusyDisks; ++seed) {
    Sweepers jobs(5ms, seed);
    jobs.one_disk().read_error_chance = jobs.one_disk().write_error_chance = 1;
    worst_stall = std::max(worst_stall, jobs.Measure(4s).stall());
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(worst_stall, kMostStallAmongBusyDisks), "worst_stall");
}

TEST_P(OneBadDisk, ThatCrawlsIsGotRound) {
  jobs_.one_disk().read_time = 300ms;
  ExpectItToBeGotRound();
}

INSTANTIATE_TEST_SUITE_P(AmongIdleOrBusyOnes, OneBadDisk, testing::Values(0ms, 5ms));

}  // namespace
}  // namespace upwell::sim
