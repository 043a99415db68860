// The time that a float stands for. Appends, dates, upserts and views all go by this one rule.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "grid/calendar.h"
#include "upwell/array_spec.h"

namespace upwell {

inline const std::string kExactTimesKey = "upwell:exact";  // See Python's `Clock.exact`.

// For a `time` that floats count in days, hours or minutes, or once did: the roundest that they may
// have missed. `spacing_ns` is that of its cell, or zero for an integer. `singles` are the units in
// which float32 may have counted it before.
Instant MeantTime(Instant time, double spacing_ns, const std::vector<Calendar::Units>& singles);

// Applies `MeantTime` to the cells of an array, if they are such times.
class FloatTimes {
 public:
  explicit FloatTimes(const ArraySpec& coordinate);

  // In the array's own units.
  long double MeantBy(long double count) const;

  bool had_singles() const { return !singles_.empty(); }
  // The rest require that. Whether the cell would stand for another time, were it not noted.
  bool PassesForSingle(long double count) const;
  bool IsNotedExact(long double count) const;
  // Whether it stands for a whole second that it misses, even if it never was a float32.
  bool HasDrifted(long double count) const;
  double SecondsOf(long double count) const;

 private:
  Instant TimeOf(long double count) const;
  Instant Rounded(long double count, const std::vector<Calendar::Units>& singles) const;
  // What it stands for in an array that has no notes.
  Instant Plain(long double count) const;

  std::optional<Calendar::Units> units_;  // None if every cell stands for itself.
  int digits_ = 0;                        // Binary ones, if the cells are floats.
  std::vector<Calendar::Units> singles_;
  std::vector<std::pair<Instant, Instant>> exact_;  // Spans of times that were no such floats.
};

}  // namespace upwell
