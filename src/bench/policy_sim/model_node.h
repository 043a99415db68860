// A node's tiers, without their data, driven by the shipped policy.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <optional>
#include <vector>

#include "bench/policy_sim/s3_fifo.h"
#include "bench/policy_sim/timeline.h"
#include "forecast/policy.h"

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
  ModelNode(Timeline& timeline, Device& archive, Traffic& traffic,
            std::shared_ptr<const Layout> layout, const Policy::Options& options, bool s3_fifo);

  void Hint(ReaderId reader, std::string_view hint);
  // Returns where the chunk was. Unless that is memory, calls `loaded` when it is there.
  Tier Read(const ChunkKey& chunk, ReaderId reader, const std::function<void()>& loaded);
  // Hears of a read that was served earlier, as a guess.
  void Learn(const ChunkKey& chunk, ReaderId reader);
  // Serves a client that reads ahead. Calls `sent` unless it refuses.
  void Guess(const ChunkKey& chunk, const std::function<void()>& sent);
  void Write(const ChunkKey& chunk);
  void PutOnDisk(const ChunkKey& chunk);

 private:
  struct Load {
    Tier from = Tier::kArchive;
    Tier to = Tier::kDisk;
    MonotonicTime began{};
    bool prefetch = true;
    std::vector<std::function<void()>> waiting;
  };

  Load& Fetch(const ChunkKey& chunk, Tier to);
  void Land(const ChunkKey& chunk);
  void PutInMemory(const ChunkKey& chunk, bool prefetched);
  void Carry(const Prefetch& prefetch);
  void Poke();

  Timeline& timeline_;
  Device& archive_;
  Device disk_device_;
  Traffic& traffic_;
  std::shared_ptr<const Layout> layout_;
  PerCache<std::int64_t> capacity_chunks_;
  Policy policy_;
  std::optional<S3Fifo> s3_fifo_;
  absl::flat_hash_map<ChunkKey, bool> memory_;  // Whether each was prefetched and is unread.
  absl::flat_hash_set<ChunkKey> disk_;
  absl::flat_hash_map<ChunkKey, Load> loads_;
  MonotonicTime plans_at_ = kNever;
};

}  // namespace upwell::bench
