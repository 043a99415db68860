// A proxy in front of a node dies, so the others take the node for dead and go on at once. It still
// runs, and has a reader on its own machine.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "base/sabotage.h"
#include "client/cluster/metadata.h"
#include "client/read/fetch.h"
#include "client/read/read.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

enum class Victim : std::uint8_t { kNotary, kOther, kOtherThatHearsThePanel };

struct Case {
  Victim kind;
  int spares = 0;
};

struct FalseDeath {
  // If the array `has_grown`, step 2 is there, but nobody has written it.
  explicit FalseDeath(Case of, bool has_grown = true)
      : scenario(Scenario::WithSpareNotaries(Scenario::Nodes(5 + of.spares), of.spares)),
        hears_the_panel(of.kind == Victim::kOtherThatHearsThePanel) {
    const Transaction grow{.edits = {edit::Resize{scenario.array.id, {has_grown ? 3 : 2, 10, 16}}}};
    EXPECT_TRUE(scenario.world.Run(Commit(scenario.testbed.client, grow)).ok());
    scenario.world.RunFor(2400ms);
    std::int64_t column = 0;
    const std::vector<Machine*> notaries = scenario.Notaries();
    const auto suits = [&](const Machine* owner) {
      return owner != &scenario.Committer() &&
             (std::ranges::count(notaries, owner) > 0) == (of.kind == Victim::kNotary);
    };
    while (!suits(scenario.Keepers(0, column).front())) ++column;
    cells = {{0, 1}, {0, 2}, {2 * column, 2 * column + 2}};
    victim = scenario.Keepers(0, column).front();
    reader = &scenario.AddUser(victim->host);
    EXPECT_EQ(Read(cells, {}).status.message(), "");
  }

  // Gives whether `change` was acknowledged long before a timeout.
  bool Strike(const Transaction& change) {
    SimNetwork& network = scenario.world.network();
    const Duration began = scenario.world.now();
    const std::string committer = scenario.Committer().host;
    if (hears_the_panel) {
      scenario.Hold([committer, to = victim->host](const Message& m) {
        return m.from == committer && m.to == to;
      });
    } else {
      network.Cut(committer, victim->host);
    }
    network.Cut(victim->host, SimLogStore::kHost);
    network.SetFirewall(victim->host, SimNetwork::Firewall::kDeadProxy);
    EXPECT_TRUE(scenario.world.Run(Commit(scenario.testbed.client, change)).ok());
    return scenario.world.now() - began < 400ms;
  }

  struct Outcome {
    Status status;
    std::vector<std::byte> cells;
  };

  Outcome Read(const Box& box, ReadOptions options) {
    std::vector<std::byte> out(box.cell_count() * kValueBytes);
    const auto read = [&]() -> Task<Status> {
      // As a reader asks that has yet to hear of the victim's death.
      const Reader& handle = *reader->handle.reader;
      ReadBuffer buffer(handle.layout(), {&box, 1}, out.data());
      pb::ReadRequest request = RequestFor(*reader->client, handle, buffer, buffer.shares.front());
      request.set_shape_version(options.shape_version);
      request.set_any_steps(options.any_steps);
      const auto reply =
          co_await reader->client->caller().Call<ReadMethod>(victim->address, request, kNever);
      if (reply.ok()) {
        std::ranges::copy(reply->cells.span(), out.begin());
        co_return Status();
      }
      co_return (
          co_await upwell::Read(*reader->client, *reader->handle.reader, {&box, 1}, out, options))
          .status();
    };
    const Status status = scenario.Await(Scenario::Start(*reader, read()));
    return {status, out};
  }

  Scenario scenario;  // Two nodes have no seat.
  const bool hears_the_panel;
  Box cells;
  Machine* victim = nullptr;
  User* reader = nullptr;
};

bool ReaderSeesNewCells(Case of) {
  FalseDeath story(of);
  const std::vector written(story.cells.cell_count() * kValueBytes, std::byte{7});
  story.cells[0] = {2, 3};
  EXPECT_TRUE(story.Strike({.writes = {{story.scenario.array.id, story.cells, written}}}));
  return story.Read(story.cells, {}).cells == written;
}

