#include "log/history/revert.h"

#include <algorithm>
#include <map>

#include "base/limits.h"
#include "base/status.h"
#include "grid/labels.h"
#include "log/datasets/cover.h"
#include "log/datasets/cycles.h"
#include "log/datasets/kept.h"
#include "log/datasets/runs.h"
#include "log/datasets/step_rules.h"
#include "log/datasets/windows.h"
#include "log/history/moment_book.h"
#include "log/state/breadth.h"
#include "log/state/catalog_rules.h"
#include "log/state/encoding.h"
#include "log/state/references.h"
#include "log/state/source_rules.h"
#include "log/state/written_regions.h"

namespace upwell {
namespace {

Status CannotBeUndone(const std::string& name) {
  return Error(Code::kInvalidArgument,
               "'{}' keeps no history, so this could not be undone; have it keep one first", name);
}

class Reverter {
 public:
  Reverter(CatalogDraft& draft, const Rights& rights, const std::string& name,
           const SnapshotEntry& moment)
      : draft_(draft), rights_(rights), name_(name), moment_(moment) {
    present_.ForEachBelow(name_, &moment_, std::nullopt, [this](const NamedEntry& entry) {
      if (entry.group) groups_[entry.name] = entry.group;
      if (entry.group) group_ids_.insert(GroupIdIn(*entry.group));
      if (entry.array && entry.array->original == ArrayId{})
        arrays_[entry.array->id()] = entry.array;
      return true;
    });
  }

  Result<Reverted> Run() && {
    if (groups_.empty() && arrays_.empty() && !present_.Has(name_))
      return NoSuch("array or group", name_);
    if (const std::string bare = WithoutHistorySince(state_, moment_, name_); !bare.empty())
      return CannotBeUndone(bare);
    if (state_.level >= Level::kRelease06) {
      UPWELL_TRY(CheckLastNames());
      UPWELL_TRY(GiveBackTaken());
    }
    UPWELL_TRY(TakeOutRenamed());
    TakeOutNewer();
    if (!groups_.empty() || !arrays_.empty()) UPWELL_TRY(RestoreGroupsAbove());
    for (const auto& [name, attributes] : groups_) RestoreGroup(name, *attributes);
    for (const auto& [id, array] : arrays_) UPWELL_TRY(RestoreArray(*array));
    UPWELL_TRY(RevertKeptMark(draft_, name_, moment_.version));
    if (!ParentOf(name_).empty() || !moment_.moment->left_out().empty())
      UPWELL_TRY(FitInWithOthers());
    UPWELL_TRY(SpareRevertedCycles(draft_, name_));
    std::ranges::copy(given_back_, std::back_inserter(reverted_.arrays));
    return std::move(reverted_);
  }

 private:
  bool IsCovered(const std::string& name) const {
    return IsWithin(name, name_) && moment_.Sees(name);
  }

  bool WasWritten(ArrayId id) const {
    const WrittenSince written = RegionsSince(state_.history, id, moment_.version);
    return !written.added.empty() || !written.changed.empty();
  }

  bool Had(std::uint64_t id) const {
    return group_ids_.contains(id) || arrays_.contains(ArrayId{id});
  }

  // By id, the present or last names of all that the moment had.
  std::map<std::uint64_t, std::string> LastNames() const {
    std::map<std::uint64_t, std::string> names;
    for (const auto& [name, group] : groups_)
      names[GroupIdIn(*group)] = present_.LatestName(GroupIdIn(*group), name);
    for (const auto& [id, array] : arrays_)
      names[Raw(id)] = present_.LatestName(Raw(id), array->spec.name);
    return names;
  }

  // What was deleted under another name still belongs to whoever may write that.
  Status CheckLastNames() const {
    for (const auto& [id, name] : LastNames()) UPWELL_TRY(rights_.CheckWriteFound(name));
    return {};
  }

