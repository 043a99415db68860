#include "etcd/standby.h"

#include <spdlog/spdlog.h>

#include "base/status.h"
#include "etcd/member_directory.h"
#include "etcd/programs.h"
#include "etcd/roll_call.h"
#include "etcd/stand_in.h"

namespace upwell {
namespace {

constexpr Duration kStandbyPeriod = 2s;
constexpr Duration kTimeToCallBack = 10s;

// Asks each, since this machine could not join one that does not trust it, or runs a later etcd.
Result<EtcdEnsemble::Seating> AskForSeating(const EtcdEnsemble& ensemble,
                                            const std::vector<int>& running) {
  Status fit(Code::kUnavailable, "no member runs");
  for (const int member : running) {
    UPWELL_LET(state, ensemble.StatusOf(member));
    if (!fit.ok()) fit = CheckNotOlderThan(state.version());
  }
  UPWELL_TRY(fit);
  return ensemble.SeatingAt(running.front());
}

// Of several machines that try at once, etcd lets one succeed.
etcd::Txn Claim(const EtcdRoster& roster, int index, const std::string& address) {
  etcd::Txn txn;
  etcd::Condition& unchanged = *txn.add_conditions();
  unchanged.set_key(kRosterKey);
  if (roster.generation == 0) {
    unchanged.set_version(0);
  } else {
    unchanged.set_target(etcd::Condition::VALUE);
    unchanged.set_value(FormatRoster(roster));
  }
  EtcdRoster next{GenerationAfter(roster.generation), roster.members};
  next.members[index] = address;
  etcd::Put& put = *txn.add_then()->mutable_put();
  put.set_key(kRosterKey);
  put.set_value(FormatRoster(next));
  txn.add_then()->mutable_erase()->set_key(kSpareKey);
  etcd::Range& applicants = *txn.add_then()->mutable_erase();
  applicants.set_key(kApplicantPrefix);
  applicants.set_end(kApplicantsEnd);
  return txn;
}

// Raft would run over this machine's own connections, but no node could use a member that cannot be
// called. Gives nothing if the place is no longer to be had.
Task<Result<std::optional<EtcdView>>> AwaitCallBack(OwnPlace& place, int index, std::string address,
                                                    std::vector<int> running) {
  const EtcdRoster roster = place.roster();
  Status listening;
  Scope answering;
  answering.Spawn(Into(AnswerCallsBack(place, address), listening));
  for (const MonotonicTime end = Now() + kTimeToCallBack; Now() < end;
       co_await Sleep(kStandbyPeriod / 4)) {
    UPWELL_CO_TRY(listening);
    std::optional<EtcdView> view = co_await place.Look(/*everywhere=*/false);
    if (!view) continue;
    if (view->roster != roster ||
        std::ranges::count(WantedPlaces(place.options().own, *view), index) == 0)
      co_return std::optional<EtcdView>();
    if (IsReached(address, *view, running)) co_return view;
    if (std::ranges::count(view->applicants, address) == 0)
      co_await place.Put(kApplicantPrefix + address, address);
  }
  co_return Error(Code::kUnavailable,
                  "the members cannot reach {} and the port after it. Open those, or give --host",
                  address);
}

Task<Status> TryToTake(OwnPlace& place, FormerMember& former, const EtcdView& view,
                       const std::vector<int>& wanted) {
  const Candidate& own = place.options().own;
  if (wanted.empty()) co_return Status();
  if (WouldShareRack(own, view, wanted.front())) co_await Sleep(3 * kStandbyPeriod);
  const std::vector<MemberStatus> roll = co_await CallRoll(place);
  if (place.roster() != view.roster) co_return Status();
  const std::vector<int> running = MembersIn(roll, MemberStatus::State::kRunning);
  UPWELL_CO_LET(seating, AskForSeating(place.Ensemble(), running));
  for (const int index : wanted) {
    const std::optional<std::string> address = AddressIn(own, index);
    if (!address || !MayTake(index, view, roll, seating)) continue;
    if (former.Runs()) {  // Its successor has died, and the others may need its vote.
      if (index != place.lost_index()) continue;
      UPWELL_CO_TRY(MarkMayVote(place.dir()));
    } else {
      UPWELL_CO_LET(later, co_await AwaitCallBack(place, index, *address, running));
      if (!later) break;
      const std::vector<MemberStatus> later_roll = co_await CallRoll(place);
      if (place.roster() != view.roster || !MayTake(index, *later, later_roll, seating)) break;
      ForgetMayVote(place.dir());
    }
    // Any data here is from an earlier place, so no start may count on it.
    UPWELL_CO_TRY(BeginReplacement(place.dir()));
    spdlog::info("asking for the place of {}", view.roster.members[index]);
    co_await place.Send(Claim(view.roster, index, *address));
    co_await place.Look(/*everywhere=*/false);
    break;
  }
  co_return Status();
}

}  // namespace

Task<int> StandBy(OwnPlace& place) {
  if (const auto index = place.index()) co_return *index;
  spdlog::info("{} has no place in etcd, and stands by for one", place.options().own.host);
  bool has_warned = false;
  const auto warn_once = [&](const Status& status) {
    if (!std::exchange(has_warned, !status.ok()) && has_warned)
      spdlog::warn("cannot take a place for now: {}", status.message());
  };
  FormerMember former(place);
  Scope tending;
  tending.Spawn(former.Run());
  std::int64_t beat = 0;
  for (MonotonicTime beat_at = Now();; co_await Sleep(kStandbyPeriod)) {
    std::optional<EtcdView> view = co_await place.Look(/*everywhere=*/false);
    if (!view) {
      co_await place.HearArchive();
      co_await CallRoll(place);  // Members that wait tell their roster, and may wait for this one.
      view = co_await place.Look(/*everywhere=*/true);
    }
    if (const auto index = place.index()) co_return *index;
    if (view) former.Note(*view);
    if (!view)
      warn_once({Code::kUnavailable,
                 "no member answers. Each must run this release or a later one, with the same "
                 "credentials/etcd"});
    if (!view || IsAhead(place.dir())) continue;
    if (std::exchange(beat, view->spare_beat) != view->spare_beat) beat_at = Now();
    const bool is_spare = !WouldShareMachine(place.options().own, *view, std::nullopt);
    if (is_spare && (beat == 0 || Now() > beat_at + kSpareBeatPeriod))
      co_await place.Put(kSpareKey, "");
    const std::vector<int> wanted = WantedPlaces(place.options().own, *view);
    warn_once(co_await TryToTake(place, former, *view, wanted));
    if (const auto index = place.index()) co_return *index;
  }
}

}  // namespace upwell
