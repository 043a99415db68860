#include "node/replica/log_view.h"

namespace upwell {

std::vector<ShardId> LogView::AllShards() const {
  std::vector<ShardId> shards(state().shards.size());
  for (std::uint32_t id = 0; id < shards.size(); ++id) shards[id] = ShardId{id};
  return shards;
}

std::vector<ShardId> LogView::SeatedShards() const {
  const std::pair key(state().map_version, self_);
  if (std::exchange(seated_known_for_, key) != key) {
    seated_ = AllShards();
    std::erase_if(seated_, [this](ShardId shard) { return SeatIn(shard) == nullptr; });
  }
  return seated_;
}

Task<bool> LogView::WaitApplied(Version version, MonotonicTime deadline) const {
  while (state().version < version) {
    if (!co_await NextBatch(deadline)) co_return false;
  }
  co_return true;
}

}  // namespace upwell
