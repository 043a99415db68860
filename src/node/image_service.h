// A serving member's duties to readers, near or far: freshness, loads, and telling the policy.
#pragma once

#include "node/images.h"
#include "tiers/prefetcher.h"
#include "wire/methods.h"

namespace upwell {

class ImageService {
 public:
  // How many chunks one request loads side by side.
  static constexpr std::size_t kLoadsAtOnce = 128;

  ImageService(NodeContext& node, Follower& follower, TierManager& tiers, PieceStore& pieces,
               Images& images, Prefetcher& prefetcher)
      : node_(node),
        follower_(follower),
        tiers_(tiers),
        pieces_(pieces),
        images_(images),
        prefetcher_(prefetcher) {}

  // Whether this node's state of the chunk is fresh without a barrier, if it serves the chunk.
  bool IsSettled(const ChunkKey& chunk) const;
  Status CheckServing(const Layout& layout, const ChunkKey& chunk) const;

  // `Images::Load` for a waiting reader, with failures that a client can act on.
  Task<Result<Images::Loaded>> Load(const Images::LayoutPtr& layout, const ChunkKey& chunk,
                                    Moment moment);

  // Tells the policy of a read, once its answer is on its way.
  void Learn(Images::LayoutPtr layout, std::vector<ChunkKey> chunks, ReaderId reader,
             std::string hint);

  Answered<HintMethod> Hint(const pb::HintRequest& request);
  Answered<FetchImagesMethod> FetchImages(const pb::FetchImagesRequest& request);

 private:
  Task<> LearnSoon(Images::LayoutPtr layout, std::vector<ChunkKey> chunks, ReaderId reader,
                   std::string hint);

  NodeContext& node_;
  Follower& follower_;
  TierManager& tiers_;
  PieceStore& pieces_;
  Images& images_;
  Prefetcher& prefetcher_;
  Scope learning_;
};

}  // namespace upwell
