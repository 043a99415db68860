// One machine's member of etcd, until it runs.
#pragma once

#include <filesystem>

#include "config/settings.h"
#include "etcd/own_place.h"

namespace upwell {

// The caller holds the lock on the member's directory.

// These two only leave word for the next start: to begin a new etcd, or not to wait for the members
// that are absent.
Status AllowFounding(const std::filesystem::path& data_dir);
Status TrustDisk(const std::filesystem::path& data_dir);

// Waits until this machine has a place in etcd, and its member is sure to lack nothing that it once
// acknowledged. Gives the command that starts it.
Result<std::vector<std::string>> AwaitMemberCommand(const MemberOptions& options);

}  // namespace upwell
