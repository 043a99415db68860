// Machines fail and return amid a step of many ranks. A rank that goes on alone has to greet every
// member of its tile and the committer, and thousands of those handshakes stall the cluster.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <set>

#include "client/catalog/admin.h"
#include "scenarios/scenario.h"
#include "wire/forward_methods.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

// Forty ranks, each with a tile across two chunks.
struct RanksAtWork {
  static NodeOptions Nodes(int count, int copies) {
    NodeOptions options = Scenario::Nodes(count);
    options.copies = copies;
    options.write_window = NodeOptions().write_window;
    return options;
  }

  explicit RanksAtWork(bool is_collective, std::uint64_t seed = 1, int nodes = 8, int copies = 2)
      : scenario(Nodes(nodes, copies), seed), collective(is_collective) {
    for (std::int64_t y = 0; y < 10; y += 2) {
      for (std::int64_t x = 0; x < 15; x += 2)
        tiles.push_back({&scenario.array, {{0, 1}, {y, y + 2}, {x, std::min(x + 3, 16L)}}});
    }
    for (std::size_t i = 0; i < (collective ? 1 : tiles.size()); ++i)
      ranks.emplace_back(&scenario.AddUser("rank"))->client->SetCombines(true);
    scenario.world.RunFor(3s);
    Hold([](const Message&) { return false; });
    BeginStep();
    EndStep();
  }

  void Hold(std::function<bool(const Message&)> matches) {
    scenario.Hold([this, matches = std::move(matches)](const Message& m) {
      pb::StageRequest stage;
      if (m.from == "rank" && m.Calls<StageMethod>() && stage.ParseFromString(m.envelope.body))
        (stage.has_whole() ? combined : alone).insert({m.to, m.envelope.body});
      return matches(m);
    });
  }
  void HoldCommits() { Hold(&Message::Calls<ForwardedCommitMethod>); }
  void Release() {
    Hold([](const Message&) { return false; });
  }

  void BeginStep() {
    began = scenario.world.now();
    combined.clear();
    for (std::size_t i = 0; i < ranks.size(); ++i) {
      Witness& witness = scenario.testbed.witness;
      Client& client = *ranks[i]->client;
      writes.push_back(Scenario::Start(
          *ranks[i], collective ? witness.Write(client, tiles, {}, InParts{.collective = true})
                                : witness.Write(client, {tiles[i]})));
    }
  }
  Duration EndStep() {
    for (const Future<Status>& write : std::exchange(writes, {}))
      EXPECT_EQ(scenario.Await(write).message(), "");
    return scenario.world.now() - began;
  }

  // It combines some ranks' writes, and is not the committer.
  Machine& Combiner() {
    std::int64_t column = 0;
    while (scenario.Keepers(0, column).front() == &scenario.Committer()) ++column;
    return *scenario.Keepers(0, column).front();
  }
  void CutOff(const Machine& machine, bool from_ranks = true) {
    std::vector<std::string> hosts{SimLogStore::kHost};
    if (from_ranks) hosts.emplace_back("rank");
    for (const Machine& other : scenario.cluster.machines) {
      if (&other != &machine) hosts.push_back(other.host);
    }
    for (const std::string& host : hosts) {
      scenario.world.network().Cut(host, machine.host);
      scenario.world.network().Cut(machine.host, host);
    }
  }
  void Finish() {
    for (const char* cause : {"unfit", "refused", "held_back", "late"})
      EXPECT_EQ(scenario.Total(fmt::format("uncombined_writes_{}", cause)), 0) << cause;
    EXPECT_EQ(alone.size(), 0);
    EXPECT_EQ(scenario.Finish(), "");
  }

  Scenario scenario;
  const bool collective;
  std::vector<Target> tiles;
  std::vector<User*> ranks;
  std::vector<Future<Status>> writes;
  Duration began{};
  std::set<std::pair<std::string, std::string>> combined;  // The messages of this step.
  std::set<std::pair<std::string, std::string>> alone;
};

bool IsJoin(const pb::Record& record) {
  return record.has_move() && record.move().role() == pb::ROLE_JOINING;
}

class NoRankGoesAlone : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(, NoRankGoesAlone, testing::Bool(),
                         [](const auto& test) { return test.param ? "Collective" : "Apart"; });

TEST_P(NoRankGoesAlone, WhenANewNodeJoinsAmidTheCommits) {
  RanksAtWork step(GetParam());
  step.HoldCommits();
  step.BeginStep();
  step.scenario.AwaitHeld();
  step.scenario.cluster.AddMachine();
  step.scenario.AwaitRecord(IsJoin);
  step.Release();
  step.EndStep();
  EXPECT_EQ(step.combined.size(), step.tiles.size());
  EXPECT_GT(step.scenario.Total("restaged_batches"), 0);
  step.Finish();
}

