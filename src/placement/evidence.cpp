#include "placement/evidence.h"

#include <algorithm>
#include <ranges>
#include <vector>

#include "base/check.h"
#include "base/sabotage.h"

namespace upwell {

void Evidence::Add(MemberId member, const pb::HeartbeatRequest& heartbeat) {
  UPWELL_CHECK(state_.InGoodStanding(member), "member {} is no witness", Raw(member));
  const NodeId node = state_.members.at(member).node;
  const bool is_first = heartbeats_.emplace(node, &heartbeat).second;
  UPWELL_CHECK(is_first, "node {} would have two votes", Raw(node));
  for (const pb::Sighting& sighting : heartbeat.sightings()) {
    sightings_.emplace(MemberId{sighting.member()}, std::pair(member, &sighting));
  }
}

bool Evidence::BlamesAll(MemberId observer, MemberId besides) const {
  const auto is_blamed = [&](const pb::Sighting& sighting) {
    const MemberId other{sighting.member()};
    return other != besides && sighting.finding() >= pb::Sighting::LATE &&
           state_.InGoodStanding(other) && IsHeard(state_.members.at(other).node);
  };
  const auto& sightings = heartbeats_.at(state_.members.at(observer).node)->sightings();
  return std::ranges::count_if(sightings, is_blamed) >= kObservers - 1 &&
         !Sabotaged("believe-late-observer");
}

int Evidence::Count(NodeId node, pb::Sighting::Finding least, MemberId except) const {
  const MemberId member = state_.nodes.at(node).member;
  const auto [first, last] = sightings_.equal_range(member);
  return static_cast<int>(std::count_if(first, last, [&](const auto& entry) {
    const auto& [observer, sighting] = entry.second;
    // No lateness looks like a crash.
    return observer != except && sighting->finding() >= least &&
           (sighting->finding() == pb::Sighting::CRASHED || !BlamesAll(observer, member));
  }));
}

Duration Evidence::SilentFor(NodeId node) const {
  const MemberId member = state_.nodes.at(node).member;
  std::vector<Duration> times;
  for (auto [next, last] = sightings_.equal_range(member); next != last; ++next) {
    const auto& [observer, sighting] = next->second;
    if (!BlamesAll(observer, member)) times.emplace_back(sighting->silent_for_ns());
  }
  std::ranges::sort(times, std::greater());
  return std::ssize(times) >= kObserversToAgree ? times[kObserversToAgree - 1] : 0ns;
}

std::set<NodeId> Evidence::Fit(Duration most_disk_lag) const {
  std::set<NodeId> fit;
  for (const auto& [node, vitals] : heartbeats_) {
    if (!vitals->stopping() && !state_.nodes.at(node).draining && !vitals->on_trial() &&
        !vitals->disk_failed() && Duration(vitals->disk_lag_ns()) <= most_disk_lag) {
      fit.insert(node);
    }
  }
  return fit;
}

bool Evidence::Counts(const pb::Sighting& complaint) const {
  return complaint.complaints() > 0 && (!weights_.erratic.contains(complaint.client_machine()) ||
                                        Sabotaged("believe-erratic-machine"));
}

double Evidence::Complaints(NodeId node) const {
  double sum = 0;
  const MemberId member = state_.nodes.at(node).member;
  for (auto [next, last] = sightings_.equal_range(member); next != last; ++next) {
    if (Counts(*next->second.second)) sum += next->second.second->complaints();
  }
  return sum;
}

double Evidence::ComplainingMachines(NodeId node) const {
  std::set<std::uint32_t> machines;
  double unplaced = 0;  // A node of 0.7.0 does not say where they run.
  const MemberId member = state_.nodes.at(node).member;
  for (auto [next, last] = sightings_.equal_range(member); next != last; ++next) {
    const pb::Sighting& sighting = *next->second.second;
    if (sighting.client_machine() == 0) {
      unplaced += sighting.complaints();
    } else if (Counts(sighting)) {
      machines.insert(sighting.client_machine());
    }
  }
  return unplaced + static_cast<double>(machines.size());
}

template <typename Measure>
double Evidence::Median(Measure of_node) const {
  UPWELL_CHECK(!heartbeats_.empty());
  std::vector<double> values;
  for (const auto& [node, heartbeat] : heartbeats_) values.push_back(of_node(node));
  const auto middle = values.begin() + std::ssize(values) / 2;
  std::ranges::nth_element(values, middle);
  return *middle;
}

bool Evidence::WorksMost(NodeId node) const {
  const auto bytes = [this](NodeId any) { return heartbeats_.at(any)->bytes_per_s(); };
  return bytes(node) > std::max(1e6, 1.25 * Median(bytes));
}

// A sick node meets queues too, but only a few are sick at a time.
bool Evidence::ManyMeetQueues() const {
  const auto count =
      std::ranges::count_if(heartbeats_, [](auto& entry) { return entry.second->meets_queues(); });
  return count > kObserversToAgree && 4 * count >= std::ssize(heartbeats_);
}

bool Evidence::IsBusy(NodeId node) const {
  if (Sabotaged("blame-busy-node")) return false;
  const pb::HeartbeatRequest& own = *heartbeats_.at(node);
  const auto lateness = [this](NodeId any) {
    const auto [first, last] = sightings_.equal_range(state_.nodes.at(any).member);
    return std::count_if(first, last, [](auto& entry) { return entry.second.second->finding(); });
  };
  // A link that only peers find open does not explain why most clients get nothing through.
  const bool link_explains = own.link_is_full() && (Complaints(node) <= own.clients() ||
                                                    lateness(node) >= kObserversToAgree);
  // Where no link is fast, the one that carries clearly the most may be full.
  const bool carries_most =
      std::ranges::none_of(heartbeats_, [](auto& entry) { return entry.second->link_is_full(); }) &&
      WorksMost(node);
  // In a large step every link or loop is full, and which node is the latest is chance.
  const bool in_company = Median(lateness) >= kObserversToAgree || ManyMeetQueues();
  return own.loop_is_busy() ||
         ((link_explains || carries_most || in_company) && !Sabotaged("blame-full-link"));
}

// Clients whose own machine is starved or cut off complain of every node.
bool Evidence::IsOutOfReach(NodeId node) const {
  const double complaints = Complaints(node);
  if (complaints == 0 || Sabotaged("believe-any-client")) return complaints > 0;
  // A node that has just started has no clients yet, and one that is out of reach has none left.
  const auto clients = [this](NodeId any) { return heartbeats_.at(any)->clients(); };
  const auto machines = [this](NodeId any) { return heartbeats_.at(any)->client_machines(); };
  // A few machines among many get their way too, once their fault has proved to last.
  const bool is_borne_out =
      4 * ComplainingMachines(node) >= std::max<double>(machines(node), Median(machines)) ||
      weights_.long_blamed.contains(state_.nodes.at(node).member) ||
      Sabotaged("believe-one-machine");
  return is_borne_out && 4 * complaints >= std::max<double>(clients(node), Median(clients)) &&
         complaints > 4 * Median([this](NodeId any) { return Complaints(any); });
}

bool Evidence::AnyLacksPieces() const {
  return std::ranges::any_of(heartbeats_, [](auto& entry) { return entry.second->lacks_pieces(); });
}

}  // namespace upwell
