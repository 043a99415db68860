// Whether a write that has had no verdict may still commit.
#pragma once

#include <algorithm>

#include "base/ids.h"
#include "base/sabotage.h"
#include "base/status.h"
#include "wire/messages.pb.h"

namespace upwell {

// Follows the requests to commit one id. The write may start again under a new id, or fail with a
// plain error, only while it is clear.
//
//   state    | the request leaves | TurnedDown | the next Try | Settled
//   ---------+--------------------+------------+--------------+--------
//   clear    | asked              | clear      | clear        | clear
//   asked    |                    | clear      | doubtful     | clear
//   doubtful | doubtful           | doubtful   | doubtful     | clear
class WriteDoubt {
 public:
  // `may_commit` is true in all states but the first, for a caller that may cancel the write.
  explicit WriteDoubt(bool& may_commit) : may_commit_(may_commit) {}

  bool clear() const { return !may_commit_; }

  // Call before each request, with its `began` and `asked_at`. Gives the `sent` for `Caller::Call`.
  bool* Try(Version began, Version asked_at = {}) {
    earlier_may_commit_ = may_commit_;
    earlier_ = may_commit_ ? latest_ : Positions{};
    latest_ = {std::max(earlier_.began, began), std::max({earlier_.asked_at, began, asked_at})};
    if (!may_commit_) undecided_through_ = began;
    return &may_commit_;
  }

  // The last request can never commit. That says nothing about those before it.
  void TurnedDown() {
    may_commit_ = earlier_may_commit_;
    latest_ = earlier_;
  }
  // The log has refused the id for good, or no request under it has committed or ever can.
  void Settled() { may_commit_ = earlier_may_commit_ = false; }

  // Whether all requests have expired without a verdict. The log forgets, so that takes answers
  // which together cover all of it since the first request. Call it for each answer.
  bool ProvesExpired(const pb::CommitResponse& response) {
    const Version from{response.undecided_from()};
    const bool gap = Raw(from) > Raw(undecided_through_) + 1;
    if (from == Version{} || (gap && !Sabotaged("overlook-forgotten-verdicts"))) return false;
    undecided_through_ = std::max(undecided_through_, Version{response.version()});
    return latest_.began < from || latest_.asked_at < Version{response.write_horizon()};
  }

  // What the caller is told if the write ends now.
  Status Explain(const Status& cause) const {
    if (clear() || Sabotaged("unknown-as-unavailable")) return cause;
    return Error(Code::kOutcomeUnknown,
                 "the change may or may not have committed ({}); read to see", cause.message());
  }

 private:
  struct Positions {
    Version began{};
    Version asked_at{};
  };

  bool& may_commit_;
  bool earlier_may_commit_ = false;
  Positions latest_{kLatest, kLatest};  // No request that may commit has later ones.
  Positions earlier_;                   // The same, before the last try.
  Version undecided_through_{};         // None of them had committed by this position.
};

}  // namespace upwell