  // What reverts have since taken from other names goes back there, as it then was.
  Status GiveBackTaken() {
    if (gives_back_) return {};
    std::map<std::uint64_t, std::string> newer;
    present_.ForEachBelow(name_, nullptr, std::nullopt, [&](const NamedEntry& entry) {
      const std::uint64_t id = entry.array ? Raw(entry.array->id()) : GroupIdIn(*entry.group);
      if (!Had(id) && IsCovered(entry.name)) newer[id] = entry.name;
      return true;
    });
    for (MomentPtr later = MomentBefore(present_, moment_.subject, kLatest);
         later && later->version >= moment_.version;
         later = MomentBefore(present_, moment_.subject, later->version)) {
      for (const pb::Deed& deed : later->moment->deeds()) {
        for (const pb::Deed::Taken& taken : deed.taken()) {
          if (newer.contains(taken.id()) && !LivesOutside(taken.id()) && !IsCovered(taken.from()))
            UPWELL_TRY(GiveBack(newer.at(taken.id()), taken.from(), later->version));
        }
      }
    }
    for (const auto& [id, name] : newer) {
      if (!draft_.now().Has(name) && !LivesOutside(id)) draft_.NoteDeleted(id, name);
    }
    return {};
  }

  bool LivesOutside(std::uint64_t id) const {
    const Catalog& catalog = draft_.now();
    return (catalog.arrays.contains(ArrayId{id}) || catalog.group_names().contains(id)) &&
           !IsCovered(catalog.LatestName(id, name_));
  }

  Status GiveBack(const std::string& name, const std::string& from, Version version) {
    UPWELL_TRY(rights_.CheckWriteFound(from));
    const auto refuse = [&](std::string_view why) {
      return Error(Code::kInvalidArgument,
                   "a revert has taken '{}' from '{}', and {}; rename or delete it first", name,
                   from, why);
    };
    const auto moment = MomentThatKeeps(
        present_, NameOfMoment({.version = version, .subject = SubjectOf(from)}), from);
    if (!moment.ok()) return refuse("the history there has ended");
    if (present_.Has(from) || draft_.now().Has(from)) return refuse("that name is in use");
    if (!present_.ForEachBelow(name, nullptr, std::nullopt,
                               [this](const NamedEntry& entry) { return IsCovered(entry.name); }))
      return refuse("a part of it has no history");
    Reverter other(draft_, rights_, from, **moment);
    for (const auto& [id, last] : other.LastNames()) {
      if (Had(id) || LivesOutside(id)) return refuse("its parts have been moved apart");
    }
    other.gives_back_ = true;
    other.reverted_.next_id = reverted_.next_id;
    UPWELL_LET(given, std::move(other).Run());
    reverted_.next_id = given.next_id;
    std::ranges::move(given.layouts, std::back_inserter(reverted_.layouts));
    std::ranges::copy(given.arrays, std::back_inserter(given_back_));
    return {};
  }

  // What lives elsewhere now comes back, unless that would undo what was done to it there.
  Status TakeOutRenamed() {
    std::set<std::string> names;
    for (const std::uint64_t id : group_ids_) {
      if (const std::string* name = present_.group_names().Get(id)) names.insert(*name);
    }
    for (const auto& [id, then] : arrays_) {
      if (const auto array = present_.Find(id)) names.insert(array->spec.name);
    }
    const auto is_as_it_was = [this](const NamedEntry& entry) {
      if (entry.group) return gives_back_ || group_ids_.contains(GroupIdIn(*entry.group));
      if (arrays_.contains(entry.array->id())) return !WasWritten(entry.array->id());
      return gives_back_ || entry.array->original != ArrayId{};
    };
    for (const std::string& name : names) {
      if (IsCovered(name) || !draft_.now().Has(name)) continue;
      UPWELL_TRY(rights_.CheckWriteFound(name));
      if (!present_.ForEachBelow(name, nullptr, std::nullopt, is_as_it_was)) {
        return Error(Code::kInvalidArgument,
                     "'{}' was in '{}' at that moment, and has changed since; rename it back first",
                     name, name_);
      }
      if (state_.level >= Level::kRelease06 && !gives_back_) UPWELL_TRY(NoteTaken(name));
      UPWELL_TRY(draft_.Extract(name));
    }
    return {};
  }

  Status NoteTaken(const std::string& name) {
    const HistorySettings& settings = state_.history.settings;
    if (KeepUsOf(settings, name) == 0 ||
        std::ranges::any_of(SettingsWithin(settings, name), KeepsNone))
      return CannotBeUndone(name);
    pb::Deed::Taken& taken = reverted_.taken.emplace_back();
    const ArrayId* array = present_.names.Get(name);
    taken.set_id(array != nullptr ? Raw(*array) : GroupIdIn(*present_.groups.at(name)));
    taken.set_from(name);
    return {};
  }

