// Gives a shard a new root: uploads an update of its index, then logs it.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "node/archive/pulse_keeper.h"
#include "node/common/options.h"
#include "node/replica/appender.h"
#include "node/replica/log_view.h"
#include "node/writeback/archive_room.h"
#include "tiers/archive/shard_update.h"
#include "tiers/tier_manager.h"

namespace upwell {

class RootWriter {
 public:
  using Edit = std::function<Task<Status>(ShardUpdate&)>;
  struct WrittenBack {
    Version through{};                  // The shard then counts as archived up to here.
    std::vector<LostPiece> lost_bases;  // Of the remnants that were added.
  };
  using WriteBack = std::function<Task<Result<WrittenBack>>(ShardUpdate&)>;

  RootWriter(const LogView& log, const NodeOptions& options, Appender& appender,
             GuardedArchive& archive, PulseKeeper& pulse, TierManager& tiers);

  // Whatever else a new root should have. Gives the memory that this holds until it is uploaded.
  using Extra = std::function<Task<Result<Semaphore::Permit>>(const ShardRoot&, ShardUpdate&)>;
  void AddToEachWriteBack(Extra extra) { extra_ = std::move(extra); }

  // Logs a root that has `base`, what `write_back` adds, and no image that `views` cannot see. If
  // that goes past the newest checkpoint, it waits for the next. If there is no room to add,
  // it fails with kNoSpace, but still logs a root without those images.
  Task<Status> Advance(ShardRoot base, ReadableViews views, WriteBack write_back);

  // Logs a root that needs none of these packs. Fails with kNoSpace, and leaves nothing behind,
  // unless the archive then has the room that it takes to free them.
  Task<Status> Move(ShardRoot base, std::vector<PackRow> packs);

  // Fails with kNoSpace unless the archive takes a trial object of that size.
  Task<Status> ProveRoom(const ShardRoot& base, std::int64_t bytes);

  // Logs a root that replaces what is damaged in `root` with what `mend` gives the update.
  Task<Status> Repair(ShardRoot root, Edit mend);

  // Logs a root with the same contents as `root`. Fails with kOutdated if that is not the shard's.
  Task<Status> Replace(ShardRoot root, std::string pointer,
                       const GuardedArchive::Uploads* uploads = nullptr);

  // Logs the shard's root again, unless this node is rebuilding it. A rebuild that was begun
  // elsewhere, or abandoned, can then never be logged.
  Task<Status> FenceRebuilds(ShardRoot root);

  // While it is kept, `Advance` fails for the shard, so that a long rebuild is not overtaken.
  // It lists what is uploaded meanwhile, for `Replace`.
  using Pause = std::shared_ptr<const GuardedArchive::Uploads>;
  Pause PauseWriteBack(ShardId shard);
  bool IsBeingRebuilt(ShardId shard) { return !pauses_[shard].expired(); }

  // The newest checkpoint such that the shard's root has nothing that was freed before it.
  Version SweptThrough(ShardId shard) const;
  // What this node has written back to the shard since the collector last reset this.
  std::int64_t& added_bytes(ShardId shard) { return added_bytes_[shard]; }
  // Those that the collector has last kept for recovery points.
  std::map<ShardId, std::vector<ShardRoot>>& point_roots() { return point_roots_; }

  ArchiveRoom& room() { return room_; }
  const ArchiveRoom& room() const { return room_; }
  GuardedArchive& archive() const { return archive_; }
  std::int64_t pack_bytes() const { return pack_bytes_; }

 private:
  // The objects of an update, which are abandoned with it unless its root is proposed.
  class Attempt;
  struct Abandoned {
    Version revision{};
    std::vector<std::string> objects;
  };

  // Without `write_back`, it only sweeps.
  Task<Status> TryToAdvance(ShardRoot base, ReadableViews views, WriteBack write_back);
  Task<Status> TryToMove(ShardRoot base, std::vector<PackRow> packs);
  Semaphore& TurnOf(ShardId shard) { return turns_.try_emplace(shard, 1).first->second; }
  Task<> DiscardAbandoned(ShardId shard);
  Task<Status> LogRoot(const ShardRoot& base, Version through, std::string pointer,
                       std::vector<LostPiece> lost_bases = {});

  const LogView& log_;
  const NodeOptions& options_;
  Appender& appender_;
  GuardedArchive& archive_;
  PulseKeeper& pulse_;
  TierManager& tiers_;
  std::int64_t pack_bytes_;
  Extra extra_;
  std::map<ShardId, Abandoned> abandoned_;
  Semaphore proving_{1};
  std::map<ShardId, Semaphore> turns_;  // Of `Advance` and `Move`.
  ArchiveRoom room_{log_, archive_, pack_bytes_};
  std::map<ShardId, std::int64_t> added_bytes_;
  std::map<ShardId, Version> swept_;  // The last views of each root that only swept.
  std::map<ShardId, std::vector<ShardRoot>> point_roots_;
  std::map<ShardId, Pause::weak_type> pauses_;
};

}  // namespace upwell
