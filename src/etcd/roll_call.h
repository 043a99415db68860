// Decides how a stopped etcd member may start, when it cannot tell whether its own disk is old.
#pragma once

#include <vector>

#include "etcd/ensemble.h"
#include "etcd/wal.h"
#include "host/host_runtime.h"

namespace upwell {

struct MemberStatus {
  enum class State : std::uint8_t { kAbsent, kWaiting, kRunning };

  State state = State::kAbsent;
  RaftPosition log_end = {};               // Of one that waits. Zero if it has no whole log.
  std::uint64_t last_committed_batch = 0;  // As in `MemberLog`.
};

enum class NextStep : std::uint8_t { kWait, kStart, kRejoin, kStandBack, kGiveUp };

// A member that finds a quorum running rejoins it. Otherwise, once all have been heard, the
// longest logs start one by one until there is a quorum: unless two disks are old, it has every
// committed entry. Gives up if no member has a log. With `trusted`, absent members are left out.
NextStep DecideStart(const std::vector<MemberStatus>& roll, int own, bool trusted);

// Whether Raft would prefer `log` to that of a waiting member, although it lacks a batch which that
// one has committed. It is then from before a recovery, or from an old copy that went on.
bool IsSuperseded(const MemberLog& log, const std::vector<MemberStatus>& roll);

std::vector<int> MembersIn(const std::vector<MemberStatus>& roll, MemberStatus::State state);

// Asks on the member's peer port, and waits for at most a second.
Task<MemberStatus> CallMember(HostRuntime& runtime, const EtcdEnsemble& ensemble, int member);

// Whether it takes a connection. A former member's certificate may no longer name its host.
Task<bool> Listens(HostRuntime& runtime, std::string address);

// Answers the others' calls, and calls them until `decide` gives something else than kWait.
using Decide = std::function<NextStep(const std::vector<MemberStatus>&)>;
Result<NextStep> AwaitTurn(const EtcdEnsemble& ensemble, int own, MemberStatus status,
                           const Decide& decide);

}  // namespace upwell
