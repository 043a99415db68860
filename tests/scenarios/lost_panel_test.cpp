// Panels that no note can reach, and words about them that may be false. CMakeLists.txt names the
// deliberate bugs that the stories must catch.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "base/sabotage.h"
#include "scenarios/court.h"

namespace upwell::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

// The reader hears no spare, so the others are its whole panel.
class WholePanel : public testing::TestWithParam<int>, protected Court {
 protected:
  WholePanel() : Court(Options(), "", 1, /*sits=*/false, GetParam()) {
    wall_clock_lead = {};
    DeafenTo(spares);
  }

  static NodeOptions Options() {
    NodeOptions options = Scenario::Nodes(7 + 2 * GetParam());
    options.beside_etcd = GetParam() > 0;  // So that no node is preferred for a seat.
    options.hardware = "original";
    options.wall_clock_lead = [] { return wall_clock_lead; };
    return options;
  }

  // Of their whole disks, at their addresses. The reader's datagrams still go to the originals.
  void BootClonesOf(const std::vector<Machine*>& originals) {
    for (Machine* clone : originals) {
      world.network().Reassign(clone->address);
      world.network().Reset(clone->host);
      clone->process = &scenario.cluster.StartProcess(clone->host);
      scenario.cluster.Reboot(*clone, 3s);
    }
  }

  void Clone(const Machine& original) {
    scenario.cluster.node_options().id = NodeId(original.index + 1);
    Machine& clone = scenario.cluster.AddMachine();
    scenario.cluster.Kill(clone, 1ms);
    clone.dir = original.dir;
    clone.disk.Restore(original.disk.Copy());
    world.RunFor(2ms);
  }

  static inline Duration wall_clock_lead;
};
INSTANTIATE_TEST_SUITE_P(, WholePanel, EachPanel());

TEST_P(WholePanel, WithAllOfThemGoneOnlyDisturbingChangesWaitUntilTheOperatorsWord) {
  const Box box = ChunkAwayFrom(others);
  world.Run(scenario.testbed.Flush());
  EXPECT_THAT(DeclareDead(others[0]).message(), HasSubstr("is not dead"));
  for (Machine* notary : others) scenario.cluster.PowerOff(*notary, 1h);
  const Future<Status> overwrite = scenario.Write(scenario.AddUser("editor"), box);
  world.RunFor(6s);
  ASSERT_TRUE(world.Run(admin.RefreshMap()).ok());

  const Duration began = world.now();
  Edit(edit::CreateGroup{"new"});
  Edit(edit::SetAttributes{.array = scenario.array.id, .set = {{"units", "1"}}});
  Edit(edit::Publish{scenario.array.id, 0, 2});
  EXPECT_LT(world.now() - began, 50ms);
  EXPECT_EQ(Append().message(), "");
  EXPECT_LT(LongestRead(box, 1s), 25ms);
  EXPECT_FALSE(overwrite.ready());
  const std::string remedy = fmt::format("upwell drain --dead {} {} {}", others[0]->index + 1,
                                         others[1]->index + 1, others[2]->index + 1);
  EXPECT_THAT(InStatus(&NodeStatus::problems), Contains(HasSubstr(remedy)));

  for (const Machine* notary : others) EXPECT_EQ(DeclareDead(notary).message(), "");
  EXPECT_EQ(scenario.Await(overwrite).message(), "");
  world.RunFor(1s);
  EXPECT_EQ(scenario.Notaries().size(), seats());
  EXPECT_EQ(Finish(), "");
}

TEST_P(WholePanel, TheReturnOfOneEndsThatWait) {
  const Box box = ChunkAwayFrom(others);
  scenario.cluster.PowerOff(*others[0], 1h);
  scenario.cluster.PowerOff(*others[1], 1h);
  scenario.cluster.Kill(*others[2], 5s);
  EXPECT_THAT(Write(box), testing::AllOf(testing::Gt(5s), testing::Lt(8s)));
  EXPECT_EQ(Finish(), "");
}

