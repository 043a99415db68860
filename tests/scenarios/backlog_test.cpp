// Nodes that join shards with many unarchived commits, which they list a few at a time.
#include <gtest/gtest.h>

#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

class LongBacklog : public testing::TestWithParam<int> {
 protected:
  static constexpr std::int64_t kSteps = 600;
  static constexpr std::int64_t kEarlySteps = 200;

  static ArraySpec ManySteps() {
    ArraySpec spec = Scenario::Tiles();
    spec.shape[0] = kSteps;
    spec.shape[1] = 4;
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
    while (written < kEarlySteps) WriteNextStep();
  }

  static Box Steps(std::int64_t start, std::int64_t stop) {
    return {{start, stop}, {0, 4}, {0, 16}};
  }
  void WriteNextStep() {
    EXPECT_EQ(scenario.Await(scenario.Write(user, Steps(written, written + 1))).message(), "");
    ++written;
  }
  Machine& Victim() { return scenario.cluster.machines[GetParam()]; }

  Scenario scenario{RoomyDisks(), 1, ManySteps()};
  User& user = scenario.AddUser("user");
  std::int64_t written = 0;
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
  while (written < kSteps) WriteNextStep();
  scenario.AwaitWhole();
  scenario.world.RunFor(30s);
  EXPECT_EQ(scenario.Await(scenario.Read(user, Steps(0, kSteps))).message(), "");
  scenario.cluster.archive.conditions.away = false;
  EXPECT_EQ(scenario.Finish(), "");
}

INSTANTIATE_TEST_SUITE_P(OfNode, LongBacklog, testing::Range(0, 2));

}  // namespace
}  // namespace upwell::sim
