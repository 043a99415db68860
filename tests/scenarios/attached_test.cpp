// Attached files under a simulated cluster: writes on top, sources that go, and what outlasts them.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/catalog/losses.h"
#include "client/catalog/snapshots.h"
#include "client/catalog/sources.h"
#include "client/cluster/metadata.h"
#include "client/read/read.h"
#include "client/write/write.h"
#include "recovery/backup.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

// An array of letters, in chunks of four.
class Attached : public testing::Test {
 protected:
  Attached() {
    const ArraySpec spec{.name = "a",
                         .shape = {6},
                         .dtype = "S1",
                         .chunks = {4},
                         .fill_value = ".",
                         .attached = true};
    EXPECT_TRUE(Change({.edits = {edit::CreateArray{spec}}}).ok());
    reader = *world.Run(OpenArray(client, "a"));
    EXPECT_TRUE(Change({.edits = {Prepare(0, "abc")}}).ok());
    EXPECT_THAT(Read(0, 2), HasSubstr("still being attached"));
    EXPECT_TRUE(Change({.edits = {Prepare(3, "def")}}).ok());
  }

  std::uint64_t id() const { return Raw(reader->array_id()); }
  Status Change(const Transaction& transaction) {
    return world.Run(Commit(client, transaction)).status();
  }
  edit::Attach Prepare(std::int64_t start, const std::string& letters) {
    const SourcePart part{.path = "/data/" + letters,
                          .pin = sources.Put("/data/" + letters, letters),
                          .start = start,
                          .shape = {std::ssize(letters)},
                          .encoding = {.dtype = "S1"},
                          .plain = PlainCells{0, {1}}};
    return *world.Run(PrepareSource(client, reader->array_id(), 0, {&part, 1}));
  }
  BoxWrite Letters(std::int64_t start, std::string_view letters) const {
    return {id(), {{start, start + std::ssize(letters)}}, std::as_bytes(std::span(letters))};
  }
  std::string Read(std::int64_t start, std::int64_t stop) {
    std::string letters(stop - start, 0);
    const Box box{{start, stop}};
    const auto read = world.Run(
        upwell::Read(client, *reader, {&box, 1}, std::as_writable_bytes(std::span(letters))));
    return read.ok() ? letters : read.status().message();
  }
  void ForgetAll() {
    world.Run(scenario.testbed.Flush());
    ASSERT_TRUE(world.Run(Evict(client, true)).ok());
  }
  static std::vector<std::string> Manifests(const SimArchive& archive) {
    std::vector<std::string> names;
    for (const auto& [name, object] : archive.objects) {
      if (name.starts_with("manifests/")) names.push_back(name);
    }
    return names;
  }

  Scenario scenario{Scenario::Nodes(3)};
  World& world = scenario.world;
  Client& client = scenario.testbed.client;
  SimSources& sources = scenario.testbed.sources;
  SimArchive& archive = scenario.cluster.archive;
  std::shared_ptr<Reader> reader;
};

TEST_F(Attached, TheDiskCacheSparesTheSource) {
  EXPECT_EQ(Read(0, 6), "abcdef");
  world.RunFor(1s);
  ASSERT_TRUE(world.Run(Evict(client, false)).ok());
  const std::int64_t reads = sources.reads;
  EXPECT_EQ(Read(0, 6), "abcdef");
  EXPECT_EQ(sources.reads, reads);
}

TEST_F(Attached, EvictionCoversCopiesThatASlowDiskIsStillWriting) {
  for (Machine& machine : scenario.cluster.machines) machine.disk.conditions.latency = {2s, 2s};
  EXPECT_EQ(Read(0, 4), "abcd");
  world.RunFor(10ms);
  for (Machine& machine : scenario.cluster.machines) machine.disk.conditions = {};
  ASSERT_TRUE(world.Run(Evict(client, true)).ok());
  world.RunFor(5s);
  const std::int64_t reads = sources.reads;
  EXPECT_EQ(Read(0, 4), "abcd");
  EXPECT_GT(sources.reads, reads);
}

TEST_F(Attached, AnAppendBeginsAtTheNextChunk) {
  EXPECT_EQ(Read(4, 6), "ef");
  const edit::Attach attach = Prepare(6, "ghijk");
  EXPECT_EQ(attach.start, 8);
  EXPECT_EQ(Change({.edits = {attach}}).code(), Code::kOutOfRange);
  const Transaction append{.edits = {attach, edit::Resize{id(), {12}}},
                           .writes = {Letters(6, "gh")}};
  ASSERT_TRUE(Change(append).ok());
  EXPECT_EQ(Change(append).code(), Code::kShapeChanged);
  EXPECT_EQ(Read(0, 12), "abcdefghijk.");
  ForgetAll();
  EXPECT_EQ(Read(0, 12), "abcdefghijk.");
}

TEST_F(Attached, FillOnTopHidesTheSource) {
  ASSERT_TRUE(Change({.writes = {Letters(0, "....")}}).ok());
  ForgetAll();
  EXPECT_EQ(Read(0, 6), "....ef");
}

