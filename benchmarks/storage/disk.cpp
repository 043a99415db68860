// Measures the journal and the disk cache on a real directory.
#include <deque>
#include <numeric>
#include <random>

#include "host/services/directory_disk.h"
#include "measurements.h"
#include "tiers/common/block.h"
#include "tiers/common/stored.h"
#include "tiers/disk_cache/disk_cache.h"
#include "tiers/journal/journal.h"

namespace upwell::storage_bench {
namespace {

constexpr std::int64_t kJournalCapacityBytes = 2 * kGiB;

struct Machine {
  explicit Machine(const Options& options) : disk(Must(OpenDisk(*runtime, options.path))) {}

  Bytes Noise(std::int64_t size) const {
    Bytes noise = Bytes::Allocate(size);
    std::mt19937 random(runtime->Random());
    std::ranges::generate(Writable(noise), [&] { return static_cast<std::byte>(random()); });
    return noise;
  }

  std::unique_ptr<HostRuntime> runtime = Must(HostRuntime::Create());
  Scheduler::Enter entered{*runtime};
  std::unique_ptr<Disk> disk;
  Counters counters;
};

}  // namespace

// Pieces are released 64 MiB behind the newest, as if write-back kept up.
void MeasureJournal(const Options& options) {
  Machine machine(options);
  Journal journal(*machine.runtime, *machine.disk, kJournalCapacityBytes, machine.counters);
  Must(machine.runtime->Run(journal.Recover()));
  const Bytes cells = machine.Noise(options.block_bytes);
  const std::int64_t count = options.total_bytes / options.block_bytes;
  std::deque<JournalSlot> held;
  std::vector<double> waits;
  auto append = [&](std::size_t i) -> Task<Status> {
    const Stopwatch wait;
    std::vector<Piece> pieces{{.key = {.write = {i, i}}, .cells = cells}};
    held.push_back(Must(co_await journal.Append(std::move(pieces))).front());
    waits.push_back(wait.seconds() * 1e3);
    if (std::ssize(held) * options.block_bytes > 64 * kMiB) {
      journal.Release(held.front());
      held.pop_front();
    }
    co_return Status();
  };
  const Stopwatch all;
  Must(machine.runtime->Run(ForEach(count, options.callers, append)));
  fmt::print(R"({{"mib_s": {:.1f}, "p50_ms": {:.2f}, "p99_ms": {:.2f}, "pieces_per_sync": {}}})"
             "\n",
             all.MiBPerSecond(count * options.block_bytes), Percentile(waits, 50),
             Percentile(waits, 99), count / machine.counters["journal_syncs"]);
}

// Reads come in random order, and each is verified.
void MeasureCache(const Options& options) {
  Machine machine(options);
  DiskCache cache(*machine.runtime, *machine.disk, 2 * options.total_bytes,
                  {[](const ChunkKey&, std::int64_t) {}, [](const ChunkKey&) {},
                   [] { return std::optional<ChunkKey>(); }},
                  machine.counters);
  machine.runtime->Run(cache.Recover());
  const Bytes block = EncodeBlock(machine.Noise(options.block_bytes), Codec::kNone, 1, 0);
  std::vector<std::uint32_t> steps(options.total_bytes / options.block_bytes);
  std::iota(steps.begin(), steps.end(), 0);
  auto rate_of = [&](auto body) {
    const Stopwatch all;
    Must(machine.runtime->Run(ForEach(steps.size(), options.callers, body)));
    return all.MiBPerSecond(std::ssize(steps) * options.block_bytes);
  };
  const double put_rate = rate_of([&](std::size_t i) -> Task<Status> {
    const bool stored = co_await cache.Put({ArrayId{1}, steps[i]}, Version{1}, block);
    UPWELL_CHECK(stored);
    co_return Status();
  });
  std::ranges::shuffle(steps, std::mt19937(machine.runtime->Random()));
  const double get_rate = rate_of([&](std::size_t i) -> Task<Status> {
    co_return VerifyBlock(Must(co_await cache.Get({ArrayId{1}, steps[i]}, Version{1})), 0);
  });
  fmt::print(R"({{"put_mib_s": {:.0f}, "get_mib_s": {:.0f}}})"
             "\n",
             put_rate, get_rate);
}

}  // namespace upwell::storage_bench
