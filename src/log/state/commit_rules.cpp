#include "log/state/commit_rules.h"

#include <algorithm>

#include "base/limits.h"
#include "base/sabotage.h"
#include "base/status.h"
#include "grid/cuts.h"
#include "log/state/breadth.h"
#include "log/state/catalog_rules.h"
#include "log/state/encoding.h"
#include "log/state/layout_rules.h"
#include "log/state/prepared.h"

namespace upwell {
namespace {

// An expelled member of 0.4.0 may still hold a lease, but that covers only settled steps.
bool IsExcused(const LogState& state, const Seat& seat, const pb::Change& change) {
  const auto may_be_leased = [&](const pb::Part& part) {
    const auto array = state.catalog->Find(ArrayId{part.array()});
    return array && (*DecodeBox(part.box()))[array->layout->order_dim].start < SettledSteps(*array);
  };
  return state.IsLeftBehind(seat.member) && std::ranges::none_of(change.parts(), may_be_leased);
}

Status CheckAcks(const LogState& state, const std::vector<ShardId>& shards,
                 const pb::Change& change) {
  if (change.ack_shards_size() != change.ack_members_size()) {
    return {Code::kInvalidArgument, "malformed acknowledgements"};
  }
  absl::InlinedVector<std::pair<ShardId, MemberId>, 32> acks;
  for (int i = 0; i < change.ack_shards_size(); ++i) {
    acks.emplace_back(ShardId{change.ack_shards(i)}, MemberId{change.ack_members(i)});
  }
  if (!std::ranges::is_sorted(acks)) std::ranges::sort(acks);
  for (const ShardId shard : shards) {
    // Only a node's newest member can be other than leaving, so these are on different nodes.
    int copies = 0;
    for (const Seat& seat : state.shard(shard).write_set) {
      const bool acked = seat.since <= Version{change.acks_checked_at()} ||
                         std::ranges::binary_search(acks, std::pair(shard, seat.member)) ||
                         IsExcused(state, seat, change);
      if (!acked && !Sabotaged("commit-without-all-acks") && !Sabotaged("acknowledge-one-copy")) {
        return Error(Code::kOutdated, "node {} has not acknowledged shard {}", Raw(seat.node),
                     Raw(shard));
      }
      copies += seat.role != pb::ROLE_LEAVING ? 1 : 0;
    }
    if (copies < 2) return Error(Code::kOutdated, "shard {} has fewer than two nodes", Raw(shard));
    if (state.LacksSecondMachine(state.shard(shard)))
      return Error(Code::kOutdated, "shard {} has nodes on only one machine", Raw(shard));
  }
  return {};
}

void SortDistinct(std::vector<ShardId>& shards) {
  std::ranges::sort(shards);
  shards.erase(std::unique(shards.begin(), shards.end()), shards.end());
}

}  // namespace

Status TooManyChunks(std::int64_t limit) {
  return Error(Code::kLimitExceeded, "a write may touch at most {} chunks; split it", limit);
}

Result<const CommittedWrite*> WriteChecker::Check(const LogState& state, const Catalog& catalog,
                                                  const pb::Change& change) {
  UPWELL_LET(rights, Rights::OfAuthor(state.users, change));
  write_.version = state.version;
  began_ = Version{change.began()};
  is_revert_ = state.level >= Level::kRelease07 &&
               std::ranges::any_of(change.edits(), [](const pb::Edit& edit) {
                 return edit.history().has_revert();
               });
  admits_dropped_ = state.level >= Level::kRelease07;
  write_.parts.clear();
  write_.shards.clear();
  write_.reads.clear();
  watched_.clear();
  compared_.clear();
  rounded_ = {};
  chunks_ = 0;
  UPWELL_TRY(AddClearing(catalog, change));
  if (!change.prepared_ids().empty()) {
    UPWELL_LET(prepared, UnpackPrepared(change));
    for (const pb::Change& entry : prepared.entries()) {
      UPWELL_TRY(Add(state, catalog, rights, entry, /*is_ticket=*/true));
    }
  }
  UPWELL_TRY(Add(state, catalog, rights, change, /*is_ticket=*/false));
  SortDistinct(write_.shards);
  return &write_;
}

std::shared_ptr<const Geometry> WriteChecker::GeometryOf(const ArrayEntry& array) {
  const Geometry geometry = array.geometry();
  auto& recent = geometries_[Raw(array.id()) % geometries_.size()];
  if (!recent || recent->layout != geometry.layout || recent->shape != geometry.shape ||
      recent->source != geometry.source) {
    recent = std::make_shared<const Geometry>(geometry);
  }
  return recent;
}

// They need no acknowledgements, and the edits have checked the author's rights.
Status WriteChecker::AddClearing(const Catalog& catalog, const pb::Change& change) {
  std::int64_t chunks = 0;
  for (const pb::Edit& edit : change.edits()) {
    if (!edit.has_clear_cells()) continue;
    const auto array = catalog.Find(ArrayId{edit.clear_cells().array()});
    if (!array) return NoSuchArray(ArrayId{edit.clear_cells().array()});
    UPWELL_LET(box, DecodeBox(edit.clear_cells().box()));
    UPWELL_TRY(array->Admits(box, admits_dropped_));
    const Cuts cuts(*array->layout, box);
    if (cuts.size() > kMaxChunksPerCommit - chunks) return TooManyChunks(kMaxChunksPerCommit);
    chunks += cuts.size();
    cuts.AppendShards(write_.shards);
    const auto number = static_cast<std::uint32_t>(write_.parts.size());
    write_.parts.push_back({GeometryOf(*array), box, kClearingId, number});
  }
  return {};
}

Status WriteChecker::Add(const LogState& state, const Catalog& catalog, const Rights& rights,
                         const pb::Change& staged, bool is_ticket) {
  staged_shards_.clear();
  const std::int64_t earlier_chunks = chunks_;
  const std::int64_t most_chunks =
      state.level >= Level::kRelease04 ? kMaxChunksPerCommit : kMaxChunksPerWrite;
  std::uint32_t number = 0;
  for (const pb::Part& part : staged.parts()) {
    const auto array = catalog.Find(ArrayId{part.array()});
    if (!array) return NoSuchArray(ArrayId{part.array()});
    UPWELL_TRY(rights.CheckWriteFound(array->spec.name));
    UPWELL_LET(box, DecodeBox(part.box()));
    UPWELL_TRY(array->Admits(box, admits_dropped_));
    UPWELL_TRY(rounded_.Check(state.level, *array, part));
    if (!is_revert_ &&
        (number == 0 || staged.parts(static_cast<int>(number) - 1).array() != part.array())) {
      UPWELL_TRY(RoundedWriteChecker::CheckSparesLimits(state.level, *array, part));
      if (is_ticket) UPWELL_TRY(RoundedWriteChecker::CheckTicket(began_, *array, part));
    }
    if (array->original != ArrayId{})
      UPWELL_TRY(CheckClaimed(catalog, *array, box, staged.claim_key()));
    const Cuts cuts(*array->layout, box);
    if (cuts.size() > kMaxChunksPerWrite - (chunks_ - earlier_chunks))
      return TooManyChunks(kMaxChunksPerWrite);
    if (cuts.size() > most_chunks - chunks_) return TooManyChunks(most_chunks);
    chunks_ += cuts.size();
    cuts.AppendShards(staged_shards_);
    if (array->watch_key != 0 && std::ranges::count(watched_, array->id()) == 0) {
      watched_.push_back(array->id());
    }
    if (part.has_compared_at() && state.level >= Level::kRelease07 && !is_revert_ &&
        Version{part.compared_at()} == array->generation()) {
      const auto differing = part.differing().empty() ? Box() : DecodeBox(part.differing());
      if (differing.ok() && (differing->rank() == 0 || array->Admits(*differing).ok()))
        compared_.emplace(write_.parts.size(), *differing);
    }
    for (const pb::CellsRead& read : part.reads()) write_.reads.emplace_back(array->id(), read);
    write_.parts.push_back({GeometryOf(*array), box, IdOf(staged), number++});
  }
  SortDistinct(staged_shards_);
  write_.shards.insert(write_.shards.end(), staged_shards_.begin(), staged_shards_.end());
  return CheckAcks(state, staged_shards_, staged);
}

}  // namespace upwell
