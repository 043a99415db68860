// Rounds away the low bits of floats as they are written, just as netCDF's BitRound does.
#pragma once

#include <cstddef>
#include <cstdint>
#include <set>
#include <span>

#include "base/release.h"
#include "upwell/array_spec.h"
#include "upwell/result.h"

namespace upwell {

// Zero unless it is a float.
int FractionBitsOf(std::string_view dtype);

// Whether the spec's type can keep that many bits, if it names any.
Status CheckKeptBits(const ArraySpec& spec);

// Whether it holds times or the labels of a dimension, which must not be rounded.
bool HoldsTimesOrLabels(const ArraySpec& spec);

// The cells that decide what is missing, each as the bits of a number of the array's type.
struct SparedCells {
  std::set<std::uint64_t> markers;  // The fill value, `_FillValue` and `missing_value`.
  std::set<std::uint64_t> limits;   // `valid_min`, `valid_max` and `valid_range`.

  bool Includes(const SparedCells& other) const;
};

// Ties go away from zero. NaN stays as it is, and so does a value that would reach or leave a
// marker, or reach, leave or cross a limit. Rounding again changes nothing.
class Rounding {
 public:
  Rounding() = default;  // Keeps every bit.
  // Requires a checked spec, with its attributes.
  explicit Rounding(const ArraySpec& spec, Level level = kNewestLevel);

  // Empty only if it keeps every bit. The log judges by this, so a change needs a new level.
  const SparedCells& spared() const { return spared_; }

  void Apply(std::span<std::byte> cells) const;

 private:
  void Spare(const ArraySpec& spec, Level level);
  template <typename Bits>
  void ApplyTo(std::span<std::byte> cells) const;

  std::size_t cell_bytes_ = 0;
  int fraction_bits_ = 0;
  int dropped_bits_ = 0;
  SparedCells spared_;
};

}  // namespace upwell
