// Finds the programs etcd and etcdctl.
#pragma once

#include <filesystem>

#include "upwell/result.h"

namespace upwell {

struct EtcdPrograms {
  std::filesystem::path server;
  std::filesystem::path control;
  int minor_version = 0;  // The 5 of 3.5.16.
};

// Looks on the PATH and then beside this program, where the wheel has them. The PATH comes first
// because an older etcd cannot open a newer one's data. Refuses a version whose flags and log
// Upwell does not know. Looks only once in a process.
const Result<EtcdPrograms>& FindEtcd();

}  // namespace upwell