TEST_P(WholePanel, SoDoesTheRebootOfTwo) {
  const Box box = ChunkAwayFrom(others);
  scenario.cluster.PowerOff(*others[0], 1h);
  scenario.cluster.Reboot(*others[1], 5s);
  scenario.cluster.Reboot(*others[2], 5s);
  EXPECT_THAT(Write(box), testing::AllOf(testing::Gt(5s), testing::Lt(8s)));
  EXPECT_EQ(Finish(), "");
}

TEST(PanelOfTwo, NeedsNoOperatorIfOneOfThemDoesNotReturnFromAPowerCut) {
  Scenario scenario(Scenario::Nodes(3));
  User& user = scenario.AddUser("user");
  std::deque<Machine>& machines = scenario.cluster.machines;
  scenario.cluster.Reboot(machines[0], 6s);
  scenario.world.RunFor(5s);
  ASSERT_EQ(scenario.Notaries().size(), 2);
  scenario.cluster.Reboot(machines[1], 1s);
  scenario.cluster.Reboot(machines[2], 1h);
  EXPECT_EQ(scenario.Await(scenario.Write(user, scenario.whole_step)).message(), "");
  EXPECT_EQ(scenario.Finish(), "");
}

// A notary of 0.7.0 knew nothing of its hardware.
TEST(PanelOfThree, NeedsNoOperatorIfTwoReturnFromAPowerCutWithTheNextRelease) {
  Scenario scenario(Scenario::Nodes(3));
  User& user = scenario.AddUser("user");
  scenario.world.RunFor(5s);
  scenario.cluster.node_options().hardware = "known";
  for (Machine& machine : scenario.cluster.machines)
    scenario.cluster.Reboot(machine, machine.index == 2 ? Duration(1h) : 1s);
  EXPECT_EQ(scenario.Await(scenario.Write(user, scenario.whole_step)).message(), "");
}

// No note gets through.
TEST_P(WholePanel, AWriteThatOneReaderHasSeenIsSeenByTheNext) {
  const Box box = ChunkOf(committer);
  User& first = scenario.AddUser("first");
  scenario.Hold(IsNote);
  const std::vector<Box> boxes(8, declared = box);
  ASSERT_TRUE(ahead->Declare(boxes, reader->process.Now()).ok());
  world.RunFor(20ms);
  const Future<Status> write = scenario.Write(writer, box);
  for (std::size_t i = 0; i < boxes.size(); ++i) {
    world.RunFor(400ms);
    EXPECT_EQ(scenario.Await(scenario.Read(first, box)).message(), "");
    EXPECT_EQ(scenario.Await(StartNext()).message(), "");
  }
  scenario.Release();
  EXPECT_EQ(scenario.Await(write).message(), "");
  EXPECT_EQ(Finish(), "");
}

TEST_P(WholePanel, AReplacementElsewhereDoesNotProveThatAPausedOneHasEnded) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  world.Run(scenario.testbed.Flush());
  const std::vector<Process*> paused{&reader->process, others[0]->process, others[1]->process,
                                     others[2]->process};
  for (Process* each : paused) each->Freeze();
  world.RunFor(3s);
  scenario.cluster.node_options().id = NodeId(others[0]->index + 1);
  scenario.cluster.AddMachine();
  scenario.AwaitRecord(&pb::Record::has_register_member);
  const Future<Status> write = scenario.Write(writer, box);
  world.RunFor(10s);
  Maroon(others);
  for (Process* each : paused) each->Resume();
  EXPECT_TRUE(IsThere());
  EXPECT_FALSE(write.ready()) << "so those cells were old";
}

TEST_P(WholePanel, ThoseThatAreCutOffFallSilentBeforeAnOperatorTakesThemForDead) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  reader->process.Freeze();
  Maroon(others);
  world.RunFor(6s);
  for (const Machine* notary : others) EXPECT_EQ(DeclareDead(notary).message(), "");
  Write(box);
  reader->process.Resume();
  EXPECT_EQ(ReadAndFinish(), "");
}

