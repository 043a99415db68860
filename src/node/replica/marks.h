// A notary's table: for any steps of an array, a version after which nothing has disturbed them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/ids.h"
#include "log/step_span.h"

namespace upwell {

// The mark of a step never falls. The table stays small by raising more marks than it is told to.
// Not thread-safe.
class Marks {
 public:
  // `array` may be `kEveryArray`.
  void Raise(ArrayId array, StepSpan steps, Version mark);
  Version Highest(ArrayId array, StepSpan steps) const;

 private:
  struct Note {
    StepSpan steps;
    Version mark{};
  };

  Version of_every_array_{};
  absl::flat_hash_map<std::uint64_t, std::vector<Note>> slots_;  // Each by rising marks.
};

}  // namespace upwell
