// Clusters so large that the committer's thread and etcd have only just time for them.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "base/sabotage.h"
#include "scenarios/scenario.h"
#include "wire/peer_methods.h"

namespace upwell::sim {
namespace {

constexpr int kNodes = 256;

// Counts what the log gets from now on.
class Tally {
 public:
  explicit Tally(SimLogStore& log) : log_(log), earlier_(log.on_append) {
    log.on_append = [this](const std::string& bytes) {
      earlier_(bytes);
      pb::Batch batch;
      batch.ParseFromString(bytes);
      expulsions += std::ranges::count_if(batch.records(), &pb::Record::has_expel);
      takeovers += std::ranges::count_if(batch.records(), &pb::Record::has_lead);
    };
  }
  Tally(const Tally&) = delete;
  Tally& operator=(const Tally&) = delete;
  ~Tally() { log_.on_append = earlier_; }

  std::int64_t expulsions = 0;
  std::int64_t takeovers = 0;

 private:
  SimLogStore& log_;
  std::function<void(const std::string&)> earlier_;
};

Duration TimeToWrite(Scenario& scenario, User& writer) {
  const Duration began = scenario.world.now();
  const Status wrote = scenario.Await(scenario.Write(writer, scenario.one_chunk));
  return wrote.ok() ? scenario.world.now() - began : Duration::max();
}

// Once the committer was late, every node used to turn to etcd, which then had no time for any
// committer. Gives what went wrong.
std::string CommitterIsLateOnce(std::int64_t direct_followers, Duration etcd_cost) {
  NodeOptions options = Scenario::Nodes(kNodes);
  options.limits.direct_followers = direct_followers;
  Scenario scenario(options);
  User& writer = scenario.AddUser("writer");
  scenario.world.network().conditions.cpu_cost = 20us;
  scenario.cluster.log.conditions.cpu_cost = etcd_cost;
  Machine& committer = scenario.Committer();
  const Tally tally(scenario.cluster.log);
  scenario.world.RunFor(500ms);
  committer.process->Spend(700ms);
  Duration slowest{};
  const Duration calm = scenario.world.now() + 4s;
  while (scenario.world.now() < calm + 2s || slowest == Duration{}) {
    scenario.world.RunFor(50ms);
    const Duration time = TimeToWrite(scenario, writer);
    if (scenario.world.now() > calm) slowest = std::max(slowest, time);
  }
  if (tally.expulsions == 0 && tally.takeovers == 0 && slowest < 100ms) return "";
  return fmt::format("{} expulsions, {} takeovers, and a write took {} ms", tally.expulsions,
                     tally.takeovers, slowest / 1ms);
}

TEST(LargeCluster, DoesNotCollapseWhenTheCommitterIsLate) {
  EXPECT_EQ(CommitterIsLateOnce(kNodes, 2ms), "");
}

// Within half a second, once all members have turned from a silent committer to etcd.
std::int64_t BarriersWithoutCommitter() {
  NodeOptions options = Scenario::Nodes(kNodes);
  options.limits.direct_followers = kNodes;
  Scenario scenario(options);
  scenario.world.RunFor(1s);
  scenario.Committer().process->Pause();
  scenario.world.RunFor(500ms);
  const std::int64_t before = scenario.cluster.log.barriers;
  scenario.world.RunFor(500ms);
  return scenario.cluster.log.barriers - before;
}

TEST(LargeCluster, AsksEtcdAboutOnceAMillisecond) { EXPECT_LT(BarriersWithoutCommitter(), 750); }

TEST(LargeCluster, RelaysSpareAnEtcdThatIsSlowerStill) {
  EXPECT_EQ(CommitterIsLateOnce(NodeLimits().direct_followers, 4ms), "");
}

Duration TimeForManyWrites(std::int64_t direct_followers) {
  NodeOptions options = Scenario::Nodes(kNodes);
  options.limits.direct_followers = direct_followers;
  Scenario scenario(options);
  User& writer = scenario.AddUser("writer");
  scenario.world.network().conditions.cpu_cost = 100us;
  const Tally tally(scenario.cluster.log);
  const Duration began = scenario.world.now();
  for (int i = 0; i < 100; ++i) EXPECT_NE(TimeToWrite(scenario, writer), Duration::max());
  EXPECT_EQ(tally.expulsions + tally.takeovers, 0);
  return scenario.world.now() - began;
}

TEST(LargeCluster, RelaysKeepASlowCommitterFreeForWrites) {
  EXPECT_LT(5 * TimeForManyWrites(NodeLimits().direct_followers), TimeForManyWrites(kNodes));
}

TEST(LargeCluster, ARelayThatHangsIsExpelledAloneAndItsGroupReadsOn) {
  NodeOptions options = Scenario::Nodes(16);
  options.limits.direct_followers = 0;
  Scenario scenario(options);
  auto& machines = scenario.cluster.machines;
  Machine& relay = machines[&scenario.Committer() == &machines[0] ? 1 : 0];
  std::int64_t row = 0;
  while (std::ranges::count(scenario.Keepers(row), &relay) > 0) ++row;
  User& reader = scenario.AddUser("reader");
  const Tally tally(scenario.cluster.log);
  relay.process->Pause();
  for (int i = 0; i < 60; ++i) {
    const Duration began = scenario.world.now();
    ASSERT_TRUE(
        scenario.Await(scenario.Read(reader, {{0, 1}, {2 * row, 2 * row + 2}, {0, 2}})).ok());
    ASSERT_LT(scenario.world.now() - began, 20ms);
    scenario.world.RunFor(50ms);
  }
  EXPECT_EQ(tally.expulsions, 1);
  relay.process->Resume();
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(LargeCluster, RelaysSpareTheCommitterMostHeartbeats) {
  Scenario scenario(Scenario::Nodes(128));
  scenario.world.RunFor(2s);
  std::int64_t heartbeats = 0;
  scenario.Hold([&](const Message& message) {
    heartbeats += message.Calls<HeartbeatMethod>() ? 1 : 0;
    return false;
  });
  scenario.world.RunFor(2s);
  scenario.Release();
  EXPECT_GT(heartbeats, 128);
  EXPECT_LT(heartbeats, 4 * 128);
}

// Gives how long it takes to expel somebody after `fault` has met a relay's follower.
Duration TimeToExpelAfter(const std::function<void(Scenario&, Machine& follower)>& fault) {
  NodeOptions options = Scenario::Nodes(12);
  options.limits.direct_followers = 0;
  Scenario scenario(options);
  auto& machines = scenario.cluster.machines;
  scenario.world.RunFor(2s);
  const Duration began = scenario.world.now();
  fault(scenario, machines[scenario.Committer().index == 11 ? 10 : 11]);
  scenario.AwaitRecord(&pb::Record::has_expel);
  return scenario.world.now() - began;
}

TEST(LargeCluster, RelaysHideNoFailure) {
  EXPECT_LT(TimeToExpelAfter([](Scenario&, Machine& follower) { follower.process->Pause(); }),
            1400ms);
  EXPECT_LT(
      TimeToExpelAfter([](Scenario& scenario, Machine&) { scenario.Committer().process->Pause(); }),
      2200ms);
  EXPECT_LT(TimeToExpelAfter([](Scenario& scenario, Machine& follower) {
              scenario.world.network().Cut(follower.host, scenario.Committer().host);
            }),
            7200ms);
}

// As on a crowded machine, nodes go without a processor for ever longer, the committer among them.
void Starve(Scenario& scenario) {
  auto& machines = scenario.cluster.machines;
  std::size_t next = 0;
  for (Duration time = 300ms; time < 2s; time = time * 3 / 2) {
    for (int i = 0; i < 4; ++i) machines[next++].process->Spend(time);
    scenario.world.RunFor(time + 200ms);
    scenario.Committer().process->Spend(time);
    scenario.world.RunFor(time + 200ms);
  }
}

std::int64_t VerdictsOnStarvedNodes() {
  Scenario scenario(Scenario::Nodes(64));
  const Tally tally(scenario.cluster.log);
  Starve(scenario);
  return tally.expulsions + tally.takeovers;
}

TEST(CrowdedCluster, NodesThatAreLateInCompanyAreNotExpelled) {
  EXPECT_EQ(VerdictsOnStarvedNodes(), 0);
}

Duration TimeToExpel(Scenario& scenario) {
  const Duration began = scenario.world.now();
  scenario.AwaitRecord(&pb::Record::has_expel);
  return scenario.world.now() - began;
}

TEST(CrowdedCluster, ACrashIsFoundAsSoonAsEverAndAHangWithinTheLongestTimeout) {
  Scenario scenario(Scenario::Nodes(64));
  Starve(scenario);
  auto& machines = scenario.cluster.machines;
  const std::size_t committer = scenario.Committer().index;
  scenario.cluster.Kill(machines[committer ^ 1U], 1h);
  EXPECT_LT(TimeToExpel(scenario), 1200ms);
  machines[committer ^ 2U].process->Pause();
  EXPECT_LT(TimeToExpel(scenario), 5200ms);
  scenario.cluster.Kill(machines[committer], 1h);
  EXPECT_LT(TimeToExpel(scenario), 2s);
}

// Gives how many were expelled.
std::int64_t HeartbeatsAreHeldUp(Duration time) {
  Scenario scenario(Scenario::Nodes(5));
  const std::string committer = scenario.Committer().host;
  auto& machines = scenario.cluster.machines;
  const std::string other = machines[machines[0].host == committer ? 1 : 0].host;
  const Tally tally(scenario.cluster.log);
  scenario.world.network().Cut(other, committer);
  scenario.world.RunFor(time);
  scenario.world.network().HealAll();
  scenario.world.RunFor(1s);
  return tally.expulsions;
}

TEST(SecondObserver, AMemberThatOthersHearIsGivenTime) { EXPECT_EQ(HeartbeatsAreHeldUp(3s), 0); }

TEST(SecondObserver, ButNotForEver) { EXPECT_EQ(HeartbeatsAreHeldUp(4500ms), 1); }

// One write goes to two of many nodes. Gives how many were expelled.
std::int64_t DisksAreSlow(bool all) {
  Scenario scenario(Scenario::Nodes(12));
  User& writer = scenario.AddUser("writer");
  const Machine* keeper = scenario.Keepers().front();
  const Tally tally(scenario.cluster.log);
  for (Machine& machine : scenario.cluster.machines) {
    if (all || &machine == keeper) machine.disk.conditions.sync_delay = 3s;
  }
  scenario.Write(writer, scenario.one_chunk);
  scenario.world.RunFor(3s);
  return tally.expulsions;
}

TEST(SlowDisks, ALoadOnAFewNodesIsNoFault) { EXPECT_EQ(DisksAreSlow(true), 0); }

TEST(SlowDisks, OneThatIsSlowAloneIs) { EXPECT_EQ(DisksAreSlow(false), 1); }

#ifdef UPWELL_SABOTAGE
TEST(Sabotage, BlameLoadedDisk) {
  active_sabotage = "blame-loaded-disk";
  const absl::Cleanup repair = [] { active_sabotage.clear(); };
  EXPECT_GT(DisksAreSlow(true), 0);
}

TEST(Sabotage, FloodEtcd) {
  active_sabotage = "flood-etcd";
  const absl::Cleanup repair = [] { active_sabotage.clear(); };
  EXPECT_GE(BarriersWithoutCommitter(), 750);
}

TEST(Sabotage, FixedTimeout) {
  active_sabotage = "fixed-timeout";
  const absl::Cleanup repair = [] { active_sabotage.clear(); };
  EXPECT_GT(VerdictsOnStarvedNodes(), 0);
  // Relays alone are enough to spare etcd.
  EXPECT_NE(CommitterIsLateOnce(kNodes, 4ms), "");
  EXPECT_EQ(CommitterIsLateOnce(NodeLimits().direct_followers, 4ms), "");
}

TEST(Sabotage, ExpelUnobserved) {
  active_sabotage = "expel-unobserved";
  const absl::Cleanup repair = [] { active_sabotage.clear(); };
  EXPECT_GT(HeartbeatsAreHeldUp(3s), 0);
}
#endif

}  // namespace
}  // namespace upwell::sim