TEST_P(WholePanel, AFalseWordOfAnOperatorJustAfterACutMisleadsNobody) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  reader->process.Freeze();
  Maroon(others);
  world.RunFor(2s);
  for (const Machine* notary : others) EXPECT_EQ(DeclareDead(notary).message(), "");
  Write(box);
  reader->process.Resume();
  EXPECT_EQ(ReadAndFinish(), "");
}

TEST_P(WholePanel, SeatsWithALongerTimeoutThanTheCommittersFadeAsSoon) {
  NodeOptions& options = scenario.cluster.node_options();
  const NodeOptions usual = options;
  const auto restart = [&](const std::vector<Machine*>& nodes) {
    for (Machine* node : nodes) {
      scenario.cluster.Kill(*node, 1ms);
      world.RunFor(30s);
    }
  };
  std::vector<Machine*> patient;
  for (Machine& node : scenario.cluster.machines) {
    if (&node != committer && std::ranges::count(WithSpares(others), &node) == 0)
      patient.push_back(&node);
  }
  options.failure_timeout = 60s;
  options.beside_etcd = !usual.beside_etcd;  // So they get the seats that fall vacant.
  restart(patient);
  options = usual;
  restart(WithSpares(others));
  ASSERT_EQ(scenario.Notaries(), patient);
  others.assign(patient.begin(), patient.begin() + 3);
  DeafenTo({patient.begin() + 3, patient.end()});
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  reader->process.Freeze();
  Maroon(others);
  world.RunFor(2s);
  for (const Machine* notary : others) EXPECT_EQ(DeclareDead(notary).message(), "");
  Write(box);
  reader->process.Resume();
  EXPECT_FALSE(IsThere());
}

// The clocks of two originals stand still meanwhile, and the third hears only the reader.
TEST_P(WholePanel, AFalseWordOfACloneMisleadsNobody) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  const std::vector<Process*> paused{&reader->process, others[0]->process, others[1]->process};
  for (Process* each : paused) each->Freeze();
  for (const Machine* original : others) Clone(*original);
  Maroon(others);
  EXPECT_LT(Write(box), 10s);
  for (Process* each : paused) each->Resume();
  EXPECT_FALSE(IsThere());
}

TEST_P(WholePanel, ClonesOfMostOfItsSeatsAreNotEnough) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  reader->process.Freeze();
  for (Machine* notary : others) notary->process->Freeze();
  for (const Machine* original : {others[0], others[1]}) Clone(*original);
  Maroon(others);
  const Future<Status> write = scenario.Write(writer, box);
  world.RunFor(15s);
  reader->process.Resume();
  for (Machine* notary : others) notary->process->Resume();
  EXPECT_TRUE(IsThere());
  EXPECT_FALSE(write.ready()) << "so those cells were old";
}

TEST_P(WholePanel, WordsAboutMostOfItsSeatsAreNotEnough) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  reader->process.Freeze();
  for (Machine* notary : others) notary->process->Freeze();
  Maroon(others);
  world.RunFor(6s);
  for (const Machine* notary : {others[0], others[1]}) EXPECT_EQ(DeclareDead(notary).message(), "");
  const Future<Status> write = scenario.Write(writer, box);
  world.RunFor(10s);
  reader->process.Resume();
  for (Machine* notary : others) notary->process->Resume();
  EXPECT_TRUE(IsThere());
  EXPECT_FALSE(write.ready()) << "so those cells were old";
}

// This is a known issue, so its last check is expected to fail.
TEST_P(WholePanel, FalseWordsAboutAllWhoseClocksStandStillMisleadNobody) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  reader->process.Freeze();
  for (Machine* notary : others) notary->process->Freeze();
  Maroon(others);
  world.RunFor(6s);
  for (const Machine* notary : others) EXPECT_EQ(DeclareDead(notary).message(), "");
  Write(box);
  reader->process.Resume();
  for (Machine* notary : others) notary->process->Resume();
  const bool is_stale = IsThere();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_stale), "is_stale");
}

