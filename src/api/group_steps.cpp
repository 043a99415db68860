#include "upwell/group_steps.h"

#include <algorithm>
#include <map>

#include "api/dropping.h"
#include "api/member_steps.h"
#include "base/limits.h"
#include "base/range_set.h"
#include "base/status.h"
#include "grid/labels.h"
#include "grid/reference.h"
#include "log/datasets/cover.h"
#include "log/datasets/publication.h"
#include "log/state/catalog_rules.h"
#include "upwell/upwell.h"

namespace upwell {
namespace {

std::int64_t LengthOf(const ArrayInfo& array, const std::string& dim) {
  return array.spec.shape[std::ranges::find(array.spec.dims, dim) - array.spec.dims.begin()];
}

bool IsNamedAfter(const ArrayInfo& array, const std::string& dim) {
  return ("/" + array.spec.name).ends_with("/" + dim);
}

// Empty unless it is the listing of a group. One that was put together by hand may have no name.
std::string ListedGroup(const Listing& listing) {
  const bool is_named = !listing.name.empty() || listing.groups.empty();
  const std::string name = is_named ? listing.name : listing.groups.begin()->first;
  return listing.groups.contains(name) ? name : "";
}

// Why no array of the listing takes part in the group's calls along `dim`.
Status NoSteps(const Listing& listing, const std::string& dim, bool has_members) {
  const std::string group = ListedGroup(listing);
  const ArrayInfo* inner = nullptr;
  const ArrayInfo* other = nullptr;
  for (const ArrayInfo& array : listing.arrays) {
    const ArraySpec& spec = array.spec;
    if (spec.scalar || spec.name.find("/.", group.size()) != std::string::npos) continue;
    if (ParentOf(spec.name) != group && !has_members) {
      if (inner == nullptr || spec.order == dim) inner = &array;
    } else if (!IsNamedAfter(array, spec.order) && spec.order != dim &&
               (other == nullptr || array.latest)) {
      other = &array;
    }
  }
  const std::string lack = fmt::format("'{}' has no steps along '{}'", listing.name, dim);
  if (inner != nullptr && (other == nullptr || inner->spec.order == dim)) {
    return Error(Code::kInvalidArgument,
                 "{}, and no members; call it on an inner group such as '{}', or say with "
                 "set_members which of them it covers",
                 lack, ParentOf(inner->spec.name));
  }
  if (other == nullptr) return Error(Code::kNotFound, "{} yet", lack);
  const bool has_begun = inner != nullptr || (other->latest && ParentOf(other->spec.name) == group);
  return Error(has_begun ? Code::kInvalidArgument : Code::kNotFound,
               "{0}; if they run along '{1}', say so with steps='{1}' or set_steps, or name that "
               "dimension in the call",
               lack, other->spec.order);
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

std::vector<std::string> MembersOf(const Listing& listing) {
  const std::string group = ListedGroup(listing);
  const ListingTree tree(listing);
  std::vector<std::string> members = Cover(tree).MembersOf(group);
  for (std::string& member : members) member.erase(0, group.size() + 1);
  return members;
}

Result<GroupSteps> GroupSteps::Of(const Listing& listing, const std::string& dim) {
  std::string chosen = dim;
  bool is_named = true;
  if (const std::string group = ListedGroup(listing); chosen.empty() && !group.empty()) {
    const ListingTree tree(listing);
    Cover cover(tree);
    chosen = cover.DefaultDimOf(group);
    is_named = chosen == cover.StepsDimOf(group);
  } else if (chosen.empty()) {
    chosen = listing.arrays.size() == 1 ? listing.arrays.front().spec.order : "time";
  }
  GroupSteps steps = Along(listing, chosen);
  steps.dim_is_declared_ = is_named;
  if (!steps.ordered_.empty()) return steps;
  const Declarations& declared = steps.declared_;
  return NoSteps(listing, chosen, !declared.members.empty() || !declared.cycle_members.empty());
}

GroupSteps GroupSteps::Along(const Listing& listing, const std::string& dim) {
  GroupSteps steps;
  steps.dim_ = dim;
  const std::string group = ListedGroup(listing);
  steps.name_ = group.empty() && listing.arrays.size() == 1 ? listing.arrays[0].spec.name : group;
  if (!group.empty()) {
    const auto id = listing.group_ids.find(group);
    steps.reference_ = Reference{group, id != listing.group_ids.end() ? id->second : 0}.Text();
    steps.declared_ = DeclarationsIn(listing.groups.at(group));
  }
  steps.publication_ = std::make_shared<Publication>(Publication::Of(listing, group, dim));
  steps.inferred_members_ = steps.publication_->inferred_members();
  for (const ArrayInfo& array : listing.arrays) steps.AddIfCovered(array);
  return steps;
}

void GroupSteps::AddIfCovered(const ArrayInfo& array) {
  if (publication_->Covers(array.id))
    (array.spec.order == dim_ ? ordered_ : others_).push_back(array);
}

GroupSteps GroupSteps::PartFor(const std::string& holder, Publication publication) const {
  GroupSteps part;
  part.name_ = reference_.empty() ? name_ : holder;
  part.reference_ = reference_.empty() || holder == name_ ? reference_ : holder;
  part.dim_ = dim_;
  part.publication_ = std::make_shared<Publication>(std::move(publication));
  return part;
}

std::vector<ArrayInfo> GroupSteps::arrays() const {
  std::vector<ArrayInfo> all = ordered_;
  all.insert(all.end(), others_.begin(), others_.end());
  return all;
}

std::vector<GroupSteps> GroupSteps::Runs() const {
  std::map<std::string, GroupSteps> by_holder;
  for (auto& [holder, run] : publication_->ByRun())
    by_holder.emplace(holder, PartFor(holder, std::move(run)));
  for (const auto* arrays : {&ordered_, &others_}) {
    for (const ArrayInfo& array : *arrays)
      by_holder.at(publication_->RunOf(array.id)).AddIfCovered(array);
  }
  std::vector<GroupSteps> runs;
  runs.reserve(by_holder.size());
  for (auto& [holder, run] : by_holder) runs.push_back(std::move(run));
  return runs;
}

GroupSteps GroupSteps::WithoutMembers() const {
  GroupSteps own = PartFor(name_, publication_->WithoutMembers());
  for (const auto* arrays : {&ordered_, &others_}) {
    for (const ArrayInfo& array : *arrays) own.AddIfCovered(array);
  }
  return own;
}

std::int64_t GroupSteps::length() const {
  std::int64_t least = kMaxExtent;
  std::int64_t own = kMaxExtent;
  for (const ArrayInfo& array : ordered_) {
    least = std::min(least, LengthOf(array, dim_));
    if (publication_->RunOf(array.id) == name_) own = std::min(own, LengthOf(array, dim_));
  }
  return own < kMaxExtent ? own : least;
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

std::set<std::uint64_t> GroupSteps::labels() const {
  std::set<std::uint64_t> labels;
  for (const auto* arrays : {&ordered_, &others_}) {
    for (const ArrayInfo& array : *arrays) {
      if (publication_->IsLabel(array.id)) labels.insert(array.id);
    }
  }
  return labels;
}

std::vector<Range> GroupSteps::withdrawn() const {
  RangeSet steps;
  for (const ArrayInfo& array : ordered_) {
    if (!publication_->Decides(array.id)) continue;
    for (const Range& run : array.withdrawn) steps.Add(run.start, run.stop);
  }
  return steps.Ranges();
}

std::vector<Range> GroupSteps::published() const { return publication_->steps().Ranges(); }

const std::string& GroupSteps::lack() const { return publication_->lack(); }

std::vector<Range> GroupSteps::dropped() const {
  RangeSet steps;
  for (const ArrayInfo& array : ordered_) {
    for (const Range& run : array.dropped) steps.Add(run.start, run.stop);
  }
  return steps.Ranges();
}

std::vector<Range> GroupSteps::readable() const {
  RangeSet kept = publication_->steps();
  for (const Range& run : dropped()) kept.Remove(run.start, run.stop);
  return kept.Ranges();
}

std::optional<std::int64_t> GroupSteps::latest() const {
  const std::vector<Range> runs = published();
  return runs.empty() ? std::nullopt : std::optional(runs.back().stop - 1);
}

const ArrayInfo* GroupSteps::Awaited(std::int64_t step) const {
  const auto has_step = [step](const Range& run) { return run.start <= step && step < run.stop; };
  for (const ArrayInfo& array : ordered_) {
    if (publication_->Decides(array.id) && std::ranges::none_of(array.published, has_step))
      return &array;
  }
  return nullptr;
}

void GroupSteps::Grow(std::int64_t length, Transaction& transaction) const {
  for (const auto* arrays : {&ordered_, &others_}) {
    for (const ArrayInfo& array : *arrays) {
      if (LengthOf(array, dim_) >= length) continue;
      edit::Resize resize{array.id, {}, publication_->Follows(array.id)};
      for (const std::string& dim : array.spec.dims)
        resize.shape.push_back(dim == dim_ ? length : -1);
      transaction.edits.emplace_back(std::move(resize));
    }
  }
}

Result<std::map<std::string, MemberSteps>> GroupSteps::InEachRun(const Range& steps, bool publishes,
                                                                 Transaction& transaction) const {
  std::map<std::string, MemberSteps> same;
  for (const ArrayInfo& array : ordered_) same[publication_->RunOf(array.id)] = {steps};
  // The log refuses the steps that no array can have.
  const bool are_some =
      steps.start >= 0 && steps.start < steps.stop && steps != Range{0, kMaxExtent};
  if (same.size() <= 1 || !cluster_ || !are_some) return same;
  UPWELL_LET(found, StepsInMembers(*cluster_, *this, steps, publishes, transaction));
  found.merge(same);
  return found;
}

bool GroupSteps::BeginsAnew(std::int64_t step, const Transaction& transaction) const {
  return std::ranges::any_of(ordered_, [&](const ArrayInfo& array) {
    const bool has_restarted =
        !array.withdrawals.empty() && array.withdrawals.begin()->first <= step;
    return has_restarted && publication_->RunOf(array.id) == name_ &&
           publication_->Decides(array.id) &&
           (!RangeSet::Of(array.superseded).Covers(step, step + 1) || transaction.share ||
            !transaction.tickets.empty() ||
            std::ranges::count(transaction.writes, array.id, &BoxWrite::array) > 0);
  });
}

Status GroupSteps::Publish(std::int64_t step, Transaction& transaction) const {
  step = std::min(step, kMaxExtent);
  UPWELL_LET(by_run, InEachRun({step, step + 1}, /*publishes=*/true, transaction));
  const std::uint64_t group = Reference::Parse(reference_).id;
  std::set<std::uint64_t> undated;
  for (const ArrayInfo& array : ordered_) {
    const std::string& run = publication_->RunOf(array.id);
    const Range& steps = by_run.at(run).steps;
    if (array.spec.name != (run.empty() ? dim_ : run + "/" + dim_) || steps.count() != 1) continue;
    Status place = CheckStillHasPlace(array, steps.start, transaction);
    // Another part of the commit may give it a new time.
    const bool is_part = transaction.share || !transaction.tickets.empty();
    if (!place.ok() && !(is_part && place.code() == Code::kInvalidArgument)) return place;
    if (!place.ok()) undated.insert(array.id);
  }
  const bool is_anew = by_run.size() > 1 && BeginsAnew(step, transaction);
  for (const ArrayInfo& array : ordered_) {
    const std::string& run = publication_->RunOf(array.id);
    const auto& [steps, if_written, passed] = by_run.at(run);
    if (is_anew && passed.count() > 0)
      transaction.edits.emplace_back(edit::Publish{array.id, passed.start, passed.count(), true});
    const RangeSet all(steps.start, steps.stop);
    // What a member had before the restart must not come back beside the run's new state.
    const bool spares_old = is_anew && run != name_ && !publication_->IsLabel(array.id);
    const RangeSet old = spares_old
                             ? all & (RangeSet::Of(array.superseded) | RangeSet::Of(array.mixed))
                             : RangeSet();
    for (const Range& own : (all - old).Ranges()) {
      transaction.edits.emplace_back(edit::Publish{array.id, own.start, own.count(),
                                                   if_written || publication_->Follows(array.id),
                                                   undated.contains(array.id), group});
    }
    for (const Range& own : old.Ranges())
      transaction.edits.emplace_back(edit::Publish{array.id, own.start, own.count(), true});
  }
  return {};
}

Status GroupSteps::Unpublish(std::int64_t step, Transaction& transaction, bool keep_cells) const {
  UPWELL_LET(by_run, InEachRun({step, kMaxExtent}, /*publishes=*/false, transaction));
  const std::uint64_t group = Reference::Parse(reference_).id;
  for (const ArrayInfo& array : arrays()) {
    const auto run = by_run.find(publication_->RunOf(array.id));
    const bool is_ordered = array.spec.order == dim_;
    if (!is_ordered && (run == by_run.end() || publication_->IsLabel(array.id) || array.source))
      continue;
    edit::Unpublish own{.array = array.id,
                        .step = run->second.steps.start,
                        .keep_cells = keep_cells,
                        .group = group,
                        .follows = group != 0 && publication_->Follows(array.id)};
    const auto& dims = array.spec.dims;
    if (!is_ordered) own.axis = static_cast<int>(std::ranges::find(dims, dim_) - dims.begin());
    transaction.edits.emplace_back(std::move(own));
  }
  return {};
}

std::map<std::string, std::vector<const ArrayInfo*>> GroupSteps::Series() const {
  std::map<std::string, std::vector<const ArrayInfo*>> series;
  for (const ArrayInfo& array : ordered_) {
    if (!publication_->IsLabel(array.id))
      series[reference_.empty() ? array.spec.name : publication_->RunOf(array.id)].push_back(
          &array);
  }
  return series;
}

Status GroupSteps::CheckUnambiguous() const {
  if (!dim_is_declared_) {
    return Error(Code::kInvalidArgument,
                 "nobody has said that the steps of '{0}' run along '{1}', so nothing was freed; "
                 "if you mean '{1}', name it as the dimension{2}",
                 name_, dim_, reference_.empty() ? "" : ", or say so with steps= or set_steps");
  }
  if (inferred_members_.empty()) return {};
  return Error(
      Code::kInvalidArgument,
      "the members of '{}' were inferred by release 0.4.0 and may have dates of their own, "
      "so nothing was freed; confirm them with set_members, or drop by date",
      inferred_members_);
}

Status GroupSteps::CheckOrdersAll() const {
  for (const ArrayInfo& array : others_) {
    if (publication_->IsLabel(array.id)) continue;
    return Error(Code::kInvalidArgument,
                 "'{}' drops steps along its ordering dimension '{}', not along '{}'",
                 array.spec.name, array.spec.order, dim_);
  }
  return {};
}

Status GroupSteps::Drop(std::int64_t start, std::int64_t stop, Transaction& transaction) const {
  UPWELL_TRY(CheckUnambiguous());
  UPWELL_TRY(CheckOrdersAll());
  if (start == stop) return {};
  const auto series = Series();
  std::int64_t longest = 0;
  for (const ArrayInfo& array : ordered_) longest = std::max(longest, LengthOf(array, dim_));
  UPWELL_LET(by_run, InEachRun({start, stop}, /*publishes=*/false, transaction));
  for (const auto& [group, arrays] : series) {
    const Range& own = by_run.at(publication_->RunOf(arrays[0]->id)).steps;
    // A member may be shorter than the others. Past them all, the log refuses the drop.
    const std::int64_t end =
        own.stop <= longest ? std::min(own.stop, LengthOf(*arrays[0], dim_)) : own.stop;
    if (own.start < end || end == own.stop) AddDrops(arrays, own.start, end, transaction);
  }
  return {};
}

Status GroupSteps::Retain(std::int64_t steps, Transaction& transaction) const {
  // Where 0.4.0 has set a window, it has compared the members' dates.
  const bool was_compared = inferred_members_ == name_ && declared_.retained_steps > 0;
  if (steps != 0 && !was_compared) UPWELL_TRY(CheckUnambiguous());
  if (!reference_.empty()) {
    transaction.edits.emplace_back(edit::RetainGroup{reference_, dim_, steps});
    return {};
  }
  for (const ArrayInfo& array : ordered_) {
    if (steps == 0 || !publication_->IsLabel(array.id))
      transaction.edits.emplace_back(edit::Retain{array.id, steps});
  }
  return {};
}

}  // namespace upwell
