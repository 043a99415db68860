// Keeps a drop from freeing steps that are still to come.
#pragma once

#include "upwell/info.h"
#include "upwell/transaction.h"

namespace upwell {

// Adds the edits that drop start..stop-1 of these arrays, short of the last steps that no array in
// the same group has written. Those hold nothing, and once dropped they never could.
void AddDrops(const std::vector<const ArrayInfo*>& arrays, std::int64_t start, std::int64_t stop,
              Transaction& transaction);

}  // namespace upwell
