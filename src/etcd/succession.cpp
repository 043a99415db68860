#include "etcd/succession.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "host/address.h"

namespace upwell {
namespace {

constexpr Duration kTimeToJoin = 1min;

bool Misses(const EtcdView& view, int reporter, int place) {
  return reporter != place && view.HasReport(reporter) &&
         std::ranges::count(view.reports[reporter].missing(), view.roster.members[place]) > 0;
}

bool IsTakenForDead(const EtcdView& view, int place) {
  std::size_t count = 0;
  for (int reporter = 0; reporter < std::ssize(view.reports); ++reporter)
    count += Misses(view, reporter, place) ? 1 : 0;
  return count >= MajorityOf(view.reports.size());
}

bool HasMemberIn(const EtcdView& view, const std::string& rack, int besides) {
  for (int place = 0; place < std::ssize(view.reports); ++place) {
    if (place != besides && view.HasReport(place) && view.reports[place].rack() == rack)
      return !rack.empty();
  }
  return false;
}

}  // namespace

std::optional<std::string> AddressIn(const Candidate& own, int place) {
  if (place == own.founder) return own.founders[place];
  const auto is_here = [&](const std::string& one) { return ParseAddress(one)->host == own.host; };
  if (std::ranges::count_if(own.founders, is_here) > 1) return {};
  const bool is_ipv6 = own.host.find(':') != std::string::npos;
  return fmt::format("{}:{}", is_ipv6 ? "[" + own.host + "]" : own.host,
                     ParseAddress(own.founders[place])->port);
}

std::optional<int> PlaceOf(const Candidate& own, const EtcdRoster& roster) {
  for (int place = 0; place < std::ssize(roster.members); ++place) {
    if (AddressIn(own, place) == roster.members[place]) return place;
  }
  return {};
}

std::vector<std::string> Absences::Note(const EtcdView& view, const std::vector<MemberStatus>& roll,
                                        MonotonicTime now) {
  if (settled_.empty()) settled_ = view.roster.members;
  const auto before = std::exchange(absences_, {});
  std::vector<std::string> dead;
  for (std::size_t place = 0; place < roll.size(); ++place) {
    const std::string& address = view.roster.members[place];
    if (settled_[place] != address) settled_[place] = view.HasReport(place) ? address : "";
    if (roll[place].state == MemberStatus::State::kRunning) continue;
    const Duration patience = settled_[place].empty() ? patience_ + kTimeToJoin : patience_;
    const auto known = before.find(address);
    const Absence& absence = absences_[address] =
        known == before.end() ? Absence{now, view.head} : known->second;
    if (now >= absence.since + patience && view.head > absence.head) dead.push_back(address);
  }
  return dead;
}

bool WouldShareMachine(const Candidate& own, const EtcdView& view, std::optional<int> besides) {
  const auto shares = [&](const std::string& name, auto of_member) {
    std::set<std::string> theirs;
    for (int place = 0; place < std::ssize(view.reports); ++place) {
      if (place != besides && view.HasReport(place))
        theirs.insert((view.reports[place].*of_member)());
    }
    return !name.empty() && theirs.size() > 1 && theirs.contains(name);
  };
  return shares(own.machine, &pb::MemberReport::machine) ||
         shares(own.boot_id, &pb::MemberReport::boot_id);
}

std::vector<int> WantedPlaces(const Candidate& own, const EtcdView& view) {
  std::vector<int> dead;
  for (int place = 0; place < std::ssize(view.reports); ++place) {
    if (AddressIn(own, place) && IsTakenForDead(view, place) &&
        !WouldShareMachine(own, view, place))
      dead.push_back(place);
  }
  return dead;
}

bool WouldShareRack(const Candidate& own, const EtcdView& view, int place) {
  return HasMemberIn(view, own.rack, place);
}

bool MayTake(int place, const EtcdView& view, const std::vector<MemberStatus>& roll,
             const EtcdEnsemble::Seating& seating) {
  using enum MemberStatus::State;
  const std::vector<int> running = MembersIn(roll, kRunning);
  const bool is_settled = std::ranges::count(seating.votes, false) == 0;
  // Before any roster, only an operator can have changed the members, by editing the settings.
  if (seating.has_stranger && view.roster.generation == 0) return false;
  const bool is_next = is_settled || !seating.votes[place];
  return is_next && roll[place].state == kAbsent && running.size() >= MajorityOf(roll.size()) &&
         std::ranges::all_of(running, [&](int other) { return Misses(view, other, place); });
}

bool IsReached(const std::string& address, const EtcdView& view, const std::vector<int>& running) {
  return std::ranges::all_of(running, [&](int member) {
    return view.HasReport(member) &&
           std::ranges::count(view.reports[member].reached(), address) > 0;
  });
}

std::optional<int> PlaceJustLost(const Candidate& own, const EtcdRoster& left,
                                 const EtcdRoster& now) {
  const std::optional<int> place = PlaceOf(own, left);
  if (!place || PlaceOf(own, now) || now.generation <= left.generation) return {};
  std::vector<std::string> members = left.members;
  members[*place] = now.members[*place];
  return members == now.members ? place : std::nullopt;
}

}  // namespace upwell
