// No clock is trusted, so no pause gives old cells, whatever it stops or drops.
#include <gtest/gtest.h>

#include "scenarios/scenario.h"
#include "sim/cluster/fetcher.h"

namespace upwell::sim {
namespace {

// Each node has restarted once. A reader has fetched one chunk ahead.
class Pauses : public testing::TestWithParam<int> {
 protected:
  Pauses() {
    for (Machine& machine : scenario.cluster.machines) {
      scenario.cluster.Kill(machine, 0s);
      scenario.world.RunFor(2s);
      scenario.AwaitWhole();
    }
    process->client = reader.client;
    reader.handle.ahead = std::make_shared<ReadAhead>(
        reader.handle.reader, ReadAhead::Kind::kGuessed, std::make_unique<SimFetcher>(process));
    for (int i = 0; i < 30; ++i) {
      EXPECT_TRUE(scenario.Await(scenario.Read(reader, scenario.one_chunk)).ok());
      scenario.world.RunFor(20ms);
    }
  }
  void TearDown() override { process->client = nullptr; }

  // They miss an overwrite, and for a moment after they wake they reach only each other. If they
  // have the whole panel, the overwrite is refused.
  std::string ReadAfterPause(const std::vector<Process*>& paused) {
    std::vector<std::string> hosts{SimLogStore::kHost, "writer"};
    for (const Machine& machine : scenario.cluster.machines) hosts.push_back(machine.host);
    User& writer = scenario.AddUser("writer");
    const std::vector<Machine*> notaries = scenario.Notaries();
    std::int64_t seats = 0;
    for (Process* process : paused) {
      seats += std::ranges::count(notaries, process, &Machine::process);
      process->Freeze();
      for (const std::string& host : hosts) {
        if (std::ranges::count(paused, host, &Process::host) == 0)
          scenario.world.network().Cut(host, process->host());
      }
    }
    EXPECT_EQ(scenario.Await(scenario.Write(writer, scenario.one_chunk)).code(),
              seats < 3 ? Code::kOk : Code::kUnavailable);
    const Future<Status> read = scenario.Read(reader, scenario.one_chunk);
    for (Process* process : paused) process->Resume();
    scenario.world.RunFor(300ms);
    scenario.world.network().HealAll();
    EXPECT_EQ(scenario.Await(read).message(), "");
    process->client = nullptr;
    return scenario.Finish();
  }

  Scenario scenario{Scenario::Nodes(5)};
  User& reader = scenario.AddUser("reader");
  std::shared_ptr<ProcessCommons> process = std::make_shared<ProcessCommons>();
};
INSTANTIATE_TEST_SUITE_P(WithEachOtherMachine, Pauses, testing::Range(1, 5));

TEST_F(Pauses, APausedReaderThatLosesPacketsGetsNoOldCells) {
  EXPECT_EQ(ReadAfterPause({&reader.process}), "");
}

TEST_P(Pauses, MachinesThatArePausedTogetherGiveNoOldCells) {
  reader.handle.ahead = nullptr;
  const Machine* owner = scenario.Keepers().front();
  const Machine& other = scenario.cluster.machines[(owner->index + GetParam()) % 5];
  const std::vector<Process*> paused{&reader.process, owner->process, other.process};
  scenario.world.Run(scenario.testbed.Flush());
  EXPECT_EQ(ReadAfterPause(paused), "");
}

TEST_F(Pauses, ADropThatOneReaderHasMetIsMetByEveryOther) {
  reader.handle.ahead = nullptr;
  std::array<Box, 2> owned;  // By the committer, and by the one that is made to lag.
  const Machine* lagging = nullptr;
  for (std::int64_t column = 0; column < 8; ++column) {
    const Machine* owner = scenario.Keepers(0, column).front();
    const bool commits = owner == &scenario.Committer();
    if (!commits) lagging = owner;
    owned.at(commits ? 0 : 1) = {{0, 1}, {0, 2}, {2 * column, 2 * column + 2}};
  }
  User& other = scenario.AddUser("other");
  User& dropper = scenario.AddUser("dropper");
  scenario.world.network().Cut(scenario.Committer().host, lagging->host);
  Scenario::Start(dropper, scenario.testbed.witness.Drop(*dropper.client, scenario.array, 0));
  scenario.world.RunFor(20ms);
  EXPECT_EQ(scenario.Await(scenario.Read(reader, owned[0])).code(), Code::kDropped);
  EXPECT_EQ(scenario.Await(scenario.Read(other, owned[1])).code(), Code::kDropped);
}

}  // namespace
}  // namespace upwell::sim
