#include "api/joining.h"

#include <algorithm>
#include <map>
#include <set>

#include "api/cluster_state.h"
#include "api/dates.h"
#include "api/step_labels.h"
#include "base/range_set.h"
#include "base/status.h"
#include "grid/reference.h"
#include "log/catalog_rules.h"
#include "log/own_steps.h"
#include "log/users.h"
#include "log/windows.h"

namespace upwell {
namespace {

// Two series that agree in so many steps have the same beginning and the same interval.
constexpr std::int64_t kTellingSteps = 2;

struct GroupWindow {
  std::string owner;
  std::string dim;
};

// The commit itself says what is missing, and a user may be confined to one member.
bool IsOutOfSight(const Status& status) {
  return status.code() == Code::kNotFound || status.code() == Code::kPermissionDenied ||
         status.code() == Code::kInvalidArgument;
}

// The nearest window around the name, if it frees anything.
Result<std::optional<GroupWindow>> WindowAround(const Cluster& cluster, const std::string& name) {
  for (std::string group = ParentOf(name); !group.empty(); group = ParentOf(group)) {
    auto listing = cluster.List(group, nullptr, 0);
    if (IsOutOfSight(listing.status())) continue;
    UPWELL_TRY(listing);
    const Attributes& attributes = listing->groups[listing->name];
    const auto window = attributes.find(kSharedWindowKey);
    if (window == attributes.end()) continue;
    const std::string dim = window->second.substr(window->second.find(' ') + 1);
    if (window->second == SharedWindow(0, dim)) break;
    return std::optional(GroupWindow{listing->name, dim});
  }
  return std::optional<GroupWindow>();
}

const ArrayInfo* OwnCoordinate(const GroupSteps& steps, const std::string& group) {
  const auto found = std::ranges::find_if(steps.ordered(), [&](const ArrayInfo& array) {
    return array.spec.name == group + "/" + steps.dim() && array.spec.dims.size() == 1;
  });
  return found == steps.ordered().end() ? nullptr : &*found;
}

// The array directly in the group that dates its steps, under the dimension's name or another.
std::optional<ArrayInfo> DatesOf(const std::vector<ArrayInfo>& arrays, const std::string& group,
                                 const std::string& dim) {
  std::vector<ArrayInfo> own;
  for (const ArrayInfo& array : arrays) {
    if (array.spec.order == dim && ParentOf(array.spec.name) == group) own.push_back(array);
  }
  const std::set<std::string> times = OtherTimes(own, dim);
  const std::string name = times.empty() ? group + "/" + dim : *times.begin();
  for (const ArrayInfo& array : own) {
    if (array.spec.name == name && array.spec.dims.size() == 1) return array;
  }
  return std::nullopt;
}

const ArrayInfo* OrNull(const std::optional<ArrayInfo>& array) { return array ? &*array : nullptr; }

bool HoldsDates(const ArraySpec& spec) {
  return IsCoordinate(spec, spec.order) || IsOtherTime(spec, spec.order);
}

bool LacksFirstDates(const ArrayInfo& dates) {
  return dates.spec.shape[0] < kTellingSteps ||
         RangeSet::Of(dates.unwritten).Touches({0, kTellingSteps});
}

// As the transaction leaves it. Empty if the step has no date yet.
Result<std::string> DateOfStep(const Cluster& cluster, const ArrayInfo& coordinate,
                               std::int64_t step, const Transaction& transaction) {
  std::vector<std::byte> cell;
  for (const BoxWrite& write : transaction.writes) {
    if (write.array != coordinate.id || write.box.rank() != 1) continue;
    const Range& box = write.box[0];
    if (box.step != 1 || step < box.start || step >= box.stop ||
        std::ssize(write.cells) != box.count() * coordinate.cell_bytes) {
      continue;
    }
    const auto given = write.cells.subspan((step - box.start) * coordinate.cell_bytes);
    cell.assign(given.begin(), given.begin() + coordinate.cell_bytes);
  }
  if (cell.empty()) {
    if (step >= coordinate.spec.shape[0]) return std::string();
    for (const auto* absent : {&coordinate.unwritten, &coordinate.withdrawn, &coordinate.dropped}) {
      if (RangeSet::Of(*absent).Covers(step, step + 1)) return std::string();
    }
    UPWELL_LET(array, cluster.OpenArray(coordinate.id));
    cell.resize(coordinate.cell_bytes);
    UPWELL_TRY(array.Read(Box{{step, step + 1}}, cell));
  }
  const auto dates = DatesIn(coordinate, cell);
  return dates.ok() ? dates->front() : ToString(ParseLabels(coordinate, cell).front());
}

// The longest coordinate of the series that the window frees, apart from `newcomer`.
std::optional<ArrayInfo> LeadingCoordinate(const Listing& listing, const GroupSteps& steps,
                                           const std::string& newcomer) {
  std::optional<ArrayInfo> leading;
  for (const auto& [group, arrays] : steps.Series()) {
    std::string owner = group;
    while (owner != listing.name && !listing.groups.at(owner).contains(kSharedWindowKey))
      owner = ParentOf(owner);
    if (group == newcomer || owner != listing.name || !arrays.front()->retained_steps) continue;
    if (leading && arrays.front()->spec.shape[arrays.front()->order_dim] <= leading->spec.shape[0])
      continue;
    if (auto own = DatesOf(listing.arrays, group, steps.dim())) leading = std::move(own);
  }
  return leading;
}

// Whether another group of the series has a name that differs only in its numbers, as members do.
bool HasNamesake(const GroupSteps& steps, const std::string& group) {
  return std::ranges::any_of(steps.Series(), [&](const auto& other) {
    return other.first != group && CyclePattern(other.first) == CyclePattern(group);
  });
}

Edit OwnSteps(const std::string& group, const std::string& dim) {
  return edit::SetAttributes{.group = group, .set = {{OwnStepsKey(dim), "true"}}};
}

Edit KeepAll(const std::string& group, const std::string& dim) {
  return edit::SetAttributes{.group = group, .set = {{kSharedWindowKey, SharedWindow(0, dim)}}};
}

class Exempter {
 public:
  Exempter(const Cluster& cluster, const Transaction& transaction)
      : cluster_(cluster), transaction_(transaction) {}

