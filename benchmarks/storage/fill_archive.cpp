// Fills a stopped cluster's archive with an image of every chunk of its one array.
#include <atomic>
#include <thread>

#include "base/limits.h"
#include "host/services/open_archive.h"
#include "measurements.h"
#include "node/archive/archive_names.h"
#include "node/archive/recovery_points.h"
#include "node/writeback/views.h"
#include "tiers/archive/shard_update.h"
#include "tiers/common/block.h"

namespace upwell::storage_bench {
namespace {

constexpr std::int64_t kCacheBytes = 16 * kMiB;
constexpr std::int64_t kPackBytes = 64 * kMiB;
constexpr std::int64_t kChunksPerUpdate = 500'000;

struct Machine {
  explicit Machine(const Options& options)
      : archive(Must(OpenArchive(*runtime, options.path, 0, 0ns))) {}

  std::unique_ptr<HostRuntime> runtime = Must(HostRuntime::Create());
  Scheduler::Enter entered{*runtime};
  std::unique_ptr<Archive> archive;
  Counters counters;
  ArchiveIndex index{*runtime, *archive, kCacheBytes, counters};
};

// Each step is one commit.
Version VersionOf(std::int64_t step) { return static_cast<Version>(step + 1); }

// Every cell holds its chunk's number.
Bytes BlockOf(const Layout& layout, const ChunkKey& chunk, std::uint32_t number) {
  const std::vector<std::uint32_t> cells(layout.chunk_bytes() / sizeof number, number);
  return EncodeBlock(Bytes::Copy(std::as_bytes(std::span(cells))), layout.codec, sizeof number,
                     ImageSeal(chunk, VersionOf(chunk.step)));
}

Task<ShardRoot> FillShard(Machine& machine, const LogState& point, ShardId shard,
                          std::int64_t stored_every) {
  const ArrayEntry& array = *point.catalog->Find(point.catalog->names.at("array"));
  const Layout& layout = *array.layout;
  const std::int64_t steps = array.spec.shape[0];
  const std::int64_t tile_count = array.spec.shape[1];
  std::vector<std::int64_t> tiles;
  for (std::int64_t tile = 0; tile < tile_count; ++tile) {
    if (layout.ShardOf(layout.KeyOf({0, tile})) == shard) tiles.push_back(tile);
  }
  ShardRoot root{shard};
  for (std::int64_t step = 0; step < steps;) {
    ShardUpdate update(machine.index, root, ViewsOf(point), kPackBytes);
    for (std::int64_t added = 0; step < steps && added < kChunksPerUpdate; ++step) {
      for (const std::int64_t tile : tiles) {
        const ChunkKey chunk = layout.KeyOf({step, tile});
        const std::int64_t number = (step * tile_count) + tile;
        Bytes block = number % stored_every == 0 ? BlockOf(layout, chunk, number) : Bytes();
        Must(co_await update.Add(chunk, VersionOf(step), std::move(block)));
      }
      added += std::ssize(tiles);
    }
    root.pointer = Must(co_await update.Finish());
    root.revision = VersionOf(step);
  }
  co_return root;
}

}  // namespace

void FillArchive(const Options& options) {
  Machine first(options);
  const RecoveryPoints points = Must(first.runtime->Run(RecoveryPoints::List(*first.archive)));
  LogState point = Must(first.runtime->Run(points.NewestSound(0))).state.value();
  point.version = VersionOf(kMaxChunksPerDim);
  std::atomic<std::size_t> next = 0;
  std::vector<std::jthread> threads(options.callers);
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      Machine machine(options);
      for (std::size_t i = next++; i < point.shards.size(); i = next++) {
        ShardRoot root = machine.runtime->Run(
            FillShard(machine, point, static_cast<ShardId>(i), options.stored_every));
        point.shards[i].root = std::move(root.pointer);
        point.shards[i].revision = root.revision;
      }
    });
  }
  threads.clear();
  Must(first.runtime->Run(
      PutCopies(*first.archive, RecoveryPointCopies(point.version), EncodeRecoveryPoint(point))));
}

}  // namespace upwell::storage_bench
