// Nodes that are alive, but slow or partly out of reach, and nodes that are only busy. Each story
// also runs with its rule sabotaged, to show that it bites.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "base/sabotage.h"
#include "client/catalog/admin.h"
#include "client/cluster/metadata.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"
#include "wire/methods.h"
#include "wire/probe_method.h"

namespace upwell::sim {
namespace {

Task<> RunInFits(Process& process, Duration pause = 180ms, Duration run = 20ms) {
  const absl::Cleanup resume = [&process] { process.Resume(); };
  for (;;) {
    process.Pause();
    co_await Sleep(pause);
    process.Resume();
    co_await Sleep(run);
  }
}

// A cluster with a writer and some readers at work.
struct Ward {
  explicit Ward(int nodes = 8, bool of_committer = false, std::uint64_t seed = 1)
      : scenario(Scenario::Nodes(nodes), seed) {
    const std::size_t committer = scenario.Committer().index;
    patient = &scenario.cluster.machines[of_committer ? committer : (committer + 1) % nodes];
    for (int i = 0; i < 4; ++i)
      scenario.KeepReading(scenario.AddUser("client"), scenario.whole_step, 200ms);
    scenario.cluster.log.on_append = [this, earlier = on_append](const std::string& bytes) {
      earlier(bytes);
      pb::Batch batch;
      batch.ParseFromString(bytes);
      taken_out += static_cast<int>(std::ranges::count_if(batch.records(), &pb::Record::has_expel));
    };
    scenario.world.RunFor(2s);
  }
  Ward(const Ward&) = delete;
  Ward& operator=(const Ward&) = delete;
  ~Ward() { scenario.cluster.log.on_append = on_append; }

  // Of the writes of a step, one after another, that begin within `time`.
  Duration SlowestStep(Duration time) {
    Duration slowest{};
    for (const Duration end = scenario.world.now() + time; scenario.world.now() < end;) {
      const Duration began = scenario.world.now();
      EXPECT_EQ(scenario.Await(scenario.Write(writer, scenario.whole_step)).message(), "");
      slowest = std::max(slowest, scenario.world.now() - began);
      scenario.world.RunFor(100ms);
    }
    return slowest;
  }

  NodeStatus Chart() {
    return scenario.world.Run(GetStatus(scenario.testbed.client))->nodes.at(patient->index);
  }

  void Starve(Machine& machine) { faults.Spawn(RunInFits(*machine.process)); }
  void Heal() {
    faults.Cancel();
    network.host_links.clear();
    network.HealAll();
    network.SetFirewall(patient->host, SimNetwork::Firewall::kOpen);
  }

