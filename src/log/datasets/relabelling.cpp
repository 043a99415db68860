#include "log/datasets/relabelling.h"

#include <algorithm>
#include <array>
#include <map>
#include <ranges>
#include <set>

#include "base/limits.h"
#include "base/per_thread.h"
#include "grid/labels.h"
#include "grid/meaning.h"
#include "grid/step_signs.h"
#include "log/datasets/level6/meaning.h"
#include "log/datasets/step_rules.h"
#include "log/records/declarations.h"
#include "log/records/region_lists.h"
#include "log/state/breadth.h"
#include "log/state/catalog_draft.h"
#include "log/state/catalog_rules.h"
#include "log/state/references.h"

namespace upwell {
namespace {

constexpr int kMaxRelabellings = 64;

// Each overwrite asks this of all arrays beside it, for which unpacking would be too slow.
const std::set<std::string>& CachedLabelNames(const PackedAttributes& attributes) {
  struct Slot {
    std::uint64_t digest = 0;
    std::set<std::string> names;
  };
  auto& slots = PerThread<std::array<Slot, 4096>, Slot>();
  Slot& slot = slots[attributes.digest() % slots.size()];
  if (slot.digest != attributes.digest())
    slot = {attributes.digest(), LabelNamesIn(attributes.Unpack())};
  return slot.names;
}

ArraySpec WholeSpecOf(const ArrayEntry& array) {
  ArraySpec spec = array.spec;
  spec.attributes = array.attributes.Unpack();
  return spec;
}

// True of every variable that a reader takes for its run's clock. See api/step_clocks.h.
bool MayBeClock(const Catalog& catalog, const ArrayEntry& array) {
  const std::string& dim = array.spec.order;
  if (!MayDateSteps(array) || !SeemsToBeClock(WholeSpecOf(array), dim)) return false;
  const ArrayId* index = catalog.names.Get(ParentOf(array.spec.name) + "/" + dim);
  if (index == nullptr) return true;
  const ArraySpec spec = WholeSpecOf(*catalog.Find(*index));
  return spec.dims != std::vector{dim} || !HoldsTimes(spec);
}

void AddVariablesDatedBy(const Catalog& catalog, const ArrayEntry& clock,
                         std::set<ArrayId>& variables) {
  catalog.ForEachBelow(ParentOf(clock.spec.name), nullptr, std::nullopt,
                       [&](const NamedEntry& entry) {
                         if (entry.array && IsVariableOfGroup(*entry.array) &&
                             std::ranges::count(entry.array->spec.dims, clock.spec.order) > 0)
                           variables.insert(entry.array->id());
                         return true;
                       });
}

// The steps in which the box may replace cells. None, if it only adds some.
Range StepsReplaced(const ArrayEntry& array, const Box& box) {
  for (int dim = 0; dim < box.rank(); ++dim) {
    const Range& range = box[dim];  // The committer asks before the log has checked the box.
    if (range.start < 0 || range.start >= std::min(range.stop, array.spec.shape[dim])) return {};
  }
  const Range& written = box[array.layout->order_dim];
  const Range steps{written.start, std::min(written.stop, SettledSteps(array))};
  return steps.count() == 0 || array.steps.unwritten.Covers(steps.start, steps.stop) ? Range()
                                                                                     : steps;
}

// Withdrawn steps get their new labels from appends, which count the restart themselves.
bool AreStanding(const ArrayEntry& array, const Range& steps) {
  return steps.count() > 0 && !WithdrawnSteps(array).Covers(steps.start, steps.stop);
}

Box BoxOfRelabelling(const pb::Relabellings::One& write) {
  return BoxOfBounds(write.bounds().data(), write.bounds_size() / 2);
}

// Past its limit, the list joins the two neighbours of its older half that lie closest. That can
// only refuse more cells, and only to readers that are as old.
void AddRelabelling(Version generation, const Box& box, pb::Relabellings& list) {
  auto& writes = *list.mutable_writes();
  pb::Relabellings::One& added = *writes.Add();
  added.set_generation(Raw(generation));
  AppendBounds(box, *added.mutable_bounds());
  if (writes.size() <= kMaxRelabellings) return;
  const auto joined = [&](int at) {
    return HullOfBoth(BoxOfRelabelling(writes[at]), BoxOfRelabelling(writes[at + 1]));
  };
  const int closest = std::ranges::min(std::views::iota(0, kMaxRelabellings / 2), {}, [&](int at) {
    return joined(at).cell_count() - std::max(BoxOfRelabelling(writes[at]).cell_count(),
                                              BoxOfRelabelling(writes[at + 1]).cell_count());
  });
  const Box hull = joined(closest);
  writes.DeleteSubrange(closest, 1);
  writes[closest].clear_bounds();
  AppendBounds(hull, *writes[closest].mutable_bounds());
}

void RaiseGeneration(Version generation, const std::vector<Box>& boxes, ArrayEntry& array) {
  auto list = array.relabellings ? *array.relabellings : pb::Relabellings();
  for (const Box& box : boxes) AddRelabelling(generation, box, list);
  array.relabellings = std::make_shared<const pb::Relabellings>(std::move(list));
}

// All in which a write would not count as replacing any.
std::vector<Box> CellsToCome(const ArrayEntry& array) {
  Box all;
  for (int dim = 0; dim < array.layout->rank; ++dim) all.push_back({0, kMaxExtent});
  const int order = array.layout->order_dim;
  std::vector<Box> boxes;
  for (int dim = 0; dim < all.rank(); ++dim) {
    const std::int64_t length = array.spec.shape[dim];
    boxes.emplace_back(all)[dim].start =
        dim == order ? std::min(length, SettledSteps(array)) : length;
  }
  if (const auto& runs = array.steps.unwritten.runs(); !runs.empty())
    boxes.emplace_back(all)[order] = {runs.begin()->first, runs.rbegin()->second};
  return boxes;
}

bool HasNewMeaning(Level level, const ArrayEntry& before, const ArrayEntry& after) {
  if (before.attributes.digest() == after.attributes.digest()) return false;
  const Attributes old = before.attributes.Unpack();
  const Attributes now = after.attributes.Unpack();
  if (level < Level::kRelease07) return level6::HasChangedMeaning(old, now);
  return !ChangedMeaning(old, now).empty() || UnpacksOtherwise(old, now);
}

// Whether it has the same name in the same group, wherever that group has gone.
bool KeepsItsPlace(const Catalog& before, const ArrayEntry& old, const Catalog& now,
                   const ArrayEntry& array) {
  if (old.spec.name == array.spec.name) return true;
  const std::string from = ParentOf(old.spec.name);
  const std::string to = ParentOf(array.spec.name);
  // A top-level array lies in no group, and neither does a layout's copy.
  const auto* then = before.groups.Get(from);
  const auto* present = now.groups.Get(to);
  return then != nullptr && present != nullptr && GroupIdIn(**then) == GroupIdIn(**present) &&
         old.spec.name.substr(from.size()) == array.spec.name.substr(to.size());
}

// In a view, the names of cycles and members are labels.
bool LeavesItsPart(const Catalog& before, const ArrayEntry& old, const ArrayEntry& array) {
  const std::string from = ParentOf(old.spec.name);
  const std::string to = "/" + ParentOf(array.spec.name);
  for (std::string group = ParentOf(from); !group.empty(); group = ParentOf(group)) {
    const auto* attributes = before.groups.Get(group);
    if (attributes == nullptr || to.ends_with(from.substr(group.size()))) continue;
    for (const auto* key : {&kCyclesKey, &kMembersKey, &kInferredMembersKey, &kCycleMembersKey}) {
      if ((*attributes)->contains(*key)) return true;
    }
  }
  return false;
}

// `labels` lie directly in `group`.
void AddVariablesUnder(const Catalog& catalog, const std::string& group,
                       const std::set<std::string>& labels, std::set<ArrayId>& variables) {
  DatasetSpec dataset;
  catalog.ForEachBelow(group, nullptr, std::nullopt, [&](const NamedEntry& entry) {
    if (entry.group) dataset.groups[entry.name] = *entry.group;
    if (entry.array && entry.array->original == ArrayId{})
      dataset.arrays.emplace_back(entry.array->spec).attributes = entry.array->attributes.Unpack();
    return true;
  });
  const auto labelled = LabelledArrays(dataset);
  for (const auto& [label, arrays] : labelled) {
    if (!labels.contains(label)) continue;
    for (const std::string& name : arrays) {
      if (!labelled.contains(name)) variables.insert(catalog.names.at(name));
    }
  }
}

}  // namespace

bool MayDateSteps(const ArrayEntry& array) {
  const int rank = array.layout->rank;
  return !array.spec.scalar && array.layout->order_dim == 0 && IsVariableOfGroup(array) &&
         (rank == 1 || (rank == 2 && array.spec.dtype == "S1"));
}

void NoteUndoneLabels(LogState& state) {
  if (state.level < Level::kRelease07) return;
  Catalog catalog = *state.catalog;
  LabelTest labels(*state.catalog);
  for (const auto& [id, array] : state.catalog->arrays) {
    if (array->original != ArrayId{} || !labels.HasGeneration(*array)) continue;
    auto entry = std::make_shared<ArrayEntry>(*array);
    RaiseGeneration(state.version, CellsToCome(*array), *entry);
    catalog.Put(std::move(entry));
  }
  state.catalog = std::make_shared<const Catalog>(std::move(catalog));
}

bool LabelTest::MayBeLabel(const ArrayEntry& array) {
  const std::string group = ParentOf(array.spec.name);
  if (group.empty() || array.original != ArrayId{}) return false;
  const std::string last = array.spec.name.substr(group.size() + 1);
  if (std::ranges::count(array.spec.dims, last) > 0) return true;
  const auto levels = array.published.runs().empty() ? std::nullopt : std::optional(1);
  const auto [names, is_new] = named_.try_emplace({group, levels});
  if (!is_new) return names->second.contains(last);
  std::set<std::string> last_added;  // Most variables name the same ones.
  catalog_.ForEachBelow(group, nullptr, levels, [&](const NamedEntry& entry) {
    if (!entry.array) names->second.merge(LabelNamesIn(*entry.group));
    if (!entry.array) return true;
    const std::set<std::string>& own = CachedLabelNames(entry.array->attributes);
    if (own != last_added) names->second.merge(std::set(last_added = own));
    return true;
  });
  return names->second.contains(last);
}

bool LabelTest::OverwritesLabel(const ArrayEntry& array, const Box& box) {
  if (!AreStanding(array, StepsReplaced(array, box))) return false;
  const auto [answer, is_new] = is_label_or_clock_.try_emplace(array.id());
  if (is_new) answer->second = MayBeLabel(array) || MayBeClock(catalog_, array);
  return answer->second;
}

void NoteRelabelled(LogState& state, const Catalog& before, const CommittedWrite& write,
                    const std::map<std::size_t, Box>& compared) {
  const std::shared_ptr<const Catalog> now = state.catalog;
  const bool has_generations = state.level >= Level::kRelease07;
  LabelTest was_label(before);
  LabelTest is_label(*now);
  std::set<ArrayId> changed;
  std::set<ArrayId> moved;
  std::set<ArrayId> clocks;
  std::map<std::string, std::set<std::string>> labels;  // By group.
  std::map<ArrayId, std::vector<Box>> replaced;
  const auto is_reverted = [&](ArrayId id) {
    const auto array = has_generations ? now->Find(id) : nullptr;
    return array && array->reverted_at == state.version;
  };
  for (std::size_t place = 0; place < write.parts.size(); ++place) {
    const ArrayId id = write.parts[place].array->id();
    const Box& box = compared.contains(place) ? compared.at(place) : write.parts[place].box;
    const auto* old = before.arrays.Get(id);
    if (box.rank() == 0) continue;
    if (old == nullptr) {  // A revert may bring it back with other cells than it had last.
      if (is_reverted(id) && is_label.HasGeneration(*now->Find(id))) replaced[id].push_back(box);
      continue;
    }
    const Range steps = StepsReplaced(**old, box);
    if (steps.count() == 0) continue;
    const bool labels_cells = was_label.MayBeLabel(**old);
    const bool may_redate = has_generations && MayDateSteps(**old) &&
                            (WithdrawnSteps(**old).Touches(steps) || is_reverted(id));
    const bool is_clock = has_generations && !labels_cells && MayBeClock(before, **old);
    if (has_generations && (labels_cells || may_redate || is_clock)) replaced[id].push_back(box);
    if (is_clock && AreStanding(**old, steps) && now->Find(id)) clocks.insert(id);
    if (!labels_cells || !AreStanding(**old, steps)) continue;
    changed.insert(id);
    if (const auto array = now->Find(id))
      labels[ParentOf(array->spec.name)].insert(array->spec.name);
  }
  now->arrays.ForEachNotIn(before.arrays, [&](ArrayId id, const auto& array) {
    const auto old = before.Find(id);
    const std::string group = ParentOf(array->spec.name);
    if (old && (HasNewMeaning(state.level, *old, *array) || old->reverted_at != array->reverted_at))
      changed.insert(id);
    if (has_generations && old && old->spec.name != array->spec.name &&
        LeavesItsPart(before, *old, *array))
      moved.insert(id);
    // It may have been deleted at a recovery point, and have had more cells in the lost log.
    if (!old && state.found.era() > 0 && is_reverted(id) && is_label.HasGeneration(*array))
      std::ranges::copy(CellsToCome(*array), std::back_inserter(replaced[id]));
    const bool has_come = (!old || !KeepsItsPlace(before, *old, *now, *array)) && before.Has(group);
    if ((has_come || changed.contains(id)) && is_label.MayBeLabel(*array))
      labels[group].insert(array->spec.name);
  });
  for (const auto& [group, own] : labels) {
    if (!group.empty()) AddVariablesUnder(*now, group, own, changed);
  }
  for (const ArrayId id : clocks) AddVariablesDatedBy(*now, *now->Find(id), changed);
  for (const ArrayId id : moved) {
    if (!is_label.MayBeLabel(*now->Find(id))) changed.insert(id);
  }
  std::erase_if(changed, [&](ArrayId id) {
    const auto old = before.Find(id);
    const auto array = now->Find(id);
    return !old || !array || old->original != ArrayId{} ||
           std::ranges::count(old->spec.shape, 0) > 0 ||
           old->steps.restarts != array->steps.restarts;
  });
  if (changed.empty() && replaced.empty()) return;
  auto catalog = std::make_shared<Catalog>(*now);
  CatalogDraft draft(state, *catalog);
  for (const ArrayId id : changed) {
    std::ignore = draft.Revise(Raw(id), [&](ArrayEntry& array) {
      NoteRestart(state, array);
      return Status();
    });
  }
  for (const auto& [id, boxes] : replaced) {
    std::ignore = draft.Revise(Raw(id), [&](ArrayEntry& array) {
      RaiseGeneration(state.version, boxes, array);
      return Status();
    });
  }
  state.catalog = std::move(catalog);
}

}  // namespace upwell
