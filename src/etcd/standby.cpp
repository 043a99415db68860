#include "etcd/standby.h"

#include <spdlog/spdlog.h>

#include "base/status.h"
#include "etcd/member_directory.h"
#include "etcd/programs.h"
#include "etcd/roll_call.h"

namespace upwell {
namespace {

constexpr Duration kStandbyPeriod = 2s;

// Asks each, since this machine could not join one that does not trust it, or runs a later etcd.
Result<EtcdEnsemble::Seating> AskForSeating(const EtcdEnsemble& ensemble,
                                            const std::vector<int>& running) {
  Status fit(Code::kUnavailable, "no member runs");
  for (const int member : running) {
    UPWELL_LET(state, ensemble.Control({member}, {"endpoint", "status", "-w=json"}));
    if (!fit.ok()) fit = CheckNotOlderThan(state);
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
  return txn;
}

Task<Status> TryToTake(OwnPlace& place, const EtcdView& view, const std::vector<int>& wanted) {
  const Candidate& own = place.options().own;
  if (wanted.empty()) co_return Status();
  if (WouldShareRack(own, view, wanted.front())) co_await Sleep(3 * kStandbyPeriod);
  const std::vector<MemberStatus> roll = co_await CallRoll(place);
  if (place.roster() != view.roster) co_return Status();
  UPWELL_CO_LET(seating,
                AskForSeating(place.Ensemble(), MembersIn(roll, MemberStatus::State::kRunning)));
  for (const int index : wanted) {
    const std::optional<std::string> address = AddressIn(own, index);
    if (!address || !MayTake(index, view, roll, seating)) continue;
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
  std::int64_t beat = 0;
  for (MonotonicTime beat_at = Now();; co_await Sleep(kStandbyPeriod)) {
    std::optional<EtcdView> view = co_await place.Look(/*everywhere=*/false);
    if (!view) {
      co_await place.HearArchive();
      co_await CallRoll(place);  // Members that wait tell their roster, and may wait for this one.
      view = co_await place.Look(/*everywhere=*/true);
    }
    if (const auto index = place.index()) co_return *index;
    if (!view)
      warn_once({Code::kUnavailable,
                 "no member answers. Each must run this release or a later one, with the same "
                 "credentials/etcd"});
    if (!view || IsAhead(place.dir())) continue;
    if (std::exchange(beat, view->spare_beat) != view->spare_beat) beat_at = Now();
    if (beat == 0 || Now() > beat_at + kSpareBeatPeriod) co_await place.Put(kSpareKey, "");
    const std::vector<int> wanted = WantedPlaces(place.options().own, *view);
    warn_once(co_await TryToTake(place, *view, wanted));
    if (const auto index = place.index()) co_return *index;
  }
}

}  // namespace upwell
