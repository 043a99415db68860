#include "log/apply/disturbance.h"

#include "base/sabotage.h"
#include "log/apply/edits.h"
#include "log/apply/machine.h"
#include "log/datasets/relabelling.h"
#include "log/datasets/rerun_marks.h"
#include "log/state/breadth.h"
#include "log/state/catalog_rules.h"
#include "log/state/encoding.h"
#include "log/state/prepared.h"

namespace upwell {
namespace {

constexpr std::size_t kMostArrays = 4096;  // More count as every array.
constexpr std::size_t kMostApart = 64;     // Further sketches join one that their array has.

enum class Reach : std::uint8_t {
  kArrays,  // Any harm shows in the boxes that it writes, or in the entries of the arrays.
  kEverything,
};

// These two have no default, so that a new kind does not compile until it is listed.
Reach ReachOf(const pb::Edit& edit) {
  using enum pb::Edit::KindCase;
  switch (edit.kind_case()) {
    case kCreateArray:
    case kCreateGroup:
    case kRemove:
    case kRename:
    case kSetAttributes:
    case kResize:
    case kDrop:
    case kPublish:
    case kUnpublish:
    case kRetain:
    case kTake:
    case kDeclare:
    case kClearCells:
    case kAttach:
    case kHistory:  // A revert changes the breadth of each array that it changes.
    case kExpectShape:
    case kWatch:
    case kExpectUnwritten:
    case kNoteServed:
    case kAddUser:
    case kResumeUser:
    // A snapshot's cells never change.
    case kTakeSnapshot:
    case kReleaseSnapshot:
    case kReleaseSnapshotByName:
    // A read learns what a second layout covers by a barrier.
    case kAddLayout:
    case kRemoveLayout:
    case kClaimSteps:
    case kEndClaim:
    case KIND_NOT_SET:
      return Reach::kArrays;
    case kRevokeUser:
      return Sabotaged("revoke-without-note") ? Reach::kArrays : Reach::kEverything;
  }
  return Reach::kEverything;
}

Reach ReachOf(const pb::Record& record) {
  using enum pb::Record::KindCase;
  switch (record.kind_case()) {
    case kChange:
      for (const pb::Edit& edit : record.change().edits()) {
        if (ReachOf(edit) == Reach::kEverything) return Reach::kEverything;
      }
      return Reach::kArrays;
    case kLosses:
      return record.losses().action() == pb::Losses::NOTE ? Reach::kArrays : Reach::kEverything;
    case kPanel:
      return Sabotaged("reseat-without-note") ? Reach::kArrays : Reach::kEverything;
    case kFound:
    case kRegisterMember:
    case kLead:
    case kMove:
    case kExpel:
    case kGone:
    case kHomes:
    case kDrain:
    case kQuarantine:
    case kKernelRuns:
    case kNotaryEnded:
    case kDismiss:
    case kHorizon:
    case kWriteHorizon:
    case kCheckpoint:
    case kArchived:
    case kRecoverable:
    case kPulse:
    case kDamaged:
    case kLeaseLength:
    case kClosed:
    case KIND_NOT_SET:
      return Reach::kArrays;
  }
  return Reach::kEverything;
}

// `after` is null if the array is gone.
StepSpan StepsChanged(const ArrayEntry& before, const ArrayEntry* after) {
  if (after == nullptr || after->spec.name != before.spec.name || after->source != before.source ||
      BreadthOf(*after) != BreadthOf(before) || SettledSteps(*after) < SettledSteps(before)) {
    return StepSpan::Whole();
  }
  StepSpan steps;
  const auto add_missing = [&steps](const RangeSet& wanted, const RangeSet& found) {
    for (const auto& [start, stop] : wanted.runs()) {
      if (!found.Covers(start, stop)) steps.Add({start, stop});
    }
  };
  if (!Sabotaged("drop-without-note")) add_missing(after->dropped, before.dropped);
  add_missing(before.published, after->published);
  return steps;
}

// Trying such an edit would stop the committer for as long as applying it does.
bool MovesLargeGroup(const pb::Change& change, const Catalog& catalog) {
  return std::ranges::any_of(change.edits(), [&catalog](const pb::Edit& edit) {
    return (edit.has_rename() || edit.has_remove()) &&
           std::cmp_greater(
               CountBelow(catalog, edit.has_rename() ? edit.rename().from() : edit.remove()),
               kMostArrays);
  });
}

class Finder {
 public:
  explicit Finder(const LogState& state) : state_(state) {}