// So is this. The clones have the hardware's addresses and UUID too.
TEST_P(WholePanel, ClonesOfWholeDisksAtTheAddressesOfMostMisleadNobody) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  const std::vector<Process*> originals{others[0]->process, others[1]->process, others[2]->process};
  reader->process.Freeze();
  for (Process* each : originals) each->Freeze();
  BootClonesOf({others[0], others[1]});
  Write(box);
  Maroon(others);
  reader->process.Resume();
  for (Process* each : originals) each->Resume();
  const bool is_stale = IsThere();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_stale), "is_stale");
  for (Process* each : originals) each->Kill();
}

TEST_P(WholePanel, ClonesOfWholeDisksOnOtherHardwareAreNotEnough) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  const std::vector<Process*> originals{others[0]->process, others[1]->process, others[2]->process};
  reader->process.Freeze();
  for (Process* each : originals) each->Freeze();
  scenario.cluster.node_options().hardware = "another";
  BootClonesOf({others[0], others[1]});
  const Future<Status> write = scenario.Write(writer, box);
  world.RunFor(15s);
  Maroon(others);
  reader->process.Resume();
  for (Process* each : originals) each->Resume();
  EXPECT_TRUE(IsThere());
  EXPECT_FALSE(write.ready()) << "so those cells were old";
  for (Process* each : originals) each->Kill();
}

TEST_P(WholePanel, FalseWordsAboutAllWhoseWallClocksRunOnMisleadNobody) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  reader->process.Freeze();
  for (Machine* notary : others) notary->process->Freeze();
  Maroon(others);
  world.RunFor(6s);
  for (const Machine* notary : others) EXPECT_EQ(DeclareDead(notary).message(), "");
  wall_clock_lead += 6s + Write(box);
  reader->process.Resume();
  for (Machine* notary : others) notary->process->Resume();
  EXPECT_FALSE(IsThere());
}

TEST_P(WholePanel, AWallClockThatIsSetSilencesItOnlyForAMoment) {
  wall_clock_lead += 1h;
  world.RunFor(500ms);
  Fetch(chunk);
  EXPECT_TRUE(IsThere());
  EXPECT_EQ(Finish(), "");
}

TEST_P(WholePanel, ThoseThatWereTakenForDeadComeBackAndMisleadNobody) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  reader->process.Freeze();
  for (Machine* notary : others) notary->process->Pause();
  world.RunFor(6s);
  for (const Machine* notary : others) EXPECT_EQ(DeclareDead(notary).message(), "");
  Write(box);
  for (Machine* notary : others) notary->process->Resume();
  world.RunFor(1s);
  reader->process.Resume();
  EXPECT_EQ(ReadAndFinish(), "");
}

// Its seats have all been replaced, and miss the overwrite. None hears of the log.
TEST_P(WholePanel, AnOldPanelKnowsThatItWasReplaced) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  Lag(others);
  pb::AdminRequest drain;
  drain.set_drain(others[0]->index + 1);
  for (const Machine* notary : {others[1], others[2]}) drain.add_drain_with(notary->index + 1);
  admin.caller().Tell<AdminMethod>(committer->address, drain);
  const auto is_old = [&](const pb::Notary& seat) {
    return std::ranges::count(others, static_cast<int>(seat.node()) - 1, &Machine::index) > 0;
  };
  scenario.AwaitRecord([&](const pb::Record& record) {
    return record.has_panel() && std::ranges::none_of(record.panel().seats(), is_old);
  });
  Maroon(others);
  EXPECT_LT(Write(box), 1s);
  EXPECT_FALSE(IsThere());
}

// During an upgrade, readers of 0.5.0 make do with most of its seats, so a note needs most too.
class PanelOfLevel5 : public testing::Test, protected Court {
 protected:
  static NodeOptions OldNodes() {
    NodeOptions options = Scenario::Nodes(7);
    options.release = {.level = Level::kRelease05};
    return options;
  }
  PanelOfLevel5() : Court(OldNodes()) {}
};

