#include "log/datasets/datasets.h"

#include <algorithm>

#include "base/status.h"
#include "grid/spec.h"
#include "log/datasets/cover.h"
#include "log/datasets/cycles.h"
#include "log/datasets/kept.h"
#include "log/datasets/level5/window_ends.h"
#include "log/datasets/runs.h"
#include "log/datasets/windows.h"
#include "log/records/declarations.h"
#include "log/state/catalog_rules.h"
#include "log/state/references.h"

namespace upwell {

std::vector<std::string> PausedRetention(const Catalog& catalog, const Rights& rights) {
  constexpr std::size_t kMostNamed = 20;
  std::vector<std::string> notes;
  for (const auto& [group, unused] : catalog.with_old_retention()) {
    if (notes.size() >= kMostNamed) break;
    if (!rights.MayRead(group)) continue;
    const Declarations declared = DeclarationsIn(*catalog.groups.at(group));
    if (declared.retained_cycles > 0 && !declared.cycles)
      notes.push_back(fmt::format("the cycles of '{}' do not expire until set_cycles", group));
    if (AwaitsMembers(catalog, group)) {
      notes.push_back(fmt::format("the window of '{}' does not move until set_members", group));
    } else if (AwaitsOtherWindows(catalog, group)) {
      notes.push_back(fmt::format(
          "the window of '{}' waits for all of its inner groups until set_members", group));
    }
  }
  return notes;
}

Status DatasetEditor::Declare(const pb::Edit::Declare& edit) {
  if (edit.has_finish()) return FinishCycle(draft_, edit.name());
  const auto* group = draft_.now().groups.Get(edit.name());
  if (group == nullptr) return NoSuch("group", edit.name());
  const std::uint64_t id = GroupIdIn(**group);
  Attributes attributes = **group;
  UPWELL_TRY(upwell::Declare(edit, attributes));
  UPWELL_TRY(CheckAttributes(attributes, draft_.state().level));
  draft_.PutGroup(edit.name(), std::move(attributes));
  if (edit.has_members()) with_members_.insert(id);
  if (edit.has_window()) with_window_.insert(id);
  if (edit.has_cycles() || edit.has_retained_cycles()) with_cycles_.insert(id);
  return {};
}

Status DatasetEditor::Follow(const pb::Edit& edit, std::uint64_t created) {
  if (edit.has_create_array()) {
    if (edit.create_array().has_late()) told_lateness_.insert(ArrayId{created});
    if (edit.create_array().orders_group()) FollowOrder(draft_.now().Find(ArrayId{created})->spec);
  } else if (edit.has_set_attributes()) {
    FollowAttributes(edit.set_attributes());
  } else if (edit.has_drop() && !edit.drop().is_declared()) {
    old_dropping_.insert(edit.drop().array());
  } else if (edit.has_publish()) {
    publishing_.insert(ArrayId{edit.publish().array()});
  } else if (edit.has_unpublish()) {
    return UnfinishCycles(draft_, draft_.now().Find(ArrayId{edit.unpublish().array()})->spec.name);
  } else if (edit.has_retain()) {
    const std::uint64_t array = edit.retain().array();
    old_retaining_.erase(array);
    if (!edit.retain().is_own()) old_retaining_.insert(array);
    return draft_.Revise(array, [](ArrayEntry& entry) {
      entry.own_window = true;
      entry.window_group = 0;
      return Status();
    });
  }
  return {};
}

void DatasetEditor::FollowAttributes(const pb::Edit::SetAttributes& edit) {
  const auto sets = [&edit](const std::string& key) {
    return std::ranges::count(edit.set(), key, &pb::Attribute::key) > 0;
  };
  const std::uint64_t id = edit.array() != 0 ? edit.array() : IdOfGroup(edit.group());
  if (sets(kKeptKey)) restored_.insert(id);
  if (draft_.state().level >= Level::kRelease07 && sets(kKeptKey) &&
      std::ranges::find(edit.set(), kKeptKey, &pb::Attribute::key)->value() == kKeptInPlace) {
    if (edit.array() != 0) {
      told_lateness_.insert(ArrayId{id});
    } else {
      for (const auto& array : Below(draft_.now(), edit.group()).arrays)
        told_lateness_.insert(array->id());
    }
  }
  if (edit.array() != 0) return;
  if (sets(kRetainedCyclesKey)) old_cycles_.insert(id);
  if (sets(kSharedWindowKey)) {
    old_windows_.insert(id);
  } else if (std::ranges::count(edit.erase(), kSharedWindowKey) > 0) {
    old_windows_ended_.insert(id);
  }
}

// Two arrays that were given different orders leave the group with none.
void DatasetEditor::FollowOrder(const ArraySpec& spec) {
  const std::string group = ParentOf(spec.name);
  if (group.empty() || spec.scalar) return;
  const Attributes& attributes = *draft_.now().groups.at(group);
  const bool agrees = !attributes.contains(kOrderKey) || attributes.at(kOrderKey) == spec.order;
  if (spec.order != "time") draft_.SetInGroup(group, kOrderKey, agrees ? spec.order : "");
}

std::uint64_t DatasetEditor::IdOfGroup(const std::string& group) const {
  return GroupIdIn(*draft_.now().groups.at(group));
}

std::set<std::string> DatasetEditor::NamesOf(const Ids& ids) const {
  std::set<std::string> names;
  for (const std::uint64_t id : ids) {
    if (const std::string* group = draft_.now().group_names().Get(id)) names.insert(*group);
    if (const auto array = draft_.now().Find(ArrayId{id})) names.insert(array->spec.name);
  }
  return names;
}

Status DatasetEditor::MarkLateness() { return MarkLateArrays(draft_, told_lateness_); }

Status DatasetEditor::TakeOldRetention() {
  if (const auto groups = NamesOf(old_cycles_); !groups.empty() && restored_.empty()) {
    return Error(Code::kInvalidArgument,
                 "cycles are declared now, so nothing was freed in '{}'; upgrade this client, and "
                 "call set_cycles before retain_cycles",
                 *groups.begin());
  }
  const bool keeps_all = old_windows_.empty() && !old_windows_ended_.empty();
  for (const std::string& group : NamesOf(keeps_all ? old_windows_ended_ : Ids()))
    draft_.SetInGroup(group, kSharedWindowKey, "0");
  const CatalogTree tree(draft_.now());
  Cover cover(tree);
  for (const std::uint64_t id : old_retaining_) {
    const auto array = draft_.now().Find(ArrayId{id});
    if (!array || (array->retained_steps == 0 && !keeps_all)) continue;
    const std::string owner = WindowGroupOf(draft_.now(), array->spec.name);
    if (!owner.empty() && old_windows_.contains(IdOfGroup(owner)) && restored_.empty() &&
        !cover.CoverersOf(ParentOf(array->spec.name), array->spec.order).contains(owner)) {
      return Error(Code::kInvalidArgument,
                   "'{}' is no member of '{}', so nothing was freed; members are declared now, so "
                   "upgrade this client and call set_members",
                   ParentOf(array->spec.name), owner);
    }
    UPWELL_TRY(draft_.Revise(id, [this](ArrayEntry& entry) {
      ShareNearestWindow(draft_.now(), entry);
      // A call on the array alone, though it may repeat its group's number.
      if (draft_.state().level >= Level::kRelease06 && old_windows_.empty())
        entry.own_window = true;
      return Status();
    }));
  }
  return {};
}

// A client of 0.4.0 takes an inner group of the same length for a part of the run above, unless the
// log has marked it, as only level 4 did.
Status DatasetEditor::CheckOldDrops() const {
  const CatalogTree tree(draft_.now());
  Cover cover(tree);
  std::map<std::string, std::set<std::string>> common;  // By dimension.
  for (const std::uint64_t id : old_dropping_) {
    const auto array = draft_.now().Find(ArrayId{id});
    const std::string group = array ? ParentOf(array->spec.name) : "";
    if (group.empty()) continue;
    const std::set<std::string> coverers = cover.CoverersOf(group, array->spec.order);
    std::set<std::string>& all = common.try_emplace(array->spec.order, coverers).first->second;
    std::erase_if(all, [&coverers](const std::string& one) { return !coverers.contains(one); });
    if (!all.empty()) continue;
    return Error(Code::kInvalidArgument,
                 "no group covers both '{}' and the others whose steps are dropped, so nothing was "
                 "freed; members are declared now, so upgrade this client or call set_members",
                 group);
  }
  return {};
}

Result<Expiry> DatasetEditor::Settle(std::set<ArrayId> moved) {
  UPWELL_LET(regrouped, SettleRuns(draft_, rights_));
  const std::set<std::string> declaring = NamesOf(with_cycles_);
  regrouped.merge(GiveCyclesMembers(draft_, declaring));
  regrouped.merge(NamesOf(with_members_));
  UPWELL_TRY(CarryKeptMarks(draft_));
  for (const std::string& name : NamesOf(restored_)) {
    UPWELL_TRY(DateKeptMark(draft_, name));
    UPWELL_TRY(KeepRestored(draft_, name));
  }
  UPWELL_TRY(TakeOldRetention());
  UPWELL_TRY(CheckOldDrops());
  UPWELL_TRY(AssignWindows(draft_, NamesOf(with_window_), regrouped));
  UPWELL_LET(expiring, NoteFinishedCycles(draft_, declaring, regrouped));
  if (!restored_.empty()) return Expiry();

  for (const Ids* groups : {&with_window_, &with_members_}) {
    for (const std::string& group : NamesOf(*groups)) {
      for (const auto& array : Below(draft_.now(), group).arrays) {
        if (array->window_group == IdOfGroup(group)) moved.insert(array->id());
      }
    }
  }
  Expiry expiry{.first_kept = draft_.state().level >= Level::kRelease06
                                  ? FirstKeptSteps(draft_.now(), moved, publishing_)
                                  : level5::FirstKeptSteps(draft_.now(), moved)};
  expiring.insert(declaring.begin(), declaring.end());
  for (const std::string& group : expiring) {
    for (std::string& cycle : ExpiredCyclesOf(draft_.now(), group)) {
      const ArrayId* array = draft_.now().names.Get(cycle);
      if (array != nullptr ? draft_.IsNewcomer(*draft_.now().Find(*array))
                           : !draft_.KeepsGroup(cycle)) {
        return Error(Code::kInvalidArgument,
                     "'{}' is older than the cycles that '{}' keeps, and would be deleted at once; "
                     "give it a name elsewhere, or keep more cycles",
                     cycle, group);
      }
      expiry.cycles.insert(std::move(cycle));
    }
  }
  return expiry;
}

}  // namespace upwell
