// Tests of the bound on resident memory, against a model of a process and its allocator.
#include "tiers/memory/footprint.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace upwell {
namespace {

constexpr std::int64_t kCap = 1024 * kMiB;
constexpr std::int64_t kBound = kCap + Footprint::kLeastAllowanceBytes;

// Its allocator never reuses a freed page, and adds `slack` to each image.
struct Process {
  std::int64_t Resident() const {
    return static_cast<std::int64_t>(static_cast<double>(images + freed) * (1 + slack)) + other;
  }
  void Trim() {
    const std::int64_t evicted = std::max<std::int64_t>(images - footprint.limit_bytes(), 0);
    images -= evicted;
    freed += evicted;
  }
  // Gives the most that was resident.
  std::int64_t Churn() {
    std::int64_t peak = 0;
    for (int i = 0; i < 20'000; ++i) {
      images += 256 * kKiB;
      peak = std::max(peak, Resident());
      Trim();
      footprint.NoteGrowth(images, 256 * kKiB);
    }
    return peak;
  }

  double slack = 0;
  std::int64_t other = 30 * kMiB;
  std::int64_t images = 0;
  std::int64_t freed = 0;
  Footprint footprint{
      kCap, {[this] { return Resident(); }, [this] { freed = 0; }}, [this] { Trim(); }};
};

TEST(Footprint, FreedPagesAndWhatTheAllowanceCoversCostNoImages) {
  Process process;
  EXPECT_LE(process.Churn(), kBound);
  EXPECT_EQ(process.images, kCap);
}

TEST(Footprint, TheAllocatorsSlackComesOutOfTheCapAndLittleMore) {
  Process process{.slack = 0.25};
  EXPECT_LE(process.Churn(), kBound);
  process.freed = 0;
  EXPECT_GE(process.Resident(), kBound - 32 * kMiB);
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
