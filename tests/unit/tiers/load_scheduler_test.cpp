// How nodes that know nothing of each other fill a store, and share it among ranks and users.
#include "tiers/load_scheduler.h"

#include <gmock/gmock.h>

#include <deque>
#include <random>

#include "base/units.h"
#include "sim/runtime/world.h"

namespace upwell {
namespace {

// Its loads share the rate evenly.
struct Store {
  std::size_t nodes = 3;
  std::int64_t chunk_bytes = kMiB;
  std::int64_t rate_bytes_per_s = 40 * kMiB;
  Duration latency = 20ms;
  Duration jitter{};
  int cached_percent = 0;  // Of loads, which are spared the latency.
  Duration quick_for{};    // At first it has no latency.
  int loads_at_rest = 0;   // That each node makes before the jobs begin.
  int slices = 8;          // With one, it serves loads one after another.
  int chunks_per_read = 4;
  LoadScheduler::Store kind = LoadScheduler::Store::kDistant;
};

// Each of its threads reads random chunks.
struct Job {
  int threads = 1;
  Rank rank = Rank::kNormal;
  Duration think{};
};

struct Served {
  double share = 0;  // Of the store's rate.
  Duration longest_read{};
};

// Each test runs at its own pace, and a hundred times slower.
class Sharing : public testing::TestWithParam<int> {
 protected:
  std::vector<Served> Serve(Store store, const std::vector<Job>& jobs) {
    store_ = store;
    sim::World world;
    return world.Run(Run(jobs));
  }

 private:
  Task<std::vector<Served>> Run(std::vector<Job> jobs) {
    constexpr Duration kTimed = 30s;
    std::deque<LoadScheduler> nodes;
    for (std::size_t i = 0; i < store_.nodes; ++i) nodes.emplace_back(store_.kind);
    booked_until_ = began_ = Now();
    std::vector<Served> served(jobs.size());
    Scope readers;
    for (LoadScheduler& node : nodes) {
      for (int i = 0; i < store_.loads_at_rest; ++i) std::ignore = co_await Load(node, served[0]);
    }
    for (std::uint32_t user = 0; user < jobs.size(); ++user) {
      const Requester requester{.user = user, .client = 1, .rank = jobs[user].rank};
      for (int i = 0; i < jobs[user].threads; ++i)
        readers.Spawn(OnBehalfOf(requester, Read(nodes, jobs[user].think, served[user])));
    }
    co_await Sleep(5s * GetParam());
    std::ranges::fill(served, Served());
    co_await Sleep(kTimed * GetParam());
    for (Served& job : served) job.share /= Seconds(kTimed) * store_.rate_bytes_per_s;
    co_return served;
  }

  Task<> Read(std::deque<LoadScheduler>& nodes, Duration think, Served& served) {
    const auto load = [&](std::size_t) { return Load(nodes[random_() % nodes.size()], served); };
    for (;; co_await Sleep(think * GetParam())) {
      const MonotonicTime began = Now();
      std::ignore = co_await ForEach(store_.chunks_per_read, store_.chunks_per_read, load);
      served.longest_read = std::max(served.longest_read, (Now() - began) / GetParam());
    }
  }

  Task<Status> Load(LoadScheduler& node, Served& served) {
    const auto turn = co_await node.Turn(store_.chunk_bytes);
    const MonotonicTime began = Now();
    if (began >= began_ + store_.quick_for * GetParam() && Percent() >= store_.cached_percent)
      co_await Sleep((store_.latency + store_.jitter * Percent() / 100) * GetParam());
    for (int slice = 0; slice < store_.slices; ++slice) {
      booked_until_ = std::max(booked_until_, Now()) + Duration(1s) * GetParam() *
                                                           store_.chunk_bytes / store_.slices /
                                                           store_.rate_bytes_per_s;
      co_await SleepUntil(booked_until_);
    }
    node.OnAnswer(store_.chunk_bytes, Now() - began);
    served.share += static_cast<double>(store_.chunk_bytes);
    co_return Status();
  }

  int Percent() { return static_cast<int>(random_() % 100); }

