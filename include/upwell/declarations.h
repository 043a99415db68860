// What a group says of its steps, its members and its cycles. docs/cycles.md has the rules.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "upwell/info.h"

namespace upwell {

// Attributes that `edit::CreateGroup` may give. Each names the dimension of the group's steps, but
// the second counts only while the group has no `time`.
inline const std::string kStepsKey = "upwell:steps";
inline const std::string kOrderKey = "upwell:order";

// See `edit::SetCycles`.
struct CycleRule {
  std::string format;
  std::int64_t steps = 0;
  std::vector<std::string> members = {};
  std::int64_t count = 0;
};

struct Declarations {
  std::string steps = {};                                          // Empty unless it was declared.
  std::map<std::string, std::chrono::nanoseconds> intervals = {};  // By dimension.
  std::vector<std::string> members = {};
  bool members_are_inferred = false;  // By the upgrade from 0.4.0, and nobody has confirmed them.
  // What it has as a cycle, from the `CycleRule` of the group above.
  std::vector<std::string> cycle_members = {};
  std::int64_t cycle_member_count = 0;
  bool finished = false;
  std::optional<std::int64_t> retained_steps = {};  // Zero keeps all, whatever a group above says.
  std::string retained_dim = {};
  std::optional<CycleRule> cycles = {};
  std::int64_t retained_cycles = 0;  // Without `cycles`, it is from 0.4.0 and deletes nothing.
};

Declarations DeclarationsIn(const Attributes& group);

struct CycleInfo {
  std::string name;                 // The last part.
  std::vector<std::int64_t> order;  // What the name says: year, month, day and so on.
  bool finished = false;
  bool restored = false;  // It is not counted.
  bool spared = false;    // It, or something in it, was restored, so it is never deleted.
};

// These two take the listing of a group, with all below it. Members are paths below the group.
std::vector<std::string> MembersOf(const Listing& listing);
// Oldest first.
std::vector<CycleInfo> CyclesOf(const Listing& listing);

}  // namespace upwell
