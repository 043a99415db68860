// When a blocking call polls.
#include "host/poll_gauge.h"

#include <gtest/gtest.h>

namespace upwell {
namespace {

int CallsThatPoll(PollGauge& gauge, int calls, Duration each) {
  int polling = 0;
  for (MonotonicTime now; calls > 0; --calls) {
    polling += gauge.Begin(now) > now ? 1 : 0;
    gauge.End(now += each);
  }
  return polling;
}

TEST(PollGauge, PollsWhileAnswersAreQuickAndHardlyEverWhileTheyAreSlow) {
  PollGauge gauge;
  EXPECT_EQ(CallsThatPoll(gauge, 100, 50us), 100);
  EXPECT_LT(CallsThatPoll(gauge, 5000, 2ms), 50);
  EXPECT_GT(CallsThatPoll(gauge, 1000, 50us), 700);
  EXPECT_EQ(CallsThatPoll(gauge, 1, 2ms), 1);
  EXPECT_EQ(CallsThatPoll(gauge, 100, 50us), 99);
}

}  // namespace
}  // namespace upwell
