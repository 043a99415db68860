// What a large cluster's events cost, by counts that must not grow with the square of its nodes.
#include <gtest/gtest.h>

#include "node/member/canvass.h"
#include "node/replica/log_pages.h"
#include "scenarios/scenario.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

constexpr int kManyNodes = 96;

// Counts from now on.
class Costs {
 public:
  explicit Costs(Scenario& scenario) : scenario_(scenario) {
    scenario.cluster.log.sent_bytes = scenario.cluster.log.lost_appends = 0;
    scenario.Hold([this](const Message& message) {
      if (message.envelope.kind == Envelope::Kind::kHello) ++connections[message.from];
      if (message.envelope.kind == Envelope::Kind::kCall)
        pairs_[message.envelope.method].emplace(message.from, message.to);
      return false;
    });
  }
  Costs(const Costs&) = delete;
  Costs& operator=(const Costs&) = delete;
  ~Costs() { scenario_.Release(); }

  // Of a host that made such a call, and one that got it.
  template <typename M>
  std::int64_t Pairs() {
    return std::ssize(pairs_[M::kId]);
  }
  std::int64_t AllConnections() const {
    std::int64_t all = 0;
    for (const auto& [host, count] : connections) all += count;
    return all;
  }
  double LogsSentByEtcd() const {
    double log_bytes = 0;
    for (const auto& batch : scenario_.cluster.log.Copy().batches)
      log_bytes += static_cast<double>(batch.bytes.size());
    return static_cast<double>(scenario_.cluster.log.sent_bytes) / log_bytes;
  }

  std::map<std::string, std::int64_t> connections;  // That each host has opened.

 private:
  Scenario& scenario_;
  std::map<std::uint16_t, std::set<std::pair<std::string, std::string>>> pairs_;
};

class ManyNodes : public testing::Test {
 protected:
  static NodeOptions Roomy(int nodes) {
    NodeOptions options = Scenario::Nodes(nodes);
    options.memory_bytes = 16 * kMiB;
    return options;
  }
  explicit ManyNodes(int nodes = kManyNodes) : scenario(Roomy(nodes)) {}

  Duration WriteInARow(int count) {
    const Duration began = scenario.world.now();
    for (int i = 0; i < count; ++i)
      EXPECT_TRUE(scenario.Await(scenario.Write(user, scenario.one_chunk)).ok());
    return scenario.world.now() - began;
  }

  // They come back within 200 ms of each other.
  void RestartAll() {
    for (Machine& machine : cluster.machines)
      cluster.Kill(machine, 1ms * (machine.index * 37 % 200));
    scenario.world.RunFor(200ms);
  }

  Scenario scenario;
  Cluster& cluster = scenario.cluster;
  User& user = scenario.AddUser("user");
};

TEST_F(ManyNodes, CommitInARowAsFastAsThree) {
  Scenario small(Roomy(3));
  User& writer = small.AddUser("writer");
  const Duration began = small.world.now();
  for (int i = 0; i < 100; ++i) ASSERT_TRUE(small.Await(small.Write(writer, small.one_chunk)).ok());
  EXPECT_LT(WriteInARow(100) / 1ms, (small.world.now() - began) * 3 / 2 / 1ms);
}

TEST_F(ManyNodes, RestartTogetherWithoutEachAskingAll) {
  WriteInARow(1000);
  cluster.log.conditions.cpu_cost = 300us;
  Costs costs(scenario);
  RestartAll();
  scenario.AwaitWhole();
  EXPECT_LT(costs.Pairs<WitnessMethod>(), 8 * kManyNodes);
  EXPECT_LT(costs.AllConnections(), 50 * kManyNodes);
  EXPECT_LT(cluster.log.lost_appends, kManyNodes);
  EXPECT_LT(costs.LogsSentByEtcd(), kManyNodes / 2);
  EXPECT_EQ(scenario.Finish(), "");
}