  Scenario scenario;
  SimNetwork& network = scenario.world.network();
  const std::function<void(const std::string&)> on_append = scenario.cluster.log.on_append;
  User& writer = scenario.AddUser("client");
  Machine* patient = nullptr;
  int taken_out = 0;
  Scope faults;
};

struct Sickness {
  const char* name;
  void (*strike)(Ward&);
  const char* diagnosis;
};

const std::array kSicknesses{
    Sickness{"ATenthOfTheTime", [](Ward& w) { w.Starve(*w.patient); }, "slowly"},
    Sickness{"SlowProcessor", [](Ward& w) { w.patient->process->SlowDown(1000); }, " it"},
    Sickness{"ThinLink", [](Ward& w) { w.network.host_links[w.patient->host].bytes_per_s = 50e3; },
             " it"},
    Sickness{"VeryThinLink",
             [](Ward& w) { w.network.host_links[w.patient->host].bytes_per_s = 4e3; }, " it"},
    Sickness{"LongLink", [](Ward& w) { w.network.host_links[w.patient->host].latency = 50ms; },
             "slowly"},
    Sickness{"ClientsCannotReachIt", [](Ward& w) { w.network.Cut("client", w.patient->host); },
             "clients cannot reach it"},
    Sickness{"NobodyCanReachIt",
             [](Ward& w) { w.network.SetFirewall(w.patient->host, SimNetwork::Firewall::kDrops); },
             "no answer"},
    Sickness{
        "ItsPortRejects",
        [](Ward& w) { w.network.SetFirewall(w.patient->host, SimNetwork::Firewall::kRejects); },
        "no answer"},
};

class SickNode : public testing::TestWithParam<std::tuple<Sickness, bool>> {};
INSTANTIATE_TEST_SUITE_P(, SickNode,
                         testing::Combine(testing::ValuesIn(kSicknesses), testing::Bool()),
                         [](const auto& test) {
                           return std::string(std::get<0>(test.param).name) +
                                  (std::get<1>(test.param) ? "AndIsTheCommitter" : "");
                         });

TEST_P(SickNode, IsOutWithinThreeSecondsAndComesBackOnceItIsWell) {
  const auto& [sickness, of_committer] = GetParam();
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    Ward ward(8, of_committer, seed);
    const Duration calm = ward.SlowestStep(1s);
    const Duration began = ward.scenario.world.now();
    sickness.strike(ward);
    EXPECT_LT(ward.SlowestStep(3s), 3s);
    EXPECT_LT(ward.scenario.world.now() - began, 3200ms);
    EXPECT_LT(ward.SlowestStep(10s), 2 * calm);
    const NodeStatus chart = ward.Chart();
    ASSERT_EQ(chart.state, "quarantined");
    EXPECT_NE(chart.problems.at(0).find(sickness.diagnosis), std::string::npos);
    ward.Heal();
    ward.patient->process->SlowDown(1);
    ward.scenario.AwaitWhole();
    ward.scenario.world.RunFor(2s);
    EXPECT_GT(ward.Chart().shards_owned, 0);
    EXPECT_EQ(ward.scenario.Finish(), "");
  }
}

// Each of these gives how often a node was taken out.
int StaysSlow() {
  Ward ward;
  ward.Starve(*ward.patient);
  ward.scenario.world.RunFor(100s);
  return ward.taken_out;
}

void CutFromPeers(Ward& ward) {
  for (const Machine& peer : ward.scenario.cluster.machines) {
    if (&peer == ward.patient) continue;
    ward.network.Cut(peer.host, ward.patient->host);
    ward.network.Cut(ward.patient->host, peer.host);
  }
}

int IsCutOffFromItsPeers() {
  Ward ward;
  CutFromPeers(ward);
  ward.scenario.world.RunFor(45s);
  const int taken_out = ward.taken_out;
  ward.Heal();
  EXPECT_EQ(ward.scenario.Finish(), "");
  return taken_out;
}

// Its loop is never free, and every answer waits.
int IsBusy(int nodes) {
  Ward ward(nodes);
  for (int i = 0; i < 50; ++i) {
    ward.patient->process->Spend(150ms);
    ward.scenario.world.RunFor(160ms);
  }
  return ward.taken_out;
}

Task<> Flood(Client& client, std::string address) {
  const Bytes cells = Bytes::Copy(std::string(64 * kKiB, 'x'));
  for (;;) std::ignore = co_await client.caller().Call<MapMethod>(address, {}, kNever, {cells});
}

// As in a large step, all take in cells as fast as they can, and one has less of a link and more
// writers than the others.
int AllLinksAreFull() {
  Ward ward(4);
  ward.network.conditions.window_bytes = 16 * kMiB;
  for (const Machine& node : ward.scenario.cluster.machines) {
    const bool is_patient = &node == ward.patient;
    ward.network.host_links[node.host].bytes_per_s = is_patient ? 50e6 : 70e6;
    for (int call = 0; call < (is_patient ? 100 : 10); ++call)
      ward.writer.process.Spawn(Flood(*ward.writer.client, node.address));
  }
  ward.scenario.world.RunFor(4s);
  return ward.taken_out;
}

// Two observers of the same nodes are themselves so busy that all answers reach them late.
int TwoObserversAreLate() {
  Ward ward(12);
  const std::size_t committer = ward.scenario.Committer().index;
  for (int i = 0; i < 40; ++i) {
    for (const std::size_t offset : {1, 4}) {
      Machine& node = ward.scenario.cluster.machines[(committer + offset) % 12];
      ward.network.host_links[node.host].latency = 130ms;
      node.process->Spend(80ms);
    }
    ward.scenario.world.RunFor(100ms);
  }
  return ward.taken_out;
}

Task<> Slander(Client& client, std::vector<Machine*> victims, std::string listener) {
  for (;; co_await Sleep(100ms)) {
    for (const Machine* victim : victims) {
      pb::Complaint complaint;
      complaint.set_member(client.view().map()->Find(NodeId(victim->index + 1))->member());
      client.caller().Tell<ComplainMethod>(listener, complaint);
    }
  }
}

int ClientsComplainOf(std::size_t nodes, int clients) {
  Ward ward;
  std::vector<Machine*> victims;
  for (std::size_t i = 1; i <= nodes; ++i) victims.push_back(&ward.scenario.cluster.machines[i]);
  for (int i = 0; i < 8; ++i) {
    User& user = ward.scenario.AddUser("client", {.name = fmt::format("job{}", i)});
    ward.scenario.KeepReading(user, ward.scenario.whole_step, 200ms);
    if (i >= clients) continue;
    user.process.Spawn(Slander(*user.client, victims, ward.scenario.cluster.machines[0].address));
  }
  EXPECT_LT(ward.SlowestStep(12s), 1s);
  return ward.taken_out;
}

// Gives how long a write then takes.
Duration TheOthersFail() {
  Ward ward(3);
  ward.Starve(*ward.patient);
  ward.scenario.world.RunFor(4s);
  EXPECT_EQ(ward.Chart().state, "quarantined");
  ward.scenario.cluster.Kill(ward.scenario.cluster.machines[(ward.patient->index + 1) % 3], 1h);
  const Duration began = ward.scenario.world.now();
  std::ignore = ward.scenario.Await(ward.scenario.Write(ward.writer, ward.scenario.whole_step));
  return ward.scenario.world.now() - began;
}

// Gives how long the write of a new step, or else of an old one, takes after `strike`.
Duration WriteAfter(void (*strike)(Ward&), bool of_committer, bool is_new) {
  Ward ward(8, of_committer);
  Scenario& scenario = ward.scenario;
  strike(ward);
  const Duration began = scenario.world.now();
  const Future<Status> write =
      is_new ? Scenario::Start(ward.writer,
                               scenario.testbed.witness.Append(*ward.writer.client, scenario.array))
             : scenario.Write(ward.writer, scenario.whole_step);
  EXPECT_EQ(scenario.Await(write).message(), "");
  const Duration took = scenario.world.now() - began;
  ward.Heal();
  EXPECT_EQ(scenario.Finish(), "");
  return took;
}

void Kill(Ward& ward) { ward.scenario.cluster.Kill(*ward.patient, 1h); }

// Its peers are refused and it hears nothing, but it may still be answering readers.
void Wall(Ward& ward) {
  ward.network.SetFirewall(ward.patient->host, SimNetwork::Firewall::kRejects);
  ward.network.Cut(SimLogStore::kHost, ward.patient->host);
  ward.network.Cut(ward.scenario.Committer().host, ward.patient->host);
}

TEST(Crash, ANewStepDoesNotWaitForTheDead) {
  EXPECT_LT(WriteAfter(Kill, false, true), 250ms);
  EXPECT_LT(WriteAfter(Kill, true, true), 250ms);
}

TEST(Silence, ANewStepWaitsOnlyForTheVerdict) {
  EXPECT_LT(WriteAfter([](Ward& w) { w.scenario.cluster.PowerOff(*w.patient, 1h); }, false, true),
            1400ms);
}

TEST(Silence, ARankDoesNotWaitForACombinerThatWasExpelled) {
  Ward ward;
  Scenario& scenario = ward.scenario;
  std::int64_t column = 0;
  while (scenario.Keepers(0, column).front() == &scenario.Committer()) ++column;
  ward.patient = scenario.Keepers(0, column).front();
  CutFromPeers(ward);
  ward.writer.client->SetCombines(true);
  const Duration began = scenario.world.now();
  const Box chunk{{0, 1}, {0, 2}, {2 * column, 2 * column + 2}};
  EXPECT_EQ(scenario.Await(scenario.Write(ward.writer, chunk)).message(), "");
  EXPECT_LT(scenario.world.now() - began, 2500ms);
}

TEST(SlowCommitter, IsReplacedWithoutItsOwnVerdict) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) {
    Ward ward(8, true, seed);
    const Duration began = ward.scenario.world.now();
    ward.patient->process->SlowDown(1000);
    ward.scenario.AwaitRecord(&pb::Record::has_lead);
    EXPECT_LT(ward.scenario.world.now() - began, 1800ms) << seed;
  }
}

