// The limits that users meet. docs/limits.md explains them.
#pragma once

#include <cstdint>

#include "base/time.h"
#include "base/units.h"

namespace upwell {

inline constexpr std::int64_t kMaxNameBytes = 1024;
inline constexpr std::int64_t kMaxExtent = std::int64_t{1} << 48;
inline constexpr std::int64_t kMaxChunksPerDim = INT32_MAX;
inline constexpr std::int64_t kMaxChunkBytes = 64 * kMiB;
inline constexpr std::int64_t kMaxCellBytes = 64 * kKiB;
// Of one array, besides its own chunks.
inline constexpr std::int64_t kMaxLayouts = 4;
// Of one array or group.
inline constexpr std::int64_t kMaxAttributeBytes = 512 * kKiB;
// Names, shapes and attributes of all arrays, groups and named snapshots together.
inline constexpr std::int64_t kMaxCatalogBytes = 512 * kMiB;
// Of what has been changed or deleted, and only snapshots still see. Past it, none can be taken.
inline constexpr std::int64_t kMaxHistoryBytes = 512 * kMiB;
// Past it, the oldest go.
inline constexpr std::int64_t kMaxMoments = 10'000;
// That one user, or the token of one role, has open.
inline constexpr std::int64_t kMaxUnnamedSnapshots = 20'000;

inline constexpr std::int64_t kMaxUsers = 10'000;
inline constexpr std::int64_t kMaxUserNameBytes = 128;
inline constexpr std::int64_t kMaxRightsPerUser = 64;

// One commit, as it is encoded in the log.
inline constexpr std::int64_t kMaxChangeBytes = 1000 * kKiB;
inline constexpr std::int64_t kMaxChunksPerWrite = 250'000;
inline constexpr std::int64_t kMaxBytesPerWrite = 64 * kGiB;
// Of one commit. Its limit on chunks counts those of all its tickets. Below level 4, that is the
// limit of one write.
inline constexpr std::int64_t kMaxChunksPerCommit = 1'000'000;
inline constexpr std::int64_t kMaxTickets = 30'000;
inline constexpr std::int64_t kMaxTicketBytes = 23 * kMiB;

// A client keeps about a hundred bytes for each.
inline constexpr std::int64_t kMaxChunksInOneRead = 10'000'000;

// Of one reduction: its result, and the chunks that it touches.
inline constexpr std::int64_t kMaxReducedCells = std::int64_t{1} << 25;
inline constexpr std::int64_t kMaxReducedChunks = 1'000'000'000;

// One message. Clients cut larger reads and writes into several.
inline constexpr std::int64_t kMaxMessageHeadBytes = 24 * kMiB;
inline constexpr std::int64_t kMaxMessageCellBytes = kMaxChunkBytes + kMiB;
inline constexpr std::int64_t kMaxChunksPerMessage = 4096;

}  // namespace upwell
