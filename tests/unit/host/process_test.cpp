#include "os/process.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/file.h>

#include <csignal>
#include <thread>

#include "base/time.h"
#include "host/posix.h"
#include "unit/host/support.h"

namespace upwell {
namespace {

// Its lock on a file goes when a port would: after the daemon's own lock, and among its other
// files, which are slow to close.
constexpr const char* kSlowToEnd = R"(
import fcntl, os, signal, sys
def ballast(): os.posix_fallocate(os.memfd_create(""), 0, 256 << 20)
ballast(); held = open(sys.argv[1]); ballast()
fcntl.flock(held, fcntl.LOCK_EX)
signal.pause()
)";

class Daemons : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(IsFree());
    ASSERT_TRUE(daemon_.Start({"python3", "-c", kSlowToEnd, held_}, /*tied=*/true).ok());
    while (IsFree()) {
      ASSERT_FALSE(daemon_.ExitStatus()) << daemon_.Ended().message();
      std::this_thread::sleep_for(5ms);
    }
  }
  bool IsFree() const {
    return flock(OpenFile(held_, O_RDWR | O_CREAT)->get(), LOCK_EX | LOCK_NB) == 0;
  }

  const ScratchDirectory dir_;
  const std::string held_ = dir_ / "held";
  Daemon daemon_{dir_ / ".", "slow"};
};

TEST_F(Daemons, OneThatWasKilledHoldsNothing) {
  ASSERT_TRUE(Kill({Daemon(dir_ / ".", "slow")}).ok());
  EXPECT_TRUE(IsFree());
}

TEST_F(Daemons, NorDoesOneThatIsFoundNotToRun) {
  kill(*daemon_.pid(), SIGKILL);
  while (Daemon(dir_ / ".", "slow").pid()) std::this_thread::yield();
  EXPECT_TRUE(IsFree());
}

}  // namespace
}  // namespace upwell
