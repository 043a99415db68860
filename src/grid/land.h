// Finds the land among cells: any one value that fills long runs of them, compared bit for bit.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

namespace upwell {

// Only such cells can be masked or packed.
constexpr bool HasIntegerSize(std::int64_t cell_bytes) {
  return cell_bytes == 1 || cell_bytes == 2 || cell_bytes == 4 || cell_bytes == 8;
}

// Calls `visit` with an integer of a cell's size. Requires `HasIntegerSize`.
template <typename Visit>
auto WithCell(std::int64_t cell_bytes, Visit visit) {
  if (cell_bytes == 1) return visit(std::uint8_t{});
  if (cell_bytes == 2) return visit(std::uint16_t{});
  if (cell_bytes == 4) return visit(std::uint32_t{});
  return visit(std::uint64_t{});
}

// The commonest value among sampled cells that equal the next, if enough of them have it.
std::optional<std::uint64_t> GuessLand(std::span<const std::byte> plain, std::int64_t cell_bytes);

}  // namespace upwell
