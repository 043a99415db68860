// Under which names an array's room counts.
#pragma once

#include <string>

#include "log/state/catalog.h"

namespace upwell {

// Its present name, or else its last. A second layout counts as its original, and a dataset that
// is being built as its target. Empty if neither the present nor a snapshot has the array.
std::string ChargedName(const Catalog& catalog, ArrayId id);

}  // namespace upwell
