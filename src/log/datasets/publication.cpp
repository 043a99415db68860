#include "log/datasets/publication.h"

#include <algorithm>
#include <ranges>

#include "base/status.h"
#include "log/records/declarations.h"
#include "log/state/catalog_rules.h"

namespace upwell {
namespace {

// The groups that bear on whether all members are there.
struct Attendance {
  std::set<std::string> covering;  // Their calls cover a variable.
  std::set<std::string> holding;   // A variable that the asked group covers lies in or below them.
  // With each other dimension that orders one of their variables.
  std::set<std::pair<std::string, std::string>> ordered;
};

// A count says how many of a cycle's members run, so a further group that fits is not awaited. Nor
// is a member whose own steps run along another dimension.
std::string LackIn(const std::string& group, const Declarations& declared, Cover& cover,
                   const Attendance& attendance) {
  const std::int64_t count = declared.cycle_member_count;
  const auto counted = count > 0 ? cover.CycleMembersOf(group) : std::vector<std::string>();
  const std::int64_t present = std::ranges::count_if(
      counted, [&](const std::string& member) { return attendance.covering.contains(member); });
  if (present < count)
    return fmt::format("{} of the {} members of '{}' have variables", present, count, group);
  for (const std::string& member : cover.MembersOf(group)) {
    if (!attendance.holding.contains(member) && !std::ranges::binary_search(counted, member) &&
        !attendance.ordered.contains({member, cover.StepsDimOf(member)}))
      return fmt::format("the member '{}' has no variable with steps", member);
  }
  return "";
}

bool LiesInAny(std::string group, const std::vector<std::string>& sorted) {
  while (!group.empty() && !std::ranges::binary_search(sorted, group)) group = ParentOf(group);
  return !group.empty();
}

}  // namespace

Publication Publication::Of(const Catalog& catalog, const std::string& group,
                            const std::string& dim) {
  DatasetSpec dataset;
  std::vector<Array> arrays;
  catalog.ForEachBelow(group, nullptr, std::nullopt, [&](const NamedEntry& entry) {
    if (entry.group) dataset.groups[entry.name] = *entry.group;
    if (!entry.array || entry.array->original != ArrayId{}) return true;
    dataset.arrays.emplace_back(entry.array->spec).attributes = entry.array->attributes.Unpack();
    arrays.push_back({Raw(entry.array->id()), entry.array->published, entry.array->steps.late});
    return true;
  });
  return {CatalogTree(catalog), dataset, std::move(arrays), group, dim};
}

Publication Publication::Of(const Listing& listing, const std::string& group,
                            const std::string& dim) {
  DatasetSpec dataset{.groups = listing.groups};
  std::vector<Array> arrays;
  for (const ArrayInfo& array : listing.arrays) {
    dataset.arrays.push_back(array.spec);
    arrays.push_back({array.id, RangeSet::Of(array.published), array.late});
  }
  return {ListingTree(listing), dataset, std::move(arrays), group, dim};
}

Publication::Publication(const GroupTree& tree, const DatasetSpec& dataset,
                         std::vector<Array> arrays, const std::string& group,
                         const std::string& dim)
    : group_(group) {
  Cover cover(tree);
  const std::set<std::string> step_labels = StepLabels(dataset, dim);
  const std::set<std::string> labels = AllLabels(dataset);
  Attendance attendance;
  std::map<std::string, std::vector<Array>> by_group;
  for (std::size_t i = 0; i < arrays.size(); ++i) {
    const ArraySpec& spec = dataset.arrays[i];
    if (spec.order != dim && !labels.contains(spec.name))
      attendance.ordered.emplace(ParentOf(spec.name), spec.order);
    if (spec.scalar || std::ranges::count(spec.dims, dim) == 0) continue;
    Array& array = by_group[ParentOf(spec.name)].emplace_back(std::move(arrays[i]));
    if (step_labels.contains(spec.name)) array.role = Role::kLabel;
    array.is_ordered = spec.order == dim;
    array.is_variable =
        array.is_ordered && array.role != Role::kLabel && !labels.contains(spec.name);
  }

  std::map<std::string, bool> leading, across;  // By covered group.
  std::set<std::string> involved = {group};     // The groups that cover one of its variables.
  for (const auto& [parent, own] : by_group) {
    const std::set<std::string> coverers = cover.CoverersOf(parent, dim);
    const bool has_variable = std::ranges::any_of(own, &Array::is_variable);
    if (has_variable) attendance.covering.insert(coverers.begin(), coverers.end());
    if (!group.empty() && !coverers.contains(group)) continue;
    const auto leads = [](const Array& array) {
      return array.role != Role::kLabel && !array.is_late;
    };
    leading[parent] =
        std::ranges::any_of(own, [&](const Array& one) { return one.is_ordered && leads(one); });
    const Attributes* attributes = tree.AttributesOf(parent);
    across[parent] = attributes != nullptr && attributes->contains(LeadsAcrossKey(dim)) &&
                     std::ranges::any_of(own, leads);
    if (!has_variable) continue;
    involved.insert(coverers.begin(), coverers.end());
    for (std::string above = parent; !above.empty(); above = ParentOf(above))
      attendance.holding.insert(above);
  }

  for (const std::string& name : involved) {
    if (!dataset.groups.contains(name)) continue;
    const Declarations declared = DeclarationsIn(dataset.groups.at(name));
    if (declared.members_are_inferred && inferred_members_.empty()) inferred_members_ = name;
    if (lack_.empty()) lack_ = LackIn(name, declared, cover, attendance);
  }

  const std::set<std::string> led = cover.LedGroups(leading, dim);
  const std::set<std::string> led_across = cover.LedGroups(across, dim);
  const std::vector<std::string> members = cover.MembersOf(group);
  for (const std::string& parent : leading | std::views::keys) {
    const std::string run = tree.RunOf(parent, dim);
    const bool is_in_member = LiesInAny(parent, members);
    for (Array& array : by_group.at(parent)) {
      array.run = run;
      array.is_in_member = is_in_member;
      array.follows = array.is_late && (led.contains(parent) || led_across.contains(parent));
      if (array.follows && !led.contains(parent)) array.is_ordered = false;  // The labels decide.
      if (array.follows && array.role != Role::kLabel) array.role = Role::kFollower;
      Add(std::move(array));
    }
  }
}

void Publication::Add(Array array) {
  if (array.is_ordered) deciding_ = std::min(deciding_, array.role);
  const std::uint64_t id = array.id;
  arrays_.emplace(id, std::move(array));
}

std::map<std::string, Publication> Publication::ByRun() const {
  std::map<std::string, Publication> runs;
  for (const auto& [id, array] : arrays_) {
    Publication& run = runs.try_emplace(array.run, Publication()).first->second;
    run.group_ = array.run;
    // Members that share the group's run will bring it their variables.
    if (array.is_in_member && array.run == group_) run.lack_ = lack_;
    run.Add(array);
  }
  return runs;
}

Publication Publication::WithoutMembers() const {
  Publication own;
  own.group_ = group_;
  for (const auto& [id, array] : arrays_) {
    if (!array.is_in_member) own.Add(array);
  }
  return own;
}

RangeSet Publication::steps() const {
  if (!lack_.empty()) return {};
  std::optional<RangeSet> common;
  for (const auto& [id, array] : arrays_) {
    if (!Decides(array)) continue;
    if (!common) common = array.published;
    common->Intersect(array.published);
  }
  return common.value_or(RangeSet());
}

bool Publication::has_variables() const {
  return std::ranges::any_of(arrays_ | std::views::values, &Array::is_variable);
}

}  // namespace upwell
