// Deletes the objects of an owner's shards that the recovery point no longer needs.
#pragma once

#include <map>
#include <vector>

#include "node/common/options.h"
#include "node/replica/log_view.h"
#include "node/writeback/pack_mover.h"
#include "node/writeback/root_writer.h"
#include "node/writeback/stored_points.h"
#include "tiers/archive/archive_index.h"

namespace upwell {

// It spares all that was uploaded since that point. But a full archive may have no room for the
// next one, so there it spares only what the stored points and the newest root need.
class Collector {
 public:
  Collector(const LogView& log, const NodeOptions& options, ArchiveIndex& index, RootWriter& roots)
      : log_(log), options_(options), index_(index), roots_(roots) {}

  void OnRecord(const AppliedRecord& applied);

  Task<> Run();

  // Spares the objects of revisions before `revision` until `expiry`. It replaces what the same
  // backup asked for earlier.
  void Spare(std::uint64_t backup, Version revision, MonotonicTime expiry);

  // While it is kept, and until then, the shard is collected by no later root than this. An archive
  // that is short of room does not wait.
  struct Delayed {
    Version revision{};
    MonotonicTime until;
  };
  using Delay = std::shared_ptr<const Delayed>;
  Delay DelayFor(const ShardRoot& root, MonotonicTime until);

  // Zero unless a backup is under way.
  Version SparedBefore();

  // Why one of its shards could not be collected when it last tried.
  Status trouble() const;

  // Of the shards that this node owns.
  struct Progress {
    Version freed_through{};  // It has deleted all that it can of what was freed by then.
    std::int64_t stored_bytes = 0;
    MonotonicTime last_deletion = MonotonicTime::min();  // Or a move that leads to one.
  };
  Progress progress() const;
  const StoredPoints& points() const { return points_; }

 private:
  struct Spared {
    Version revision{};
    MonotonicTime expiry;
  };

  // What a shard was last collected by in a full archive: its root's revision, and the points.
  using Basis = std::pair<Version, std::vector<Version>>;

  Task<Result<Collection>> Collect(ShardRoot root, std::vector<ShardRoot> earlier, Freeing freeing,
                                   WantedObjects wanted = {});
  Task<Status> CollectBeside(ShardRoot root, std::vector<ShardRoot> of_points,
                             Version newest_point);
  Task<Status> CollectInFullArchive();
  void NoteFreedThrough(ShardId shard, Version version);

  const LogView& log_;
  const NodeOptions& options_;
  ArchiveIndex& index_;
  RootWriter& roots_;
  StoredPoints points_{log_, roots_.archive()};
  PackMover mover_{options_, index_, roots_};
  std::map<ShardId, Basis> bases_;
  std::map<ShardId, Basis> dense_;  // By which it had no pack worth moving.
  std::map<ShardId, Progress> progress_;
  std::vector<ShardRoot> recoverable_roots_;  // By shard. Empty if they are not known.
  Version freed_by_point_{};                  // The recovery point's `last_freed`.
  std::map<std::uint64_t, Spared> spared_;
  std::map<ShardId, Delay::weak_type> delays_;
  std::map<ShardId, Status> troubles_;
  Signal checkpoint_or_move_;
};

}  // namespace upwell
