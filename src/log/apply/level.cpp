#include "log/apply/level.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "base/status.h"
#include "log/apply/membership.h"
#include "log/datasets/attempt_conversion.h"
#include "log/datasets/level4/conversion.h"
#include "log/state/layout_rules.h"
#include "log/state/node_units.h"
#include "log/state/references.h"
#include "log/state/rounding_rules.h"
#include "log/state/state.h"
#include "log/state/written_regions.h"

namespace upwell {
namespace {

struct LastKinds {
  int record;
  int edit;
};

// The highest field numbers of each level but the newest, which has all the higher ones.
constexpr std::array kLastKinds{LastKinds{pb::Record::kRecoverable, pb::Edit::kExpectShape},
                                LastKinds{pb::Record::kPulse, pb::Edit::kAttach},
                                LastKinds{pb::Record::kDamaged, pb::Attach::kRenewsFieldNumber},
                                LastKinds{pb::Record::kWriteHorizon, pb::Edit::kTake},
                                LastKinds{pb::Record::kDismiss, pb::Edit::kHistory},
                                LastKinds{pb::Record::kDismiss, pb::Edit::kHistory},
                                LastKinds{pb::Record::kDismiss, pb::Edit::kHistory}};
static_assert(kLastKinds.size() + 1 == Raw(kNewestLevel), "add a row for the level before");

Status CheckKind(int kind, int LastKinds::* last, Level level) {
  if (level >= kNewestLevel || kind <= kLastKinds.at(Raw(level) - 1).*last) return {};
  return Error(Code::kInvalidArgument,
               "the cluster is still at level {}, which lacks this; upgrade all of its nodes",
               Raw(level));
}

}  // namespace

Level NextLevel(const LogState& state) {
  if (!state.founded()) return kOldestAppendedLevel;
  const Level least = std::max(state.level, kOldestAppendedLevel);
  // A founder that has yet to register may be older. Once there are homes, none is waited for.
  const bool has_homes = state.shards.front().home_owner != NodeId{};
  if (!has_homes && state.nodes.size() < state.found.founders()) return least;
  std::optional<Level> known_to_all;
  for (const auto& [id, node] : state.nodes) {
    const Level known{node.registration.level()};
    if (!node.drained) known_to_all = std::min(known_to_all.value_or(known), known);
  }
  return std::max(least, known_to_all.value_or(least));
}

void RaiseLevel(LogState& state, Level level) {
  const Level old = std::exchange(state.level, level);
  if (old < Level::kRelease04 && level >= Level::kRelease04) {
    for (const auto& [id, node] : state.nodes) SkipArrayIds(state, node.registration);
    GiveGroupsIds(state);
    UncoverAllAttached(state);
  }
  if (old < Level::kRelease05 && level >= Level::kRelease05) level4::ConvertCatalog(state);
  if (old < Level::kRelease06 && level >= Level::kRelease06) StopRoundingExactArrays(state);
  if (old < Level::kRelease07 && level >= Level::kRelease07) FindUnits(state);
  if (old < Level::kRelease08 && level >= Level::kRelease08) ForgetFillings(state.history);
  if (old < Level::kRelease07 && level >= Level::kRelease08) MarkWithdrawnSteps(state);
}

Status CheckKindExists(const pb::Record& record, Level level) {
  return CheckKind(record.kind_case(), &LastKinds::record, level);
}

Status CheckKindExists(const pb::Edit& edit, Level level) {
  const int kind =
      edit.attach().renews() ? int{pb::Attach::kRenewsFieldNumber} : int{edit.kind_case()};
  return CheckKind(kind, &LastKinds::edit, level);
}

}  // namespace upwell
