// Reads boxes of one array, all at one version.
#pragma once

#include <cstddef>
#include <span>

#include "base/limits.h"
#include "client/cluster/client.h"
#include "client/cluster/reader.h"

namespace upwell {

// A reader's model takes the boxes of a read for so many reads, if there are no more than this.
inline constexpr std::size_t kMaxModelledBoxes = 16;

// Gives facts by which the boxes may be read, asking for newer ones before it finds fault.
Task<Result<std::shared_ptr<const KnownArray::Facts>>> Admit(
    Client& client, const Reader& reader, std::span<const Box> boxes, Version shape_version,
    std::int64_t max_chunks = kMaxChunksInOneRead);

// Whether the boxes take exactly `room` bytes.
Status CheckRoom(const ArrayEntry& entry, std::span<const Box> boxes, std::int64_t room);

// `out` gets one box after another, and must have exactly their size. It never hands over.
Task<Result<ReadInfo>> Read(Client& client, Reader& reader, std::span<const Box> boxes,
                            std::span<std::byte> out, ReadOptions options = {});

}  // namespace upwell
