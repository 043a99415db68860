// Works out which nodes fail together, from level 7 on. `LogState::ShareMachine` gives the answer.
#pragma once

#include "log/state/state.h"

namespace upwell {

// Call before the node's registration is replaced by `request`. If the cluster's only host seems to
// have rebooted, this takes its kernel for ended, until a node shows that it still runs.
void NoteReboot(LogState& state, NodeId node, const pb::Register& request);

void NoteKernelRuns(LogState& state, const std::string& boot_id);

// Whether the nodes' kernels count. One that all of them share does not.
bool SpansKernels(const LogState& state);

// Sets each `NodeEntry::unit`. Call whenever the nodes have changed.
void FindUnits(LogState& state);

}  // namespace upwell
