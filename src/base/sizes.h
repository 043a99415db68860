// Reads sizes and durations as people type them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/time.h"
#include "upwell/result.h"

namespace upwell {

// Takes "512MiB", "256 GB" or a bare number of bytes.
Result<std::int64_t> ParseSize(std::string_view text);
// Only zero needs no unit.
Result<Duration> ParseDuration(std::string_view text);

// The parts that rates share.
namespace typed {

struct Quantity {
  double number = 0;
  std::string unit;  // Without spaces, in the case that was typed.
};

std::optional<Quantity> Split(std::string_view typed);
// Requires a unit in lower case.
std::optional<double> BytesIn(const std::string& unit);
Status NotA(std::string_view text, std::string_view kind, std::string_view examples);
// Zero often means "no limit", so nothing else rounds to it.
Result<std::int64_t> Whole(std::string_view text, double value);

}  // namespace typed
}  // namespace upwell
