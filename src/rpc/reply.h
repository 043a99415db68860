// The answer to a remote call.
#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "base/task.h"
#include "base/time.h"
#include "runtime/network.h"

namespace upwell {

// As a handler gives it.
template <typename Message>
struct Answer {
  Message message;
  std::vector<Bytes> cells = {};
  std::shared_ptr<void> keep = {};  // Destroyed once the cells have left.
  LateCells late = {};              // If it has a size, it stands in for `cells`.

  std::int64_t cell_bytes() const {
    return static_cast<std::int64_t>(TotalSize(cells) + late.size);
  }
};

// As the caller gets it.
template <typename Message>
struct Reply {
  Message message;
  Bytes cells;
  MonotonicTime connected_at = kNever;  // The process that answered was running by then.
};

template <typename M>
using Answered = Task<Result<Answer<typename M::Response>>>;

}  // namespace upwell
