// Notaries that are slow, silent, dead or restarted. CMakeLists.txt names the deliberate
// bugs that the stories must catch.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "client/catalog/layouts.h"
#include "client/cluster/metadata.h"
#include "client/read/layout_read.h"
#include "scenarios/court.h"

namespace upwell::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

class Notaries : public testing::TestWithParam<int>, protected Court {
 protected:
  Notaries() : Court(Scenario::Nodes(7 + GetParam()), "", 1, /*sits=*/true, GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(, Notaries, EachPanel());

TEST_P(Notaries, WithDatagramsBlockedReadsTakeBarriersAndStatusSaysSo) {
  scenario.KeepNoHistory();
  LongestRead(scenario.whole_step, 50ms);
  world.datagrams().loss_chance = 1;
  EXPECT_LT(LongestRead(scenario.whole_step, 100ms), 25ms);
  for (int second = 0; second < 8; ++second) {
    Fetch(chunk);
    EXPECT_LT(Write(chunk), 20ms);
    EXPECT_EQ(scenario.Await(StartNext()).message(), "");
    EXPECT_LT(LongestRead(chunk, 1s), 8ms) << "it waited for the notaries again";
  }
  EXPECT_THAT(InStatus(&NodeStatus::advice), Contains(HasSubstr("UDP")));

  world.datagrams().loss_chance = 0;
  LongestRead(scenario.whole_step, 1500ms);
  const std::int64_t barriers = scenario.Total("barrier_reads");
  LongestRead(scenario.whole_step, 50ms);
  EXPECT_EQ(scenario.Total("barrier_reads"), barriers);
  EXPECT_THAT(InStatus(&NodeStatus::advice), IsEmpty());
  Fetch(chunk);
  EXPECT_TRUE(IsThere());
  EXPECT_EQ(Finish(), "");
}

TEST_P(Notaries, LostDatagramsFailNoRead) {
  for (const double loss : {0.05, 0.3, 0.6, 0.9}) {
    world.datagrams().loss_chance = loss;
    for (int i = 0; i < 50; ++i) {
      Fetch(scenario.whole_step);
      if (i % 2 == 0) Write(chunk);
      EXPECT_EQ(scenario.Await(StartNext()).message(), "");
      EXPECT_LT(TimeRead(scenario.whole_step), 100ms) << loss;
    }
  }
  EXPECT_EQ(Finish(), "");
}

TEST_P(Notaries, OneThatIsSlowHoldsUpNeitherReadsNorOverwrites) {
  const Box box = ChunkAwayFrom({others[0]});
  LongestRead(box, 50ms);
  world.network().host_links[others[0]->host].latency = 50ms;
  for (int i = 0; i < 10; ++i) {
    EXPECT_LT(LongestRead(box, 50ms), 10ms);
    EXPECT_LT(Write(box), 50ms);  // Half of a round trip to it.
  }
  world.network().host_links.clear();
  EXPECT_EQ(Finish(), "");
}

TEST_P(Notaries, ThoseThatDieOneByOneAreReplaced) {
  for (Machine* victim : {others[0], others[1], committer}) {
    const Box box = ChunkAwayFrom({victim});
    Fetch(box);
    scenario.cluster.PowerOff(*victim, 1h);
    world.RunFor(4s);
    EXPECT_EQ(scenario.Notaries().size(), seats());
    EXPECT_LT(Write(box), 1s);
    EXPECT_EQ(scenario.Await(StartNext()).message(), "");
    Open(ReadAhead::Kind::kDeclared);  // One whose cells have changed takes a rest.
    Fetch(box);
    ASSERT_TRUE(IsThere());
  }
  EXPECT_EQ(Finish(), "");
}

TEST_P(Notaries, TwoThatDieTogetherNeedNoOperator) {
  const Box box = ChunkAwayFrom(others);
  world.Run(scenario.testbed.Flush());
  for (Machine* notary : others) scenario.cluster.PowerOff(*notary, 1h);
  EXPECT_LT(Write(box), 3s);
  world.RunFor(4s);
  EXPECT_EQ(scenario.Notaries().size(), seats());
  EXPECT_EQ(Finish(), "");
}

TEST_P(Notaries, TwoWhoseClocksStoodStillMisleadNobodyThoughTakenForDead) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  const std::vector<Process*> paused{&reader->process, others[0]->process, others[1]->process};
  for (Process* each : paused) each->Freeze();
  Maroon(others);
  Silence(committer);
  world.RunFor(6s);
  for (const Machine* notary : others) EXPECT_EQ(DeclareDead(notary).message(), "");
  Write(box);
  for (Process* each : paused) each->Resume();
  EXPECT_FALSE(IsThere());
}

TEST_P(Notaries, OneThatNobodyHearsLosesItsSeat) {
  world.datagrams().detain = [this](const Process& from, const Process& /*to*/) {
    const bool lost = std::ranges::count(WithSpares({others[0]}), from.host(), &Machine::host) > 0;
    return lost ? Duration::max() : Duration{};
  };
  LongestRead(scenario.whole_step, 5s);
  EXPECT_THAT(scenario.Notaries(),
              testing::AllOf(testing::SizeIs(seats()), testing::Not(Contains(others[0]))));
  Fetch(chunk);
  EXPECT_TRUE(IsThere());
  EXPECT_EQ(Finish(), "");
}

// This is a known issue, so one check is expected to fail.
TEST_P(Notaries, OneThatOnlyClientsDoNotHearLosesItsSeat) {
  Silence(others[0]);
  EXPECT_LT(LongestRead(chunk, 10s), 25ms);
  Fetch(chunk);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(IsThere()), "IsThere");
  EXPECT_EQ(Finish(), "");
}

