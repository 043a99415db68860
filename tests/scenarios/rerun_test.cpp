// A run restarts from before its window, while its cells move between the tiers.
#include <gtest/gtest.h>

#include "scenarios/scenario.h"
#include "sim/cluster/rerunner.h"

namespace upwell::sim {
namespace {

TEST(Rerunning, AnySequenceOfAppendsAndRestartsMatchesAPlainCopy) {
  std::int64_t gaps_filled = 0;
  for (std::uint64_t seed = 1; seed <= 14; ++seed) {
    Scenario scenario(Scenario::Nodes(3), seed);
    Testbed& testbed = scenario.testbed;
    scenario.world.Run(AppendAndRestart(testbed, testbed.client, "rerun", /*moves=*/80,
                                        [&testbed] { return testbed.Flush(); }));
    EXPECT_EQ(testbed.witness.outcomes[fmt::format("rerunning: {}", CodeName(Code::kOk))], 1);
    EXPECT_GT(testbed.witness.outcomes["freed steps written again"], 0);
    EXPECT_EQ(scenario.Finish(), "") << "seed " << seed;
    gaps_filled += testbed.witness.outcomes["gaps filled"];
  }
  EXPECT_GT(gaps_filled, 0);
}

}  // namespace
}  // namespace upwell::sim
