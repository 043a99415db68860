// Who may use a cluster, and for what.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "upwell/result.h"

namespace upwell {

// Whose requests go first where they have to wait.
enum class Priority : std::uint8_t { kLow, kNormal, kHigh };

// "low", "normal" or "high".
std::string_view PriorityName(Priority priority);
Result<Priority> ParsePriority(std::string_view name);

// A right to a group covers everything below it, and may also name one array. "" is the whole
// cluster. The right to write includes the right to read.
struct User {
  std::string name;
  std::vector<std::string> read;
  std::vector<std::string> write;
  Priority priority = Priority::kNormal;  // The highest that its connections get.
  bool suspended = false;  // By `upwell recover`. Its token works again only once it is resumed.
  // The folders, or "s3://bucket/prefix", whose files it may list, scan and attach.
  std::vector<std::string> attach = {};
};

}  // namespace upwell