TEST_P(Notaries, ARebootOfAllNeedsNoOperator) {
  Fetch(chunk);
  for (Machine& machine : scenario.cluster.machines) scenario.cluster.Reboot(machine, 10ms);
  EXPECT_LT(Write(chunk), 9s);
  EXPECT_EQ(ReadAndFinish(), "");
}

TEST_P(Notaries, NorDoesOneFromWhichOneOfThemDoesNotReturn) {
  const Box box = ChunkAwayFrom(others);
  world.Run(scenario.testbed.Flush());
  for (Machine& machine : scenario.cluster.machines)
    scenario.cluster.Reboot(machine, &machine == others[0] ? Duration(1h) : 10ms);
  EXPECT_LT(Write(box), 15s);
  EXPECT_EQ(Finish(), "");
}

TEST_P(Notaries, NorDoesOneAfterWhichTwoOfThemSoonDie) {
  const Box box = ChunkAwayFrom(others);
  world.Run(scenario.testbed.Flush());
  for (Machine& machine : scenario.cluster.machines) scenario.cluster.Reboot(machine, 10ms);
  world.RunFor(4s);
  for (Machine* notary : others) scenario.cluster.PowerOff(*notary, 1h);
  EXPECT_LT(Write(box), 9s);
  EXPECT_EQ(Finish(), "");
}

TEST_P(Notaries, TwoThatStopInGoodOrderLeaveNothingToWaitFor) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  for (Machine* notary : others) {
    notary->dead = true;
    notary->stop.Set(true);
  }
  ASSERT_TRUE(world.RunUntil([&] { return std::ranges::none_of(others, &Machine::running); }, 60s));
  EXPECT_LT(Write(box), 100ms);
  for (Machine* notary : others) notary->dead = false;
  EXPECT_EQ(ReadAndFinish(), "");
}

TEST_P(Notaries, OneThatMissedTheNoteMisleadsNobody) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  Maroon({others[0]});
  world.datagrams().detain = [this](const Process& from, const Process& to) {
    return to.host() == "reader" && &from != others[0]->process ? 2ms : 0ms;
  };
  Write(box);
  EXPECT_FALSE(IsThere());
}

TEST_P(Notaries, AnswersToAnEarlierQuestionDoNotCount) {
  Fetch(chunk);
  Fetch(chunk);
  const Duration late_at = world.now() + 50ms;
  std::size_t answers = 0;
  world.datagrams().detain = [&](const Process& /*from*/, const Process& to) {
    return to.host() == "reader" && ++answers <= seats() ? late_at - world.now() : Duration{};
  };
  EXPECT_TRUE(IsThere());
  Write(chunk);
  world.RunFor(late_at - 2ms - world.now());
  world.datagrams().detain = nullptr;
  world.datagrams().loss_chance = 1;
  EXPECT_FALSE(IsThere());
}

TEST_P(Notaries, AWriteOutdatesOnlyTheChunksInLineWithIt) {
  Fetch({{0, 1}, {0, 10}, {2, 4}});
  Write({{0, 2}, {0, 10}, {4, 16}});
  EXPECT_TRUE(IsThere());
  Fetch({{0, 1}, {0, 10}, {2, 4}});
  Write({{0, 1}, {9, 10}, {0, 3}});
  EXPECT_EQ(ReadAndFinish(), "");
}

