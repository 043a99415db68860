// What stands behind the public handles of snapshots and arrays.
#pragma once

#include <atomic>
#include <memory>

#include "api/cluster_state.h"
#include "client/ahead/read_ahead.h"

namespace upwell {

// A caller's timeout, short enough to add to the time. None means as good as for ever.
inline Duration WaitLimit(std::optional<std::chrono::milliseconds> timeout) {
  constexpr std::chrono::milliseconds kLongestWait = 24h * 365 * 100;
  return std::clamp(timeout.value_or(kLongestWait), 0ms, kLongestWait);
}

// Renews a snapshot that is not lasting. If this process took it, releases it at the end.
struct Snapshot::State {
  State(std::shared_ptr<Cluster::State> of, SnapshotInfo snapshot, bool taken_here);
  State(const State&) = delete;
  State& operator=(const State&) = delete;
  ~State();

  const std::shared_ptr<Cluster::State> cluster;
  const SnapshotInfo info;
  const std::optional<std::uint64_t> taken_by;
  std::atomic<bool> released = false;
};

struct Array::State {
  State(std::shared_ptr<Cluster::State> of, std::shared_ptr<Reader> as, std::optional<Snapshot> in);

  // Call before each read. See client/cluster/recent_reads.h.
  void NoteRead(std::span<const Box> boxes, const ReadOptions& options = {}) const;

  const std::shared_ptr<Cluster::State> cluster;
  const std::shared_ptr<Reader> reader;
  const std::optional<Snapshot> snapshot;
  const std::size_t fetcher;  // The number of the I/O thread that reads ahead for it.
  ReadAhead ahead;
};

}  // namespace upwell
