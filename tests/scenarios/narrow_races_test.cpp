// Races that seeds seldom hit. Each story also runs with its guard sabotaged, to show that it
// bites.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "base/sabotage.h"
#include "client/catalog/admin.h"
#include "client/catalog/snapshots.h"
#include "client/write/write.h"
#include "node/archive/archive_names.h"
#include "scenarios/scenario.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

// The new members do not have its pieces.
std::string CommitArrivesAfterAHandoff() {
  Scenario scenario(Scenario::Nodes(6));
  User& writer = scenario.AddUser("writer");
  scenario.Hold([](const Message& m) { return m.Calls<CommitMethod>(); });
  const Future<Status> write = scenario.Write(writer, scenario.whole_step);
  scenario.AwaitHeld();
  // Or it would ask again through a node.
  writer.process.Pause();
  for (Machine* keeper : scenario.Keepers()) scenario.world.Run(scenario.testbed.Drain(*keeper));
  scenario.AwaitWhole();
  // The committer never lags, so it must not be the new owner.
  Machine* lagging = nullptr;
  for (std::int64_t tile = 0; lagging == nullptr || lagging == &scenario.Committer(); ++tile)
    lagging = scenario.Keepers(tile / 8, tile % 8).front();

  User& reader = scenario.AddUser("reader");
  const std::string committer = scenario.Committer().host;
  // Its connections are then open.
  EXPECT_TRUE(scenario.Await(scenario.Read(reader, {{1, 2}, {0, 10}, {0, 16}})).ok());
  // Only the owner lags, since a commit waits until a second machine has seen it.
  scenario.Hold([&](const Message& m) { return m.from == committer && m.to == lagging->host; });
  writer.process.Resume();
  EXPECT_TRUE(scenario.Await(write).ok());
  for (std::int64_t row = 0; row < 10; row += 2) {
    for (std::int64_t column = 0; column < 16; column += 2) {
      scenario.Read(reader, {{0, 1}, {row, row + 1}, {column, column + 1}});
    }
  }
  scenario.world.RunFor(2s);
  return scenario.Finish();
}

// The load fails, and tries again under a root that has forgotten the step.
std::string StepIsDroppedWhileItLoads() {
  Scenario scenario(Scenario::Nodes(2));
  scenario.KeepNoHistory();
  Testbed& testbed = scenario.testbed;
  User& reader = scenario.AddUser("reader");
  scenario.world.Run(testbed.Flush());
  EXPECT_TRUE(scenario.world.Run(Evict(testbed.client, true)).ok());
  scenario.cluster.archive.conditions = {.away = true, .time_to_fail = {2s, 2s}};
  const Future<Status> read = scenario.Read(reader, {{1, 2}, {0, 2}, {0, 2}});
  scenario.world.RunFor(10ms);
  scenario.cluster.archive.conditions = {};
  EXPECT_TRUE(scenario.world.Run(testbed.witness.Drop(testbed.client, scenario.array, 1)).ok());
  scenario.world.Run(testbed.Flush());
  (void)scenario.Await(read);
  return scenario.Finish();
}

// The same, but the new root is a slice's, and the chunk has a piece that is later than that.
std::string StepIsDroppedAndArchivedInSlices() {
  NodeOptions options = Scenario::Nodes(2);
  options.shards = 1;
  options.limits.most_slice_bytes = 1;
  Scenario scenario(options);
  scenario.KeepNoHistory();
  Testbed& testbed = scenario.testbed;
  User& user = scenario.AddUser("user");
  User& reader = scenario.AddUser("reader");
  scenario.world.Run(testbed.Flush());
  for (const Box& box : {scenario.one_chunk, Box{{1, 2}, {0, 1}, {0, 1}},
                         Box{{0, 1}, {2, 4}, {0, 2}}, Box{{0, 1}, {4, 6}, {0, 2}}}) {
    EXPECT_TRUE(scenario.Await(scenario.Write(user, box)).ok());
  }
  scenario.world.RunFor(1s);
  EXPECT_TRUE(scenario.world.Run(Evict(testbed.client, true)).ok());
  scenario.cluster.archive.conditions = {.away = true, .time_to_fail = {200ms, 200ms}};
  const Future<Status> read = scenario.Read(reader, {{1, 2}, {0, 2}, {0, 2}});
  scenario.world.RunFor(10ms);
  scenario.cluster.archive.conditions = {};
  EXPECT_TRUE(scenario.world.Run(testbed.witness.Drop(testbed.client, scenario.array, 1)).ok());
  pb::AdminRequest flush;
  flush.set_flush(true);
  const auto start_flush = [&]() -> Task<> { (void)co_await Administer(*user.client, flush); };
  user.process.Spawn(start_flush());
  scenario.AwaitRecord([](const pb::Record& record) { return record.has_archived(); });
  scenario.cluster.archive.unwritable = "shards/";
  (void)scenario.Await(read);
  scenario.cluster.archive.unwritable.reset();
  return scenario.Finish();
}

