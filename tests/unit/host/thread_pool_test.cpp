#include "host/thread_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <chrono>
#include <latch>
#include <thread>

namespace upwell {
namespace {

TEST(ThreadPool, TheThreadsOfABurstEndAndOthersComeForTheNext) {
  constexpr int kBurst = 32;
  static std::atomic<int> alive = 0;
  struct Counted {
    Counted() { ++alive; }
    ~Counted() { --alive; }
  };
  std::latch first(kBurst + 1);
  std::latch second(kBurst + 1);
  ThreadPool pool("burst", kBurst);
  for (std::latch* together : {&first, &second}) {
    for (int i = 0; i < kBurst; ++i) {
      pool.Submit([together] {
        thread_local const Counted counted;
        together->arrive_and_wait();
      });
    }
    together->arrive_and_wait();
    while (together == &first && alive > 4)
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  EXPECT_GE(alive, 4);
}

}  // namespace
}  // namespace upwell