  Store store_;
  MonotonicTime began_;
  MonotonicTime booked_until_;
  std::mt19937 random_{1};
};
INSTANTIATE_TEST_SUITE_P(Slowed, Sharing, testing::Values(1, 100));

constexpr Store kFast{.nodes = 8, .chunk_bytes = 128 * kKiB, .rate_bytes_per_s = 200 * kMiB};

TEST_P(Sharing, AUserWithOneThreadGetsAboutHalfBesideOneWithMany) {
  for (const Duration jitter : {0ms, 30ms}) {
    const auto served = Serve({.jitter = jitter, .loads_at_rest = 40}, {{256}, {1}});
    EXPECT_GT(served[1].share, 0.75 * served[0].share);
    EXPECT_GT(served[0].share + served[1].share, 0.85);
  }
}

TEST_P(Sharing, AUserWhoIsBoundByLatencyLeavesTheRestToTheOther) {
  const auto served = Serve(kFast, {{256}, {1}});
  EXPECT_GT(served[0].share + served[1].share, 0.9);
}

TEST_P(Sharing, FillsAStoreWhoseLatencyVaries) {
  Store noisy = kFast, cached = kFast, slowed = kFast;
  noisy.jitter = 60ms;
  cached.cached_percent = 30;
  slowed.quick_for = 2s;
  EXPECT_GT(Serve(noisy, {{256}})[0].share, 0.9);
  EXPECT_GT(Serve(cached, {{256}})[0].share, 0.9);
  EXPECT_GT(Serve(slowed, {{256}})[0].share, 0.9);
}

// At 2 s, the timing includes the round trips in which the windows open.
TEST_P(Sharing, AStoreThatBecomesFarSlowerIsSoonFullAgain) {
  for (const Duration latency : {200ms, 2000ms}) {
    const Store store{.chunk_bytes = 128 * kKiB, .latency = latency, .quick_for = 1s};
    EXPECT_GT(Serve(store, {{1024}})[0].share, 0.65) << Seconds(latency);
    const auto served = Serve(store, {{512}, {512}});
    EXPECT_GT(served[0].share + served[1].share, 0.6) << Seconds(latency);
  }
}

TEST_P(Sharing, TwoUsersFillAStoreThatHasBecomeSlower) {
  Store slowed = kFast;
  slowed.quick_for = 2s;
  const auto served = Serve(slowed, {{256}, {256}});
  EXPECT_GT(served[0].share + served[1].share, 0.8);
}

TEST_P(Sharing, ALightHighJobIsQuickAndCostsTheOthersLittle) {
  for (const std::size_t nodes : {3, 8, 64}) {
    Store store = kFast;
    store.nodes = nodes;
    const auto served = Serve(store, {{1024}, {4, Rank::kHigh, 1s}});
    EXPECT_GT(served[0].share, 0.9) << nodes;
    EXPECT_LT(served[1].longest_read, nodes < 64 ? 150ms : 300ms) << nodes;
  }
}

TEST_P(Sharing, EachRankGoesFirstAndEachHasAFloor) {
  const auto served = Serve(kFast, {{256, Rank::kHigh}, {256}, {256, Rank::kLow}});
  EXPECT_GT(served[0].share, 0.8);
  EXPECT_GT(served[1].share, 0.04);
  EXPECT_GT(served[2].share, 0.04);
}

TEST_P(Sharing, UsersShareADiskEvenlyAndKeepItBusy) {
  const Store disk{.nodes = 1,
                   .rate_bytes_per_s = 250 * kMiB,
                   .latency = 0ms,
                   .loads_at_rest = 40,
                   .slices = 1,
                   .chunks_per_read = 1,
                   .kind = LoadScheduler::Store::kDisk};
  const auto served = Serve(disk, {{64}, {1}});
  EXPECT_GT(served[1].share, 0.75 * served[0].share);
  EXPECT_GT(served[0].share + served[1].share, 0.99);
}

// As write-back uses it. Gives how many shards were under way at the end.
Task<int> UploadsAtOnce(bool archive_is_full) {
  LoadScheduler scheduler;
  int under_way = 0;
  const auto upload = [&]() -> Task<> {
    for (;;) {
      const auto turn = co_await scheduler.Turn(64 * kMiB);
      ++under_way;
      const Duration took = archive_is_full ? 1s * under_way : 1s;
      co_await Sleep(took);
      --under_way;
      scheduler.OnAnswer(64 * kMiB, took);
    }
  };
  Scope shards;
  for (int i = 0; i < 32; ++i) shards.Spawn(OnBehalfOf({.rank = Rank::kNormal}, upload()));
  co_await Sleep(300500ms);
  co_return under_way;
}

TEST(LoadScheduler, UploadsLeaveAFullArchiveToItsReadersAndFillADistantOne) {
  EXPECT_LE(sim::World().Run(UploadsAtOnce(true)), 3);
  EXPECT_EQ(sim::World().Run(UploadsAtOnce(false)), 32);
}

struct Hedged {
  int requests = 0;
  Duration longest{};
};

// A thousand loads, one every 10 ms. Requests take 50 ms, and one in `period` takes 2 s.
Task<Hedged> LoadWithATail(int period) {
  LoadScheduler scheduler;
  Hedged hedged;
  const auto request = [&]() -> Task<Result<Bytes>> {
    co_await Sleep(++hedged.requests % period == 0 ? 2s : 50ms);
    co_return Bytes::Allocate(kKiB);
  };
  const auto load = [&]() -> Task<> {
    const MonotonicTime began = Now();
    EXPECT_TRUE((co_await scheduler.Hedge(kKiB, [&] { return scheduler.Watch(request()); })).ok());
    hedged.longest = std::max(hedged.longest, Now() - began);
  };
  Scope loads;
  for (int i = 0; i < 1000; ++i) {
    loads.Spawn(load());
    co_await Sleep(10ms);
  }
  co_await loads.Join();
  co_return hedged;
}

TEST(LoadScheduler, AsksAgainForWhatIsStuckButNeverForMuch) {
  EXPECT_EQ(sim::World().Run(LoadWithATail(10'000)).requests, 1000);
  const Hedged rare = sim::World().Run(LoadWithATail(100));
  EXPECT_EQ(rare.requests, 1010);
  EXPECT_LT(rare.longest, 200ms);
  EXPECT_LE(sim::World().Run(LoadWithATail(3)).requests, 1050);
}

Task<std::string> OrderOfTurns() {
  LoadScheduler scheduler;
  std::string order;
  const auto load = [&](char name, MonotonicTime due) -> Task<> {
    const auto turn = co_await scheduler.Turn(kGiB, due);
    order += name;
    co_await Sleep(1s);
  };
  const Requester reader{.client = 1, .rank = Rank::kNormal};
  const Requester guesser{.client = 1, .rank = Rank::kNormal, .guess = true};
  Scope loads;
  loads.Spawn(OnBehalfOf(reader, load('-', {})));
  for (const char name : {'3', '1', '2'})
    loads.Spawn(OnBehalfOf(guesser, load(name, Now() + name * 1s)));
  loads.Spawn(OnBehalfOf(reader, load('r', {})));
  co_await loads.Join();
  co_return order;
}

TEST(LoadScheduler, AClientsReadsGoFirstAndThenItsPrefetchesByDeadline) {
  EXPECT_EQ(sim::World().Run(OrderOfTurns()), "-r123");
}

TEST(LoadScheduler, OneSlowLoadShowsThatADiskCrawls) {
  sim::World world;
  LoadScheduler disk(LoadScheduler::Store::kDisk);
  const auto answer = [](Duration after) -> Task<Result<Bytes>> {
    co_await Sleep(after);
    co_return Bytes::Allocate(kKiB);
  };
  const auto load_time_after = [&](Duration took) -> Task<Duration> {
    const Semaphore::Permit turn = co_await disk.Turn(kKiB);
    std::ignore = co_await disk.Watch(answer(took));
    co_return disk.progress().load_time;
  };
  for (int i = 0; i < 32; ++i) EXPECT_LT(world.Run(load_time_after(1ms)), 2ms);
  EXPECT_GE(world.Run(load_time_after(300ms)), 300ms);
  EXPECT_LT(world.Run(load_time_after(1ms)), 50ms);
}

}  // namespace
}  // namespace upwell
