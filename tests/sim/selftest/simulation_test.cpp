// The fixed seeds that every change must pass, and proof that they replay.
#include "sim/cluster/simulation.h"

#include <gtest/gtest.h>

#include <utility>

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

INSTANTIATE_TEST_SUITE_P(From, Seeds, testing::Range(0, 10 * kSeedsPerTest, kSeedsPerTest),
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

}  // namespace
}  // namespace upwell::sim
