#include "node/committer/rank_steps.h"

#include <algorithm>

#include "base/status.h"
#include "grid/cuts.h"
#include "grid/spec.h"
#include "log/datasets/step_rules.h"
#include "log/datasets/ticket_rules.h"
#include "log/state/encoding.h"

namespace upwell {
namespace {

// The log judges the boxes that are malformed, or of no array.
template <typename Check>
Status CheckRanksBoxes(const Catalog& catalog, const pb::Change& change, const Check& check) {
  for (const pb::Part& part : change.parts()) {
    const auto array = catalog.Find(ArrayId{part.array()});
    if (!array || (array->steps.withdrawals.empty() && array->steps.turns.empty())) continue;
    if (const auto box = DecodeBox(part.box()); box.ok() && CheckBox(*box, array->spec.shape).ok())
      UPWELL_TRY(check(*array, *box));
  }
  return {};
}

template <typename Check>
Status CheckBoxesOfRestartedArrays(const Catalog& catalog, const pb::Change& change,
                                   const Check& check) {
  for (const pb::Change& own : change.prepared()) UPWELL_TRY(CheckRanksBoxes(catalog, own, check));
  return CheckRanksBoxes(catalog, change, check);
}

}  // namespace

Status CheckStepsAreKept(const Catalog& catalog, const pb::Change& part) {
  return CheckBoxesOfRestartedArrays(catalog, part, [](const ArrayEntry& array, const Box& box) {
    const Status admitted = AdmitsWrite(array, box);
    return admitted.code() == Code::kDropped ? admitted : Status();
  });
}

Status CheckStepsAreNotRedone(const Catalog& catalog, const pb::Change& whole, Version since) {
  return CheckBoxesOfRestartedArrays(catalog, whole, [&](const ArrayEntry& array, const Box& box) {
    const Range& steps = box[array.layout->order_dim];
    const RangeSet blank = array.steps.unwritten | array.dropped;
    const RangeSet redone = array.published | (RangeSet(0, steps.stop) - blank -
                                               (WithdrawnSteps(array) - array.steps.rewritten));
    const auto is_redone = [&](const auto& withdrawal) {
      const auto& [from, version] = withdrawal;
      return version > since && from < steps.stop && redone.Touches(Clip(steps, from, steps.stop));
    };
    if (std::ranges::none_of(array.steps.withdrawals, is_redone) &&
        !IsRedoneAcross(catalog, catalog.Find(array.id()), box, since)) {
      return Status();
    }
    return Error(Code::kInvalidArgument,
                 "'{}' has restarted, and written a step again that waiting ranks would overwrite, "
                 "so nothing was committed",
                 array.spec.name);
  });
}

}  // namespace upwell
