// Lends a task's own data to another thread.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <memory>
#include <mutex>

#include "runtime/runtime.h"

namespace upwell {

// Like `Runtime::Offload`, but `work` may refer to what the caller owns. Cancelling blocks until
// work that has begun is over, so it must be brief; work that has not begun never runs.
template <typename Work>
Task<> OffloadBorrowing(Runtime& runtime, const Work& work) {
  struct Loan {
    std::mutex in_use;
    const Work* work = nullptr;
  };
  const auto loan = std::make_shared<Loan>();
  loan->work = &work;
  const absl::Cleanup recall = [&] {
    const std::scoped_lock lock(loan->in_use);
    loan->work = nullptr;
  };
  co_await runtime.Offload([loan] {
    const std::scoped_lock lock(loan->in_use);
    if (loan->work != nullptr) (*loan->work)();
    return true;
  });
}

}  // namespace upwell
