// Keeps the damage that reads and the scrub have met known after a restart or a change of owner.
#pragma once

#include "node/image/images.h"
#include "node/replica/appender.h"
#include "node/writeback/scrubber.h"

namespace upwell {

// Only reading a block shows that it is damaged. So the node that finds one lists its chunk in the
// log. An owner reads each listed chunk that is news to it, and then reports the loss as its own,
// or takes the chunk off the list.
class DamageList {
 public:
  DamageList(const LogView& log, const NodeOptions& options, Appender& appender, Images& images,
             Scrubber& scrubber, const Rescuer& rescuer)
      : log_(log),
        options_(options),
        appender_(appender),
        images_(images),
        scrubber_(scrubber),
        rescuer_(rescuer) {}

  Task<> Run();

  // Reads the shard's listed chunks now, unless this node already knows them to be lost.
  Task<> Review(ShardId shard);
  // The shard's listed chunks of which this node knows nothing yet. They count as lost.
  std::vector<ChunkKey> Unreviewed(ShardId shard) const;

 private:
  Task<> ReviewOwnShards();
  Task<bool> IsMended(ShardId shard, ChunkKey chunk);
  Task<Status> Log(pb::Losses::Action action, std::vector<LostPiece> chunks);

  const LogView& log_;
  const NodeOptions& options_;
  Appender& appender_;
  Images& images_;
  Scrubber& scrubber_;
  const Rescuer& rescuer_;
  std::set<ChunkKey> reviewed_;
};

}  // namespace upwell
