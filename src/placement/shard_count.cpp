#include "placement/shard_count.h"

#include <algorithm>
#include <span>

namespace upwell {
namespace {

constexpr std::size_t kExcessFactor = 4;

}  // namespace

std::size_t ShardsWanted(const LogState& state, std::size_t nodes) {
  const std::size_t founders = std::max<std::size_t>(state.found.founders(), kFewestCopies);
  const std::size_t founded = state.found.shard_count();
  // With seven shards for each node, one more is a seventh more than its share.
  const std::size_t least = nodes * std::min(founded, kShardsPerNode * founders) *
                            (kShardsPerNode - 1) / (kShardsPerNode * founders);
  std::size_t wanted = founded;
  while (wanted < least && 2 * wanted <= kMaxShards) wanted *= 2;
  const auto in_use = static_cast<std::size_t>(state.ShardsInUse());
  return wanted <= in_use && in_use < kExcessFactor * wanted ? in_use : wanted;
}

std::optional<pb::Record> PlanShardCount(const LogState& state, std::size_t nodes) {
  if (state.level < Level::kRelease07) return std::nullopt;
  const std::size_t wanted = ShardsWanted(state, nodes);
  const auto in_use = static_cast<std::size_t>(state.ShardsInUse());
  pb::Record record;
  if (wanted > state.shards.size()) {
    record.set_add_shards(wanted);
    return record;
  }
  const auto takes_writes = [](const ShardEntry& shard) {
    return std::cmp_greater_equal(shard.ServingCount(), kFewestCopies);
  };
  const auto new_shards = std::span(state.shards).first(wanted).subspan(std::min(in_use, wanted));
  if (wanted == in_use || !std::ranges::all_of(new_shards, takes_writes)) return std::nullopt;
  record.set_use_shards(wanted);
  return record;
}

}  // namespace upwell
