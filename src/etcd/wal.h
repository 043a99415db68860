// Finds how far a stopped etcd member's log reaches.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>

#include "upwell/result.h"

namespace upwell {

// Ordered as Raft orders logs when it votes.
struct RaftPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;
  auto operator<=>(const RaftPosition&) const = default;
};

// Whether the member's data directory holds a log at all, sound or not.
bool HasEtcdLog(const std::filesystem::path& data_dir);

// The last entry that etcd would find there. Zero if there is none, or if the log is damaged other
// than by a torn last write. Fails if the log is sound but holds records of an unknown kind.
Result<RaftPosition> EndOfEtcdLog(const std::filesystem::path& data_dir);

}  // namespace upwell