// The same, but a snapshot's reader first loads the older image that is all the new root has.
std::string StepIsDroppedAndItsPastIsRead() {
  Scenario scenario(Scenario::Nodes(2));
  scenario.KeepNoHistory();
  World& world = scenario.world;
  Testbed& testbed = scenario.testbed;
  auto& archive = scenario.cluster.archive;
  const Box chunk{{1, 2}, {0, 2}, {0, 2}};
  User& present = scenario.AddUser("present");
  User& past = scenario.AddUser("past");
  const TakenSnapshot snapshot = *world.Run(testbed.witness.Snapshot(testbed.client, "old"));
  past.handle = *world.Run(testbed.witness.Open(testbed.client, scenario.array, snapshot));
  world.Run(testbed.Flush());
  const auto older = archive.objects;
  EXPECT_TRUE(scenario.Await(scenario.Write(present, chunk)).ok());
  world.Run(testbed.Flush());
  EXPECT_TRUE(world.Run(Evict(testbed.client, true)).ok());

  // The load waits for the newer image's pack until that has been collected.
  for (const auto& [name, bytes] : archive.objects) {
    if (name.starts_with("shards/") && !older.contains(name)) archive.hung.insert(name);
  }
  const Future<Status> read = scenario.Read(present, chunk);
  world.RunFor(10ms);
  EXPECT_TRUE(world.Run(testbed.witness.Drop(testbed.client, scenario.array, 1)).ok());
  world.Run(testbed.Flush());
  world.RunFor(500ms);
  EXPECT_TRUE(scenario.Await(scenario.Read(past, chunk)).ok());
  EXPECT_FALSE(read.ready());
  archive.hung.clear();
  (void)scenario.Await(read);
  return scenario.Finish();
}

// Two lives that begin from one backup may give the same version to different cells.
std::string BackupIsRestoredTwice() {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Scenario scenario(Scenario::Nodes(2), seed);
    World& world = scenario.world;
    Testbed& testbed = scenario.testbed;
    world.Run(testbed.Flush());
    EXPECT_EQ(world.Run(testbed.BackUp()).message(), "");
    for (const char* life : {"first", "second"}) {
      if (!world.Run(testbed.RestoreBackup())) break;
      User& user = scenario.AddUser(life);
      world.RunFor(10s);  // A cache replaces no block until it knows of its parity.
      // Each life's write then gets the same version, however many records its start took.
      for (Version at{}; Raw(at) < Raw(FirstVersionOfEra(EraOf(at))) + 200;) {
        const edit::SetAttributes edit{.array = scenario.array.id, .set = {{"title", "1"}}};
        at = *world.Run(Commit(testbed.client, {.edits = {edit}}));
      }
      EXPECT_TRUE(scenario.Await(scenario.Write(user, scenario.whole_step)).ok());
      world.Run(testbed.Flush());
      EXPECT_TRUE(world.Run(Evict(testbed.client, false)).ok());
      EXPECT_TRUE(scenario.Await(scenario.Read(user, scenario.whole_step)).ok());
      world.RunFor(30s);  // For the caches to save their listings.
      // A cache syncs nothing, so the next restore's power cut would otherwise mostly empty it.
      for (Machine& machine : scenario.cluster.machines) {
        for (const FileEntry& entry : machine.disk.entries()) {
          FileImage& file = machine.disk.file(entry.name);
          file.Sync(file.Mark(), machine.disk.on_durable);
        }
      }
      user.process.Kill();
    }
    if (const auto violation = testbed.witness.Verdict()) return violation->kind;
  }
  return "";
}