TEST(Crash, AnOverwriteDoesNotWaitForTheDead) {
  EXPECT_LT(WriteAfter(Kill, false, false), 250ms);
  EXPECT_LT(WriteAfter(Kill, true, false), 250ms);
}

// The timeout counts from the last heartbeat, which came up to an eighth of it before.
TEST(Crash, IsNotProvedByARefusal) { EXPECT_GT(WriteAfter(Wall, false, true), 875ms); }

TEST(Quarantine, LastsForAsLongAsTheNodeIsSlow) { EXPECT_EQ(StaysSlow(), 1); }

TEST(Quarantine, ANodeThatReachesOnlyEtcdIsExpelledOnce) { EXPECT_EQ(IsCutOffFromItsPeers(), 1); }

TEST(Quarantine, SparesANodeThatIsOnlyBusy) {
  for (const int nodes : {3, 8, 256}) EXPECT_EQ(IsBusy(nodes), 0) << nodes;
}

TEST(Quarantine, SparesTheLatestOfManyWhoseLinksAreFull) { EXPECT_EQ(AllLinksAreFull(), 0); }

TEST(Quarantine, DiscountsObserversThatFindAllLate) { EXPECT_EQ(TwoObserversAreLate(), 0); }

TEST(Quarantine, TakesOutTwoThatShareTheirObservers) {
  Ward ward;
  auto& machines = ward.scenario.cluster.machines;
  for (const std::size_t offset : {0, 2})
    ward.network.host_links[machines[(ward.patient->index + offset) % 8].host].latency = 50ms;
  ward.scenario.world.RunFor(6s);
  EXPECT_EQ(ward.taken_out, 2);
}