// Rows stand for an ensemble's members, and columns for its fields.
// Gives whether a field that was fetched before its last member wrote is there once that has.
bool WaitsForMemberThatLags(Court& court) {
  Scenario& scenario = court.scenario;
  court.Edit(edit::Resize{scenario.array.id, {3, 10, 16}});
  scenario.array.NoteLength(3, scenario.testbed.witness.Tick());
  court.Write({{2, 3}, {0, 8}, {0, 16}});
  court.Edit(edit::Publish{scenario.array.id, 2});  // Settles it, as a member's next step would.
  court.TimeRead({{2, 3}, {0, 1}, {0, 1}});         // The reader learns of the step.
  court.Fetch({{2, 3}, {0, 10}, {0, 2}});
  for (std::int64_t x = 0; x < 16; x += 2) {
    court.world.RunFor(10ms);
    court.Write({{2, 3}, {8, 10}, {x, x + 2}});
  }
  return court.IsThere();
}

// A known gap: an owner that has restarted knows of no writer until it has seen one step written.
// The reader must then ask for that step when it wants it.
TEST(LaggingMember, IsWaitedForUnlessItsChunksOwnerHasJustRestarted) {
  std::set<bool> cases;
  for (std::uint64_t seed = 1; seed <= 36; ++seed) {
    Court court(Scenario::Nodes(7), "", seed, /*sits=*/true, seed <= 24 ? 0 : 2);
    const bool restarted = court.scenario.Keepers(4, 0).front()->runs > 1;
    EXPECT_EQ(WaitsForMemberThatLags(court), !restarted) << "seed " << seed;
    EXPECT_EQ(court.Finish(), "");
    cases.insert(restarted);
  }
  EXPECT_TRUE(cases.contains(false));
}

TEST_P(Notaries, HeldCellsAreAsOldAsTheirOldestPart) {
  const Box box = ChunkOf(others[0]);
  Fetch(scenario.whole_step);
  EXPECT_TRUE(IsThere());
  Lag({others[0]});
  Write(box);
  world.RunFor(10ms);
  Fetch(scenario.whole_step);
  EXPECT_EQ(ReadAndFinish(), "");
}

TEST_P(Notaries, HeldCellsAreAsOldAsTheirOldestPartWheneverItsNodeBeginsToLag) {
  for (int round = 0; round < 12; ++round) {
    Machine* lagging = others[round % 2];
    const Box box = ChunkOf(lagging);
    Open(ReadAhead::Kind::kDeclared);
    Fetch(scenario.whole_step);
    EXPECT_EQ(scenario.Await(StartNext()).message(), "");
    Lag({lagging});
    Write(box);
    world.RunFor(10ms);
    Fetch(scenario.whole_step);
    EXPECT_EQ(scenario.Await(StartNext()).message(), "");
    scenario.Release();
    world.network().HealAll();
    world.RunFor(5s + round * 37ms);
  }
  EXPECT_EQ(Finish(), "");
}

// The node that lags is right about its own step, but its version is older than the other's write.
TEST_P(Notaries, AReadOfSeveralStepsIsNotTakenBackToTheVersionOfANodeThatLags) {
  ArraySpec spec = Scenario::Tiles();
  spec.name = "by-time";
  spec.shape = {7, 2, 2};
  spec.partition = {"time"};
  Witness& witness = scenario.testbed.witness;
  ArrayModel& array = witness.AddArray(spec, kValueBytes, 7);
  const Handle handle = *world.Run(witness.Open(admin, array));
  ASSERT_TRUE(world.Run(witness.Write(admin, {{&array, array.Slab(0, 7)}})).ok());
  for (std::int64_t step = 0; step < 7; ++step) {
    Lag({others[0]});
    ASSERT_TRUE(world.Run(witness.Write(admin, {{&array, array.Slab(step, step + 1)}})).ok());
    EXPECT_EQ(world.Run(witness.Read(admin, handle, {array.Slab(0, 7)})).message(), "");
    scenario.Release();
    world.network().HealAll();
    world.RunFor(5s);
  }
  EXPECT_EQ(Finish(), "");
}

