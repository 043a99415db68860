// The names and the stored form of recovery points.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "log/state/eras.h"
#include "log/state/state.h"
#include "runtime/archive.h"

namespace upwell {

// Holds recovery points. Their names sort by age.
inline constexpr std::string_view kRecoveryFolder = "recovery/";
std::string RecoveryPointName(Version taken_at);

// Nothing unless it is the name of either copy of a point.
std::optional<Version> ParseRecoveryPointName(const std::string& name);

// Each is stored twice. The second name sorts right after the first.
using Copies = std::array<std::string, 2>;
Copies RecoveryPointCopies(Version taken_at);
Task<Status> PutCopies(Archive& archive, Copies names, Bytes object);

// A large catalog is stored apart, as a point that holds nothing else. Later points then hold only
// how theirs differs from this base.
struct CatalogBase {
  Version taken_at{};  // Zero if there is none.
  std::shared_ptr<const Catalog> catalog = std::make_shared<const Catalog>();
  // Its size, less that of all the differences since. Once that is spent, a new base is cheaper.
  std::int64_t credit_bytes = 0;
};
Copies CatalogBaseCopies(Version taken_at);

// Removes the points and bases from `first` to just before `stop`, but not `kept_base`.
Task<Status> RemoveRecoveryPoints(Archive& archive, Version first, Version stop,
                                  Version kept_base = {});

// A `pb::State` and a `pb::CatalogPatch`, then their checksum as 8 little-endian bytes.
Bytes EncodeRecoveryPoint(const LogState& state, CatalogBase* base = nullptr);
// Checks the checksum alone, which is far quicker than decoding.
bool IsSoundRecoveryPoint(const Bytes& object);
// These require a sound object. The first gives zero for a point that needs no base.
Version BaseOfRecoveryPoint(const Bytes& object);
Result<LogState> DecodeRecoveryPoint(const Bytes& object, const Catalog& base = {});

}  // namespace upwell
