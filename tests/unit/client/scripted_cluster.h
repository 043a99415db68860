// Nodes whose answers a test dictates, on the simulated network.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <functional>
#include <vector>

#include "client/cluster/client.h"
#include "client/cluster/reader.h"
#include "sim/runtime/world.h"
#include "upwell/transaction.h"

namespace upwell {

// One array of bytes, in chunks of `kChunk` cells. Chunk `c` is in shard `c % 2`. At first, shard 0
// is on nodes 1 and 2, shard 1 is on nodes 2 and 3, and node 4 is the committer. Node `n` is member
// `10 * n`.
class ScriptedCluster : public testing::Test {
 protected:
  static constexpr std::int64_t kChunk = 4;
  static constexpr std::uint64_t kArray = 7;
  static constexpr Duration kTimeout = 10s;

  struct Node {
    sim::Process* process = nullptr;
    // What it answers reads with: cells that all hold `value`.
    std::uint8_t value = 0;
    std::uint64_t lo = 1;
    std::uint64_t hi = 1;
    std::uint64_t starts = 0;
    std::uint32_t spread = 0;
    bool redirects = false;
    std::uint64_t staged_at = 100;
    Duration delay{};  // Before it answers a read, a stage or a commit.
    Status failure;    // Of its reads and stages.
    std::function<void(Node&, const pb::ReadRequest&)> before_read;

    std::vector<pb::ReadRequest> reads;
    std::vector<pb::StageRequest> stages;
  };

  ScriptedCluster();

  Node& node(int id) { return nodes_.at(id - 1); }
  void SetWriteSet(int shard, const std::vector<int>& nodes);
  void SetCommitter(int node);
  void SetLevel(Level level);  // The client hears of it at once.
  void Resize(std::int64_t cells);

  Result<std::vector<std::uint8_t>> ReadCells(Range range);
  Transaction WriteOf(Range range);
  Result<Version> Write(Range range);

  sim::World world_;
  std::deque<Node> nodes_;
  pb::ClusterMap map_;
  ArrayEntry entry_;
  // The committer's next verdicts. After them it commits. A failure stands for a lost answer.
  std::deque<Result<pb::CommitResponse::Verdict>> verdicts_;
  std::function<void()> before_commit_;
  std::vector<pb::Change> commits_;
  std::vector<std::byte> cells_;

  std::unique_ptr<Client> client_;
  std::shared_ptr<Reader> reader_;

 private:
  Task<> Serve(int id);
  std::int64_t BytesAsked(const pb::ReadRequest& request) const;

  void TearDown() override;
};

}  // namespace upwell