  Status NoteRename(const edit::Rename& rename) {
    if (ParentOf(PlainName(rename.to)).empty()) return {};
    const auto moved = cluster_.List(rename.from);
    if (!moved.ok()) return IsOutOfSight(moved.status()) ? Status() : moved.status();
    if (moved->groups.empty()) {
      for (ArrayInfo array : moved->arrays) {
        array.spec.name = PlainName(rename.to);
        arrivals_[ParentOf(rename.to)].push_back(std::move(array));
      }
      return {};
    }
    UPWELL_TRY(PartMovedGroups(*moved, PlainName(rename.to)));
    UPWELL_LET(window, WindowAround(cluster_, rename.to));
    if (!window) return {};
    UPWELL_LET(around, cluster_.List(window->owner));
    const GroupSteps steps = GroupSteps::Along(*moved, window->dim);
    const GroupSteps members = GroupSteps::Along(around, window->dim);
    for (const auto& [group, attributes] : moved->groups) {
      const auto dates = DatesOf(steps.ordered(), group, window->dim);
      if (!dates) continue;
      // What it replaces has no say.
      const std::string future = PlainName(rename.to) + group.substr(moved->name.size());
      UPWELL_LET(differs, Differ(&*dates, OrNull(LeadingCoordinate(around, members, future))));
      if (differs) Exempt(*moved, steps, group);
    }
    return {};
  }

  // For the arrays that are moved one by one, once all renames have been noted.
  Status NoteArrivals() {
    for (auto& [target, arrays] : arrivals_) {
      const auto there = cluster_.List(target, nullptr, 1);
      if (!IsOutOfSight(there.status())) UPWELL_TRY(there);
      const std::string group = there.ok() ? there->name : PlainName(target);
      for (ArrayInfo& array : arrays) {
        ArraySpec& spec = array.spec;
        spec.name = group + spec.name.substr(spec.name.rfind('/'));
        if (spec.name != group + "/" + spec.order || spec.dims.size() != 1) continue;
        UPWELL_LET(is_apart, DiffersFromRun(array, group));
        if (is_apart) last_edits.emplace_back(OwnSteps(target, spec.order));
      }
      UPWELL_LET(window, WindowAround(cluster_, arrays.front().spec.name));
      if (!window || window->owner == group) continue;
      const auto is_member = [&](const ArrayInfo& array) {
        return array.retained_steps && array.latest.value_or(-1) + 1 >= kTellingSteps;
      };
      if (there.ok() && std::ranges::any_of(there->arrays, is_member)) continue;
      if (there.ok()) arrays.insert(arrays.end(), there->arrays.begin(), there->arrays.end());
      const auto dates = DatesOf(arrays, group, window->dim);
      if (!dates) continue;
      UPWELL_LET(around, cluster_.List(window->owner));
      const GroupSteps members = GroupSteps::Along(around, window->dim);
      UPWELL_LET(differs, Differ(&*dates, OrNull(LeadingCoordinate(around, members, group))));
      if (differs && there.ok()) Exempt(around, members, group);
      if (differs && !there.ok()) last_edits.emplace_back(KeepAll(target, window->dim));
    }
    return {};
  }

