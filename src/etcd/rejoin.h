// Brings a stopped member of etcd up to date with a quorum that runs without it.
#pragma once

#include <filesystem>
#include <vector>

#include "etcd/ensemble.h"

namespace upwell {

// A member's process that ends may only have been killed.
inline constexpr int kTriesWithOwnData = 3;

// Names the `Daemon` in which a member catches up.
inline constexpr const char* kCatchingUp = "catching-up";

// A member that forgot what it acknowledged could help to elect a leader that lacks it. So this
// first has all `others` commit a write: then they hold all that the member ever acknowledged, and
// it may vote again however old its disk is. Only a member whose data is missing or unusable gets a
// new identity, with no vote until it has caught up. No log is ever deleted.
//
// The member catches up in a process that no node can reach, with its lock and its output under
// `run_dir`. On success that has ended, and the caller starts the member. It may be interrupted
// anywhere, and repeated. If the member has writes that the others lack, it fails and `IsAhead`.
// `prefix` is that of Upwell's keys.
Status Rejoin(EtcdEnsemble& ensemble, int member, const std::vector<int>& others,
              const std::filesystem::path& data_dir, const std::filesystem::path& run_dir,
              const std::string& prefix, const EtcdEnsemble::Watch& watch_others);

}  // namespace upwell