TEST(NarrowRaces, ARestoredClusterUsesNoBlockOfAnEarlierRestore) {
  EXPECT_EQ(BackupIsRestoredTwice(), "");
}

TEST(NarrowRaces, AStepThatIsDroppedWhileItLoadsDoesNotTurnToItsPast) {
  EXPECT_EQ(StepIsDroppedAndItsPastIsRead(), "");
}

TEST(NarrowRaces, ACommitThatAHandoffOvertookIsStagedAgain) {
  EXPECT_EQ(CommitArrivesAfterAHandoff(), "");
}

TEST(NarrowRaces, AStepThatIsDroppedWhileItLoadsDoesNotTurnToFill) {
  EXPECT_EQ(StepIsDroppedWhileItLoads(), "");
}

// The snapshot's load fails, and tries again under a root that has nothing as old as the snapshot.
TEST(NarrowRaces, AReadDoesNotShareTheLoadOfASnapshotThatIsReleasedMeanwhile) {
  Scenario scenario(Scenario::Nodes(2));
  World& world = scenario.world;
  Testbed& testbed = scenario.testbed;
  User& present = scenario.AddUser("present");
  User& past = scenario.AddUser("past");
  User& writer = scenario.AddUser("writer");
  world.Run(testbed.Flush());
  EXPECT_TRUE(world.Run(Evict(testbed.client, true)).ok());
  const TakenSnapshot snapshot = *world.Run(testbed.witness.Snapshot(testbed.client, "brief"));
  past.handle = *world.Run(testbed.witness.Open(testbed.client, scenario.array, snapshot));

  scenario.cluster.archive.conditions = {.away = true, .time_to_fail = {300ms, 300ms}};
  const Future<Status> pinned = scenario.Read(past, scenario.one_chunk);
  world.RunFor(10ms);
  const Future<Status> fresh = scenario.Read(present, scenario.one_chunk);
  world.RunFor(10ms);
  scenario.cluster.archive.conditions = {};
  EXPECT_TRUE(world.Run(ReleaseSnapshot(testbed.client, snapshot.info)).ok());
  EXPECT_TRUE(scenario.Await(scenario.Write(writer, scenario.one_chunk)).ok());
  world.Run(testbed.Flush());
  EXPECT_FALSE(scenario.Await(pinned).ok());
  EXPECT_TRUE(scenario.Await(fresh).ok());
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(NarrowRaces, ASliceKeepsWhatAReadUnderWayBuildsOn) {
  EXPECT_EQ(StepIsDroppedAndArchivedInSlices(), "");
}

#ifdef UPWELL_SABOTAGE
std::string With(const char* bug, std::string (*story)()) {
  active_sabotage = bug;
  const absl::Cleanup repair = [] { active_sabotage.clear(); };
  return story();
}

TEST(Sabotage, CommitWithoutAllAcks) {
  EXPECT_NE(
      With("commit-without-all-acks", CommitArrivesAfterAHandoff).find("all copies of a write"),
      std::string::npos);
}

TEST(Sabotage, CacheForgottenState) {
  EXPECT_TRUE(With("cache-forgotten-state", StepIsDroppedAndItsPastIsRead).starts_with("stale"));
}

TEST(Sabotage, KeepCacheOfAnotherLife) {
  EXPECT_NE(With("keep-cache-of-another-life", BackupIsRestoredTwice), "");
}

TEST(Sabotage, SliceDroppedChunk) {
  EXPECT_NE(With("slice-dropped-chunk", StepIsDroppedAndArchivedInSlices), "");
}

TEST(Sabotage, SkipRecheck) {
  EXPECT_TRUE(With("skip-recheck", StepIsDroppedWhileItLoads).starts_with("stale"));
}
#endif

}  // namespace
}  // namespace upwell::sim
