#include "bench/dataset.h"

#include <algorithm>
#include <atomic>

#include "base/status.h"
#include "base/units.h"
#include "bench/parallel.h"
#include "bench/values.h"
#include "grid/cuts.h"

namespace upwell::bench {
namespace {

constexpr std::int64_t kSlabBytes = 16 * kMiB;
constexpr std::int64_t kSlabChunks = 1024;
constexpr std::int64_t kWavesPerDisk = 16;

// A coarser grid, whose cells hold whole chunks and are each a good size for one write. Like a
// model's output, they span several steps only if a step is small.
Layout SlabsOf(const Workload& workload) {
  Layout slabs = workload.layout;
  std::int64_t room = std::clamp<std::int64_t>(kSlabBytes / slabs.chunk_bytes(), 1, kSlabChunks);
  const auto widen = [&](int dim) {
    const Range chunks{0, workload.array.shape[dim], slabs.chunk_shape[dim]};
    const std::int64_t factor = std::clamp<std::int64_t>(chunks.count(), 1, room);
    slabs.chunk_shape[dim] *= factor;
    room /= factor;
  };
  for (int dim = slabs.rank - 1; dim >= 0; --dim) {
    if (dim != slabs.order_dim) widen(dim);
  }
  widen(slabs.order_dim);
  return slabs;
}

// A load that outruns write-back fills the journals, which take their room from the disk caches.
// So data that must start on disk is flushed in waves.
std::int64_t SlabsPerWave(const Workload& workload, const Layout& slabs) {
  if (!workload.starts_on_disk) return INT64_MAX;
  const std::int64_t disk_bytes = workload.cluster.nodes * workload.cluster.disk_bytes;
  return std::max<std::int64_t>(1, disk_bytes / kWavesPerDisk / slabs.chunk_bytes());
}

Result<Array> Create(const Cluster& cluster, const ArraySpec& spec, bool replace) {
  if (replace && cluster.OpenArray(spec.name).ok()) {
    UPWELL_TRY(cluster.Commit({.edits = {edit::Remove{spec.name}}}));
  }
  Result<Array> array = cluster.CreateArray(spec);
  if (array.code() != Code::kAlreadyExists) return array;
  return Error(Code::kAlreadyExists,
               "the cluster already has '{}': give the workload another \"name\", or pass "
               "--replace to delete that array",
               spec.name);
}

}  // namespace

Result<Array> Preload(const Cluster& cluster, const Workload& workload,
                      const BenchOptions& options) {
  Result<Array> array = Create(cluster, workload.array, options.replace);
  UPWELL_TRY(array);
  const Layout layout = SlabsOf(workload);
  const Cuts slabs(layout, workload.PreloadedBox());
  for (std::int64_t first = 0, count = 0; first < slabs.size(); first += count) {
    count = std::min(SlabsPerWave(workload, layout), slabs.size() - first);
    UPWELL_TRY(RunInParallel(options, "preloading", count, [&](std::int64_t i) {
      const Box box = slabs[first + i].box;
      std::vector<std::byte> cells(box.cell_count() * layout.cell_bytes());
      MakeValues(layout, workload.land, box, cells);
      return array->Write(box, cells);
    }));
    UPWELL_TRY(
        RunInParallel(options, "flushing", 1, [&](std::int64_t) { return cluster.Flush(); }));
  }
  UPWELL_TRY(cluster.Evict(/*disk=*/!workload.starts_on_disk));
  return array;
}

Result<std::int64_t> CountLostCells(const Array& array, const Ledger& ledger,
                                    const BenchOptions& options) {
  const std::vector<Box> chunks = ledger.WrittenChunks();
  std::atomic<std::int64_t> lost = 0;
  UPWELL_TRY(RunInParallel(options, "reading back", std::ssize(chunks), [&](std::int64_t i) {
    std::vector<std::byte> cells(chunks[i].cell_count() * array.info()->cell_bytes);
    UPWELL_TRY(array.Read(chunks[i], cells));
    lost += ledger.CountWrong(chunks[i], cells, Duration::max());
    return Status();
  }));
  return lost.load();
}

}  // namespace upwell::bench
