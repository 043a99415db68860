// A node wakes from a pause that stopped its clock, and hears of readers before it hears of the
// log. Each story also runs with its rule sabotaged, to show that it bites.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "base/sabotage.h"
#include "client/catalog/users.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"
#include "wire/holder_methods.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

struct Pause {
  explicit Pause(bool of_committer) {
    std::int64_t column = 0;
    while ((scenario.Keepers(0, column).front() == &scenario.Committer()) != of_committer) ++column;
    owner = scenario.Keepers(0, column).front();
    chunk = {{0, 1}, {0, 2}, {2 * column, 2 * column + 2}};
    EXPECT_TRUE(scenario.Await(scenario.Read(regular, chunk)).ok());
  }

  void WakeSlowly() {
    scenario.Hold([this](const Message& m) {
      if (m.from == owner->host) return m.Calls<FollowMethod>();
      // A piece that comes late would leave an intent, and so force a barrier.
      if (m.to == owner->host && !m.Answers())
        return !m.from.starts_with("reader") && m.from != owner->host;
      // Other answers parse as one too, but begin with a flag or a time instead of a batch's size.
      pb::FollowResponse news;
      return m.to == owner->host && m.Answers() && news.ParseFromString(m.envelope.body) &&
             !news.batch_bytes().empty() && news.batch_bytes(0) > 1 && news.batch_bytes(0) < kMiB;
    });
    // Or else a barrier straight from etcd may overtake the peer's answer.
    scenario.cluster.log.conditions.latency = {20ms, 20ms};
    owner->process->Resume();
  }

  // Whether the cells that `reader` gets are those of the last write.
  bool ReadsFresh(User& reader) {
    const bool is_local = reader.process.host() == owner->host;
    owner->process->Freeze();
    if (is_local) reader.process.Freeze();
    EXPECT_TRUE(scenario.Await(scenario.Write(scenario.AddUser("writer"), chunk)).ok());
    WakeSlowly();
    if (is_local) reader.process.Resume();
    const Future<Status> read = scenario.Read(reader, chunk);
    if (is_local) {  // Other nodes' answers to it are held up with those to the node.
      scenario.world.RunFor(200ms);
      scenario.Release();
    }
    EXPECT_EQ(scenario.Await(read).message(), "");
    scenario.Release();
    scenario.cluster.log.conditions = {};
    return scenario.Finish().empty();
  }

  User& RegularOnTheOwnersMachine() {
    User& local = scenario.AddUser(owner->host);
    EXPECT_TRUE(scenario.Await(scenario.Read(local, chunk)).ok());
    return local;
  }

  static NodeOptions Nodes() {
    NodeOptions options = Scenario::Nodes(4);
    options.tokens = {{"", Access::kNode}};  // So that any other token is looked up as a user's.
    return options;
  }

  Scenario scenario{Nodes()};
  User& regular = scenario.AddUser("reader1");
  User& newcomer = scenario.AddUser("reader2");
  Machine* owner = nullptr;
  Box chunk;
};

class StoppedClock : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(OfTheCommitter, StoppedClock, testing::Bool());

TEST_P(StoppedClock, NeitherANewReaderNorARegularOneGetsOldCells) {
  for (const auto reader :
       {+[](Pause& p) { return &p.newcomer; }, +[](Pause& p) { return &p.regular; }}) {
    Pause pause(GetParam());
    EXPECT_TRUE(pause.ReadsFresh(*reader(pause)));
  }
}

TEST_P(StoppedClock, NorDoesOneThatWasPausedWithTheNode) {
  Pause pause(GetParam());
  EXPECT_TRUE(pause.ReadsFresh(pause.RegularOnTheOwnersMachine()));
}

TEST_P(StoppedClock, AUserWhoWasRevokedMeanwhileIsNotServed) {
  Pause pause(GetParam());
  World& world = pause.scenario.world;
  Client& admin = pause.scenario.testbed.client;
  ASSERT_TRUE(world.Run(AddUser(admin, {.name = "ann", .read = {""}}, "ann")).ok());
  User& ann = pause.scenario.AddUser("reader3", {.token = "ann"});
  const auto call = [&]() -> Task<Status> {
    const MonotonicTime deadline = Now() + 300ms;
    co_return (co_await ann.client->caller().Call<HintMethod>(pause.owner->address, {}, deadline))
        .status();
  };
  EXPECT_TRUE(pause.scenario.Await(Scenario::Start(ann, call())).ok());
  pause.owner->process->Freeze();
  ASSERT_TRUE(world.Run(RevokeUser(admin, "ann")).ok());
  pause.WakeSlowly();
  EXPECT_FALSE(pause.scenario.Await(Scenario::Start(ann, call())).ok());
  pause.scenario.Release();
}

TEST(SecondClock, ASteadyReaderCostsNoQuestionsAndADeadPeerNoWait) {
  Pause pause(false);
  Scenario& scenario = pause.scenario;
  int questions = 0;
  scenario.Hold([&](const Message& m) {
    questions += m.Calls<LeaseLeftMethod>() ? 1 : 0;
    return m.Calls<LeaseLeftMethod>();
  });
  for (int i = 0; i < 100; ++i)
    EXPECT_TRUE(scenario.Await(scenario.Read(pause.regular, pause.chunk)).ok());
  EXPECT_EQ(questions, 0);
  const Duration began = scenario.world.now();
  EXPECT_TRUE(scenario.Await(scenario.Read(pause.newcomer, pause.chunk)).ok());
  EXPECT_GT(questions, 0);
  EXPECT_LT(scenario.world.now() - began, 50ms);
  scenario.Release();
}

#ifdef UPWELL_SABOTAGE
TEST(Sabotage, StoppedClock) {
  const absl::Cleanup mend = [] { active_sabotage.clear(); };
  for (const char* bug : {"trust-own-clock", "lend-stopped-clock", "ignore-peer-position"}) {
    active_sabotage = bug;
    Pause pause(false);
    EXPECT_FALSE(pause.ReadsFresh(pause.regular)) << bug;
  }
  active_sabotage = "trust-local-reader";
  Pause pause(false);
  EXPECT_FALSE(pause.ReadsFresh(pause.RegularOnTheOwnersMachine()));
}
#endif

}  // namespace
}  // namespace upwell::sim
