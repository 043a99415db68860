// The names of priorities.
#include <algorithm>
#include <array>

#include "base/ids.h"
#include "base/status.h"
#include "upwell/user.h"

namespace upwell {
namespace {

constexpr std::array<std::string_view, 3> kNames = {"low", "normal", "high"};

}  // namespace

std::string_view PriorityName(Priority priority) { return kNames.at(Raw(priority)); }

Result<Priority> ParsePriority(std::string_view name) {
  const auto* found = std::ranges::find(kNames, name);
  if (found != kNames.end()) return static_cast<Priority>(found - kNames.begin());
  return Error(Code::kInvalidArgument, "the priority must be low, normal or high, not {:.32?}",
               name);
}

}  // namespace upwell
