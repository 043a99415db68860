// The committer's care of membership: it expels the failed and the sick, and moves shards.
#pragma once

#include <optional>

#include "base/counters.h"
#include "node/common/options.h"
#include "node/member/election.h"
#include "node/replica/log_view.h"
#include "placement/failure_detector.h"
#include "placement/quarantine.h"

namespace upwell {

class ShardMover {
 public:
  ShardMover(const LogView& log, const NodeOptions& options, Counters& counters, Appender& appender,
             const Election& election, AdaptiveTimeout& adaptive);

  void OnRecord(const AppliedRecord& applied);

  // Idle while another node is the committer.
  Task<> Run();

  // Fills in the delays that the member should allow for, and what concerns its archive.
  void OnHeartbeat(const pb::HeartbeatRequest& heartbeat, pb::HeartbeatResponse& reply);

  void OnVouched(MemberId member);
  // Whether this committer's work would not explain a late answer.
  bool at_ease() const { return at_ease_; }

  // Gives the shards new homes among the nodes that are usable now, and perhaps a new number of
  // copies.
  Task<Status> Rebalance(std::optional<std::size_t> copies);

  // Shards that are not yet served by just the nodes that should, or by too few.
  std::int64_t ShardsMoving(std::size_t least_copies) const;

 private:
  std::vector<pb::Record> PlanQuarantines(const Evidence& evidence, const std::set<NodeId>& usable);
  std::vector<pb::Record> Plan();
  void NoteWhoLacksArchive();
  // Leaves some joins for later, if there are very many unarchived commits.
  std::vector<pb::Move> PaceJoins(std::vector<pb::Move> moves);
  std::optional<pb::Record> PlanOwnersWithArchive();
  std::optional<pb::Record> PlanNewShardCount() const;
  std::optional<pb::Record> PlanNewHomes(const std::set<NodeId>& usable) const;

  const LogView& log_;
  const NodeOptions& options_;
  std::int64_t& expulsions_;
  Appender& appender_;
  const Election& election_;
  AdaptiveTimeout& adaptive_;
  std::optional<FailureDetector> detector_;
  std::optional<Quarantine> quarantine_;
  // Every node notes this, so that a new committer has already been waiting.
  std::map<MemberId, MonotonicTime> leases_over_;  // Of expelled members.
  MonotonicTime next_joins_at_ = MonotonicTime::min();
  std::pair<Version, Level> planned_for_{};
  std::set<NodeId> usable_;
  std::map<NodeId, MonotonicTime> without_archive_;  // And until when each counts as such.
  bool turned_homes_ = false;                        // For their sake.
  bool at_ease_ = false;
  Signal crash_reported_;
};

}  // namespace upwell
