// Cells that a reader holds early, racing with all that may outdate them. Each story also runs with
// its rule sabotaged, to show that it bites.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "base/sabotage.h"
#include "client/catalog/admin.h"
#include "client/catalog/snapshots.h"
#include "client/catalog/users.h"
#include "client/write/write.h"
#include "node/replica/notary.h"
#include "scenarios/stage.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

TEST(ReadAheadBesideANode, HoldsItsCellsLikeAnyOther) {
  for (const std::string host : {"reader", "n1"}) {
    Stage stage(Scenario::Nodes(3), "", host);
    stage.Fetch(stage.scenario.whole_step);
    EXPECT_TRUE(stage.IsThere());
    stage.Write(stage.chunk);
    stage.Fetch(stage.scenario.whole_step);
    EXPECT_EQ(stage.ReadAndFinish(), "");
  }
}

// Stories give what went wrong, or "".
std::string Overwrite() {
  Stage stage;
  stage.Fetch(stage.scenario.whole_step);
  EXPECT_LT(stage.Write(stage.chunk), 100ms);
  return stage.ReadAndFinish();
}

std::string OverwriteWithNoDatagrams() {
  Stage stage;
  stage.world.datagrams().loss_chance = 1;
  stage.Fetch(stage.scenario.whole_step);
  EXPECT_FALSE(stage.IsThere());
  stage.Write(stage.chunk);
  return stage.ReadAndFinish();
}

std::string ReaderHearsOnlyNotaries() {
  Stage stage;
  stage.Fetch(stage.chunk);
  stage.scenario.Hold([](const Message& m) { return m.to == "reader"; });
  EXPECT_LT(stage.Write(stage.chunk), 1s);
  return stage.ReadAndFinish();
}

std::string ReaderIsCutOff() {
  Stage stage;
  stage.Fetch(stage.chunk);
  for (const Machine& node : stage.scenario.cluster.machines)
    stage.world.network().Cut(node.host, "reader");
  EXPECT_LT(stage.Write(stage.chunk), 1s);
  return stage.ReadAndFinish();
}

std::string ReaderIsPaused() {
  Stage stage;
  stage.Fetch(stage.chunk);
  stage.reader->process.Pause();
  EXPECT_LT(stage.Write(stage.chunk), 1s);
  stage.StartNext();
  stage.reader->process.Resume();
  stage.world.RunFor(5ms);
  return stage.Finish();
}

// The read comes before the reader's I/O thread has run again.
std::string ClockStopsUntil(const std::function<void(Stage&)>& outdated) {
  NodeOptions options = Scenario::Nodes(4);
  options.failure_timeout = 400ms;
  Stage stage(options);
  stage.Fetch(stage.chunk);
  stage.reader->process.Freeze();
  outdated(stage);
  stage.reader->process.Resume();
  return stage.IsThere() ? "stale after the pause" : "";
}

std::string ClockStopsForAWrite() {
  return ClockStopsUntil([](Stage& stage) { stage.Write(stage.chunk); });
}

std::string ClockStopsLongBeforeAWrite() {
  return ClockStopsUntil([](Stage& stage) {
    stage.world.RunFor(60s);
    EXPECT_LT(stage.Write(stage.chunk), 100ms);
  });
}

std::string ClockStopsAndOwnerDies() {
  return ClockStopsUntil([](Stage& stage) {
    stage.scenario.Keepers().front()->process->Kill();
    stage.Write(stage.chunk);
  });
}

std::string ClockStopsAndOwnerIsExpelled() {
  return ClockStopsUntil([](Stage& stage) {
    Process& owner = *stage.scenario.Keepers().front()->process;
    owner.Pause();
    stage.world.RunFor(5s);
    owner.Resume();
    stage.world.RunFor(5s);
    stage.Write(stage.chunk);
  });
}

std::string ClockStopsForARemoval() {
  return ClockStopsUntil([](Stage& stage) {
    stage.world.RunFor(5s);
    stage.Edit(edit::Remove{"ocean"});
  });
}