  // Their first steps are published or, if they hold dates, written.
  Status NoteFirstSteps(const std::set<std::uint64_t>& ids, bool publishes) {
    const auto first = cluster_.OpenArray(*ids.begin());
    if (!first.ok()) return IsOutOfSight(first.status()) ? Status() : first.status();
    if (publishes) UPWELL_TRY(PartInnerGroups(ids, *first->info()));
    UPWELL_LET(window, WindowAround(cluster_, ParentOf(first->info()->spec.name)));
    if (!window) return {};
    UPWELL_LET(around, cluster_.List(window->owner));
    const GroupSteps members = GroupSteps::Along(around, window->dim);
    const auto begins = [&ids](const ArrayInfo* array) {
      return ids.contains(array->id) && array->retained_steps && array->withdrawn.empty();
    };
    const auto is_young = [](const ArrayInfo* array) {
      return array->latest.value_or(-1) + 1 < kTellingSteps;
    };
    std::set<std::string> beginners;
    for (const auto& [group, arrays] : members.Series()) {
      if (std::ranges::any_of(arrays, begins) && std::ranges::all_of(arrays, is_young))
        beginners.insert(group);
    }
    for (const ArrayInfo& array : members.ordered()) {
      if (ids.contains(array.id) && HoldsDates(array.spec) && LacksFirstDates(array) &&
          array.withdrawn.empty() &&
          array.spec.name.find("/.", around.name.size()) == std::string::npos) {
        beginners.insert(ParentOf(array.spec.name));
      }
    }
    beginners.erase(around.name);
    for (const std::string& group : beginners) UPWELL_TRY(CompareBeginner(around, members, group));
    return {};
  }

  std::vector<Edit> edits;
  std::vector<Edit> last_edits;  // For groups that the transaction itself may make.

 private:
  // Gives `in_doubt` if no dates can be compared.
  Result<bool> Differ(const ArrayInfo* one, const ArrayInfo* another, bool in_doubt = false) const {
    for (std::int64_t step = 0; one != nullptr && another != nullptr && step < kTellingSteps;
         ++step) {
      UPWELL_LET(date, DateOfStep(cluster_, *one, step, transaction_));
      UPWELL_LET(other, DateOfStep(cluster_, *another, step, transaction_));
      if (date.empty() || other.empty()) continue;
      if (date != other) return true;
      in_doubt = false;
    }
    return in_doubt;
  }

  // Gives the group a window of its own, which keeps all.
  void Exempt(const Listing& listing, const GroupSteps& steps, const std::string& group) {
    if (!listing.group_ids.contains(group) || listing.groups.at(group).contains(kSharedWindowKey))
      return;
    edits.emplace_back(KeepAll(Reference{group, listing.group_ids.at(group)}.Text(), steps.dim()));
    for (const auto& [owner, arrays] : steps.Series()) {
      for (const ArrayInfo* array : arrays) {
        if (array->retained_steps && (owner == group || ParentOf(array->spec.name) == group))
          edits.emplace_back(edit::Retain{array->id, 0});
      }
    }
  }

  // Until the window has freed something, it is in doubt which of two series it was meant for.
  Status CompareBeginner(const Listing& around, const GroupSteps& members,
                         const std::string& group) {
    const auto leading = LeadingCoordinate(around, members, group);
    const auto dates = DatesOf(members.ordered(), group, members.dim());
    UPWELL_LET(differs, Differ(OrNull(dates), OrNull(leading)));
    if (!differs) return {};
    const std::string leader = ParentOf(leading->spec.name);
    const bool is_sure = leader == around.name || HasNamesake(members, leader) ||
                         !members.Series().at(leader).front()->dropped.empty();
    if (!is_sure) Exempt(around, members, leader);
    if (is_sure || !HasNamesake(members, group)) Exempt(around, members, group);
    return {};
  }

