// What every part of a node needs to know.
#pragma once

#include <map>
#include <vector>

#include "base/counters.h"
#include "log/machine.h"
#include "node/node.h"
#include "node/pacer.h"
#include "rpc/caller.h"
#include "tiers/archive_index.h"
#include "wire/peer_methods.h"

namespace upwell {

template <typename M>
using Answered = Task<Result<Answer<typename M::Response>>>;

struct NodeContext {
  NodeWorld world;
  const NodeOptions& options;
  Counters& counters;
  Caller caller;
  LogMachine log = {};
  Signal applied = {};  // After each batch.
  MemberId self{};      // Nobody until it has registered.
  Future<Result<NodeExit>> exit = {};
  Pacer pacer = {};
  std::map<ChunkKey, Status> losses = {};  // A few of the chunks that it could not build.

  const LogState& state() const { return log.state(); }
  bool InGoodStanding() const { return state().InGoodStanding(self); }
  bool IsCommitter() const { return self != MemberId{} && state().committer == self; }
  const Seat* SeatIn(ShardId shard) const { return state().shard(shard).SeatOf(self); }
  bool Owns(ShardId shard) const {
    return self != MemberId{} && state().shard(shard).Owner() == self;
  }
  // Requires a member that is not gone.
  const std::string& AddressOf(MemberId member) const {
    return state().AddressOf(state().members.at(member).node);
  }

  bool Serves(ShardId shard) const {
    const Seat* seat = SeatIn(shard);
    return seat != nullptr && seat->role == pb::ROLE_SERVING;
  }
  ShardRoot RootOf(ShardId shard) const {
    return {shard, state().shard(shard).revision, state().shard(shard).root};
  }
  std::vector<ShardId> AllShards() const;

  // Gives false if the deadline came first.
  Task<bool> WaitApplied(Version version, MonotonicTime deadline);

  // Fails with kUnavailable if there is no committer.
  template <typename M>
  Task<Result<Reply<typename M::Response>>> CallCommitter(const typename M::Request& request,
                                                          Duration timeout) {
    if (state().committer == MemberId{})
      co_return Error(Code::kUnavailable, "there is no committer");
    co_return co_await caller.Call<M>(AddressOf(state().committer), request, Now() + timeout);
  }
};

}  // namespace upwell