bool IsThereAfterAnEarlyPause(bool overwrite, Duration awake) {
  Stage stage;
  stage.world.datagrams().detain = [](const Process& /*from*/, const Process& to) {
    return to.host() == "reader" ? 20ms : 0ms;
  };
  stage.Fetch(stage.chunk);
  stage.reader->process.Freeze();
  if (overwrite) stage.Write(stage.chunk);
  stage.reader->process.Resume();
  stage.world.datagrams().detain = nullptr;
  if (awake > 0ms) stage.world.RunFor(awake);
  return stage.IsThere();
}

std::string ClockStopsBeforeTheFirstAnswers() {
  return IsThereAfterAnEarlyPause(true, 0ms) ? "stale after the pause" : "";
}

std::string AnswersOutlastThePause() {
  EXPECT_TRUE(IsThereAfterAnEarlyPause(false, 100ms));
  return IsThereAfterAnEarlyPause(true, 100ms) ? "stale after the pause" : "";
}

std::string AnotherStreamFetchesLater() {
  Stage stage;
  stage.Fetch(stage.chunk);
  stage.world.RunFor(15s);
  stage.Write(stage.chunk);
  stage.scenario.Release();
  stage.world.RunFor(10ms);
  ReadAhead other(stage.reader->handle.reader, ReadAhead::Kind::kDeclared,
                  std::make_unique<SimFetcher>(stage.process));
  const Box next_step{{1, 2}, {0, 2}, {0, 2}};
  EXPECT_TRUE(other.Declare({&next_step, 1}, stage.reader->process.Now()).ok());
  stage.world.RunFor(20ms);
  return stage.ReadAndFinish();
}

std::string OwnerMissesTheNote() {
  Stage stage(Scenario::Nodes(4));
  std::int64_t column = 0;
  std::vector<Machine*> notaries = stage.scenario.Notaries();
  std::erase(notaries, &stage.scenario.Committer());
  while (stage.scenario.Keepers(0, column).front() != notaries.front()) ++column;
  stage.Fetch({{0, 1}, {0, 2}, {2 * column, 2 * column + 2}});
  stage.scenario.Hold([owner = notaries.front()->host](const Message& m) {
    return m.Calls<NoteMethod>() && m.to == owner;
  });
  stage.Edit(edit::Remove{"ocean"});
  return stage.IsThere() ? "read after removal" : "";
}

std::string CellsArriveLate() {
  Stage stage;
  const Box& box = stage.scenario.whole_step;
  stage.Fetch(box);
  EXPECT_TRUE(stage.IsThere());
  stage.scenario.Hold([](const Message& m) { return m.to == "reader"; });
  stage.Fetch(box);
  stage.Write(stage.chunk);
  stage.scenario.Release();
  stage.world.RunFor(5ms);
  return stage.ReadAndFinish();
}

// Only one of the slice's nodes has the intent.
std::string WriteIsStagedFirst() {
  Stage stage(Scenario::Nodes(5));
  for (std::int64_t column = 0; column < 16; column += 2) {
    stage.scenario.Hold([](const Message& m) { return m.Calls<CommitMethod>(); });
    const Future<Status> write =
        stage.scenario.Write(stage.writer, {{0, 1}, {0, 1}, {column, column + 1}});
    stage.scenario.AwaitHeld();
    stage.Fetch(stage.scenario.whole_step);
    stage.scenario.Release();
    EXPECT_TRUE(stage.scenario.Await(write).ok());
    EXPECT_TRUE(stage.scenario.Await(stage.StartNext()).ok());
  }
  return stage.Finish();
}

std::string WriteOvertakesTheLoad() {
  Stage stage;
  stage.Fetch({{1, 2}, {0, 2}, {0, 2}});  // So that the panel is known.
  EXPECT_TRUE(stage.IsThere());
  stage.world.Run(stage.scenario.testbed.Flush());
  EXPECT_TRUE(stage.world.Run(Evict(stage.scenario.testbed.client, true)).ok());
  stage.scenario.cluster.archive.conditions.latency = {80ms, 80ms};
  // The other member would answer a hedge with the new cells.
  const std::string owner = stage.scenario.Keepers().front()->process->host();
  stage.scenario.Hold([&](const Message& m) { return m.Calls<ReadMethod>() && m.to != owner; });
  stage.Fetch(stage.chunk);
  stage.Write(stage.chunk);
  const Future<Status> read = stage.StartNext();
  EXPECT_TRUE(stage.scenario.Await(read).ok());
  stage.scenario.Release();
  return stage.Finish();
}

