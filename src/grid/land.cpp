#include "grid/land.h"

#include <algorithm>
#include <array>
#include <cstring>

namespace upwell {

std::optional<std::uint64_t> GuessLand(std::span<const std::byte> plain, std::int64_t cell_bytes) {
  constexpr std::uint32_t kSamples = 256;
  constexpr std::int64_t kLeastShareDivisor = 16;
  const std::int64_t pairs = std::ssize(plain) / cell_bytes - 1;
  if (!HasIntegerSize(cell_bytes) || pairs < 1) return std::nullopt;
  std::array<std::uint64_t, kSamples> repeated{};
  auto end = repeated.begin();
  WithCell(cell_bytes, [&]<typename Cell>(Cell) {
    for (std::uint32_t i = 0; i < kSamples; ++i) {
      // Steps of the golden ratio fall in step with no length of row.
      const std::uint32_t fraction = i * 0x9e3779b9U;
      std::array<Cell, 2> pair;
      std::memcpy(pair.data(), &plain[(fraction * pairs >> 32) * cell_bytes], sizeof pair);
      *end = pair[0];
      end += pair[0] == pair[1] ? 1 : 0;
    }
  });
  std::sort(repeated.begin(), end);
  std::optional<std::uint64_t> land;
  std::int64_t most = kSamples / kLeastShareDivisor;
  for (auto first = repeated.begin(), last = first; first != end; first = last) {
    last = std::upper_bound(first, end, *first);
    if (last - first <= most) continue;
    most = last - first;
    land = *first;
  }
  return land;
}

}  // namespace upwell
