// Tells which cells have been written: by the boxes that cover them, or by their values.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>
#include <vector>

#include "upwell/box.h"

namespace upwell {

// What is left of a box. It may keep cells that were subtracted, as those of strided boxes, but
// never loses one that was not.
class Uncovered {
 public:
  explicit Uncovered(const Box& box) : parts_{box} {}

  void Subtract(const Box& box);
  bool empty() const { return parts_.empty(); }

 private:
  std::vector<Box> parts_;
};

}  // namespace upwell
