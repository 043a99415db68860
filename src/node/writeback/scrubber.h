// Reads stored data slowly, to find damage while there is still a second copy.
#pragma once

#include <map>
#include <set>

#include "base/counters.h"
#include "node/archive/guarded_archive.h"
#include "node/common/options.h"
#include "node/image/images.h"
#include "node/replica/log_view.h"
#include "node/write/piece_store.h"
#include "node/writeback/rescuer.h"
#include "node/writeback/root_writer.h"
#include "runtime/runtime.h"

namespace upwell {

// A damaged piece is fetched from a peer, and a damaged pack is rebuilt from its set. Failing that,
// its images go to the rescuer, or are built again if they are a second layout's. An index page or
// a recovery point is stored again from its twin. It passes over each shard at most once in
// `scrub_period`, and gives way to all other transfers.
class Scrubber {
 public:
  Scrubber(const LogView& log, const NodeOptions& options, Runtime& runtime,
           GuardedArchive& archive, Counters& counters, TierManager& tiers, PieceStore& pieces,
           const Images& images, RootWriter& roots, Rescuer& rescuer, Appender& appender)
      : log_(log),
        options_(options),
        runtime_(runtime),
        archive_(archive),
        scrubbed_bytes_(counters["scrubbed_bytes"]),
        repaired_recovery_points_(counters["repaired_recovery_points"]),
        repaired_index_pages_(counters["repaired_index_pages"]),
        tiers_(tiers),
        pieces_(pieces),
        images_(images),
        roots_(roots),
        rescuer_(rescuer),
        parity_(rescuer.parity()),
        appender_(appender) {}

  Task<> Run();

  // Names something in the archive that is damaged and has no other copy. Once that is
  // restored, rewritten or dropped, it is cleared within seconds.
  const Status& trouble() const { return trouble_.ok() ? point_trouble_ : trouble_; }

  // Some of the chunks whose archived image it found damaged, with no other copy.
  const std::set<std::pair<ShardId, ChunkKey>>& lost_chunks() const { return lost_chunks_; }

  // Checks the chunk's images now. Fails with kDataLoss if one is bad, and nothing else has it.
  Task<Status> RecheckChunk(ShardId shard, ChunkKey chunk);

  // Gives whether the disk cache still keeps blocks that it may soon let go, since their packs are
  // getting parity. Fails while that cannot go on.
  Task<Result<bool>> AwaitsParity(MonotonicTime deadline) {
    UPWELL_CO_LET(is_catching_up, parity_.IsCatchingUp());
    if (!is_catching_up) co_return !co_await parity_.watch().AwaitRound(deadline);
    co_await Sleep(deadline - Now());
    co_return true;
  }

 private:
  Task<> ScrubJournal();
  Task<> ScrubRecoveryPoint();
  Task<Status> ScrubIndex(ShardId shard);
  Task<Status> RenewPages(ShardId shard, IndexScrub& scrub);
  Task<Status> ScrubPacks(ShardId shard);
  using Check = std::function<Task<Status>(const ShardRoot&, const ArchivedImage&)>;
  Task<Status> ScrubImages(ShardId shard, Check check);
  Task<> LookIntoDamagedPacks();
  Task<Status> Evacuate(ShardId shard, std::string pack);
  Task<> CheckCachedBlock(const ArchivedImage& image);
  Task<Status> ScrubImageToTheEnd(ShardRoot root, const ArchivedImage& image);
  Task<Status> ScrubImage(const ShardRoot& root, const ArchivedImage& image);
  Task<> SecureIfHung(ShardId shard, const ArchivedImage& image);
  Task<Status> CheckBlocks(const ArchivedImage& image);
  Task<Status> RebuildIfLayout(ShardId shard, const ArchivedImage& image);
  Task<> RecheckLosses();
  Task<Status> RecheckIndex(ShardId shard, IndexScrub& from);

  Task<> AwaitTurn(std::int64_t bytes_read);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  GuardedArchive& archive_;
  MonotonicTime pass_began_;
  std::int64_t& scrubbed_bytes_;
  std::int64_t& repaired_recovery_points_;
  std::int64_t& repaired_index_pages_;
  TierManager& tiers_;
  PieceStore& pieces_;
  const Images& images_;
  RootWriter& roots_;
  Rescuer& rescuer_;
  ParityKeeper& parity_;
  Appender& appender_;
  std::map<ShardId, IndexScrub> lost_pages_;  // Where a scrub meets the shard's first.
  std::set<std::pair<ShardId, ChunkKey>> lost_chunks_;
  Status trouble_;
  Status point_trouble_;
};

}  // namespace upwell
