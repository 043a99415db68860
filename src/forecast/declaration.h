// The reads that a reader has promised, as a forecast.
#pragma once

#include <deque>
#include <span>

#include "forecast/forecast.h"

namespace upwell {

// Regular boxes become one pattern, however many they are. Others are listed, a few at a time.
// `layout` must outlive it.
class Declaration {
 public:
  explicit Declaration(const Layout& layout) : layout_(layout) {}

  void Add(std::span<const Box> boxes);
  void Withdraw();
  // Whether the box was promised. A reader that keeps reading others has withdrawn.
  bool OnReadBegan(const Box& box);
  void OnReadEnded();

  // Whether any read is promised.
  bool open() const { return !promised_.empty(); }
  // Has no pace. Requires a promise that is open, or whose last read has just begun.
  const Forecast& forecast() const { return forecast_; }

 private:
  void Cover();
  void Extend();

  const Layout& layout_;
  std::deque<Box> promised_;
  Forecast forecast_{.end = 0, .basis = Basis::kDeclared};  // Its `next` is the first promised.
  int strays_ = 0;
};

}  // namespace upwell