TEST_P(NoRankGoesAlone, WhenAMachineReturnsAmidTheCommits) {
  RanksAtWork step(GetParam());
  step.CutOff(step.Combiner());
  step.BeginStep();
  step.EndStep();
  step.scenario.world.RunFor(3s);
  step.alone.clear();
  step.scenario.world.network().HealAll();
  step.scenario.AwaitRecord(&pb::Record::has_register_member);
  step.scenario.world.RunFor(1800ms);  // Most of its trial.
  step.HoldCommits();
  step.BeginStep();
  step.scenario.AwaitRecord(IsJoin);
  const Duration held = step.scenario.world.now() - step.began;
  step.Release();
  EXPECT_LT(step.EndStep() - held, 200ms);
  step.Finish();
}

TEST_P(NoRankGoesAlone, WhenItsCombinerCrashesAtAnyMoment) {
  for (std::uint64_t seed = 1; seed <= 30; ++seed) {
    SCOPED_TRACE(seed);
    RanksAtWork step(GetParam(), seed);
    Machine& victim = step.Combiner();
    step.BeginStep();
    step.scenario.world.RunFor(seed * 300us);
    step.scenario.cluster.Kill(victim, 2s);
    EXPECT_LT(step.EndStep(), 500ms);
    step.Finish();
  }
}

TEST_P(NoRankGoesAlone, WhenItsCombinerOrTheCommitterFallsSilentAtAnyMoment) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    RanksAtWork step(GetParam(), seed);
    Machine& victim = seed % 2 == 0 ? step.Combiner() : step.scenario.Committer();
    step.BeginStep();
    step.scenario.world.RunFor(seed * 200us);
    if (seed % 3 == 0) {
      victim.process->Pause();
    } else {
      step.CutOff(victim, /*from_ranks=*/seed % 3 == 1);
    }
    EXPECT_LT(step.EndStep(), 2s);
    if (seed % 3 == 0) victim.process->Resume();
    step.Finish();
  }
}

TEST_P(NoRankGoesAlone, NorSendsTwiceWhileAllDisksStall) {
  RanksAtWork step(GetParam());
  for (Machine& node : step.scenario.cluster.machines) node.disk.conditions.sync_delay = 5s;
  step.BeginStep();
  step.scenario.world.RunFor(4s);
  for (Machine& node : step.scenario.cluster.machines) node.disk.conditions = {};
  step.EndStep();
  EXPECT_EQ(step.combined.size(), step.tiles.size());
  step.Finish();
}

TEST_P(NoRankGoesAlone, WhenAMachineFailsWhileEtcdStalls) {
  RanksAtWork step(GetParam());
  step.CutOff(step.Combiner());
  step.scenario.cluster.log.StallFor(7s);
  step.BeginStep();
  EXPECT_LT(step.EndStep(), 9s);
  step.Finish();
}

// See journal/bugs/sick-combiner-blames-its-peers.md.
TEST_P(NoRankGoesAlone, WhenOnlyItsCombinerCannotStage) {
  RanksAtWork step(GetParam());
  const std::string host = step.Combiner().host;
  step.Hold([&](const Message& m) {
    return m.from == host && m.to != host && m.Calls<ForwardedStageMethod>();
  });
  step.BeginStep();
  const Duration took = step.EndStep();
  EXPECT_LT(took, 7s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(took, 4s), "took");
  step.Finish();
}

TEST_P(NoRankGoesAlone, WhenTwoMembersCannotReachEachOther) {
  RanksAtWork step(GetParam());
  std::int64_t column = 0;
  while (std::ranges::count(step.scenario.Keepers(0, column), &step.scenario.Committer()) > 0)
    ++column;
  const std::vector<Machine*> pair = step.scenario.Keepers(0, column);
  for (const int from : {0, 1})
    step.scenario.world.network().Cut(pair[from]->host, pair[1 - from]->host);
  step.BeginStep();
  EXPECT_LT(step.EndStep(), 4s);
  step.Finish();
}

TEST_P(NoRankGoesAlone, NorGreetsAnotherNodeWhileEtcdIsLate) {
  RanksAtWork step(GetParam());
  int greetings = 0;
  step.Hold([&](const Message& m) {
    greetings += m.from == "rank" && m.envelope.kind == Envelope::Kind::kHello ? 1 : 0;
    return false;
  });
  step.scenario.cluster.log.StallFor(700ms);
  step.BeginStep();
  step.EndStep();
  EXPECT_EQ(greetings, 0);
  step.Finish();
}

