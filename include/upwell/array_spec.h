// What an array is: its shape, cell type, chunks and placement.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace upwell {

// The store keeps values as opaque text. The Python package puts JSON in them.
using Attributes = std::map<std::string, std::string>;

// Only `name`, `shape` and `dtype` are required; empty fields get defaults on creation.
struct ArraySpec {
  std::string name;  // "group/array" puts the array in a group.
  std::vector<std::int64_t> shape;
  // NumPy's names: bool, int8..int64, uint8..uint64, float16..float64, complex64, complex128,
  // "S12" (bytes), "U12" (UTF-32), "datetime64[ns]", "timedelta64[s]". Cells are little-endian.
  std::string dtype;
  std::vector<std::int64_t> chunks = {};
  std::vector<std::string> dims = {};
  std::string order = {};                   // The dimension along which readers mostly sweep.
  std::vector<std::string> partition = {};  // The dimensions that choose a chunk's shard.
  std::string fill_value = {};              // The bytes of one cell.
  std::string codec = {};                   // How cells are stored: packed, zstd, lz4 or none.
  bool scalar = false;                      // Stored with shape {1}, shown with no dimensions.
  Attributes attributes = {};
  // Only for creation: its cells will come from other files. See upwell/source.h.
  bool attached = false;
  // Rounds floats to this many bits of fraction as they are written, like netCDF's BitRound. That
  // loses precision for good, so it is off unless asked for. See journal/bit-rounding.md.
  std::optional<int> keep_bits = {};
};

}  // namespace upwell
