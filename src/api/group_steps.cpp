#include "upwell/group_steps.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <map>

#include "api/dropping.h"
#include "base/limits.h"
#include "base/range_set.h"
#include "base/status.h"
#include "grid/labels.h"
#include "grid/reference.h"
#include "log/catalog_rules.h"
#include "log/own_steps.h"
#include "log/users.h"
#include "log/windows.h"
#include "upwell/upwell.h"

namespace upwell {
namespace {

std::string Sibling(const std::string& group, const std::string& name) {
  return group.empty() ? name : group + "/" + name;
}

bool Has(const ArrayInfo& array, const std::string& dim) {
  return !array.spec.scalar && std::ranges::count(array.spec.dims, dim) > 0;
}

std::int64_t LengthOf(const ArrayInfo& array, const std::string& dim) {
  return array.spec.shape[std::ranges::find(array.spec.dims, dim) - array.spec.dims.begin()];
}

bool IsNamedAfter(const ArrayInfo& array, const std::string& dim) {
  return array.spec.name == Sibling(ParentOf(array.spec.name), dim);
}

std::map<std::string, StepsInGroup> StepsByGroup(const Listing& listing, const std::string& dim) {
  std::map<std::string, StepsInGroup> groups;
  for (const ArrayInfo& array : listing.arrays) {
    if (Has(array, dim)) groups[ParentOf(array.spec.name)].length = LengthOf(array, dim);
  }
  groups.erase("");  // Arrays outside groups share nothing.
  for (const auto& [group, attributes] : listing.groups)
    groups[group].is_marked = attributes.contains(OwnStepsKey(dim));
  return groups;
}

// A mask or a coordinate is ordered by some dimension too, so the candidates are ranked: "time"
// first, then other times, then a dimension that orders every array that has it, then that of the
// largest arrays.
Result<std::string> ChooseDim(const Listing& listing) {
  struct Ranking {
    bool is_just_time = false;
    bool is_time = false;
    bool orders_all = true;
    std::size_t ranks = 0;
    auto operator<=>(const Ranking&) const = default;
  };
  std::map<std::string, Ranking> candidates;
  for (const ArrayInfo& array : listing.arrays) {
    if (array.spec.scalar) continue;
    const std::string& order = array.spec.order;
    candidates[order].ranks += array.spec.dims.size();
    candidates[order].is_just_time |= order == "time" && !IsNamedAfter(array, order);
    candidates[order].is_time |=
        boost::icontains(order, "time") || (IsNamedAfter(array, order) && HoldsTimes(array.spec));
  }
  for (const ArrayInfo& array : listing.arrays) {
    for (const std::string& dim : array.spec.dims) {
      if (dim != array.spec.order && candidates.contains(dim)) candidates[dim].orders_all = false;
    }
  }
  if (candidates.empty()) return Status(Code::kNotFound, "the group has no arrays with steps");
  const auto ranking_of = &decltype(candidates)::value_type::second;
  const auto best = std::ranges::max_element(candidates, {}, ranking_of);
  if (std::ranges::count(candidates, best->second, ranking_of) == 1) return best->first;
  return Error(Code::kInvalidArgument,
               "the group's arrays are ordered by several dimensions; name one, such as '{}'",
               best->first);
}

}  // namespace

std::set<std::uint64_t> LabelsOf(const Listing& listing, const std::string& dim) {
  DatasetSpec dataset{.groups = listing.groups};
  for (const ArrayInfo& array : listing.arrays) dataset.arrays.push_back(array.spec);
  const std::set<std::string> names = StepLabels(dataset, dim);
  std::set<std::uint64_t> labels;
  for (const ArrayInfo& array : listing.arrays) {
    if (names.contains(array.spec.name)) labels.insert(array.id);
  }
  return labels;
}

Result<GroupSteps> GroupSteps::Of(const Listing& listing, const std::string& dim) {
  UPWELL_LET(chosen, dim.empty() ? ChooseDim(listing) : dim);
  GroupSteps steps = Along(listing, chosen);
  if (!steps.ordered_.empty()) return steps;
  return Error(Code::kNotFound, "none of the group's arrays is ordered by '{}'", chosen);
}

GroupSteps GroupSteps::Along(const Listing& listing, const std::string& dim) {
  GroupSteps steps;
  steps.dim_ = dim;
  if (!listing.groups.empty()) steps.name_ = listing.groups.begin()->first;
  auto groups = StepsByGroup(listing, dim);
  const auto steps_in = [&groups](const std::string& group) { return groups[group]; };
  for (const ArrayInfo& array : listing.arrays) {
    if (array.retained_steps) steps.retaining_.push_back(array.id);
    if (!Has(array, dim) || !SharesSteps(array.spec.name, LengthOf(array, dim), "", steps_in))
      continue;
    (array.spec.order == dim ? steps.ordered_ : steps.others_).push_back(array);
  }
  steps.labels_ = LabelsOf(listing, dim);
  steps.has_leader_ = std::ranges::any_of(steps.ordered_, [&](const ArrayInfo& array) {
    return !array.late && !steps.labels_.contains(array.id);
  });
  for (const auto& [group, attributes] : listing.groups) {
    if (steps.groups_.empty() || attributes.contains(kSharedWindowKey))
      steps.groups_.push_back(
          Reference{group, listing.group_ids.contains(group) ? listing.group_ids.at(group) : 0}
              .Text());
  }
  return steps;
}

GroupSteps GroupSteps::Growing(const std::set<std::uint64_t>& given) const {
  GroupSteps growing = *this;
  if (length() > 0) return growing;
  const std::vector<ArrayInfo> all = arrays();
  for (const ArrayInfo& coordinate : ordered_) {
    const std::string group = ParentOf(coordinate.spec.name);
    const auto is_inside = [&](const ArrayInfo& array) { return IsWithin(array.spec.name, group); };
    const auto is_given = [&](const ArrayInfo& a) { return is_inside(a) && given.contains(a.id); };
    const auto is_above = [&](const ArrayInfo& array) {
      return IsWithin(ParentOf(group), ParentOf(array.spec.name));
    };
    if (!IsNamedAfter(coordinate, dim_) || group.empty() || std::ranges::none_of(all, is_above) ||
        std::ranges::any_of(all, is_given)) {
      continue;
    }
    std::erase_if(growing.ordered_, is_inside);
    std::erase_if(growing.others_, is_inside);
  }
  return growing;
}

std::int64_t GroupSteps::length() const {
  std::int64_t least = kMaxExtent;
  for (const ArrayInfo& array : ordered_) least = std::min(least, LengthOf(array, dim_));
  return least;
}

const ArrayInfo* GroupSteps::coordinate() const {
  const ArrayInfo* outermost = nullptr;
  for (const ArrayInfo& array : ordered_) {
    if (array.spec.dims.size() != 1 || !IsNamedAfter(array, dim_)) continue;
    if (outermost == nullptr || array.spec.name.size() < outermost->spec.name.size()) {
      outermost = &array;
    }
  }
  return outermost;
}

std::vector<const ArrayInfo*> GroupSteps::Deciding() const {
  const auto is_label = [this](const ArrayInfo& array) { return labels_.contains(array.id); };
  const bool only_labels = std::ranges::all_of(ordered_, is_label);
  std::vector<const ArrayInfo*> deciding;
  for (const ArrayInfo& array : ordered_) {
    if (only_labels || (!is_label(array) && !Follows(array))) deciding.push_back(&array);
  }
  return deciding;
}

bool GroupSteps::Follows(const ArrayInfo& array) const { return array.late && has_leader_; }

std::vector<Range> GroupSteps::withdrawn() const {
  RangeSet steps;
  for (const ArrayInfo* array : Deciding()) {
    for (const Range& run : array->withdrawn) steps.Add(run.start, run.stop);
  }
  return steps.Ranges();
}

std::vector<Range> GroupSteps::published() const {
  RangeSet common;
  common.Add(0, kMaxExtent);
  for (const ArrayInfo* array : Deciding()) {
    std::int64_t gap_start = 0;
    for (const Range& run : array->published) {
      common.Remove(std::exchange(gap_start, run.stop), run.start);
    }
    common.Remove(gap_start, kMaxExtent);
  }
  return common.Ranges();
}

std::vector<Range> GroupSteps::readable() const {
  RangeSet kept;
  for (const Range& run : published()) kept.Add(run.start, run.stop);
  for (const ArrayInfo& array : ordered_) {
    for (const Range& run : array.dropped) kept.Remove(run.start, run.stop);
  }
  return kept.Ranges();
}

std::optional<std::int64_t> GroupSteps::latest() const {
  const std::vector<Range> runs = published();
  return runs.empty() ? std::nullopt : std::optional(runs.back().stop - 1);
}

const ArrayInfo* GroupSteps::Awaited(std::int64_t step) const {
  const auto has_step = [step](const Range& run) { return run.start <= step && step < run.stop; };
  for (const ArrayInfo* array : Deciding()) {
    if (std::ranges::none_of(array->published, has_step)) return array;
  }
  return nullptr;
}

Status GroupSteps::CheckNotInherited(const Cluster& cluster) const {
  if (ordered_.empty() && others_.empty()) return {};
  const std::int64_t own = LengthOf((ordered_.empty() ? others_ : ordered_).front(), dim_);
  if (own == 0 && coordinate() != nullptr) return {};  // See `Growing`.
  for (std::string above = ParentOf(name_); !above.empty(); above = ParentOf(above)) {
    const auto listing = cluster.List(above, nullptr, 1);
    if (listing.code() == Code::kPermissionDenied) continue;  // Nor can the caller open that tree.
    UPWELL_TRY(listing);
    auto groups = StepsByGroup(*listing, dim_);
    const auto is_marked = [this](const auto& group) {
      return group.second.is_marked && IsWithin(name_, group.first);
    };
    const std::optional<std::int64_t> length = std::exchange(groups[above], {}).length;
    if (std::ranges::any_of(groups, is_marked) || length.value_or(own) != own) break;
    if (!length) continue;
    return Error(Code::kInvalidArgument,
                 "'{0}' shares '{1}' with '{2}', which would no longer open as a tree; add the "
                 "steps to '{2}' and its groups at once",
                 name_, dim_, above);
  }
  return {};
}

void GroupSteps::Grow(std::int64_t length, Transaction& transaction) const {
  for (const auto* arrays : {&ordered_, &others_}) {
    for (const ArrayInfo& array : *arrays) {
      if (LengthOf(array, dim_) >= length) continue;
      edit::Resize resize{array.id};
      for (const std::string& dim : array.spec.dims)
        resize.shape.push_back(dim == dim_ ? length : -1);
      transaction.edits.emplace_back(std::move(resize));
    }
  }
}

void GroupSteps::Publish(std::int64_t step, Transaction& transaction) const {
  const GroupSteps growing = Growing({});
  for (const ArrayInfo& array : growing.ordered_) {
    transaction.edits.emplace_back(edit::Publish{array.id, step, 1, Follows(array)});
  }
  if (step < kMaxExtent) PublishIfGrown(growing, {step, step + 1}, transaction);
}

void GroupSteps::PublishIfGrown(const GroupSteps& growing, const Range& steps,
                                Transaction& transaction) const {
  if (growing.ordered_.size() == ordered_.size() || steps.count() == 0) return;
  for (const ArrayInfo& array : ordered_) {
    if (std::ranges::count(growing.ordered_, array.id, &ArrayInfo::id) > 0) continue;
    transaction.edits.emplace_back(edit::Publish{
        .array = array.id, .step = steps.start, .count = steps.count(), .if_grown = true});
  }
}

void GroupSteps::Unpublish(std::int64_t step, Transaction& transaction) const {
  for (const ArrayInfo& array : ordered_) {
    transaction.edits.emplace_back(edit::Unpublish{array.id, step});
  }
}

std::map<std::string, std::vector<const ArrayInfo*>> GroupSteps::Series() const {
  std::set<std::string> with_steps;
  std::set<std::string> with_coordinate;
  for (const ArrayInfo& array : ordered_) {
    with_steps.insert(ParentOf(array.spec.name));
    if (IsNamedAfter(array, dim_)) with_coordinate.insert(ParentOf(array.spec.name));
  }
  std::map<std::string, std::vector<const ArrayInfo*>> series;
  for (const ArrayInfo& array : ordered_) {
    if (labels_.contains(array.id)) continue;
    std::string owner = ParentOf(array.spec.name);
    for (std::string group = owner; !group.empty() && !with_coordinate.contains(owner);) {
      group = ParentOf(group);
      if (with_steps.contains(group)) owner = group;
    }
    series[groups_.empty() ? array.spec.name : owner].push_back(&array);
  }
  return series;
}

Status GroupSteps::Drop(std::int64_t start, std::int64_t stop, Transaction& transaction) const {
  UPWELL_TRY(CheckUnambiguous());
  for (const ArrayInfo& array : others_) {
    if (labels_.contains(array.id)) continue;
    return Error(Code::kInvalidArgument,
                 "'{}' drops steps along its ordering dimension '{}', not along '{}'",
                 array.spec.name, array.spec.order, dim_);
  }
  if (start == stop) return {};
  for (const auto& [group, arrays] : Series()) AddDrops(arrays, start, stop, transaction);
  return {};
}

Status GroupSteps::Retain(std::int64_t steps, Transaction& transaction) const {
  if (steps != 0) UPWELL_TRY(CheckUnambiguous());
  for (const std::string& group : groups_) {
    edit::SetAttributes mark{.group = group, .erase = {kSharedWindowKey}};
    if (steps != 0 && group == groups_.front())
      mark.set[kSharedWindowKey] = SharedWindow(steps, dim_);
    if (!group.empty()) transaction.edits.emplace_back(std::move(mark));
  }
  for (const ArrayInfo& array : ordered_) {
    if (steps != 0 && !labels_.contains(array.id))
      transaction.edits.emplace_back(edit::Retain{array.id, steps});
  }
  for (const std::uint64_t array : retaining_) {
    if (steps == 0) transaction.edits.emplace_back(edit::Retain{array, 0});
  }
  return {};
}

}  // namespace upwell
