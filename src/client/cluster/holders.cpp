#include "client/cluster/holders.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "base/bytes.h"

namespace upwell {
namespace {

// Holders repeat their advice for as long as it holds. A crowd at one step is expected again at the
// next few, however slow the model is, since its first readers meet no load yet.
constexpr Duration kAdviceLasts = 10s;
constexpr Duration kCrowdReturnsWithin = 10min;
constexpr std::uint32_t kStepsAdvised = 4;
constexpr std::size_t kMaxAdvisedTiles = 16'384;
// Of one reader. Readers compare the newest step with some older ones, and each of those has a
// crowd.
constexpr std::size_t kMaxCrowds = 32;
constexpr std::uint32_t kPatchTiles = 2;  // Along each side.
constexpr std::size_t kHoldersTried = 4;

constexpr int kLateWaits = 4;  // Times the usual.
// Less than this is what any machine's scheduler, or a new connection, may cost.
constexpr Duration kLeastPatience = 25ms;
constexpr int kWaitMemory = 16;  // In answers.
constexpr Duration kFirstPenalty = 250ms;
constexpr Duration kLongestPenalty = 4s;

// The same in every process. The step is left out, so that a sweep keeps its holder.
std::uint64_t HashOfTile(const ChunkKey& chunk, std::uint64_t seed) {
  return Checksum(std::as_bytes(std::span(chunk.tile)), Raw(chunk.array) + seed);
}

// From 0 to 1. Neighbours lie far apart, so any region's tiles are dealt out evenly, as no hash
// would do. Readers often want several variables of one region, so tiles that differ only in their
// first dimension begin at the half, then at the quarters, and so on.
double StartOf(const Layout& layout, ChunkKey chunk) {
  constexpr std::array<double, kMaxRank> kPrimes{3, 2, 5, 7, 11, 13, 17, 19};
  double start = std::numbers::phi * static_cast<double>(Raw(chunk.array) % 1024);
  for (double part = 0.5; chunk.tile[0] != 0; chunk.tile[0] /= 2, part /= 2)
    start += chunk.tile[0] % 2 * part;
  for (int dim = 1; dim < layout.rank - 1; ++dim)
    start += chunk.tile[dim] * std::sqrt(kPrimes[layout.rank - 2 - dim]);
  return start - std::floor(start);
}

NodeId HolderAt(const ClusterMap& map, std::span<const NodeId> members, double start,
                std::size_t place) {
  if (place < members.size()) return members[place];
  const auto is_member = [&](NodeId node) { return std::ranges::count(members, node) != 0; };
  const auto at = [place](std::span<const NodeId> nodes, double from) {
    return nodes[(static_cast<std::size_t>(from * nodes.size()) + place) % nodes.size()];
  };
  std::vector<NodeId> others(map.up_nodes().begin(), map.up_nodes().end());
  if (std::erase_if(others, is_member); others.empty()) return members[place % members.size()];
  // So a tile keeps its helpers from one step's shard to the next, unless they are members there.
  const NodeId usual = at(map.up_nodes(), start);
  return is_member(usual) ? at(others, start * 1000) : usual;
}

}  // namespace

ChunkKey Holders::PatchOf(const Layout& layout, ChunkKey chunk) {
  for (int dim = std::max(layout.rank - 3, 1); dim < layout.rank - 1; ++dim)
    chunk.tile[dim] /= kPatchTiles;
  return chunk;
}

// The advice may have come with a guess, which is a step ahead of its reader.
bool Holders::Advice::Covers(std::uint32_t wanted, MonotonicTime now) const {
  if (wanted > step) return wanted - step <= kStepsAdvised && now - when < kCrowdReturnsWithin;
  return step - wanted <= 1 && now - when < kAdviceLasts;
}

bool Holders::State::IsCrowded(const ChunkKey& chunk, ReaderId reader, MonotonicTime now) const {
  const auto found = crowds.find(reader);
  return found != crowds.end() && std::ranges::any_of(found->second, [&](const Advice& crowd) {
           return crowd.Covers(chunk.step, now);
         });
}

std::uint32_t Holders::State::WidthFor(const Layout& layout, ChunkKey chunk,
                                       MonotonicTime now) const {
  const std::uint32_t step = std::exchange(chunk.step, 0);
  const auto found = advice.find(chunk);
  if (found == advice.end()) return 0;
  const Advice& last = found->second;
  const bool one_shard = layout.shard_strides[layout.order_dim] == 0;
  return last.Covers(step, now) || (one_shard && now - last.when < kAdviceLasts) ? last.width : 0;
}

double Holders::State::ShedBy(NodeId node, MonotonicTime now) const {
  const auto known = nodes.find(node);
  return known != nodes.end() && now < known->second.shed_until ? known->second.shed : 0;
}

std::optional<Holders::Choice> Holders::Choose(const ClusterMap& map,
                                               const std::set<NodeId>& avoided,
                                               const Layout& layout, ShardId shard,
                                               const std::optional<ChunkKey>& first,
                                               ReaderId reader, MonotonicTime now) const {
  const ChunkKey chunk = first.value_or(ChunkKey{});  // No array has the id zero.
  absl::InlinedVector<NodeId, 4> members;
  for (const ClusterMap::Member& member : map.WriteSet(shard)) {
    if (member.role == pb::ROLE_SERVING) members.push_back(member.node);
  }
  if (members.empty()) return std::nullopt;
  return state_.With([&](const State& state) -> std::optional<Choice> {
    Choice choice;
    const bool crowded = first && state.IsCrowded(chunk, reader, now);
    const std::uint32_t advised = std::max(state.WidthFor(layout, chunk, now), crowded ? 1U : 0U);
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
    const double start = StartOf(layout, crowded ? PatchOf(layout, chunk) : chunk);
    const auto holder = [&](std::size_t tries) {
      const std::size_t place = tries < width ? (own + tries * stride) % width : tries;
      return HolderAt(map, members, start, place + (crowded ? members.size() : 0));
    };
    const auto shed = [&](std::size_t tries) {
      return avoided.contains(holder(tries)) ? 1 : state.ShedBy(holder(tries), now);
    };
    // A tile that has one holder gives up whole steps, so that no chunk is needed on two nodes.
    // One that has few readers stays, since nobody would share the copies.
    const bool sheds = advised != 0 &&
                       lot(width > 1 || crowded ? Raw(reader) + 1 : chunk.step) < shed(0) - shed(1);
    for (std::size_t tries = sheds ? 1 : 0; tries < (advised == 0 ? members.size() : kHoldersTried);
         ++tries) {
      choice.node = holder(tries);
      choice.detour = choice.node != members.front();
      if (shed(tries) < 1) return choice;
    }
    return std::nullopt;
  });
}

// Holders differ a little in their advice, and each change moves readers, so the widest lasts.
void Holders::NoteAdvice(const Layout& layout, const ChunkKey& chunk, const pb::Spread& advice,
                         ReaderId reader, MonotonicTime now) {
  has_advice_ = true;
  state_.With([&](State& state) {
    if (state.advice.size() >= kMaxAdvisedTiles) state.advice.clear();
    const std::uint32_t old = state.WidthFor(layout, chunk, now);
    if (advice.width() >= old - old / 4)
      state.advice[{chunk.array, 0, chunk.tile}] = {std::max(advice.width(), old), chunk.step, now};
    if (!advice.crowded()) return;
    if (state.crowds.size() >= kMaxAdvisedTiles) state.crowds.clear();
    std::vector<Advice>& crowds = state.crowds[reader];
    std::erase_if(crowds, [&](const Advice& crowd) { return crowd.step == chunk.step; });
    if (crowds.size() == kMaxCrowds) crowds.erase(crowds.begin());
    crowds.push_back({1, chunk.step, now});
  });
}

bool Holders::NoteAnswer(NodeId id, double shed, Duration waited, Duration loading,
                         MonotonicTime now) {
  const Duration patience = Patience();
  const bool timely = waited < patience;
  state_.With([&](State& state) {
    // One slow node must not pass for the usual.
    const Duration most = std::max(kLeastPatience, 2 * state.usual_wait);
    state.answers = std::min(state.answers + 1, kWaitMemory);
    state.usual_wait += (std::min(waited, most) - state.usual_wait) / state.answers;
    Node& node = state.nodes[id];
    node.late = waited - loading >= patience && node.answered != MonotonicTime::min();
    node.answered = now;
    if (timely) node.timely = now;
    if (state.ShedBy(id, now) >= 1) return;
    node.shed = shed;
    node.shed_until = now + kAdviceLasts;
  });
  return timely;
}

void Holders::NoteDisk(NodeId id, Disk disk, MonotonicTime until) {
  state_.With([&](State& state) {
    Node& node = state.nodes[id];
    std::tie(node.disk, node.disk_known_until) = std::pair(disk, until);
  });
}

std::optional<Holders::Disk> Holders::DiskOf(NodeId id, MonotonicTime now) const {
  return state_.With([&](const State& state) {
    const auto known = state.nodes.find(id);
    return known != state.nodes.end() && now < known->second.disk_known_until
               ? std::optional(known->second.disk)
               : std::nullopt;
  });
}

bool Holders::WasLate(NodeId id, MonotonicTime now) const {
  return state_.With([&](const State& state) {
    const auto known = state.nodes.find(id);
    return known != state.nodes.end() && known->second.late &&
           now < known->second.answered + kAdviceLasts;
  });
}

bool Holders::IsBehind(NodeId id, MonotonicTime now) const {
  return state_.With([&](const State& state) { return state.ShedBy(id, now) > 0; });
}

Duration Holders::Patience() const {
  return state_.With(
      [](const State& state) { return std::max(kLeastPatience, kLateWaits * state.usual_wait); });
}

bool Holders::has_answers() const {
  return state_.With([](const State& state) { return state.answers > 0; });
}

bool Holders::NoteOvertaken(NodeId id, MonotonicTime sent, MonotonicTime now) {
  return state_.With([&](State& state) {
    Node& node = state.nodes[id];
    node.late = true;
    // Then it is that request which is slow, as for a load. To send all of a busy process's readers
    // to the other members, whose memory is cold, would make those late in turn.
    const bool has_bad_disk = node.disk == Disk::kBad && node.disk_known_until > sent;
    const bool seems_well = node.answered > now - kLeastPatience ||
                            (node.timely > sent + kLeastPatience && !has_bad_disk);
    if (seems_well || state.ShedBy(id, now) >= 1) return false;
    const bool again = node.overtaken > now - node.penalty - kLongestPenalty;
    node.penalty = again ? std::min(2 * node.penalty, kLongestPenalty) : kFirstPenalty;
    node.overtaken = now;
    node.shed = 1;
    node.shed_until = now + node.penalty;
    return again;
  });
}

}  // namespace upwell
