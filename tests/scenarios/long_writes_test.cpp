// Writes that take many write windows, but keep getting on.
#include <gtest/gtest.h>

#include <set>

#include "client/write/write.h"
#include "log/state/encoding.h"
#include "scenarios/scenario.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

class LongWrite : public testing::Test {
 protected:
  static constexpr Duration kWindow = 6s;

  static NodeOptions Options(std::uint64_t most_records) {
    NodeOptions options = Scenario::Nodes(4);
    options.write_window = kWindow;
    options.limits.records_since_horizon = most_records;
    return options;
  }

  // The 80 messages of the slow machine's step get through one at a time, in 40 s.
  explicit LongWrite(std::uint64_t most_records = NodeLimits().records_since_horizon)
      : scenario(Options(most_records)) {
    scenario.Hold([this](const Message& m) {
      pb::StageRequest request;
      if (!m.Calls<StageMethod>() || !request.ParseFromString(m.envelope.body)) return false;
      ids[m.from].insert(request.has_whole() ? IdOf(request.whole()) : IdOf(request));
      return m.from == "slow" && !std::exchange(may_pass_, false);
    });
    trickling_.Spawn(Trickle());
  }

  Future<Status> WriteAsRank(User& user, int rank, std::optional<Box> box) {
    const auto write = [](Client& client, std::uint64_t array, int own,
                          std::optional<Box> part_box) -> Task<Status> {
      const std::vector cells(part_box ? part_box->cell_count() * kValueBytes : 0, std::byte{7});
      Transaction part{.share = RankPart{.key = "key", .rank = own, .ranks = 3}};
      if (part_box) part.writes = {{array, *part_box, cells}};
      co_return (co_await Commit(client, part)).status();
    };
    return Scenario::Start(user, write(*user.client, scenario.array.id, rank, box));
  }

  Future<Status> WriteSlowly(std::optional<InParts> parts = {}) {
    const std::vector<Target> targets{{&scenario.array, scenario.whole_step}};
    return Scenario::Start(slow, scenario.testbed.witness.Write(*slow.client, targets, {}, parts));
  }

  void KillCommitters(int count) {
    for (int i = 0; i < count; ++i) {
      scenario.world.RunFor(7s);
      scenario.cluster.Kill(scenario.Committer(), 100ms);
    }
  }

  std::uint64_t Position() {
    std::ignore = scenario.world.Run(scenario.testbed.client.RefreshMap());
    return Raw(scenario.testbed.client.position());
  }

  bool ExpiresWithin(Duration limit, std::uint64_t began) {
    return scenario.LogsWithin(limit, [&](const pb::Record& r) { return r.horizon() > began; });
  }

  std::map<std::string, std::set<WriteId>> ids;  // Under which each machine has sent cells.
  Scenario scenario;
  User& slow = scenario.AddUser("slow", {.timeout = 20s, .message_bytes = 1});
  const Box other_chunk{{1, 2}, {0, 2}, {0, 2}};

 private:
  Task<> Trickle() {
    for (;; co_await Sleep(500ms)) {
      may_pass_ = true;
      scenario.world.network().Reconsider();
    }
  }

  bool may_pass_ = false;
  Scope trickling_;
};

class LongWriteAndFailovers : public LongWrite, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, LongWriteAndFailovers, testing::Values(0, 5));

TEST_P(LongWriteAndFailovers, APlainOneKeepsItsCells) {
  const Future<Status> write = WriteSlowly();
  KillCommitters(GetParam());
  EXPECT_EQ(scenario.Await(write).message(), "");
  EXPECT_EQ(ids["slow"].size(), 1);
  EXPECT_EQ(scenario.Finish(), "");
}

TEST_P(LongWriteAndFailovers, APreparedOneGivesAFreshTicket) {
  const Future<Status> write = WriteSlowly(InParts{.pause = kWindow / 2});
  KillCommitters(GetParam());
  EXPECT_EQ(scenario.Await(write).message(), "");
  EXPECT_EQ(scenario.Finish(), "");
}

// The others wait for longer than their timeout.
TEST_P(LongWriteAndFailovers, RanksKeepTheirCellsWhileASlowOneGetsOn) {
  User& quick = scenario.AddUser("quick", {.timeout = 20s});
  User& empty = scenario.AddUser("empty", {.timeout = 20s});
  quick.client->SetCombines(true);
  const std::array writes{WriteAsRank(quick, 0, other_chunk), WriteAsRank(empty, 1, {}),
                          WriteAsRank(slow, 2, scenario.whole_step)};
  KillCommitters(GetParam());
  for (const Future<Status>& write : writes) EXPECT_EQ(scenario.Await(write).message(), "");
  EXPECT_EQ(ids["quick"].size(), 1);
  EXPECT_EQ(ids["slow"].size(), 1);
}

