#include "node/writeback/cache_upkeep.h"

namespace upwell {

Task<> TidyCaches(const LogView& log, const NodeOptions& options, TierManager& tiers) {
  std::map<ShardId, Version> preloaded;
  for (Version freed{};; co_await Sleep(options.upkeep_period / 2)) {
    if (std::exchange(freed, log.state().last_freed) != freed) {
      const auto unseen = [&log](const ChunkKey& chunk) {
        return !log.state().catalog->FindReadable(chunk);
      };
      tiers.memory().DropIf(unseen);
      co_await tiers.disk().DropIf(unseen);
    }
    for (const ShardId shard : log.SeatedShards()) {
      if (!log.Owns(shard) || preloaded[shard] == log.state().shard(shard).revision) continue;
      const ShardRoot root = log.RootOf(shard);
      if ((co_await tiers.index().Preload(root)).ok()) preloaded[shard] = root.revision;
    }
  }
}

}  // namespace upwell
