// Finds out what the moments that a backup already has need of its objects.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/semaphore.h"
#include "tiers/archive/inventory.h"

namespace upwell {

// It reads every moment's index of a shard, so ask it only about objects that are damaged.
class MomentNeeds {
 public:
  // `pages` reads the backup.
  explicit MomentNeeds(PageStore& pages) : pages_(pages) {}

  // Whether it is proved that no moment would lose a block if the object had just these bytes.
  Task<Result<bool>> AreMetBy(ShardId shard, ObjectId object, Bytes bytes);

  // Frees what it remembers of the shard. Not while `AreMetBy` runs for it.
  void Forget(ShardId shard) { shards_.erase(shard); }

 private:
  struct Needs {
    Inventory blocks;
    std::vector<Revisions> holds;  // Any byte of these objects may be needed.
  };

  Task<Result<Needs>> Find(ShardId shard);

  PageStore& pages_;
  Semaphore turn_{1};
  std::map<ShardId, Needs> shards_;
};

}  // namespace upwell
