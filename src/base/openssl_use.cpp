#include "base/openssl_use.h"

#include <openssl/crypto.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>
#include <mutex>
#include <thread>

namespace upwell {
namespace {

constinit std::atomic<int> threads_inside = 0;
constinit std::atomic<bool> exiting = false;
constinit std::atomic<bool> forking = false;
constinit std::mutex fork_gate;  // Held while `forking` is set.
constinit thread_local int uses_here = 0;
constinit thread_local bool thread_is_ending = false;

// This thread's own use never ends, so the handlers that it has yet to run are let in.
void ShutOtherThreadsOut() {
  if (uses_here++ == 0) ++threads_inside;
  exiting = true;
  while (threads_inside > 1) std::this_thread::yield();
}

void AwaitOtherThreads() {
  fork_gate.lock();
  forking = true;
  while (threads_inside > (uses_here > 0 ? 1 : 0) && !exiting) std::this_thread::yield();
}

void LetThreadsIn() {
  forking = false;
  fork_gate.unlock();
}

void ForgetOtherThreads() {
  threads_inside = uses_here > 0 ? 1 : 0;
  exiting = false;
  LetThreadsIn();
}

// Exit handlers run in reverse order. So ours comes after the destructors of the program's globals,
// which may still use Upwell, and before any that OpenSSL has registered.
[[maybe_unused]] const bool kWatchesExit =
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr) == 1 &&
    std::atexit(ShutOtherThreadsOut) == 0;

// So do a fork's. Ours must come after that of `Guarded`, whose holders may enter OpenSSL, and
// before that of `PagePool`, which threads inside it take buffers from.
[[gnu::constructor(102)]] void WatchForks() {
  pthread_atfork(AwaitOtherThreads, LetThreadsIn, ForgetOtherThreads);
}

// False if the process is exiting.
bool Enter() {
  for (;;) {
    ++threads_inside;
    if (!forking && !exiting) return true;
    --threads_inside;
    if (exiting) return false;
    const std::lock_guard fork_is_over(fork_gate);
  }
}

// Left to itself, OpenSSL frees a thread's state under its locks, but outside any use.
struct ThreadEnd {
  ~ThreadEnd() {
    thread_is_ending = true;
    if (uses_here > 0 || !Enter()) return;
    OPENSSL_thread_stop();
    --threads_inside;
  }
};

}  // namespace

OpenSslUse::OpenSslUse() {
  if (uses_here++ > 0) return;
  [[maybe_unused]] thread_local const ThreadEnd end;
  while (!Enter()) pause();
}

OpenSslUse::~OpenSslUse() {
  if (--uses_here > 0) return;
  if (thread_is_ending) OPENSSL_thread_stop();
  --threads_inside;
}

}  // namespace upwell
