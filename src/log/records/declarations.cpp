#include "log/records/declarations.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <set>

#include "base/status.h"
#include "grid/spec.h"
#include "log/records/name_patterns.h"

namespace upwell {
namespace {

// Every group that might be a member is tried against each of them.
constexpr std::int64_t kMaxWildPatterns = 64;

std::vector<std::string> LinesAt(const Attributes& attributes, const std::string& key) {
  const auto found = attributes.find(key);
  if (found == attributes.end()) return {};
  return absl::StrSplit(found->second, '\n', absl::SkipEmpty());
}

std::int64_t CountIn(const std::string& text) {
  std::int64_t count = 0;
  return absl::SimpleAtoi(text, &count) && count > 0 ? count : 0;
}

std::int64_t CountWild(const std::vector<std::string>& patterns) {
  return std::ranges::count_if(patterns, [](const std::string& one) { return !OnlyFitOf(one); });
}

Status CheckPatterns(const std::vector<std::string>& patterns) {
  for (const std::string& pattern : patterns) UPWELL_TRY(CheckPattern(pattern));
  if (CountWild(patterns) <= kMaxWildPatterns) return {};
  return Error(Code::kLimitExceeded, "members may be given by {} patterns that have wildcards",
               kMaxWildPatterns);
}

Status DeclareCycles(const pb::Edit::Declare::Cycles& cycles, Attributes& attributes) {
  CycleRule rule{cycles.format(),
                 cycles.steps(),
                 {cycles.members().begin(), cycles.members().end()},
                 cycles.count()};
  if (cycles.ByteSizeLong() == 0) {
    attributes.erase(kCyclesKey);
    attributes.erase(kRetainedCyclesKey);
    return {};
  }
  UPWELL_TRY(CheckCycleFormat(rule.format));
  UPWELL_TRY(CheckPatterns(rule.members));
  if (rule.steps < 0 || rule.count < 0)
    return {Code::kInvalidArgument, "a cycle's steps and members cannot be fewer than none"};
  if (rule.count > 0 && rule.members.empty())
    return {Code::kInvalidArgument, "a count of members needs the members' names too"};
  if (CountWild(rule.members) == 0) {
    const std::int64_t named = std::ssize(std::set(rule.members.begin(), rule.members.end()));
    if (rule.count > named)
      return Error(Code::kInvalidArgument, "{} members are named, not {}", named, rule.count);
    if (rule.count == 0) rule.count = named;
  } else if (rule.count == 0 && rule.steps > 0) {
    return {Code::kInvalidArgument,
            "a cycle would be finished by its first member alone; give the count of its members"};
  }
  attributes[kCyclesKey] =
      fmt::format("{}\n{}\n{}", rule.format, rule.steps, CycleMembersText(rule));
  return {};
}

}  // namespace

std::string SharedWindow(std::int64_t steps, const std::string& dim) {
  return fmt::format("{} {}", steps, dim);
}

std::string MembersText(const std::vector<std::string>& patterns) {
  return absl::StrJoin(patterns, "\n");
}

std::string CycleMembersText(const CycleRule& rule) {
  return fmt::format("{}\n{}", rule.count, MembersText(rule.members));
}

Declarations DeclarationsIn(const Attributes& group) {
  Declarations declared{.members = LinesAt(group, kMembersKey),
                        .members_are_inferred = group.contains(kInferredMembersKey),
                        .finished = group.contains(kFinishedKey)};
  if (group.contains(kStepsKey)) declared.steps = group.at(kStepsKey);
  for (auto at = group.lower_bound(kIntervalKeyStart);
       at != group.end() && at->first.starts_with(kIntervalKeyStart); ++at) {
    declared.intervals.emplace(at->first.substr(kIntervalKeyStart.size()), CountIn(at->second));
  }
  if (const auto lines = LinesAt(group, kCycleMembersKey); !lines.empty()) {
    declared.cycle_member_count = CountIn(lines[0]);
    declared.cycle_members.assign(lines.begin() + 1, lines.end());
  }
  if (const auto window = group.find(kSharedWindowKey); window != group.end()) {
    const std::pair<std::string, std::string> parts =
        absl::StrSplit(window->second, absl::MaxSplits(' ', 1));
    declared.retained_steps = CountIn(parts.first);
    declared.retained_dim = parts.second;
  }
  if (const auto lines = LinesAt(group, kCyclesKey); lines.size() >= 3) {
    declared.cycles =
        CycleRule{lines[0], CountIn(lines[1]), {lines.begin() + 3, lines.end()}, CountIn(lines[2])};
  }
  if (group.contains(kRetainedCyclesKey))
    declared.retained_cycles = CountIn(group.at(kRetainedCyclesKey));
  return declared;
}

Status Declare(const pb::Edit::Declare& edit, Attributes& attributes) {
  switch (edit.kind_case()) {
    case pb::Edit::Declare::kSteps:
      UPWELL_TRY(CheckLabel("dimension name", edit.steps()));
      attributes[kStepsKey] = edit.steps();
      return {};
    case pb::Edit::Declare::kMembers: {
      const auto& given = edit.members().patterns();
      const std::vector<std::string> patterns(given.begin(), given.end());
      UPWELL_TRY(CheckPatterns(patterns));
      attributes.erase(kInferredMembersKey);
      attributes.erase(kMembersKey);
      if (!patterns.empty()) attributes[kMembersKey] = MembersText(patterns);
      return {};
    }
    case pb::Edit::Declare::kWindow:
      if (edit.window().steps() < 0)
        return Error(Code::kInvalidArgument, "cannot keep {} steps", edit.window().steps());
      UPWELL_TRY(CheckLabel("dimension name", edit.window().dim()));
      attributes[kSharedWindowKey] = SharedWindow(edit.window().steps(), edit.window().dim());
      return {};
    case pb::Edit::Declare::kCycles:
      return DeclareCycles(edit.cycles(), attributes);
    case pb::Edit::Declare::kRetainedCycles:
      if (edit.retained_cycles() < 0)
        return Error(Code::kInvalidArgument, "cannot keep {} cycles", edit.retained_cycles());
      attributes.erase(kRetainedCyclesKey);
      if (edit.retained_cycles() == 0) return {};
      if (!attributes.contains(kCyclesKey)) return LacksCycles(edit.name());
      attributes[kRetainedCyclesKey] = std::to_string(edit.retained_cycles());
      return {};
    case pb::Edit::Declare::kFinish:
    case pb::Edit::Declare::KIND_NOT_SET:
      break;
  }
  return {Code::kInvalidArgument, "this release does not know that declaration"};
}

Status LacksCycles(const std::string& group) {
  return Error(Code::kInvalidArgument,
               "'{}' has not said which of its children are cycles; call set_cycles first, as in "
               "set_cycles('%Y-%m-%d', steps=41)",
               group);
}

}  // namespace upwell
