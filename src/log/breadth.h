// What a reader's lease covers of an array.
#pragma once

#include <numeric>

#include "log/catalog.h"

namespace upwell {

// The sum of the lengths of all but the ordering dimension. Shapes only grow, so it changes
// whenever one of those does.
inline std::int64_t BreadthOf(const ArrayEntry& array) {
  const auto& shape = array.spec.shape;
  return std::reduce(shape.begin(), shape.end()) - shape[array.layout->order_dim];
}

// No reader holds a step from this one on. In an array that publishes, those are the steps still to
// be written, so the log alone shows that their writers have nobody to wait for.
inline std::int64_t FirstUnleasedStep(const ArrayEntry& array) {
  const auto& published = array.published.runs();
  return published.empty() ? INT64_MAX : published.rbegin()->second;
}

}  // namespace upwell