TEST_F(PanelOfLevel5, WithMostOfThemGoneOnlyDisturbingChangesWaitUntilTheOperatorsWord) {
  const Box box = ChunkAwayFrom(others);
  world.Run(scenario.testbed.Flush());
  EXPECT_THAT(DeclareDead(others[0]).message(), HasSubstr("is not dead"));
  for (Machine* notary : others) scenario.cluster.PowerOff(*notary, 1h);
  const Future<Status> overwrite = scenario.Write(scenario.AddUser("editor"), box);
  world.RunFor(6s);
  ASSERT_TRUE(world.Run(admin.RefreshMap()).ok());

  const Duration began = world.now();
  Edit(edit::CreateGroup{"new"});
  Edit(edit::SetAttributes{.array = scenario.array.id, .set = {{"units", "1"}}});
  Edit(edit::Publish{scenario.array.id, 0, 2});
  EXPECT_LT(world.now() - began, 50ms);
  EXPECT_EQ(Append().message(), "");
  EXPECT_LT(LongestRead(box, 1s), 25ms);
  EXPECT_FALSE(overwrite.ready());
  const std::string remedy =
      fmt::format("upwell drain --dead {} {}", others[0]->index + 1, others[1]->index + 1);
  EXPECT_THAT(InStatus(&NodeStatus::problems), Contains(HasSubstr(remedy)));

  for (const Machine* notary : others) EXPECT_EQ(DeclareDead(notary).message(), "");
  EXPECT_EQ(scenario.Await(overwrite).message(), "");
  world.RunFor(1s);
  EXPECT_EQ(scenario.Notaries().size(), 3);
  EXPECT_EQ(Finish(), "");
}

TEST_F(PanelOfLevel5, TheReturnOfOneEndsThatWait) {
  const Box box = ChunkAwayFrom(others);
  scenario.cluster.PowerOff(*others[0], 1h);
  scenario.cluster.Reboot(*others[1], 5s);
  EXPECT_THAT(Write(box), testing::AllOf(testing::Gt(5s), testing::Lt(8s)));
  EXPECT_EQ(Finish(), "");
}

TEST_F(PanelOfLevel5, WordsCountOnlyOnceItHasFaded) {
  const Box box = ChunkAwayFrom(others);
  const Duration cut_at = world.now();
  Maroon(others);
  world.RunFor(2s);
  for (const Machine* notary : others) EXPECT_EQ(DeclareDead(notary).message(), "");
  Write(box);
  EXPECT_GT(world.now() - cut_at, kNotaryFadesAfter);
}

// No note gets through, and the second reader does not hear the committer's own notary.
TEST_F(PanelOfLevel5, AWriteThatOneReaderHasSeenIsSeenByTheNext) {
  const Box box = ChunkOf(committer);
  User& first = scenario.AddUser("first");
  scenario.Hold(IsNote);
  Silence(committer);
  const std::vector<Box> boxes(8, declared = box);
  ASSERT_TRUE(ahead->Declare(boxes, reader->process.Now()).ok());
  world.RunFor(20ms);
  const Future<Status> write = scenario.Write(writer, box);
  for (std::size_t i = 0; i < boxes.size(); ++i) {
    world.RunFor(400ms);
    EXPECT_EQ(scenario.Await(scenario.Read(first, box)).message(), "");
    EXPECT_EQ(scenario.Await(StartNext()).message(), "");
  }
  EXPECT_FALSE(write.ready());
  scenario.Release();
  EXPECT_EQ(scenario.Await(write).message(), "");
  EXPECT_EQ(Finish(), "");
}

