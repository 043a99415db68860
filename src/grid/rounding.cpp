#include "grid/rounding.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>
#include <type_traits>

#include "base/status.h"
#include "grid/attribute_numbers.h"
#include "grid/attribute_text.h"

namespace upwell {
namespace {

std::uint64_t BitsOf(std::string_view cell) {
  std::uint64_t bits = 0;
  std::memcpy(&bits, cell.data(), cell.size());
  return bits;
}

// An integer that compares as the float does.
template <typename Bits>
auto RankOf(Bits bits) {
  using Rank = std::make_signed_t<Bits>;
  const auto magnitude = static_cast<Rank>(bits & std::numeric_limits<Rank>::max());
  return static_cast<Rank>(static_cast<Rank>(bits) < 0 ? -magnitude : magnitude);
}

}  // namespace

int FractionBitsOf(std::string_view dtype) {
  if (dtype == "float16") return 10;
  if (dtype == "float32") return 23;
  return dtype == "float64" ? 52 : 0;
}

Status CheckKeptBits(const ArraySpec& spec) {
  if (!spec.keep_bits) return {};
  const int most = FractionBitsOf(spec.dtype);
  if (most == 0)
    return Error(Code::kInvalidArgument, "only floats can be rounded, not {}", spec.dtype);
  if (*spec.keep_bits >= 1 && *spec.keep_bits <= most) return {};
  return Error(Code::kInvalidArgument, "a {} can keep 1 to {} bits, not {}", spec.dtype, most,
               *spec.keep_bits);
}

bool HoldsTimesOrLabels(const ArraySpec& spec) {
  return spec.dims == std::vector{spec.name.substr(spec.name.rfind('/') + 1)} ||
         TextOf(spec.attributes, "units").find(" since ") != std::string::npos ||
         TextOf(spec.attributes, "dtype").starts_with("timedelta64");
}

bool SparedCells::Includes(const SparedCells& other) const {
  return std::ranges::includes(markers, other.markers) &&
         std::ranges::includes(limits, other.limits);
}

Rounding::Rounding(const ArraySpec& spec, Level level)
    : cell_bytes_(spec.fill_value.size()),
      fraction_bits_(FractionBitsOf(spec.dtype)),
      dropped_bits_(fraction_bits_ - spec.keep_bits.value_or(fraction_bits_)) {
  if (dropped_bits_ == 0) return;
  spared_.markers.insert(BitsOf(spec.fill_value));
  Spare(spec, Level::kRelease05);  // A writer must also satisfy a log that is still at that level.
  if (level > Level::kRelease05) Spare(spec, level);
}

void Rounding::Spare(const ArraySpec& spec, Level level) {
  for (const std::string& cell : MarkersOf(spec.attributes, spec.dtype, level))
    spared_.markers.insert(BitsOf(cell));
  // No cell lies between a limit and the nearest cell, so readers may compare with either.
  for (const char* key : {"valid_min", "valid_max", "valid_range"}) {
    for (const long double number : NumbersOf(spec.attributes, key, level)) {
      if (const auto cell = CellEqualTo(number, spec.dtype, /*rounds=*/true))
        spared_.limits.insert(BitsOf(*cell));
    }
  }
}

template <typename Bits>
void Rounding::ApplyTo(std::span<std::byte> cells) const {
  constexpr Bits kMagnitude = std::numeric_limits<Bits>::max() >> 1;
  const Bits infinity = kMagnitude >> fraction_bits_ << fraction_bits_;
  const Bits half = Bits{1} << (dropped_bits_ - 1);
  const Bits kept = std::numeric_limits<Bits>::max() << dropped_bits_;
  // Short runs, a marker at a time, which the compiler vectorizes.
  std::array<Bits, 256> given{};
  std::array<Bits, 256> rounded{};
  for (std::size_t at = 0; at < cells.size(); at += sizeof given) {
    const std::size_t count = std::min(sizeof given, cells.size() - at) / sizeof(Bits);
    std::memcpy(given.data(), &cells[at], count * sizeof(Bits));
    for (std::size_t i = 0; i < count; ++i)
      rounded[i] = (given[i] & kMagnitude) > infinity ? given[i] : (given[i] + half) & kept;
    for (const std::uint64_t wide : spared_.markers) {
      const auto marker = RankOf(static_cast<Bits>(wide));  // To readers, both zeros are equal.
      for (std::size_t i = 0; i < count; ++i)
        rounded[i] =
            RankOf(given[i]) == marker || RankOf(rounded[i]) == marker ? given[i] : rounded[i];
    }
    for (const std::uint64_t wide : spared_.limits) {
      const auto limit = RankOf(static_cast<Bits>(wide));
      for (std::size_t i = 0; i < count; ++i) {
        const auto from = RankOf(given[i]);
        const auto to = RankOf(rounded[i]);
        const bool touches = std::min(from, to) <= limit && limit <= std::max(from, to);
        rounded[i] = touches ? given[i] : rounded[i];
      }
    }
    std::memcpy(&cells[at], rounded.data(), count * sizeof(Bits));
  }
}

void Rounding::Apply(std::span<std::byte> cells) const {
  if (dropped_bits_ == 0) return;
  if (cell_bytes_ == 2) ApplyTo<std::uint16_t>(cells);
  if (cell_bytes_ == 4) ApplyTo<std::uint32_t>(cells);
  if (cell_bytes_ == 8) ApplyTo<std::uint64_t>(cells);
}

}  // namespace upwell
