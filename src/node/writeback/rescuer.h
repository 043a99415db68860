// Archives an image again from a cache, when its pack is bad and cannot be rebuilt.
#pragma once

#include <map>

#include "base/counters.h"
#include "node/writeback/parity_keeper.h"
#include "node/writeback/root_writer.h"
#include "rpc/caller.h"

namespace upwell {

// Until that has succeeded, the cached copy is the last one, and the disk cache keeps it. So does
// every node's for the chunks that the log lists as damaged. A shard that is being written back
// takes the copies along with its next root.
class Rescuer {
 public:
  struct Case {
    ShardId shard{};
    ArchivedImage image;
    bool secured = false;  // The disk cache had a sound copy when it last looked.
  };
  using Cases = std::map<ImageName, Case>;

  Rescuer(const LogView& log, const NodeOptions& options, Runtime& runtime, Caller& caller,
          Counters& counters, TierManager& tiers, RootWriter& roots);

  Task<> Run();

  // Whether this node's memory or disk seems to have the image.
  bool HasCopy(const ArchivedImage& image) const;
  // Takes on an image that the archive cannot give. It is dropped if no cache turns out to have it.
  void Note(ShardId shard, const ArchivedImage& image);
  // The same, but it looks for a copy at once, and gives whether it has one.
  Task<bool> Secure(ShardId shard, ArchivedImage image);
  // Archives the shard's copies now. Fails with kOutdated while it is being written back.
  Task<Status> Rescue(ShardId shard);

  // The first resort. It runs with this.
  ParityKeeper& parity() { return parity_; }

  const Cases& cases() const { return cases_; }
  bool HasCase(const ChunkKey& chunk) const;

 private:
  std::vector<Case> CasesOf(ShardId shard) const;
  Task<Result<bool>> IsIn(const ShardRoot& root, const ArchivedImage& image);
  Task<Status> Review(const ShardRoot& root);
  Task<Bytes> FromDisk(const ArchivedImage& image);
  Task<Bytes> FromElsewhere(ShardId shard, const ArchivedImage& image);
  bool IsCopyOf(const ArchivedImage& image, const Bytes& block) const;
  Task<Result<Semaphore::Permit>> AddCopies(const ShardRoot& root, ShardUpdate& update);

  const LogView& log_;
  const NodeOptions& options_;
  Caller& caller_;
  std::int64_t& repaired_images_;
  TierManager& tiers_;
  RootWriter& roots_;
  ParityKeeper parity_;
  Cases cases_;
  Semaphore turn_{1};
  Signal news_;
};

}  // namespace upwell