TEST_P(Notaries, TheyDoNotSpeakForAStepThatIsBeingWritten) {
  Edit(edit::Resize{scenario.array.id, {3, 10, 16}});
  scenario.array.NoteLength(3, scenario.testbed.witness.Tick());
  const Box box{{2, 3}, {0, 1}, {0, 1}};
  TimeRead(box);
  const std::int64_t notes = scenario.Total("notes");
  // Its chunk is unwritten at first, which alone may make the guess wait.
  for (int round = 0; round < 2; ++round) {
    Open(ReadAhead::Kind::kDeclared);
    Fetch(box);
    Write(box);
    EXPECT_FALSE(IsThere());
  }
  EXPECT_EQ(scenario.Total("notes"), notes);
}

TEST_P(Notaries, AMemberThatLagsTakesABarrierForAStepThatIsBeingWritten) {
  Edit(edit::Resize{scenario.array.id, {3, 10, 16}});
  scenario.array.NoteLength(3, scenario.testbed.witness.Tick());
  Box box = ChunkAwayFrom({committer});
  box[0] = {2, 3};
  Write(box);
  TimeRead(box);
  const std::string owner = scenario.Keepers(box[1].start / 2, box[2].start / 2).front()->host;
  world.network().Cut(owner, SimLogStore::kHost);
  const Future<Status> write = scenario.Write(writer, box);
  scenario.AwaitRecord(&pb::Record::has_change);
  scenario.Hold([&](const Message& m) { return m.from == committer->host && m.to == owner; });
  const Future<Status> read = scenario.Read(*reader, box);
  world.RunFor(10ms);
  EXPECT_FALSE(read.ready());
  scenario.Release();
  EXPECT_EQ(scenario.Await(read).message() + scenario.Await(write).message(), "");
  Write(scenario.array.Slab(2, 3));
  EXPECT_EQ(Finish(), "");
}

TEST_P(Notaries, ARestartOfAllForgetsNoOverwrite) {
  Fetch(chunk);
  reader->process.Freeze();
  Write(chunk);
  RestartAll();
  scenario.AwaitWhole();
  world.RunFor(1s);
  reader->process.Resume();
  EXPECT_EQ(scenario.Await(StartNext()).message(), "");
  EXPECT_LT(Write(chunk), 100ms);
  Open(ReadAhead::Kind::kDeclared);
  Fetch(chunk);
  EXPECT_TRUE(IsThere());
  EXPECT_EQ(Finish(), "");
}

// No new panel can be seated meanwhile.
TEST_P(Notaries, OneThatHasRestartedDoesNotAnswerForItsPast) {
  Fetch(chunk);
  reader->process.Freeze();
  Write(chunk);
  scenario.Hold(IsNote);
  RestartAll();
  world.RunFor(3s);
  reader->process.Resume();
  EXPECT_FALSE(IsThere());
}

// The new one has no marks at all until its nodes have passed another barrier.
TEST_P(Notaries, ANewPanelDoesNotSpeakForCellsFromBeforeIt) {
  Fetch(chunk);
  const std::shared_ptr<ReadAhead> old = ahead;
  reader->process.Freeze();
  Write(chunk);
  scenario.Hold(IsNote);
  RestartAll();
  world.RunFor(500ms);
  reader->process.Resume();
  TimeRead(chunk);
  scenario.Release();
  scenario.AwaitRecord(&pb::Record::has_panel);
  scenario.cluster.log.conditions.away = true;
  world.After(100ms, [this] { scenario.cluster.log.conditions.away = false; });
  world.RunFor(10ms);
  Open(ReadAhead::Kind::kDeclared);
  Fetch(chunk);
  EXPECT_TRUE(IsThere());
  ahead = old;
  EXPECT_EQ(ReadAndFinish(), "");
}

TEST_P(Notaries, ANoteWhoseBatchNeverLandsCostsBarriersOnlyUntilTheNextRecord) {
  const Box box = ChunkAwayFrom({committer});
  world.network().Cut(committer->host, SimLogStore::kHost);
  scenario.Write(writer, box);
  world.RunFor(20ms);
  writer.process.Kill();
  scenario.cluster.Kill(*committer, 10s);
  world.network().HealAll();
  TimeRead(box);
  world.RunFor(2s);
  const std::int64_t barriers = scenario.Total("barrier_reads");
  TimeRead(box);
  EXPECT_EQ(scenario.Total("barrier_reads"), barriers);
  EXPECT_EQ(Finish(), "");
}

