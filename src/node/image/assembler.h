// Follows a recipe: fetches its base and its pieces, and lays them over each other.
#pragma once

#include "node/image/recipe.h"
#include "node/write/peer_pieces.h"
#include "tiers/source_tier.h"

namespace upwell {

// It is given no view of the log, so it cannot mix what was true before a wait with what is after.
class Assembler {
 public:
  struct Built {
    TierManager::Loaded loaded;
    Version newest_until{};  // No commit after the image's own touches the chunk up to here.
  };

  enum class Unpacking { kNow, kLater };  // Later is by `Decompress`.

  Assembler(Runtime& runtime, TierManager& tiers, SourceTier& sources, PieceStore& pieces,
            PeerPieces& peers, Counters& counters);

  Task<Result<Built>> Build(const Recipe& recipe);

  // The form in which memory keeps an image.
  Task<ChunkCells> WithoutLand(ChunkCells cells, std::int64_t cell_bytes);

  // Requires a recipe whose base is in a root.
  Task<Result<Recipe::Base>> FindBase(const Recipe& recipe);

  // The cells of some of the recipe's pieces, from this node or its peers. Fails with kDataLoss if
  // no node has one of them.
  Task<Result<std::vector<PeerPieces::Wanted>>> Gather(const Recipe& recipe,
                                                       std::span<const DirtyPiece> pieces,
                                                       Unpacking unpacking = Unpacking::kNow);
  Task<Result<std::vector<PeerPieces::Wanted>>> Gather(ShardId shard,
                                                       std::vector<PeerPieces::Wanted> wanted);

  SourceTier& sources() { return sources_; }

 private:
  Task<Status> Overlay(const Recipe& recipe, TierManager::Loaded& loaded);

  Runtime& runtime_;
  TierManager& tiers_;
  SourceTier& sources_;
  PieceStore& pieces_;
  PeerPieces& peers_;
  std::int64_t& loaded_bytes_;
  std::int64_t& disk_read_bytes_;
};

}  // namespace upwell