  // The nearest group above the name that has the dimension, with only what is directly in it.
  Result<GroupSteps> StepsAbove(const std::string& name, const std::string& dim) {
    for (std::string group = ParentOf(name); !group.empty(); group = ParentOf(group)) {
      if (!above_.contains(group)) {
        const auto listing = cluster_.List(group, nullptr, 1);
        if (!IsOutOfSight(listing.status())) UPWELL_TRY(listing);
        above_[group] = listing.ok() ? *listing : Listing();
      }
      GroupSteps steps = GroupSteps::Along(above_[group], dim);
      if (!steps.ordered().empty()) return steps;
    }
    return GroupSteps::Along({}, dim);
  }

  // A group that moves in below a run shares its steps only if it has its dates.
  Status PartMovedGroups(const Listing& moved, const std::string& to) {
    std::set<std::pair<std::string, std::string>> dims;  // With their groups.
    for (const ArrayInfo& array : moved.arrays)
      dims.emplace(ParentOf(array.spec.name), array.spec.order);
    for (const ArrayInfo& own : moved.arrays) {
      const std::string& dim = own.spec.order;
      const std::string group = ParentOf(own.spec.name);
      if (own.spec.name != group + "/" + dim || own.spec.dims.size() != 1) continue;
      bool stays = !moved.group_ids.contains(group) || moved.group_ids.at(group) == 0;
      for (std::string above = ParentOf(group); !above.empty(); above = ParentOf(above))
        stays = stays || dims.contains({above, dim});
      if (stays) continue;
      UPWELL_LET(left, StepsAbove(moved.name, dim));
      UPWELL_LET(joined, StepsAbove(to, dim));
      const bool was_hidden = moved.name.find("/.") != std::string::npos;
      const bool has_begun = left.latest() || !left.withdrawn().empty();
      if (!was_hidden && has_begun && !left.ordered().empty() && !joined.ordered().empty() &&
          left.ordered().front().id == joined.ordered().front().id) {
        continue;  // It stays below the same run, whose first publish has judged it.
      }
      UPWELL_LET(differs, DiffersFromRun(own, to));
      if (differs)
        edits.emplace_back(OwnSteps(Reference{group, moved.group_ids.at(group)}.Text(), dim));
    }
    return {};
  }

  // From the nearest run above `group`. If that has begun, dates that cannot be compared differ.
  Result<bool> DiffersFromRun(const ArrayInfo& coordinate, const std::string& group) {
    UPWELL_LET(steps, StepsAbove(group, coordinate.spec.order));
    if (steps.ordered().empty()) return false;
    const ArrayInfo* outer = OwnCoordinate(steps, ParentOf(steps.ordered().front().spec.name));
    return Differ(&coordinate, outer, steps.latest() || !steps.withdrawn().empty());
  }

  // The log sees for itself where lengths differ. Groups that grow in this commit grow together.
  Status PartInnerGroups(const std::set<std::uint64_t>& ids, const ArrayInfo& first) {
    const std::string& dim = first.spec.order;
    const std::string group = ParentOf(first.spec.name);
    if (group.empty() || std::ranges::any_of(transaction_.edits, [&](const Edit& edit) {
          return std::holds_alternative<edit::Resize>(edit) &&
                 ids.contains(std::get<edit::Resize>(edit).array);
        })) {
      return {};
    }
    auto listing = cluster_.List(group);
    // A group's own arrays may be younger than those of an inner one.
    for (const std::uint64_t id : ids) {
      if (!listing.ok() || std::ranges::count(listing->arrays, id, &ArrayInfo::id) > 0) continue;
      const auto other = cluster_.OpenArray(id);
      const std::string above = other.ok() ? ParentOf(other->info()->spec.name) : "";
      if (above.empty() || !IsWithin(listing->name, above)) continue;
      listing = cluster_.List(above);
    }
    if (!listing.ok()) return IsOutOfSight(listing.status()) ? Status() : listing.status();
    const GroupSteps steps = GroupSteps::Along(*listing, dim);
    for (const auto& [inner, id] : listing->group_ids) {
      const auto keeps_pace = [&](const ArrayInfo& array) {
        return IsWithin(array.spec.name, inner) && IsWrittenStepByStep(array);
      };
      if (inner == listing->name || id == 0 || std::ranges::any_of(steps.ordered(), keeps_pace))
        continue;
      UPWELL_LET(differs, Differ(OwnCoordinate(steps, inner), OwnCoordinate(steps, listing->name)));
      if (!differs) continue;
      edits.emplace_back(OwnSteps(Reference{inner, id}.Text(), dim));
      for (const ArrayInfo& array : steps.ordered()) {
        if (!IsWithin(array.spec.name, inner)) continue;
        if (array.retained_steps && HasOuterWindow(*listing, array))
          edits.emplace_back(edit::Retain{array.id, 0});
      }
    }
    return {};
  }

