// Writes that go through another node, and those that many ranks commit together.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "base/sabotage.h"
#include "client/write/write.h"
#include "node/replica/notary.h"
#include "scenarios/scenario.h"
#include "wire/forward_methods.h"
#include "wire/methods.h"
#include "wire/room_methods.h"

namespace upwell::sim {
namespace {

Duration TimeWrite(Scenario& scenario, User& user, const Box& box) {
  const Duration began = scenario.world.now();
  EXPECT_EQ(scenario.Await(scenario.Write(user, box)).message(), "");
  return scenario.world.now() - began;
}

TEST(Forwarding, ASmallWriteIsOneMessage) {
  Scenario scenario(Scenario::Nodes(9));
  User& rank = scenario.AddUser("rank");
  rank.client->SetCombines(true);
  int stages = 0;
  scenario.Hold([&](const Message& m) {
    stages += m.from == "rank" && m.Calls<StageMethod>() ? 1 : 0;
    return false;
  });
  TimeWrite(scenario, rank, scenario.whole_step);
  EXPECT_EQ(stages, 1);
  TimeWrite(scenario, rank, scenario.whole_step);
  EXPECT_EQ(stages, 2);
  scenario.Release();
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(Forwarding, ACommitGoesDirectIfItsForwardersConnectionHasDied) {
  Scenario scenario(Scenario::Nodes(9));
  User& rank = scenario.AddUser("rank");
  rank.client->SetCombines(false);
  std::int64_t column = 0;
  while (std::ranges::count(scenario.Keepers(0, column), &scenario.Committer()) > 0) ++column;
  scenario.Hold([](const Message& m) { return m.Calls<ForwardedCommitMethod>(); });
  const Future<Status> write = scenario.Write(rank, {{0, 1}, {0, 2}, {2 * column, 2 * column + 2}});
  scenario.AwaitHeld();
  EXPECT_EQ(scenario.Await(write).message(), "");
  scenario.Release();
  EXPECT_EQ(scenario.Finish(), "");
}

class OneNodeIsOutOfReach : public testing::TestWithParam<std::tuple<int, bool>> {};

// The committer is among them.
TEST_P(OneNodeIsOutOfReach, AndWritesAreAtMostThreeSecondsLate) {
  const auto [node, combines] = GetParam();
  Scenario scenario(Scenario::Nodes(4));
  User& rank = scenario.AddUser("rank");
  TimeWrite(scenario, rank, scenario.whole_step);
  scenario.world.network().Cut("rank", std::next(scenario.cluster.machines.begin(), node)->host);
  rank.client->SetCombines(combines);
  EXPECT_LT(TimeWrite(scenario, rank, scenario.whole_step), 3s);
  EXPECT_LT(TimeWrite(scenario, rank, scenario.whole_step), 3s);  // Now it goes direct.
  EXPECT_LT(TimeWrite(scenario, rank, scenario.whole_step), 200ms);
  scenario.world.network().HealAll();
  EXPECT_EQ(scenario.Finish(), "");
}

INSTANTIATE_TEST_SUITE_P(Forwarding, OneNodeIsOutOfReach,
                         testing::Combine(testing::Range(0, 4), testing::Bool()));

// With such small messages, every write counts as large.
TEST(Forwarding, ALargeWriteSendsBothCopiesAndOnlyOnceTheyAreGranted) {
  Scenario scenario(Scenario::Nodes(9));
  User& rank = scenario.AddUser("rank", {.message_bytes = 64});
  rank.client->SetCombines(true);
  scenario.Hold([&](const Message& m) {
    EXPECT_FALSE(m.Calls<ForwardedStageMethod>() || m.Calls<StageMethod>());
    return m.Calls<GrantMethod>();
  });
  const Future<Status> write = scenario.Write(rank, scenario.whole_step);
  scenario.AwaitHeld();
  scenario.world.RunFor(3s);
  scenario.Release();
  EXPECT_EQ(scenario.Await(write).message(), "");
  EXPECT_EQ(scenario.Finish(), "");
}

// The write commits, another overwrites it, and only then does its writer try again.
std::string CombinedWriteLosesItsAnswer(Duration writer_paused) {
  NodeOptions options = Scenario::Nodes(3);
  options.write_window = 2s;
  Scenario scenario(options);
  User& rank = scenario.AddUser("rank", {.timeout = 60s});
  User& other = scenario.AddUser("other");
  rank.client->SetCombines(true);
  const Future<Status> write = scenario.Write(rank, scenario.one_chunk);
  scenario.AwaitRecord([](const pb::Record& record) { return record.has_change(); });
  rank.process.Pause();
  scenario.world.network().Reset("rank");
  for (const bool overwrites : {true, false}) {
    std::ignore = scenario.Await(scenario.Read(other, scenario.one_chunk));
    if (overwrites) TimeWrite(scenario, other, scenario.one_chunk);
  }
  scenario.world.RunFor(writer_paused);
  rank.process.Resume();
  std::ignore = scenario.Await(write);
  std::ignore = scenario.Await(scenario.Read(other, scenario.one_chunk));
  return scenario.Finish();
}

TEST(Combining, AWriteWhoseAnswerIsLostCommitsOnce) {
  EXPECT_EQ(CombinedWriteLosesItsAnswer(0s), "");
  EXPECT_EQ(CombinedWriteLosesItsAnswer(10s), "");
}

TEST(Combining, AWriteIsStagedWhileEarlierOnesCommitUntilTheCommitterIsBehind) {
  Scenario scenario(Scenario::Nodes(9));
  std::int64_t column = 0;
  while (scenario.Keepers(0, column).front() == &scenario.Committer()) ++column;
  const Box box{{0, 1}, {0, 2}, {2 * column, 2 * column + 2}};
  std::vector<User*> ranks(6);
  for (std::size_t i = 0; i < ranks.size(); ++i) {
    ranks[i] = &scenario.AddUser(fmt::format("rank{}", i));
    ranks[i]->client->SetCombines(true);
    TimeWrite(scenario, *ranks[i], box);
  }
  const std::int64_t before = scenario.Total("staged_bytes");
  scenario.Hold([](const Message& m) { return m.Calls<ForwardedCommitMethod>(); });
  std::vector<Future<Status>> writes;
  for (User* rank : ranks) {
    writes.push_back(scenario.Write(*rank, box));
    scenario.world.RunFor(20ms);
  }
  EXPECT_EQ(scenario.Total("staged_bytes") - before, 3 * 2 * 4 * scenario.array.cell_bytes);
  scenario.Release();
  for (const Future<Status>& write : writes) EXPECT_EQ(scenario.Await(write).message(), "");
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(Combining, AWriterGoesOnAloneIfItsNodeCannotStageInTime) {
  Scenario scenario(Scenario::Nodes(3));
  User& rank = scenario.AddUser("rank", {.timeout = 2s});
  rank.client->SetCombines(true);
  scenario.Hold([](const Message& m) { return m.Calls<ForwardedStageMethod>(); });
  const Future<Status> write = scenario.Write(rank, scenario.one_chunk);
  scenario.AwaitHeld();
  EXPECT_EQ(scenario.Await(write).message(), "");
  EXPECT_EQ(scenario.Finish(), "");
}

// The committer turns the write down for as long as no note gets through.
TEST(WriteWindow, AWriteThatWasTurnedDownUntilItExpiredStartsAgain) {
  NodeOptions options = Scenario::Nodes(3);
  options.write_window = 2s;
  Scenario scenario(options);
  User& rank = scenario.AddUser("rank");
  const Transaction publish{.edits = {edit::Publish{scenario.array.id, 0}}};
  ASSERT_TRUE(scenario.world.Run(Commit(scenario.testbed.client, publish)).ok());
  const std::vector<Machine*> keepers = scenario.Keepers();
  scenario.Hold([](const Message& m) { return m.Calls<NoteMethod>(); });
  scenario.world.After(5s, [&] { scenario.Release(); });
  scenario.cluster.Kill(*keepers[keepers[0] == &scenario.Committer() ? 1 : 0], 100ms);
  scenario.world.RunFor(500ms);
  EXPECT_GT(TimeWrite(scenario, rank, scenario.one_chunk), options.write_window);
  EXPECT_EQ(scenario.Finish(), "");
}

// A commit that claims acknowledgements, and has no receipts, comes to a node that would forward
// it.
bool ForgedCommitIsTaken() {
  Scenario scenario(Scenario::Nodes(3));
  User& rank = scenario.AddUser("rank");
  pb::Change change;
  scenario.Hold([&](const Message& m) {
    return m.Calls<CommitMethod>() && change.id_low() == 0 &&
           change.ParseFromString(m.envelope.body);
  });
  scenario.Write(rank, scenario.one_chunk);
  scenario.AwaitHeld();
  change.clear_receipts();
  change.set_id_low(change.id_low() + 1);
  Machine& first = scenario.cluster.machines.front();
  const Machine& other = &first == &scenario.Committer() ? scenario.cluster.machines.back() : first;
  const auto reply = scenario.world.Run(
      scenario.testbed.client.caller().Call<CommitMethod>(other.address, change, kNever));
  return reply->message.verdict() == pb::CommitResponse::VERDICT_COMMITTED;
}

TEST(Forwarding, ANodeVouchesOnlyForReceiptsThatItHasChecked) {
  EXPECT_FALSE(ForgedCommitIsTaken());
}

#ifdef UPWELL_SABOTAGE
TEST(Sabotage, Forwarding) {
  const absl::Cleanup repair = [] { active_sabotage.clear(); };
  active_sabotage = "combine-without-ids";
  EXPECT_NE(CombinedWriteLosesItsAnswer(0s), "");
  active_sabotage = "forget-combined-try";
  EXPECT_NE(CombinedWriteLosesItsAnswer(10s), "");
  active_sabotage = "overlook-forgotten-verdicts";
  EXPECT_NE(CombinedWriteLosesItsAnswer(10s), "");
  active_sabotage = "vouch-unchecked";
  EXPECT_TRUE(ForgedCommitIsTaken());
}
#endif

TEST(Collective, CommitsOnceThoughTheCommitterDiesWhileARankIsLate) {
  Scenario scenario(Scenario::Nodes(5));
  User& ranks = scenario.AddUser("ranks");
  const std::vector<Target> targets{{&scenario.array, scenario.whole_step},
                                    {&scenario.array, scenario.one_chunk}};
  const Future<Status> write = Scenario::Start(
      ranks, scenario.testbed.witness.Write(*ranks.client, targets, {},
                                            InParts{.pause = 1s, .collective = true}));
  scenario.world.RunFor(500ms);
  scenario.cluster.Kill(scenario.Committer(), 3s);
  EXPECT_EQ(scenario.Await(write).message(), "");
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(Collective, CombinedPartsThatExpireWhileARankIsLateAreSentAgain) {
  NodeOptions options = Scenario::Nodes(3);
  options.write_window = 2s;
  Scenario scenario(options);
  User& ranks = scenario.AddUser("ranks");
  ranks.client->SetCombines(true);
  const std::vector<Target> targets{{&scenario.array, scenario.whole_step},
                                    {&scenario.array, scenario.one_chunk}};
  const Future<Status> write = Scenario::Start(
      ranks, scenario.testbed.witness.Write(*ranks.client, targets, {},
                                            InParts{.pause = 4s, .collective = true}));
  EXPECT_EQ(scenario.Await(write).message(), "");
  EXPECT_EQ(scenario.Finish(), "");
}

}  // namespace
}  // namespace upwell::sim
