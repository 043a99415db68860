#include "config/machine_nodes.h"

#include <algorithm>

#include "base/status.h"
#include "node/member/identity.h"
#include "node/member/membership.h"
#include "os/machine.h"

namespace upwell {
namespace {

namespace fs = std::filesystem;

// Each has a copy of the catalog, and a connection from each client.
constexpr std::int64_t kMostNodesByDefault = 256;
constexpr std::int64_t kShardsPerNodeOnS3 = 8;

fs::path DirectoryOf(const fs::path& dir, std::size_t index) {
  return index == 0 ? dir : dir / fmt::format("node-{}", index + 1);
}

// Half of the cores are left to the threads that copy, compress and encrypt.
std::int64_t DefaultCount(const NodeOptions& node, std::int64_t cores) {
  if (node.id != NodeId{} || ParseAddress(node.listen)->IsLoopback()) return 1;
  return std::max<std::int64_t>(
      std::min({cores / 2, node.memory_bytes / (2 * kGiB), node.disk_bytes / (8 * kGiB),
                kMostNodesByDefault / node.founders}),
      1);
}

// Each shard costs S3 a few requests at each checkpoint, so a small cluster there gets no spare
// ones.
std::int64_t ShardCount(const Settings& machine, std::int64_t nodes) {
  if (machine.node.shards != 0) return machine.node.shards;
  const std::int64_t usual = DefaultShardCount(nodes);
  return machine.archive.starts_with("s3://") ? std::min(usual, kShardsPerNodeOnS3 * nodes) : usual;
}

}  // namespace

std::vector<fs::path> NodeDirectories(const fs::path& dir) {
  std::vector<fs::path> dirs{dir};
  for (std::error_code ignored; fs::exists(DirectoryOf(dir, dirs.size()), ignored);)
    dirs.push_back(DirectoryOf(dir, dirs.size()));
  return dirs;
}

Result<std::vector<Settings>> DivideMachine(const Settings& machine, std::int64_t cores) {
  const NodeOptions& whole = machine.node;
  const std::int64_t known = std::ssize(NodeDirectories(whole.dir));
  std::error_code ignored;
  const bool has_run = known > 1 || fs::exists(fs::path(whole.dir) / kIdentityFile, ignored);
  std::int64_t count = machine.nodes_per_machine;
  if (count == 0) count = has_run ? known : DefaultCount(whole, cores);
  if (count < known) {
    return Error(Code::kInvalidArgument,
                 "nodes_per_machine: {} nodes have run here, and may hold writes. To run fewer, "
                 "drain the last ones and then delete their folders, such as {}",
                 known, DirectoryOf(whole.dir, known - 1).native());
  }
  std::vector nodes(count, machine);
  for (Settings& each : nodes) each.node.shards = ShardCount(machine, whole.founders * count);
  if (count == 1) return nodes;
  // Each node may pass its cap by an allowance, and the machine has only one of those.
  const std::int64_t memory_bytes =
      (whole.memory_bytes - (count - 1) * Footprint::kLeastAllowanceBytes) / count;
  if (memory_bytes < kLeastMemoryBytes || whole.disk_bytes / count < kLeastDiskBytes) {
    return Error(Code::kInvalidArgument,
                 "nodes_per_machine: `memory` or `disk` is too small to divide among {} nodes",
                 count);
  }
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    NodeOptions& node = nodes[index].node;
    node.memory_bytes = memory_bytes;
    node.disk_bytes /= count;
    if (index == 0) continue;
    node.id = {};
    node.joins_later = true;
    node.dir = DirectoryOf(whole.dir, index);
    for (std::string* address : {&node.listen, &node.address, &nodes[index].http}) {
      if (address->empty()) continue;
      *address = WithPort(*address, ParseAddress(*address)->port + static_cast<int>(index));
      UPWELL_TRY(ParseAddress(*address));
    }
  }
  return nodes;
}

}  // namespace upwell
