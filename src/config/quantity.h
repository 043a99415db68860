// Reads numbers, sizes, rates and durations as people type them, and writes them for people.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/sizes.h"
#include "base/time.h"
#include "forecast/tier.h"
#include "upwell/result.h"

namespace upwell {

// Failures are kInvalidArgument, and say what would do. Case and spaces do not matter.

Result<std::int64_t> ParseInteger(std::string_view text, std::int64_t least, std::int64_t most);
// "on", "off", "true", "false", "yes" or "no".
Result<bool> ParseSwitch(std::string_view text);
// "memory" or "disk".
Result<Tier> ParseCacheTier(std::string_view text);
// In bytes a second: a size with or without "/s", or bits as in "10Gbit/s" and "10Gbps".
// "10Gb/s", in just that case, could be either and is refused.
Result<std::int64_t> ParseRate(std::string_view text);

// As in "1.5 GiB".
std::string FormatSize(double bytes);
// Removes the suffix, and gives whether it was there.
bool CutSuffix(std::string& text, std::string_view suffix);
// As in "1 node" and "3 nodes".
std::string Count(std::int64_t count, std::string_view noun);

}  // namespace upwell
