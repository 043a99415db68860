#include "node/writeback/cache_upkeep.h"

namespace upwell {
namespace {

// Also without a new root, since a cache that shrinks may have dropped pages.
constexpr Duration kCopiesPeriod = 30s;

}  // namespace

Task<> TidyCaches(const LogView& log, const NodeOptions& options, TierManager& tiers) {
  std::map<ShardId, Version> preloaded;
  std::map<ShardId, std::pair<Version, MonotonicTime>> tidied;
  for (Version freed{};; co_await Sleep(options.upkeep_period / 2)) {
    if (std::exchange(freed, log.state().last_freed) != freed) {
      const auto unseen = [&log](const ChunkKey& chunk) {
        return !PageCopies::IsPage(chunk) && !log.state().catalog->FindReadable(chunk);
      };
      tiers.memory().DropIf(unseen);
      co_await tiers.disk().DropIf(unseen);
    }
    for (const ShardId shard : log.SeatedShards()) {
      if (!log.Owns(shard) || preloaded[shard] == log.state().shard(shard).revision) continue;
      const ShardRoot root = log.RootOf(shard);
      if ((co_await tiers.index().Preload(root)).ok()) preloaded[shard] = root.revision;
    }
    for (const ShardId shard : log.SeatedShards()) {
      const auto [revision, until] = tidied[shard];
      if (revision == log.state().shard(shard).revision && Now() < until) continue;
      const ShardRoot root = log.RootOf(shard);
      // A second node may have yet to mirror the upper pages.
      const bool done = (co_await tiers.index().TidyCopies(root)).ok();
      tidied[shard] = {root.revision, Now() + (done ? kCopiesPeriod : 2 * options.upkeep_period)};
    }
  }
}

}  // namespace upwell
