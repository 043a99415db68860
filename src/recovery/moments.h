// The moments that a backup keeps. Each is a recovery point, and they share the objects that did
// not change between them.
#pragma once

#include <memory>
#include <set>
#include <vector>

#include "log/state/state.h"
#include "runtime/archive.h"
#include "runtime/runtime.h"

namespace upwell {

inline constexpr std::string_view kBackupFolder = "backup/";
inline constexpr std::string_view kStampPrefix = "backup/upwell-moment-";

struct BackupMoment {
  Version taken_at{};            // Names its recovery point.
  Version version{};             // It has all commits up to this one, and no later one.
  std::int64_t made_unix_s = 0;  // It has no later write. Zero if that is not known.
};

// Newest first. The newest point is always one. An older point without a stamp counts only if its
// objects are there, since a backup that lost its lock may store its point after they were deleted.
// Fails with kNotFound if there is no point, and with kDataLoss if the newest is damaged and has no
// stamp.
Task<Result<std::vector<BackupMoment>>> ListMoments(Runtime& runtime, Archive& backup);

// Call only while holding the backup's lock, and once the point is stored.
Task<Status> StampMoment(Archive& backup, BackupMoment moment);

struct KeptPoints {
  std::vector<Version> taken_at;
  int moment_count = 0;  // The others lack both a stamp and an object, which someone may put back.
  bool has_expired = false;  // It has removed a point.
};

// Of the points before `newest`, removes those older than the last `keep - 1` moments, and gives
// the rest. A stamp counts for its point even if that is not listed. Stores again the stamps that
// their moments have lost.
Task<Result<KeptPoints>> ExpireMoments(Runtime& runtime, Archive& backup, Version newest, int keep);

// When each point was taken that is listed, or of which a stamp is.
Task<Result<std::set<Version>>> ListPointsAndStamps(Archive& backup);

// The backup as it was when that moment was its newest. It is only for reading.
std::unique_ptr<Archive> AsOf(std::shared_ptr<Archive> backup, Version taken_at);

}  // namespace upwell
