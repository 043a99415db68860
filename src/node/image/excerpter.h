// While memory is short, cuts its images down to the regions that their tiles' readers want.
#pragma once

#include <deque>

#include "node/replica/log_view.h"
#include "node/write/dirty_chunks.h"
#include "tiers/tier_manager.h"

namespace upwell {

// It works beside the reads, on one image at a time. With each image that comes, it also looks at a
// few that came before their regions were known.
class Excerpter {
 public:
  Excerpter(const LogView& log, Runtime& runtime, TierManager& tiers, const DirtyChunks& dirty)
      : log_(log), runtime_(runtime), tiers_(tiers), dirty_(dirty) {}

  void OnKept(const ChunkKey& chunk);

 private:
  Task<> Work();
  Task<> CutDown(ChunkKey chunk);

  const LogView& log_;
  Runtime& runtime_;
  TierManager& tiers_;
  const DirtyChunks& dirty_;
  std::deque<ChunkKey> waiting_;
  ChunkKey looked_through_;
  Scope working_;
};

}  // namespace upwell
