#include "log/datasets/renewal.h"

#include <algorithm>
#include <set>

#include "base/limits.h"
#include "base/status.h"
#include "grid/coverage.h"
#include "grid/cuts.h"
#include "grid/packed_fill.h"
#include "log/datasets/attempts.h"
#include "log/datasets/level7/reruns.h"
#include "log/datasets/step_rules.h"
#include "log/state/catalog_rules.h"
#include "log/state/source_rules.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxRenewedRuns = 65'536;

// A freed chunk may have any image or none, so all of it is cleared.
void AddFreedNeighbours(const ArrayEntry& array, RangeSet& steps) {
  const std::int64_t length = array.layout->chunk_shape[array.layout->order_dim];
  RangeSet chunks;
  for (const auto& [start, stop] : steps.runs())
    chunks.Add(start / length, (stop + length - 1) / length);
  chunks.Intersect(array.FreedChunkSteps());
  for (const auto& [first, last] : chunks.runs())
    steps.Add(first * length, std::min(last * length, array.spec.shape[array.layout->order_dim]));
}

// None is empty. Along another axis than its order, they leave out what it has dropped.
std::vector<Box> BoxesOfSteps(const ArrayEntry& array, int axis, const RangeSet& steps) {
  const int order = array.layout->order_dim;
  Box box;
  for (const std::int64_t extent : array.spec.shape) box.push_back({0, extent});
  const RangeSet rows = RangeSet(0, box[order].stop) - (axis == order ? RangeSet() : array.dropped);
  std::vector<Box> boxes;
  for (const Range& run : steps.Ranges()) {
    for (const Range& kept : rows.Ranges()) {
      box[order] = kept;
      box[axis] = run;
      if (box.cell_count() > 0) boxes.push_back(box);
      if (std::ssize(boxes) > kMaxChunksPerCommit) return boxes;  // Which is refused.
    }
  }
  return boxes;
}

// A revert that shrinks an array clears nothing in its dropped steps, and it may grow again.
bool WidenToItsReach(ArrayEntry& array) {
  const std::vector<std::int64_t> shape = array.spec.shape;
  std::vector<std::int64_t> reached = ReachedShape(array);
  if (reached.size() != shape.size()) return false;
  reached[array.layout->order_dim] = shape[array.layout->order_dim];
  array.spec.shape = reached;
  return reached != shape;
}

bool SpansOtherAxes(const CommittedWrite::Part& part, int axis) {
  for (int dim = 0; dim < part.box.rank(); ++dim) {
    if (dim != axis && part.box[dim].count() != part.array->shape[dim]) return false;
  }
  return true;
}

Status TooLargeToEmpty(const ArrayEntry& array) {
  return Error(
      Code::kLimitExceeded,
      "the first write to a withdrawn step of '{}' empties that step, and one commit may "
      "empty {} chunks; write fewer steps or variables at once, or unpublish with keep_cells=True",
      array.spec.name, kMaxChunksPerCommit);
}

// An array that has no way to show a cell as missing is written again only in whole steps.
Status CheckLeavesNoGap(const ArrayEntry& array, int axis, const RangeSet& renewed,
                        const CommittedWrite& write) {
  std::vector<Box> boxes;
  for (const CommittedWrite::Part& part : write.parts) {
    if (part.array->id() == array.id() && !part.clears()) boxes.push_back(part.box);
  }
  if (boxes.empty()) return {};
  ArraySpec spec = array.spec;
  spec.attributes = array.attributes.Unpack();
  if (!UnpacksItsFill(spec)) return {};
  Box all;
  for (const std::int64_t extent : spec.shape) all.push_back({0, extent});
  const RangeSet left = renewed - CoveredSteps(all, axis, boxes);
  for (const Box& box : boxes) {
    if (!left.Touches(box[axis])) continue;
    return Error(Code::kInvalidArgument,
                 "'{}' is packed with no marker, so the cells that a restart empties in this "
                 "step would read as values; write that whole step in one commit, or "
                 "unpublish with keep_cells=True",
                 spec.name);
  }
  return {};
}

