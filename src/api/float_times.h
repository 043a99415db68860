// The time that a float stands for. Appends, dates, upserts and views all go by this one rule.
#pragma once

#include <optional>
#include <vector>

#include "grid/calendar.h"
#include "upwell/array_spec.h"

namespace upwell {

// The attributes that keep Python's `Clock.note` and `Clock.exact`.
inline const std::string kRoughNote = "upwell:rough";
inline const std::string kExactNote = "upwell:exact";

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
  // From its origin, if the notes alone make it stand for another time.
  std::optional<double> SecondsIfMisread(long double count) const;

 private:
  Instant InstantOf(long double count) const;
  long double Meant(long double count, bool is_exact) const;

  std::optional<Calendar::Units> units_;  // None if every cell stands for itself.
  int digits_ = 0;                        // Binary ones, if the cells are floats.
  std::vector<Calendar::Units> singles_;
  std::vector<std::pair<Instant, Instant>> exact_;  // Spans of times that were no such floats.
};

}  // namespace upwell
