// Asks etcd's members whether they run or wait, and answers for one that waits.
#pragma once

#include <vector>

#include "etcd/cold_start.h"
#include "etcd/own_place.h"

namespace upwell {

// These two ask on the members' peer ports, and wait for at most a second. A member that waits
// under another roster counts as absent.
Task<MemberStatus> CallMember(OwnPlace& place, EtcdRoster roster, int member);
Task<std::vector<MemberStatus>> CallRoll(OwnPlace& place, MemberStatus own = {});

// Whether it takes a connection. A former member's certificate may no longer name its host.
Task<bool> Listens(HostRuntime& runtime, std::string address);

// Says how far a member's log goes.
void SetReach(pb::MemberWord& word, std::uint64_t reach, PulseRange pulses);

struct Hearing {
  std::vector<MemberStatus> roll;
  // How long just those members have been absent, and what the nodes have said in that time.
  Duration lasted{};
  std::vector<pb::Testimony> testimonies = {};
};

// Answers the others' calls, and calls them until `decide` gives something else than kWait, or the
// roster changes.
using Decide = std::function<NextStep(const Hearing&)>;
Task<Result<NextStep>> AwaitTurn(OwnPlace& place, int own, MemberStatus status,
                                 const Decide& decide);

}  // namespace upwell
