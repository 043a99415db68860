// Reads and writes of any size, on files that take only whole, aligned sectors.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/units.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"

namespace upwell {

// For a part of this size, the copy costs more than the two further writes that save it.
inline constexpr std::int64_t kLeastUncopiedBytes = kMiB;

// Fails with kDataLoss if the file ends sooner. The result shares a buffer of whole sectors.
Task<Result<Bytes>> ReadExactly(std::shared_ptr<File> file, std::int64_t offset, std::int64_t size);

// Writes the parts, joined and padded with zeros, from the start of a sector. A large last part
// that lies in its pages as it will in the file's sectors is written from where it is. All else is
// copied, a few MiB at a time.
Task<Status> WriteJoined(Runtime& runtime, std::shared_ptr<File> file, std::int64_t offset,
                         std::vector<Bytes> parts);

}  // namespace upwell
