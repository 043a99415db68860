#include "cli/allocator.h"

#ifdef UPWELL_JEMALLOC
#include <fcntl.h>
#include <fmt/format.h>
#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <array>
#include <charconv>
#include <memory>

#include "base/check.h"
#include "host/posix.h"

namespace upwell {
namespace {

// The second number in that file counts resident pages.
std::int64_t ResidentBytes(const Fd& statm) {
  std::array<char, 64> text{};
  UPWELL_CHECK(pread(statm.get(), text.data(), text.size(), 0) > 0, "cannot read /proc/self/statm");
  const char* end = text.data() + text.size();
  std::int64_t pages = 0;
  std::from_chars(std::from_chars(text.data(), end, pages).ptr + 1, end, pages);
  return pages * getpagesize();
}

void ReturnFreedPages() {
  mallctl(fmt::format("arena.{}.purge", MALLCTL_ARENAS_ALL).c_str(), nullptr, nullptr, nullptr, 0);
}

}  // namespace

ProcessMemory OwnProcessMemory() {
  const auto statm = std::make_shared<Fd>(open("/proc/self/statm", O_RDONLY | O_CLOEXEC));
  return {[statm] { return ResidentBytes(*statm); }, ReturnFreedPages};
}

void KeepFreedPages() {
  unsigned arenas = 0;
  std::size_t size = sizeof arenas;
  mallctl("arenas.narenas", &arenas, &size, nullptr, 0);
  ssize_t never = -1;
  mallctl("arenas.dirty_decay_ms", nullptr, nullptr, &never, sizeof never);  // For later ones.
  for (unsigned arena = 0; arena < arenas; ++arena) {
    mallctl(fmt::format("arena.{}.dirty_decay_ms", arena).c_str(), nullptr, nullptr, &never,
            sizeof never);
  }
}

}  // namespace upwell
#else
upwell::ProcessMemory upwell::OwnProcessMemory() { return {}; }
void upwell::KeepFreedPages() {}
#endif