TEST(Quarantine, MakesOnlyTheSickMachineShedTheLeaderOfTheLog) {
  Ward ward;
  EXPECT_EQ(ward.scenario.cluster.log.leader_moves_asked, 0);
  ward.network.Cut("client", ward.patient->host);
  ward.scenario.world.RunFor(5s);
  EXPECT_GE(ward.scenario.cluster.log.leader_moves_asked, 1);
  EXPECT_LE(ward.scenario.cluster.log.leader_moves_asked, 5);
}

TEST(Quarantine, SparesANodeThatFillsItsLinkWhereAllLinksAreSlow) {
  Ward ward;
  ward.network.conditions.window_bytes = 16 * kMiB;
  for (const Machine& node : ward.scenario.cluster.machines)
    ward.network.host_links[node.host].bytes_per_s = 10e6;
  for (int call = 0; call < 30; ++call)
    ward.writer.process.Spawn(Flood(*ward.writer.client, ward.patient->address));
  ward.scenario.world.RunFor(4s);
  EXPECT_EQ(ward.taken_out, 0);
}

// A few links are full at a time, so most nodes are never late together.
TEST(Quarantine, SparesAllWhereSlowLinksAreFullInTurn) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Ward ward(8, false, seed);
    auto& machines = ward.scenario.cluster.machines;
    for (const Machine& node : machines) ward.network.host_links[node.host].bytes_per_s = 500e3;
    for (std::size_t turn = 0; turn < 8; ++turn) {
      for (std::size_t i = 0; i < 3; ++i)
        ward.network.Cross(machines[(3 * turn + i) % 8].host, /*outward=*/true, 1'500'000);
      ward.scenario.world.RunFor(3s);
    }
    EXPECT_EQ(ward.taken_out, 0) << seed;
  }
}

// Only its clients can tell whether it is well again.
TEST(Quarantine, TriesANodeThatClientsCannotReachEverMoreRarely) {
  Ward ward;
  ward.network.Cut("client", ward.patient->host);
  ward.scenario.world.RunFor(100s);
  EXPECT_EQ(ward.taken_out, 3);
}

TEST(Quarantine, SparesANodeThatPausesOnce) {
  for (const std::uint64_t seed : {1, 14, 17, 35}) {
    Ward ward(8, false, seed);
    for (int i = 0; i < 10; ++i) {
      ward.patient->process->Pause();
      ward.scenario.world.RunFor(800ms);
      ward.patient->process->Resume();
      ward.scenario.world.RunFor(3s);
    }
    EXPECT_EQ(ward.taken_out, 0) << seed;
  }
}

Task<Status> ProbeOnce(Client& client, NodeId node) {
  std::ignore = co_await client.Probe(node, 400ms);
  co_return co_await client.RefreshMap();
}

