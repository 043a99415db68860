// Finds the program etcd, and judges its version and its failures.
#pragma once

#include <filesystem>

#include "upwell/result.h"

namespace upwell {

struct EtcdProgram {
  std::filesystem::path server;
  int minor_version = 0;  // The 5 of 3.5.16.
  std::string version;
};

// Looks on the PATH and then beside this program, where the wheel has them. The PATH comes first
// because an older etcd cannot open a newer one's data. Refuses a version whose flags and log
// Upwell does not know. Looks only once in a process.
const Result<EtcdProgram>& FindEtcd();

// Takes `Daemon::Ended` of an etcd. Fails if its last words blame the program or the machine, which
// giving up its data would not mend.
Status CheckMachineIsFit(const Status& ended);
// Fails if this etcd is too old to join a member of that version, such as "3.5.16".
Status CheckNotOlderThan(const std::string& version);
// Notes that this etcd has run on the member's data.
Status NoteEtcdVersion(const std::filesystem::path& data_dir);
// Fails if this etcd would misread what the one that ran there last has left.
Status CheckMayFollowLastEtcd(const std::filesystem::path& data_dir);

}  // namespace upwell
