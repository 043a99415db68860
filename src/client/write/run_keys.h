// The keys by which the ranks of one run find each other.
#pragma once

#include <string>
#include <string_view>

namespace upwell {

inline constexpr std::size_t kKeyBytes = 16;

// Random letters and digits, of which the last few tell it from a key that somebody chose.
std::string NewKey();

// Who may meet under a key, besides having it.
struct Circle {
  std::string name;  // The same in all those processes.
  std::string rule;  // In words, for ranks that wait in vain. Empty if any process may.
};

// Two jobs may choose the same key. So unless a launcher names the job, such a key joins only the
// ranks of this process.
Circle CircleOf(std::string_view key);

}  // namespace upwell
