// Reads and writes of any size, on files that take only whole, aligned sectors.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace upwell {

// Fails with kDataLoss if the file ends sooner. The result shares a buffer of whole sectors.
Task<Result<Bytes>> ReadExactly(std::shared_ptr<File> file, std::int64_t offset, std::int64_t size);

// Writes the parts, joined and padded with zeros, from the start of a sector. Copies a few MiB at a
// time, however large they are.
Task<Status> WriteJoined(Runtime& runtime, std::shared_ptr<File> file, std::int64_t offset,
                         std::vector<Bytes> parts);

}  // namespace upwell
