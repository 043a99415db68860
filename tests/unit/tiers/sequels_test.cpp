// Which reads of the archive say nothing of its latency.
#include "tiers/archive/sequels.h"

#include <gtest/gtest.h>

namespace upwell {
namespace {

TEST(Sequels, AreReadsThatBeginWhereARecentOneEnds) {
  Sequels sequels;
  EXPECT_FALSE(sequels.Note("a", 0, 100, MonotonicTime(0ms)));
  EXPECT_TRUE(sequels.Note("a", 100, 100, MonotonicTime(20ms)));
  EXPECT_FALSE(sequels.Note("b", 200, 100, MonotonicTime(30ms)));
  EXPECT_FALSE(sequels.Note("a", 300, 100, MonotonicTime(30ms)));
  EXPECT_FALSE(sequels.Note("a", 400, 100, MonotonicTime(200ms)));
}

}  // namespace
}  // namespace upwell
