// Calls other members on a writer's behalf.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/common/options.h"
#include "node/replica/log_view.h"
#include "rpc/call.h"
#include "rpc/caller.h"
#include "wire/forward_methods.h"

namespace upwell {

// A writer then needs one connection and one message where it would need many, and a member that
// it cannot reach is no obstacle. The calls of many writers share the connections between nodes,
// and so their system calls and packets. No promise rests on this: the same receipts come back,
// and after any failure the writer goes to the members itself.
class Forwarder {
 public:
  Forwarder(const LogView& log, const NodeOptions& options, Caller& caller)
      : log_(log), options_(options), caller_(caller) {}

  // Fails with kUnavailable once `wanted()` is false. So it does if the member, which may hold
  // this call for `may_hold`, answers none for a long time. Requires a member that is not gone.
  template <typename M, typename Wanted>
  Task<Result<typename M::Response>> Call(MemberId member, const typename M::Request& request,
                                          MonotonicTime deadline, Duration may_hold,
                                          std::vector<Bytes> cells, Wanted wanted) {
    const NodeId node = log_.state().members.at(member).node;
    const MonotonicTime began = Now();
    std::optional<Result<Reply<typename M::Response>>> reply;
    Scope calling;
    calling.Spawn(
        Into(caller_.Call<M>(log_.AddressOf(member), request, deadline, std::move(cells)), reply));
    while (!co_await calling.Join(Now() + options_.failure_timeout / kLooksPerTimeout)) {
      const Duration silence = Now() - std::max(began + may_hold, answered_at_[node]);
      if (wanted() && silence < kPatientTimeouts * options_.failure_timeout) continue;
      co_return Error(Code::kUnavailable, "node {} does not answer", Raw(node));
    }
    UPWELL_CO_TRY(*reply);
    answered_at_[node] = Now();
    co_return std::move((*reply)->message);
  }

  // To the committer of the moment.
  Task<Result<pb::CommitResponse>> Commit(const pb::ForwardedCommit& forwarded,
                                          MonotonicTime deadline);

 private:
  static constexpr int kLooksPerTimeout = 8;
  static constexpr int kPatientTimeouts = 2;

  const LogView& log_;
  const NodeOptions& options_;
  Caller& caller_;
  absl::flat_hash_map<NodeId, MonotonicTime> answered_at_;
};

void Encode(const Origin& origin, pb::Sender* sender);
Origin Decode(const pb::Sender& sender);

}  // namespace upwell
