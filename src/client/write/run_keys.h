// The keys by which the ranks of one run find each other.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/task.h"
#include "upwell/result.h"

namespace upwell {

inline constexpr std::size_t kKeyBytes = 16;

// Random letters and digits, of which the last few tell it from a key that somebody chose.
std::string NewKey();

// Who may meet under a key, besides having it.
struct Circle {
  std::string name;  // The same in all those processes.
  std::string rule;  // In words, for ranks that wait in vain. Empty if any process may.
  // Held once by each rank of this process that has the key. Only for a chosen key in a job.
  std::shared_ptr<const void> roll;
};

// Two programs may choose the same key, so such a key joins only the ranks of this process.
Circle CircleOf(std::string_view key);

// In a batch or MPI job, missing ranks are most likely other processes, which would never come.
Task<Status> CheckRanksAreHere(const Circle& circle, int ranks);

}  // namespace upwell
