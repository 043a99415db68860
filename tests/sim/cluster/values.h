// Cell values that name their write and their place, and so can be recognised anywhere.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <optional>
#include <span>
#include <string>

#include "sim/history/history.h"

namespace upwell::sim {

// Cells are any multiple of this. Noise follows the value, so that codecs cannot shrink them away.
inline constexpr std::size_t kValueBytes = 8;

void EncodeCell(Sighting value, std::span<std::byte> cell);
// Not zeros, so that blank memory is told from it.
std::string EncodeFill(std::size_t cell_bytes);
// The write that made these bytes for this place. Nothing, if none can have.
std::optional<OperationId> DecodeCell(Cell place, std::span<const std::byte> cell);

// Which disks have synced each value, found by looking at the bytes that they were given.
class DurableCopies {
 public:
  void Scan(std::size_t disk, std::span<const std::byte> synced);
  int Count(Sighting value) const;

 private:
  absl::flat_hash_map<std::uint64_t, absl::InlinedVector<std::size_t, 2>> disks_by_value_;
};

}  // namespace upwell::sim
