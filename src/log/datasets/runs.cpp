#include "log/datasets/runs.h"

#include <algorithm>
#include <map>

#include "base/status.h"
#include "grid/step_signs.h"
#include "log/datasets/cover.h"
#include "log/datasets/level4/own_steps.h"
#include "log/datasets/run_roles.h"
#include "log/datasets/step_rules.h"
#include "log/records/declarations.h"
#include "log/state/catalog_rules.h"
#include "log/state/references.h"

namespace upwell {
namespace {

using GroupAndDim = std::pair<std::string, std::string>;

class Lateness {
 public:
  explicit Lateness(CatalogDraft& draft) : draft_(draft) {}

  bool Of(const ArrayEntry& newcomer) {
    if (!IsVariableOfGroup(newcomer)) return false;
    const ArraySpec& spec = newcomer.spec;
    const std::string group = ParentOf(spec.name);
    const auto old = draft_.before().Find(newcomer.id());
    if (draft_.KeepsGroup(group)) {
      if (const ArrayId* replaced = draft_.before().names.Get(spec.name))
        return draft_.before().Find(*replaced)->steps.late;
    }
    if (old && StaysInRun(old->spec, group)) return old->steps.late;
    for (const std::string& dim : spec.dims) {
      const std::string holder = now_.RunOf(group, dim);
      if ((dim == spec.order || dim == cover_.StepsDimOf(holder)) &&
          HasBegun(holder, cover_.PacesOf(group, dim).front(), dim)) {
        return true;
      }
    }
    return false;
  }

 private:
  static std::uint64_t IdOf(const Catalog& catalog, const std::string& group) {
    const auto* attributes = catalog.groups.Get(group);
    return attributes != nullptr ? GroupIdIn(**attributes) : 0;
  }

  // Whether it, or the group that holds its steps, has only been given another name.
  bool StaysInRun(const ArraySpec& old, const std::string& group) const {
    const std::string former = ParentOf(old.name);
    if (former == group && draft_.KeepsGroup(group)) return true;
    return IdOf(draft_.before(), CatalogTree(draft_.before()).RunOf(former, old.order)) ==
           IdOf(draft_.now(), now_.RunOf(group, old.order));
  }

  // Whether a variable of that run, in or below the group `pace`, had published or withdrawn a step
  // before the change.
  bool HasBegun(const std::string& holder, const std::string& pace, const std::string& dim) {
    if (!draft_.KeepsGroup(holder) || !draft_.KeepsGroup(pace)) return false;
    const auto [begun, is_new] = begun_.try_emplace({pace, dim});
    if (!is_new) return begun->second;
    const Catalog& before = draft_.before();
    const auto is_running = [&](const std::string& group) {
      const std::optional<std::int64_t> length = before.LengthIn(group, dim);
      return length && before.IsRunning(group, dim, *length);
    };
    begun->second = std::ranges::any_of(
        CatalogTree(before).GroupsOfRun(holder, dim), [&](const std::string& group) {
          return IsWithin(group, pace) && is_running(group) && !OnlyLabelsRun(before, group, dim);
        });
    if (!begun->second && draft_.state().level >= Level::kRelease08)
      begun->second = MarkLeadersAcross(holder, pace, dim);
    return begun->second;
  }

  // If the steps order none of the variables, the coordinate publishes for those that have cells.
  bool MarkLeadersAcross(const std::string& holder, const std::string& pace,
                         const std::string& dim) {
    const ArrayId* coordinate = draft_.before().names.Get(holder + "/" + dim);
    const auto times = coordinate != nullptr ? draft_.before().Find(*coordinate) : nullptr;
    if (!times || (times->published.empty() && !times->withdrawn_from)) return false;
    RunRoles run(draft_.before(), {holder, dim});
    std::set<std::string> groups;
    for (const Series& one : run.series()) {
      const ArrayEntry& array = *one.array;
      if (array.steps.late || !IsWithin(array.spec.name, pace) ||
          run.RoleOf(array.id()) == RunRoles::Role::kLabel) {
        continue;
      }
      if (one.is_ordered()) return false;
      const std::int64_t rows = array.spec.shape[array.layout->order_dim];
      const std::string group = ParentOf(array.spec.name);
      if (rows > 0 && !array.steps.unwritten.Covers(0, rows) && draft_.KeepsGroup(group))
        groups.insert(group);
    }
    for (const std::string& group : groups) draft_.SetInGroup(group, LeadsAcrossKey(dim), "true");
    return !groups.empty();
  }