  // Leaves only what has the name that it had, and what the moment does not keep.
  void TakeOutNewer() {
    const Subtree tree = Below(state_.level >= Level::kRelease06 ? draft_.now() : present_, name_);
    std::set<std::string> needed;
    for (const std::string& name : moment_.moment->left_out()) {
      for (std::string above = name; present_.Has(above); above = ParentOf(above))
        needed.insert(above);
    }
    for (const auto& array : tree.arrays) {
      const bool is_copy = array->original != ArrayId{};
      const auto then = arrays_.find(is_copy ? array->original : array->id());
      const bool stays =
          then != arrays_.end() && then->second->spec.name == present_.Find(then->first)->spec.name;
      if (!stays && IsCovered(array->spec.name))
        draft_.TakeOut(array->spec.name, /*deletes=*/then == arrays_.end());
    }
    for (const auto& [name, attributes] : tree.groups) {
      const std::uint64_t id = GroupIdIn(*attributes);
      const auto then = groups_.find(name);
      if (!IsCovered(name) || (then != groups_.end() && GroupIdIn(*then->second) == id)) continue;
      draft_.TakeOut(name, /*deletes=*/!group_ids_.contains(id));
      if (then == groups_.end() && needed.contains(name)) PutNewGroup(name, {});
    }
  }

  void PutNewGroup(const std::string& name, Attributes attributes) {
    attributes[kGroupIdKey] = std::to_string(reverted_.next_id++);
    draft_.PutGroup(name, std::move(attributes));
  }

  Status RestoreGroupsAbove() {
    for (std::string name = ParentOf(name_); !name.empty(); name = ParentOf(name)) {
      if (draft_.now().names.contains(name)) return IsInTheWay(name);
      if (draft_.now().groups.contains(name)) continue;
      const FormerEntry* former = present_.history().At(name, moment_.version);
      const Attributes& then = former != nullptr ? *former->group : *present_.groups.at(name);
      if (state_.level >= Level::kRelease06 &&
          !(rights_.MayWrite(name) &&
            rights_.MayWrite(present_.LatestName(GroupIdIn(then), name)))) {
        PutNewGroup(name, {});
      } else if (draft_.now().group_names().contains(GroupIdIn(then))) {
        PutNewGroup(name, then);
      } else {
        draft_.PutGroup(name, then);
      }
    }
    return {};
  }

  Status IsInTheWay(const std::string& name) const {
    return Error(Code::kAlreadyExists, "'{}' is in the way of '{}'; rename or delete it first",
                 name, name_);
  }

  void RestoreGroup(const std::string& name, const Attributes& then) {
    const auto* now = draft_.now().groups.Get(name);
    if (now == nullptr || **now != then) draft_.PutGroup(name, then);
  }

  Status RestoreArray(const ArrayEntry& then) {
    const std::string& name = then.spec.name;
    if (draft_.now().groups.contains(name)) return IsInTheWay(name);
    UPWELL_TRY(rights_.CheckReadFound(present_.LatestName(Raw(then.id()), name)));
    const auto now = present_.Find(then.id());
    const auto latest = present_.FindLatest(then.id());
    auto entry = std::make_shared<ArrayEntry>(then);
    // Caches take a source to grow only, and cleared cells would hide files that come later.
    if (latest->source &&
        (!then.source || then.AwaitsSource() || latest->spec.shape != then.spec.shape ||
         latest->source->stop() != then.source->stop())) {
      return Error(Code::kInvalidArgument,
                   "the attached array '{}' has grown since that moment, and files cannot be "
                   "detached; open it at that moment, and copy back what you need",
                   name);
    }
    KeepCounters(*latest, *entry);
    const bool was_taken_out = state_.level >= Level::kRelease06 && !draft_.now().Find(then.id());
    if (now && !was_taken_out && !WasWritten(then.id()) && DigestOf(*entry) == DigestOf(*now)) {
      // A part for it may have been worked out from cells that are being undone.
      entry->steps.withdrawals = {{0, state_.version}};
      if (state_.level >= Level::kRelease06) draft_.Put(std::move(entry));
      return {};
    }

    // Whatever was planned, prepared or fetched before must be refused, as after a restart.
    entry->steps.restarts += 1 + std::max<std::int64_t>(BreadthOf(*latest) - BreadthOf(*entry), 0);
    entry->steps.withdrawals = {{0, state_.version}};
    entry->shape_version = entry->reverted_at = state_.version;
    if (state_.level >= Level::kRelease06) entry->reached_shape = ReachedShape(*latest);
    if (state_.level >= Level::kRelease07) {
      entry->steps.restarts =
          std::max(entry->steps.restarts, FirstRestartsOfEra(state_.found.era()));
    }
    entry->settled_steps = then.settled_steps;
    entry->watch_key = 0;
    RestoreLayouts(was_taken_out ? nullptr : now.get(), *entry);
    draft_.EndName(name);
    draft_.Put(std::move(entry));
    reverted_.arrays.push_back(then.id());
    return {};
  }

