// Rounds away the low bits of floats as they are written, just as netCDF's BitRound does.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "upwell/array_spec.h"
#include "upwell/result.h"

namespace upwell {

// Whether the spec's type can keep that many bits, if it names any.
Status CheckKeptBits(const ArraySpec& spec);

// Ties go away from zero. NaN and the cells that mean "no value" stay as they are, and so does a
// value that would become one of them. Rounding again changes nothing.
class Rounding {
 public:
  Rounding() = default;  // Keeps every bit.
  // Requires a checked spec, with its attributes.
  explicit Rounding(const ArraySpec& spec);

  void Apply(std::span<std::byte> cells) const;

 private:
  template <typename Bits>
  void ApplyTo(std::span<std::byte> cells) const;

  std::size_t cell_bytes_ = 0;
  int fraction_bits_ = 0;
  int dropped_bits_ = 0;
  std::vector<std::uint64_t> markers_;
};

}  // namespace upwell
