#include "client/cluster/holders.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/bytes.h"

namespace upwell {
namespace {

// Holders repeat their advice for as long as it holds. A crowd at one step is expected again at the
// next few, however slow the model is, since its first readers meet no load yet.
constexpr Duration kAdviceLasts = 10s;
constexpr Duration kCrowdReturnsWithin = 10min;
constexpr std::uint32_t kStepsAdvised = 4;
constexpr std::size_t kMaxAdvisedTiles = 16'384;
constexpr std::size_t kHoldersTried = 4;

constexpr int kLateWaits = 4;  // Times the usual.
// Less than this is what any machine's scheduler, or a new connection, may cost.
constexpr Duration kLeastPatience = 25ms;
constexpr int kWaitMemory = 16;  // In answers.
// Hedges may add this much to the requests. A reader that is stuck earns none, so time does too.
constexpr double kHedgesPerAnswer = 0.03;
constexpr double kMostSavedHedges = 16;
constexpr Duration kFreeHedgePeriod = 5s;
constexpr Duration kFirstPenalty = 250ms;
constexpr Duration kLongestPenalty = 4s;

// Stands for all the tiles of the chunk's step.
ChunkKey WholeStep(ChunkKey chunk) {
  chunk.tile.fill(UINT32_MAX);
  return chunk;
}

// The same in every process. The step is left out, so that a sweep keeps its holder.
std::uint64_t HashOfTile(const ChunkKey& chunk, std::uint64_t seed) {
  return Checksum(std::as_bytes(std::span(chunk.tile)), Raw(chunk.array) + seed);
}

NodeId HolderAt(const ClusterMap& map, std::span<const NodeId> members, ChunkKey chunk,
                std::size_t place) {
  if (place < members.size()) return members[place];
  std::vector<NodeId> others(map.up_nodes().begin(), map.up_nodes().end());
  std::erase_if(others, [&](NodeId node) { return std::ranges::count(members, node) != 0; });
  if (others.empty()) return members[place % members.size()];
  // Readers often want several variables of one region, so tiles that differ only in their first
  // dimension begin far apart: at the half of the nodes, then at the quarters, and so on.
  for (std::size_t part = others.size() / 2; chunk.tile[0] != 0; chunk.tile[0] /= 2, part /= 2)
    place += chunk.tile[0] % 2 * part;
  return others[(HashOfTile(chunk, 0) % others.size() + place) % others.size()];
}

}  // namespace

std::uint32_t Holders::State::WidthFor(const Layout& layout, ChunkKey chunk,
                                       MonotonicTime now) const {
  const std::uint32_t step = std::exchange(chunk.step, 0);
  const auto found = advice.find(chunk);
  if (found == advice.end()) return 0;
  const Advice& last = found->second;
  // The advice may have come with a guess, which is a step ahead of its reader.
  const bool same_shard =
      step == last.step || step + 1 == last.step || layout.shard_strides[layout.order_dim] == 0;
  const bool follows = step > last.step && step - last.step <= kStepsAdvised;
  const bool holds = (same_shard && now - last.when < kAdviceLasts) ||
                     (follows && now - last.when < kCrowdReturnsWithin);
  return holds ? last.width : 0;
}

double Holders::State::ShedBy(NodeId node, MonotonicTime now) const {
  const auto known = nodes.find(node);
  return known != nodes.end() && now < known->second.answered + kAdviceLasts ? known->second.shed
                                                                             : 0;
}

std::optional<Holders::Choice> Holders::Choose(const ClusterMap& map,
                                               const std::set<NodeId>& avoided,
                                               const Layout& layout, ShardId shard,
                                               const std::optional<ChunkKey>& first,
                                               bool wants_lease, ReaderId reader,
                                               MonotonicTime now) const {
  const ChunkKey chunk = first.value_or(ChunkKey{});  // No array has the id zero.
  absl::InlinedVector<NodeId, 4> members;
  for (const ClusterMap::Member& member : map.WriteSet(shard)) {
    if (member.role == pb::ROLE_SERVING) members.push_back(member.node);
  }
  if (members.empty()) return std::nullopt;
  return state_.With([&](const State& state) -> std::optional<Choice> {
    Choice choice;
    const bool crowded = state.WidthFor(layout, WholeStep(chunk), now) != 0;
    const std::uint32_t advised =
        wants_lease && !crowded ? 0
                                : std::max(state.WidthFor(layout, chunk, now), crowded ? 1U : 0U);
    choice.spread.set_shard(Raw(shard));
    choice.spread.set_width(advised);
    choice.spread.set_crowded(crowded);
    const auto lot = [&](std::uint64_t draw) {
      return static_cast<double>(HashOfTile(chunk, draw) >> 11) * 0x1p-53;
    };
    const std::size_t width = std::max<std::size_t>(advised, 1);
    const auto own = static_cast<std::size_t>(width > 1 ? lot(Raw(reader)) * width : 0);
    const auto stride =
        1 + static_cast<std::size_t>(width > 2 ? lot(~Raw(reader)) * (width - 1) : 0);
    const auto holder = [&](std::size_t tries) {
      const std::size_t place = tries < width ? (own + tries * stride) % width : tries;
      return HolderAt(map, members, chunk, place + (crowded ? members.size() : 0));
    };
    // A tile that has one holder gives up whole steps, so that no chunk is needed on two nodes.
    const bool sheds =
        advised != 0 && lot(width > 1 || crowded ? Raw(reader) + 1 : chunk.step) <
                            state.ShedBy(holder(0), now) - state.ShedBy(holder(1), now);
    for (std::size_t tries = 0; tries < (advised == 0 ? members.size() : kHoldersTried); ++tries) {
      choice.node = holder(sheds && tries < 2 ? 1 - tries : tries);
      choice.detour = choice.node != members.front();
      const auto known = state.nodes.find(choice.node);
      const bool late = known != state.nodes.end() && now < known->second.late_until;
      if (!late && !avoided.contains(choice.node)) return choice;
    }
    return std::nullopt;
  });
}

// Holders differ a little in their advice, and each change moves readers, so the widest lasts.
void Holders::NoteAdvice(const Layout& layout, const ChunkKey& chunk, const pb::Spread& advice,
                         MonotonicTime now) {
  has_advice_ = true;
  state_.With([&](State& state) {
    if (state.advice.size() >= kMaxAdvisedTiles) state.advice.clear();
    const auto note = [&](ChunkKey key, std::uint32_t width) {
      const std::uint32_t old = state.WidthFor(layout, key, now);
      const std::uint32_t step = std::exchange(key.step, 0);
      if (width >= old - old / 4) state.advice[key] = {std::max(width, old), step, now};
    };
    note(chunk, advice.width());
    if (advice.crowded()) note(WholeStep(chunk), 1);
  });
}

void Holders::NoteAnswer(NodeId id, double shed, Duration waited, MonotonicTime now) {
  state_.With([&](State& state) {
    // One slow node must not pass for the usual.
    const Duration most = std::max(kLeastPatience, 2 * state.usual_wait);
    state.answers = std::min(state.answers + 1, kWaitMemory);
    state.usual_wait += (std::min(waited, most) - state.usual_wait) / state.answers;
    state.hedges = std::min(state.hedges + kHedgesPerAnswer, kMostSavedHedges);
    Node& node = state.nodes[id];
    node.shed = shed;
    node.answered = now;
  });
}

Duration Holders::Patience() const {
  return state_.With(
      [](const State& state) { return std::max(kLeastPatience, kLateWaits * state.usual_wait); });
}

bool Holders::TryHedge(MonotonicTime now) {
  return state_.With([&](State& state) {
    if (state.hedges >= 1) {
      --state.hedges;
    } else if (now >= state.next_free_hedge) {
      state.next_free_hedge = now + kFreeHedgePeriod;
    } else {
      return false;
    }
    return true;
  });
}

bool Holders::NoteLate(NodeId id, MonotonicTime now) {
  return state_.With([&](State& state) {
    Node& node = state.nodes[id];
    // Then it is that request which is slow, as for a load. To send all of a busy process's readers
    // to the other members, whose memory is cold, would make those late in turn.
    if (node.answered > now - kLeastPatience) return false;
    state.hedges = std::min(state.hedges + 1, kMostSavedHedges);
    if (now < node.late_until) return false;
    const bool again = node.late_until > now - kLongestPenalty;
    node.penalty = again ? std::min(2 * node.penalty, kLongestPenalty) : kFirstPenalty;
    node.late_until = now + node.penalty;
    return again;
  });
}

}  // namespace upwell
