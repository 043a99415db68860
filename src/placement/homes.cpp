#include "placement/homes.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <optional>
#include <ranges>

#include "base/check.h"
#include "placement/partners.h"
#include "placement/weights.h"

namespace upwell {
namespace {

using Homes = std::array<NodeId, kMostCopies>;

// Fills one of the homes of every shard at a time, keeping what it can.
class Dealer {
 public:
  Dealer(const Spacing& spacing, const std::map<NodeId, std::int64_t>& nodes,
         std::vector<Homes>& homes, std::size_t founded_shards)
      : spacing_(spacing), homes_(homes), founded_shards_(founded_shards) {
    nodes_.reserve(nodes.size());
    for (const auto& [id, per_home] : nodes)
      by_id_[id] = &nodes_.emplace_back(Node{id, spacing.MachineOf(id), per_home});
    const auto [least, most] = std::ranges::minmax(nodes | std::views::values);
    const auto share = static_cast<std::int64_t>(homes.size() / nodes.size());
    // A large machine may have only small partners, which must not fill up before all others.
    stranger_burden_ = least * (least == most ? 2 * share + 1 : share / 2);
  }

  // Owners bear the reads, so they are levelled first, even where that displaces another home.
  void DealOwners() {
    for (first_ = stop_ = 0; NextGeneration();) {
      Fill();
      while (LevelOwners(/*spare_seconds=*/true)) {
      }
      while (LevelOwners(/*spare_seconds=*/false)) {
      }
    }
  }

  // The second homes, and then the third.
  void DealNext() {
    ++rank_;
    sent_.clear();
    for (Node& node : nodes_) node.load = 0;
    partners_.reset();
    // A third copy makes any two failures harmless, so it goes where it best spreads the work.
    if (rank_ == 1) partners_.emplace(spacing_, SharedShards());
    for (first_ = stop_ = 0; NextGeneration();) {
      Fill();
      while (Improve()) {
      }
    }
  }

 private:
  struct Node {
    NodeId id{};
    std::size_t machine = 0;
    std::int64_t per_home = 1;  // The burden of one.
    std::int64_t load = 0;      // Its homes up to the rank and the generation that are being dealt.

    std::int64_t BurdenWith(std::int64_t more) const { return (load + more) * per_home; }
  };
  using Cost = std::pair<int, std::int64_t>;  // A clash, and a burden.

  // An array lies on the shards that were founded, or on twice as many, and so on. So each of those
  // sets is levelled in turn, by moving only the shards that the one before lacks.
  bool NextGeneration() {
    first_ = stop_;
    stop_ = std::min(homes_.size(), std::max({founded_shards_, 2 * first_, first_ + 1}));
    return first_ < stop_;
  }

  Partners::Shared SharedShards() const {
    Partners::Shared shared;
    for (const Homes& homes : homes_) {
      if (by_id_.contains(homes[1]))
        ++shared[std::minmax(spacing_.MachineOf(homes[0]), spacing_.MachineOf(homes[1]))];
    }
    return shared;
  }

  void Count(const Homes& homes, int change) {
    by_id_.at(homes[rank_])->load += change;
    if (rank_ > 0) sent_[{homes[0], homes[rank_]}] += change;
  }

  void Put(Homes& homes, NodeId node) {
    homes[rank_] = node;
    Count(homes, 1);
  }

  int Clash(const Homes& homes, NodeId node) const {
    if (rank_ > 0) return spacing_.Clash({homes.data(), rank_}, node);
    return by_id_.contains(homes[1]) ? spacing_.Clash({&homes[1], 1}, node) : 0;
  }

  // An owner's shards are spread over its partners, so that its readers are if it fails. Other
  // nodes get them only where the partners would have far more than their share.
  std::int64_t Burden(std::size_t owners_machine, const Node& node) const {
    const bool is_stranger = partners_ && !partners_->Are(owners_machine, node.machine);
    return 2 * node.BurdenWith(1) + (is_stranger ? stranger_burden_ : 0);
  }

  Cost CostOf(const Homes& homes, const Node& node) const {
    const auto sent = sent_.find({homes[0], node.id});
    return {Clash(homes, node.id), Burden(OwnersMachine(homes), node) +
                                       (sent == sent_.end() ? 0 : sent->second * node.per_home)};
  }

  std::size_t OwnersMachine(const Homes& homes) const {
    return rank_ > 0 ? by_id_.at(homes[0])->machine : 0;
  }

  // Ties go round the nodes: owners in the lattice's order, and others at a distance that varies.
  NodeId Cheapest(std::size_t shard, const Homes& homes) const {
    const std::size_t count = nodes_.size();
    const std::size_t start = (shard + rank_ * (1 + shard / count % (count - 1))) % count;
    const std::size_t owners_machine = OwnersMachine(homes);
    NodeId best = nodes_[start].id;
    Cost least = CostOf(homes, nodes_[start]);
    for (const auto part : {std::span(nodes_).subspan(start), std::span(nodes_).first(start)}) {
      for (const Node& node : part) {
        // This runs for every node and shard, and the committer answers nobody meanwhile.
        if (least <= Cost(0, Burden(owners_machine, node)) || least <= CostOf(homes, node))
          continue;
        best = node.id;
        least = CostOf(homes, node);
      }
    }
    return best;
  }

