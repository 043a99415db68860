// Decides whether stored bytes are lost, or only out of reach or garbled on their way.
#pragma once

#include <type_traits>

#include "base/task.h"
#include "runtime/archive.h"
#include "upwell/result.h"

namespace upwell {

// Whether a read of something that should be there found it missing or damaged. Any other failure
// says nothing about the data.
inline bool IsLoss(Code code) { return code == Code::kDataLoss || code == Code::kNotFound; }

// Awaits `read()`, which reads and checks, and does so again before it believes a bad checksum. A
// cable, a controller or memory can garble bytes that are sound where they are stored.
template <typename Read>
std::invoke_result_t<Read> ReadTwiceIfDamaged(Read read) {
  auto first = co_await read();
  if (first.code() != Code::kDataLoss) co_return first;
  co_return co_await read();
}

// A gateway reports an object that it has lost just as it does an outage. For those who can do
// without the object, this turns the failure of one that keeps failing into kDataLoss.
inline Task<Status> TakeFailingForLost(const Archive& archive, std::string name, Status failure) {
  if (failure.code() != Code::kUnavailable) co_return failure;
  co_await archive.AwaitVerdict(name);
  co_return archive.KeepsFailing(name) ? Status(Code::kDataLoss, failure.message()) : failure;
}

}  // namespace upwell
