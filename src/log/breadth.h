// The part of an array's shape that a lease on its cells covers.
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

}  // namespace upwell
