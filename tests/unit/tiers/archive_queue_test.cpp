// How the archive's queue shares it among users, and holds them back for one of high priority.
#include "tiers/archive_queue.h"

#include <gtest/gtest.h>

#include <random>

#include "sim/runtime/world.h"

namespace upwell {
namespace {

Task<> ReadCold(ArchiveQueue& queue) { co_return queue.NoteColdRead(); }

// Several loads wait for each turn, and the archive takes longer the more it is sent.
Task<bool> HoldsBackAfter(Duration overload) {
  ArchiveQueue queue;
  int under_way = 0;
  const auto load = [&]() -> Task<> {
    for (;;) {
      const auto turn = co_await queue.Turn(kMiB);
      const Duration took = 20ms * ++under_way;
      co_await Sleep(took);
      --under_way;
      queue.OnRead(kMiB, took);
    }
  };
  Scope loads;
  for (int i = 0; i < 100; ++i) loads.Spawn(load());
  co_await Sleep(overload);
  loads.Cancel();
  co_await OnBehalfOf({.rank = Rank::kHigh}, ReadCold(queue));
  co_return !queue.TryTurn(1).has_value();
}

TEST(ArchiveQueue, HoldsOthersBackOnlyOnceTheArchiveHasBeenFullForAWhile) {
  sim::World world;
  EXPECT_FALSE(world.Run(HoldsBackAfter(500ms)));
  EXPECT_TRUE(world.Run(HoldsBackAfter(1500ms)));
}

// Nodes that send one archive their loads, which share its rate evenly.
class SharedArchive {
 public:
  struct Shape {
    std::size_t nodes = 3;
    std::int64_t chunk_bytes = kMiB;
    std::int64_t rate_bytes_per_s = 40 * kMiB;
    Duration jitter{};
  };

  explicit SharedArchive(Shape shape) : shape_(shape), queues_(shape.nodes) {}

  // Each user's threads read four random chunks at a time. Gives each user's share of the rate.
  Task<std::vector<double>> Shares(std::vector<int> threads) {
    bytes_.resize(threads.size());
    Scope readers;
    for (std::uint32_t user = 0; user < threads.size(); ++user) {
      for (int i = 0; i < threads[user]; ++i)
        readers.Spawn(OnBehalfOf({.user = user, .client = 1, .rank = Rank::kNormal}, Read()));
    }
    co_await Sleep(5s);
    std::ranges::fill(bytes_, 0);
    constexpr Duration kTimed = 30s;
    co_await Sleep(kTimed);
    std::vector<double> shares;
    shares.reserve(bytes_.size());
    for (const double bytes : bytes_)
      shares.push_back(bytes / Seconds(kTimed) / shape_.rate_bytes_per_s);
    co_return shares;
  }

 private:
  Task<> Read() {
    for (;;) std::ignore = co_await ForEach(4, 4, [this](std::size_t) { return Load(); });
  }

  Task<Status> Load() {
    constexpr std::int64_t kSlices = 8;
    ArchiveQueue& queue = queues_[random_() % queues_.size()];
    const auto turn = co_await queue.Turn(shape_.chunk_bytes);
    const MonotonicTime began = Now();
    co_await Sleep(20ms + shape_.jitter * static_cast<std::int64_t>(random_() % 100) / 100);
    for (int slice = 0; slice < kSlices; ++slice) {
      booked_until_ = std::max(booked_until_, Now()) +
                      Duration(1s) * shape_.chunk_bytes / kSlices / shape_.rate_bytes_per_s;
      co_await SleepUntil(booked_until_);
    }
    queue.OnRead(shape_.chunk_bytes, Now() - began);
    bytes_[CurrentRequester().user] += static_cast<double>(shape_.chunk_bytes);
    co_return Status();
  }

  const Shape shape_;
  std::vector<ArchiveQueue> queues_;
  std::vector<double> bytes_;
  MonotonicTime booked_until_;
  std::mt19937 random_{1};
};

std::vector<double> SharesOf(SharedArchive::Shape shape, std::vector<int> threads) {
  sim::World world;
  SharedArchive archive(shape);
  return world.Run(archive.Shares(std::move(threads)));
}

TEST(ArchiveQueue, AUserWithOneThreadGetsAboutHalfBesideOneWithMany) {
  for (const Duration jitter : {0ms, 30ms}) {
    const std::vector<double> shares = SharesOf({.jitter = jitter}, {256, 1});
    EXPECT_GT(shares[1], 0.75 * shares[0]);
    EXPECT_GT(shares[0] + shares[1], 0.85);
  }
}

TEST(ArchiveQueue, AUserWhoIsBoundByLatencyLeavesTheOtherItsHalf) {
  EXPECT_GT(SharesOf({.chunk_bytes = 128 * kKiB, .rate_bytes_per_s = 200 * kMiB}, {256, 1})[0],
            0.5);
}

TEST(ArchiveQueue, FillsAnArchiveWhoseLatencyVariesWidely) {
  const SharedArchive::Shape shape{
      .chunk_bytes = 128 * kKiB, .rate_bytes_per_s = 200 * kMiB, .jitter = 60ms};
  EXPECT_GT(SharesOf(shape, {256})[0], 0.9);
}

}  // namespace
}  // namespace upwell
