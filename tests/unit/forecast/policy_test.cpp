// What one owner loads and evicts. The tests of the policy simulator cover whole workloads.
#include "forecast/policy.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include "forecast/announcement.h"
#include "forecast/reader_model.h"
#include "ocean.h"

namespace upwell {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A node that owns everything, and whose loads take no time.
struct Owner {
  explicit Owner(std::int64_t memory_chunks = 200, const std::string& prefetch = "on",
                 std::int64_t disk_chunks = 100'000)
      : capacity{memory_chunks, disk_chunks},
        policy({.memory_bytes = memory_chunks * kChunkBytes,
                .disk_bytes = disk_chunks * kChunkBytes,
                .prefetch = prefetch,
                .owns = [](const Layout&, const ChunkKey& chunk) { return chunk.step < 100'000; },
                .outlook = [this](Tier from, ArrayId,
                                  Rank) { return from == Tier::kDisk ? disk : archive; }}) {}

  void Store(Tier tier, const ChunkKey& chunk) {
    if (cached[tier].contains(chunk)) return;
    if (std::ssize(cached[tier]) == capacity[tier]) {
      const std::optional<ChunkKey> victim = policy.Victim(tier, now);
      if (!victim) return;
      ASSERT_EQ(cached[tier].erase(*victim), 1);
      policy.OnDropped(*victim, tier);
    }
    cached[tier].insert(chunk);
    policy.OnStored(chunk, tier, now);
  }

  Tier Load(const ChunkKey& chunk, Tier to) {
    const Tier from = cached.disk.contains(chunk) ? Tier::kDisk : Tier::kArchive;
    archive_reads += from == Tier::kArchive ? 1 : 0;
    loads += to == Tier::kMemory ? 1 : 0;
    Store(Tier::kDisk, chunk);
    Store(to, chunk);
    return from;
  }

  void Wait(Duration time) {
    const MonotonicTime until = now + time;
    while (policy.NextPlan() <= until) {
      now = std::max(now, policy.NextPlan());
      for (const Prefetch& prefetch : policy.Plan(now)) {
        ++prefetches;
        prefetches_to_disk += prefetch.to == Tier::kDisk ? 1 : 0;
        policy.OnPrefetched(prefetch.chunk, Load(prefetch.chunk, prefetch.to));
      }
    }
    now = until;
  }

  // Returns whether the chunk was ready. Reader 0 opens a new handle for each read.
  bool Read(std::uint64_t reader, std::uint32_t step, std::uint32_t variable = 0,
            Duration think = 10ms) {
    if (reader == 0) reader = ++last_handle;
    ReaderModel& model = models.try_emplace(reader, layout).first->second;
    const Hint hint = model.BeforeRead(At(step, variable), kShape, now);
    const ChunkKey chunk = ChunkAt(step, variable);
    policy.OnHint(layout, {ReaderId{reader}, {.rank = rank}}, hint.payload, now);
    policy.OnRead(layout, chunk, {ReaderId{reader}, {.rank = rank}}, now);
    const bool ready = cached.memory.contains(chunk);
    model.AfterRead(ready ? Tier::kMemory : Load(chunk, Tier::kMemory), {}, now);
    misses += ready ? 0 : 1;
    Wait(think);
    return ready;
  }

  void Write(std::uint32_t step, std::uint32_t variable) {
    policy.OnWritten(layout, ChunkAt(step, variable), now);
    Store(Tier::kMemory, ChunkAt(step, variable));
  }

  bool Has(std::uint32_t step, std::uint32_t variable = 0) const {
    return cached.memory.contains(ChunkAt(step, variable));
  }

  std::vector<std::string> Sweeps() const {
    const ArraySpec spec{.name = "ocean", .dims = {"variable", "time", "lat", "lon"}};
    return policy.Sweeps([&](ArrayId) { return &spec; }, now);
  }

  const std::shared_ptr<const Layout> layout = Ocean();
  PerCache<std::int64_t> capacity;
  Outlook disk{2ms};
  int prefetches_to_disk = 0;
  Outlook archive{60ms};
  Rank rank = Rank::kNormal;
  Policy policy;
  PerCache<std::set<ChunkKey>> cached;
  std::map<std::uint64_t, ReaderModel> models;
  std::uint64_t last_handle = 1'000'000;
  MonotonicTime now{1s};
  std::mt19937 random{1};
  int misses = 0, loads = 0, prefetches = 0, archive_reads = 0;
};

TEST(Policy, ASweepMissesOnlyItsFirstRead) {
  Owner owner;
  for (int step = 0; step < 500; ++step) owner.Read(1, step);
  EXPECT_EQ(owner.misses, 1);
  EXPECT_LE(owner.loads, 510);
  EXPECT_THAT(owner.Sweeps(), ElementsAre("ocean: time +1 (1 sweep)"));
}

TEST(Policy, OffLoadsNothingAhead) {
  Owner owner(200, "off");
  for (int step = 0; step < 100; ++step) owner.Read(1, step);
  EXPECT_EQ(owner.prefetches, 0);
}

TEST(Policy, LoadsJustInTimeForASlowReader) {
  Owner owner;
  for (int step = 0; step < 30; ++step) owner.Read(1, step, 0, 60s);
  owner.Read(1, 30, 0, 20s);
  EXPECT_FALSE(owner.Has(31));
  owner.Wait(30s);
  EXPECT_TRUE(owner.Has(31));
  EXPECT_FALSE(owner.Has(32));
}

TEST(Policy, StopsForAReaderThatLeftAndThenForgetsIt) {
  Owner owner;
  for (int step = 0; step < 100; ++step) owner.Read(1, step);
  const int prefetches = owner.prefetches;
  owner.Wait(1h);
  EXPECT_EQ(owner.prefetches, prefetches);
  EXPECT_THAT(owner.Sweeps(), IsEmpty());
  EXPECT_EQ(owner.policy.NextPlan(), kNever);
}

TEST(Policy, ListsASweepOnlyWhileItsReaderIsAtWork) {
  Owner owner;
  const Hint promise = ReaderModel(owner.layout).Declare({{At(0), At(1)}}, owner.now);
  owner.policy.OnHint(owner.layout, {ReaderId{1}}, promise.payload, owner.now);
  EXPECT_EQ(owner.Sweeps().size(), 1);
  for (int step = 0; step < 5; ++step) owner.Read(2, step, 1, step < 4 ? 1min : 0s);
  EXPECT_THAT(owner.Sweeps(), ElementsAre("ocean: time +1 (1 sweep)"));
  owner.Wait(90s);
  EXPECT_THAT(owner.Sweeps(), ElementsAre("ocean: time +1 (1 sweep)"));
}

TEST(Policy, ALoopKeepsWhatItNeedsSoonest) {
  Owner owner(200);
  for (int i = 0; i < 2 * 240; ++i) owner.Read(1, i % 240);
  owner.misses = owner.loads = 0;
  for (int i = 0; i < 10 * 240; ++i) owner.Read(1, i % 240);
  EXPECT_EQ(owner.misses, 0);
  EXPECT_LE(owner.loads, 10 * 40 * 5 / 4);  // Belady's rule needs 40 for each lap.
}

TEST(Policy, AScanLeavesTheHotSetInMemory) {
  Owner owner(200);
  for (int i = 0; i < 1500; ++i) owner.Read(1, owner.random() % 150, 1);
  int hot_misses = 0;
  for (int step = 0; step < 3000; ++step) {
    owner.Read(2, step, 0, 1ms);
    if (step % 4 == 0) hot_misses += owner.Read(1, owner.random() % 150, 1, 1ms) ? 0 : 1;
  }
  EXPECT_LE(hot_misses, 750 / 20);
}

TEST(Policy, AScanLeavesTheHotSetOnDisk) {
  Owner owner(20, "on", 400);
  for (int i = 0; i < 2000; ++i) owner.Read(1, owner.random() % 200, 1);
  for (int step = 1000; step < 2000; ++step) owner.Read(2, step);
  EXPECT_GE(std::ranges::count(owner.cached.disk, 1u, [](auto key) { return key.tile[0]; }), 190);
}

TEST(Policy, AHighJobKeepsMoreOfItsSetBesideABusierOne) {
  const auto misses_as = [](Rank rank) {
    Owner owner(200);
    int misses = 0;
    for (int i = 0; i < 6000; ++i) {
      owner.rank = rank;
      misses += owner.Read(1, owner.random() % 120, 1, 1ms) || i < 3000 ? 0 : 1;
      owner.rank = Rank::kNormal;
      for (int n = 0; n < 6; ++n) owner.Read(2, owner.random() % 400, 0, 1ms);
    }
    return misses;
  };
  EXPECT_LE(4 * misses_as(Rank::kHigh), misses_as(Rank::kNormal));
}

TEST(Policy, AHotSetThatMovesIsFollowed) {
  Owner owner(200);
  for (int i = 0; i < 20'000; ++i) owner.Read(1, owner.random() % 180);
  for (int i = 0; i < 1500; ++i) owner.Read(1, 5000 + owner.random() % 180);
  owner.misses = 0;
  for (int i = 0; i < 1000; ++i) owner.Read(1, 5000 + owner.random() % 180);
  EXPECT_LE(owner.misses, 50);
}

TEST(Policy, KeepsFreshStepsOnlyWhereTheyGetRead) {
  Owner owner(100);
  int ready = 0, kept_unread = 0;
  for (int step = 1000; step < 1020; ++step) {
    owner.Write(step, 1);
    owner.Write(step, 2);
    for (int i = 0; i < 200; ++i) owner.Read(1, owner.random() % 120, 0, 1ms);
    ready += owner.Read(0, step, 1) ? 1 : 0;
    kept_unread += owner.Has(step, 2) ? 1 : 0;
  }
  EXPECT_EQ(ready, 20);
  EXPECT_LE(kept_unread, 3);
}

TEST(Policy, WritersThatAreAheadDoNotEvictTheStepThatIsReadNext) {
  constexpr int kLag = 12;
  Owner owner(8);
  int ready = 0;
  for (int step = 0; step < 20 * kLag; ++step) {
    owner.Write(step, 1);
    owner.now += 1s;
    if (step < kLag) continue;
    ready += owner.Has(step - kLag, 1) ? 1 : 0;
    owner.policy.OnRead(owner.layout, ChunkAt(step - kLag, 1), {ReaderId{1}}, owner.now);
  }
  EXPECT_GT(ready, 19 * kLag / 3);
}

TEST(Policy, PrefetchesNoMoreThanTheRoomThatImagesHave) {
  Owner owner;
  owner.policy.SetRoomForImages(kChunkBytes);
  for (int step = 0; step < 50; ++step) owner.Read(1, step);
  EXPECT_EQ(owner.misses, 50);
  owner.policy.SetRoomForImages(200 * kChunkBytes);
  for (int step = 50; step < 100; ++step) owner.Read(1, step);
  EXPECT_LE(owner.misses, 60);
}

TEST(Policy, FollowsASweepOfNewHandles) {
  for (const int stride : {1, -1, 3, 24}) {
    Owner owner;
    for (int i = 0; i < 300; ++i) owner.Read(0, 20'000 + i * stride);
    EXPECT_LE(owner.misses, 3) << stride;
  }
}

TEST(Policy, FollowsAPoolThatReadsOutOfOrder) {
  for (const int direction : {1, -1}) {
    Owner owner;
    std::vector<int> steps(960);
    std::iota(steps.begin(), steps.end(), 0);
    for (auto batch = steps.begin(); batch != steps.end(); batch += 12) {
      std::shuffle(batch, batch + 12, owner.random);
    }
    for (const int step : steps) owner.Read(1 + owner.random() % 12, 5000 + direction * step);
    EXPECT_LE(owner.misses, 48) << direction;
  }
}

TEST(Policy, ShuffledWindowsCostLittleMoreThanWithoutPrefetch) {
  const auto archive_reads = [](const std::string& prefetch) {
    Owner owner(30, prefetch, 150);
    std::vector<int> starts(300);
    std::iota(starts.begin(), starts.end(), 0);
    std::ranges::shuffle(starts, owner.random);
    for (const int start : starts) {
      for (int step = start; step < start + 3; ++step) {
        const bool is_last = step == start + 2;
        owner.policy.OnRead(owner.layout, ChunkAt(step), {ReaderId{1}}, owner.now);
        if (!owner.Has(step)) owner.Load(ChunkAt(step), Tier::kMemory);
        if (is_last) owner.Wait(10ms);
      }
    }
    return owner.archive_reads;
  };
  EXPECT_LE(archive_reads("on"), 1.1 * archive_reads("off"));
}

TEST(Policy, StopsGuessingWhenGuessesFailAndStartsAgain) {
  Owner owner;
  for (int i = 0; i < 2000; ++i) owner.Read(0, owner.random() % 100'000);
  EXPECT_LE(owner.prefetches, 20);

  int second_reads_ready = 0;
  owner.Wait(1min);
  for (int reader = 1; reader <= 500; ++reader) {
    owner.Read(reader, reader * 100, 1);
    second_reads_ready += owner.Read(reader, reader * 100 + 1, 1) ? 1 : 0;
  }
  EXPECT_GE(second_reads_ready, 250);
}

TEST(Policy, CopiesLikelyChunksToDiskOnlyIfReadersReturn) {
  // Variable 0 shows which steps are of interest. Variable 1 is read now and then.
  const auto unread_on_disk = [](std::uint32_t steps, int one_in = 20) {
    Owner owner(50);
    std::set<ChunkKey> read;
    for (int i = 0; i < 6000; ++i) {
      const ChunkKey chunk = ChunkAt(owner.random() % steps, i % one_in == 0 ? 1 : 0);
      owner.Read(1, chunk.step, chunk.tile[0]);
      read.insert(chunk);
    }
    return std::ssize(owner.cached.disk) - std::ssize(read);
  };
  EXPECT_GE(unread_on_disk(300), 55);      // Half of the chunks that were not read.
  EXPECT_LE(unread_on_disk(300, 50), 20);  // A tenth, where each is more likely to stay unread.
  EXPECT_LE(unread_on_disk(100'000), 6000 / 40);
}

TEST(Policy, ACrowdsLoadsAreTheWorkOfItsLatestReader) {
  Owner owner;
  for (int step = 0; step < 20; ++step) owner.Read(0, step, 0, step < 19 ? 10ms : 0ms);
  owner.policy.OnRead(owner.layout, ChunkAt(30), {ReaderId{7}, {.client = 7}}, owner.now += 10ms);
  const std::vector<Prefetch> plan = owner.policy.Plan(owner.now);
  ASSERT_FALSE(plan.empty());
  EXPECT_EQ(plan.back().requester.client, 7);
  EXPECT_EQ(plan.back().reader, ReaderId{});
}

// Each reader makes two reads in a row, or only one, so that guesses are as often wrong as right.
TEST(Policy, WastesABoundedPartOfWhatReadersNeed) {
  Owner owner;
  int needed = 0;
  for (int reader = 1; reader < 900; ++reader) {
    for (int read = 0; read <= reader % 2; ++read, ++needed)
      owner.Read(reader, 100 * reader + read);
  }
  EXPECT_LE(owner.archive_reads, 1.4 * needed);
}

TEST(Policy, ASlowJobsFirstGuessesAreNotTakenForWrong) {
  Owner owner;
  for (int reader = 1; reader <= 50; ++reader) {
    owner.Read(reader, 1000 * reader, 0, 1min);
    EXPECT_TRUE(owner.Read(reader, 1000 * reader + 1, 0, 1min)) << reader;
    for (int read = 2; read < 8; ++read) owner.Read(reader, 1000 * reader + read, 0, 1min);
  }
}

// Announces each of so many steps once, in a random order.
std::vector<std::uint32_t> AnnounceShuffled(Owner& owner, int count) {
  std::vector<std::uint32_t> steps(count);
  std::iota(steps.begin(), steps.end(), 1000);
  std::ranges::shuffle(steps, owner.random);
  std::string hint;
  for (const std::uint32_t step : steps) AppendAnnounced(*owner.layout, ChunkAt(step), hint);
  owner.policy.OnHint(owner.layout, {ReaderId{99}}, hint, owner.now);
  return steps;
}

TEST(Policy, AListIsReadyForOtherReadersThatStrayFromItAndSkipSome) {
  Owner owner(200, "on", 1000);
  std::vector<std::uint32_t> steps = AnnounceShuffled(owner, 6000);
  owner.Wait(1s);
  EXPECT_GE(owner.archive_reads, 200);
  for (auto batch = steps.begin(); batch != steps.end(); batch += 12)
    std::shuffle(batch, batch + 12, owner.random);
  for (const std::uint32_t step : steps) {
    if (step % 10 != 0) owner.Read(1 + step % 4, step);
  }
  EXPECT_LE(owner.misses, 30);
  EXPECT_LE(owner.archive_reads, 6060);
}

TEST(Policy, AListThatIsWithdrawnWantsNoneOfItsQueuedLoads) {
  Owner owner;
  AnnounceShuffled(owner, 6000);
  const std::vector<Prefetch> plan = owner.policy.Plan(owner.now);
  ASSERT_GE(plan.size(), 100);
  EXPECT_TRUE(owner.policy.Wants(plan.back().chunk));
  owner.policy.OnHint(owner.layout, {ReaderId{99}}, "", owner.now);
  for (const Prefetch& prefetch : plan) {
    EXPECT_FALSE(owner.policy.Wants(prefetch.chunk));
    owner.policy.OnPrefetched(prefetch.chunk, std::nullopt);
  }
  EXPECT_EQ(owner.policy.NextPlan(), kNever);
}

TEST(Policy, RefusesAClientsColdGuessWhileTheArchiveIsFull) {
  Owner owner;
  owner.Store(Tier::kDisk, ChunkAt(1));
  EXPECT_TRUE(owner.policy.MayLoadForGuess(ChunkAt(2), Rank::kNormal));
  owner.archive.busy = 1;
  EXPECT_FALSE(owner.policy.MayLoadForGuess(ChunkAt(2), Rank::kNormal));
  EXPECT_TRUE(owner.policy.MayLoadForGuess(ChunkAt(1), Rank::kNormal));
}

TEST(Policy, GoesPastABusyDiskUnlessTheArchiveIsFullToo) {
  const auto prefetches_to_disk = [](double disk_busy, double archive_busy) {
    Owner owner(40);
    owner.disk = {100ms, disk_busy};
    owner.archive = {300ms, archive_busy};
    for (std::uint32_t step = 0; step < 400; ++step) owner.Read(1, step);
    EXPECT_GT(owner.prefetches, 350);
    return owner.prefetches_to_disk;
  };
  EXPECT_GT(prefetches_to_disk(0, 0), 100);
  EXPECT_EQ(prefetches_to_disk(1, 0), 0);
  EXPECT_GT(prefetches_to_disk(1, 1), 100);
}

TEST(Policy, DoesNotFetchTwiceWithoutADisk) {
  Owner owner(200, "on", 0);
  for (int step = 0; step < 1000; ++step) owner.Read(1, step);
  EXPECT_EQ(owner.misses, 1);
  EXPECT_LE(owner.archive_reads, 1020);
}

TEST(Policy, PromisesTakeAQuarterOfMemoryEachAndAThirdTogether) {
  Owner owner(120);
  for (const int variable : {0, 1}) {
    std::vector<Box> boxes;
    for (int step = 0; step < 1000; ++step) boxes.push_back(At(step, variable, {0, 250}, {0, 512}));
    const Hint hint = ReaderModel(owner.layout).Declare(boxes, owner.now);
    owner.policy.OnHint(owner.layout, {ReaderId(variable)}, hint.payload, owner.now);
    owner.Wait(1s);
    EXPECT_TRUE(owner.Has(0, variable));
    EXPECT_EQ(owner.loads, variable == 0 ? 30 : 40);
  }
}

TEST(Policy, APromiseLoadsOneReadUntilItsPaceShows) {
  Owner owner(10'000);
  std::vector<Box> boxes;
  for (int step = 0; step < 1000; ++step) boxes.push_back(At(step));
  const Hint hint = ReaderModel(owner.layout).Declare(boxes, owner.now);
  owner.policy.OnHint(owner.layout, {ReaderId{1}}, hint.payload, owner.now);
  owner.Wait(1s);
  EXPECT_EQ(owner.archive_reads, 1);
}

TEST(Policy, OneLargeReadBringsLittleElse) {
  Owner owner(100'000);
  const Box period{{0, 1}, {1000, 9000}, {0, 9}, {0, 9}};
  const Hint hint = ReaderModel(owner.layout).BeforeRead(period, kShape, owner.now);
  owner.policy.OnHint(owner.layout, {ReaderId{1}}, hint.payload, owner.now);
  for (int step = 1000; step < 9000; ++step) {
    owner.policy.OnRead(owner.layout, ChunkAt(step), {ReaderId{1}}, owner.now);
  }
  owner.Wait(1min);
  EXPECT_LE(owner.prefetches * kChunkBytes, 4 << 20);
}

TEST(Policy, TheRequestsOfOneLargeReadAreNoSweep) {
  Owner owner(100'000);
  for (int step = 0; step < 10'000; ++step) owner.Store(Tier::kDisk, ChunkAt(step));
  const Box period{{0, 1}, {1000, 9000}, {0, 9}, {0, 9}};
  const Hint hint = ReaderModel(owner.layout).BeforeRead(period, kShape, owner.now);
  for (int first = 1000; first < 9000; first += 20, owner.Wait(1ms)) {
    owner.policy.OnHint(owner.layout, {ReaderId{1}}, hint.payload, owner.now);
    for (int step = first; step < first + 20; ++step) {
      owner.policy.OnRead(owner.layout, ChunkAt(step), {ReaderId{1}}, owner.now);
    }
  }
  EXPECT_LE(owner.loads * kChunkBytes, 4 << 20);
}

}  // namespace
}  // namespace upwell
