// The committer's care of the standby: it brings it to one recovery point after another.
#pragma once

#include "node/archive/guarded_archive.h"
#include "node/common/options.h"
#include "node/replica/appender.h"
#include "node/standby/places.h"
#include "node/standby/standby_lag.h"
#include "node/standby/standby_methods.h"
#include "rpc/caller.h"

namespace upwell {

// Owners copy the objects, and the point goes in last. See node/archive/standby_marks.h for why
// nothing that it does can harm a site that takes over.
class StandbyKeeper {
 public:
  StandbyKeeper(const LogView& log, const NodeOptions& options, Runtime& runtime,
                GuardedArchive& archive, Places& places, Caller& caller, Barriers& barriers,
                Appender& appender)
      : log_(log),
        options_(options),
        runtime_(runtime),
        archive_(archive),
        places_(places),
        caller_(caller),
        barriers_(barriers),
        appender_(appender) {}

  void OnRecord(const AppliedRecord& applied);

  // Idle while another node is the committer.
  Task<> Run();

  Answered<StandbyMethod> Serve(const pb::StandbyRequest& request);

  void ReadGauges(Counters& counters) const;
  // Why the standby falls behind or frees nothing, once that has lasted for a while.
  Status trouble() const;

 private:
  struct Point {
    Version taken_at{};
    LogState state;
  };
  using PointPtr = std::shared_ptr<const Point>;
  using Revisions = std::map<ShardId, Version>;
  // What one committer knows of one standby.
  struct Term {
    pb::Standby standby;
    Revisions copied = {};
    Revisions pruned = {};
    PointPtr stored = nullptr;  // No take-over can begin from an earlier one.
    bool is_full = false;
    Status failure = {};
    MonotonicTime failing_since = kNever;
    MonotonicTime noted_at{};  // The last outcome. A later round may be getting on well.
    Status prune_failure = {};
  };

  Task<Status> Name(std::string place);
  Task<> KeepCurrent();
  Task<> KeepPruned();
  Task<Status> WhileOurs(std::function<Task<Status>(Archive&)> work);
  Task<Status> Check(Archive& place);
  void Note(const Status& outcome);
  Task<Status> Store(PointPtr point, Archive& place);
  Task<Status> Prune(PointPtr point, Archive& place);
  Task<Status> AskOwners(const LogState& point, bool prunes, Revisions& done);
  Task<Status> Ask(MemberId owner, const pb::CopyShardsRequest& request);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  GuardedArchive& archive_;
  Places& places_;
  Caller& caller_;
  Barriers& barriers_;
  Appender& appender_;
  StandbyLag lag_{log_};
  PointPtr newest_;  // Null without a standby.
  Term term_;
  Semaphore naming_{1};
};

}  // namespace upwell
