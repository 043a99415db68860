// Answers clients' commits. A node that is not the committer forwards them.
#pragma once

#include <optional>

#include "base/histogram.h"
#include "node/access/forwarder.h"
#include "node/access/receipts.h"
#include "node/committer/bookmark_waits.h"
#include "node/committer/checkpointer.h"
#include "node/committer/collectives.h"
#include "node/committer/log_shares.h"
#include "node/committer/writer_queue.h"
#include "node/common/options.h"
#include "node/common/pacer.h"
#include "node/replica/log_view.h"
#include "rpc/call.h"
#include "rpc/reply.h"
#include "runtime/runtime.h"
#include "wire/methods.h"

namespace upwell {

class CommitService {
 public:
  CommitService(const LogView& log, const NodeOptions& options, Runtime& runtime, Pacer& pacer,
                Barriers& barriers, Appender& appender, BookmarkWaits& bookmark,
                Checkpointer& checkpointer, Caller& caller, Forwarder& forwarder,
                Counters& counters)
      : log_(log),
        options_(options),
        runtime_(runtime),
        pacer_(pacer),
        barriers_(barriers),
        appender_(appender),
        bookmark_(bookmark),
        checkpointer_(checkpointer),
        caller_(caller),
        forwarder_(forwarder),
        times_(counters, "commit") {}

  // Ranks would otherwise wait here for others that have gone to another committer.
  void OnBatch() {
    collectives_.DismissIf(
        [&](WriteId id) { return !log_.IsCommitter() || log_.machine().Decided(id); });
  }

  Answered<CommitMethod> Commit(const pb::Change& change, const Call& call);
  Answered<CommitMethod> CommitForwarded(const pb::ForwardedCommit& forwarded, const Call& call);
  Answered<HoldMethod> Hold(const pb::HoldRequest& request);

 private:
  // `vouched` says that the receipts have been checked.
  Answered<CommitMethod> Serve(const pb::Change& change, const Origin& from, bool vouched,
                               MonotonicTime deadline);
  Task<Result<pb::CommitResponse>> Gather(const pb::Change& part, const Origin& from, bool vouched,
                                          MonotonicTime deadline);
  Task<Result<pb::CommitResponse>> Decide(const pb::Change& request, const Origin& from,
                                          bool vouched);
  // Gives the answer if the change is not to be logged. Otherwise it has been charged for.
  Task<std::optional<pb::CommitResponse>> Screen(pb::Change& change, const Origin& from,
                                                 bool vouched);
  Task<Status> AwaitFlushed(Version version);
  void CondenseAcks(pb::Change& change);
  Status Foresee(const pb::Change& change, const Origin& from, bool vouched);
  std::optional<pb::CommitResponse> HoldBack(const pb::Change& change, const Origin& from);

  const LogView& log_;
  const NodeOptions& options_;
  Runtime& runtime_;
  Pacer& pacer_;
  Barriers& barriers_;
  Appender& appender_;
  BookmarkWaits& bookmark_;
  Checkpointer& checkpointer_;
  Caller& caller_;
  Forwarder& forwarder_;
  Collectives collectives_;
  Histogram times_;
  WriteChecker checker_;
  WriterQueue queue_;
  Receipts receipts_{options_.peer_token};
  LogShares shares_{options_.write_window + options_.checkpoint_interval};
};

}  // namespace upwell
