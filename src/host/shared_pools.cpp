#include "host/shared_pools.h"

#include <pthread.h>

#include <algorithm>
#include <atomic>
#include <memory>

#include "host/cores.h"

namespace upwell {
namespace {

// A lookup of a host name blocks its thread, so one is too few.
constexpr std::size_t kMinThreads = 2;
// One event loop cannot feed more.
constexpr std::size_t kMaxThreads = 64;

struct Pools {
  std::size_t threads = std::clamp(UsableCores(), kMinThreads, kMaxThreads);
  ThreadPool work{"upwell-work", threads};
  ThreadPool transfers{"upwell-net", threads};
};

// Never destroyed: work may be running at exit, and a forked child has none of the threads.
std::atomic<Pools*> shared = nullptr;

[[maybe_unused]] const int kForgetsPoolsAtFork =
    pthread_atfork(nullptr, nullptr, [] { shared = nullptr; });

Pools& SharedPools() {
  Pools* present = shared;
  if (present != nullptr) return *present;
  auto fresh = std::make_unique<Pools>();
  return shared.compare_exchange_strong(present, fresh.get()) ? *fresh.release() : *present;
}

}  // namespace

ThreadPool& WorkThreads() { return SharedPools().work; }

ThreadPool& TransferThreads() { return SharedPools().transfers; }

}  // namespace upwell
