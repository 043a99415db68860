// A serving member's duties to readers, near or far: freshness, loads, and telling the policy.
#pragma once

#include "node/common/pacer.h"
#include "node/image/images.h"
#include "node/read/read_admission.h"
#include "node/replica/second_clock.h"
#include "placement/load_watch.h"
#include "rpc/call.h"
#include "rpc/reply.h"
#include "tiers/memory/prefetcher.h"
#include "wire/methods.h"
#include "wire/peer_methods.h"

namespace upwell {

class ImageService {
 public:
  // How many chunks one request loads side by side.
  static constexpr std::size_t kLoadsAtOnce = 128;

  ImageService(const LogView& log, Barriers& barriers, SecondClock& clock, TierManager& tiers,
               PieceStore& pieces, Images& images, Prefetcher& prefetcher, ReadAdmission& admission)
      : log_(log),
        barriers_(barriers),
        clock_(clock),
        tiers_(tiers),
        pieces_(pieces),
        images_(images),
        prefetcher_(prefetcher),
        admission_(admission) {}

  // Whether this node's state of the chunk is fresh without a barrier, if it serves the chunk.
  bool HasFastPath(const ChunkKey& chunk) const;
  Status CheckServing(const Layout& layout, const ChunkKey& chunk) const;

  // `Images::Load` for a waiting reader, with failures that a client can act on.
  Task<Result<Images::Loaded>> Load(const Images::LayoutPtr& layout, const ChunkKey& chunk,
                                    Moment moment,
                                    std::optional<MemoryUse> use = MemoryUse::kLoads);

  // Tells the policy of a read, once its answer is on its way.
  void Learn(Images::LayoutPtr layout, std::vector<ChunkKey> chunks, ReaderId reader,
             std::string hint);

  // Counts a client's request for a chunk that this node serves.
  LoadWatch::Crowd NoteLoad(const Layout& layout, const ChunkKey& chunk, ReaderId reader);

  Answered<HintMethod> Hint(const pb::HintRequest& request);
  Answered<FetchImagesMethod> FetchImages(const pb::FetchImagesRequest& request, const Call& call);

 private:
  Task<> LearnSoon(Images::LayoutPtr layout, std::vector<ChunkKey> chunks, ReaderId reader,
                   std::string hint);

  const LogView& log_;
  Barriers& barriers_;
  SecondClock& clock_;
  TierManager& tiers_;
  PieceStore& pieces_;
  Images& images_;
  Prefetcher& prefetcher_;
  ReadAdmission& admission_;
  LoadWatch loads_;
  Pacer load_pacer_;
  Scope learning_;
};

}  // namespace upwell
