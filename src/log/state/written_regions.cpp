#include "log/state/written_regions.h"

#include <algorithm>
#include <map>
#include <set>

#include "log/records/region_lists.h"

namespace upwell {
namespace {

using Filling = pb::WrittenRegions::Filling;

// Of one array. A write to steps whose filling is forgotten counts as an overwrite.
constexpr int kMaxFillings = 16;
// Past it, the filling is forgotten. Tiles that come in any order need about a quarter as many.
constexpr int kMaxBoxesPerFilling = 8192;
constexpr int kBoxesListedAtLevel5 = 32;
// Until this part of their cells is written, steps are recorded box by box, and then as a whole.
constexpr std::int64_t kSparseStepsDivisor = 64;
constexpr std::size_t kMaxPartsOfSparseWrite = 1024;
constexpr int kManyRegions = 64;

Box WholeSteps(const Geometry& array, std::int64_t start, std::int64_t stop) {
  Box box;
  for (int dim = 0; dim < array.layout->rank; ++dim) box.push_back({0, array.shape[dim]});
  box[array.layout->order_dim] = {start, stop};
  return box;
}

template <typename List, typename Predicate>
void EraseWhere(List& list, Predicate predicate) {
  list.erase(std::remove_if(list.begin(), list.end(), predicate), list.end());
}

bool AreBlank(const ArrayEntry& array, const Range& steps) {
  const std::int64_t stop = std::min(steps.stop, array.spec.shape[array.layout->order_dim]);
  return steps.start >= stop || array.steps.unwritten.Covers(steps.start, stop);
}

// The place of the filling that the box goes on with. None if it may overwrite.
std::optional<int> FillingFor(const HistoryState& history, const ArrayEntry& array,
                              const Box& box) {
  const auto* regions = history.regions.Get(array.id());
  const Range& steps = box[array.layout->order_dim];
  if (regions == nullptr || array.published.Touches(steps)) return std::nullopt;
  const auto& fillings = (*regions)->fillings();
  const auto filling = std::ranges::find_if(fillings, [&steps](const Filling& one) {
    return one.start() <= steps.start && steps.stop <= one.stop();
  });
  if (filling == fillings.end()) return std::nullopt;
  const Box whole = WholeSteps(array.geometry(), filling->start(), filling->stop());
  if (HullOfBoth(whole, box).cell_count() != filling->all_cells()) return std::nullopt;  // Widened.
  const int width = 2 * box.rank();
  for (int first = 0; first + width <= filling->boxes_size(); first += width) {
    const std::int64_t* bounds = &filling->boxes()[first];
    const auto meets = [&bounds](const Range& range) {
      const std::int64_t* own = std::exchange(bounds, bounds + 2);
      return own[0] < range.stop && range.start < own[1];
    };
    if (std::ranges::all_of(box, meets)) return std::nullopt;
  }
  // Level 5, which has no clock, takes any later box of the same steps for a first write.
  const bool lists_all =
      filling->joins_boxes() || filling->boxes_size() < kBoxesListedAtLevel5 * width;
  if (!lists_all && (history.clock.has_now() || steps != Range{filling->start(), filling->stop()}))
    return std::nullopt;
  return filling - fillings.begin();
}

pb::WrittenRegions& EditRegions(HistoryState& history, ArrayId id) {
  if (!history.regions.contains(id))
    history.regions.Set(id, std::make_shared<pb::WrittenRegions>());
  std::shared_ptr<pb::WrittenRegions>& regions = history.regions.Edit(id);
  if (regions.use_count() > 1) regions = std::make_shared<pb::WrittenRegions>(*regions);
  regions->set_array(Raw(id));
  return *regions;
}

void EndFillings(HistoryState& history, ArrayId id, const Range& steps) {
  const auto meets = [&steps](const Filling& one) {
    return one.start() < steps.stop && steps.start < one.stop();
  };
  const auto* regions = history.regions.Get(id);
  if (regions != nullptr && std::ranges::any_of((*regions)->fillings(), meets))
    EraseWhere(*EditRegions(history, id).mutable_fillings(), meets);
}

// Whether the two make up a box together.
bool AreHalves(const std::int64_t* bounds, const Box& box) {
  bool touch = false;
  for (int dim = box.rank() - 1; dim >= 0; --dim) {
    const std::int64_t* own = bounds + std::ptrdiff_t{2} * dim;
    if (own[0] == box[dim].start && own[1] == box[dim].stop) continue;
    if (touch || (own[1] != box[dim].start && own[0] != box[dim].stop)) return false;
    touch = true;
  }
  return touch;
}

void AddJoined(google::protobuf::RepeatedField<std::int64_t>& bounds, Box box) {
  const int width = 2 * box.rank();
  for (int first = bounds.size() - width; first >= 0; first -= width) {
    if (!AreHalves(&bounds[first], box)) continue;
    box = HullOfBoth(box, BoxOfBounds(&bounds[first], box.rank()));
    bounds.erase(bounds.begin() + first, bounds.begin() + first + width);
    first = bounds.size();
  }
  AppendBounds(box, bounds);
}

bool AreDense(std::int64_t cells, std::int64_t all_cells) {
  return cells > all_cells / kSparseStepsDivisor;
}

bool IsDense(const Filling& filling) {
  return !filling.joins_boxes() || AreDense(filling.cells(), filling.all_cells());
}

// Both give whether the steps were dense before the part, and whether they are now.
std::pair<bool, bool> GoOnFilling(HistoryState& history, const CommittedWrite::Part& part,
                                  int place) {
  auto& fillings = *EditRegions(history, part.array->id()).mutable_fillings();
  Filling& filling = fillings[place];
  const bool was_dense = filling.cells() > 0 && IsDense(filling);
  filling.set_cells(filling.cells() + part.box.cell_count());
  const bool is_dense = IsDense(filling);
  const int boxes = filling.boxes_size() / (2 * part.box.rank());
  if (filling.cells() >= filling.all_cells() || boxes >= kMaxBoxesPerFilling) {
    fillings.DeleteSubrange(place, 1);
  } else if (filling.joins_boxes()) {
    AddJoined(*filling.mutable_boxes(), part.box);
  } else if (boxes < kBoxesListedAtLevel5) {
    AppendBounds(part.box, *filling.mutable_boxes());
  }
  return {was_dense, is_dense};
}

// A filling must list all that its steps hold, so none begins where an earlier part has written.
std::pair<bool, bool> FillBlankSteps(LogState& state, const CommittedWrite& write,
                                     const CommittedWrite::Part& part, bool follows_a_part) {
  const Version version = write.version;
  HistoryState& history = state.history;
  const ArrayId id = part.array->id();
  const Range& steps = part.box[part.array->layout->order_dim];
  if (const auto* regions = history.regions.Get(id)) {
    const auto& fillings = (*regions)->fillings();
    const auto own = std::ranges::find_if(fillings, [&](const Filling& one) {
      return one.began() == Raw(version) && steps == Range{one.start(), one.stop()};
    });
    if (own != fillings.end())
      return GoOnFilling(history, part, static_cast<int>(own - fillings.begin()));
  }
  EndFillings(history, id, steps);
  const std::int64_t all_cells = WholeSteps(*part.array, steps.start, steps.stop).cell_count();
  if (part.box.cell_count() == all_cells) return {false, true};
  const bool joins_boxes = state.level >= Level::kRelease06;
  // Any later write to steps that this change has published is an overwrite.
  const auto* array = state.catalog->arrays.Get(id);
  const bool is_published = array != nullptr && (*array)->published.Covers(steps.start, steps.stop);
  if ((joins_boxes && is_published) || (state.level >= Level::kRelease08 && follows_a_part)) {
    return {false, write.parts.size() > kMaxPartsOfSparseWrite ||
                       AreDense(part.box.cell_count(), all_cells)};
  }
  auto& fillings = *EditRegions(history, id).mutable_fillings();
  if (fillings.size() >= kMaxFillings) fillings.DeleteSubrange(0, 1);
  Filling& filling = *fillings.Add();
  filling.set_start(steps.start);
  filling.set_stop(steps.stop);
  filling.set_began(Raw(version));
  filling.set_all_cells(all_cells);
  filling.set_joins_boxes(joins_boxes);
  return GoOnFilling(history, part, fillings.size() - 1);
}

bool MaySnapshotSee(const Catalog& catalog, ArrayId id) {
  const auto* array = catalog.arrays.Get(id);
  return catalog.history().At(id, Version{}) != nullptr ||
         (array != nullptr && catalog.history().IsSeen((*array)->spec.name));
}

// A revert or a restart may have emptied them since.
bool AreBlankInEverySnapshot(const Catalog& catalog, ArrayId id, const Range& steps) {
  const auto& formers = catalog.history().by_id();
  return std::all_of(
      formers.lower_bound({id, Version{}}), formers.lower_bound({id, kLatest}),
      [&steps](const auto& former) { return AreBlank(*former.second->array, steps); });
}

}  // namespace

bool WouldOverwrite(const HistoryState& history, const ArrayEntry& array, const Box& box) {
  return !AreBlank(array, box[array.layout->order_dim]) && !FillingFor(history, array, box);
}

void WriteTracker::Judge(LogState& state, const Catalog& before, const CommittedWrite& write,
                         bool is_revert) {
  HistoryState& history = state.history;
  verdicts_.clear();
  std::map<ArrayId, RangeSet> written;
  for (const CommittedWrite::Part& part : write.parts) {
    auto& [since, was_dense, is_dense, dense_steps] = verdicts_.emplace_back();
    const auto* old = before.arrays.Get(part.array->id());
    const Range steps = dense_steps = part.box[part.array->layout->order_dim];
    RangeSet& earlier = written[part.array->id()];
    const bool follows_a_part = earlier.Touches({steps.start, steps.stop});
    if (part.box.cell_count() > 0 && !part.clears()) earlier.Add(steps.start, steps.stop);
    if (part.box.cell_count() == 0 || (old != nullptr && (*old)->original != ArrayId{})) {
      since = kLatest;  // A revert has second layouts follow by themselves.
      was_dense = true;
    } else if (!is_revert && (old == nullptr || AreBlank(**old, steps))) {
      since = write.version;
      is_dense = state.level < Level::kRelease06;
      if (!part.clears())
        std::tie(was_dense, is_dense) = FillBlankSteps(state, write, part, follows_a_part);
      was_dense &= state.level >= Level::kRelease06;
    } else if (const auto place = is_revert ? std::nullopt : FillingFor(history, **old, part.box)) {
      const Filling& filling = history.regions.at(part.array->id())->fillings(*place);
      since = Version{filling.began()};
      if (state.level >= Level::kRelease08) dense_steps = {filling.start(), filling.stop()};
      std::tie(was_dense, is_dense) = GoOnFilling(history, part, *place);
    } else {
      EndFillings(history, part.array->id(), steps);
    }
  }
}

void WriteTracker::Record(LogState& state, const CommittedWrite& write) const {
  const Catalog& catalog = *state.catalog;
  const auto* newest = catalog.moments().Before({kLatest, ""});
  if (newest == nullptr) return;
  const Version newest_moment = newest->first.first;
  // Thousands of ranks' parts ask the same of thousands of former entries.
  std::map<std::tuple<ArrayId, std::int64_t, std::int64_t>, bool> known;
  const auto are_blank = [&](ArrayId id, const Range& steps) {
    const auto [answer, is_new] = known.try_emplace({id, steps.start, steps.stop});
    if (is_new) answer->second = AreBlankInEverySnapshot(catalog, id, steps);
    return answer->second;
  };
  std::set<ArrayId> unfilled;
  for (std::size_t i = 0; i < write.parts.size(); ++i) {
    const CommittedWrite::Part& part = write.parts[i];
    const auto& [since, was_dense, is_dense, dense_steps] = verdicts_[i];
    const bool is_new = since > newest_moment;
    // The write that made these steps dense has recorded all of them.
    const ArrayId id = part.array->id();
    if ((is_new && was_dense && !unfilled.contains(id)) || !MaySnapshotSee(catalog, id)) continue;
    const bool takes_steps = is_dense && !was_dense;
    Range steps = part.box[part.array->layout->order_dim];
    if (takes_steps && steps != dense_steps) {
      if (is_new && are_blank(id, dense_steps)) {
        steps = dense_steps;
      } else {  // A revert would have to copy them all, so further writes are recorded one by one.
        EndFillings(state.history, id, dense_steps);
        unfilled.insert(id);
      }
    }
    AddRegion(EditRegions(state.history, id), is_new && are_blank(id, steps),
              takes_steps ? WholeSteps(*part.array, steps.start, steps.stop) : part.box,
              {state.level, write.version, newest_moment});
  }
  if (state.level < Level::kRelease07) return;
  for (const CommittedWrite::Part& part : write.parts) {
    const auto* found = state.history.regions.Get(part.array->id());
    if (found == nullptr) continue;
    const pb::WrittenRegions& regions = **found;
    if (regions.last_write() != 0 || regions.added_size() + regions.changed_size() >= kManyRegions)
      EditRegions(state.history, part.array->id()).set_last_write(Raw(write.version));
  }
}

WrittenSince RegionsSince(const HistoryState& history, ArrayId array, Version moment) {
  const auto* regions = history.regions.Get(array);
  if (regions == nullptr) return {};
  const auto later = [moment](const RegionList& list) {
    std::vector<Box> boxes;
    for (const WrittenRegion& region : list) {
      if (region.version() > Raw(moment)) boxes.push_back(BoxOfRegion(region));
    }
    return boxes;
  };
  return {later((*regions)->added()), later((*regions)->changed()),
          Version{(*regions)->last_write()}};
}

void ForgetFillings(HistoryState& history) {
  for (const auto all = history.regions; const auto& [id, regions] : all) {
    if (regions->fillings_size() > 0) EditRegions(history, id).clear_fillings();
  }
}

void ForgetNeedlessRegions(LogState& state) {
  const Catalog& catalog = *state.catalog;
  const Version oldest =
      catalog.moments().empty() ? kLatest : catalog.moments().begin()->first.first;
  for (const auto all = state.history.regions; const auto& [id, regions] : all) {
    const auto array = catalog.Find(id);
    const auto is_over = [&array](const Filling& one) {
      return !array || array->published.Covers(one.start(), one.stop()) ||
             array->dropped.Covers(one.start(), one.stop());
    };
    const auto is_needless = [until = MaySnapshotSee(catalog, id) ? oldest : kLatest](
                                 const WrittenRegion& one) { return one.version() <= Raw(until); };
    const auto count = [](const auto& list, const auto& predicate) {
      return std::ranges::count_if(list, predicate);
    };
    const auto needless = count(regions->fillings(), is_over) +
                          count(regions->added(), is_needless) +
                          count(regions->changed(), is_needless);
    if (needless == regions->fillings_size() + regions->added_size() + regions->changed_size()) {
      state.history.regions.Erase(id);
    } else if (needless > 0) {
      pb::WrittenRegions& kept = EditRegions(state.history, id);
      EraseWhere(*kept.mutable_fillings(), is_over);
      EraseWhere(*kept.mutable_added(), is_needless);
      EraseWhere(*kept.mutable_changed(), is_needless);
    }
  }
}

}  // namespace upwell
