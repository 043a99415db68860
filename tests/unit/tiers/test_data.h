// Seeded bytes and keys for the tests of the storage tiers.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "grid/layout.h"
#include "sim/runtime/dice.h"
#include "tiers/common/stored.h"

namespace upwell {

inline Bytes Noise(std::uint64_t seed, std::int64_t size) {
  sim::Dice dice(seed);
  std::vector<std::uint64_t> words((size / 8) + 1);
  for (std::uint64_t& word : words) word = dice.Bits();
  return Bytes::Copy(std::as_bytes(std::span(words)).first(size));
}

inline ChunkKey Chunk(std::int64_t array, std::int64_t step, std::int64_t tile = 0) {
  return {static_cast<ArrayId>(array),
          static_cast<std::uint32_t>(step),
          {static_cast<std::uint32_t>(tile)}};
}

}  // namespace upwell
