// By default no clock is trusted, so no pause gives old cells, whatever it stops or drops.
#include <gtest/gtest.h>

#include "scenarios/scenario.h"
#include "sim/cluster/fetcher.h"

namespace upwell::sim {
namespace {

enum class Founded : std::uint8_t { kByDefault, kWithLeases };

NodeOptions WithLease(Duration lease) {
  NodeOptions options = Scenario::Nodes(5);
  options.lease = lease;
  return options;
}

// Its nodes run with the default setting. A reader has fetched one chunk ahead.
class NoLeases : public testing::TestWithParam<Founded> {
 protected:
  NoLeases() {
    // As an upgrade from 0.3.0 does, whose default was to take leases.
    scenario.cluster.node_options().lease = NodeOptions().lease;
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

  // They miss an overwrite, and for a moment after they wake they reach only each other.
  std::string ReadAfterPause(const std::vector<Process*>& paused) {
    std::vector<std::string> hosts{SimLogStore::kHost, "writer"};
    for (const Machine& machine : scenario.cluster.machines) hosts.push_back(machine.host);
    User& writer = scenario.AddUser("writer");
    for (Process* process : paused) {
      process->Freeze();
      for (const std::string& host : hosts) {
        if (std::ranges::count(paused, host, &Process::host) == 0)
          scenario.world.network().Cut(host, process->host());
      }
    }
    EXPECT_EQ(scenario.Await(scenario.Write(writer, scenario.one_chunk)).message(), "");
    const Future<Status> read = scenario.Read(reader, scenario.one_chunk);
    for (Process* process : paused) process->Resume();
    scenario.world.RunFor(300ms);
    scenario.world.network().HealAll();
    EXPECT_EQ(scenario.Await(read).message(), "");
    process->client = nullptr;
    return scenario.Finish();
  }

  Scenario scenario{
      WithLease(GetParam() == Founded::kWithLeases ? Scenario::kLease : NodeOptions().lease)};
  User& reader = scenario.AddUser("reader");
  std::shared_ptr<ProcessCommons> process = std::make_shared<ProcessCommons>();
};
INSTANTIATE_TEST_SUITE_P(InACluster, NoLeases,
                         testing::Values(Founded::kByDefault, Founded::kWithLeases));

TEST_P(NoLeases, APausedReaderThatLosesPacketsGetsNoOldCells) {
  EXPECT_EQ(ReadAfterPause({&reader.process}), "");
}

TEST_P(NoLeases, MachinesThatArePausedTogetherGiveNoOldCells) {
  reader.handle.ahead = nullptr;
  const Machine* owner = scenario.Keepers().front();
  const Machine* second = scenario.Keepers().back();
  std::vector<Process*> paused{&reader.process, owner->process};
  // With it goes the machine that would back its lease, or else the second member.
  const auto map = reader.client->view().map();
  const auto node = std::ranges::find(map->nodes(), owner->address, &ClusterMap::Node::address);
  const std::optional<NodeId> sentry = reader.client->sentries().For(NodeId{node->id()});
  for (const Machine& machine : scenario.cluster.machines) {
    if (sentry ? machine.address == map->Find(*sentry)->address() : &machine == second)
      paused.push_back(machine.process);
  }
  scenario.world.Run(scenario.testbed.Flush());
  EXPECT_EQ(ReadAfterPause(paused), "");
}

TEST_P(NoLeases, ADropThatOneReaderHasMetIsMetByEveryOther) {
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
