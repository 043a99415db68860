// Decides which thread does the CPU work on a buffer.
#pragma once

#include <cstdint>
#include <type_traits>

#include "base/units.h"
#include "runtime/runtime.h"

namespace upwell {

// Many small pieces of work would keep the loop from its sockets as long as one large one. So once
// a round has done this much, only the tiniest stay on the loop.
inline constexpr std::int64_t kMaxRoundWorkBytes = kMiB;
inline constexpr std::int64_t kTinyWorkBytes = 32 * kKiB;

// Runs `work`, which makes a pass over `bytes` and owns all that it touches.
template <typename Work>
Task<std::invoke_result_t<Work>> Compute(Runtime& runtime, std::int64_t bytes, Work work) {
  if (bytes <= kTinyWorkBytes) co_return work();
  if (bytes <= Runtime::kMaxInlineWorkBytes &&
      Scheduler::Current().CountWork(bytes) <= kMaxRoundWorkBytes)
    co_return work();
  co_return co_await runtime.Offload(std::move(work));
}

}  // namespace upwell
