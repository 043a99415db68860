// The committer's care of the log: horizons, checkpoints, recovery points and trimming.
#pragma once

#include <deque>
#include <optional>

#include "node/archive/archive_names.h"
#include "node/archive/pulse_keeper.h"
#include "node/committer/backlog_budget.h"
#include "node/committer/flush_obstacles.h"
#include "node/committer/horizons.h"
#include "node/common/options.h"
#include "node/replica/appender.h"
#include "node/replica/log_view.h"
#include "runtime/log_store.h"
#include "runtime/runtime.h"

namespace upwell {

class Checkpointer {
 public:
  Checkpointer(const LogView& log, const NodeOptions& options, Runtime& runtime,
               GuardedArchive& archive, PulseKeeper& pulse, LogStore& log_store, Appender& appender,
               Counters& counters);

  void OnRecord(const AppliedRecord& applied);

  // Stores the recovery point again, without the moments that have ended by `present`.
  using Lighten = std::function<Task<Status>(LogState present, Version kept_base)>;
  // Idle while another node is the committer.
  Task<> Run(Lighten lighten);

  // Asks for a checkpoint at or after `version`, as soon as the one under way is done.
  void Want(Version version) { wanted_ = std::max({wanted_, version, last_repair_}); }
  // The same, for a member whose journal is filling.
  void WantRoom();
  // A member cannot archive some shard, so the checkpoint under way is not worth waiting for.
  void NoteStuckShard() { stuck_at_ = Now(); }

  // Whether the archive's recovery point has every change up to `version`, and every repair.
  bool Flushed(Version version) const;

  // Whether further changes must wait for a trim. An etcd that fills stays shut until it is mended.
  bool LogIsFull() const;
  // The same for small changes that only free data, which may be the way out. They have a reserve.
  bool ReserveIsFull() const;
  // Of the changes that no trim can free yet.
  std::int64_t HeldBytes() const { return change_bytes_ - trimmable_bytes_; }

  Horizons& horizons() { return horizons_; }
  FlushObstacles& obstacles() { return obstacles_; }
  BacklogBudget& backlog() { return backlog_; }
  // The newest root's record. Never zero.
  Version last_archived() const { return last_archived_; }

  // The newest record by which history made room in the archive.
  Version last_gave_way() const { return last_gave_way_; }
  // Why the last recovery point could not be stored, or the older ones deleted.
  const Status& trouble() const { return trouble_; }

 private:
  Task<> AdvanceHorizon();
  Task<> KeepRecoveryPoint(Lighten lighten);
  void CountChange(std::int64_t bytes);
  bool CheckpointIsDue() const;
  bool IsStuck() const;
  bool IsRepair(const pb::Record& record) const;
  Task<Status> StoreRecoveryPoint();
  void SetTrimPoint(Unarchived backlog);
  bool ShouldTrimPastRecoveryPoint() const;
  bool IsTrimWorthIt(const LogState& point) const;
  Task<> Trim();

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  GuardedArchive& archive_;
  PulseKeeper& pulse_;
  LogStore& log_store_;
  Appender& appender_;
  BacklogBudget backlog_;
  FlushObstacles obstacles_{log_};
  Horizons horizons_{log_, options_};
  Version last_gave_way_{};
  Version last_archived_{1};
  Version wanted_{};
  Version last_change_{};
  Version last_repair_{};
  MonotonicTime stuck_at_ = MonotonicTime::min();
  Version noticed_change_{};  // The same, when the committer last looked.
  MonotonicTime last_change_at_;
  MonotonicTime last_checkpoint_;
  MonotonicTime last_progress_;  // The last checkpoint or root.
  int patience_ = 1;
  bool overtook_ = false;  // A root has come for an earlier checkpoint than the newest.
  std::optional<MonotonicTime> dirty_since_;
  std::optional<LogState> trim_point_;  // A checkpoint that waits for the horizon.
  Unarchived trim_backlog_;             // Its commits, if it is not recoverable.
  Version trimmed_through_{};
  std::int64_t change_bytes_at_trim_ = 0;
  CatalogBase base_;          // Of the last point that this node logged.
  Version followed_until_{};  // Another committer may have deleted any base from before this.
  Version previous_checkpoint_{};
  bool appending_checkpoint_ = false;
  bool archived_since_checkpoint_ = false;
  std::int64_t change_bytes_ = 0;                            // All that this node has seen logged.
  std::int64_t trimmable_bytes_ = 0;                         // Those of them that a trim may free.
  std::deque<std::pair<Version, std::int64_t>> byte_marks_;  // What the first has been.
  Status trouble_;
};

}  // namespace upwell
