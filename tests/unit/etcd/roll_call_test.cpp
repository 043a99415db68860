#include "etcd/roll_call.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace upwell {
namespace {

using State = MemberStatus::State;

// Members of any log length come up in any order, and look at the roll in any order.
TEST(RollCall, TheFirstQuorumHoldsTheLongestLogAndTheRestRejoin) {
  std::mt19937 random(1);
  for (int round = 0; round < 3000; ++round) {
    std::vector<MemberStatus> roll(1 + round % 3 * 2);
    for (MemberStatus& member : roll) member.log_end = {1 + random() % 2, 1 + random() % 3};
    const RaftPosition longest = std::ranges::max(roll, {}, &MemberStatus::log_end).log_end;
    std::size_t started = 0;
    for (int turn = 0; turn < 1000; ++turn) {
      const int own = static_cast<int>(random() % roll.size());
      if (roll[own].state == State::kAbsent) roll[own].state = State::kWaiting;
      if (roll[own].state != State::kWaiting) continue;
      const NextStep step = DecideStart(roll, own, false);
      if (step == NextStep::kWait) continue;
      ASSERT_EQ(step, started > roll.size() / 2 ? NextStep::kRejoin : NextStep::kStart);
      ASSERT_TRUE(started > 0 || roll[own].log_end == longest);
      roll[own].state = State::kRunning;
      ++started;
    }
    ASSERT_EQ(started, roll.size());
  }
}

TEST(RollCall, AMemberWithoutALogNeverStarts) {
  const MemberStatus empty{State::kWaiting};
  EXPECT_EQ(DecideStart({empty, {State::kRunning}, {State::kAbsent}}, 0, true), NextStep::kWait);
  EXPECT_EQ(DecideStart({empty, empty, empty}, 0, false), NextStep::kGiveUp);
}

}  // namespace
}  // namespace upwell