TEST_F(ManyNodes, TakeInAQuarterMoreForAFewConnectionsEach) {
  WriteInARow(1000);
  Costs costs(scenario);
  for (int i = 0; i < kManyNodes / 4; ++i) {
    cluster.AddMachine();
    scenario.world.RunFor(50ms);
  }
  scenario.AwaitWhole();
  EXPECT_LE(costs.Pairs<WitnessMethod>(), kManyNodes);
  EXPECT_LT(costs.AllConnections(), 20 * kManyNodes);
  EXPECT_LT(costs.LogsSentByEtcd(), kManyNodes / 8);
}

TEST_F(ManyNodes, ElectACommitterWithoutAskingAll) {
  Machine& committer = scenario.Committer();
  Costs costs(scenario);
  committer.process->Pause();
  scenario.AwaitRecord(&pb::Record::has_lead);
  EXPECT_LT(costs.Pairs<PollMethod>(), kManyNodes * 3 / 4);
}

class SomeNodes : public ManyNodes {
 protected:
  SomeNodes() : ManyNodes(24) {}
};

TEST_F(SomeNodes, ThatAreLateToGreetAReaderGetNoSecondConnection) {
  Costs costs(scenario);
  for (Machine& machine : cluster.machines) machine.process->Spend(600ms);
  ASSERT_TRUE(scenario.Await(scenario.Read(user, scenario.whole_step)).ok());
  scenario.world.RunFor(100ms);
  EXPECT_LE(costs.connections["user"], cluster.machines.size() + 2);  // It follows two maps.
}

TEST_F(SomeNodes, KeepAStepsWritesCombinedWhenTheCommitterIsReplaced) {
  user.client->SetCombines(true);
  scenario.Committer().process->Pause();
  std::int64_t lone_commits = 0;
  scenario.Hold([&](const Message& message) {
    lone_commits += message.Calls<CommitMethod>() ? 1 : 0;
    return false;
  });
  std::vector<Future<Status>> ranks;
  for (std::int64_t rank = 0; rank < 160; ++rank) {
    const std::int64_t y = rank / 16;
    const std::int64_t x = rank % 16;
    ranks.push_back(scenario.Write(user, {{0, 1}, {y, y + 1}, {x, x + 1}}));
  }
  for (const Future<Status>& rank : ranks) EXPECT_TRUE(scenario.Await(rank).ok());
  scenario.Release();
  EXPECT_LT(lone_commits, 40);
}

TEST_F(SomeNodes, RestartThoughTheOneThatWouldGatherIsSilent) {
  WriteInARow(200);
  cluster.PowerOff(cluster.machines[0], 1h);
  scenario.world.network().SetFirewall(cluster.machines[0].host, SimNetwork::Firewall::kDrops);
  RestartAll();
  EXPECT_LT(WriteInARow(1), 15s);
}

TEST_F(SomeNodes, RestartThoughTheOneThatGathersCannotReachTwo) {
  for (const int far : {7, 8})
    scenario.world.network().Cut(cluster.machines[0].host, cluster.machines[far].host);
  RestartAll();
  EXPECT_TRUE(scenario.LogsWithin(15s, &pb::Record::has_register_member));
}

TEST_F(SomeNodes, DoNotRestartByHearsayWhileTwoMachinesAreMissing) {
  for (const int missing : {9, 17}) cluster.Kill(cluster.machines[missing], 1h);
  RestartAll();
  EXPECT_FALSE(scenario.LogsWithin(10s, &pb::Record::has_register_member));
  cluster.StartAll();
  EXPECT_TRUE(scenario.LogsWithin(2s, &pb::Record::has_register_member));
}

TEST_F(SomeNodes, DoNotRestartOnALogThatWasPutBack) {
  WriteInARow(200);
  const SimLogStore::Contents earlier = cluster.log.Copy();
  WriteInARow(1);
  cluster.log.Restore(earlier);
  RestartAll();
  EXPECT_FALSE(scenario.LogsWithin(10s, &pb::Record::has_register_member));
  EXPECT_EQ(cluster.log.last_batch(), earlier.snapshot.last_batch + earlier.batches.size());
}

}  // namespace
}  // namespace upwell::sim