TEST_P(Notaries, AWindowThatMovesTakesOnlyTheStepsThatItDrops) {
  const std::uint64_t array = scenario.array.id;
  Box box = ChunkOf(others[0]);
  Edit(edit::Publish{array, 0, 2});
  Edit(edit::Retain{array, 2});
  Edit(edit::Resize{array, {3, 10, 16}});
  Lag({others[0]});
  for (const std::int64_t step : {1, 0}) {
    box[0] = {step, step + 1};
    Fetch(box);
  }
  Edit(edit::Publish{array, 2});
  EXPECT_TRUE(IsThere());
  EXPECT_FALSE(IsThere());
  EXPECT_FALSE(AskDirectly(others[0], box, false).ok());
  box[0] = {1, 2};
  EXPECT_EQ(AskDirectly(others[0], box, false).message(), "");
}

TEST_P(Notaries, ASeriesFromASecondLayoutHasEveryOverwrite) {
  const ArrayId array{scenario.array.id};
  const std::vector<std::int64_t> chunks{2, 10, 16};
  const Box series = scenario.array.Slab(0, 2);
  const auto learn = [&]() -> Task<Status> {
    co_return (co_await RefreshArray(*reader->client, array)).status();
  };
  Fetch(series);  // These cells come from the array itself.
  ASSERT_EQ(world.Run(AddLayout(admin, array, chunks)).message(), "");
  for (Machine& lagging : scenario.cluster.machines) {
    if (&lagging == committer) continue;
    ASSERT_EQ(world.Run(AwaitLayout(admin, array, chunks)).message(), "");
    ASSERT_TRUE(scenario.Await(Scenario::Start(*reader, learn())).ok());
    EXPECT_TRUE(SuitsSecondLayout(*reader->handle.reader, series));
    const Box box = ChunkAwayFrom({&lagging});
    Fetch(series);
    Lag({&lagging});
    Write(box);
    const std::array reads{StartNext(), scenario.Read(*reader, series)};
    world.RunFor(50ms);
    scenario.Release();
    world.network().HealAll();
    for (const Future<Status>& read : reads) EXPECT_EQ(scenario.Await(read).message(), "");
  }
  EXPECT_EQ(Finish(), "");
}

TEST_P(Notaries, HeldCellsOfASnapshotNeedNone) {
  Witness& witness = scenario.testbed.witness;
  const TakenSnapshot snapshot = *world.Run(witness.Snapshot(admin, "kept"));
  scenario.testbed.lasting_snapshots.push_back(snapshot);
  const auto open = [&]() -> Task<Status> {
    UPWELL_CO_LET(handle, co_await witness.Open(*reader->client, scenario.array, snapshot));
    reader->handle = handle;
    co_return Status();
  };
  ASSERT_EQ(scenario.Await(Scenario::Start(*reader, open())).message(), "");
  Open(ReadAhead::Kind::kDeclared);
  world.datagrams().loss_chance = 1;
  Fetch(chunk);
  Write(chunk);
  EXPECT_TRUE(IsThere());
  Fetch(chunk);
  EXPECT_EQ(ReadAndFinish(), "");
}

TEST_P(Notaries, NoneOfAnEarlierLifeSpeaksAfterARecovery) {
  world.Run(scenario.testbed.Flush());
  Fetch(chunk);
  reader->process.Freeze();
  ASSERT_TRUE(world.Run(scenario.testbed.RecoverFromLossOfLog()));
  reader->process.Resume();
  EXPECT_FALSE(IsThere());
  EXPECT_EQ(scenario.Notaries().size(), seats());
}

// The user holds cells, and their owner hears no more of the log.
class NotariesOfAUser : public testing::TestWithParam<int>, protected Court {
 protected:
  NotariesOfAUser() : Court(WithUsers(5), "ada", 1, /*sits=*/true, GetParam()) {
    Fetch(box_);
    EXPECT_TRUE(IsThere());
    Fetch(box_);
    Lag({others[0]});
    for (const bool as_guess : {true, false})
      EXPECT_EQ(AskDirectly(others[0], box_, as_guess).message(), "");
  }
  void ExpectNoCells() {
    EXPECT_FALSE(IsThere());
    for (const bool as_guess : {true, false})
      EXPECT_FALSE(AskDirectly(others[0], box_, as_guess).ok()) << as_guess;
  }

  const Box box_ = ChunkOf(others[0]);
};
INSTANTIATE_TEST_SUITE_P(, NotariesOfAUser, EachPanel());

TEST_P(NotariesOfAUser, ARevocationEndsGuessesToo) {
  ASSERT_TRUE(world.Run(RevokeUser(admin, "ada")).ok());
  ExpectNoCells();
}

TEST_P(NotariesOfAUser, SoDoesARenameOutOfTheUsersRights) {
  Edit(edit::Rename{"ocean", "private"});
  ExpectNoCells();
}

