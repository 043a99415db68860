#include "client/catalog/margin.h"

#include <fmt/format.h>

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

std::string HostOf(const std::string& address) { return address.substr(0, address.rfind(':')); }

}  // namespace

Margin::Margin(const ClusterMap& map) : map_(map) {
  std::set<std::string_view> machines;
  std::set<std::string_view> kernels;
  for (const ClusterMap::Node& node : map.nodes()) {
    if (node.state() == pb::ClusterMap::NODE_DRAINED) continue;
    machines.insert(node.machine());
    // Until then the log cannot tell a second host from an earlier boot of the only one.
    if (IsRunning(node) || map.level() >= Level::kRelease07) kernels.insert(node.boot_id());
  }
  on_one_machine_ = machines.size() == 1 && !machines.contains("");
  kernels.erase("");
  on_several_kernels_ = !on_one_machine_ && kernels.size() > 1;
  on_one_host_ = !on_one_machine_ && kernels.size() == 1 &&
                 std::ranges::none_of(map.nodes(), [](const ClusterMap::Node& node) {
                   return IsRunning(node) && node.boot_id().empty();
                 });
  for (const ClusterMap::Node& node : map.nodes()) {
    if (IsRunning(node)) Join(node.address(), node.machine(), node.boot_id());
  }
}

void Margin::Join(const std::string& name, const std::string& machine, const std::string& boot_id) {
  units_.Add(name, on_one_machine_ ? "" : machine, on_several_kernels_ ? boot_id : "");
}

// A site's own etcd tells nothing but its hosts.
const ClusterMap::Node* Margin::NodeBeside(const std::string& member) const {
  const std::string host = HostOf(member);
  const auto found = std::ranges::find_if(map_.nodes(), [&](const ClusterMap::Node& node) {
    return IsRunning(node) &&
           (units_.Of(node.address()) == units_.Of(host) || HostOf(node.address()) == host);
  });
  return found == map_.nodes().end() ? nullptr : &*found;
}

std::string Margin::UnitOfMember(const std::string& member) const {
  if (on_one_machine_) return member;
  const ClusterMap::Node* node = NodeBeside(member);
  return units_.Of(node == nullptr ? HostOf(member) : node->address());
}

void Margin::Hear(const ClusterMap::Node& node, const pb::StatusResponse& response) {
  const auto hidden = response.counters().find("host_hidden_now");
  has_hidden_host_ |= hidden != response.counters().end() && hidden->second > 0;
  if (response.fit_member() != node.member()) return;
  const auto uncopied = response.counters().find("uncopied_pieces_now");
  fit_[NodeId{node.id()}] = uncopied != response.counters().end() && uncopied->second == 0;
  if (&node != map_.committer() || !response.has_notaries()) return;
  notaries_ = response.notaries();
  etcd_ = response.etcd();
  bookmarks_ = response.bookmarks();
  for (const auto& [member, machine] : etcd_.machines()) Join(HostOf(member), machine, "");
  for (const auto& [member, boot_id] : etcd_.boot_ids()) Join(HostOf(member), "", boot_id);
}

int Margin::SpareCopies() const {
  int spare = map_.shard_count() == 0 ? 0 : static_cast<int>(map_.copies()) - 1;
  for (std::uint32_t shard = 0; shard < map_.shard_count(); ++shard) {
    std::map<std::string, int> copies;
    for (const ClusterMap::Member& member : map_.WriteSet(ShardId{shard})) {
      const auto node = fit_.find(member.node);
      if ((member.role == pb::ROLE_SERVING || Sabotaged("count-unfinished-copies")) &&
          node != fit_.end() && node->second)
        ++copies[units_.Of(map_.Find(member.node)->address())];
    }
    spare = std::min(spare, SpareUnits(copies, 1));
  }
  return spare;
}

// A node that is being drained stands in for no other.
int Margin::SpareMachines() const {
  std::map<std::string, int> machines;
  for (const auto& [id, has_all_pieces] : fit_) {
    if (map_.Find(id)->state() == pb::ClusterMap::NODE_UP)
      machines[units_.Of(map_.Find(id)->address())] = 1;
  }
  return std::min(SpareUnits(machines, kFewestCopies), SpareAmong(bookmarks_));
}

int Margin::SpareEtcdMembers() const {
  std::map<std::string, int> members;
  for (const std::string& address : etcd_.addresses()) ++members[UnitOfMember(address)];
  return SpareUnits(members, etcd_.needed());
}

int Margin::SpareAmong(const pb::Voters& nodes) const {
  std::map<std::string, int> seats;
  for (const auto& [id, has_all_pieces] : fit_) {
    if (std::ranges::count(nodes.addresses(), map_.Find(id)->address()) > 0)
      ++seats[units_.Of(map_.Find(id)->address())];
  }
  return SpareUnits(seats, nodes.needed());
}

std::string Margin::AdviceOnRacks() const {
  std::map<std::string, int> members;
  for (const ClusterMap::Node& node : map_.nodes()) {
    if (IsRunning(node) && !node.rack().empty()) members[node.rack()] = 0;
  }
  if (members.size() < VotersFor(kFewestCopies)) return "";
  for (const std::string& address : etcd_.addresses()) {
    const ClusterMap::Node* node = NodeBeside(address);
    if (node != nullptr && !node->rack().empty()) ++members[node->rack()];
  }
  for (const auto& [rack, count] : members) {
    if (count < 2 || std::cmp_greater_equal(etcd_.addresses_size() - count, etcd_.needed()))
      continue;
    return fmt::format(
        "{} members of etcd are in the rack {:?}, whose loss would stop the cluster; move one",
        count, rack);
  }
  return "";
}

void Margin::Report(ClusterStatus& status) const {
  status.on_one_machine = on_one_machine_;
  status.on_one_host = on_one_host_;
  if (!notaries_ || map_.level() < Level::kRelease05) return;
  if (has_hidden_host_ && !on_one_machine_) return;  // It may fail together with any other.
  const auto committer = std::ranges::find(status.nodes, true, &NodeStatus::committer);
  if (std::string advice = AdviceOnRacks(); !advice.empty() && committer != status.nodes.end()) {
    committer->advice.push_back(std::move(advice));
    committer->counters["etcd_needs_one_rack_now"] = 1;
  }
  std::tie(status.spare_failures, status.shortage) = std::min(
      {std::pair(SpareCopies(), Shortage::kCopies), std::pair(SpareMachines(), Shortage::kMachines),
       std::pair(SpareEtcdMembers(), Shortage::kEtcdMembers),
       std::pair(SpareAmong(*notaries_), Shortage::kNotaries)});
}

}  // namespace upwell
