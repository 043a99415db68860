#include "api/joining.h"

#include <algorithm>
#include <set>

#include "api/dates.h"
#include "base/range_set.h"
#include "base/status.h"
#include "grid/reference.h"
#include "log/catalog_rules.h"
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
  return dates.ok() ? dates->front() : "no date";
}

// The longest coordinate of the series that the window frees, apart from `newcomer`.
const ArrayInfo* LeadingCoordinate(const Listing& listing, const GroupSteps& steps,
                                   const std::string& newcomer) {
  const ArrayInfo* leading = nullptr;
  for (const auto& [group, arrays] : steps.Series()) {
    std::string owner = group;
    while (owner != listing.name && !listing.groups.at(owner).contains(kSharedWindowKey))
      owner = ParentOf(owner);
    const ArrayInfo* own = OwnCoordinate(steps, group);
    if (own == nullptr || group == newcomer || owner != listing.name ||
        !arrays.front()->retained_steps) {
      continue;
    }
    if (leading == nullptr || own->spec.shape[0] > leading->spec.shape[0]) leading = own;
  }
  return leading;
}

class Exempter {
 public:
  Exempter(const Cluster& cluster, const Transaction& transaction)
      : cluster_(cluster), transaction_(transaction) {}

  Status NoteRename(const edit::Rename& rename) {
    UPWELL_LET(window, WindowAround(cluster_, rename.to));
    if (!window) return {};
    const auto moved = cluster_.List(rename.from);
    if (!moved.ok()) return IsOutOfSight(moved.status()) ? Status() : moved.status();
    UPWELL_LET(around, cluster_.List(window->owner));
    const GroupSteps steps = GroupSteps::Along(*moved, window->dim);
    const GroupSteps members = GroupSteps::Along(around, window->dim);
    for (const auto& [group, arrays] : steps.Series()) {
      // What it replaces has no say.
      const std::string future = PlainName(rename.to) + group.substr(moved->name.size());
      UPWELL_TRY(Compare(*moved, steps, group, LeadingCoordinate(around, members, future)));
    }
    return {};
  }

  Status NotePublished(const std::set<std::uint64_t>& ids) {
    const auto first = cluster_.OpenArray(*ids.begin());
    if (!first.ok()) return IsOutOfSight(first.status()) ? Status() : first.status();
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
    for (const auto& [group, arrays] : members.Series()) {
      if (group != around.name && std::ranges::any_of(arrays, begins) &&
          std::ranges::all_of(arrays, is_young)) {
        UPWELL_TRY(Compare(around, members, group, LeadingCoordinate(around, members, group)));
      }
    }
    return {};
  }

  std::vector<Edit> edits;

 private:
  Status Compare(const Listing& listing, const GroupSteps& steps, const std::string& group,
                 const ArrayInfo* leading) {
    const ArrayInfo* own = OwnCoordinate(steps, group);
    if (own == nullptr || leading == nullptr || !listing.group_ids.contains(group) ||
        listing.groups.at(group).contains(kSharedWindowKey)) {
      return {};
    }
    for (std::int64_t step = 0; step < kTellingSteps; ++step) {
      UPWELL_LET(date, DateOfStep(cluster_, *own, step, transaction_));
      UPWELL_LET(other, DateOfStep(cluster_, *leading, step, transaction_));
      if (date.empty() || other.empty() || date == other) continue;
      // A window of its own, which keeps all.
      edits.emplace_back(
          edit::SetAttributes{.group = Reference{group, listing.group_ids.at(group)}.Text(),
                              .set = {{kSharedWindowKey, SharedWindow(0, steps.dim())}}});
      const auto series = steps.Series();
      for (const ArrayInfo* array : series.at(group)) {
        if (array->retained_steps) edits.emplace_back(edit::Retain{array->id, 0});
      }
      break;
    }
    return {};
  }

  const Cluster& cluster_;
  const Transaction& transaction_;
};

bool PublishesTellingStep(const Edit& edit) {
  const auto* publish = std::get_if<edit::Publish>(&edit);
  return publish != nullptr && publish->step < kTellingSteps;
}

}  // namespace

bool MayJoinWindow(const Transaction& transaction) {
  if (transaction.share && transaction.share->rank != 0) return false;
  return std::ranges::any_of(transaction.edits, [](const Edit& edit) {
    return PublishesTellingStep(edit) || std::holds_alternative<edit::Rename>(edit);
  });
}

Result<std::vector<Edit>> ExemptOtherDates(const Cluster& cluster, const Transaction& transaction) {
  if (!MayJoinWindow(transaction)) return std::vector<Edit>();
  Exempter exempter(cluster, transaction);
  std::set<std::uint64_t> published;
  for (const Edit& edit : transaction.edits) {
    if (const auto* rename = std::get_if<edit::Rename>(&edit))
      UPWELL_TRY(exempter.NoteRename(*rename));
    if (PublishesTellingStep(edit)) published.insert(std::get<edit::Publish>(edit).array);
  }
  if (!published.empty()) UPWELL_TRY(exempter.NotePublished(published));
  return std::move(exempter.edits);
}

}  // namespace upwell
