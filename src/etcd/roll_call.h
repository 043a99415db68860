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

// Whether nothing on this machine listens where a member with that address would.
bool IsPortFree(OwnPlace& place, const std::string& address);

// Fails unless calls for this machine's member come here. Its directory or its flags may be a
// clone's, and two processes under one identity could each vote.
Task<Status> CheckAddressIsOwn(OwnPlace& place);

// The token with which a running member was founded, or else nothing. See `EtcdEnsemble::Command`.
Task<Result<std::string>> AskForToken(OwnPlace& place, int member);

// A machine that wants a place answers on both ports of its `address`, until this is cancelled.
Task<Status> AnswerCallsBack(OwnPlace& place, std::string address);
// Gives those that have answered.
Task<std::vector<std::string>> CallBack(OwnPlace& place, std::vector<std::string> applicants);

// For a member that runs in the place `own`, or has just lost it. Tells those that wait how far its
// log goes, if they need to know.
Task<> TellReach(const OwnPlace& place, int own, const std::vector<MemberStatus>& roll);

// For a stopped member that has lost the place `lost`. Asks its successor, which hears the nodes,
// whether `CheckAbsentAreNotNeeded` would pass with it.
Task<bool> OfferToStandIn(const OwnPlace& place, int lost);

struct Hearing {
  std::vector<MemberStatus> roll;
  // How long just those members have been absent, and what the nodes have said in that time.
  Duration lasted{};
  std::vector<pb::Testimony> testimonies = {};
  std::optional<StandIn> stand_in = {};
};

// Answers the others' calls, and calls them until `decide` gives something else than kWait, or the
// roster changes.
using Decide = std::function<NextStep(const Hearing&)>;
Task<Result<NextStep>> AwaitTurn(OwnPlace& place, int own, MemberStatus status,
                                 const Decide& decide);

}  // namespace upwell
