// Reductions on nodes that cannot be trusted with them.
#include "client/read/reduce.h"

#include <gmock/gmock.h>

#include "unit/client/scripted_cluster.h"

namespace upwell {
namespace {

using ReduceTest = ScriptedCluster;

TEST_F(ReduceTest, ASumOfIntegersIsNotAskedOfNodesThatWouldLetItWrap) {
  SetLevel(Level::kRelease02);
  const Box box{Range{0, kChunk}};
  const Reduction sum{.statistic = Statistic::kSum, .over = {0}};
  EXPECT_THAT(world_.Run(Reduce(*client_, *reader_, box, sum, Version{})).status().message(),
              testing::HasSubstr("upgrade its nodes"));
  EXPECT_THAT(node(1).reads, testing::IsEmpty());
}

}  // namespace
}  // namespace upwell
