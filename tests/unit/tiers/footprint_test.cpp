// Tests of the bound on resident memory, against a model of a process and its allocator.
#include "tiers/memory/footprint.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <utility>

namespace upwell {
namespace {

constexpr std::int64_t kCap = 1024 * kMiB;
constexpr std::int64_t kBound = kCap + Footprint::kLeastAllowanceBytes;

// Its allocator never reuses a freed page, and adds `slack` to each image. Its pool has `spare`.
struct Process {
  std::int64_t Resident() const {
    return static_cast<std::int64_t>(static_cast<double>(images + freed) * (1 + slack)) + other +
           spare;
  }
  void Trim() {
    const std::int64_t evicted = std::max<std::int64_t>(images - footprint.limit_bytes(), 0);
    images -= evicted;
    freed += evicted;
  }
  // Gives the most that was resident.
  std::int64_t Churn(int count = 20'000) {
    std::int64_t peak = 0;
    for (int i = 0; i < count; ++i) {
      images += 256 * kKiB;
      if (returning_for > 0 && --returning_for == 0) freed = 0;
      peak = std::max(peak, Resident());
      Trim();
      footprint.NoteGrowth(images, 256 * kKiB);
    }
    return peak;
  }

  bool StartReturning() { return returning_for == 0 && (returning_for = 40) != 0; }
  std::int64_t LimitSpare(std::int64_t room) {
    return std::exchange(spare, std::clamp<std::int64_t>(spare + room, 0, spare));
  }
  void Return() {
    freed = 0;
    ++pauses;
  }

  std::int64_t cap = kCap;
  double slack = 0;
  std::int64_t other = 30 * kMiB;
  std::int64_t images = 0;
  std::int64_t freed = 0;
  std::int64_t spare = 0;
  int returning_for = 0;  // How many more images come before the other thread is done.
  int pauses = 0;
  Footprint footprint{
      cap,
      {[this] { return Resident(); }, [this] { Return(); }, [this] { return StartReturning(); },
       [this](std::int64_t room) { return LimitSpare(room); }},
      [this] { Trim(); }};
};

TEST(Footprint, FreedPagesAndWhatTheAllowanceCoversCostNoImages) {
  Process process;
  EXPECT_LE(process.Churn(), kBound);
  EXPECT_EQ(process.images, kCap);
}

TEST(Footprint, SparePagesFillOnlyTheRoomThatIsLeftAndCostNoImages) {
  Process process{.spare = kCap};
  EXPECT_LE(process.Churn(10), kBound);
  EXPECT_GE(process.spare, kCap - 4 * kMiB);
  EXPECT_EQ(process.footprint.limit_bytes(), kCap);
  EXPECT_LE(process.Churn(), kBound);
  EXPECT_EQ(process.images, kCap);
}

TEST(Footprint, TheAllocatorsSlackComesOutOfTheCapAndLittleMore) {
  Process process{.slack = 0.25};
  EXPECT_LE(process.Churn(), kBound);
  process.freed = 0;
  EXPECT_GE(process.Resident(), kBound - 32 * kMiB);
}

TEST(Footprint, ALargeCacheKeepsItsBoundWithoutWaitingForFreedPages) {
  for (const double slack : {0.0, 0.1}) {
    Process process{.cap = 64 * kGiB, .slack = slack};
    EXPECT_LE(process.Churn(600'000), process.cap + process.cap / 50);
    EXPECT_EQ(process.pauses, 0);
    process.freed = 0;
    EXPECT_GE(process.Resident(), process.cap - 64 * kMiB);
  }
}

TEST(Footprint, TheCacheGivesWayToOtherMemoryAndGrowsBack) {
  Process process;
  process.Churn();
  process.other = 300 * kMiB;
  process.footprint.Check(process.images);
  EXPECT_LE(process.Resident(), kBound);
  process.other = 30 * kMiB;
  EXPECT_LE(process.Churn(), kBound);
  EXPECT_EQ(process.images, kCap);
}

}  // namespace
}  // namespace upwell
