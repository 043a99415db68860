// Carries out an operator's flush, drain or rebalance, on the committer.
#pragma once

#include "base/semaphore.h"
#include "node/committer/checkpointer.h"
#include "node/committer/panel_keeper.h"
#include "node/committer/shard_mover.h"
#include "node/replica/log_view.h"
#include "rpc/reply.h"
#include "wire/methods.h"

namespace upwell {

class AdminService {
 public:
  AdminService(const LogView& log, const NodeOptions& options, Barriers& barriers,
               Appender& appender, ShardMover& mover, PanelKeeper& panel,
               Checkpointer& checkpointer)
      : log_(log),
        options_(options),
        barriers_(barriers),
        appender_(appender),
        mover_(mover),
        panel_(panel),
        checkpointer_(checkpointer) {}

  Answered<AdminMethod> Admin(const pb::AdminRequest& request);

  // Finishes the drains that the log lists, whether or not anybody waits for them. Idle while
  // another node is the committer.
  Task<> Run();

 private:
  Task<Status> Start(const pb::AdminRequest& request);
  Task<Result<pb::AdminResponse>> Advance(const pb::AdminRequest& request, Version ticket);
  Task<Result<pb::AdminResponse>> AdvanceDrain(NodeId node);
  pb::AdminResponse ProgressOfFlush(Version through, std::int64_t shards_left);
  Task<Status> StartDrain(const pb::AdminRequest& request);
  Task<Status> LogDrained(NodeId node);

  const LogView& log_;
  const NodeOptions& options_;
  Barriers& barriers_;
  Appender& appender_;
  ShardMover& mover_;
  PanelKeeper& panel_;
  Checkpointer& checkpointer_;
  Semaphore drain_turn_{1};
  std::map<NodeId, Version> emptied_at_;  // When a draining node was first seen with no shard.
};

}  // namespace upwell
