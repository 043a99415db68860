// Commits edits that may free data, and says what they free, in dates.
#pragma once

#include <string>
#include <vector>

#include "cli/command.h"
#include "upwell/upwell.h"

namespace upwell {

// The first date and the last. None if the steps have no dates.
std::vector<std::string> EndDates(const Cluster& cluster, const std::string& name,
                                  const std::string& dim, const Range& steps);

// The edits are about the command's NAME. With `--dry-run` it only tells. Gives whether it had
// anything to tell.
Result<bool> CommitAndTell(const Cluster& cluster, const Arguments& arguments,
                           const Result<Transaction>& transaction);

}  // namespace upwell
