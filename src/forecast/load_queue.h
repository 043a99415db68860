// Starts wanted loads by deadline, those into memory first, as fast as each tier can take them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <queue>
#include <vector>

#include "forecast/archive_gauge.h"
#include "forecast/chunk_table.h"
#include "forecast/policy.h"

namespace upwell {

class LoadQueue {
 public:
  // At most `held_share` of a cache is filled with chunks that wait for their reader.
  LoadQueue(ChunkTable& chunks, PerCache<std::int64_t> capacity_bytes, double held_share);

  // Dropped if the queue is full, or if the chunk loses its claims before the load starts.
  void Want(const Ref<Chunk>& chunk, Tier to, MonotonicTime due, Wanter wanter);

  void Start(MonotonicTime now, std::vector<Prefetch>& plan);
  MonotonicTime NextStart() const;
  void OnEnded(const ChunkKey& key, std::optional<Tier> from, MonotonicTime now);
  bool IsLoading(const ChunkKey& key) const { return loads_.contains(key); }

  const ArchiveGauge& gauge() const { return gauge_; }
  void OnArchiveRead(std::int64_t bytes, Duration took, MonotonicTime now, bool sequel) {
    gauge_.OnRead(bytes, took, archive_.loading, now, sequel);
  }
  // When the archive has bandwidth that nobody wants, unless some event comes sooner.
  MonotonicTime NextSpareStart() const;
  // Starts a copy that nobody waits for, unless the chunk is on its way.
  bool StartSpare(const Ref<Chunk>& chunk, Tier to, MonotonicTime now, std::vector<Prefetch>& plan);

  Duration archive_latency() const { return archive_.latency; }
  // How long before its deadline a load should start.
  Duration Lead(Tier from) const { return (from == Tier::kDisk ? disk_ : archive_).Lead(); }
  // Copies to disk start this much earlier, which rides out other nodes' bursts.
  Duration StagingLead() const { return 8 * archive_.Lead(); }

 private:
  struct Wanted {
    MonotonicTime due;
    std::uint64_t serial = 0;
    Ref<Chunk> chunk;
    Tier to = Tier::kMemory;
    Wanter wanter{};
    bool operator<(const Wanted& other) const {
      return std::tie(to, due, serial) > std::tie(other.to, other.due, other.serial);
    }
  };
  struct Source {
    // Long enough for nearly every load.
    Duration Lead() const { return 2 * latency + 4 * spread; }

    Duration latency;  // The mean of recent loads, and their mean distance from it.
    Duration spread = latency / 4;
    std::priority_queue<Wanted> wanted = {};
    int loading = 0;
  };
  struct Load {
    Ref<Chunk> chunk;
    Source* source = nullptr;
    Tier to = Tier::kMemory;
    Wanter wanter{};
    MonotonicTime began{};
    bool spare = false;
    std::optional<MonotonicTime> due_in_memory = {};  // Wanted there while on its way to disk.
  };

  MonotonicTime NextSpacedStart() const;
  bool NeedsLoad(const Wanted& wanted) const;
  bool HasRoom(Tier cache, const Chunk& chunk) const;
  MonotonicTime StartTime(const Source& source) const;
  void Launch(Source& source, const Ref<Chunk>& chunk, Tier to, Wanter wanter, MonotonicTime now,
              std::vector<Prefetch>& plan);

  ChunkTable& chunks_;
  PerCache<std::int64_t> max_held_bytes_;
  std::int64_t max_loading_bytes_;
  Source disk_{.latency = 1ms};
  Source archive_{.latency = 30ms};
  ArchiveGauge gauge_;
  absl::flat_hash_map<ChunkKey, Load> loads_;
  std::int64_t loading_bytes_ = 0;
  int spare_disk_loads_ = 0;
  std::uint64_t serial_ = 0;
  MonotonicTime last_archive_start_{};
  MonotonicTime disk_refuses_until_ = MonotonicTime::min();
};

}  // namespace upwell
