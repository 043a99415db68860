// When a blocking call polls.
#include "host/vigil.h"

#include <gtest/gtest.h>

namespace upwell {
namespace {

int CallsThatPoll(Vigil& vigil, int calls, Duration each) {
  int polling = 0;
  for (MonotonicTime now; calls > 0; --calls) {
    polling += vigil.Begin(now) > now ? 1 : 0;
    vigil.End(now += each);
  }
  return polling;
}

TEST(Vigil, PollsWhileAnswersAreQuickAndHardlyEverWhileTheyAreSlow) {
  Vigil vigil;
  EXPECT_EQ(CallsThatPoll(vigil, 100, 50us), 100);
  EXPECT_LT(CallsThatPoll(vigil, 5000, 2ms), 50);
  EXPECT_GT(CallsThatPoll(vigil, 1000, 50us), 700);
  EXPECT_EQ(CallsThatPoll(vigil, 1, 2ms), 1);
  EXPECT_EQ(CallsThatPoll(vigil, 100, 50us), 99);
}

}  // namespace
}  // namespace upwell
