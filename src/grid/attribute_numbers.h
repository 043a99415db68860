// Reads the attributes that hold numbers.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "upwell/array_spec.h"

namespace upwell {

using AttributeNumbers = std::vector<long double>;  // Holds any 64-bit integer exactly.

// Empty if it is missing. Whatever is no number is left out.
AttributeNumbers NumbersOf(const Attributes& attributes, const std::string& key);

// The cell of that type that equals `number`, or with `rounds` the float nearest to it.
std::optional<std::string> CellEqualTo(long double number, std::string_view dtype, bool rounds);

}  // namespace upwell
