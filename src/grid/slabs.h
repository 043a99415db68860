// Cuts the work of copying an array into other chunks, so that it fits a given memory.
#pragma once

#include <optional>

#include "grid/layout.h"

namespace upwell {

// Boxes that tile `region`, and that hold whole chunks of `to` across all but the ordering
// dimension, unless one of those meets too many chunks of `from`. Those that share such chunks come
// one after another.
class Slabs {
 public:
  // Requires an unstrided region that starts at zero along all other dimensions. A slab takes at
  // most `max_bytes`, or one step of one chunk of `to` if that is more. It meets a bounded number
  // of chunks of either.
  Slabs(const Layout& from, const Layout& to, const Box& region, std::int64_t max_bytes);

  std::optional<Box> Next();

 private:
  Box region_;
  int order_dim_;
  Coords shape_{};
  Coords corner_{};
  bool done_;
};

}  // namespace upwell
