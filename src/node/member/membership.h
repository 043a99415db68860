// This node's own way into the cluster, back into it, and out.
#pragma once

#include "node/archive/guarded_archive.h"
#include "node/common/exit.h"
#include "node/common/options.h"
#include "node/member/election.h"
#include "node/replica/appender.h"
#include "node/replica/log_bookmark.h"
#include "node/replica/log_view.h"
#include "runtime/disk.h"
#include "runtime/log_store.h"
#include "runtime/runtime.h"

namespace upwell {

// For a cluster that is founded with so many nodes.
int DefaultShardCount(std::int64_t nodes);

class Membership {
 public:
  Membership(const LogView& log, const NodeOptions& options, Runtime& runtime, Disk& disk,
             GuardedArchive& archive, LogStore& log_store, ExitSignal& exit, Replica& replica,
             LogBookmark& bookmark, Follower& follower, Appender& appender, Notary& notary,
             const Election& election);

  void OnRecord(const AppliedRecord& applied);

  // Reads the log, or founds the cluster if there is none, and checks that the directory and the
  // archive are this cluster's. Waits out faults that may pass.
  Task<Status> Open();

  // Registers, and again whenever this member is expelled and not in quarantine, until `stop` is
  // set or the node is drained.
  Task<Result<NodeExit>> Run(Future<bool> stop);

  // Fails with kDataLoss if the archive has seen a later log.
  Task<Status> CheckLogAgainstArchive();
  // The same for a node that runs, which then ends.
  Task<Status> RecheckLog();
  // Whether that check has found the archive.
  bool archive_seen() const { return archive_seen_; }

  NodeId id() const { return id_; }  // Nobody, until it has registered.
  // Whether an operator has vouched for the log as far as it goes.
  bool log_is_trusted() const { return log_.state().last_batch <= options_.trust_log_through; }
  bool stopping() const { return stopping_; }

 private:
  // Every barrier and commit passes etcd's leader, so a sick machine must not keep it.
  Task<> ShedLeaderWhileSick();
  // The log cannot tell a node's move to a second host from a reboot of the first.
  Task<> ShowThatKernelRuns();
  Task<Status> TryOpen();
  Task<> CheckLogOnceArchiveAnswers();
  Task<Status> Found(bool directory_is_used);
  Task<> Register();
  bool TakeTurnToBypass();
  pb::Record Registration() const;
  Task<> HandOver();
  // Through the committer, or if that fails and it `may_bypass` it, straight to the log.
  Task<> Log(std::vector<pb::Record> records, bool may_bypass = true);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Disk& disk_;
  GuardedArchive& archive_;
  LogStore& log_store_;
  ExitSignal& exit_;
  Replica& replica_;
  LogBookmark& bookmark_;
  Follower& follower_;
  Appender& appender_;
  Notary& notary_;
  const Election& election_;
  bool snapshot_loaded_ = false;
  bool empty_disk_ = false;
  bool stopping_ = false;
  bool archive_seen_ = false;
  Signal log_in_doubt_;
  Scope mending_;
  NodeId id_{};  // Known once it has registered.
  std::uint64_t nonce_ = 0;
  std::optional<MonotonicTime> bypass_at_;
};

}  // namespace upwell