TEST_F(PanelOfLevel5, AReplacementElsewhereDoesNotProveThatAPausedOneHasEnded) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  world.Run(scenario.testbed.Flush());
  const std::vector<Process*> paused{&reader->process, others[0]->process, others[1]->process};
  for (Process* each : paused) each->Freeze();
  world.RunFor(3s);
  scenario.cluster.node_options().id = NodeId(others[0]->index + 1);
  scenario.cluster.AddMachine();
  scenario.AwaitRecord(&pb::Record::has_register_member);
  const Future<Status> write = scenario.Write(writer, box);
  world.RunFor(10s);
  Maroon(others);
  Silence(committer);
  for (Process* each : paused) each->Resume();
  EXPECT_EQ(IsThere(), Sabotaged("hear-most-notaries"));
  EXPECT_FALSE(write.ready()) << "so those cells were old";
}

TEST_F(PanelOfLevel5, ThoseThatAreCutOffFallSilentBeforeAnOperatorTakesThemForDead) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  reader->process.Freeze();
  Maroon(others);
  Silence(committer);
  world.RunFor(6s);
  for (const Machine* notary : others) EXPECT_EQ(DeclareDead(notary).message(), "");
  Write(box);
  reader->process.Resume();
  EXPECT_EQ(ReadAndFinish(), "");
}

TEST_F(PanelOfLevel5, AFalseWordOfAnOperatorJustAfterACutMisleadsNobody) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  reader->process.Freeze();
  Maroon(others);
  Silence(committer);
  world.RunFor(2s);
  for (const Machine* notary : others) EXPECT_EQ(DeclareDead(notary).message(), "");
  Write(box);
  reader->process.Resume();
  EXPECT_EQ(ReadAndFinish(), "");
}

// The original's clock stands still meanwhile, and a second notary hears only the reader.
TEST_F(PanelOfLevel5, AFalseWordOfACloneMisleadsNobody) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  Machine& original = *others[0];
  for (Process* each : {&reader->process, original.process}) each->Freeze();
  scenario.cluster.node_options().id = NodeId(original.index + 1);
  Machine& clone = scenario.cluster.AddMachine();
  scenario.cluster.Kill(clone, 1ms);
  clone.dir = original.dir;
  clone.disk.Restore(original.disk.Copy());
  Maroon(others);
  Silence(committer);
  EXPECT_LT(Write(box), 10s);
  for (Process* each : {&reader->process, original.process}) each->Resume();
  EXPECT_FALSE(IsThere());
}

TEST_F(PanelOfLevel5, ThoseThatWereTakenForDeadComeBackAndMisleadNobody) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  reader->process.Freeze();
  for (Machine* notary : others) notary->process->Pause();
  Silence(committer);
  world.RunFor(6s);
  for (const Machine* notary : others) EXPECT_EQ(DeclareDead(notary).message(), "");
  Write(box);
  for (Machine* notary : others) notary->process->Resume();
  world.RunFor(1s);
  reader->process.Resume();
  EXPECT_EQ(ReadAndFinish(), "");
}

// Of the old panel, one has been replaced and one misses the overwrite. Neither hears of the log.
TEST_F(PanelOfLevel5, AnOldPanelKnowsThatItWasReplaced) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  Silence(committer);
  Lag(others);
  pb::AdminRequest drain;
  drain.set_drain(others[0]->index + 1);
  admin.caller().Tell<AdminMethod>(committer->address, drain);
  scenario.AwaitRecord(&pb::Record::has_panel);
  Maroon(others);
  EXPECT_LT(Write(box), 1s);
  EXPECT_FALSE(IsThere());
}

TEST_F(PanelOfLevel5, IsReplacedOnceTheUpgradeIsOver) {
  scenario.cluster.node_options().release = {};
  for (Machine& machine : scenario.cluster.machines) {
    machine.stop.Set(true);
    scenario.AwaitWhole();
    world.RunFor(5s);
  }
  std::vector<Machine*> two = scenario.Notaries();
  two.pop_back();
  const Box box = ChunkAwayFrom(two);
  for (Machine* notary : two) scenario.cluster.PowerOff(*notary, 1h);
  EXPECT_LT(Write(box), 5s);
}

}  // namespace
}  // namespace upwell::sim