// The same holds for a step that an earlier commit has emptied, to give it another time. A late
// variable's looks just like one that its run has added, which ranks may write in tiles.
Status CheckRefillsWhole(const Catalog& before, const Catalog& after, const CommittedWrite& write) {
  std::set<ArrayId> seen;
  for (const CommittedWrite::Part& part : write.parts) {
    const auto* old = before.arrays.Get(part.array->id());
    if (old == nullptr || part.clears()) continue;
    const StepMarks& marks = (*old)->steps;
    const int axis = part.array->layout->order_dim;
    if (marks.late || marks.withdrawals.empty() || !marks.unwritten.Touches(part.box[axis]) ||
        !seen.insert(part.array->id()).second) {
      continue;
    }
    const RangeSet since(marks.withdrawals.begin()->first, kMaxExtent);
    const RangeSet emptied = (marks.unwritten & since) - (*old)->published - WithdrawnSteps(**old);
    UPWELL_TRY(CheckLeavesNoGap(*after.Find(part.array->id()), axis, emptied, write));
  }
  return {};
}

}  // namespace

Status TooScattered(const ArrayEntry& array) {
  return Error(Code::kLimitExceeded,
               "one commit may write {} separate runs of the withdrawn steps of '{}'; write "
               "neighbouring steps together",
               kMaxRenewedRuns, array.spec.name);
}

bool AddAmong(const Range& steps, const RangeSet& among, RangeSet& to) {
  const RangeSet near = among & RangeSet(steps.start, steps.stop);
  for (const auto& [start, stop] : near.runs()) {
    const Range own = Clip(steps, start, stop);
    if (own.count() > 0 && own.step == 1) to.Add(own.start, own.stop);
    for (std::int64_t step = own.start; own.step > 1 && step < own.stop; step += own.step) {
      to.Add(step, step + 1);
      if (to.runs().size() > kMaxRenewedRuns) return false;
    }
  }
  return true;
}

bool FillsItsSteps(const CommittedWrite::Part& part, int axis) {
  return part.box[axis].step == 1 && SpansOtherAxes(part, axis);
}

std::int64_t ChunksOfSteps(const ArrayEntry& array, int axis, const RangeSet& steps) {
  std::int64_t chunks = 0;
  for (const Box& box : BoxesOfSteps(array, axis, steps))
    chunks += std::min(Cuts(*array.layout, box).size(), kMaxChunksPerCommit + 1);
  return chunks;
}

Result<Renewal> Renewal::Of(const LogState& state, const Catalog& after, const pb::Change& change,
                            const CommittedWrite& write) {
  Renewal renewal;
  if (state.level < Level::kRelease07) return renewal;
  UPWELL_LET(plan, state.level >= Level::kRelease08
                       ? PlanAttempts(state, after, change, write)
                       : level7::PlanRenewal(state, after, change, write));
  renewal.steps_ = std::move(plan);
  for (const auto& [place, own] : renewal.steps_) {
    if (state.level < Level::kRelease08 || own.renewed.empty() || own.is_label) continue;
    const ArrayEntry& old = *state.catalog->Find(place.first);
    const bool is_ordered = place.second == old.layout->order_dim;
    const RangeSet emptied = own.renewed - (is_ordered ? old.steps.unwritten : RangeSet());
    UPWELL_TRY(CheckLeavesNoGap(*after.Find(place.first), place.second, emptied, write));
  }
  if (state.level >= Level::kRelease08 &&
      std::ranges::none_of(change.edits(), &pb::Edit::has_history)) {
    UPWELL_TRY(CheckRefillsWhole(*state.catalog, after, write));
  }
  UPWELL_TRY(renewal.AddClears(state, after, write));
  return renewal;
}

