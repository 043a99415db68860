// Backs a lease with another machine's, since a pause may have stopped the clock that times it.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "node/replica/barriers.h"
#include "rpc/caller.h"
#include "wire/ahead_methods.h"
#include "wire/holder_methods.h"

namespace upwell {

// A paused machine may wake with a lease that looks valid long after the cluster has gone on
// without it. One pause stops only one pause group, so of two members in different groups, one has
// a true lease. A member that has applied as much as the other's **word** names is thus as fresh
// as a lease makes it, whichever of them was paused.
//
// Readers fetch that word themselves: see client/cluster/sentries.h. This class gives it, and
// fetches it for all other calls.
class SecondClock {
 public:
  SecondClock(const LogView& log, Counters& counters, Caller& caller, Barriers& barriers)
      : log_(log),
        caller_(caller),
        barriers_(barriers),
        checks_(counters["clock_checks"]),
        confirmations_(counters["confirmations"]) {}

  void OnRecord(const AppliedRecord& applied);
  Task<> Run();

  // On success, this node has applied every edit that was acknowledged before the call, and knows
  // if it has lost a shard. All who wait at one time share one question.
  Task<Status> Check();
  // Gives this node's word with the answer, if it has a lease.
  void AddWord(const pb::ReadRequest& request, pb::ReadResponse& response);
  // Answers every alarm that stands here. They have left on return.
  Task<> RaiseAlarms();

  Answered<LeaseLeftMethod> LeaseLeft(const pb::Empty& request);
  Answered<ConfirmMethod> Confirm(const pb::ConfirmRequest& request);
  Answered<AlarmMethod> AwaitAlarm(const pb::ConfirmRequest& request);

 private:
  void FindPeers();
  Result<pb::Word> GiveWord();
  Task<> AskPeer(Future<Status> checked);
  Task<> AwaitRenewal(Future<Status> checked);
  void Ring();

  const LogView& log_;
  Caller& caller_;
  Barriers& barriers_;
  std::int64_t& checks_;
  std::int64_t& confirmations_;
  Version last_edit_{};
  Version last_expulsion_{};
  std::optional<Version> peers_as_of_;
  bool one_machine_ = false;
  std::vector<MemberId> peers_;         // In good standing, and in other groups.
  std::size_t turn_ = 0;                // Moves on when a peer fails or is late.
  std::optional<Future<Status>> next_;  // Not yet begun, so new callers may join it.
  Signal wanted_;
  absl::flat_hash_set<std::uint64_t> alarms_;  // Those that stand.
  Signal alarm_set_;
  Signal rung_;
};

}  // namespace upwell