  void Fill() {
    for (std::size_t shard = first_; shard < stop_; ++shard) {
      for (std::size_t rank = 0; rank < rank_; ++rank) ++by_id_.at(homes_[shard][rank])->load;
      if (by_id_.contains(homes_[shard][rank_])) Count(homes_[shard], 1);
    }
    for (std::size_t shard = first_; shard < stop_; ++shard) {
      Homes& homes = homes_[shard];
      if (!by_id_.contains(homes[rank_])) Put(homes, Cheapest(shard, homes));
    }
  }

  // Moves shards from the busiest nodes. It visits them at a stride, so that what a new node takes
  // is scattered over the lattice.
  bool LevelOwners(bool spare_seconds) {
    constexpr std::size_t kPrime = 104'729;
    std::int64_t most = 0;
    for (const Node& node : nodes_) most = std::max(most, node.BurdenWith(0));
    bool moved = false;
    for (std::size_t i = 0; i < stop_ - first_; ++i) {
      const std::size_t shard = first_ + i * kPrime % (stop_ - first_);
      Homes& homes = homes_[shard];
      if (by_id_.at(homes[0])->BurdenWith(0) < most) continue;
      const NodeId to = Cheapest(shard, spare_seconds ? homes : Homes{});
      if (by_id_.at(to)->BurdenWith(1) >= most) continue;
      Count(homes, -1);
      Put(homes, to);
      moved = true;
    }
    return moved;
  }

  // Each move lessens a clash, or else a sum of squares, so repeating this comes to an end.
  bool Improve() {
    bool moved = false;
    for (std::size_t shard = first_; shard < stop_; ++shard) {
      Homes& homes = homes_[shard];
      Count(homes, -1);
      const NodeId best = Cheapest(shard, homes);
      const bool is_better =
          CostOf(homes, *by_id_.at(best)) < CostOf(homes, *by_id_.at(homes[rank_]));
      Put(homes, is_better ? best : homes[rank_]);
      moved |= is_better;
    }
    return moved;
  }

  const Spacing& spacing_;
  std::vector<Node> nodes_;
  absl::flat_hash_map<NodeId, Node*> by_id_;
  std::vector<Homes>& homes_;
  const std::size_t founded_shards_;
  std::size_t first_ = 0;  // These two bound the shards that are being dealt.
  std::size_t stop_ = 0;
  std::int64_t stranger_burden_ = 0;
  std::size_t rank_ = 0;                                      // Of the home that is being dealt.
  absl::flat_hash_map<std::pair<NodeId, NodeId>, int> sent_;  // From an owner to a home.
  std::optional<Partners> partners_;
};

}  // namespace

pb::Homes PlanHomes(const LogState& state, const std::set<NodeId>& nodes, std::size_t copies) {
  const Spacing spacing(state, nodes);
  const std::size_t count = spacing.RoomFor(copies);
  std::vector<Homes> homes;
  homes.reserve(state.shards.size());
  for (const ShardEntry& shard : state.shards)
    std::ranges::fill(std::span(homes.emplace_back(shard.homes())).subspan(count), NodeId{});
  Dealer dealer(spacing, BurdensOfACopy(state, nodes), homes, state.found.shard_count());
  dealer.DealOwners();
  for (std::size_t rank = 1; rank < count; ++rank) dealer.DealNext();

  pb::Homes changes;
  if (copies != state.copies()) changes.set_copies(copies);
  for (std::uint32_t shard = 0; shard < homes.size(); ++shard) {
    const auto [owner, second, third] = homes[shard];
    UPWELL_CHECK(owner != second && owner != third && second != third,
                 "the homes of shard {} are nodes {}, {} and {}", shard, Raw(owner), Raw(second),
                 Raw(third));
    if (homes[shard] == state.shards[shard].homes()) continue;
    changes.add_shards(shard);
    changes.add_owners(Raw(owner));
    changes.add_seconds(Raw(second));
    if (third != NodeId{}) changes.add_thirds(Raw(third));
  }
  return changes;
}

bool HomesCanImprove(const LogState& state, const std::set<NodeId>& nodes) {
  const Spacing spacing(state, nodes);
  return std::ranges::any_of(state.shards, [&](const ShardEntry& shard) {
    const Homes homes = shard.homes();
    for (std::size_t rank = 1; rank < spacing.RoomFor(state.copies()); ++rank) {
      if (homes[rank] == NodeId{} || spacing.CanImprove({homes.data(), rank}, homes[rank]))
        return true;
    }
    return homes.back() != NodeId{} && state.copies() < kMostCopies;
  });
}

}  // namespace upwell
