#include "forecast/pattern_learner.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

namespace upwell {
namespace {

// A sweep may open with three wrong guesses. Two right ones end any doubt.
constexpr int kToleratedDoubt = 3;
constexpr int kMaxDoubt = 4 * kToleratedDoubt;

// Moves the forecast on, if it foresaw the box.
bool Advance(Forecast& forecast, const Box& box, std::span<const std::int64_t> shape) {
  if (forecast.pattern.lanes.empty()) return false;
  const Box foreseen = forecast.pattern.At(forecast.next);
  if (foreseen != box && ClipTo(foreseen, shape) != box) return false;
  if (forecast.next++ >= forecast.end) forecast.end = kEndless;
  forecast.basis = Basis::kLearned;
  ++forecast.evidence;
  return true;
}

}  // namespace

void PatternLearner::Observe(const Box& box, std::span<const std::int64_t> shape) {
  reads_.push_front(box);
  if (Advance(current_, box, shape)) {
    ++exact_reads_;
    doubt_ /= 2;
    return;
  }
  exact_reads_ = 0;
  if (drifting_) {
    if (auto drift = FitDrift(reads_, layout_, static_cast<int>(current_.pattern.lanes.size()))) {
      drift->evidence = current_.evidence + 1;
      current_ = std::move(*drift);
      doubt_ /= 2;
      return;
    }
    drifting_ = false;
  }
  if (Advance(interrupted_, box, shape)) {
    std::swap(current_, interrupted_);
    doubt_ /= 2;
    return;
  }
  if (reads_.size() > 1) doubt_ = std::min(doubt_ + 1, kMaxDoubt);
  Refit(shape);
}

const Forecast* PatternLearner::forecast() const {
  return reads_.empty() || doubt_ > kToleratedDoubt ? nullptr : &current_;
}

// Tries explanations in order of how much evidence they need.
void PatternLearner::Refit(std::span<const std::int64_t> shape) {
  const Box& box = reads_.front();
  const int order_dim = layout_.order_dim;
  const std::optional<Break> found = FindBreak(box);

  std::optional<Forecast> fit = LongerLoop(box);
  if (!fit && found && LooksLikeOuterLoop(*found)) fit = WithOuterLoop(*found);
  if (!fit) {
    if (current_.evidence >= 2) interrupted_ = current_;
    fit = FitSteadyLanes(reads_);
  }
  if (!fit) fit = FitCalendar(reads_, order_dim);
  if (!fit) {
    fit = FitDrift(reads_, layout_, 0);
    drifting_ = fit.has_value();
  }
  // A sweep that is doing well and jumps more likely goes on than joins a round of other boxes.
  if (!fit && found && current_.evidence > 2) fit = Restarted(*found);
  if (!fit) fit = FitSecondRound(reads_, order_dim);
  if (!fit && found && current_.evidence > 0) fit = Restarted(*found);
  if (!fit) fit = FitLastMove(reads_, order_dim, shape);
  current_ = fit ? std::move(*fit) : OpeningGuess(box, order_dim);
  last_break_ = found.value_or(Break{});
}

// A loop that should have ended here went on.
std::optional<Forecast> PatternLearner::LongerLoop(const Box& box) const {
  const Pattern& pattern = current_.pattern;
  for (int depth = 0; depth < std::ssize(pattern.levels); ++depth) {
    const std::int64_t reads = pattern.ReadsPerTurn(depth + 1);
    if (current_.next % reads != 0) break;
    Pattern inner = pattern.Inner(depth, current_.next - reads);
    if (inner.At(reads) != box) continue;
    return Forecast{std::move(inner), reads + 1, kEndless, Basis::kLearned, current_.evidence};
  }
  return {};
}

std::optional<PatternLearner::Break> PatternLearner::FindBreak(const Box& box) const {
  const Pattern& pattern = current_.pattern;
  if (pattern.lanes.empty() || current_.next % std::ssize(pattern.lanes) != 0) return {};
  // The innermost loop that had not finished.
  int depth = 0;
  std::int64_t turns = current_.next / std::ssize(pattern.lanes);
  for (const Pattern::Level& level : pattern.levels) {
    if (turns % level.count != 0) {
      turns %= level.count;
      break;
    }
    turns /= level.count;
    ++depth;
  }
  // One turn is no loop: then the loop inside it is the one that started elsewhere.
  if (turns == 1) {
    if (depth == 0) return {};
    turns = pattern.levels[--depth].count;
  }
  const auto shift =
      ShiftBetween(pattern.At(current_.next - turns * pattern.ReadsPerTurn(depth)), box);
  if (!shift) return {};
  return Break{depth, turns, *shift};
}

// Outer loops repeat, or move along one dimension: to the adjacent box, or to any step if the loop
// inside keeps to one. Any other shift is believed when it comes twice.
bool PatternLearner::LooksLikeOuterLoop(const Break& found) const {
  if (found.depth == kMaxLevels) return false;
  if (found.turns == last_break_.turns && found.shift == last_break_.shift) return true;
  const Pattern& pattern = current_.pattern;
  const Pattern::Lane& lane = pattern.lanes.front();
  const Coords& inner = found.depth == 0 ? lane.stride : pattern.levels[found.depth - 1].shift;
  int moves = 0;
  for (int dim = 0; dim < layout_.rank; ++dim) {
    if (found.shift[dim] == 0) continue;
    const bool adjacent = std::abs(found.shift[dim]) <= lane.box[dim].count() * lane.box[dim].step;
    if (++moves > 1 || !(adjacent || (dim == layout_.order_dim && inner[dim] == 0))) return false;
  }
  return true;
}

Forecast PatternLearner::WithOuterLoop(const Break& found) const {
  const std::int64_t reads = found.turns * current_.pattern.ReadsPerTurn(found.depth);
  Pattern pattern = current_.pattern.Inner(found.depth, current_.next - reads);
  pattern.levels.push_back({found.turns, found.shift});
  return {std::move(pattern), reads + 1, kEndless, Basis::kLearned, current_.evidence};
}

// The same loop from the new place. After two of one length, the third is expected to match them.
Forecast PatternLearner::Restarted(const Break& found) const {
  const std::int64_t reads = found.turns * current_.pattern.ReadsPerTurn(found.depth);
  Pattern pattern = WithOuterLoop(found).pattern.Inner(found.depth, reads);
  if (found.turns != last_break_.turns) return {std::move(pattern), 1, kEndless, Basis::kLearned};
  return {std::move(pattern), 1, reads, Basis::kLearned, current_.evidence};
}

}  // namespace upwell
