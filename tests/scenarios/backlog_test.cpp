// Nodes that join shards with many unarchived commits, which they list a few at a time.
#include <gtest/gtest.h>

#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

class LongBacklog : public testing::TestWithParam<int> {
 protected:
  static constexpr std::int64_t kRows = 250;  // Of chunks.
  static constexpr std::int64_t kEarlyRows = 50;

  static ArraySpec ManyRows() {
    ArraySpec spec = Scenario::Tiles();
    spec.shape = {1, 2 * kRows, 16};
    return spec;
  }
  static NodeOptions RoomyDisks() {
    NodeOptions options = Scenario::Nodes(4);
    options.disk_bytes = 64 * kMiB;
    return options;
  }

  LongBacklog() {
    scenario.world.RunFor(30s);
    scenario.cluster.archive.conditions.away = true;
    for (int write = 0; write < 1000; ++write) WriteRow(write % kEarlyRows);
  }

  static Box Rows(std::int64_t start, std::int64_t stop) {
    return {{0, 1}, {2 * start, 2 * stop}, {0, 16}};
  }
  void WriteRow(std::int64_t row) {
    EXPECT_EQ(scenario.Await(scenario.Write(user, Rows(row, row + 1))).message(), "");
  }
  Machine& Victim() { return scenario.cluster.machines[GetParam()]; }

  Scenario scenario{RoomyDisks(), 1, ManyRows()};
  User& user = scenario.AddUser("user");
};

TEST_P(LongBacklog, AStandInServesOnlyOnceItHasEveryPiece) {
  Victim().dead = true;
  scenario.cluster.Kill(Victim(), 1ms);
  scenario.AwaitRecord([](const pb::Record& record) {
    return record.has_move() && record.move().role() == pb::ROLE_SERVING;
  });
  for (int look = 0; look < 20; ++look) EXPECT_EQ(scenario.Total("uncopied_pieces_now"), 0);
}

TEST_P(LongBacklog, ANodeThatReturnsMissesNoCommitThatCameWhileItListed) {
  scenario.cluster.Kill(Victim(), 5s);
  scenario.AwaitRecord([](const pb::Record& record) { return record.has_register_member(); });
  scenario.AwaitRecord([](const pb::Record& record) { return record.has_move(); });
  for (std::int64_t row = kEarlyRows; row < kRows; ++row) WriteRow(row);
  scenario.AwaitWhole();
  scenario.world.RunFor(30s);
  EXPECT_EQ(scenario.Await(scenario.Read(user, Rows(0, kRows))).message(), "");
  scenario.cluster.archive.conditions.away = false;
  EXPECT_EQ(scenario.Finish(), "");
}

INSTANTIATE_TEST_SUITE_P(OfNode, LongBacklog, testing::Range(0, 2));

}  // namespace
}  // namespace upwell::sim
