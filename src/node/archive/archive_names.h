// The archive's objects that belong to the whole cluster, not to a shard.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "log/state.h"
#include "runtime/archive.h"

namespace upwell {

// Holds one empty object, named for the cluster that the archive belongs to.
inline constexpr std::string_view kMarkerFolder = "cluster/";
std::string MarkerName(std::uint64_t cluster_id);

// Fails with kNotFound if the archive has no marker, as when it is not mounted, and with
// kPermissionDenied if it is another cluster's.
Task<Status> CheckMarker(Archive& archive, std::uint64_t cluster_id);

// Holds recovery points. Their names sort by age.
inline constexpr std::string_view kRecoveryFolder = "recovery/";
std::string RecoveryPointName(Version taken_at);

// Each is stored twice. The second name sorts right after the first.
std::array<std::string, 2> RecoveryPointCopies(Version taken_at);
Task<Status> PutRecoveryPoint(Archive& archive, Version taken_at, Bytes object);

// A `pb::State`, then its checksum as 8 little-endian bytes.
Bytes EncodeRecoveryPoint(const LogState& state);
Result<LogState> DecodeRecoveryPoint(const Bytes& object);

// Each era's versions start here, above all of the one before.
inline Version FirstVersionOfEra(std::uint32_t era) { return Version{std::uint64_t{era} << 48}; }

}  // namespace upwell
