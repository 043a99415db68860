// What one release of Upwell knows, so that it can run beside its neighbours during an upgrade.
#pragma once

#include <cstdint>

namespace upwell {

// Names the kinds of log record that exist and the rules that judge them. Every batch carries its
// level and is judged by it for ever, so a rule that changes keeps its old form for lower levels:
//
//   if (state.level >= Level::kRelease02) { the new rule } else { the old one }
//
// A level is also the format number of a batch and of a stored state.
enum class Level : std::uint32_t {
  kRelease01 = 1,
  kRelease02 = 2,
  kRelease03 = 3,
  kRelease04 = 4,
  kRelease05 = 5,
  kRelease06 = 6,
  kRelease07 = 7,
  kRelease08 = 8,
};

inline constexpr Level kNewestLevel = Level::kRelease08;
// A release replays every level, but appends none below this. So it cannot run beside a release
// that does not know this one.
inline constexpr Level kOldestAppendedLevel = Level::kRelease04;

// The versions of the wire that a process speaks. Both ends are included.
struct WireVersions {
  std::uint8_t oldest = 2;
  std::uint8_t newest = 2;
};

struct Release {
  Level level = kNewestLevel;  // The highest that it knows.
  WireVersions wire;
};

// Gives `Release{}`. Tests of upgrades link a definition of their own, to act as the next release.
Release ThisRelease();

}  // namespace upwell
