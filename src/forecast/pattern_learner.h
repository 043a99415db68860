// Follows one reader's boxes, and keeps the best guess at what it reads next.
#pragma once

#include <optional>
#include <span>

#include "forecast/fits.h"
#include "forecast/forecast.h"

namespace upwell {

// A read that it foresaw costs one comparison. Any other makes it mend the pattern or fit a new
// one. `layout` must outlive it.
class PatternLearner {
 public:
  explicit PatternLearner(const Layout& layout) : layout_(layout) {}

  // Requires a box that is not empty, inside `shape`.
  void Observe(const Box& box, std::span<const std::int64_t> shape);

  // Null before the first read, and while its guesses keep failing. Has no pace.
  const Forecast* forecast() const;
  // How many of the latest reads it foresaw to the cell.
  std::int64_t exact_reads() const { return exact_reads_; }
  const History& reads() const { return reads_; }

 private:
  // A loop that stopped after `turns` turns, and then started again elsewhere.
  struct Break {
    int depth = 0;
    std::int64_t turns = 0;
    Coords shift{};
  };

  void Refit(std::span<const std::int64_t> shape);
  std::optional<Forecast> LongerLoop(const Box& box) const;
  std::optional<Break> FindBreak(const Box& box) const;
  bool LooksLikeOuterLoop(const Break& found) const;
  Forecast WithOuterLoop(const Break& found) const;
  Forecast Restarted(const Break& found) const;

  const Layout& layout_;
  History reads_{kHistoryLength};
  Forecast current_;
  bool drifting_ = false;
  Forecast interrupted_;  // The last pattern that was doing well when the reader left it.
  Break last_break_;
  std::int64_t exact_reads_ = 0;
  int doubt_ = 0;  // Rises with each wrong guess, and halves with each right one.
};

}  // namespace upwell