std::string ShardIsHandedOff() {
  Stage stage(Scenario::Nodes(4));
  Machine& owner = *stage.scenario.Keepers().front();
  stage.Fetch(stage.chunk);
  const ShardId shard = stage.reader->handle.reader->layout().ShardOf(
      Cuts(stage.reader->handle.reader->layout(), stage.chunk).ChunkAt(0));
  Scope draining;
  draining.Spawn(stage.scenario.testbed.Drain(owner));
  stage.scenario.AwaitRecord([&](const pb::Record& record) {
    return record.has_move() && ShardId{record.move().shard()} == shard &&
           record.move().role() == pb::ROLE_LEFT;
  });
  stage.Write(stage.chunk);
  stage.StartNext();
  stage.world.RunUntil([&] { return draining.size() == 0; }, 60s);
  return stage.Finish();
}

std::string OwnerDies() {
  NodeOptions options = Scenario::Nodes(4);
  options.failure_timeout = 400ms;
  Stage stage(options);
  Machine& owner = *stage.scenario.Keepers().front();
  stage.Fetch(stage.chunk);
  owner.process->PowerOff();
  stage.Write(stage.chunk);
  return stage.ReadAndFinish();
}

std::string OwnerDiesOnOneMachine() {
  NodeOptions options = Scenario::Nodes(4);
  options.failure_timeout = 400ms;
  options.machine = "one";
  Stage stage(options);
  Machine& owner = *stage.scenario.Keepers().front();
  stage.Fetch(stage.chunk);
  owner.process->PowerOff();
  stage.Write(stage.chunk);
  return stage.ReadAndFinish();
}

std::string StepIsDropped() {
  Stage stage;
  stage.Fetch({{1, 2}, {0, 2}, {0, 2}});
  Testbed& testbed = stage.scenario.testbed;
  EXPECT_TRUE(stage.world.Run(testbed.witness.Drop(testbed.client, stage.scenario.array, 1)).ok());
  return stage.ReadAndFinish();
}

std::string ArrayIsRemoved() {
  Stage stage;
  stage.Fetch(stage.chunk);
  stage.Edit(edit::Remove{"ocean"});
  return stage.IsThere() ? "read after removal" : "";
}

std::string ArrayIsWidened() {
  Stage stage;
  stage.Fetch(stage.chunk);
  stage.Edit(edit::Resize{stage.scenario.array.id, {2, 10, 18}});
  stage.world.RunFor(1s);
  return stage.IsThere(FreshShape::kAllButSteps) ? "stale shape" : "";
}

// The notaries have nothing against these cells, but the handle's shape is older than they are.
std::string ArrayIsWidenedBeforeTheFetch() {
  Stage stage;
  stage.Edit(edit::Resize{stage.scenario.array.id, {2, 10, 18}});
  stage.world.RunFor(10ms);
  stage.Fetch(stage.chunk);
  return stage.IsThere(FreshShape::kAllButSteps) ? "stale shape" : "";
}

std::string ArrayGrows() {
  Stage stage;
  stage.Fetch(stage.chunk);
  stage.Edit(edit::Resize{stage.scenario.array.id, {3, 10, 16}});
  return stage.IsThere(FreshShape::kAll) ? "stale length" : "";
}

std::string UserIsRevoked() {
  Stage stage(Stage::WithUsers(3), "ada");
  stage.Fetch(stage.chunk);
  EXPECT_TRUE(stage.IsThere());
  stage.Fetch(stage.chunk);
  EXPECT_TRUE(stage.world.Run(RevokeUser(stage.scenario.testbed.client, "ada")).ok());
  return stage.IsThere() ? "read after revocation" : "";
}

