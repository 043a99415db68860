// Finds out which cached blocks have parity in the archive, so that the disk cache may evict them.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "node/common/options.h"
#include "node/replica/log_view.h"
#include "tiers/tier_manager.h"

namespace upwell {

// It asks the archive itself, so it does not matter who owns a block's shard. That takes one
// listing for each shard and run, and more only while blocks wait.
class ParityWatch {
 public:
  ParityWatch(const LogView& log, const NodeOptions& options, TierManager& tiers);

  Task<> Run();

  // Plans the sets of the shard's present root, and notes whether all its packs have parity.
  Task<Result<ParityWork>> Plan(ShardId shard, std::vector<ShardRoot> earlier = {},
                                Freeing freeing = Freeing::kWorthwhile);

  // Has all waiting blocks looked at again. While it gives false, that is still under way.
  Task<bool> AwaitRound(MonotonicTime deadline);

 private:
  struct Survey {
    ShardRoot root;
    Version settled{};  // No later root adds an image of such a version without parity.
    std::set<std::string> packs_without_parity = {};
  };
  using Surveys = std::map<ShardId, std::optional<Survey>>;

  bool AllNodesStoreParity() const { return log_.state().level >= Level::kRelease05; }
  bool HasParity(const ChunkKey& chunk, Version version) const;
  Task<> CoverEmptyShards();
  Task<std::optional<Survey>> SurveyOf(ShardId shard);
  Task<> Review(ChunkKey chunk, Surveys& surveys);

  const LogView& log_;
  const NodeOptions& options_;
  TierManager& tiers_;
  std::set<ShardId> covered_;  // All their packs have parity, and so will all later ones.
  std::uint64_t rounds_begun_ = 0;
  std::uint64_t rounds_done_ = 0;
  std::uint64_t wanted_round_ = 0;
  Signal wanted_;
  Signal done_;
};

}  // namespace upwell
