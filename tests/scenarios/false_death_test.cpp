// A proxy in front of a node dies, so the others take the node for dead and go on at once. It still
// has its lease, and a reader on its own machine.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "base/sabotage.h"
#include "client/cluster/metadata.h"
#include "client/read/read.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

struct FalseDeath {
  // Step 2 is there, but nobody has written it.
  FalseDeath() {
    const Transaction grow{.edits = {edit::Resize{scenario.array.id, {3, 10, 16}}}};
    EXPECT_TRUE(scenario.world.Run(Commit(scenario.testbed.client, grow)).ok());
    scenario.array.NoteLength(3, scenario.testbed.witness.Tick());
    std::int64_t column = 0;
    while (scenario.Keepers(0, column).front() == &scenario.Committer()) ++column;
    cells = {{2, 3}, {0, 2}, {2 * column, 2 * column + 2}};
    victim = scenario.Keepers(0, column).front();
    reader = &scenario.AddUser(victim->host);
    EXPECT_EQ(Read(cells, {}).status.message(), "");
  }

  // Returns once `change` is acknowledged, which must be long before the lease ends.
  void Strike(const Transaction& change) {
    SimNetwork& network = scenario.world.network();
    const Duration began = scenario.world.now();
    network.SetFirewall(victim->host, SimNetwork::Firewall::kDeadProxy);
    network.Cut(scenario.Committer().host, victim->host);
    network.Cut(victim->host, SimLogStore::kHost);
    EXPECT_TRUE(scenario.world.Run(Commit(scenario.testbed.client, change)).ok());
    EXPECT_LT(scenario.world.now() - began, NodeOptions().lease / 2);
  }

  struct Outcome {
    Status status;
    std::vector<std::byte> cells;
  };

  Outcome Read(const Box& box, ReadOptions options) {
    std::vector<std::byte> out(box.cell_count() * kValueBytes);
    const auto read = [&]() -> Task<Status> {
      co_return (
          co_await upwell::Read(*reader->client, *reader->handle.reader, {&box, 1}, out, options))
          .status();
    };
    const Status status = scenario.Await(Scenario::Start(*reader, read()));
    return {status, out};
  }

  Scenario scenario{Scenario::Nodes(5)};
  Box cells;
  Machine* victim = nullptr;
  User* reader = nullptr;
};

bool ReaderSeesNewCells() {
  FalseDeath story;
  const std::vector written(story.cells.cell_count() * kValueBytes, std::byte{7});
  story.Strike({.writes = {{story.scenario.array.id, story.cells, written}}});
  return story.Read(story.cells, {}).cells == written;
}

bool ReaderSeesNewLength() {
  FalseDeath story;
  const ReadOptions known{story.reader->handle.reader->array()->facts()->info.shape_version};
  story.Strike({.edits = {edit::Resize{story.scenario.array.id, {4, 10, 16}}}});
  story.cells[0] = {0, 1};
  return story.Read(story.cells, known).status.code() == Code::kShapeChanged;
}

TEST(FalseDeath, HidesNoNewCells) { EXPECT_TRUE(ReaderSeesNewCells()); }

TEST(FalseDeath, HidesNoNewStep) { EXPECT_TRUE(ReaderSeesNewLength()); }

#ifdef UPWELL_SABOTAGE
TEST(Sabotage, FalseDeath) {
  const absl::Cleanup mend = [] { active_sabotage.clear(); };
  active_sabotage = "lease-covers-new-steps";
  EXPECT_FALSE(ReaderSeesNewCells());
  EXPECT_FALSE(ReaderSeesNewLength());
}
#endif

}  // namespace
}  // namespace upwell::sim