std::string ReaderForks() {
  for (const bool overwrite : {true, false}) {
    Stage stage;
    stage.Fetch(stage.chunk);
    ++stage.process->forks;
    if (overwrite) {
      EXPECT_LT(stage.Write(stage.chunk), 100ms);
    }
    if (stage.IsThere())
      return overwrite ? "stale in the child" : "the child has its parent's cells";
  }
  return "";
}

// The parent's fetch never ends in the child.
std::string ReaderForksDuringAFetch() {
  Stage stage;
  stage.scenario.Hold([](const Message& m) { return m.Calls<ReadMethod>(); });
  stage.Fetch(stage.chunk);
  stage.reader->process.Pause();
  stage.scenario.Release();
  stage.reader = &stage.scenario.AddUser("child");
  stage.process->client = stage.reader->client;
  ++stage.process->forks;
  stage.Write(stage.chunk);
  const Future<Status> read = stage.StartNext();
  stage.world.RunFor(50ms);
  return read.ready() && read.value().ok() ? stage.Finish() : "the child waits for its parent";
}

std::string NewCellsMeetAPausedReader() {
  Stage stage;
  stage.Edit(edit::Resize{stage.scenario.array.id, {3, 10, 16}});
  stage.world.RunFor(10ms);
  stage.scenario.array.NoteLength(3, stage.scenario.testbed.witness.Tick());
  stage.Write({{2, 3}, {0, 1}, {0, 2}});  // Half of one chunk.
  EXPECT_TRUE(
      stage.scenario.Await(stage.scenario.Read(*stage.reader, {{2, 3}, {0, 1}, {0, 2}})).ok());
  stage.Fetch({{2, 3}, {0, 2}, {0, 4}});
  stage.reader->process.Pause();
  const std::int64_t before = stage.scenario.Total("notes");
  if (stage.Write({{2, 3}, {1, 2}, {0, 4}}) > 100ms) return "the write waited";
  return stage.scenario.Total("notes") > before ? "the write waited for the notaries" : "";
}

std::string LoopOfOverwrites() {
  Stage stage;
  const std::int64_t before = stage.scenario.Total("notes");
  for (int i = 0; i < 10; ++i) {
    stage.Fetch(stage.chunk);
    stage.Write(stage.chunk);
    EXPECT_TRUE(stage.scenario.Await(stage.StartNext()).ok());
  }
  return stage.scenario.Total("notes") == before + 10 ? stage.Finish() : "not one note for each";
}

struct Story {
  const char* name;
  std::string (*run)();
  std::vector<const char*> bugs;
};

