// The answer to a remote call.
#pragma once

#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/status.h"
#include "base/task.h"

namespace upwell {

// As a handler gives it.
template <typename Message>
struct Answer {
  Message message;
  std::vector<Bytes> cells = {};
  std::shared_ptr<void> keep = {};  // Destroyed once the cells have left.
};

// As the caller gets it.
template <typename Message>
struct Reply {
  Message message;
  Bytes cells;
};

template <typename M>
using Answered = Task<Result<Answer<typename M::Response>>>;

}  // namespace upwell
