// What a client keeps alive while it cannot reach the committer, or the committer changes.
#include <gtest/gtest.h>

#include "client/catalog/snapshots.h"
#include "client/write/tickets.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

// Others read all the while, so that one client's complaints do not depose the committer.
void CutOffFromCommitter(Scenario& scenario, const std::string& host) {
  for (int reader = 0; reader < 8; ++reader)
    scenario.KeepReading(scenario.AddUser(fmt::format("reader{}", reader)), scenario.whole_step,
                         2s);
  scenario.world.network().Cut(host, scenario.Committer().host);
}

TEST(AwayFromCommitter, ASnapshotIsStillRenewed) {
  Scenario scenario(Scenario::Nodes(3));
  User& user = scenario.AddUser("user");
  const auto take = [&]() -> Task<Status> {
    UPWELL_CO_LET(snapshot, co_await TakeSnapshot(*user.client, ArrayId{}, "", "", nullptr));
    user.client->view().Hold(snapshot.name);
    user.client->Spawn(RenewSnapshots(*user.client));
    co_return Status();
  };
  ASSERT_TRUE(scenario.Await(Scenario::Start(user, take())).ok());
  CutOffFromCommitter(scenario, "user");
  EXPECT_FALSE(scenario.LogsWithin(80s, [](const pb::Record& record) {
    return std::ranges::any_of(record.change().edits(), &pb::Edit::has_release_snapshot);
  }));
}

TEST(AwayFromCommitter, PartsAreStillHeld) {
  NodeOptions options = Scenario::Nodes(3);
  options.write_window = 6s;
  Scenario scenario(options);
  User& holder = scenario.AddUser("holder");
  User& writer = scenario.AddUser("writer");
  CutOffFromCommitter(scenario, "holder");
  const auto hold = [&]() -> Task<Status> {
    for (const MonotonicTime began = Now(); Now() < began + 20s;) {
      UPWELL_CO_LET(again, co_await HoldParts(*holder.client, Now() - began));
      co_await Sleep(again);
    }
    co_return Status();
  };
  const Future<Status> held = Scenario::Start(holder, hold());
  const Status status = scenario.Await(Scenario::Start(
      writer,
      scenario.testbed.witness.Write(*writer.client, {{&scenario.array, scenario.whole_step}}, {},
                                     InParts{.pause = 15s})));
  EXPECT_TRUE(status.ok()) << status.message();
  EXPECT_TRUE(scenario.Await(held).ok());
}

TEST(AwayFromCommitter, ARankWaitsPastTheWindowThoughItsCallWasLost) {
  NodeOptions options = Scenario::Nodes(3);
  options.write_window = 4s;
  Scenario scenario(options);
  const auto hand_over = [](Client& client, int rank) -> Task<Status> {
    Transaction transaction;
    transaction.share = RankPart{.key = "key", .rank = rank, .ranks = 2};
    co_return (co_await Commit(client, transaction)).status();
  };
  User& first = scenario.AddUser("first");
  User& second = scenario.AddUser("second");
  const Future<Status> early = Scenario::Start(first, hand_over(*first.client, 0));
  scenario.world.RunFor(1s);
  scenario.world.network().Reset("first");
  scenario.world.RunFor(12s);
  const Status late = scenario.Await(Scenario::Start(second, hand_over(*second.client, 1)));
  EXPECT_TRUE(late.ok()) << late.message();
  EXPECT_TRUE(scenario.Await(early).ok());
}

TEST(AwayFromCommitter, ARankThatHasTimedOutDoesNotWaitAsLongToGiveUp) {
  Scenario scenario(Scenario::Nodes(3));
  User& user = scenario.AddUser("user");
  ASSERT_TRUE(scenario.Await(scenario.Write(user, scenario.one_chunk)).ok());
  for (const Machine& node : scenario.cluster.machines)
    scenario.world.network().Cut("user", node.host);
  const auto give_up = [&]() -> Task<Status> {
    const MonotonicTime began = Now();
    Transaction transaction;
    transaction.share = RankPart{.key = "key", .abandoned = true, .timed_out = true};
    const auto outcome = co_await Commit(*user.client, transaction);
    EXPECT_LT(Now() - began, 1s);
    co_return outcome.status();
  };
  EXPECT_EQ(scenario.Await(Scenario::Start(user, give_up())).code(), Code::kUnavailable);
}

}  // namespace
}  // namespace upwell::sim