const std::vector<Story> kStories{
    {"Overwrite", Overwrite, {"overwrite-without-note", "ignore-marks", "mark-last-version"}},
    {"OverwriteWithNoDatagrams", OverwriteWithNoDatagrams, {"skip-asking"}},
    {"ReaderHearsOnlyNotaries", ReaderHearsOnlyNotaries, {"ignore-marks"}},
    {"ReaderIsCutOff", ReaderIsCutOff, {"skip-asking"}},
    {"ReaderIsPaused", ReaderIsPaused, {"overwrite-without-note"}},
    {"ClockStopsForAWrite", ClockStopsForAWrite, {"overwrite-without-note"}},
    {"ClockStopsLongBeforeAWrite", ClockStopsLongBeforeAWrite, {"overwrite-without-note"}},
    {"ClockStopsAndOwnerDies", ClockStopsAndOwnerDies, {"ignore-marks"}},
    {"ClockStopsAndOwnerIsExpelled", ClockStopsAndOwnerIsExpelled, {"ignore-marks"}},
    {"ClockStopsForARemoval", ClockStopsForARemoval, {"ignore-marks"}},
    {"ClockStopsBeforeTheFirstAnswers", ClockStopsBeforeTheFirstAnswers, {"ignore-marks"}},
    {"AnswersOutlastThePause", AnswersOutlastThePause, {"ignore-marks"}},
    {"AnotherStreamFetchesLater", AnotherStreamFetchesLater, {"overwrite-without-note"}},
    {"OwnerMissesTheNote", OwnerMissesTheNote, {"ignore-marks"}},
    {"CellsArriveLate", CellsArriveLate, {"overwrite-without-note"}},
    {"WriteIsStagedFirst", WriteIsStagedFirst, {"overwrite-without-note"}},
    {"WriteOvertakesTheLoad", WriteOvertakesTheLoad, {"overwrite-without-note"}},
    {"ShardIsHandedOff", ShardIsHandedOff, {"ignore-marks"}},
    {"OwnerDies", OwnerDies, {"ignore-marks"}},
    {"OwnerDiesOnOneMachine", OwnerDiesOnOneMachine, {"ignore-marks"}},
    {"StepIsDropped", StepIsDropped, {"drop-without-note"}},
    {"ArrayIsRemoved", ArrayIsRemoved, {"ignore-marks"}},
    {"ArrayIsWidened", ArrayIsWidened, {"ignore-marks"}},
    {"ArrayIsWidenedBeforeTheFetch", ArrayIsWidenedBeforeTheFetch, {"held-cells-cover-shape"}},
    {"ArrayGrows", ArrayGrows, {"held-cells-cover-shape"}},
    {"UserIsRevoked", UserIsRevoked, {"revoke-without-note"}},
    {"ReaderForks", ReaderForks, {"inherit-slices"}},
    {"ReaderForksDuringAFetch", ReaderForksDuringAFetch, {"inherit-slices"}},
    {"NewCellsMeetAPausedReader", NewCellsMeetAPausedReader, {"note-new-cells"}},
    {"LoopOfOverwrites", LoopOfOverwrites, {"overwrite-without-note", "ignore-marks"}}};

class Stories : public testing::TestWithParam<Story> {};

TEST_P(Stories, KeepThePromises) { EXPECT_EQ(GetParam().run(), ""); }

INSTANTIATE_TEST_SUITE_P(ReadAhead, Stories, testing::ValuesIn(kStories),
                         [](const auto& info) { return info.param.name; });

#ifdef UPWELL_SABOTAGE
TEST(Sabotage, ReadAhead) {
  const absl::Cleanup repair = [] { active_sabotage.clear(); };
  for (const Story& story : kStories) {
    for (const char* bug : story.bugs) {
      active_sabotage = bug;
      EXPECT_NE(story.run(), "") << story.name << " with " << bug;
    }
  }
}
#endif

TEST(ReadAhead, AnOverwriteWaitsForNoReader) {
  Stage stage;
  stage.Fetch(stage.chunk);
  stage.reader->process.Pause();
  EXPECT_LT(stage.Write(stage.chunk), 100ms);
}

TEST(ReadAhead, CellsStayGoodUntilTheirRead) {
  Stage stage;
  stage.Fetch(stage.scenario.whole_step);
  stage.world.RunFor(1500ms);
  EXPECT_FALSE(stage.IsThere(FreshShape::kAll));
  EXPECT_TRUE(stage.IsThere(FreshShape::kAllButSteps));
}

TEST(ReadAhead, CellsAreFetchedAsSoonAsTheyAreWritten) {
  Stage stage;
  stage.Edit(edit::Resize{stage.scenario.array.id, {3, 10, 16}});
  stage.scenario.array.NoteLength(3, stage.scenario.testbed.witness.Tick());
  const Box step = stage.scenario.array.Slab(2, 3);
  EXPECT_TRUE(stage.scenario.Await(stage.scenario.Read(*stage.reader, step)).ok());
  stage.Fetch(step);
  stage.world.RunFor(1s);
  const std::int64_t step_bytes = step.cell_count() * stage.scenario.array.cell_bytes;
  EXPECT_EQ(stage.scenario.Total("read_ahead_bytes"), step_bytes);
  stage.Write({{2, 3}, {0, 5}, {0, 16}});
  stage.Write({{2, 3}, {5, 10}, {0, 16}});
  stage.world.RunFor(50ms);
  EXPECT_TRUE(stage.IsThere());
  EXPECT_EQ(stage.scenario.Total("read_ahead_bytes"), 2 * step_bytes);
}

}  // namespace
}  // namespace upwell::sim
