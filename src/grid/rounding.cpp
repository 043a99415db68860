#include "grid/rounding.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>

#include "base/status.h"
#include "grid/attribute_numbers.h"

namespace upwell {
namespace {

// Zero unless it is a float.
int FractionBitsOf(std::string_view dtype) {
  if (dtype == "float16") return 10;
  if (dtype == "float32") return 23;
  return dtype == "float64" ? 52 : 0;
}

}  // namespace

Status CheckKeptBits(const ArraySpec& spec) {
  if (!spec.keep_bits) return {};
  const int most = FractionBitsOf(spec.dtype);
  if (most == 0)
    return Error(Code::kInvalidArgument, "only floats can be rounded, not {}", spec.dtype);
  if (*spec.keep_bits >= 1 && *spec.keep_bits <= most) return {};
  return Error(Code::kInvalidArgument, "a {} can keep 1 to {} bits, not {}", spec.dtype, most,
               *spec.keep_bits);
}

Rounding::Rounding(const ArraySpec& spec)
    : cell_bytes_(spec.fill_value.size()),
      fraction_bits_(FractionBitsOf(spec.dtype)),
      dropped_bits_(fraction_bits_ - spec.keep_bits.value_or(fraction_bits_)) {
  if (dropped_bits_ == 0) return;
  const auto spare = [&](const std::optional<std::string>& cell) {
    std::uint64_t bits = 0;
    if (cell) std::memcpy(&bits, cell->data(), cell_bytes_);
    if (bits != 0 && std::ranges::count(markers_, bits) == 0) markers_.push_back(bits);
  };
  spare(spec.fill_value);
  for (const char* key : {"_FillValue", "missing_value"}) {
    for (const long double number : NumbersOf(spec.attributes, key))
      spare(CellEqualTo(number, spec.dtype, /*rounds=*/true));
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
    for (const std::uint64_t wide : markers_) {
      const auto marker = static_cast<Bits>(wide);
      for (std::size_t i = 0; i < count; ++i)
        rounded[i] = given[i] == marker || rounded[i] == marker ? given[i] : rounded[i];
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
