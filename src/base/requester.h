// Whose work a task does, which decides its place in every queue.
#pragma once

#include <cstdint>

namespace upwell {

// Those that come first are served first.
enum class Rank : std::uint8_t { kCluster, kHigh, kNormal, kLow };
inline constexpr int kRanks = 4;

// A task passes its requester on to the tasks that it awaits or spawns. See `OnBehalfOf`.
struct Requester {
  // Stands for the client of a request that has waited too long, and goes first within its user.
  static constexpr std::uint32_t kOverdue = 0;

  // A user counts apart in each rank. Keys sort by rank.
  std::uint64_t UserKey() const { return static_cast<std::uint64_t>(rank) << 32 | user; }
  static Rank RankOf(std::uint64_t user_key) { return static_cast<Rank>(user_key >> 32); }

  std::uint32_t user = 0;  // These two are hashes of names.
  std::uint32_t client = kOverdue;
  Rank rank = Rank::kCluster;
  bool guess = false;  // Nobody waits for the work yet, so the client's other work goes first.
};

}  // namespace upwell
