// The subcommands of `upwell`, in families.
#pragma once

#include <vector>

#include "cli/command.h"

namespace upwell {

std::vector<Command> LocalCommands();    // For a cluster on this machine.
std::vector<Command> DeployCommands();   // Set a real cluster up.
std::vector<Command> NodeCommands();     // For one machine of a real cluster.
std::vector<Command> WatchCommands();    // Show how a cluster is doing.
std::vector<Command> CatalogCommands();  // For arrays, groups and snapshots.
std::vector<Command> CycleCommands();    // Wait for steps, publish them, and rename.
std::vector<Command> DeclareCommands();  // Say what a group's calls cover.
std::vector<Command> ExpiryCommands();   // Free steps, cycles and arrays.
std::vector<Command> HistoryCommands();  // List changes, and undo them.
std::vector<Command> LayoutCommands();   // For second layouts.
std::vector<Command> AdminCommands();    // Move a cluster's data.
std::vector<Command> UserCommands();     // Say who may use it.
std::vector<Command> WarmCommands();     // Fill its caches.
std::vector<Command> RecoverCommands();  // Reopen its archive.
std::vector<Command> BackupCommands();   // Copy its archive.
std::vector<Command> StandbyCommands();  // Keep a second site current.
std::vector<Command> ViewCommands();     // Read its archive while it is stopped.
std::vector<Command> BenchCommands();    // Replay workloads.

// Lets a command that only looks at a cluster take `--archive` in its place.
Command WithArchiveOption(Command command);

inline Option DryRunOption() {
  return {"--dry-run", "Only say what would be freed", Option::kFlag};
}

}  // namespace upwell
