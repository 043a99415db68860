#include <gtest/gtest.h>

#include "base/scope.h"
#include "base/semaphore.h"

namespace upwell {
namespace {

class TasksTest : public ::testing::Test, public Scheduler {
 public:
  MonotonicTime Now() const override { return now_; }

  void Drive(Task<> task) {
    const Enter enter(*this);
    Scope scope;
    scope.Spawn(std::move(task));
    while (NextWake() != kNever) {
      now_ = std::max(now_, NextWake());
      RunReady();
    }
    EXPECT_EQ(scope.size(), 0);
  }

 private:
  MonotonicTime now_;
};

Task<int> Hold(Semaphore& semaphore, int amount, Duration time) {
  const auto permit = co_await semaphore.Acquire(amount);
  co_await Sleep(time);
  co_return amount;
}

TEST_F(TasksTest, ATimeoutCancelsTheTaskAndFreesWhatItHeld) {
  Semaphore semaphore(10);
  auto body = [&]() -> Task<> {
    EXPECT_EQ(co_await Within(Now() + 1s, Hold(semaphore, 7, 2s)), std::nullopt);
    EXPECT_EQ(semaphore.held(), 0);
    EXPECT_EQ(co_await Within(Now() + 3s, Hold(semaphore, 7, 2s)), 7);
  };
  Drive(body());
  EXPECT_EQ(Now().time_since_epoch(), 3s);
}

TEST_F(TasksTest, ASemaphoreServesInOrderAndAdmitsAnOversizedRequestAlone) {
  Semaphore semaphore(10);
  auto body = [&]() -> Task<> {
    std::vector<Task<int>> tasks;
    for (const int amount : {6, 20, 1, 9}) tasks.push_back(Hold(semaphore, amount, 1s));
    EXPECT_EQ(co_await WhenAll(std::move(tasks)), (std::vector{6, 20, 1, 9}));
  };
  Drive(body());
  EXPECT_EQ(Now().time_since_epoch(), 3s);
}

// Takes `amount` for a second, again and again, and counts what it got.
Task<> KeepAsking(Semaphore& semaphore, int amount, int& got) {
  for (;;) got += co_await Hold(semaphore, amount, 1s);
}

TEST_F(TasksTest, UsersShareEvenlyWhateverTheirThreadsClientsAndSizes) {
  Semaphore semaphore(4);
  std::array<int, 4> got{};
  auto body = [&]() -> Task<> {
    Scope scope;
    const auto start = [&](Requester requester, int threads, int amount, int& count) {
      for (int i = 0; i < threads; ++i)
        scope.Spawn(OnBehalfOf(requester, KeepAsking(semaphore, amount, count)));
    };
    start({.user = 1, .client = 1, .rank = Rank::kNormal}, 100, 1, got[0]);
    start({.user = 1, .client = 2, .rank = Rank::kNormal}, 3, 1, got[1]);
    start({.user = 2, .client = 3, .rank = Rank::kNormal}, 2, 2, got[2]);
    start({.user = 3, .client = 4, .rank = Rank::kLow}, 100, 1, got[3]);
    co_await Sleep(1000s);
  };
  Drive(body());
  EXPECT_NEAR(got[0] + got[1], got[2], 10);
  EXPECT_NEAR(got[0], got[1], 10);
  EXPECT_GT(got[2], 1500);
  EXPECT_EQ(got[3], 0);
}

TEST_F(TasksTest, OverdueRequestsGoFirstAndGuessesLast) {
  Semaphore semaphore(1);
  std::string order;
  auto take = [&](char name) -> Task<> {
    co_await Hold(semaphore, 1, 1s);
    order += name;
  };
  auto body = [&]() -> Task<> {
    Scope scope;
    scope.Spawn(take('-'));
    scope.Spawn(OnBehalfOf({.client = 1, .rank = Rank::kNormal, .guess = true}, take('g')));
    scope.Spawn(OnBehalfOf({.client = 1, .rank = Rank::kNormal}, take('r')));
    scope.Spawn(OnBehalfOf({.client = Requester::kOverdue, .rank = Rank::kNormal}, take('o')));
    scope.Spawn(OnBehalfOf({.client = 1, .rank = Rank::kHigh}, take('h')));
    scope.Spawn(take('c'));
    co_await scope.Join();
  };
  Drive(body());
  EXPECT_EQ(order, "-chorg");
}

TEST_F(TasksTest, APermitCountsOnlyAgainstThoseItIsBeside) {
  constexpr Requester kLow{.user = 1, .rank = Rank::kLow};
  constexpr Requester kOtherLow{.user = 2, .rank = Rank::kLow};
  constexpr Requester kHigh{.user = 3, .rank = Rank::kHigh};
  Semaphore by_user(1, Semaphore::Beside::kSameUser);
  Semaphore by_rank(1, Semaphore::Beside::kSameOrHigherRank);
  auto waits = [](Semaphore& semaphore, Requester holder, Requester asker) -> Task<bool> {
    const auto held = co_await OnBehalfOf(holder, semaphore.Acquire());
    co_return !co_await Within(upwell::Now() + 1s, OnBehalfOf(asker, semaphore.Acquire()));
  };
  auto body = [&]() -> Task<> {
    EXPECT_TRUE(co_await waits(by_user, kLow, kLow));
    EXPECT_FALSE(co_await waits(by_user, kLow, kOtherLow));
    EXPECT_TRUE(co_await waits(by_rank, kLow, kOtherLow));
    EXPECT_TRUE(co_await waits(by_rank, kHigh, kLow));
    EXPECT_FALSE(co_await waits(by_rank, kLow, kHigh));
    EXPECT_EQ(CurrentRequester().rank, Rank::kCluster);
  };
  Drive(body());
}

TEST_F(TasksTest, ForEachStartsNothingAfterAFailure) {
  int started = 0;
  auto body = [&]() -> Task<> {
    const Status status = co_await ForEach(100, 2, [&](std::size_t i) -> Task<Status> {
      ++started;
      co_await Sleep(1s);
      co_return i == 2 ? Error(Code::kIoError, "failed") : Status();
    });
    EXPECT_EQ(status.code(), Code::kIoError);
  };
  Drive(body());
  EXPECT_EQ(started, 4);
}

}  // namespace
}  // namespace upwell
