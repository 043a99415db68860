#include "log/write_marks.h"

#include <algorithm>
#include <array>

namespace upwell {
namespace {

// Further steps wait to be complete until all before them are, since a run is never forgotten.
constexpr std::size_t kMaxCompleteRuns = 8;

// A packed array is served unpacked, so these decide the values of its cells.
constexpr std::array kUnpackingKeys = {"scale_factor",  "add_offset", "_Unsigned", "_FillValue",
                                       "missing_value", "valid_min",  "valid_max", "valid_range"};

std::int64_t LengthInSteps(const ArrayEntry& array) {
  return array.spec.shape[array.layout->order_dim];
}

// `array` is its entry before the record.
template <typename Change>
void ChangeMarks(LogState& state, const ArrayEntry& array, Change change) {
  if (state.level < Level::kRelease05 || array.original != ArrayId{}) return;
  pb::WriteMarks marks = WriteMarksOf(state.write_marks, array);
  change(marks);
  state.write_marks.Set(array.id(), std::move(marks));
}

void Complete(pb::WriteMarks& marks, std::int64_t start, std::int64_t stop) {
  RangeSet complete = CompleteSteps(marks);
  complete.Add(start, stop);
  marks.clear_complete();
  for (const auto& [first, end] : complete.runs()) {
    marks.add_complete(first);
    marks.add_complete(end);
  }
}

void ChangeEveryCell(pb::WriteMarks& marks, Version version) {
  marks.set_changed_at(Raw(version));
  marks.set_complete_changed_at(Raw(version));
  marks.set_published_changed_at(Raw(version));
}

// Nobody can have read cells that lay outside the shape, so an append changes none.
void NoteOverwrite(pb::WriteMarks& marks, const ArrayEntry& before, const Box& box,
                   Version version) {
  for (int dim = 0; dim < before.layout->rank; ++dim) {
    if (box[dim].start >= before.spec.shape[dim]) return;
  }
  const Range& steps = box[before.layout->order_dim];
  const bool is_published = before.published.Touches(steps);
  marks.set_changed_at(Raw(version));
  if (is_published || CompleteSteps(marks).Touches(steps))
    marks.set_complete_changed_at(Raw(version));
  marks.set_published_changed_at(
      std::max(marks.published_changed_at(), is_published ? Raw(version) : marks.withdrawn_at()));
}

std::int64_t CellsInStep(const Geometry& array) {
  Box step;
  for (int dim = 0; dim < array.layout->rank; ++dim)
    step.push_back({0, dim == array.layout->order_dim ? 1 : array.shape[dim]});
  return step.cell_count();
}

// Cells that are written twice only complete their steps early, and later writes are then noted.
void CountCells(pb::WriteMarks& marks, const Geometry& array, const Box& box) {
  const Range& steps = box[array.layout->order_dim];
  const RangeSet complete = CompleteSteps(marks);
  std::int64_t fresh = steps.count();
  for (const auto& [start, stop] : complete.runs()) {
    fresh -= Range{steps.start, std::min(stop, steps.stop), steps.step}.count() -
             Range{steps.start, std::min(start, steps.stop), steps.step}.count();
  }
  if (fresh == 0) return;
  const std::int64_t stop = steps.start + (steps.count() - 1) * steps.step + 1;
  const std::int64_t cells_in_each = box.cell_count() / steps.count();
  const bool has_room = complete.runs().size() < kMaxCompleteRuns;
  if (has_room && cells_in_each == CellsInStep(array) && stop - steps.start == steps.count()) {
    Complete(marks, steps.start, stop);
  } else {
    const bool is_first = marks.begun_cells() == 0;
    marks.set_begun_start(is_first ? steps.start : std::min(marks.begun_start(), steps.start));
    marks.set_begun_stop(std::max(marks.begun_stop(), stop));
    marks.set_begun_cells(marks.begun_cells() + cells_in_each * fresh);
  }
  const std::int64_t from = has_room ? marks.begun_start() : 0;
  const std::int64_t to = marks.begun_stop();
  const std::int64_t lacking = to - from - CompleteSteps(marks).CountIn(from, to);
  if (std::cmp_less(marks.begun_cells() / CellsInStep(array), lacking)) return;
  Complete(marks, from, to);
  marks.clear_begun_start();
  marks.clear_begun_stop();
  marks.clear_begun_cells();
}

// Published steps count as complete, and must go on doing so once they are withdrawn.
void NoteUnpublished(pb::WriteMarks& marks, const ArrayEntry& before, std::int64_t from,
                     Version version) {
  if (before.published.runs().empty()) return;
  const std::int64_t stop = before.published.runs().rbegin()->second;
  if (from >= stop) return;
  marks.set_withdrawn_at(Raw(version));
  Complete(marks, 0, stop);
}

bool UnpacksOtherwise(const ArrayEntry& before, const ArrayEntry& after) {
  Attributes old = before.attributes.Unpack();
  Attributes now = after.attributes.Unpack();
  return (now.contains("scale_factor") || now.contains("add_offset")) &&
         std::ranges::any_of(kUnpackingKeys, [&](const char* key) { return old[key] != now[key]; });
}

void NoteEditOfCells(LogState& state, const Catalog& catalog, const pb::Edit& edit) {
  const ArrayId id{edit.unpublish().array() | edit.publish().array() | edit.take().array() |
                   edit.attach().array() |
                   edit.set_attributes().array()};  // An edit is of one kind.
  const auto before = catalog.Find(id);
  const auto after = state.catalog->Find(id);
  if (!before || !after) return;
  ChangeMarks(state, *before, [&](pb::WriteMarks& marks) {
    if (edit.has_unpublish())
      NoteUnpublished(marks, *before, edit.unpublish().start(), state.version);
    // A late array's withdrawn steps show as fill, so they change with no write.
    const bool shows_others = edit.has_unpublish()
                                  ? edit.unpublish().start() < LengthInSteps(*before)
                                  : before->steps.restarts != after->steps.restarts;
    // Files that are attached within the old shape take the place of fill.
    const bool covers_fill =
        edit.has_attach() && after->source && !before->AwaitsSource() &&
        after->source->stop() > (before->source ? before->source->stop() : 0) &&
        edit.attach().start() < before->spec.shape[after->source->axis()];
    if ((before->steps.late && shows_others) || covers_fill) ChangeEveryCell(marks, state.version);
    if (edit.has_set_attributes() && UnpacksOtherwise(*before, *after)) {
      marks.set_changed_at(Raw(state.version));
      if (!marks.complete().empty() || !before->published.runs().empty())
        ChangeEveryCell(marks, state.version);
    }
    if (edit.has_attach()) Complete(marks, 0, LengthInSteps(*after));
  });
}

}  // namespace

pb::WriteMarks WriteMarksOf(const WriteMarksById& all, const ArrayEntry& array) {
  if (const pb::WriteMarks* found = all.Get(array.id())) return *found;
  pb::WriteMarks marks;
  marks.set_array(Raw(array.id()));
  const std::int64_t length = LengthInSteps(array);
  Complete(marks, 0, array.source ? length : array.settled_steps.value_or(length));
  return marks;
}

RangeSet CompleteSteps(const pb::WriteMarks& marks) {
  RangeSet complete;
  for (int i = 1; i < marks.complete_size(); i += 2)
    complete.Add(marks.complete(i - 1), marks.complete(i));
  return complete;
}

void NoteChangedCells(LogState& state, const Catalog& before, const pb::Change& change,
                      const CommittedWrite& write) {
  if (state.level < Level::kRelease05) return;
  // First, since a commit's own parts must not complete the steps that its later parts write.
  for (const CommittedWrite::Part& part : write.parts) {
    const auto array = before.Find(part.array->id());
    if (!array || part.box.cell_count() == 0) continue;
    ChangeMarks(state, *array, [&](pb::WriteMarks& marks) {
      NoteOverwrite(marks, *array, part.box, state.version);
    });
  }
  for (const CommittedWrite::Part& part : write.parts) {
    auto array = before.Find(part.array->id());
    if (!array) array = state.catalog->Find(part.array->id());  // This change has made it.
    if (!array || part.box.cell_count() == 0) continue;
    ChangeMarks(state, *array,
                [&](pb::WriteMarks& marks) { CountCells(marks, *part.array, part.box); });
  }
  for (const pb::Edit& edit : change.edits()) NoteEditOfCells(state, before, edit);
}

void NoteGivenUpCells(LogState& state, const pb::Losses& losses) {
  if (losses.action() != pb::Losses::GIVE_UP) return;
  for (const pb::LostPiece& piece : losses.pieces()) {
    if (const auto array = state.catalog->Find(ArrayId{piece.array()})) {
      ChangeMarks(state, *array,
                  [&](pb::WriteMarks& marks) { ChangeEveryCell(marks, state.version); });
    }
  }
}

void ForgetMarksOfDeletedArrays(LogState& state) {
  for (const WriteMarksById all = state.write_marks; const auto& [id, marks] : all) {
    if (!state.catalog->Find(id)) state.write_marks.Erase(id);
  }
}

}  // namespace upwell
