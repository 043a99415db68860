#include "cli/allocator.h"

#ifdef UPWELL_JEMALLOC
#include <fcntl.h>
#include <fmt/format.h>
#include <jemalloc/jemalloc.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <charconv>
#include <cstdlib>
#include <filesystem>
#include <memory>

#include "base/check.h"
#include "base/page_pool.h"
#include "host/posix.h"
#include "host/shared_pools.h"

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
  PagePool::OfProcess().ReturnRefilled();
}

// Gives false, and does nothing, while an earlier one runs.
template <void (*Work)()>
bool StartElsewhere() {
  static std::atomic<bool> running = false;
  if (running.exchange(true)) return false;
  WorkThreads().Submit([] {
    Work();
    running = false;
  });
  return true;
}

void TrimPool() { PagePool::OfProcess().Trim(); }

std::int64_t LimitSparePages(std::int64_t room_bytes) {
  constexpr std::int64_t kMostReturnedHereBytes = 8 * kMiB;  // Takes about a millisecond.
  const PagePool::Spares spares = PagePool::OfProcess().LimitGrowth(room_bytes);
  if (spares.excess_bytes > 0) PagePool::OfProcess().Trim(kMostReturnedHereBytes);
  if (spares.excess_bytes > kMostReturnedHereBytes) StartElsewhere<TrimPool>();
  return spares.size_bytes;
}

}  // namespace

ProcessMemory OwnProcessMemory(std::int64_t nodes) {
  const auto statm = std::make_shared<Fd>(open("/proc/self/statm", O_RDONLY | O_CLOEXEC));
  return {[statm, nodes] { return ResidentBytes(*statm) / nodes; }, ReturnFreedPages,
          StartElsewhere<ReturnFreedPages>,
          [nodes](std::int64_t room_bytes) { return LimitSparePages(room_bytes * nodes) / nodes; }};
}

void RestartWithDriverAllocator(char** argv) {
  constexpr const char* kVariable = "MALLOC_CONF";
  constexpr const char* kSettings =
      "narenas:32,dirty_decay_ms:-1,tcache_max:1048576,background_thread:false";
  const char* present = std::getenv(kVariable);
  if (present != nullptr && std::string_view(present) != kSettings) return;  // The user's own.
  if (present == nullptr) {
    setenv(kVariable, kSettings, 1);
    execv(std::filesystem::read_symlink("/proc/self/exe").c_str(), argv);
  }
  unsetenv(kVariable);
}

}  // namespace upwell
#else
upwell::ProcessMemory upwell::OwnProcessMemory(std::int64_t /*nodes*/) { return {}; }
void upwell::RestartWithDriverAllocator(char** /*argv*/) {}
#endif
