// Finds what the archive lacks of this node's shards, and rebuilds an index that has lost pages.
#pragma once

#include <map>

#include "base/counters.h"
#include "node/image/remnant.h"
#include "node/repair/earlier_views.h"
#include "node/replica/log_view.h"
#include "node/writeback/rescuer.h"
#include "node/writeback/root_writer.h"
#include "runtime/archive.h"

namespace upwell {

// By itself, it looks at a shard when this node becomes its owner and while anything is wrong with
// it, and rebuilds only an index that stops write-back. A rebuild gives nothing up.
class IndexDoctor {
 public:
  struct Damage {
    bool empty() const { return index.ok() && chunks.empty(); }

    Status index;  // Why a page cannot be read.
    // With the object that is missing, or "" if the chunk went with a page. The first few thousand.
    std::map<ChunkKey, std::string> chunks;
  };

  IndexDoctor(const LogView& log, Counters& counters, Archive& archive, ArchiveIndex& index,
              RootWriter& roots, Rescuer& rescuer);

  void OnRecord(const AppliedRecord& applied) { earlier_views_.OnRecord(applied); }
  Task<> Run();

  // Reads the shard's whole index, and lists its objects. Reads images only to rebuild a pack.
  Task<Result<Damage>> Examine(ShardId shard);
  // Checks both copies of every page, and rebuilds the index unless all is well.
  Task<Status> Repair(ShardId shard);

  // As of the last look at the shard.
  const Damage* DamageIn(ShardId shard) const;

 private:
  struct Patient {
    Damage damage;
    Version revision{};  // Of the root that was looked at.
    MonotonicTime again = MonotonicTime::min();
    // A digest of the objects that were older than the last doubt at the last rebuild. Another
    // means that some were restored.
    std::uint64_t held = 0;
    MonotonicTime held_since = Now();
    MonotonicTime rebuilds_at = kNever;  // Even if the digest stays.
    MonotonicTime doubt_mattered = Now();
  };

  bool IsDue(ShardId shard, bool suspect);
  Task<Status> Attend(ShardId shard, bool whole_index);
  Task<Result<Damage>> Look(ShardId shard, bool whole_index);
  Task<Status> FindMissing(const ShardRoot& root, bool whole_index, Damage& damage);
  Task<Status> FindDoubted(const ShardRoot& root, Catalog catalog, Damage& damage);
  Task<Status> FindDoubtedIn(const ShardRoot& root, const Doubt& doubt, const ArrayEntry& array,
                             Version version, Damage& damage);
  Task<Status> TakeCensus(ShardId shard);
  Task<Status> ReviewDoubts(ShardId shard);
  std::set<ChunkKey> Baseless(ShardId shard) const;
  bool IsMendedRemnant(const ImageName& name, std::int64_t decoded_bytes) const;
  Task<Status> Rebuild(ShardId shard);
  Task<Result<std::optional<Remnant>>> ReadIfBaseless(ShardId shard, ImageRow image);
  Task<Result<Bytes>> RebaseRemnant(ShardId shard, ImageRow later, std::span<const ImageRow> older);

  const LogView& log_;
  Archive& archive_;
  ArchiveIndex& index_;
  RootWriter& roots_;
  Rescuer& rescuer_;
  std::int64_t& rebuilt_indexes_;
  EarlierViews earlier_views_{log_, archive_};
  std::map<ShardId, Patient> patients_;
  Semaphore rebuilding_{1};  // One at a time, since each holds a shard's rows in memory.
};

}  // namespace upwell
