// Reads the attributes that hold numbers. The log judges by them, so they go by its level.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/release.h"
#include "upwell/array_spec.h"

namespace upwell {

using AttributeNumbers = std::vector<long double>;  // Holds any 64-bit integer exactly.

// Empty if it is missing. Whatever is no number is left out. So are, below level 6, big-endian
// NumPy floats that are not all finite, and NumPy's numbers beside Python's NaN or Infinity.
AttributeNumbers NumbersOf(const Attributes& attributes, const std::string& key,
                           Level level = kNewestLevel);

// The cell of that type that equals `number`, or with `rounds` the float nearest to it.
std::optional<std::string> CellEqualTo(long double number, std::string_view dtype, bool rounds);

// The cells of that type that `_FillValue`, and then `missing_value`, declare to be missing.
std::vector<std::string> MarkersOf(const Attributes& attributes, std::string_view dtype,
                                   Level level = kNewestLevel);

}  // namespace upwell
