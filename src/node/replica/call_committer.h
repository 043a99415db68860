// Calls whichever member the log names as the committer.
#pragma once

#include "node/replica/log_view.h"
#include "rpc/caller.h"

namespace upwell {

// Fails with kUnavailable if there is no committer.
template <typename M>
Task<Result<Reply<typename M::Response>>> CallCommitter(Caller& caller, const LogView& log,
                                                        const typename M::Request& request,
                                                        Duration timeout) {
  const MemberId committer = log.state().committer;
  if (committer == MemberId{}) co_return Error(Code::kUnavailable, "there is no committer");
  co_return co_await caller.Call<M>(log.AddressOf(committer), request, Now() + timeout);
}

}  // namespace upwell