TEST_F(Attached, AWriteOnTopOutlastsASourceThatIsAway) {
  sources.mounted = false;
  ASSERT_TRUE(Change({.writes = {Letters(1, "X")}}).ok());
  ForgetAll();
  EXPECT_THAT(Read(0, 4), testing::ContainsRegex("/data/(abc|def) has gone"));
  const auto losses = world.Run(FindLosses(client, LossAction::kList));
  ASSERT_FALSE(losses->empty());
  EXPECT_EQ(losses->front().cells, (Box{{0, 4}}));
  EXPECT_EQ(losses->front().cause, Loss::Cause::kSource);

  sources.mounted = true;
  EXPECT_EQ(Read(0, 6), "aXcdef");
  scenario.AwaitWhole();
  ForgetAll();
  sources.mounted = false;
  EXPECT_EQ(Read(0, 4), "aXcd");
}

TEST_F(Attached, ASourceThatDoesNotAnswerHoldsUpNoFlush) {
  sources.conditions.away = true;
  ASSERT_TRUE(Change({.writes = {Letters(1, "X")}}).ok());
  ForgetAll();
  sources.conditions.away = false;
  EXPECT_EQ(Read(0, 6), "aXcdef");
}

TEST_F(Attached, ASourceThatHasComeBackIsNotListedAsLost) {
  sources.mounted = false;
  EXPECT_THAT(Read(0, 6), HasSubstr("has gone"));
  EXPECT_THAT(*world.Run(FindLosses(client, LossAction::kList)), Not(IsEmpty()));
  sources.mounted = true;
  EXPECT_THAT(*world.Run(FindLosses(client, LossAction::kList)), IsEmpty());
}

TEST_F(Attached, EvictionCoversAChunkWhoseSourceWasAwayJustBefore) {
  sources.mounted = false;
  EXPECT_THAT(Read(0, 4), HasSubstr("has gone"));
  sources.mounted = true;
  EXPECT_EQ(Read(0, 4), "abcd");
  sources.Put("/data/abc", "xyz");
  ASSERT_TRUE(world.Run(Evict(client, true)).ok());
  EXPECT_THAT(Read(0, 4), HasSubstr("/data/abc has changed"));
}

TEST_F(Attached, EvictionCoversAChunkThatIsStillLoading) {
  sources.conditions.latency = {3s, 3s};
  User& user = scenario.AddUser("reader");
  const auto read = [&]() -> Task<Status> {
    UPWELL_CO_LET(own, co_await OpenArray(*user.client, "a"));
    const Box box{{0, 3}};
    std::array<std::byte, 3> cells{};
    co_return (co_await upwell::Read(*user.client, *own, {&box, 1}, cells)).status();
  };
  const Future<Status> early = Scenario::Start(user, read());
  world.RunFor(3100ms);
  sources.conditions = {};
  sources.Put("/data/abc", "xyz");
  ASSERT_TRUE(world.Run(Evict(client, true)).ok());
  EXPECT_THAT(Read(0, 3), HasSubstr("/data/abc has changed"));
  std::ignore = scenario.Await(early);
  EXPECT_THAT(Read(0, 3), HasSubstr("/data/abc has changed"));
}

TEST_F(Attached, EvictionCoversANodeThatIsLate) {
  Dice dice(1);
  for (int turn = 0; turn < 60; ++turn, world.RunFor(20s)) {
    sources.Put("/data/abc", "abc");
    ASSERT_TRUE(world.Run(Evict(client, true)).ok());
    Process& late = *dice.Pick(scenario.cluster.machines).process;
    late.SlowDown(dice.OneOf({300, 1000, 3000}));
    EXPECT_EQ(Read(0, 3), "abc");
    world.RunFor(dice.Between({0s, 100ms}));
    sources.Put("/data/abc", "xyz");
    world.RunFor(dice.Between({0s, 300ms}));
    ASSERT_TRUE(world.Run(Evict(client, true)).ok());
    late.SlowDown(1);
    world.RunFor(dice.Between({0s, 100ms}));
    EXPECT_THAT(Read(0, 3), HasSubstr("/data/abc has changed")) << turn;
  }
}

TEST_F(Attached, AChangedFileFailsOnlyItsOwnChunks) {
  sources.Put("/data/abc", "xyz");
  EXPECT_THAT(Read(0, 6), HasSubstr("/data/abc has changed"));
  EXPECT_EQ(Read(4, 6), "ef");
  ASSERT_TRUE(Change({.writes = {Letters(0, "ABCD")}}).ok());
  EXPECT_EQ(Read(0, 6), "ABCDef");
}

TEST_F(Attached, TheSameCellsAreAcceptedUnderAnyModeOrTime) {
  sources.ChangeMode("/data/abc");
  sources.Put("/data/def", "def");
  ASSERT_TRUE(Change({.writes = {Letters(1, "X")}}).ok());
  EXPECT_EQ(Read(0, 6), "aXcdef");
  EXPECT_TRUE(world.Run(PrepareRefresh(client, reader->array_id())).ok());
}

