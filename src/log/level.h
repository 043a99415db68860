// Levels let the log's rules change while a cluster runs.
#pragma once

#include <cstdint>

namespace upwell {

// Names the kinds of record that exist and the rules that judge them. Every batch carries its level
// and is judged by it for ever, so a rule that changes keeps its old form for the levels below:
//
//   if (state.level >= Level::kRelease02) { the new rule } else { the old one }
//
// A level is also the format number of a batch and of a stored state.
enum class Level : std::uint32_t {
  kRelease01 = 1,
  kRelease02 = 2,
};

// The highest level that this release knows.
inline constexpr Level kNewestLevel = Level::kRelease02;

}  // namespace upwell