  // As a run's means are, whose dates lie between its own. A climatology is whole or empty.
  bool IsWrittenStepByStep(const ArrayInfo& array) const {
    const RangeSet unwritten = RangeSet::Of(array.unwritten);
    const std::int64_t last = array.spec.shape[array.order_dim] - 1;
    bool has_begun = !unwritten.Covers(0, 1);
    for (const BoxWrite& write : transaction_.writes) {
      if (write.array != array.id || write.box.rank() <= array.order_dim) continue;
      if (write.box[array.order_dim].stop > last) return false;
      has_begun = true;
    }
    return has_begun && unwritten.Covers(last, last + 1);
  }

  static bool HasOuterWindow(const Listing& listing, const ArrayInfo& array) {
    std::string group = ParentOf(array.spec.name);
    while (group != listing.name && !listing.groups.at(group).contains(kSharedWindowKey))
      group = ParentOf(group);
    return group == listing.name;
  }

  const Cluster& cluster_;
  const Transaction& transaction_;
  std::map<std::string, Listing> above_;
  std::map<std::string, std::vector<ArrayInfo>> arrivals_;  // By the group that they move into.
};

bool IsRename(const Edit& edit) { return std::holds_alternative<edit::Rename>(edit); }

bool PublishesTellingStep(const Edit& edit) {
  const auto* publish = std::get_if<edit::Publish>(&edit);
  return publish != nullptr && publish->step < kTellingSteps;
}

bool MayWriteFirstDates(const BoxWrite& write) {
  return write.box.rank() == 1 && write.box[0].start < kTellingSteps && !write.cells.empty();
}

std::set<std::uint64_t> FirstDatesWritten(const ClusterView& view, const Transaction& transaction) {
  std::set<std::uint64_t> arrays;
  for (const BoxWrite& write : transaction.writes) {
    if (!MayWriteFirstDates(write)) continue;
    const auto known = view.FindArray(ArrayId{write.array});
    const auto facts = known ? known->facts() : nullptr;
    if (!facts || (HoldsDates(facts->info.spec) && LacksFirstDates(facts->info)))
      arrays.insert(write.array);
  }
  return arrays;
}

}  // namespace

bool MayJoinWindow(const Cluster::State& state, const Transaction& transaction) {
  if (!FirstDatesWritten(state.pool->view(), transaction).empty()) return true;
  if (transaction.share && transaction.share->rank != 0) return false;
  return std::ranges::any_of(transaction.edits, [](const Edit& edit) {
    return PublishesTellingStep(edit) || IsRename(edit);
  });
}

Result<std::optional<Transaction>> ExemptOtherDates(const std::shared_ptr<Cluster::State>& state,
                                                    const Transaction& transaction) {
  std::set<std::uint64_t> begun = FirstDatesWritten(state->pool->view(), transaction);
  const bool is_other_rank = transaction.share && transaction.share->rank != 0;
  if (begun.empty() && (is_other_rank || !MayJoinWindow(*state, transaction)))
    return std::optional<Transaction>();
  const Cluster cluster(state);
  Exempter exempter(cluster, transaction);
  for (const Edit& edit : transaction.edits) {
    if (const auto* rename = std::get_if<edit::Rename>(&edit))
      UPWELL_TRY(exempter.NoteRename(*rename));
    if (PublishesTellingStep(edit)) begun.insert(std::get<edit::Publish>(edit).array);
  }
  const bool publishes = std::ranges::any_of(transaction.edits, PublishesTellingStep);
  if (!begun.empty()) UPWELL_TRY(exempter.NoteFirstSteps(begun, publishes));
  UPWELL_TRY(exempter.NoteArrivals());
  if (exempter.edits.empty() && exempter.last_edits.empty()) return std::optional<Transaction>();
  Transaction exempting = transaction;
  exempting.edits.insert(exempting.edits.begin(), exempter.edits.begin(), exempter.edits.end());
  std::ranges::copy(exempter.last_edits, std::back_inserter(exempting.edits));
  return std::optional(std::move(exempting));
}

}  // namespace upwell