  void AddRecord(int place, const pb::Record& record) {
    const bool is_large = MovesLargeGroup(record.change(), *state_.catalog);
    moves_large_group_ = moves_large_group_ || is_large;
    if (is_large || ReachOf(record) == Reach::kEverything)
      Add(place, kEveryArray, Sketch::Of(StepSpan::Whole()));
    const pb::Change& change = record.change();
    if (change.give_up()) return;
    for (const pb::Edit& edit : change.edits()) {
      if (edit.has_clear_cells()) AddPart(place, edit.clear_cells());
    }
    for (const pb::Part& part : change.parts()) AddPart(place, part);
    if (change.prepared_ids().empty()) return;
    const Result<pb::Prepared> prepared = UnpackPrepared(change);
    if (!prepared.ok()) return;  // The log will refuse it.
    for (const pb::Change& entry : prepared->entries()) {
      for (const pb::Part& part : entry.parts()) AddPart(place, part);
    }
  }

  // What an edit frees depends on the records before it, so the batch is tried on a copy.
  void AddEdits(const pb::Batch& batch) {
    if (moves_large_group_) return;
    LogMachine trial({.known_level = Level{batch.format()}});
    trial.Restore(state_);
    std::shared_ptr<const Catalog> before = state_.catalog;
    int place = 0;
    std::ignore = trial.Apply(batch.SerializeAsString(), [&](const AppliedRecord& /*applied*/) {
      const std::shared_ptr<const Catalog>& after = trial.state().catalog;
      before->arrays.ForEachNotIn(after->arrays, [&](ArrayId id, const auto& entry) {
        if (state_.catalog->arrays.contains(id))
          Add(place, id, Sketch::Of(StepsChanged(*entry, after->Find(id).get())));
      });
      before = after;
      ++place;
    });
  }

  // Whether a write changes the entries of other arrays. See relabelling.h and renewal.h.
  bool edits_others() const { return edits_others_; }

  Disturbance Finish() && {
    if (found_.chunks.contains(kEveryArray) || found_.chunks.size() > kMostArrays)
      found_.chunks = {{kEveryArray, Sketch::Of(StepSpan::Whole())}};
    return std::move(found_);
  }

 private:
  // No reader has seen a later state than the one before the batch.
  void AddPart(int place, const pb::Part& part) {
    const auto* array = state_.catalog->arrays.Get(ArrayId{part.array()});
    const Result<Box> box = DecodeBox(part.box());
    if (array == nullptr || !box.ok() || box->rank() != (*array)->layout->rank) return;
    Box known = *box;  // Nobody has checked it yet.
    for (int dim = 0; dim < known.rank(); ++dim) {
      known[dim] = {std::max<std::int64_t>(known[dim].start, 0),
                    std::max<std::int64_t>(known[dim].stop, 0)};
    }
    const Range& steps = known[(*array)->layout->order_dim];
    edits_others_ = edits_others_ || labels_.OverwritesLabel(**array, *box) ||
                    MeetsMarks(**array, known) || (*array)->dropped.Touches(steps);
    Sketch written = Sketch::Of(*(*array)->layout, *box);
    if (Sabotaged("note-new-cells")) Add(place, (*array)->id(), written);
    written.steps.stop = std::min(written.steps.stop, SettledSteps(**array));
    if (!Sabotaged("overwrite-without-note")) Add(place, (*array)->id(), written);
  }

  void Add(int place, ArrayId array, const Sketch& chunks) {
    if (chunks.steps.empty()) return;
    const auto [first, last] = found_.chunks.equal_range(array);
    const auto known = std::find_if(first, last, [&](const auto& one) {
      return one.second.steps == chunks.steps || found_.chunks.size() >= kMostApart;
    });
    (known != last ? known : found_.chunks.emplace(array, Sketch()))->second.Add(chunks);
    found_.records.insert(place);
  }

  const LogState& state_;
  LabelTest labels_{*state_.catalog};
  Disturbance found_;
  bool edits_others_ = false;
  bool moves_large_group_ = false;
};

}  // namespace

Disturbance DisturbanceBy(const pb::Batch& batch, const LogState& state) {
  Finder finder(state);
  bool edits = false;
  for (int place = 0; place < batch.records_size(); ++place) {
    finder.AddRecord(place, batch.records(place));
    edits = edits || EditsCatalog(batch.records(place).change());
  }
  if (edits || finder.edits_others()) finder.AddEdits(batch);
  return std::move(finder).Finish();
}

}  // namespace upwell
