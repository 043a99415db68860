// How many machines may keep each shard.
#pragma once

#include <cstddef>

namespace upwell {

inline constexpr std::size_t kFewestCopies = 2;
inline constexpr std::size_t kMostCopies = 3;

// The size of a group, of notaries or of etcd's members, whose majority outlasts as many failures
// as that many copies do.
constexpr std::size_t VotersFor(std::size_t copies) { return 2 * copies - 1; }

}  // namespace upwell
