// `--at`, by which a command chooses one of a backup's moments.
#pragma once

#include "config/arguments.h"
#include "host/host_runtime.h"
#include "recovery/moments.h"

namespace upwell {

inline Option MomentOption() {
  return {"--at", "A moment's version, or the last one made by a time in UTC (the newest)"};
}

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
