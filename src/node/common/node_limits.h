// The bounds of a node's queues, tables and batches.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/limits.h"
#include "base/time.h"
#include "base/units.h"
#include "tiers/archive/archive_index.h"

namespace upwell {

// They are no settings: only tests change them. The simulator draws them small, so that what
// happens at a limit happens within a run.
struct NodeLimits {
  // Of changes that cannot be trimmed yet. Past it, writers wait. Trims lag, so etcd may hold three
  // times as much.
  std::int64_t log_bytes = 512 * kMiB;
  // A catalog of this size is stored apart from the recovery points.
  std::int64_t least_catalog_base_bytes = 256 * kKiB;
  // Of a shard's chunks, in one slice of write-back. Time bounds a slice too.
  std::int64_t most_slice_bytes = INT64_MAX;
  // Past it, a checkpoint is due.
  std::uint64_t records_since_checkpoint = 30'000;
  // Every node remembers each change since the horizon, so under a flood it advances sooner.
  std::uint64_t records_since_horizon = 200'000;
  // Every node keeps the commits that the archive lacks in memory. Past this many, writers wait.
  std::int64_t unarchived_commits = 10'000'000;
  // A member looks through them for each shard that it joins, and answers nobody meanwhile. So it
  // is given no more shards at once than take this many looks.
  std::int64_t looks_per_round_of_joins = 4'000'000;
  // Of pieces on this node whose writes have yet to commit. Past it, writers wait.
  std::int64_t intents = 2 * kMaxChunksPerWrite;
  // With more members than this, they follow the committer through a relay in each group of nodes.
  std::int64_t direct_followers = 96;
  std::int64_t relay_group_nodes = 16;
  // The committer and the relays keep these. A member that lags further reads from etcd.
  std::size_t relayed_batches = 4096;
  // That a joining member asks for in one request.
  std::size_t pieces_per_fetch = 1024;
  // That a helper node follows. Past it, readers go to the owner.
  std::size_t helped_shards = 256;
  // In each page of the archive's index that this node writes.
  std::size_t index_page_rows = ArchiveIndex::kPageRows;
  // Without it, the node stores no parity and mends no pack. Its reads still use the parity that
  // there is.
  ParityOptions parity;
  // Without it, an index is counted only when someone asks, and the sums are not stored.
  bool counts_ahead = true;
  // In each page of parts, and of links, in a manifest that this node writes.
  std::size_t manifest_page_bytes = 64 * kKiB;
  int manifest_page_links = 32;
  // The index's pages get a hundredth of the memory, and at least this.
  std::int64_t least_index_cache_bytes = 8 * kMiB;
  // Each way, in a probe that is to show how thin a link is.
  std::size_t probe_padding_bytes = 512 * kKiB;
  // A reader asks so many more notaries than it needs, and so waits for none that is late. A large
  // cluster seats still more, which share the readers. See journal/spare-notaries.md.
  int spare_notaries = 2;
  int nodes_per_notary = 4;
  // A step is copied into a second layout only once nobody has written it for this long.
  Duration layout_quiet = 1s;
  // A moment of the standby stays whole for this many checkpoint intervals, for those who read it.
  int standby_readable_intervals = 30;
};

}  // namespace upwell
