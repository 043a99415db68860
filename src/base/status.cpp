#include "base/status.h"

#include <array>

namespace upwell {

std::string_view CodeName(Code code) {
  static constexpr auto kNames = std::to_array<std::string_view>({"ok",
                                                                  "invalid argument",
                                                                  "out of range",
                                                                  "not found",
                                                                  "already exists",
                                                                  "unavailable",
                                                                  "outcome unknown",
                                                                  "data loss",
                                                                  "dropped",
                                                                  "shape changed",
                                                                  "limit exceeded",
                                                                  "permission denied",
                                                                  "timed out",
                                                                  "cancelled",
                                                                  "I/O error",
                                                                  "no space",
                                                                  "wrong node",
                                                                  "version gone",
                                                                  "outdated",
                                                                  "trimmed",
                                                                  "other cluster",
                                                                  "quota exceeded"});
  const auto index = static_cast<std::size_t>(code);
  return index < kNames.size() ? kNames[index] : "unknown error";
}

}  // namespace upwell
