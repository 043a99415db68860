// Answers what other members ask about the committer: heartbeats, polls and proposed records.
#pragma once

#include "node/committer/archive_uses.h"
#include "node/committer/checkpointer.h"
#include "node/committer/shard_mover.h"
#include "node/replica/log_view.h"
#include "rpc/reply.h"
#include "wire/peer_methods.h"

namespace upwell {

class MemberService {
 public:
  MemberService(const LogView& log, const Barriers& barriers, Appender& appender,
                const Election& election, ShardMover& mover, Checkpointer& checkpointer)
      : log_(log),
        barriers_(barriers),
        appender_(appender),
        election_(election),
        mover_(mover),
        checkpointer_(checkpointer) {}

  Answered<HeartbeatMethod> Heartbeat(const pb::HeartbeatRequest& request);
  Answered<PollMethod> Poll(const pb::Empty& request);
  Answered<ProposeMethod> Propose(const pb::ProposeRequest& request);

 private:
  const LogView& log_;
  const Barriers& barriers_;
  Appender& appender_;
  const Election& election_;
  ShardMover& mover_;
  Checkpointer& checkpointer_;
  ArchiveUses archive_uses_{log_};
  MonotonicTime writers_wait_until_ = MonotonicTime::min();
  MonotonicTime above_low_wait_until_ = MonotonicTime::min();
};

}  // namespace upwell
