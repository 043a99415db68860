// Tells operators what is in a node's tiers, fills them ahead of a job, and empties them.
#pragma once

#include "node/image/images.h"
#include "node/operator/inspect_methods.h"
#include "node/replica/log_view.h"
#include "node/writeback/scrubber.h"
#include "rpc/reply.h"
#include "wire/methods.h"

namespace upwell {

class Inspector {
 public:
  Inspector(const LogView& log, TierManager& tiers, Images& images, Scrubber& scrubber)
      : log_(log), tiers_(tiers), images_(images), scrubber_(scrubber) {}

  Answered<SurveyMethod> Survey(const pb::SurveyRequest& request);
  Answered<WarmMethod> Warm(const pb::WarmRequest& request);
  Answered<EvictMethod> Evict(const pb::EvictRequest& request);

 private:
  Task<bool> IsWarm(const ArrayEntry& array, ChunkKey chunk, Tier tier);
  Task<Status> Load(const ArrayEntry& array, ChunkKey chunk, Tier tier);

  const LogView& log_;
  TierManager& tiers_;
  Images& images_;
  Scrubber& scrubber_;
};

}  // namespace upwell