// They find out only at their next call that their connections are dead.
TEST(Complaints, IdleClientsSpareANodeThatHasRestarted) {
  Ward ward;
  Scenario& scenario = ward.scenario;
  const auto patient = NodeId(ward.patient->index + 1);
  std::vector<User*> users;
  for (int i = 0; i < 30; ++i) {
    User* user = users.emplace_back(&scenario.AddUser("client", {.name = fmt::format("job{}", i)}));
    std::ignore = scenario.Await(Scenario::Start(*user, ProbeOnce(*user->client, patient)));
  }
  scenario.cluster.PowerOff(*ward.patient, 100ms);
  scenario.world.RunFor(4s);
  std::ignore = scenario.world.Run(scenario.testbed.client.RefreshMap());
  const int taken_out = ward.taken_out;
  for (User* user : users) {
    std::ignore = user->client->view().Offer(*scenario.testbed.client.view().map(), Version{});
    Scenario::Start(*user, ProbeOnce(*user->client, patient));
    scenario.world.RunFor(100ms);
  }
  EXPECT_EQ(ward.taken_out, taken_out);
}

TEST(Complaints, StarvedClientsSpareANodeThatAnswers) {
  Ward ward;
  const auto patient = NodeId(ward.patient->index + 1);
  const auto keep_probing = [patient](Client& client) -> Task<> {
    for (;;) std::ignore = co_await client.Probe(patient, 400ms);
  };
  for (int i = 0; i < 8; ++i) {
    User& user = ward.scenario.AddUser("client", {.name = fmt::format("job{}", i)});
    user.process.Spawn(keep_probing(*user.client));
    ward.faults.Spawn(RunInFits(user.process, 450ms, 2ms));
    ward.scenario.world.RunFor(50ms);
  }
  ward.scenario.world.RunFor(5s);
  EXPECT_EQ(ward.taken_out, 0);
}

Task<Status> LoadRow(Client& client, Box row) {
  UPWELL_CO_LET(array, co_await OpenArray(client, "load"));
  std::vector<std::byte> cells(row.cell_count());
  for (std::byte& cell : cells) cell = static_cast<std::byte>(client.runtime().Random());
  co_return (co_await Commit(client, {.writes = {{Raw(array->array_id()), row, cells}}})).status();
}

// A node that has no memory for more cells reads nothing from the connections that bring some.
TEST(Complaints, WritersWhoseProbesWaitBehindTheirCellsSpareTheNode) {
  NodeOptions options = Scenario::Nodes(8);
  options.disk_bytes = kGiB;
  Scenario scenario(options);
  const ArraySpec spec{.name = "load",
                       .shape = {16, 100 * kKiB},
                       .dtype = "uint8",
                       .chunks = {1, 100 * kKiB},
                       .dims = {"time", "x"},
                       .partition = {"x"}};
  Client& client = scenario.testbed.client;
  ASSERT_TRUE(scenario.world.Run(Commit(client, {.edits = {edit::CreateArray{spec}}})).ok());
  scenario.cluster.on_durable = {};
  for (Machine& node : scenario.cluster.machines) node.disk.conditions.sync_delay = 400ms;
  std::vector<Future<Status>> loads;
  for (std::int64_t row = 0; row < spec.shape[0]; ++row) {
    User& user = scenario.AddUser("client", {.name = fmt::format("loader{}", row)});
    loads.push_back(
        Scenario::Start(user, LoadRow(*user.client, {{row, row + 1}, {0, spec.shape[1]}})));
  }
  for (const Future<Status>& load : loads) EXPECT_EQ(scenario.Await(load).message(), "");
  EXPECT_EQ(scenario.Total("expulsions"), 0);
}

// One machine has most of the clients, and `others` have one each.
struct CrowdedMachine : Ward {
  explicit CrowdedMachine(int others) : Ward(16) {
    for (int i = 0; i < 24 + others; ++i) {
      const std::string name = fmt::format("job{}", i);
      scenario.KeepReading(scenario.AddUser(i < 24 ? "crowded" : name, {.name = name}),
                           scenario.whole_step, 200ms);
    }
    scenario.world.RunFor(2s);
  }

  // The packets between it and `count` nodes are lost for a while, and then those of the next.
  void LosePackets(std::size_t count, Duration each, std::size_t turns) {
    for (std::size_t turn = 0; turn < turns; ++turn) {
      for (std::size_t i = 0; i < count; ++i)
        network.Cut("crowded", scenario.cluster.machines[(turn * count + i) % 16].host);
      scenario.world.RunFor(each);
      network.HealAll();
    }
  }
};

