// Calls other members on a writer's behalf.
#pragma once

#include "node/replica/log_view.h"
#include "rpc/call.h"
#include "rpc/caller.h"
#include "wire/forward_methods.h"

namespace upwell {

// A writer then needs no connection to the committer. The calls of many writers share the
// connections between nodes, and so their system calls and packets. No promise rests on this: after
// any failure the writer goes to the committer itself.
class Forwarder {
 public:
  Forwarder(const LogView& log, Caller& caller) : log_(log), caller_(caller) {}

  // Fails with kUnavailable once the log makes `wanted()` false.
  template <typename M, typename Wanted>
  Task<Result<typename M::Response>> Call(MemberId member, const typename M::Request& request,
                                          MonotonicTime deadline, std::vector<Bytes> cells,
                                          Wanted wanted, bool* sent = nullptr) {
    Future<Result<Reply<typename M::Response>>> reply;
    const auto call = [&]() -> Task<> {
      reply.Set(co_await caller_.Call<M>(log_.AddressOf(member), request, deadline,
                                         std::move(cells), sent));
    };
    const auto watch = [&]() -> Task<> {
      // Most calls end sooner, and a step's thousands would each wake for every batch.
      for (co_await Sleep(kUnwatched); wanted();) co_await log_.NextBatch();
      reply.Set(Status(Code::kUnavailable, "the member that was asked has been replaced"));
    };
    Scope calling;
    calling.Spawn(call());
    calling.Spawn(watch());
    co_await reply.Wait();
    UPWELL_CO_TRY(reply.value());
    co_return std::move(reply.value()->message);
  }

  // To the committer of the moment. Fails only if that may have got the request.
  Task<Result<pb::CommitResponse>> Commit(const pb::ForwardedCommit& forwarded,
                                          MonotonicTime deadline);

  // Members probe each other all the time, so one that hears no other is cut off.
  bool HasHeardAPeerSince(MonotonicTime time) const;

 private:
  static constexpr Duration kUnwatched = 100ms;

  const LogView& log_;
  Caller& caller_;
};

void Encode(const Origin& origin, pb::Sender* sender);
Origin Decode(const pb::Sender& sender);

}  // namespace upwell
