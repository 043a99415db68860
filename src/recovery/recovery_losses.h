// Works out, from the nodes' journals and the archive, which writes a recovery did not restore.
#pragma once

#include <string>
#include <vector>

#include "base/ids.h"
#include "runtime/archive.h"
#include "runtime/disk.h"
#include "runtime/runtime.h"
#include "upwell/box.h"

namespace upwell {

struct LostWrites {
  ArrayId array{};
  std::string name;  // Empty if the array was created after the recovery point.
  std::size_t chunk_count = 0;
  std::vector<Box> regions;        // Just the chunks that were written. None if the name is empty.
  std::string unread_object = {};  // Instead of all that: it may hold such writes.
};

// Call after `RecoverLog`, before or after the nodes restart. Changes nothing. It covers every
// recovery so far. A write that was still under way is listed too, since only the lost log knew
// whether it had committed.
Task<Result<std::vector<LostWrites>>> FindLostWrites(Runtime& runtime, Archive& archive,
                                                     std::vector<Disk*> disks);

// Lines for the operator.
std::string ToString(const std::vector<LostWrites>& losses);

}  // namespace upwell
