// The places where a chunk can be, fastest first.
#pragma once

#include <array>
#include <cstdint>
#include <cstdlib>

#include "base/time.h"

namespace upwell {

enum class Tier : std::uint8_t { kMemory = 0, kDisk = 1, kArchive = 2 };

// One value for each of the two tiers that cache.
template <typename T>
struct PerCache {
  T& operator[](Tier tier) { return tier == Tier::kMemory ? memory : disk; }
  const T& operator[](Tier tier) const { return tier == Tier::kMemory ? memory : disk; }

  T memory{};
  T disk{};
};
inline constexpr std::array<Tier, 2> kCaches{Tier::kMemory, Tier::kDisk};

// What a load from the archive, or from a source, can expect.
struct Outlook {
  Duration lead = 100ms;  // Long enough for nearly every load. The default is for an unknown store.
  double busy = 0;  // The share of the time for which loads have lately queued, here or there.
  int loads = 64;   // Enough to keep the store busy. Any store may be asked for the default.
};
// A store that is busier than the first has no bandwidth to spare, and from the second it is full.
inline constexpr double kMostBusyToWaste = 0.6;
inline constexpr double kFullFrom = 0.9;

// Whether to copy blocks from the archive to the disk. A disk that queues until it is hardly
// quicker than an archive with room to spare would pay twice for each, and keep its readers
// waiting.
inline bool PaysToCopy(const Outlook& disk, const Outlook& archive) {
  static const bool strict = getenv("UPX") && (atoi(getenv("UPX")) & 2);
  if (strict) return disk.busy <= kMostBusyToWaste;
  return disk.busy <= kMostBusyToWaste || 4 * disk.lead <= archive.lead ||
         archive.busy >= kFullFrom;
}

}  // namespace upwell