TEST_F(LongWrite, RanksDoNotWaitForOneThatIsStuck) {
  User& patient = scenario.AddUser("patient", {.timeout = 1h});
  User& quick = scenario.AddUser("quick", {.timeout = 10s});
  scenario.Hold([](const Message& m) { return m.from == "patient" && m.Calls<StageMethod>(); });
  const Duration began = scenario.world.now();
  WriteAsRank(patient, 0, scenario.one_chunk);
  WriteAsRank(scenario.AddUser("empty", {.timeout = 1h}), 1, {});
  EXPECT_EQ(scenario.Await(WriteAsRank(quick, 2, other_chunk)).code(), Code::kUnavailable);
  EXPECT_LT(scenario.world.now() - began, 20s);
}

TEST_F(LongWrite, ARankWhosePartWasGivenUpForItsRoomSendsItAgain) {
  User& first = scenario.AddUser("first");
  const Future<Status> early = WriteAsRank(first, 0, scenario.one_chunk);
  scenario.world.RunFor(1s);
  pb::Change giving_up;
  SetId(*ids["first"].begin(), &giving_up);
  giving_up.set_give_up(true);
  const std::string committer = scenario.Committer().address;
  Caller& caller = scenario.testbed.client.caller();
  ASSERT_TRUE(scenario.world.Run(caller.Call<CommitMethod>(committer, giving_up, kNever)).ok());
  const std::array writes{early, WriteAsRank(scenario.AddUser("second"), 1, {}),
                          WriteAsRank(scenario.AddUser("third"), 2, other_chunk)};
  for (const Future<Status>& write : writes) EXPECT_EQ(scenario.Await(write).message(), "");
  EXPECT_EQ(ids["first"].size(), 2);
}

TEST_F(LongWrite, ExpiresAWindowAfterItsWriterDiesAndHoldsNothingOlder) {
  scenario.world.RunFor(kWindow);
  const std::uint64_t before = Position();
  scenario.world.RunFor(3s);
  WriteSlowly();
  EXPECT_TRUE(ExpiresWithin(kWindow, before));
  const std::uint64_t since = Position();
  EXPECT_FALSE(ExpiresWithin(3 * kWindow, since));
  slow.process.Kill();
  EXPECT_TRUE(ExpiresWithin(kWindow + 2s, since));
}

class LongWriteInAFlood : public LongWrite {
 protected:
  LongWriteInAFlood() : LongWrite(/*most_records=*/20) {}
};

TEST_F(LongWriteInAFlood, DoesNotMakeTheNodesRememberMoreThanTheirLimit) {
  WriteSlowly();
  scenario.world.RunFor(2s);
  EXPECT_TRUE(ExpiresWithin(25s, Position()));
}

TEST_F(LongWrite, FreshTicketsCommitThoughTheirCommitterLastHeardOfTheLogLongAgo) {
  User& worker = scenario.AddUser("worker");
  User& idle = scenario.AddUser("idle");
  scenario.world.RunFor(3 * kWindow);
  Transaction whole;
  const auto prepare = [&]() -> Task<Status> {
    const std::vector cells(other_chunk.cell_count() * kValueBytes, std::byte{7});
    const Transaction part{.writes = {{scenario.array.id, other_chunk, cells}}};
    UPWELL_CO_LET(ticket, co_await Prepare(*worker.client, part));
    whole.tickets = {ticket};
    co_return Status();
  };
  ASSERT_TRUE(scenario.Await(Scenario::Start(worker, prepare())).ok());
  const auto use = [&]() -> Task<Status> {
    idle.client->NotePosition(idle.client->position());
    co_return (co_await Commit(*idle.client, whole)).status();
  };
  EXPECT_EQ(scenario.Await(Scenario::Start(idle, use())).message(), "");
}

TEST_F(LongWrite, APositionIsAsOldAsItsQuestion) {
  User& idle = scenario.AddUser("idle");
  scenario.Hold([](const Message& m) { return m.to == "idle" && m.Answers(); });
  Version recent{};
  const auto ask = [&]() -> Task<Status> {
    const Status refreshed = co_await idle.client->RefreshMap();
    recent = co_await idle.client->RecentPosition();
    co_return refreshed;
  };
  const Future<Status> asked = Scenario::Start(idle, ask());
  scenario.AwaitHeld();
  idle.process.Pause();
  scenario.Release();
  scenario.world.RunFor(3 * kWindow);
  const std::uint64_t position = Position();
  idle.process.Resume();
  EXPECT_EQ(scenario.Await(asked).message(), "");
  EXPECT_GE(Raw(recent), position);
}

}  // namespace
}  // namespace upwell::sim
