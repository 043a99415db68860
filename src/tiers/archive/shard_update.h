// Uploads a shard's next state: new images in packs, and the index pages that change.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/semaphore.h"
#include "tiers/archive/archive_index.h"
#include "tiers/archive/retention.h"

namespace upwell {

// Uploads only objects with new names, so an update that is abandoned, or that the log refuses,
// harms nothing. Holds about `pack_bytes` of blocks in memory at a time.
class ShardUpdate {
 public:
  ShardUpdate(ArchiveIndex& index, ShardRoot base, std::vector<ReadableView> views,
              std::int64_t pack_bytes);
  ~ShardUpdate();

  // One call at a time. Blocks lie in the order given, so give a tile's steps together. An empty
  // block means all fill. An image that the base has under that version is replaced: a repair.
  Task<Status> Add(ChunkKey chunk, Version version, Bytes block);

  // Lets `Add` go on while a full pack uploads, whenever `reserve` finds memory for that many
  // bytes.
  using Reserve = std::function<std::optional<Semaphore::Permit>(std::int64_t)>;
  void OverlapUploads(Reserve reserve);

  // Starts a task that holds on to a block, and that `Finish` waits for. It first waits while such
  // tasks hold a pack's worth.
  Task<> RunBeside(Task<> task, std::int64_t block_bytes);

  // Makes `Finish` store new copies of the pages that the scrub found damaged.
  void Renew(const IndexScrub& scrub);

  // Leaves out the images that no view needs, moves those left in mostly dead packs, and gives
  // the new root's pointer once all is durable. It is the base's pointer if nothing changed.
  // After any failure or cancelled call, start a new update.
  Task<Result<std::string>> Finish();

  // Freeing is bounded. After `Finish`: whether another update, even with no images, would free
  // more.
  bool more_to_free() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace upwell
