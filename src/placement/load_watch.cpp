#include "placement/load_watch.h"

#include <absl/hash/hash.h>

#include <algorithm>

namespace upwell {
namespace {

constexpr Duration kMemory = 30s;
// Helpers are picked by hashing, so some node gets several tiles. Each must be a small part of its
// fair share: with a half, the busiest of 64 nodes has about 2.5 times the mean.
constexpr std::uint32_t kPartsOfFairShare = 2;
constexpr std::uint32_t kLeastReadsPerCopy = 2;

}  // namespace

LoadWatch::Crowd LoadWatch::Note(const Layout& layout, const ChunkKey& chunk, ReaderId reader,
                                 std::uint32_t nodes, MonotonicTime now) {
  while (!reads_.empty() && now - reads_.front().when > kMemory) reads_.pop_front();
  // Where every node has tiles of each step, readers of a step are spread as it is.
  Read read{.chunk = absl::HashOf(chunk), .reader = reader, .when = now};
  read.target = layout.shard_strides[layout.order_dim] != 0 ? absl::HashOf(chunk.array, chunk.step)
                                                            : read.chunk;
  std::uint32_t of_target = 1;
  std::uint32_t of_chunk = 1;
  std::uint32_t readers = 0;
  for (const Read& earlier : reads_) {
    if (earlier.target != read.target) continue;
    ++of_target;
    of_chunk += earlier.chunk == read.chunk ? 1 : 0;
    readers += earlier.repeat ? 0 : 1;
    read.repeat = read.repeat || earlier.reader == reader;
  }
  readers += read.repeat ? 0 : 1;
  // The load is judged from the crowd's first read on.
  const auto since = reads_.end() - std::ranges::find(reads_, read.target, &Read::target);
  reads_.push_back(read);
  if (2 * of_target <= since) return {};
  const std::uint32_t level = (kPartsOfFairShare * nodes * of_chunk + of_target - 1) / of_target;
  return {readers, std::clamp(std::min(level, of_chunk / kLeastReadsPerCopy), 1U, nodes)};
}

}  // namespace upwell
