// A node's settings.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "base/counters.h"
#include "base/ids.h"
#include "base/release.h"
#include "base/time.h"
#include "base/units.h"
#include "node/common/node_limits.h"
#include "tiers/memory/footprint.h"
#include "wire/method.h"

namespace upwell {

struct NodeOptions {
  NodeId id{};                // Zero: the log assigns one, and knows the node by its address.
  std::string listen;         // host:port
  std::string address;        // Where others reach it.
  std::string machine;        // Nodes that name the same one fail together. Empty: it has its own.
  std::string boot_id;        // Its kernel's. Nodes that have the same one pause together.
  std::string network_stack;  // See `NetworkStackId`.
  std::string hardware;       // See `HardwareId`.
  std::string rack;
  bool beside_etcd = false;  // Whether its machine runs a member of etcd.
  // For all but a machine's first node. It registers only once the cluster has formed.
  bool joins_later = false;
  std::int64_t pid = 0;  // These two are only reported.
  std::string dir;
  std::function<void(Counters&)> annotate;  // Adds the host's figures to a status. May be empty.
  ProcessMemory process_memory;
  // The wall clock less the monotonic one. Any thread may call it. May be empty.
  std::function<Duration()> wall_clock_lead;
  // See `InterfaceBytes`. If it is empty, the node counts its own traffic.
  std::function<std::map<std::string, std::int64_t>()> interface_bytes;

  std::int64_t memory_bytes = 256 * kMiB;
  std::int64_t disk_bytes = 2 * kGiB;
  NodeLimits limits;
  std::string prefetch = "on";     // See `Policy::Options`.
  std::uint32_t least_crowd = 24;  // So many readers at once make a chunk or a step hot.
  bool helper_nodes = true;        // Whether hot chunks are also served by other nodes.

  std::map<std::string, Access> tokens;  // See `Server::Options`.
  std::string peer_token;                // What it shows to other nodes.

  // These two count only on the node that finds the log empty.
  int founders = 2;  // Shards get their homes once this many nodes have registered.
  int copies = 2;    // Of each shard of a new cluster.
  int shards = 0;    // Zero: eight for each founder, and at least 64.

  Duration failure_timeout = 1s;       // A node that is silent this long is replaced.
  Duration upkeep_period = 1s;         // Paces housekeeping, and the tries after one that failed.
  Duration write_window = 60s;         // A write must commit this soon after its first piece.
  Duration checkpoint_interval = 20s;  // The longest that commits wait for write-back to start.
  Duration flush_time{};               // See `BacklogBudget`.
  Duration scrub_period = 24h;         // The scrub reads nothing twice in this time.
  std::int64_t scrub_rate_bytes_per_s = 2 * kMiB;  // From the archive, on each node.

  // Until then, heartbeats and moves of shards come every millisecond. Nodes that share one thread
  // then form a cluster ten times as fast, but hundreds would swamp their committer. So only the
  // view of an archive sets it. See journal/interfaces.md.
  MonotonicTime hurry_until = MonotonicTime::min();
  // When something is next due that happens so many times in a `failure_timeout`.
  MonotonicTime NextTick(MonotonicTime now, int per_timeout) const {
    return now + (now < hurry_until ? 1ms : failure_timeout / per_timeout);
  }

  // How often the committer logs a horizon. A write window ends up to two of these early.
  Duration horizon_period() const { return std::min(upkeep_period, write_window / 5); }

  Release release = ThisRelease();
  std::uint64_t ignore_hashes_through = 0;  // See `LogMachine::Options`.
  std::uint64_t trust_log_through = 0;      // See `LogWitness`.
};

}  // namespace upwell