TEST_F(Attached, ARefreshNamesAChangeAndDoesNotAcceptIt) {
  sources.PutUnseen("/data/def", "dxf");
  EXPECT_THAT(world.Run(PrepareRefresh(client, reader->array_id())).status().message(),
              HasSubstr("/data/def has changed"));
  EXPECT_THAT(Read(4, 6), HasSubstr("/data/def has changed"));
}

TEST_F(Attached, AFileThatWasNotReadAtFirstIsHeldToItsFirstRead) {
  sources.on_tape.insert("/data/ghij");
  ASSERT_TRUE(Change({.edits = {Prepare(6, "ghij"), edit::Resize{id(), {10}}}}).ok());
  sources.on_tape.clear();
  EXPECT_EQ(Read(8, 10), "ij");
  sources.PutUnseen("/data/ghij", "ghxx");
  ForgetAll();
  EXPECT_THAT(Read(8, 10), HasSubstr("/data/ghij has changed"));
}

TEST_F(Attached, AFileThatWasNotReadAtFirstSoonGetsAChecksumForAllNodes) {
  sources.on_tape.insert("/data/ghij");
  ASSERT_TRUE(Change({.edits = {Prepare(6, "ghij"), edit::Resize{id(), {10}}}}).ok());
  sources.on_tape.clear();
  world.RunFor(30s);
  sources.ChangeMode("/data/ghij");
  EXPECT_EQ(Read(8, 10), "ij");
  sources.PutUnseen("/data/ghij", "ghxx");
  ForgetAll();
  EXPECT_THAT(Read(8, 10), HasSubstr("/data/ghij has changed"));
}

TEST_F(Attached, AStoredChecksumFindsDamageUnderTheOldStampAfterARestart) {
  sources.on_tape.insert("/data/ghij");
  ASSERT_TRUE(Change({.edits = {Prepare(6, "ghij"), edit::Resize{id(), {10}}}}).ok());
  sources.on_tape.clear();
  ASSERT_TRUE(world.Run(ChecksumSource(client, reader->array_id(), 6)).ok());
  for (Machine& machine : scenario.cluster.machines) scenario.cluster.Kill(machine, 1s);
  sources.PutUnseen("/data/ghij", "ghxx");
  world.RunFor(10s);
  EXPECT_THAT(Read(8, 10), HasSubstr("/data/ghij has changed"));
}

TEST_F(Attached, ABackupHoldsTheManifestsAndSaysWhatItLacks) {
  world.Run(scenario.testbed.Flush());
  const std::vector<std::string> names = Manifests(archive);
  archive.objects[names.front()][0] ^= 1;
  SimArchive destination(world);
  const Result<Backup> backup = world.Run(BackUp(client, destination));
  ASSERT_TRUE(backup.ok()) << backup.status().message();
  EXPECT_THAT(ToString(*backup), HasSubstr("does not hold the source files of 1 attached"));
  EXPECT_THAT(ToString(*backup), HasSubstr("a, from \"/data/abc\""));
  EXPECT_EQ(Manifests(destination), names);
  EXPECT_EQ(destination.objects[names[0]], archive.objects[names[1]]);

  destination.objects.erase(names[0]);
  destination.objects.erase(names[1]);
  SimLogStore log(world);
  EXPECT_THAT(world.Run(RecoverLog(world.runtime(), log, destination)).status().message(),
              HasSubstr(names[0]));
}

TEST_F(Attached, ALostManifestCostsNothingInASnapshotFromBeforeTheFirstFile) {
  const std::vector<std::string> others = Manifests(archive);
  const ArraySpec spec{.name = "b", .shape = {4}, .dtype = "S1", .chunks = {4}};
  ASSERT_TRUE(Change({.edits = {edit::CreateArray{spec}}}).ok());
  reader = *world.Run(OpenArray(client, "b"));
  ASSERT_TRUE(world.Run(TakeSnapshot(client, reader->array_id(), {}, "early")).ok());
  ASSERT_TRUE(Change({.edits = {Prepare(4, "wxyz"), edit::Resize{id(), {8}}}}).ok());
  ForgetAll();
  for (const std::string& name : Manifests(archive)) {
    if (std::ranges::count(others, name) == 0) archive.objects.erase(name);
  }
  EXPECT_EQ(world.Run(FindLosses(client, LossAction::kList))->size(), 1U);
}

TEST_F(Attached, ASnapshotKeepsTheManifestsUntilItIsReleased) {
  const auto snapshot = world.Run(TakeSnapshot(client, reader->array_id(), {}, "kept"));
  ASSERT_TRUE(Change({.edits = {edit::Remove{"a"}}}).ok());
  scenario.EndHistory("a");
  ForgetAll();
  world.RunFor(10s);
  reader = *world.Run(OpenArray(client, "a", *snapshot));
  EXPECT_EQ(Read(0, 6), "abcdef");
  ASSERT_TRUE(world.Run(ReleaseSnapshot(client, *snapshot)).ok());
  ForgetAll();
  EXPECT_TRUE(world.RunUntil([&] { return Manifests(archive).empty(); }, 60s));
}

}  // namespace
}  // namespace upwell::sim
