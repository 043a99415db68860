#include "placement/homes.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <tuple>

#include "base/check.h"

namespace upwell {
namespace {

struct Pair {
  NodeId owner{};
  NodeId second{};
};

// Fills one of the two homes of every shard, keeping what it can.
class Dealer {
 public:
  Dealer(const LogState& state, const std::vector<NodeId>& nodes, std::vector<Pair>& homes)
      : nodes_(nodes), homes_(homes), all_(nodes.begin(), nodes.end()), spacing_(state, all_) {}

  void Deal(NodeId Pair::* place, NodeId Pair::* partner) {
    load_.clear();
    for (const NodeId node : nodes_) load_[node] = 0;
    for (Pair& pair : homes_) {
      // An owner is chosen first, and its second then keeps clear of it.
      const bool clashes = place == &Pair::second && Clash(pair.second, pair.owner) > 0;
      if (!load_.contains(pair.*place) || clashes) {
        pair.*place = {};
      } else {
        ++load_[pair.*place];
      }
    }
    for (std::size_t shard = 0; shard < homes_.size(); ++shard) {
      Pair& pair = homes_[shard];
      if (pair.*place != NodeId{}) continue;
      pair.*place = Lightest(shard, pair.*partner, place == &Pair::second);
      ++load_[pair.*place];
    }
    while (LevelOnce(place, partner)) {
    }
    // Owners bear the reads, so they are levelled even where that displaces a second.
    while (place == &Pair::owner && spacing_.spans_machines() && LevelOnce(place, nullptr)) {
    }
  }

 private:
  int Clash(NodeId a, NodeId b) const {
    if (b == NodeId{} || !load_.contains(a) || !load_.contains(b)) return 0;
    return spacing_.Clash(a, b);
  }

  // Ties go round the nodes: owners in the lattice's order, and seconds at a distance that varies,
  // so that a failed node's readers spread over many others.
  NodeId Lightest(std::size_t shard, NodeId partner, bool second) const {
    const std::size_t count = nodes_.size();
    const std::size_t start = shard + (second ? 1 + shard / count % (count - 1) : 0);
    NodeId best = nodes_[start % count];
    const auto cost = [&](NodeId node) { return std::tuple(Clash(node, partner), load_.at(node)); };
    auto least = cost(best);
    for (std::size_t i = 1; i < count; ++i) {
      const NodeId node = nodes_[(start + i) % count];
      // This runs for every node and shard, and the committer answers nobody meanwhile.
      if (least <= std::tuple(0, load_.at(node)) || least <= cost(node)) continue;
      best = node;
      least = cost(node);
    }
    return best;
  }

  // Moves shards from the busiest nodes. It visits them at a stride, so that what a new node takes
  // is scattered over the lattice.
  bool LevelOnce(NodeId Pair::* place, NodeId Pair::* partner) {
    constexpr std::size_t kPrime = 104'729;
    const int most = std::ranges::max_element(load_, {}, [](auto& n) { return n.second; })->second;
    bool moved = false;
    for (std::size_t i = 0; i < homes_.size(); ++i) {
      const std::size_t shard = i * kPrime % homes_.size();
      Pair& pair = homes_[shard];
      if (load_[pair.*place] < most) continue;
      const NodeId to =
          Lightest(shard, partner != nullptr ? pair.*partner : NodeId{}, place == &Pair::second);
      if (load_[to] + 1 >= most) continue;
      --load_[pair.*place];
      ++load_[to];
      pair.*place = to;
      moved = true;
    }
    return moved;
  }

  const std::vector<NodeId>& nodes_;
  std::vector<Pair>& homes_;
  const std::set<NodeId> all_;
  const Spacing spacing_;
  absl::flat_hash_map<NodeId, int> load_;
};

}  // namespace

bool SpanMachines(const LogState& state, const std::set<NodeId>& nodes) {
  return std::ranges::any_of(nodes, [&](NodeId node) {
    return node != *nodes.begin() && !state.ShareMachine(node, *nodes.begin());
  });
}

bool AwaitSecondMachine(const LogState& state, const std::set<NodeId>& nodes) {
  return state.nodes.size() < state.found.founders() && !SpanMachines(state, nodes);
}

bool CanTakeWrites(const LogState& state, const std::set<NodeId>& nodes) {
  const auto beside_them = [&](const auto& node) {
    return node.second.draining || state.ShareMachine(node.first, *nodes.begin());
  };
  return nodes.size() >= 2 &&
         (SpanMachines(state, nodes) || std::ranges::all_of(state.nodes, beside_them));
}

bool ShareRack(const LogState& state, NodeId a, NodeId b) {
  const std::string& rack = state.nodes.at(a).registration.rack();
  return !rack.empty() && rack == state.nodes.at(b).registration.rack();
}

Spacing::Spacing(const LogState& state, const std::set<NodeId>& nodes)
    : state_(state), nodes_(nodes), spans_machines_(SpanMachines(state, nodes)) {
  std::set<std::string_view> kernels;
  std::set<std::string_view> racks;
  for (const NodeId node : nodes) {
    const pb::Register& told = state.nodes.at(node).registration;
    if (!told.boot_id().empty()) kernels.insert(told.boot_id());
    racks.insert(told.rack());
  }
  spans_kernels_ = spans_machines_ && kernels.size() > 1;
  spans_racks_ = racks.size() > 1;
}

int Spacing::Clash(NodeId a, NodeId b) const {
  const auto kernel = [this](NodeId node) -> std::string_view {
    return state_.nodes.at(node).registration.boot_id();
  };
  if (a == b) return 8;
  if (spans_machines_ && state_.ShareMachine(a, b)) return 4;
  const bool same_kernel = spans_kernels_ && !kernel(a).empty() && kernel(a) == kernel(b);
  return (same_kernel ? 2 : 0) + (spans_racks_ && ShareRack(state_, a, b) ? 1 : 0);
}

bool Spacing::CanImprove(NodeId first, NodeId second) const {
  const int clash = Clash(first, second);
  return clash > 0 &&
         std::ranges::any_of(nodes_, [&](NodeId node) { return Clash(first, node) < clash; });
}

pb::Homes PlanHomes(const LogState& state, const std::vector<NodeId>& nodes) {
  std::vector<Pair> homes;
  homes.reserve(state.shards.size());
  for (const ShardEntry& shard : state.shards) {
    homes.push_back({shard.home_owner, shard.home_second});
  }
  Dealer dealer(state, nodes, homes);
  dealer.Deal(&Pair::owner, &Pair::second);
  dealer.Deal(&Pair::second, &Pair::owner);

  pb::Homes changes;
  for (std::uint32_t shard = 0; shard < homes.size(); ++shard) {
    const ShardEntry& now = state.shards[shard];
    UPWELL_CHECK(homes[shard].owner != homes[shard].second, "both homes of shard {} are node {}",
                 shard, Raw(homes[shard].owner));
    if (homes[shard].owner == now.home_owner && homes[shard].second == now.home_second) continue;
    changes.add_shards(shard);
    changes.add_owners(Raw(homes[shard].owner));
    changes.add_seconds(Raw(homes[shard].second));
  }
  return changes;
}

}  // namespace upwell
