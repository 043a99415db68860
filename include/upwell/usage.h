// The room that a name holds.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace upwell {

// Of an array, or of a group with all below it, as far as the caller may read it. Each byte counts
// once, without parity and the index.
struct RoomUsage {
  std::string name;                   // Empty for the whole cluster.
  std::int64_t stored_bytes = 0;      // The sum of the next four.
  std::int64_t live_bytes = 0;        // In the archive, after compression, as are the next two.
  std::int64_t history_bytes = 0;     // That neither the present nor a snapshot needs.
  std::int64_t snapshot_bytes = 0;    // That a snapshot needs, and the present does not.
  std::int64_t unarchived_bytes = 0;  // Before compression.
  // `snapshot_bytes` by the user who took the oldest snapshot that needs them.
  std::map<std::string, std::int64_t> snapshots = {};
  // What a quota counts: all but the snapshots of users who may not write there.
  std::int64_t charged_bytes = 0;
  std::optional<std::int64_t> quota_bytes = {};
  // Those directly below it that hold room or have a quota, by name, without their own `parts`.
  std::vector<RoomUsage> parts = {};
};

}  // namespace upwell
