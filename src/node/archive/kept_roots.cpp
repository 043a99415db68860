#include "node/archive/kept_roots.h"

#include <set>

namespace upwell {

std::vector<ShardRoot> RootsToKeep(const LogState& state) {
  std::vector<ShardRoot> roots;
  roots.reserve(state.shards.size());
  for (const ShardEntry& shard : state.shards)
    roots.push_back({static_cast<ShardId>(roots.size()), shard.revision, shard.root});
  std::set<std::pair<ShardId, Version>> held;
  std::set<ShardId> baseless;
  for (const auto& [key, piece] : state.lost) {
    if (!piece->is_image() || key.version == Version{}) continue;
    if (const std::optional<ObjectId> base = ParseObjectName(piece->shard, piece->object)) {
      held.emplace(piece->shard, base->revision);
    } else {
      baseless.insert(piece->shard);
    }
  }
  for (const auto& [shard, revision] : held)
    roots.at(Raw(shard)).holds.push_back(HoldOn({revision}));
  // A doubt holds all that such a base may be in. Once that is settled, only the remnant says where
  // its base is, until it is mended.
  for (const ShardId shard : baseless) {
    ShardRoot& root = roots.at(Raw(shard));
    const Result<RootPointer> pointer = DecodePointer(root.pointer);
    if (!pointer.ok() || pointer->doubts.empty()) root.holds.push_back({Version{}, root.revision});
  }
  return roots;
}

// A collector of 0.7.0 does not look at the list, and a second note of one image changes nothing.
bool HoldsOnceNoted(const LogState& state, const LostPiece& base) {
  const auto* listed = state.lost.Get(base.key);
  return state.level >= Level::kRelease08 &&
         (listed == nullptr || (*listed)->object == base.object);
}

}  // namespace upwell
