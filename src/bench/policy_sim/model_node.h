// A node's tiers, without their data, driven by the shipped policy and the archive's scheduler.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>

#include "base/single_flight.h"
#include "bench/policy_sim/s3_fifo.h"
#include "bench/policy_sim/timeline.h"
#include "tiers/load_scheduler.h"
#include "tiers/memory/prefetcher.h"

namespace upwell::bench {

// In chunks.
struct Traffic {
  std::int64_t loaded = 0;  // Into memory.
  std::int64_t from_archive = 0;
  std::int64_t prefetched = 0;
  std::int64_t unused = 0;  // Prefetched, and evicted unread.
};

class ModelNode {
 public:
  // With `s3_fifo`, that picks the victims in memory instead of the policy.
  ModelNode(Device& archive, Traffic& traffic, std::shared_ptr<const Layout> layout,
            Policy::Options options, bool s3_fifo);

  Prefetcher& prefetcher() { return prefetcher_; }
  // Brings the chunk into memory for a client. Gives where it was, or nothing if it refuses a
  // guess.
  Task<std::optional<Tier>> Read(ChunkKey chunk);
  void Write(const ChunkKey& chunk);
  void PutOnDisk(const ChunkKey& chunk);

 private:
  Policy::Options WithOutlook(Policy::Options options);
  Task<std::optional<Tier>> Carry(Prefetch prefetch, Prefetcher::Wanted wanted);
  Task<Semaphore::Permit> AwaitTurn(ChunkKey chunk, MonotonicTime due);
  Task<Tier> Load(ChunkKey chunk, Semaphore::Permit turn);
  void PutInMemory(const ChunkKey& chunk, bool prefetched);

  Device& archive_;
  Device disk_device_;
  Traffic& traffic_;
  std::shared_ptr<const Layout> layout_;
  PerCache<std::int64_t> capacity_chunks_;
  LoadScheduler scheduler_;
  LoadScheduler disk_scheduler_{LoadScheduler::Store::kDisk};
  Policy policy_;
  Prefetcher prefetcher_;
  std::optional<S3Fifo> s3_fifo_;
  absl::flat_hash_map<ChunkKey, bool> memory_;  // Whether each was prefetched and is unread.
  absl::flat_hash_set<ChunkKey> disk_;
  SingleFlight<ChunkKey, Tier> loads_;
};

}  // namespace upwell::bench
