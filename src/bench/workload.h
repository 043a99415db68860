// A workload file, parsed and checked. docs/internals/workloads.md defines the format.
#pragma once

#include <cstdint>
#include <filesystem>
#include <istream>
#include <string>
#include <vector>

#include "base/time.h"
#include "grid/layout.h"
#include "upwell/array_spec.h"
#include "upwell/box.h"
#include "upwell/result.h"

namespace upwell::bench {

struct Op {
  enum class Kind : std::uint8_t { kRead, kWrite, kAwaitStep };

  Kind kind = Kind::kRead;
  Box box;                // Empty for kAwaitStep.
  std::int64_t step = 0;  // The step awaited, or the box's first.
  Duration at{};          // Not before this, from the start of the run.
  Duration think{};       // A pause afterwards.
};

struct Client {
  std::string name;
  std::string kind;
  Duration start{};
  std::vector<Op> ops;
  std::int64_t line = 0;  // In the file.
};

struct ClusterShape {
  int nodes = 0;
  std::int64_t memory_bytes = 0;              // Of each node.
  std::int64_t disk_bytes = 0;                // Of each node.
  std::int64_t archive_rate_bytes_per_s = 0;  // Of all nodes together.
  Duration archive_latency{};
};

struct Workload {
  std::string name;
  ArraySpec array;  // Complete, and named after the workload.
  Layout layout;    // With no shards.
  ClusterShape cluster;
  std::int64_t preloaded_steps = 0;
  bool starts_on_disk = false;  // Or else in the archive alone.
  Duration warmup{};
  double land = 0;  // The share of cells that hold the fill value. It is not in the file.
  std::vector<Client> clients;

  Box PreloadedBox() const;
};

// An error names the line and what is wrong with it.
Result<Workload> LoadWorkload(const std::filesystem::path& path);
Result<Workload> ParseWorkload(std::istream& lines);

}  // namespace upwell::bench
