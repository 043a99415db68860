// Reads through one of an array's second layouts, when that is cheaper than its own chunks.
#pragma once

#include <optional>
#include <span>

#include "client/cluster/client.h"
#include "client/cluster/reader.h"

namespace upwell {

// By what the process last heard of the array. Such a box is not worth fetching ahead.
bool SuitsSecondLayout(const Reader& reader, const Box& box);

// Whether to try `ReadSecondLayout`. That also holds, now and then, for a read that would gain from
// a layout which the process has yet to hear of. The boxes need not be valid.
bool MayGainFromLayout(const Reader& reader, std::span<const Box> boxes);

// As `Read`, but it counts nothing. Gives nothing if the array's own chunks should be read instead,
// which is also how faults in the arguments are found.
Task<std::optional<Result<ReadInfo>>> ReadSecondLayout(Client& client, const Reader& reader,
                                                       std::span<const Box> boxes,
                                                       std::span<std::byte> out,
                                                       Version shape_version);

}  // namespace upwell