Status Renewal::AddClears(const LogState& state, const Catalog& after,
                          const CommittedWrite& write) {
  if (empty()) return {};
  const Catalog& before = *state.catalog;
  std::map<Place, RangeSet> filled;
  std::uint32_t number = 0;
  for (const CommittedWrite::Part& part : write.parts) {
    const ArrayId id = part.array->id();
    if (part.clears()) ++number;
    for (auto own = steps_.lower_bound({id, 0}); own != steps_.end() && own->first.first == id;
         ++own) {
      const int axis = own->first.second;
      const Range& steps = part.box[axis];
      if (axis == part.array->layout->order_dim && own->second.is_written && !part.clears()) {
        std::int64_t& last = last_written_[own->second.run][id];
        last = std::max(last, steps.stop - 1);
      }
      if (FillsItsSteps(part, axis)) {
        filled[own->first].Add(steps.start, steps.stop);
      } else if (state.level >= Level::kRelease08 && SpansOtherAxes(part, axis)) {
        // Each step of a stride would take a clear of its own. Any that are left out get one.
        std::ignore = AddAmong(steps, own->second.renewed, filled[own->first]);
      }
    }
  }
  std::int64_t chunks = 0;
  for (const auto& [place, own] : steps_) {
    if (own.renewed.empty()) continue;
    const auto& [id, axis] = place;
    const auto array = after.Find(id);
    RangeSet cleared = own.is_label ? RangeSet() : own.renewed;
    ArrayEntry reach = *array;
    RangeSet spared = filled[place];
    if (axis == array->layout->order_dim) {
      RangeSet freed = own.renewed & array->dropped;
      AddFreedNeighbours(*array, freed);
      cleared = (cleared - before.Find(id)->steps.unwritten) | freed;
      if (state.level >= Level::kRelease08 && !freed.empty() && WidenToItsReach(reach))
        spared = spared - freed;
    }
    const auto geometry = std::make_shared<const Geometry>(reach.geometry());
    for (const Box& box : BoxesOfSteps(reach, axis, cleared - spared)) {
      const std::int64_t count = Cuts(*array->layout, box).size();
      if (count > kMaxChunksPerCommit - chunks) return TooLargeToEmpty(*array);
      chunks += count;
      clears_.push_back({geometry, box, kClearingId, number++});
      cleared_.insert(place);
    }
  }
  return {};
}

Status Renewal::Apply(CatalogDraft& draft) const {
  const LogState& state = draft.state();
  for (const auto& [place, own] : steps_) {
    UPWELL_TRY(draft.Modify(Raw(place.first), [&](ArrayEntry& array) {
      own.remark(draft, array);
      const bool is_ordered = place.second == array.layout->order_dim;
      const bool revives = is_ordered && !(array.dropped & own.renewed).empty();
      if (revives) {
        array.dropped = array.dropped - own.renewed;
        array.reached_shape = ReachedShape(array);
        array.reverted_at = state.version;
      }
      if (revives || cleared_.contains(place)) NoteRestart(state, array);
      if (is_ordered) NoteEmptied(array, own.renewed);
      const RerunMarks& marks = array.steps.RerunAlong(place.second);
      const std::size_t runs =
          std::max({marks.superseded.runs().size(), marks.mixed.runs().size(),
                    marks.blank.runs().size(), marks.asked ? marks.asked->runs().size() : 0});
      if (runs <= kMaxRenewedRuns) return Status();
      // The author may have no right to know of the run's other arrays.
      return own.is_written ? TooScattered(array)
                            : Status(Code::kLimitExceeded,
                                     "the run's withdrawn steps would be too "
                                     "scattered; write neighbouring ones together");
    }));
  }
  return {};
}

Status Renewal::CheckSomeAreKept(const Catalog& settled) const {
  const auto is_kept = [&settled](const auto& written) {
    const auto array = settled.Find(written.first);
    return !array || !array->dropped.Covers(written.second, written.second + 1);
  };
  for (const auto& [run, arrays] : last_written_) {
    if (std::ranges::any_of(arrays, is_kept)) continue;
    const auto& [id, step] = *arrays.rbegin();
    return Error(Code::kDropped,
                 "step {} of '{}' has expired, as later steps fill its window, so nothing was "
                 "stored; go on with a later step, or unpublish those first",
                 step, settled.Find(id)->spec.name);
  }
  return {};
}

}  // namespace upwell
