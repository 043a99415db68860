#include "placement/seats.h"

#include <algorithm>

#include "base/sabotage.h"

namespace upwell {
namespace {

bool HasOneMachine(const LogState& state, NodeId any) {
  return std::ranges::all_of(state.nodes, [&](const auto& node) {
    return node.second.drained || state.ShareMachine(any, node.first);
  });
}

}  // namespace

pb::Panel ChoosePanel(const LogState& state, int most_spares, const std::set<std::uint64_t>& deaf) {
  std::vector<const pb::Register*> willing;
  for (const auto& [id, node] : state.nodes) {
    if (state.InGoodStanding(node.member) && !node.draining && node.registration.has_notary() &&
        !deaf.contains(node.registration.notary().token()))
      willing.push_back(&node.registration);
  }
  std::vector<const pb::Register*> chosen;
  const auto sharing = [&](const pb::Register* node, auto name) {
    return (node->*name)().empty() ? 0 : std::ranges::count(chosen, (node->*name)(), name);
  };
  const std::size_t wanted = Sabotaged("two-notaries") ? 2 : VotersFor(state.copies());
  const std::size_t most = wanted + (state.level >= Level::kRelease07 ? most_spares : 0);
  // On etcd's machines, a failure that takes a lone bench has stopped all changes anyway. Several
  // benches cannot all be there, and keep clear of those machines, which are the busiest.
  const auto drawbacks = [&](const pb::Register* node) {
    const bool sits =
        std::ranges::count(state.panel.seats(), node->notary().token(), &pb::Notary::token) > 0;
    return std::tuple(sharing(node, &pb::Register::rack), sharing(node, &pb::Register::boot_id),
                      node->notary().beside_etcd() == (most > wanted), !sits);
  };
  // A spare must not let one machine, kernel or rack be all that a reader needs, unless one is.
  const auto is_unfit_spare = [&](const pb::Register* node) {
    const auto crowds = [&](auto name, int most) {
      return sharing(node, name) >= most && sharing(node, name) < std::ssize(chosen);
    };
    return HasOneMachine(state, NodeId{node->node()}) || crowds(&pb::Register::boot_id, 1) ||
           crowds(&pb::Register::rack, 2);
  };
  while (chosen.size() < most && !willing.empty()) {
    const NodeId best{chosen.emplace_back(std::ranges::min(willing, {}, drawbacks))->node()};
    const bool may_share = HasOneMachine(state, best);
    std::erase_if(willing, [&](const pb::Register* node) {
      const NodeId id{node->node()};
      return id == best || (!may_share && state.ShareMachine(id, best)) ||
             (chosen.size() >= wanted && is_unfit_spare(node));
    });
  }
  if (chosen.size() < 2) return {};
  std::ranges::sort(chosen, {}, &pb::Register::node);
  pb::Panel panel;
  for (const pb::Register* node : chosen)
    (*panel.add_seats() = node->notary()).set_node(node->node());
  panel.set_spares(chosen.size() - std::min(chosen.size(), wanted));
  panel.set_unanimous(state.level >= Level::kRelease06);
  return panel;
}

}  // namespace upwell
