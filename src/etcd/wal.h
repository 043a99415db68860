// Finds how far a stopped etcd member's log reaches.
#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>

namespace upwell {

// Ordered as Raft orders logs when it votes.
struct RaftPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;
  auto operator<=>(const RaftPosition&) const = default;
};

// The last entry in the member's data directory, or nothing if it has none.
std::optional<RaftPosition> EndOfEtcdLog(const std::filesystem::path& data_dir);

}  // namespace upwell