TEST(StarvedMachine, IsOneWitnessAmongMany) {
  CrowdedMachine ward(8);
  ward.LosePackets(1, 4s, 3);
  EXPECT_EQ(ward.taken_out, 0);
}

TEST(StarvedMachine, HasNoSayOnceItBlamesManyNodes) {
  CrowdedMachine ward(0);
  ward.LosePackets(6, 3s, 1);
  ward.LosePackets(2, 3s, 1);
  EXPECT_EQ(ward.taken_out, 0);
}

TEST(Complaints, OfOneMachineAmongManyCountIfTheyLast) {
  CrowdedMachine ward(8);
  ward.LosePackets(1, 12s, 1);
  EXPECT_EQ(ward.taken_out, 1);
}

// Its answers come last by a little, and its observers always stall just before them.
TEST(StalledObservers, DoNotBlameTheNodeWhoseAnswerTheyReadLate) {
  Ward ward;
  World& world = ward.scenario.world;
  ward.network.host_links[ward.patient->host].latency = 1ms;
  ward.scenario.Hold([&](const Message& m) {
    if (m.to != ward.patient->host || !(m.Calls<ProbeMethod>() || m.Calls<PaddedProbeMethod>()))
      return false;
    Process* observer =
        std::ranges::find(ward.scenario.cluster.machines, m.from, &Machine::host)->process;
    world.After(100us, [observer] { observer->Pause(); });
    world.After(70ms, [observer] { observer->Resume(); });
    return false;
  });
  world.RunFor(8s);
  ward.scenario.Release();
  EXPECT_EQ(ward.taken_out, 0);
}

// As on a host that takes a quarter of the time for others.
Task<> StallByChance(Process& process, std::uint64_t seed) {
  const absl::Cleanup resume = [&process] { process.Resume(); };
  for (Dice dice(seed);;) {
    co_await Sleep(dice.Between({0ms, 900ms}));
    process.Pause();
    co_await Sleep(dice.Between({0ms, 300ms}));
    process.Resume();
  }
}

TEST(NoisyHosts, RarelyLoseANodeByChanceButStillOneThatIsSlow) {
  const auto convicts = [](const pb::Record& r) { return !r.quarantine().reason().empty(); };
  int by_chance = 0;
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Scenario scenario(Scenario::Nodes(24), seed);
    Scope faults;
    for (Machine& machine : scenario.cluster.machines)
      faults.Spawn(StallByChance(*machine.process, 100 * seed + machine.index));
    scenario.world.RunFor(15s);  // In which the committer learns what is usual.
    for (int i = 0; i < 20; ++i) {
      if (!scenario.LogsWithin(5s, convicts)) continue;
      ++by_chance;
      scenario.world.RunFor(1s);
    }
    scenario.world.network().host_links[scenario.cluster.machines[5].host].latency = 300ms;
    scenario.world.RunFor(20s);
    const auto status = scenario.world.Run(GetStatus(scenario.testbed.client));
    EXPECT_EQ(status->nodes.at(5).shards_owned, 0) << seed;
  }
  EXPECT_LT(by_chance, 6);
}

TEST(Quarantine, ClientsCannotEmptyTheCluster) {
  EXPECT_EQ(ClientsComplainOf(1, 1), 0);
  EXPECT_EQ(ClientsComplainOf(7, 8), 0);
  EXPECT_EQ(ClientsComplainOf(3, 8), 2);
}

TEST(Quarantine, OneThatDiesThereLeavesItsPlaceToTheNext) {
  Ward ward(6);
  ward.network.Cut("client", ward.patient->host);
  ward.scenario.world.RunFor(5s);
  ASSERT_EQ(ward.Chart().state, "quarantined");
  ward.scenario.cluster.PowerOff(*ward.patient, 1h);
  ward.scenario.world.RunFor(10s);
  ward.patient = &ward.scenario.cluster.machines[(ward.patient->index + 1) % 6];
  ward.network.Cut("client", ward.patient->host);
  EXPECT_LT(ward.SlowestStep(5s), 5s);
  EXPECT_EQ(ward.Chart().state, "quarantined");
}

TEST(Quarantine, HasRoomForTwoWithThreeCopies) {
  Ward ward(6);
  ASSERT_TRUE(ward.scenario.world.Run(ward.scenario.testbed.SetCopies(3)).ok());
  for (const std::size_t offset : {0, 1})
    ward.network.Cut("client",
                     ward.scenario.cluster.machines[(ward.patient->index + offset) % 6].host);
  EXPECT_LT(ward.SlowestStep(5s), 8s);
  EXPECT_EQ(ward.taken_out, 2);
}

