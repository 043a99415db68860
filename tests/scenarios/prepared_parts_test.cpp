// What may happen between a part's staging and its commit.
#include <gtest/gtest.h>

#include "client/write/tickets.h"
#include "log/state/prepared.h"
#include "scenarios/scenario.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

// Two parts that overlap, whose commit waits for `meanwhile`.
Status CommitAfter(Scenario& scenario, const std::function<void()>& meanwhile) {
  User& writer = scenario.AddUser("writer");
  scenario.Hold([](const Message& m) { return m.Calls<CommitMethod>(); });
  const std::vector<Target> targets{{&scenario.array, scenario.whole_step},
                                    {&scenario.array, scenario.one_chunk}};
  const Future<Status> write = Scenario::Start(
      writer, scenario.testbed.witness.Write(*writer.client, targets, {}, InParts{}));
  scenario.AwaitHeld();
  meanwhile();
  scenario.Release();
  return scenario.Await(write);
}

Status CommitAfterDraining(std::size_t keepers) {
  NodeOptions options = Scenario::Nodes(5);
  options.write_window = 60s;
  Scenario scenario(options);
  Status status = CommitAfter(scenario, [&] {
    const std::vector<Machine*> machines = scenario.Keepers();
    for (Machine* keeper : std::span(machines).first(keepers)) {
      scenario.world.Run(scenario.testbed.Drain(*keeper));
    }
    scenario.AwaitWhole();
  });
  EXPECT_EQ(scenario.Finish(), "");
  return status;
}

TEST(PreparedParts, AreCopiedToAMemberThatCameLater) {
  const Status status = CommitAfterDraining(1);
  EXPECT_TRUE(status.ok()) << status.message();
}

TEST(PreparedParts, DoNotCommitOnceBothOfTheirNodesAreGone) {
  const Status status = CommitAfterDraining(2);
  EXPECT_NE(status.message().find("a ticket is stale"), std::string::npos) << status.message();
}

TEST(PreparedParts, AreRefusedOnceTheHorizonHasPassedThem) {
  for (const Duration pause : {3s, 5s, 8s}) {
    NodeOptions options = Scenario::Nodes(3);
    options.write_window = 2s;
    Scenario scenario(options);
    User& writer = scenario.AddUser("writer");
    const Status status = scenario.Await(Scenario::Start(
        writer,
        scenario.testbed.witness.Write(*writer.client, {{&scenario.array, scenario.whole_step}}, {},
                                       InParts{.pause = pause})));
    EXPECT_EQ(status.code(), Code::kTimedOut) << Seconds(pause) << " s: " << status.message();
    EXPECT_EQ(scenario.Finish(), "");
  }
}

TEST(PreparedParts, TheirHoldDoesNotKeepALateCommitAlive) {
  using Way = std::optional<InParts>;
  for (const Way& way : {Way(), Way(InParts{}), Way(InParts{.collective = true})}) {
    NodeOptions options = Scenario::Nodes(3);
    options.write_window = 2s;
    Scenario scenario(options);
    User& holder = scenario.AddUser("holder");
    User& writer = scenario.AddUser("writer", {.timeout = 1s});
    const auto hold = [&]() -> Task<Status> {
      for (const MonotonicTime began = Now(); Now() < began + 20s;) {
        UPWELL_CO_LET(again, co_await HoldParts(*holder.client, Now() - began));
        co_await Sleep(again);
      }
      co_return Status();
    };
    const Future<Status> held = Scenario::Start(holder, hold());
    scenario.world.RunFor(1s);
    scenario.Hold([](const Message& m) { return m.Calls<CommitMethod>(); });
    const std::vector<Target> targets{{&scenario.array, scenario.whole_step}};
    const Future<Status> write =
        Scenario::Start(writer, scenario.testbed.witness.Write(*writer.client, targets, {}, way));
    EXPECT_EQ(scenario.Await(write).code(), Code::kOutcomeUnknown);
    scenario.world.RunFor(3 * options.write_window);
    scenario.Release();
    EXPECT_FALSE(
        scenario.LogsWithin(2s, [](const pb::Record& r) { return WritesCells(r.change()); }));
    EXPECT_TRUE(scenario.Await(held).ok());
    EXPECT_EQ(scenario.Finish(), "");
  }
}

// It commits, but the log has forgotten that by the time its writer can ask again.
TEST(PreparedParts, ACommitWhoseAnswerIsLostUntilItExpiresIsNeverCalledAFailure) {
  for (const bool collective : {false, true}) {
    for (Duration silence = 1s; silence < 7s; silence += 250ms) {
      SCOPED_TRACE(fmt::format("{} {}", collective, Seconds(silence)));
      NodeOptions options = Scenario::Nodes(3);
      options.write_window = 2s;
      Scenario scenario(options);
      SimNetwork& network = scenario.world.network();
      User& user = scenario.AddUser("user");
      const std::vector<Target> targets{{&scenario.array, scenario.whole_step},
                                        {&scenario.array, scenario.one_chunk}};
      const Future<Status> write =
          Scenario::Start(user, scenario.testbed.witness.Write(*user.client, targets, {},
                                                               InParts{.collective = collective}));
      scenario.AwaitRecord([](const pb::Record& r) { return !r.change().prepared_ids().empty(); });
      for (const Machine& node : scenario.cluster.machines) {
        network.Cut(node.host, "user");
        network.Cut("user", node.host);
      }
      network.Reset("user");
      scenario.world.RunFor(silence);
      network.HealAll();
      const Code code = scenario.Await(write).code();
      EXPECT_TRUE(code == Code::kOk || code == Code::kOutcomeUnknown) << CodeName(code);
      if (silence < options.write_window / 2 + 500ms) EXPECT_EQ(code, Code::kOk);
      if (silence > 2 * options.write_window) EXPECT_EQ(code, Code::kOutcomeUnknown);
      EXPECT_EQ(scenario.Finish(), "");
    }
  }
}

}  // namespace
}  // namespace upwell::sim