bool ReaderSeesNewLength(Case of, bool has_grown, int earlier_reads = 0) {
  FalseDeath story(of, has_grown);
  const ReadOptions known{story.reader->handle.reader->array()->facts()->info.shape_version};
  for (int i = 0; i < earlier_reads; ++i) EXPECT_TRUE(story.Read(story.cells, known).status.ok());
  const bool quick = story.Strike({.edits = {edit::Resize{story.scenario.array.id, {4, 10, 16}}}});
  EXPECT_TRUE(quick);
  return story.Read(story.cells, known).status.code() == Code::kShapeChanged;
}

class FalseDeaths : public testing::TestWithParam<Case> {};
INSTANTIATE_TEST_SUITE_P(OnAndOffThePanel, FalseDeaths,
                         testing::Values(Case{Victim::kNotary}, Case{Victim::kOther},
                                         Case{Victim::kOtherThatHearsThePanel},
                                         Case{Victim::kNotary, 2}, Case{Victim::kOther, 2},
                                         Case{Victim::kOtherThatHearsThePanel, 2}));

TEST_P(FalseDeaths, HideNoNewCells) { EXPECT_TRUE(ReaderSeesNewCells(GetParam())); }

TEST_P(FalseDeaths, HideNoNewStep) { EXPECT_TRUE(ReaderSeesNewLength(GetParam(), true)); }

TEST_P(FalseDeaths, HideNoFirstGrowth) {
  EXPECT_TRUE(ReaderSeesNewLength(GetParam(), false));
  EXPECT_TRUE(ReaderSeesNewLength(GetParam(), false, 50));
}

TEST_P(FalseDeaths, MisleadNoWaitForAStep) {
  for (const bool publishes : {true, false}) {
    FalseDeath story(GetParam());
    const std::uint64_t array = story.scenario.array.id;
    const Transaction publish{.edits = {edit::Publish{array, 1}}};
    if (!publishes)
      ASSERT_TRUE(story.scenario.world.Run(Commit(story.scenario.testbed.client, publish)).ok());
    story.Strike(publishes ? publish : Transaction{.edits = {edit::Unpublish{array, 1}}});
    const auto ask = [&]() -> Task<Status> {
      pb::AwaitStepRequest request;
      request.set_array(array);
      request.set_step(1);
      const auto reply = co_await story.reader->client->caller().Call<AwaitStepMethod>(
          story.victim->address, request, kNever);
      EXPECT_TRUE(!reply.ok() || reply->message.published() == publishes) << publishes;
      co_return Status();
    };
    std::ignore = story.scenario.Await(Scenario::Start(*story.reader, ask()));
  }
}

TEST_P(FalseDeaths, HideNoOverwrite) {
  FalseDeath story(GetParam());
  const std::vector written(story.cells.cell_count() * kValueBytes, std::byte{7});
  EXPECT_TRUE(story.Strike({.writes = {{story.scenario.array.id, story.cells, written}}}));
  EXPECT_EQ(story.Read(story.cells, {}).cells, written);
}

TEST_P(FalseDeaths, CostNoBarrierToAReadThatNeedsNoLength) {
  FalseDeath story(GetParam(), false);
  const ReadOptions known{
      .shape_version = story.reader->handle.reader->array()->facts()->info.shape_version,
      .any_steps = true};
  for (int i = 0; i < 400; ++i) EXPECT_TRUE(story.Read(story.cells, known).status.ok());
  EXPECT_EQ(story.scenario.Total("barrier_reads"), 0);
}

#ifdef UPWELL_SABOTAGE
TEST(Sabotage, FalseDeath) {
  const absl::Cleanup mend = [] { active_sabotage.clear(); };
  active_sabotage = "notaries-cover-new-steps";
  EXPECT_FALSE(ReaderSeesNewCells({Victim::kOtherThatHearsThePanel}));
  active_sabotage = "notaries-cover-length";
  EXPECT_FALSE(ReaderSeesNewLength({Victim::kOtherThatHearsThePanel}, true));
  EXPECT_FALSE(ReaderSeesNewLength({Victim::kOtherThatHearsThePanel}, false, 50));
}
#endif

}  // namespace
}  // namespace upwell::sim
