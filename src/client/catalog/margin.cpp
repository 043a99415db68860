#include "client/catalog/margin.h"

#include <algorithm>
#include <climits>
#include <set>

#include "base/sabotage.h"

namespace upwell {
namespace {

// How many units may fail, those with the most votes first.
int SpareUnits(const std::map<std::string, int>& votes_by_unit, std::int64_t needed) {
  if (needed == 0) return INT_MAX;
  std::multiset<int> votes;
  for (const auto& [unit, count] : votes_by_unit) votes.insert(count);
  while (needed > 0 && !votes.empty()) needed -= votes.extract(votes.begin()).value();
  return static_cast<int>(votes.size());
}

}  // namespace

Margin::Margin(const ClusterMap& map) : map_(map) {
  std::set<std::string_view> machines;
  std::set<std::string_view> kernels;
  for (const ClusterMap::Node& node : map.nodes()) {
    if (node.state() != pb::ClusterMap::NODE_DRAINED) machines.insert(node.machine());
    if (IsRunning(node)) kernels.insert(node.boot_id());
  }
  on_one_machine_ = machines.size() == 1 && !machines.contains("");
  on_several_kernels_ = !on_one_machine_ && kernels.size() > 1 && !kernels.contains("");
}

std::string Margin::UnitOf(const ClusterMap::Node& node) const {
  if (on_several_kernels_) return node.boot_id();
  return on_one_machine_ || node.machine().empty() ? node.address() : node.machine();
}

void Margin::Hear(const ClusterMap::Node& node, const pb::StatusResponse& response) {
  if (response.fit_member() != node.member()) return;
  const auto uncopied = response.counters().find("uncopied_pieces_now");
  fit_[NodeId{node.id()}] = {UnitOf(node),
                             uncopied != response.counters().end() && uncopied->second == 0};
  if (&node != map_.committer() || !response.has_notaries()) return;
  notaries_ = response.notaries();
  etcd_ = response.etcd();
}

int Margin::SpareCopies() const {
  int spare = map_.shard_count() == 0 ? 0 : static_cast<int>(map_.copies()) - 1;
  for (std::uint32_t shard = 0; shard < map_.shard_count(); ++shard) {
    std::map<std::string, int> copies;
    for (const ClusterMap::Member& member : map_.WriteSet(ShardId{shard})) {
      const auto node = fit_.find(member.node);
      if ((member.role == pb::ROLE_SERVING || Sabotaged("count-unfinished-copies")) &&
          node != fit_.end() && node->second.has_all_pieces)
        ++copies[node->second.unit];
    }
    spare = std::min(spare, SpareUnits(copies, 1));
  }
  return spare;
}

// A node that is being drained stands in for no other.
int Margin::SpareMachines() const {
  std::map<std::string, int> machines;
  for (const auto& [id, node] : fit_) {
    if (map_.Find(id)->state() == pb::ClusterMap::NODE_UP) machines[node.unit] = 1;
  }
  return SpareUnits(machines, kFewestCopies);
}

int Margin::SpareEtcdMembers() const {
  std::map<std::string, int> members;
  for (const std::string& address : etcd_.addresses())
    ++members[on_one_machine_ ? address : address.substr(0, address.rfind(':'))];
  return SpareUnits(members, etcd_.needed());
}

int Margin::SpareNotaries(const pb::Voters& notaries) const {
  std::map<std::string, int> seats;
  for (const auto& [id, node] : fit_) {
    if (std::ranges::count(notaries.addresses(), map_.Find(id)->address()) > 0) ++seats[node.unit];
  }
  return SpareUnits(seats, notaries.needed());
}

void Margin::Report(ClusterStatus& status) const {
  status.on_one_machine = on_one_machine_;
  if (!notaries_ || map_.level() < Level::kRelease05) return;
  std::tie(status.spare_failures, status.shortage) = std::min(
      {std::pair(SpareCopies(), Shortage::kCopies), std::pair(SpareMachines(), Shortage::kMachines),
       std::pair(SpareEtcdMembers(), Shortage::kEtcdMembers),
       std::pair(SpareNotaries(*notaries_), Shortage::kNotaries)});
}

}  // namespace upwell