TEST(Quarantine, NeedsNoThirdObserver) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Ward ward(3, false, seed);
    ward.Starve(*ward.patient);
    ward.scenario.world.RunFor(4s);
    EXPECT_EQ(ward.Chart().state, "quarantined") << "seed " << seed;
  }
}

TEST(Quarantine, EndsWhenTheNodeIsNeeded) { EXPECT_LT(TheOthersFail(), 5s); }

#ifdef UPWELL_SABOTAGE
TEST(Sabotage, OfQuarantine) {
  const absl::Cleanup repair = [] { active_sabotage.clear(); };
  active_sabotage = "refusal-proves-crash";
  EXPECT_LT(WriteAfter(Wall, false, true), 875ms);
  active_sabotage = "release-sick-node";
  EXPECT_GT(StaysSlow(), 1);
  active_sabotage = "rejoin-past-committer";
  EXPECT_GT(IsCutOffFromItsPeers(), 1);
  active_sabotage = "blame-busy-node";
  EXPECT_GT(IsBusy(8), 0);
  active_sabotage = "blame-full-link";
  EXPECT_GT(AllLinksAreFull(), 0);
  active_sabotage = "believe-late-observer";
  EXPECT_GT(TwoObserversAreLate(), 0);
  active_sabotage = "believe-any-client";
  EXPECT_GT(ClientsComplainOf(1, 1), 0);
  active_sabotage = "quarantine-without-limit";
  EXPECT_GT(ClientsComplainOf(3, 8), 2);
  active_sabotage = "keep-needed-node-out";
  EXPECT_GT(TheOthersFail(), 5s);
}
#endif

TEST(HungDisk, IsNamedByStatusUntilItIsBack) {
  for (const int nodes : {2, 3}) {
    Scenario scenario(Scenario::Nodes(nodes));
    SimDisk& disk = scenario.cluster.machines[1].disk;
    const auto problems = [&] {
      return scenario.world.Run(GetStatus(scenario.testbed.client))->nodes.at(1).problems;
    };
    disk.conditions.latency = {30s, 30s};
    scenario.world.RunFor(10s);
    EXPECT_EQ(std::ranges::count(problems(), "its disk hangs"), 1);
    disk.conditions = {};
    scenario.world.RunFor(30s);
    EXPECT_EQ(std::ranges::count(problems(), "its disk hangs"), 0);
  }
}

TEST(HungDisk, OfMostMachinesIsGotRoundIfTheyShareARack) {
  Scenario scenario(Scenario::Nodes(5));
  for (Machine& machine : scenario.cluster.machines) {
    machine.rack = std::string("abcaa").substr(machine.index, 1);
    scenario.cluster.Kill(machine, 0s);
    scenario.AwaitWhole();
  }
  scenario.world.RunFor(5s);
  User& user = scenario.AddUser("user");
  for (Machine& machine : scenario.cluster.machines) {
    if (machine.rack == "a") machine.disk.conditions.latency = {1h, 1h};
  }
  scenario.Write(user, scenario.whole_step);
  scenario.world.RunFor(18s);
  const Duration began = scenario.world.now();
  EXPECT_EQ(scenario.Await(scenario.Write(user, scenario.whole_step)).message(), "");
  EXPECT_LT(scenario.world.now() - began, 1s);
}

// The sick node stays a member, since it is needed for reads.
TEST(TwoMachines, TakeEditsWhileOneDiskIsDeadOrHung) {
  for (const SimDisk::Conditions& sick :
       {SimDisk::Conditions{.write_error_chance = 1}, SimDisk::Conditions{.latency = {1h, 1h}}}) {
    for (const std::size_t index : {0, 1}) {
      Scenario scenario(Scenario::Nodes(2));
      scenario.cluster.machines[index].disk.conditions = sick;
      scenario.world.RunFor(15s);
      const Transaction edit{
          .edits = {edit::SetAttributes{.array = scenario.array.id, .set = {{"title", "1"}}}}};
      EXPECT_EQ(scenario.world.Run(Commit(scenario.testbed.client, edit)).status().message(), "");
    }
  }
}

}  // namespace
}  // namespace upwell::sim
