// `--at`, by which a command chooses a moment.
#pragma once

#include <absl/time/time.h>

#include "config/arguments.h"
#include "host/host_runtime.h"
#include "recovery/moments.h"

namespace upwell {

inline Option MomentOption() {
  return {"--at", "A moment's version, or the last one made by a time in UTC (the newest)"};
}

// The start and the end of a day, a minute or a second, as ISO 8601 and `date` write it. Without a
// zone, it is in UTC.
Result<std::pair<absl::Time, absl::Time>> ParsePeriod(const std::string& at);
std::string FormatUtc(std::chrono::system_clock::time_point time);

struct OpenedMoment {
  BackupMoment moment;
  std::unique_ptr<Archive> archive;  // As of that moment.
};

// Opens the backup or archive that the argument `key` names, and heeds the argument "at".
Task<Result<OpenedMoment>> OpenMoment(HostRuntime& runtime, const Arguments& arguments,
                                      std::string key);

// As `--at` takes it. Empty if it is not known.
std::string TimeOf(const BackupMoment& moment);
// Its version, with that time.
std::string ToString(const BackupMoment& moment);

}  // namespace upwell
