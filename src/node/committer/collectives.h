// Gathers the parts of a collective write, one from each rank, into one change.
#pragma once

#include <functional>
#include <map>

#include "base/signal.h"
#include "log/state/state.h"
#include "rpc/call.h"
#include "upwell/result.h"
#include "wire/messages.pb.h"

namespace upwell {

// A part is here only while its rank's call waits. So nothing has to be stored or to expire, a new
// committer needs nothing from the old, and a rank that is told "not now" knows that this try can
// never commit.
class Collectives {
 public:
  // `since` is the log's position when the first of the parts came.
  using Decide = std::function<Task<Result<pb::CommitResponse>>(pb::Change, Version since)>;

  // Requires a part whose receipts were checked. If it was combined, its `prepared` name its ranks.
  // The last rank to come has the whole change
  // decided, and all get that answer. If ranks are still missing after a while, all get NOT_NOW.
  Task<Result<pb::CommitResponse>> Join(const pb::Change& part, const Account& account,
                                        Version position, MonotonicTime deadline,
                                        const Decide& decide);
  // Some rank is getting on with its part, which is progress for those that wait for it.
  void NoteStaging(WriteId id);
  // Sends the waiting ranks away, to ask again.
  void Dismiss(WriteId id);
  // A combiner that fails leaves its part behind. This tells whether `part` brings one of those
  // ranks again, by another.
  bool SupersedesAPart(const pb::Change& part, const LogState& state) const;
  void DismissIf(const std::function<bool(WriteId)>& in_vain);

 private:
  struct Gathering {
    std::uint32_t ranks = 0;
    Account account;
    MonotonicTime until = kNever;
    Version since = kLatest;
    std::map<std::uint32_t, const pb::Change*> parts;
    Future<Result<pb::CommitResponse>> answer;
    // Two processes came to a meeting as one rank. It commits with nobody, so all are refused.
    bool disputed = false;

    bool complete() const { return parts.size() == ranks; }
  };

  std::map<WriteId, std::shared_ptr<Gathering>> gatherings_;
  std::map<WriteId, MonotonicTime> last_staged_;
};

}  // namespace upwell
