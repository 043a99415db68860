// The hint that lists chunks which somebody is going to read, in about that order.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "grid/layout.h"

namespace upwell {

// Adds the chunk to the hint, which starts empty. An owner appends each such hint to its reader's
// list, and an empty hint withdraws the list.
void AppendAnnounced(const Layout& layout, const ChunkKey& chunk, std::string& hint);
// Empty if the hint is of another kind, or malformed.
std::optional<std::vector<ChunkKey>> DecodeAnnounced(const Layout& layout, std::string_view hint);

}  // namespace upwell
