// Turns a shard's dirty chunks into the blocks that write-back uploads.
#pragma once

#include "node/image/images.h"
#include "node/replica/log_view.h"
#include "runtime/runtime.h"
#include "tiers/archive/shard_update.h"

namespace upwell {

class ImagePacker {
 public:
  struct Job {
    Images::LayoutPtr layout;
    ChunkKey chunk;
    Version version{};
    bool attached = false;  // Whether files are attached to its array.
  };

  ImagePacker(Runtime& runtime, TierManager& tiers, const DirtyChunks& dirty, Images& images,
              std::int64_t pack_bytes)
      : runtime_(runtime), tiers_(tiers), dirty_(dirty), images_(images), pack_bytes_(pack_bytes) {}

  // The shard's oldest unarchived commits: about that many bytes of chunks, few of which a later
  // slice uploads again. It ends at the last view's version if that leaves nothing.
  struct Slice {
    Version first{};
    Version through{};
  };
  Task<Result<Slice>> NextSlice(ShardRoot root, const ReadableView& last_view,
                                std::int64_t bytes) const;

  // Each version of a dirty chunk up to `through` that some view sees, with a tile's steps
  // together.
  Task<Result<std::vector<Job>>> JobsFor(ShardId shard, const std::vector<ReadableView>& views,
                                         Version through) const;

  // Whether no reader has lately needed the slower tiers, which write-back would take from it.
  bool TiersAreIdle() const;

  // Waits for the memory that `AddImages` needs for these jobs.
  Task<Semaphore::Permit> Reserve(std::span<const Job> jobs);

  // Fails with kOutdated if another node has archived the shard meanwhile. With `hurry`, packs
  // upload side by side as far as memory allows. Gives the lost bases of the remnants among them.
  Task<Result<std::vector<LostPiece>>> AddImages(ShardUpdate& update, std::span<const Job> jobs,
                                                 bool hurry);

 private:
  Task<> KeepOnDisk(Job job, Bytes block);
  Task<Result<Bytes>> EncodeImage(ShardUpdate& update, const Job& job,
                                  std::vector<LostPiece>& lost_bases);

  Runtime& runtime_;
  TierManager& tiers_;
  const DirtyChunks& dirty_;
  Images& images_;
  std::int64_t pack_bytes_;
};

}  // namespace upwell
