// The fixed seeds that every change must pass, and proof that they replay and reach what matters.
#include "sim/cluster/simulation.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>
#include <string>

namespace upwell::sim {
namespace {

constexpr int kSeedsPerTest = 25;

class Seeds : public testing::TestWithParam<int> {};

TEST_P(Seeds, KeepEveryPromise) {
  for (int seed = GetParam(); seed < GetParam() + kSeedsPerTest; ++seed) {
    if (const std::optional<Violation> violation = Simulate(seed).violation) {
      ADD_FAILURE() << "seed " << seed << ": " << violation->kind << ": " << violation->detail;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(From, Seeds, testing::Range(0, 8 * kSeedsPerTest, kSeedsPerTest),
                         testing::PrintToStringParamName());

TEST(Simulation, ASeedReplaysExactly) {
  std::uint64_t previous = 0;
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    const RunReport first = Simulate(seed);
    const RunReport again = Simulate(seed);
    EXPECT_EQ(first.fingerprint, again.fingerprint) << "seed " << seed;
    EXPECT_EQ(first.counts, again.counts) << "seed " << seed;
    EXPECT_NE(first.fingerprint, std::exchange(previous, first.fingerprint));
  }
}

TEST(Simulation, ReachesEveryTierAndEveryBackgroundJob) {
  std::set<std::string> unreached{"write: ok",
                                  "write: unavailable",
                                  "write: outcome unknown",
                                  "append: shape changed",
                                  "read: dropped",
                                  "snapshot read: ok",
                                  "stream: ok",
                                  "revocations",
                                  "failures together: 2",
                                  "recovery: ok",
                                  "backup: ok",
                                  "restores of a backup",
                                  "stops for an old log",
                                  "lost chunks, by cause 1",
                                  "lost chunks, by cause 2",
                                  "node: reads_ready",
                                  "node: reads_disk",
                                  "node: reads_archive",
                                  "node: barrier_reads",
                                  "node: notary_reads",
                                  "read: already there",
                                  "node: helped_reads",
                                  "node: prefetch_bytes",
                                  "node: disk_cache_evictions",
                                  "node: damaged_blocks",
                                  "archive objects removed",
                                  "runs with a trimmed log"};
  for (std::uint64_t seed = 0; seed < 1000 && !unreached.empty(); ++seed) {
    for (const auto& [name, count] : Simulate(seed).counts) {
      if (count > 0) unreached.erase(name);
    }
  }
  EXPECT_THAT(unreached, testing::IsEmpty());
}

}  // namespace
}  // namespace upwell::sim
