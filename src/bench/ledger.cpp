#include "bench/ledger.h"

#include <absl/container/btree_set.h>

#include "bench/values.h"
#include "grid/cuts.h"

namespace upwell::bench {

Ledger::Ledger(const Workload& workload) : workload_(workload) {}

void Ledger::Acknowledge(const Box& box, Duration when) {
  const std::scoped_lock lock(mutex_);
  entries_.push_back({&box, when});
}

// A copy, so that a slow check never holds up a writer.
std::vector<Ledger::Entry> Ledger::Entries() const {
  const std::scoped_lock lock(mutex_);
  return entries_;
}

std::int64_t Ledger::CountWrong(const Box& box, std::span<const std::byte> cells,
                                Duration begin) const {
  return CountWrongCells(workload_.layout, workload_.land, box, cells, [&] {
    std::vector<Box> written = {workload_.PreloadedBox()};
    for (const Entry& entry : Entries()) {
      if (entry.when <= begin && MayOverlap(*entry.box, box)) written.push_back(*entry.box);
    }
    return written;
  });
}

std::vector<Box> Ledger::WrittenChunks() const {
  const Layout& layout = workload_.layout;
  absl::btree_set<ChunkKey> chunks;
  for (const Entry& entry : Entries()) {
    const Cuts cuts(layout, *entry.box);
    for (std::int64_t i = 0; i < cuts.size(); ++i) chunks.insert(cuts.ChunkAt(i));
  }
  Box whole = workload_.PreloadedBox();
  whole[layout.order_dim].stop = workload_.array.shape[layout.order_dim];
  std::vector<Box> boxes;
  boxes.reserve(chunks.size());
  for (const ChunkKey& chunk : chunks) boxes.push_back(CutOf(layout, whole, chunk));
  return boxes;
}

}  // namespace upwell::bench
