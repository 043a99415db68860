// Notes the exact times of a coordinate that would pass for its float32 ones, and so for others.
// Every time that is written counts as exact, unless `Transaction::judged_times` says otherwise.
#pragma once

#include <optional>
#include <span>
#include <string>

#include "client/cluster/client.h"
#include "upwell/upwell.h"

namespace upwell {

// The coordinate's note once the `given` cells are exact, or nothing if it stays. One that is among
// the `stored` cells stays what it was. With `may_drift`, one that all but hits a whole second
// stands for that.
std::optional<std::string> ExactNoteWith(const ArraySpec& coordinate,
                                         std::span<const std::byte> stored,
                                         std::span<const std::byte> given, bool may_drift);

// For cells that are about to be appended. Gives the note if the transaction now sets it.
Result<std::optional<std::string>> NoteExactTimes(const Cluster& cluster,
                                                  const ArrayInfo& coordinate,
                                                  std::span<const std::byte> given, bool may_drift,
                                                  Transaction& transaction);

// The edits that the transaction's other writes need.
Task<Result<std::vector<Edit>>> NoteWrittenTimes(Client& client, const Transaction& transaction);

}  // namespace upwell