TEST(SilentMachine, IsExpelledAsSoonAsEverAfterEtcdHasStalled) {
  for (const bool of_committer : {false, true}) {
    RanksAtWork step(/*is_collective=*/false, 1, 64);
    step.scenario.cluster.log.StallFor(2s);
    step.scenario.world.RunFor(5s);
    step.CutOff(of_committer ? step.scenario.Committer() : step.Combiner());
    step.BeginStep();
    EXPECT_LT(step.EndStep(), 1600ms) << of_committer;
    step.Finish();
  }
}

// The other has etcd's leader. It is also a relay, or the first candidate for committer.
TEST(TwoOf64Machines, CostAStepLittleMoreThanOneThoughTheCommitterIsAmongThem) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    RanksAtWork step(/*is_collective=*/false, seed, 64, /*copies=*/3);
    auto& machines = step.scenario.cluster.machines;
    if (seed > 3) {
      step.scenario.cluster.log.StallFor(1s);
      step.scenario.world.RunFor(2s);
    }
    Machine& committer = step.scenario.Committer();
    const auto map = step.scenario.testbed.client.view().map();
    const auto newest = std::ranges::max(map->nodes(), {}, &ClusterMap::Node::member);
    const std::array others{&machines[committer.index == 0 ? 1 : 0], &step.Combiner(),
                            &*std::ranges::find(machines, newest.address(), &Machine::address)};
    step.CutOff(committer);
    step.CutOff(*others.at(seed % 3));
    step.scenario.cluster.log.StallFor(1s);
    step.BeginStep();
    EXPECT_LT(step.EndStep(), 2s);
    step.Finish();
  }
}

// Its node registers again at once, and a commit needs the bookmarks of all three that work.
TEST(DiskThatGivesErrors, HoldsUpNoStepForLongAmongThreeMachinesWithThreeCopies) {
  for (const bool of_committer : {false, true}) {
    RanksAtWork step(/*is_collective=*/false, 1, /*nodes=*/3, /*copies=*/3);
    Scenario& scenario = step.scenario;
    SimDisk& disk = (of_committer ? scenario.Committer() : step.Combiner()).disk;
    disk.conditions.write_error_chance = 1;
    for (int i = 0; i < 20; ++i, scenario.world.RunFor(300ms)) {
      step.BeginStep();
      EXPECT_LT(step.EndStep(), 2s) << of_committer;
    }
    disk.conditions = {};
    EXPECT_EQ(scenario.Finish(), "");
  }
}

TEST(DiskThatSyncsSlowly, IsNamedAndOutOfTheWayWithinTenSecondsUntilItIsWell) {
  for (const bool of_committer : {false, true}) {
    RanksAtWork step(/*is_collective=*/false);
    Scenario& scenario = step.scenario;
    Machine& patient = of_committer ? scenario.Committer() : step.Combiner();
    const auto chart = [&] {
      return scenario.world.Run(GetStatus(scenario.testbed.client))->nodes.at(patient.index);
    };
    patient.disk.conditions.sync_delay = 1500ms;
    const Duration struck = scenario.world.now();
    for (; scenario.world.now() < struck + 40s; scenario.world.RunFor(2s)) {
      step.BeginStep();
      if (step.EndStep() > 300ms) EXPECT_LT(scenario.world.now() - struck, 10s);
    }
    EXPECT_THAT(chart().problems, testing::Contains(testing::HasSubstr("disk takes 150")));
    EXPECT_GE(scenario.cluster.log.leader_moves_asked, 1);
    EXPECT_EQ(scenario.Total("expulsions") / std::ssize(scenario.cluster.machines), 1);
    patient.disk.conditions = {};
    scenario.world.RunFor(25s);
    EXPECT_THAT(chart().problems, testing::IsEmpty());
    EXPECT_GT(chart().shards_owned, 0);
    step.Finish();
  }
}

TEST(DiskThatSyncsSlowly, IsSparedIfItSoonRecoversOrAllAreSlow) {
  RanksAtWork step(/*is_collective=*/false);
  Scenario& scenario = step.scenario;
  SimDisk& disk = step.Combiner().disk;
  for (int i = 0; i < 5; ++i) {
    disk.conditions.sync_delay = 1500ms;
    scenario.world.RunFor(2500ms);
    disk.conditions = {};
    scenario.world.RunFor(2s);
  }
  for (Machine& node : scenario.cluster.machines) node.disk.conditions.sync_delay = 300ms;
  disk.conditions.sync_delay = 1500ms;
  scenario.world.RunFor(20s);
  for (Machine& node : scenario.cluster.machines)
    node.disk.conditions.sync_delay = 1s + node.index * 100ms;
  scenario.world.RunFor(10s);
  for (Machine& node : scenario.cluster.machines) node.disk.conditions = {};
  scenario.world.RunFor(10s);
  EXPECT_EQ(scenario.Total("expulsions"), 0);
}

}  // namespace
}  // namespace upwell::sim
