#include "base/openssl_use.h"

#include <openssl/crypto.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <thread>

namespace upwell {
namespace {

constinit std::atomic<int> threads_inside = 0;
constinit std::atomic<bool> exiting = false;
constinit thread_local int uses_here = 0;

// This thread's own use never ends, so the handlers that it has yet to run are let in.
void ShutOtherThreadsOut() {
  if (uses_here++ == 0) ++threads_inside;
  exiting = true;
  while (threads_inside > 1) std::this_thread::yield();
}

void ForgetOtherThreads() {
  threads_inside = uses_here > 0 ? 1 : 0;
  exiting = false;
}

// Exit handlers run in reverse order. So ours comes after the destructors of the program's globals,
// which may still use Upwell, and before any that OpenSSL has registered.
[[maybe_unused]] const bool kWatchesExit =
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr) == 1 &&
    std::atexit(ShutOtherThreadsOut) == 0 &&
    pthread_atfork(nullptr, nullptr, ForgetOtherThreads) == 0;

}  // namespace

OpenSslUse::OpenSslUse() {
  if (uses_here++ > 0) return;
  ++threads_inside;
  if (!exiting) return;
  --threads_inside;
  for (;;) pause();
}

OpenSslUse::~OpenSslUse() {
  if (--uses_here == 0) --threads_inside;
}

}  // namespace upwell
