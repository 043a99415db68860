#include "forecast/envelope.h"

#include <algorithm>

#include "base/limits.h"
#include "base/units.h"
#include "grid/cuts.h"

namespace upwell {
namespace {

constexpr int kMaxBoxesInTurn = 6;
constexpr int kLeastMoves = 4;
constexpr int kMaxMoves = 16;
constexpr std::int64_t kWidthPerMarginCell = 5;
// Sending this much costs about as much time as the round trip that it saves.
constexpr std::int64_t kMaxWasteBytes = 512 * kKiB;
// However few cells it wastes, a node may have to load whole chunks for them.
constexpr std::int64_t kMostChunksPerChunkRead = 8;
constexpr Duration kLeastTimePerWastedByte = 100ns;
constexpr Duration kLeastInterval = 2ms;  // A quicker reader would ask before they had arrived.

// `at(0)` is a box's newest range along one dimension, and `at(moves)` its oldest.
std::optional<Range> Enclose(auto at, int moves) {
  const Range last = at(0);
  Range home = last;  // Where it has been.
  std::int64_t least = INT64_MAX;
  std::int64_t most = INT64_MIN;
  for (int age = 0; age < moves; ++age) {
    const Range to = at(age);
    const Range from = at(age + 1);
    if (from.step != last.step) return std::nullopt;
    home = {std::min(home.start, from.start), std::max(home.stop, from.stop), last.step};
    least = std::min(least, to.start - from.start);
    most = std::max(most, to.stop - from.stop);
  }
  const Range walk{last.start + least, last.stop + most, last.step};
  Range range = walk.count() > 0 && walk.count() <= home.count() ? walk : home;
  // The next move may well go beyond the others. Cells cost little beside a wide box.
  const std::int64_t spread = std::abs(most - least) / last.step;
  const std::int64_t margin =
      spread == 0 ? 0 : (spread + 1) / 4 + std::min(last.count() / kWidthPerMarginCell, spread + 1);
  range.start -= margin * last.step;
  range.stop += margin * last.step;
  return range;
}

std::int64_t ChunksIn(const Box& box, const Layout& layout) {
  Coords any_shape;
  any_shape.fill(kMaxExtent);
  return Cuts(layout, ClipTo(box, any_shape)).size();
}

// Most readers without a pattern jump far, and two moves show that at a tenth of the cost.
bool JumpsTooFar(const History& reads, int turn, int order_dim, std::int64_t most_waste) {
  const auto start = [&](int round) { return reads[round * turn][order_dim].start; };
  const std::int64_t move = start(0) - start(1);
  const std::int64_t spread = std::min(std::abs(move), std::abs(move - (start(1) - start(2))));
  const Range& steps = reads[0][order_dim];
  return spread / steps.step > most_waste / (reads[0].cell_count() / steps.count());
}

}  // namespace

std::vector<Box> Envelopes(const History& reads, const Layout& layout, Duration interval) {
  if (interval < kLeastInterval) return {};
  std::vector<Box> best;
  // In cells, for each read.
  std::int64_t least_waste =
      std::min(kMaxWasteBytes, interval / kLeastTimePerWastedByte) / layout.cell_bytes();
  for (int turn = 1; turn <= kMaxBoxesInTurn; ++turn) {
    const int moves = std::min(static_cast<int>(reads.size()) / turn - 1, kMaxMoves);
    if (moves < kLeastMoves) break;
    if (JumpsTooFar(reads, turn, layout.order_dim, least_waste)) continue;
    std::vector<Box> boxes;
    std::int64_t waste = 0;
    for (int age = turn - 1; age >= 0 && waste <= least_waste; --age) {
      Box& box = boxes.emplace_back();
      for (int dim = 0; dim < layout.rank; ++dim) {
        const auto at = [&](int round) { return reads[age + round * turn][dim]; };
        box.push_back(Enclose(at, moves).value_or(Range{0, kMaxExtent}));
      }
      waste = std::max(waste, box.cell_count() - reads[age].cell_count());
      if (waste <= least_waste &&
          ChunksIn(box, layout) > kMostChunksPerChunkRead * ChunksIn(reads[age], layout))
        waste = INT64_MAX;
    }
    if (waste > least_waste) continue;
    best = std::move(boxes);
    // A longer round rests on fewer moves, so it has to be clearly better.
    least_waste = waste / 2 - 1;
  }
  return best;
}

}  // namespace upwell