  static void KeepCounters(const ArrayEntry& latest, ArrayEntry& entry) {
    entry.shape_version = latest.shape_version;
    entry.watch_key = latest.watch_key;
    entry.layouts = latest.layouts;
    entry.source = latest.source;
    entry.settled_steps = latest.settled_steps;
    entry.first_grown = latest.first_grown;
    entry.length_unleased = latest.length_unleased;
    entry.steps.restarts = latest.steps.restarts;
    entry.steps.withdrawals = latest.steps.withdrawals;
    entry.steps.turns = latest.steps.turns;
    entry.marked_at = latest.marked_at;
    entry.spec.keep_bits = latest.spec.keep_bits;  // Only the rise to level 6 changes it.
    entry.reverted_at = latest.reverted_at;
    entry.reached_shape = latest.reached_shape;
    entry.relabellings = latest.relabellings;
  }

  // A layout follows the revert's writes like any others. It is built anew for all else.
  void RestoreLayouts(const ArrayEntry* now, ArrayEntry& entry) {
    if (now != nullptr && now->spec.name == entry.spec.name &&
        now->spec.shape == entry.spec.shape && now->dropped.runs() == entry.dropped.runs()) {
      return;
    }
    for (const SecondLayout& second : std::exchange(entry.layouts, {})) {
      if (const auto copy = draft_.now().Find(second.id()))
        draft_.TakeOut(copy->spec.name, /*deletes=*/true);
      pb::Edit::AddLayout& again = reverted_.layouts.emplace_back();
      again.set_array(Raw(entry.id()));
      for (int dim = 0; dim < second.layout->rank; ++dim) {
        again.add_chunks(second.layout->chunk_shape[dim]);
        again.add_shard_strides(second.layout->shard_strides[dim]);
      }
    }
  }

  Status CheckLengths() const {
    const Catalog& catalog = draft_.now();
    const CatalogTree tree(catalog);
    std::set<std::pair<std::string, std::string>> runs;
    for (const ArrayId id : reverted_.arrays) {
      const ArraySpec& spec = catalog.arrays.at(id)->spec;
      for (const std::size_t axis : SharedDimsOf(spec)) {
        const std::string& dim = spec.dims[axis];
        const std::string holder = tree.RunOf(ParentOf(spec.name), dim);
        const auto differs = [&](const std::string& group) {
          return catalog.LengthIn(group, dim).value_or(spec.shape[axis]) != spec.shape[axis];
        };
        if (catalog.DisagreesWithGroup(spec) ||
            (runs.emplace(holder, dim).second &&
             std::ranges::any_of(tree.GroupsOfRun(holder, dim), differs))) {
          return Misfit(spec.name,
                        "had another shape than the arrays that share its dimensions have now",
                        holder);
        }
      }
    }
    return {};
  }

  // Old cells must not appear under the times or the grid that their group has been given since.
  Status CheckLabels() const {
    const Catalog& catalog = draft_.now();
    std::set<std::string> reverted;
    DatasetSpec dataset;
    for (const ArrayId id : reverted_.arrays) {
      const std::string& name = *reverted.insert(catalog.Find(id)->spec.name).first;
      for (std::string group = ParentOf(name); !group.empty() && !dataset.groups.contains(group);
           group = ParentOf(group)) {
        DatasetSpec own = DatasetIn(catalog, group);
        dataset.groups.merge(own.groups);
        std::ranges::move(own.arrays, std::back_inserter(dataset.arrays));
      }
    }
    for (const auto& [name, labelled] : LabelledArrays(dataset)) {
      const auto is_newer = [&](const std::string& one) {
        return !IsCovered(one) && !present_.Find(catalog.names.at(one), moment_);
      };
      if (reverted.contains(name) && !present_.Find(catalog.names.at(name)) &&
          std::ranges::any_of(labelled, is_newer))
        return Misfit(name, "would label arrays that it did not label then", ParentOf(name));
      if (state_.level >= Level::kRelease06 && reverted.contains(name))
        UPWELL_TRY(CheckLabelled(*catalog.Find(catalog.names.at(name)), labelled));
      const auto ours =
          std::ranges::find_if(labelled, [&](auto& one) { return reverted.contains(one); });
      if (ours == labelled.end() || IsCovered(name) ||
          IsLabelAsItWas(*catalog.Find(catalog.names.at(name))))
        continue;
      return Misfit(*ours,
                    fmt::format("may have had another '{}'", name.substr(name.rfind('/') + 1)),
                    ParentOf(name));
    }
    return {};
  }

