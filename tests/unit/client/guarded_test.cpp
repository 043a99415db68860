// State that threads share.
#include "client/cluster/guarded.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <thread>

#include "base/page_pool.h"

namespace upwell {
namespace {

TEST(GuardedDeathTest, NestingFailsACheck) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const Guarded<int> outer(1);
  const Guarded<int> inner(2);
  const auto value = [](int held) { return held; };
  EXPECT_EQ(outer.With(value) + inner.With(value), 3);
  EXPECT_DEATH(outer.With([&](int) { return inner.With(value); }), "within another");
}

TEST(Guarded, AForkWaitsForAThreadThatFreesABufferInside) {
  const Guarded<int> guarded(0);
  const std::jthread user([&](const std::stop_token& stop) {
    PagePool& pool = PagePool::OfProcess();
    while (!stop.stop_requested()) {
      guarded.With([&](int) { pool.GiveBack(pool.Take(kMiB), kMiB); });
      std::this_thread::yield();
    }
  });
  for (int i = 0; i < 50; ++i) {
    const pid_t child = fork();
    if (child == 0) _exit(guarded.With([](int value) { return value; }));
    int status = 1;
    waitpid(child, &status, 0);
    ASSERT_EQ(status, 0);
  }
}

}  // namespace
}  // namespace upwell
