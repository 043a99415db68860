#include "placement/crowds.h"

#include <algorithm>
#include <cmath>

namespace upwell {
namespace {

constexpr Duration kPeriod = 100ms;
constexpr std::uint32_t kMaxSpread = 1024;
constexpr std::uint32_t kStepsRemembered = 4;
constexpr Duration kLoadRemembered = 10min;  // Several of a slow model's steps.
constexpr std::size_t kMaxSeen = 32'768;
constexpr std::size_t kMaxTiles = 16'384;

// Stands for all the tiles of the chunk's step.
ChunkKey WholeStep(ChunkKey chunk) {
  chunk.tile.fill(UINT32_MAX);
  return chunk;
}

// The owner sends one image to each helper, and each helper serves its part of the crowd. The sum
// is least near the square root, and two members share the owner's part. A small crowd is not
// worth many copies.
std::uint32_t HelpersFor(std::uint32_t crowd, std::uint32_t worth_a_copy) {
  return std::min(
      {kMaxSpread, static_cast<std::uint32_t>(std::sqrt(2.0 * crowd)), 2 * crowd / worth_a_copy});
}

}  // namespace

CrowdWatch::Advice CrowdWatch::Note(const ChunkKey& chunk, ReaderId reader, std::uint32_t spread,
                                    MonotonicTime now) {
  if (now - period_began_ > kPeriod || seen_.size() > kMaxSeen) {
    period_began_ = now;
    seen_.clear();
    counts_.clear();
  }
  const Crowd on_chunk = Count(chunk, reader, std::clamp(spread, 1U, kMaxSpread));
  const Crowd on_step = Count(WholeStep(chunk), reader, 1);
  // Copies cost the members' links, and level nothing while each node has as many other readers.
  const std::uint32_t worth_a_copy = std::max(least_, on_step.here - on_chunk.here);
  const bool chunk_is_hot = on_chunk.in_all >= least_;
  const bool step_is_hot = on_step.here >= least_;
  // A step whose tiles all live on one node needs only one helper for each.
  return {std::max(Advise(chunk, chunk_is_hot ? HelpersFor(on_chunk.in_all, worth_a_copy) : 0, now),
                   Advise(WholeStep(chunk), step_is_hot ? 1 : 0, now)),
          chunk_is_hot || step_is_hot};
}

// The first readers of each step see no crowd yet, and the step may have a new owner. But that node
// has helped with the step before, and so expects one.
std::uint32_t CrowdWatch::NoteLoad(const ChunkKey& chunk, LoadWatch::Crowd crowd,
                                   MonotonicTime now) {
  if (crowd.readers >= least_) {
    if (last_loads_.size() >= kMaxTiles) last_loads_.clear();
    last_loads_[chunk.array] = {chunk.step, std::min(crowd.spread, kMaxSpread), now};
    return std::min(crowd.spread, kMaxSpread);
  }
  const auto last = last_loads_.find(chunk.array);
  if (crowd.readers == 0 || last == last_loads_.end() || now - last->second.when > kLoadRemembered)
    return 0;
  const std::uint32_t steps_since = chunk.step - last->second.step;
  return steps_since > 0 && steps_since <= kStepsRemembered ? last->second.spread : 0;
}

CrowdWatch::Crowd CrowdWatch::Count(const ChunkKey& key, ReaderId reader, std::uint32_t weight) {
  Crowd& crowd = counts_[key];
  if (seen_.emplace(key, reader).second) crowd = {crowd.here + 1, crowd.in_all + weight};
  return crowd;
}

// The first readers of a crowd see it small, so they get the advice of the last one.
std::uint32_t CrowdWatch::Advise(ChunkKey key, std::uint32_t spread, MonotonicTime now) {
  const std::uint32_t step = std::exchange(key.step, 0);
  if (const auto last = last_crowds_.find(key); last != last_crowds_.end()) {
    const Memory& memory = last->second;
    const bool applies = step == memory.step ? now - memory.when < 2 * kPeriod
                                             : step - memory.step <= kStepsRemembered;
    if (applies && spread == 0) return memory.spread;
    // It shrinks by a little at each step.
    if (applies) spread = std::max(spread, memory.spread - (step != memory.step ? 1 : 0));
  }
  if (spread == 0) return 0;
  if (last_crowds_.size() >= kMaxTiles) last_crowds_.clear();
  last_crowds_[key] = {step, spread, now};
  return spread;
}

}  // namespace upwell
