// Turns a shard's dirty chunks into the blocks that write-back uploads.
#pragma once

#include "node/image/images.h"
#include "node/replica/log_view.h"
#include "node/writeback/upload_window.h"
#include "runtime/runtime.h"

namespace upwell {

class ImagePacker {
 public:
  struct Job {
    Images::LayoutPtr layout;
    ChunkKey chunk;
    Version version{};
    bool attached = false;  // Whether files are attached to its array.
  };

  ImagePacker(const LogView& log, Runtime& runtime, TierManager& tiers, const DirtyChunks& dirty, Images& images,
              std::int64_t pack_bytes)
      : log_(log), runtime_(runtime), tiers_(tiers), dirty_(dirty), images_(images), pack_bytes_(pack_bytes) {}

  // The shard's oldest unarchived commits: about that many bytes of images, few of which a later
  // slice uploads again. With `fill_set`, also enough for a set of packs. It ends at the last
  // view's version if that leaves nothing.
  struct Slice {
    Version first{};
    Version through{};
    std::int64_t bytes = 0;
    // An end that takes half of those bytes at most, at the price of uploading chunks again. Zero
    // if there is none.
    Version early_end{};
  };
  Task<Result<Slice>> NextSlice(ShardId shard, std::span<const ReadableView> views,
                                std::int64_t bytes, bool fill_set) const;

  // Each version of a dirty chunk after `after` and up to `through` that some view sees, with a
  // tile's steps together.
  Task<Result<std::vector<Job>>> JobsFor(ShardId shard, std::span<const ReadableView> views,
                                         Version after, Version through) const;

  // Sends all packs but the last, each in its turn for a slice that begins at `first`. Fails with
  // kOutdated if another node has archived the shard meanwhile. Adds the lost bases of the
  // remnants.
  Task<Status> AddImages(ShardUpdate& update, UploadWindow& window, std::span<const Job> jobs,
                         Version first, std::vector<LostPiece>& lost_bases);

  TierManager& tiers() const { return tiers_; }

 private:
  using Turn = std::shared_ptr<UploadWindow::Turn>;

  Task<Status> AddBatch(ShardUpdate& update, std::span<const Job> jobs, Turn turn,
                        std::vector<LostPiece>& lost_bases);
  Task<> KeepOnDisk(Job job, Bytes block, Turn turn);
  Task<Result<Images::Loaded>> Load(const Job& job);
  Task<Result<Bytes>> EncodeImage(ShardUpdate& update, const Job& job, const Turn& turn,
                                  std::vector<LostPiece>& lost_bases);

  const LogView& log_;
  Runtime& runtime_;
  TierManager& tiers_;
  const DirtyChunks& dirty_;
  Images& images_;
  std::int64_t pack_bytes_;
};

}  // namespace upwell
