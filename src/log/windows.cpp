#include "log/windows.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "base/limits.h"
#include "log/catalog_rules.h"

namespace upwell {
namespace {

const std::string* GroupAttribute(const Catalog& catalog, const std::string& group,
                                  const std::string& key) {
  const auto* attributes = catalog.groups.Get(group);
  return attributes != nullptr && (*attributes)->contains(key) ? &(*attributes)->at(key) : nullptr;
}

// The nearest group that has a shared window, or else the array itself.
std::string WindowOwner(const Catalog& catalog, const std::string& array) {
  for (std::string group = ParentOf(array); !group.empty(); group = ParentOf(group)) {
    if (GroupAttribute(catalog, group, kSharedWindowKey) != nullptr) return group;
  }
  return array;
}

// Each number, without its leading zeros and after its length, so that they compare as numbers.
std::vector<std::pair<std::size_t, std::string>> NumbersIn(const std::string& name) {
  std::vector<std::pair<std::size_t, std::string>> numbers;
  for (std::size_t i = 0; i < name.size(); ++i) {
    if (!absl::ascii_isdigit(name[i])) continue;
    if (i == 0 || !absl::ascii_isdigit(name[i - 1])) numbers.emplace_back();
    auto& [length, digits] = numbers.back();
    if (length > 0 || name[i] != '0') length = (digits += name[i]).size();
  }
  return numbers;
}

}  // namespace

std::map<ArrayId, std::int64_t> FirstKeptSteps(const Catalog& catalog,
                                               const std::set<ArrayId>& published) {
  std::set<std::pair<std::string, std::string>> windows;  // By owner and dimension.
  for (const ArrayId id : published) {
    const auto array = catalog.Find(id);
    if (!array || array->retained_steps == 0) continue;
    windows.emplace(WindowOwner(catalog, array->spec.name), array->spec.order);
  }
  std::map<ArrayId, std::int64_t> first_kept;
  for (const auto& [owner, dim] : windows) {
    std::vector<std::shared_ptr<const ArrayEntry>> arrays;
    RangeSet common;
    common.Add(0, kMaxExtent);
    catalog.ForEachBelow(owner, nullptr, std::nullopt, [&](const NamedEntry& entry) {
      if (!entry.array || entry.array->retained_steps == 0 || entry.array->spec.order != dim ||
          WindowOwner(catalog, entry.name) != owner) {
        return true;
      }
      std::int64_t gap_start = 0;
      for (const auto& [start, stop] : arrays.emplace_back(entry.array)->published.runs()) {
        common.Remove(std::exchange(gap_start, stop), start);
      }
      common.Remove(gap_start, kMaxExtent);
      return true;
    });
    if (common.runs().empty()) continue;
    for (const auto& array : arrays) {
      const std::int64_t first = common.runs().rbegin()->second - array->retained_steps;
      if (first > 0 && !array->dropped.Covers(0, first)) first_kept[array->id()] = first;
    }
  }
  return first_kept;
}

std::string CyclePattern(const std::string& child) {
  std::string pattern = child;
  const auto last_part = pattern.begin() + static_cast<std::ptrdiff_t>(child.rfind('/') + 1);
  std::replace_if(last_part, pattern.end(), absl::ascii_isdigit, '0');
  const auto zeros = [](char left, char right) { return left == '0' && right == '0'; };
  pattern.erase(std::unique(last_part, pattern.end(), zeros), pattern.end());
  return pattern;
}

bool IsNewerCycle(const std::string& child, const std::string& other) {
  return NumbersIn(child) > NumbersIn(other);
}

std::set<std::string> ExpiredCycles(const Catalog& catalog, const std::set<std::string>& begun) {
  std::set<std::string> spared;  // Even a cycle that is filled in late is not lost as it is made.
  std::map<std::string, std::int64_t> keeps;  // By pattern.
  for (const std::string& name : begun) {
    for (std::string child = name; !child.empty(); child = ParentOf(child)) {
      const std::string* count = GroupAttribute(catalog, ParentOf(child), kRetainedCyclesKey);
      std::int64_t keep = 0;
      if (count == nullptr || !absl::SimpleAtoi(*count, &keep) || keep <= 0) continue;
      if (child[child.rfind('/') + 1] != '.') keeps[CyclePattern(child)] = keep;
      spared.insert(child);
    }
  }
  const auto is_unpublished = [](const NamedEntry& entry) {
    return !entry.array || entry.array->published.runs().empty();
  };
  std::set<std::string> expired;
  for (auto& [pattern, keep] : keeps) {
    std::multiset<std::string, decltype(&IsNewerCycle)> cycles(IsNewerCycle);
    catalog.ForEachBelow(ParentOf(pattern), nullptr, 1, [&](const NamedEntry& entry) {
      if (CyclePattern(entry.name) == pattern) cycles.insert(entry.name);
      return true;
    });
    for (const std::string& cycle : cycles) {
      if (keep == 0 && !spared.contains(cycle)) expired.insert(cycle);
      if (keep > 0 && !catalog.ForEachBelow(cycle, nullptr, std::nullopt, is_unpublished)) --keep;
    }
  }
  return expired;
}

}  // namespace upwell