struct Mishap {
  const char* name;
  bool of_committer;
  void (*strike)(Court&, Machine&);
};

void Crash(Court& court, Machine& node) { court.scenario.cluster.Kill(node, 1h); }
void LosePower(Court& court, Machine& node) { court.scenario.cluster.PowerOff(node, 1h); }
void StopInOrder(Court& /*court*/, Machine& node) { node.stop.Set(true); }
void LoseEtcdsLeader(Court& court, Machine& /*node*/) {
  SimLogStore& log = court.scenario.cluster.log;
  log.conditions.away = true;
  court.world.After(1500ms, [&log] { log.conditions.away = false; });
}

class UntouchedCells : public testing::TestWithParam<Mishap> {};
INSTANTIATE_TEST_SUITE_P(Notaries, UntouchedCells,
                         testing::Values(Mishap{"NotaryCrashes", false, Crash},
                                         Mishap{"NotaryLosesPower", false, LosePower},
                                         Mishap{"NotaryStops", false, StopInOrder},
                                         Mishap{"CommitterCrashes", true, Crash},
                                         Mishap{"CommitterLosesPower", true, LosePower},
                                         Mishap{"CommitterStops", true, StopInOrder},
                                         Mishap{"EtcdElects", false, LoseEtcdsLeader}),
                         [](const auto& test) { return test.param.name; });

TEST_P(UntouchedCells, AreReadWithinTenMilliseconds) {
  for (const auto& [nodes, spares] : {std::pair(3, 0), {5, 0}, {5, 2}}) {
    for (std::uint64_t seed = 1; seed <= 3; ++seed) {
      Court court(Scenario::Nodes(nodes), "", seed, /*sits=*/true, spares);
      Machine& victim = GetParam().of_committer ? *court.committer : *court.others[0];
      const Box box = court.ChunkAwayFrom({&victim});
      court.LongestRead(box, 50ms);
      GetParam().strike(court, victim);
      EXPECT_LT(court.LongestRead(box, 4s), 10ms)
          << nodes << " nodes, " << spares << " spares, seed " << seed;
      EXPECT_EQ(court.Finish(), "");
    }
  }
}

TEST(TwoNotaries, OneIsEnoughForANoteButNotForARead) {
  Stage stage(Scenario::Nodes(2));
  Scenario& scenario = stage.scenario;
  const Machine& committer = scenario.Committer();
  Process& other = *scenario.cluster.machines[1 - committer.index].process;
  stage.Fetch(stage.chunk);
  EXPECT_TRUE(stage.IsThere());
  stage.Fetch(stage.chunk);
  other.Freeze();
  stage.reader->process.Freeze();
  stage.Edit(edit::Drop{scenario.array.id, 0, 1});
  for (Process* paused : {&other, &stage.reader->process}) {
    stage.world.network().Cut(committer.host, paused->host());
    stage.world.network().Cut(SimLogStore::kHost, paused->host());
    paused->Resume();
  }
  scenario.Hold(IsNote);
  EXPECT_FALSE(stage.IsThere());
}

TEST(NotariesInAnUpgrade, SitOnlyOnceTheLastNodeKnowsThem) {
  NodeOptions options = Scenario::Nodes(4);
  options.release = {.level = Level::kRelease04};
  Stage stage(options);
  Scenario& scenario = stage.scenario;
  scenario.KeepReading(scenario.AddUser("steady"), scenario.whole_step, 20ms);
  scenario.cluster.node_options().release = {};
  for (Machine& machine : scenario.cluster.machines) {
    EXPECT_THAT(scenario.Notaries(), IsEmpty());
    EXPECT_EQ(scenario.Total("notary_reads"), 0);
    stage.Open(ReadAhead::Kind::kDeclared);
    stage.Fetch(scenario.whole_step);
    EXPECT_FALSE(stage.IsThere());
    stage.reader->process.Freeze();
    stage.Write(stage.chunk);  // Nobody notes it.
    machine.stop.Set(true);
    scenario.AwaitWhole();
    stage.world.RunFor(5s);
    stage.reader->process.Resume();
    EXPECT_EQ(scenario.Await(stage.StartNext()).message(), "");
  }
  EXPECT_EQ(scenario.Notaries().size(), 4);
  stage.Open(ReadAhead::Kind::kDeclared);
  stage.Fetch(scenario.whole_step);
  EXPECT_TRUE(stage.IsThere());
  EXPECT_EQ(stage.Finish(), "");
}

}  // namespace
}  // namespace upwell::sim
