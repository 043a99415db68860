// What the files of the C client share: its handles, and how it checks and reports.
#pragma once

#include <algorithm>

#include "base/status.h"
#include "upwell/upwell.h"
#include "upwell/upwell_c.h"

// NOLINTBEGIN(readability-identifier-naming): the names are C's.
struct upwell_cluster {
  upwell::Cluster cluster;
};

struct upwell_array {
  upwell::Cluster cluster;
  upwell::Array array;
  std::shared_ptr<const upwell::ArrayInfo> opened;  // For the facts that never change.
};

struct upwell_group {
  upwell::Cluster cluster;
  std::string name;
};
// NOLINTEND(readability-identifier-naming)

namespace upwell {

// Keeps a failure's message for `upwell_error`.
upwell_code CodeOf(const Status& status);

// Runs `call` unless one of the `needed` pointers is null.
template <typename Call>
upwell_code Report(std::initializer_list<const void*> needed, Call call) {
  return CodeOf(
      std::ranges::find(needed, nullptr) == needed.end()
          ? call()
          : Status(Code::kInvalidArgument, "a required argument is null, or a handle is not open"));
}

// None if it is negative.
Result<std::optional<std::chrono::milliseconds>> WaitOf(double timeout_s);

// Also checks the buffer's type and presence.
Result<Box> BoxOf(const upwell_array& array, const upwell_box& given, const char* dtype,
                  const void* cells, std::size_t bytes);

}  // namespace upwell
