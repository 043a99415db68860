// A serving member's duties to readers, near or far: loads, and telling the policy.
#pragma once

#include "node/common/pacer.h"
#include "node/image/images.h"
#include "node/read/read_admission.h"
#include "rpc/call.h"
#include "rpc/reply.h"
#include "tiers/memory/prefetcher.h"
#include "wire/methods.h"

namespace upwell {

class ImageService {
 public:
  // How many chunks one request loads side by side.
  static constexpr std::size_t kLoadsAtOnce = 128;

  ImageService(const LogView& log, TierManager& tiers, Images& images, Prefetcher& prefetcher)
      : log_(log), tiers_(tiers), images_(images), prefetcher_(prefetcher) {}

  Status CheckServing(const Layout& layout, const ChunkKey& chunk) const;

  // `Images::Load` for a waiting reader, with failures that a client can act on.
  Task<Result<Images::Loaded>> Load(const Images::LayoutPtr& layout, const ChunkKey& chunk,
                                    Moment moment,
                                    std::optional<MemoryUse> use = MemoryUse::kLoads);

  // Tells the policy of a read, once its answer is on its way.
  void Learn(Images::LayoutPtr layout, std::vector<ChunkKey> chunks, ReaderId reader,
             std::string hint);
  void LearnRegions(const ReadPlan& plan);
  bool CanSkipLearning(ReaderId reader) const { return prefetcher_.CanSkip(reader); }

  Answered<HintMethod> Hint(const pb::HintRequest& request);

 private:
  Task<> LearnSoon(Images::LayoutPtr layout, std::vector<ChunkKey> chunks, ReaderId reader,
                   std::string hint);

  const LogView& log_;
  TierManager& tiers_;
  Images& images_;
  Prefetcher& prefetcher_;
  Pacer load_pacer_;
  Scope learning_;
};

}  // namespace upwell
