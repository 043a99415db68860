// Generates a huge index with the shipped code, and measures one node's use of it.
#include <sys/resource.h>

#include <random>
#include <thread>

#include "host/services/open_archive.h"
#include "measurements.h"
#include "tiers/archive/shard_update.h"

namespace upwell::storage_bench {
namespace {

constexpr std::int64_t kPackBytes = 64 * kMiB;
constexpr std::int64_t kCacheBytes = 16 * kMiB;
constexpr Duration kLatency = 20ms;
constexpr std::int64_t kTilesPerStep = 20;
constexpr std::int64_t kShardsPerNode = 16;
constexpr std::size_t kLookups = 20'000;
constexpr std::size_t kLookupsInFlight = 64;

// Counts requests, and can throw away what is put, since a petabyte of images will not fit.
class WatchedArchive final : public Archive {
 public:
  explicit WatchedArchive(std::unique_ptr<Archive> real) : real_(std::move(real)) {}

  Task<Status> Put(std::string name, std::vector<Bytes> parts) override {
    if (discarding) co_return Status();
    ++puts;
    co_return co_await real_->Put(std::move(name), std::move(parts));
  }
  Task<Result<Bytes>> Get(std::string name, std::int64_t offset, std::int64_t size) override {
    ++gets;
    return real_->Get(std::move(name), offset, size);
  }
  Task<Result<std::vector<ObjectEntry>>> List(std::string folder) override {
    return real_->List(std::move(folder));
  }
  Task<Status> Remove(std::string name) override { return real_->Remove(std::move(name)); }

  bool discarding = false;
  std::int64_t puts = 0;
  std::int64_t gets = 0;

 private:
  std::unique_ptr<Archive> real_;
};

struct Machine {
  Machine(const Options& options, Duration latency)
      : archive(Must(OpenArchive(*runtime, options.path, 0, latency))) {
    Restart();
  }
  void Restart() { index.emplace(*runtime, archive, kCacheBytes, counters); }

  std::unique_ptr<HostRuntime> runtime = Must(HostRuntime::Create());
  Scheduler::Enter entered{*runtime};
  WatchedArchive archive;
  Counters counters;
  std::optional<ArchiveIndex> index;
  Bytes cells = Bytes::Allocate(kPackBytes);  // Never touched.
  std::mt19937_64 random{runtime->Random()};
};

ChunkKey KeyOf(std::int64_t number) {
  return {ArrayId{1},
          static_cast<std::uint32_t>(number / kTilesPerStep),
          {static_cast<std::uint32_t>(number % kTilesPerStep)}};
}

std::string PointerName(std::int64_t shard) { return fmt::format("pointers/{}", shard); }

// Images of 0.5 to 1.5 MiB, with versions scattered as thousands of writers would leave them. The
// last image fills its pack, so that only index pages are left for `Finish` to upload.
Task<std::string> AddChunks(Machine& machine, ShardRoot base, std::int64_t start,
                            std::int64_t stop) {
  ShardUpdate update(*machine.index, std::move(base),
                     {{kLatest, [](const ChunkKey&) { return true; }}}, kPackBytes);
  machine.archive.discarding = true;
  for (std::int64_t i = start; i < stop; ++i) {
    const ChunkKey chunk = KeyOf(i);
    const Version version{(chunk.step * 4000) + (machine.random() % 3000)};
    const std::size_t size = i + 1 == stop ? kPackBytes : (kMiB / 2) + (machine.random() % kMiB);
    Must(co_await update.Add(chunk, version, machine.cells.Slice(0, size)));
  }
  machine.archive.discarding = false;
  co_return Must(co_await update.Finish());
}

std::int64_t PeakMiB() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss / kKiB;
}

}  // namespace

void GenerateIndex(const Options& options) {
  auto generate = [&](std::int64_t first) {
    Machine machine(options, 0ns);
    for (std::int64_t shard = first; shard < options.shards; shard += options.callers) {
      const std::string pointer = machine.runtime->Run(
          AddChunks(machine, {static_cast<ShardId>(shard)}, 0, options.chunks_per_shard));
      Must(machine.runtime->Run(machine.archive.Put(PointerName(shard), {Bytes::Copy(pointer)})));
    }
  };
  const Stopwatch all;
  std::vector<std::jthread> threads;
  threads.reserve(options.callers);
  for (std::int64_t i = 0; i < options.callers; ++i) threads.emplace_back(generate, i);
  threads.clear();
  fmt::print("{{\"generate_s\": {:.0f}}}\n", all.seconds());
}

void MeasureIndex(const Options& options) {
  Machine machine(options, kLatency);
  HostRuntime& runtime = *machine.runtime;
  std::vector<ShardRoot> roots(options.shards);
  Must(runtime.Run(ForEach(roots.size(), kLookupsInFlight, [&](std::size_t i) -> Task<Status> {
    const auto name = PointerName(static_cast<std::int64_t>(i));
    const Bytes pointer = Must(co_await machine.archive.Get(name, 0, kKiB));
    roots[i] = {static_cast<ShardId>(i), Version{1}, std::string(pointer.text())};
    co_return Status();
  })));
  auto look_up = [&](std::size_t i) -> Task<Status> {
    const auto number = static_cast<std::int64_t>(machine.random() % options.chunks_per_shard);
    const auto images = Must(co_await machine.index->Find(roots[i % roots.size()], KeyOf(number)));
    UPWELL_CHECK(images.size() == 1 && Raw(images.front().version) / 4000 == KeyOf(number).step);
    co_return Status();
  };
  const std::size_t owned = std::min(kShardsPerNode, options.shards);
  auto median_ms = [&](auto task_for_shard) {
    std::vector<double> waits;
    for (std::size_t i = 0; i < owned; ++i) {
      const Stopwatch wait;
      std::ignore = runtime.Run(task_for_shard(i));
      waits.push_back(wait.seconds() * 1e3);
    }
    return Percentile(waits, 50);
  };

  const double cold_ms = median_ms(look_up);
  machine.Restart();
  const Stopwatch preloading;
  Must(runtime.Run(
      ForEach(owned, owned, [&](std::size_t i) { return machine.index->Preload(roots[i]); })));
  const double preload_ms = preloading.seconds() * 1e3;
  const double preloaded_ms = median_ms(look_up);

  machine.Restart();
  machine.archive.gets = 0;
  const double update_ms = median_ms([&](std::size_t i) {
    const std::int64_t end = options.chunks_per_shard;
    return AddChunks(machine, roots[i], end, end + kTilesPerStep);
  });
  const std::int64_t update_gets = machine.archive.gets / static_cast<std::int64_t>(owned);

  Must(runtime.Run(ForEach(kLookups, kLookupsInFlight, look_up)));
  fmt::print(R"({{"cold_lookup_ms": {:.0f}, "preload_ms": {:.0f}, "preloaded_lookup_ms": {:.0f}, )"
             R"("cold_update_ms": {:.0f}, "cold_update_gets": {}, "peak_mib": {}}})"
             "\n",
             cold_ms, preload_ms, preloaded_ms, update_ms, update_gets, PeakMiB());
}

}  // namespace upwell::storage_bench
