// Answers clients' commits, on the committer.
#pragma once

#include "node/committer/checkpointer.h"
#include "node/common/options.h"
#include "node/common/pacer.h"
#include "node/replica/log_view.h"
#include "node/replica/relay.h"
#include "rpc/reply.h"
#include "runtime/runtime.h"
#include "wire/methods.h"

namespace upwell {

class CommitService {
 public:
  CommitService(const LogView& log, const NodeOptions& options, Runtime& runtime, Pacer& pacer,
                Relay& relay, Appender& appender, Checkpointer& checkpointer)
      : log_(log),
        options_(options),
        runtime_(runtime),
        pacer_(pacer),
        relay_(relay),
        appender_(appender),
        checkpointer_(checkpointer) {}

  Answered<CommitMethod> Commit(const pb::Change& change);
  Answered<ReaderCommitMethod> ReaderCommit(const pb::Change& change);

 private:
  Task<Result<pb::CommitResponse>> Decide(const pb::Change& change);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Pacer& pacer_;
  Relay& relay_;
  Appender& appender_;
  Checkpointer& checkpointer_;
};

}  // namespace upwell