  CatalogDraft& draft_;
  const CatalogTree now_{draft_.now()};
  Cover cover_{now_};
  std::map<GroupAndDim, bool> begun_;
};

// Where the change may have moved a length or a coordinate.
std::set<GroupAndDim> TouchedDims(const CatalogDraft& draft) {
  std::set<GroupAndDim> touched;
  const auto add = [&touched](const ArraySpec& spec, const ArraySpec* old) {
    for (const std::size_t axis : SharedDimsOf(spec)) {
      if (old == nullptr || old->shape[axis] != spec.shape[axis])
        touched.emplace(ParentOf(spec.name), spec.dims[axis]);
    }
  };
  for (const auto& array : draft.EditedArrays())
    add(array->spec, draft.IsNewcomer(*array) ? nullptr : &draft.before().Find(array->id())->spec);
  for (const std::string& name : draft.extracted()) {
    const ArrayId* gone = draft.before().names.Get(name);
    if (gone != nullptr && draft.KeepsGroup(ParentOf(name)))
      add(draft.before().Find(*gone)->spec, nullptr);
  }
  return touched;
}

// An array that is moved with its whole group has declared its steps already.
void DeclareMadeSteps(CatalogDraft& draft) {
  for (const auto& array : draft.EditedArrays()) {
    const std::string group = ParentOf(array->spec.name);
    if (group.empty() || array->spec.order == "time" || !draft.IsNewcomer(*array) ||
        (draft.before().Find(array->id()) && !draft.KeepsGroup(group)))
      continue;
    ArraySpec spec = array->spec;
    spec.attributes = array->attributes.Unpack();
    const Attributes& attributes = *draft.now().groups.at(group);
    if (attributes.contains(kStepsKey) || !IsMadeWithSteps(spec)) continue;
    const auto made = attributes.find(kMadeStepsKey);
    const bool agrees = made == attributes.end() || made->second == spec.order;
    draft.SetInGroup(group, kMadeStepsKey, agrees ? spec.order : "");
  }
}

class RunSettler {
 public:
  RunSettler(CatalogDraft& draft, const Rights& rights) : draft_(draft), rights_(rights) {}

  Result<std::set<std::string>> Settle() && {
    std::set<GroupAndDim> places = TouchedDims(draft_);
    for (const auto& [group, dim] : places) {
      if (draft_.KeepsGroup(group) && before_.HasCoordinate(group, dim) &&
          !now_.HasCoordinate(group, dim)) {
        Mark(group, dim);
      }
    }
    // Outer groups come first, so this reaches the inner ones that it adds.
    for (const auto& [group, dim] : places) {
      if (now_.HasDim(group, dim)) UPWELL_TRY(SettleGroup(group, dim));
      if (!now_.HasCoordinate(group, dim) && !IsMarked(group, dim)) continue;
      for (const std::string& inner : now_.GroupsBelow(group)) places.emplace(inner, dim);
    }
    // Beside a coordinate the mark changes no run. But without it, a client of 0.4.0 would take the
    // group's steps for the outer ones, and drop them too.
    for (const auto& [group, dim] :
         level4::PartingGroups(draft_.before(), draft_.now(), draft_.edited_arrays())) {
      if (now_.HasCoordinate(group, dim)) Mark(group, dim);
    }
    return std::move(changed_);
  }

 private:
  bool IsMarked(const std::string& group, const std::string& dim) const {
    return now_.AttributesOf(group)->contains(OwnStepsKey(dim));
  }

  void Mark(const std::string& group, const std::string& dim) {
    draft_.SetInGroup(group, OwnStepsKey(dim), "true");
  }

