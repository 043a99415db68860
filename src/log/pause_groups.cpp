#include "log/pause_groups.h"

#include <algorithm>
#include <boost/pending/disjoint_sets.hpp>

namespace upwell {
namespace {

struct GroupBy {
  bool name = false;
  bool kernel = false;
};

PauseGroups GroupNodes(const LogState& state, GroupBy by) {
  std::vector<NodeId> ids;
  boost::disjoint_sets_with_storage<> sets(state.nodes.size());
  std::map<std::string_view, std::size_t> first_with_name;
  std::map<std::string_view, std::size_t> first_with_kernel;
  for (const auto& [id, node] : state.nodes) {
    const pb::Register& told = node.registration;
    // One that is down has the id of a kernel that may have been restarted since.
    const bool is_unknown = told.boot_id().empty() || !state.InGoodStanding(node.member);
    if (node.drained || (by.kernel && !by.name && is_unknown)) continue;
    const std::size_t place = ids.size();
    ids.push_back(id);
    if (by.name && !told.machine().empty())
      sets.union_set(place, first_with_name.try_emplace(told.machine(), place).first->second);
    if (by.kernel && !told.boot_id().empty())
      sets.union_set(place, first_with_kernel.try_emplace(told.boot_id(), place).first->second);
  }
  PauseGroups groups;
  for (std::size_t place = 0; place < ids.size(); ++place)
    groups.numbers[ids[place]] = static_cast<std::uint32_t>(sets.find_set(place)) + 1;
  return groups;
}

}  // namespace

PauseGroups PauseGroupsOf(const LogState& state) {
  for (const GroupBy by :
       {GroupBy{.name = true, .kernel = true}, GroupBy{.name = true}, GroupBy{.kernel = true}}) {
    PauseGroups groups = GroupNodes(state, by);
    const auto is_apart = [&](const auto& node) {
      return node.second != groups.numbers.begin()->second;
    };
    if (std::ranges::any_of(groups.numbers, is_apart)) return groups;
  }
  return {.numbers = GroupNodes(state, {}).numbers, .one_machine = true};
}

std::set<NodeId> NodesOfOutgrownGroup(const LogState& state) {
  const auto [groups, one_machine] = PauseGroupsOf(state);
  if (one_machine || state.lease() == Duration{}) return {};
  std::set<std::uint32_t> with_homes;
  for (const ShardEntry& shard : state.shards) {
    for (const NodeId home : {shard.home_owner, shard.home_second}) {
      if (const auto found = groups.find(home); found != groups.end())
        with_homes.insert(found->second);
    }
  }
  std::set<NodeId> nodes;
  for (const auto& [node, group] : groups) {
    if (with_homes.size() == 1 && with_homes.contains(group)) nodes.insert(node);
  }
  return nodes;
}

}  // namespace upwell
