#include "base/openssl_use.h"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "base/crypto.h"

namespace upwell {
namespace {

TEST(OpenSslUse, IsNeverUnderWayInAForkedChild) {
  std::atomic<int> uses_begun = 0;
  std::atomic<bool> is_inside = false;
  const std::jthread user([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const OpenSslUse use;
      is_inside = true;
      ++uses_begun;
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
      is_inside = false;
    }
  });
  for (int i = 0; i < 10; ++i) {
    for (const int before = uses_begun; uses_begun == before;) std::this_thread::yield();
    const pid_t child = fork();
    if (child == 0) _exit(!is_inside && Sha256("").size() == kSha256Bytes ? 0 : 1);
    int status = 1;
    waitpid(child, &status, 0);
    ASSERT_EQ(status, 0);
  }
}

}  // namespace
}  // namespace upwell