  // Whether an array that was in the group before the change, and still is, may have cells.
  bool KeepsWrittenSteps(const std::string& group, const std::string& dim) const {
    return !draft_.before().ForEachBelow(group, nullptr, 1, [&](const NamedEntry& entry) {
      const auto array = entry.array ? draft_.now().Find(entry.array->id()) : nullptr;
      if (!array || array->spec.name != entry.name) return true;
      const ArraySpec& spec = entry.array->spec;
      const auto axis = std::ranges::find(spec.dims, dim) - spec.dims.begin();
      const std::int64_t length = spec.shape[entry.array->layout->order_dim];
      return axis == std::ssize(spec.dims) || spec.shape[axis] == 0 || length == 0 ||
             entry.array->steps.unwritten.Covers(0, length);
    });
  }

  Status SettleGroup(const std::string& group, const std::string& dim) {
    const std::string holder = now_.RunOf(group, dim);
    const bool was_there = draft_.KeepsGroup(group) && before_.HasDim(group, dim);
    const std::string former = was_there ? before_.RunOf(group, dim) : "";
    const bool agrees = draft_.now().LengthIn(group, dim) == draft_.now().LengthIn(holder, dim);
    if (was_there && former != holder) {
      changed_.insert(group);
      const bool is_written = KeepsWrittenSteps(group, dim);
      if (holder.size() < former.size()) {
        const bool has_coordinate_again = IsMarked(holder, dim) && now_.HasCoordinate(holder, dim);
        if (!agrees || (is_written && !has_coordinate_again)) Mark(group, dim);
        return {};
      }
      if (is_written && now_.HasCoordinate(holder, dim) && now_.HasDim(former, dim) &&
          Cover(before_).StepsDimOf(former) == dim) {
        return Error(
            Code::kInvalidArgument,
            "'{0}' has written steps of the '{1}' of '{2}', so '{3}' cannot get a '{1}' of "
            "its own; make a coordinate before its variables, or put both in a new group",
            rights_.MaySee(group) ? group : "an inner group", dim, former, holder);
      }
    }
    if (agrees) return {};
    if (former != holder && Cover(now_).StepsDimOf(holder) != dim) {
      Mark(group, dim);  // As when a file defines the dimension again in an inner group.
      return {};
    }
    return Disagrees(group, dim, holder, former == holder);
  }

  Status Disagrees(const std::string& group, const std::string& dim, const std::string& holder,
                   bool has_grown) const {
    std::string lengths = "another length";
    if (rights_.MayRead(holder)) {
      lengths = fmt::format("a length of {}, not {}", draft_.now().LengthIn(group, dim).value_or(0),
                            draft_.now().LengthIn(holder, dim).value_or(0));
    }
    return Error(
        Code::kInvalidArgument, "'{}' shares '{}' with '{}', but would give it {}; {}",
        rights_.MaySee(group) ? group : "an inner group", dim, holder, lengths,
        has_grown
            ? fmt::format("add the steps to '{}' and its groups at once", holder)
            : "if its steps are its own, give it its own coordinate first, or store it elsewhere");
  }

  CatalogDraft& draft_;
  const Rights& rights_;
  const CatalogTree before_{draft_.before()};
  const CatalogTree now_{draft_.now()};
  std::set<std::string> changed_;
};

}  // namespace

Status MarkLateArrays(CatalogDraft& draft, const std::set<ArrayId>& told) {
  Lateness lateness(draft);
  for (const auto& array : draft.EditedArrays()) {
    if (!draft.IsNewcomer(*array)) continue;
    const bool late = told.contains(array->id()) ? array->steps.late : lateness.Of(*array);
    if (late != array->steps.late) {
      UPWELL_TRY(draft.Revise(Raw(array->id()), [late](ArrayEntry& entry) {
        entry.steps.late = late;
        return Status();
      }));
    }
    if (late) UPWELL_TRY(OutdateRestarts(draft, *draft.now().Find(array->id())));
  }
  return {};
}

Result<std::set<std::string>> SettleRuns(CatalogDraft& draft, const Rights& rights) {
  if (draft.state().level >= Level::kRelease07) DeclareMadeSteps(draft);
  return RunSettler(draft, rights).Settle();
}

}  // namespace upwell
