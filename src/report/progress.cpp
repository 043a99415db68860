#include "report/progress.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "base/time.h"

namespace upwell {

Progress::Progress() : on_terminal_(isatty(STDERR_FILENO) == 1) {}

void Progress::Show(std::string_view text) const {
  if (!on_terminal_) return;
  // Wrapping is off while it prints, since only the last row of a wrapped line could be erased.
  fmt::print(stderr, "\r\x1b[?7l{:.0f}s {}\x1b[K\x1b[?7h",
             Seconds(std::chrono::steady_clock::now() - began_), text);
}

void Progress::Show(std::string_view phase, std::int64_t done, std::int64_t total) const {
  constexpr int kWidth = 24;
  const double share = total > 0 ? std::clamp(1.0 * done / total, 0.0, 1.0) : 0;
  const std::string bar(static_cast<std::size_t>(share * kWidth), '#');
  Show(fmt::format("{} [{:<{}}] {:.0f}%", phase, bar, kWidth, 100 * share));
}

void Progress::Clear() const {
  if (on_terminal_) fmt::print(stderr, "\r\x1b[K");
}

}  // namespace upwell
