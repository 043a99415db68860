#include "node/replica/log_view.h"

namespace upwell {

std::vector<ShardId> LogView::AllShards() const {
  std::vector<ShardId> shards(state().shards.size());
  for (std::uint32_t id = 0; id < shards.size(); ++id) shards[id] = ShardId{id};
  return shards;
}

Task<bool> LogView::WaitApplied(Version version, MonotonicTime deadline) const {
  while (state().version < version) {
    if (!co_await NextBatch(deadline)) co_return false;
  }
  co_return true;
}

}  // namespace upwell
