// Finds the pieces' cells in a message.
#pragma once

#include <vector>

#include "runtime/runtime.h"
#include "wire/messages.pb.h"

namespace upwell {

// Gives a slice of `cells` for each of the `sizes`. One that is shorter is compressed. Unless the
// sender is `trusted`, it tries those out, since they are stored as they came.
Task<Result<std::vector<Bytes>>> SplitCells(Runtime& runtime, const pb::StageRequest& request,
                                            Bytes cells, std::vector<std::int64_t> sizes,
                                            bool trusted);

}  // namespace upwell
