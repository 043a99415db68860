// Deletes many objects, so that one which cannot be deleted does not keep the others.
#pragma once

#include "base/scope.h"
#include "upwell/result.h"

namespace upwell {

// Awaits `remove(i)`, a `Task<Status>`, for each `i` below `count`, and gives the first failure. It
// stops only after so many failures in a row that the archive as a whole must be refusing.
template <typename Remove>
Task<Status> RemoveEach(std::size_t count, Remove remove) {
  constexpr std::size_t kAtOnce = 16;
  constexpr int kMostFailuresInARow = 64;
  Status first_failure;
  int failures = 0;
  std::ignore = co_await ForEach(count, kAtOnce, [&](std::size_t i) -> Task<Status> {
    const Status removed = co_await remove(i);
    if (first_failure.ok()) first_failure = removed;
    failures = removed.ok() ? 0 : failures + 1;
    co_return failures < kMostFailuresInARow ? Status() : removed;
  });
  co_return first_failure;
}

}  // namespace upwell
