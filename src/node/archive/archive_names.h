// The names and the stored form of recovery points.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "log/state.h"
#include "runtime/archive.h"

namespace upwell {

// Holds recovery points. Their names sort by age.
inline constexpr std::string_view kRecoveryFolder = "recovery/";
std::string RecoveryPointName(Version taken_at);

// Nothing unless it is the name of either copy of a point.
std::optional<Version> ParseRecoveryPointName(const std::string& name);

// Each is stored twice. The second name sorts right after the first.
std::array<std::string, 2> RecoveryPointCopies(Version taken_at);
Task<Status> PutRecoveryPoint(Archive& archive, Version taken_at, Bytes object);
// Removes the points from `first` to just before `stop`.
Task<Status> RemoveRecoveryPoints(Archive& archive, Version first, Version stop);

// A `pb::State`, then its checksum as 8 little-endian bytes.
Bytes EncodeRecoveryPoint(const LogState& state);
// Checks the checksum alone, which is far quicker than decoding.
bool IsSoundRecoveryPoint(const Bytes& object);
Result<LogState> DecodeRecoveryPoint(const Bytes& object);

// Each era's versions start here, above all of the one before.
inline Version FirstVersionOfEra(std::uint32_t era) { return Version{std::uint64_t{era} << 48}; }
inline std::uint32_t EraOf(Version version) {
  return static_cast<std::uint32_t>(Raw(version) / Raw(FirstVersionOfEra(1)));
}

}  // namespace upwell
