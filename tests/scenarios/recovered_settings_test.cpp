// What an operator has set is in the recovery point after a flush, even if nothing was written.
#include <gtest/gtest.h>

#include "recovery/backup.h"
#include "recovery/moments.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

TEST(RecoveredSettings, KeepTheNumberOfCopies) {
  NodeOptions options = Scenario::Nodes(5);
  options.checkpoint_interval = 1h;
  Scenario story(options);
  story.world.RunFor(3s);
  story.world.Run(story.testbed.Flush());
  ASSERT_TRUE(story.world.Run(story.testbed.SetCopies(3)).ok());
  story.world.Run(story.testbed.Flush());
  EXPECT_EQ(story.world.Run(ReadBackup(story.cluster.archive))->copies(), 3);
}

}  // namespace
}  // namespace upwell::sim