  // Nor may cells that were written under newer labels appear under the old ones.
  Status CheckLabelled(const ArrayEntry& label, const auto& labelled) const {
    const auto latest = present_.FindLatest(label.id());
    if (!WasWritten(label.id()) && !ChangesMeaning(*latest, label)) return {};
    for (const std::string& name : labelled) {
      const ArrayId id = draft_.now().names.at(name);
      // Nothing tells whether an array without history was written, but a restart shows.
      const bool is_newer =
          moment_.Sees(name) ? !present_.Find(id, moment_) || WasWritten(id)
                             : latest->steps.restarts != arrays_.at(label.id())->steps.restarts ||
                                   latest->steps.LastWithdrawal(kMaxExtent) > moment_.version;
      if (is_newer && !IsCovered(name)) {
        return Misfit(label.spec.name, "would give other labels to cells that were written since",
                      ParentOf(label.spec.name));
      }
    }
    return {};
  }

  bool IsLabelAsItWas(const ArrayEntry& label) const {
    const auto then = present_.Find(label.id(), moment_);
    return then && !ChangesMeaning(*then, label) &&
           RegionsSince(state_.history, label.id(), moment_.version).changed.empty();
  }

  Status Misfit(const std::string& array, const std::string& why, const std::string& group) const {
    return Error(Code::kInvalidArgument, "'{}' {}; {}", array, why,
                 IsCovered(group)
                     ? fmt::format("first delete or move away what has no history in '{}'", group)
                     : fmt::format("revert '{}' as a whole", group));
  }

  // All that it covers is as the rules of datasets once left it. What lies around it may differ.
  Status FitInWithOthers() {
    const Catalog& catalog = draft_.now();
    if (!catalog.groups.contains(name_)) UPWELL_TRY(SettleRuns(draft_, rights_));
    UPWELL_TRY(CheckLengths());
    UPWELL_TRY(CheckLabels());
    UPWELL_TRY(RefitWindows(draft_, reverted_.arrays, std::bind_front(&Reverter::IsCovered, this)));
    return NoteFinishedCycles(draft_, {}, GiveCyclesMembers(draft_, {})).status();
  }

  CatalogDraft& draft_;
  const Rights& rights_;
  const std::string& name_;
  const SnapshotEntry& moment_;
  const LogState& state_ = draft_.state();
  const Catalog& present_ = draft_.before();
  // These three are as of the moment.
  std::map<std::string, std::shared_ptr<const Attributes>> groups_;
  std::set<std::uint64_t> group_ids_;
  std::map<ArrayId, std::shared_ptr<const ArrayEntry>> arrays_;
  bool gives_back_ = false;  // It serves another name's revert, which decides on what is newer.
  std::vector<ArrayId> given_back_;
  Reverted reverted_{.name = name_, .next_id = state_.next_array};
};

}  // namespace

Result<Reverted> Revert(CatalogDraft& draft, const Rights& rights, const pb::HistoryEdit& edit) {
  UPWELL_LET(moment, MomentThatKeeps(draft.before(), edit.revert().moment(), edit.name()));
  UPWELL_LET(plan, PlanRevert(draft.state(), edit.name(), *moment, edit.revert().narrowing()));
  if (plan.digest != edit.revert().plan()) {
    return Error(Code::kShapeChanged, "'{}' keeps being overwritten; stop its writers first",
                 edit.name());
  }
  UPWELL_LET(reverted, Reverter(draft, rights, edit.name(), *moment).Run());
  reverted.clears = std::move(plan.clears);
  return std::move(reverted);
}

}  // namespace upwell
