#include "recovery/moment_needs.h"

#include "node/archive/kept_roots.h"
#include "node/archive/recovery_points.h"
#include "recovery/moments.h"
#include "tiers/common/compute.h"

namespace upwell {
namespace {

bool IsUnreadable(Code code) { return code == Code::kDataLoss || code == Code::kIoError; }

}  // namespace

Task<Result<bool>> MomentNeeds::AreMetBy(ShardId shard, ObjectId object, Bytes bytes) {
  const Semaphore::Permit turn = co_await turn_.Acquire();
  if (!shards_.contains(shard)) {
    UPWELL_CO_LET(found, co_await Find(shard));
    shards_.emplace(shard, std::move(found));
  }
  const Needs& needs = shards_.at(shard);
  if (std::ranges::any_of(needs.holds, [object](Revisions hold) { return hold.Covers(object); }))
    co_return false;
  if (!needs.blocks.contains(object)) co_return true;
  auto check = [bytes, blocks = needs.blocks.at(object)] { return HoldsBlocks(bytes, blocks); };
  co_return co_await Compute(pages_.runtime(), SizeOf(bytes), std::move(check));
}

Task<Result<MomentNeeds::Needs>> MomentNeeds::Find(ShardId shard) {
  UPWELL_CO_LET(moments, co_await ListPointsAndStamps(pages_.archive()));
  Needs needs;
  for (const Version taken_at : moments) {
    const Revisions all{Version{}, Version{Raw(LightenedRevision(taken_at)) + 1}};
    const Result<LogState> point = co_await ReadRecoveryPoint(pages_.archive(), taken_at);
    if (IsUnreadable(point.code())) {
      needs.holds.push_back(all);
      continue;
    }
    UPWELL_CO_TRY(point);
    const ShardRoot root = RootsToKeep(*point).at(Raw(shard));
    const Result<Inventory> inventory = co_await TakeInventory(pages_, root);
    if (IsUnreadable(inventory.code())) {
      needs.holds.push_back(all);
      continue;
    }
    UPWELL_CO_TRY(inventory);
    for (const auto& [object, blocks] : *inventory)
      std::ranges::copy(blocks, std::back_inserter(needs.blocks[object]));
    std::ranges::copy(root.holds, std::back_inserter(needs.holds));
    UPWELL_CO_LET(pointer, DecodePointer(root.pointer));
    for (const Doubt& doubt : pointer.doubts) needs.holds.push_back({Version{}, doubt.revision});
  }
  co_return needs;
}

}  // namespace upwell
