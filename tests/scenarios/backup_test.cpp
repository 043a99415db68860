// Backups of a simulated cluster.
#include "recovery/backup.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/catalog/sources.h"
#include "client/cluster/metadata.h"
#include "client/read/read.h"
#include "client/write/write.h"
#include "node/archive/archive_names.h"
#include "recovery/moments.h"
#include "recovery/restore.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

class Backups : public testing::Test {
 protected:
  Backups() { world.Run(scenario.testbed.Flush()); }

  Result<Backup> Run(BackupOptions options = {}) {
    return world.Run(BackUp(scenario.testbed.client, destination, std::move(options)));
  }
  Result<Recovery> Restore() {
    SimArchive copy(world);
    copy.objects = destination.objects;
    SimLogStore log(world);
    return world.Run(RecoverLog(world.runtime(), log, copy));
  }
  std::vector<BackupMoment> Moments() {
    return *world.Run(ListMoments(world.runtime(), destination));
  }
  // Checks every block of each moment, and gives their versions, oldest first.
  std::vector<Version> SoundMoments() {
    std::vector<Version> versions;
    for (const BackupMoment& moment : Moments()) {
      SimArchive copy(world);
      const auto then = AsOf({std::shared_ptr<void>(), &destination}, moment.taken_at);
      const Result<Backup> copied = world.Run(CopyBackup(world.runtime(), *then, copy));
      EXPECT_EQ(copied.status().message(), "");
      if (copied.ok()) versions.insert(versions.begin(), copied->version);
    }
    return versions;
  }
  void Rewrite() {
    ASSERT_TRUE(scenario.Await(scenario.Write(user, scenario.array.Slab(0, 2))).ok());
    world.Run(scenario.testbed.Flush());
  }
  void RewriteForGood() {
    Rewrite();
    scenario.EndHistory();
    world.Run(scenario.testbed.Flush());
  }
  static std::string& LargestIn(SimArchive& archive) {
    const auto size = [](const auto& object) {
      return ParseObjectName(object.first) ? object.second.size() : 0;
    };
    return std::ranges::max_element(archive.objects, {}, size)->second;
  }
  // So that one damaged pack is a loss.
  void SpoilParity() {
    for (auto& [name, bytes] : scenario.cluster.archive.objects) {
      if (name.ends_with(".parity")) bytes[0] ^= 1;
    }
  }

  Scenario scenario{Scenario::Nodes(3)};
  World& world = scenario.world;
  User& user = scenario.AddUser("user");
  SimArchive destination{world};
};

Task<Status> BackUpInto(Client& client, Archive& destination, Backup& backup) {
  Result<Backup> made = co_await BackUp(client, destination);
  if (made.ok()) backup = *made;
  co_return made.status();
}

// Bad transfers may make an index seem lost in one round, and the next round has it.
TEST_F(Backups, OneThatSucceedsThroughBadTransfersIsSound) {
  destination.is_backup = true;
  int succeeded = 0;
  for (int i = 0; i < 60; ++i) {
    destination.objects.clear();
    destination.conditions.latency = {50ms, 50ms};
    scenario.cluster.archive.garble_chance = 0.6;
    Backup backup;
    const Future<Status> done =
        Scenario::Start(user, BackUpInto(*user.client, destination, backup));
    world.RunFor(1s + i * 20ms);
    scenario.cluster.archive.garble_chance = 0;
    ASSERT_TRUE(scenario.Await(scenario.Write(user, scenario.one_chunk)).ok());
    world.Run(scenario.testbed.Flush());
    if (!scenario.Await(done).ok()) continue;
    ++succeeded;
    SimArchive copy(world);
    EXPECT_EQ(world.Run(CopyBackup(world.runtime(), destination, copy)).status().message(), "");
  }
  EXPECT_GT(succeeded, 0);
}

TEST_F(Backups, ASlowOneIsWholeThoughAllThatItCopiesIsRewritten) {
  const Version first = Run()->version;
  destination.objects.clear();
  destination.conditions.latency = {1s, 4s};
  Backup backup;
  const Future<Status> done = Scenario::Start(user, BackUpInto(*user.client, destination, backup));
  for (world.RunFor(1s); !done.ready(); world.RunFor(2s)) Rewrite();
  ASSERT_TRUE(done.value().ok()) << done.value().message();
  EXPECT_EQ(backup.version, first);
  EXPECT_EQ(Restore()->version, first);
  EXPECT_EQ(scenario.Finish(), "");
}

// A node that restarts forgets to spare the backup's objects. The backup is paused meanwhile, or it
// might tell the node again in time.
TEST_F(Backups, OneThatRestartsKeepOvertakingDoesNotCallTheArchiveDamaged) {
  destination.conditions.latency = {4s, 4s};
  Backup backup;
  User& admin = scenario.AddUser("admin");
  const Future<Status> done =
      Scenario::Start(admin, BackUpInto(*admin.client, destination, backup));
  for (; !done.ready(); world.RunFor(700ms)) {
    admin.process.Pause();
    for (Machine& machine : scenario.cluster.machines) scenario.cluster.Kill(machine, 1ms);
    Rewrite();
    world.RunFor(100ms);
    admin.process.Resume();
  }
  EXPECT_EQ(done.value().code(), Code::kUnavailable) << done.value().message();
  EXPECT_THAT(done.value().message(), testing::HasSubstr("run it again"));
}

TEST_F(Backups, ARepeatCopiesOnlyWhatIsNewOrDamagedAndDropsWhatIsOld) {
  const Backup first = *Run();
  EXPECT_EQ(first.copied_bytes, first.size_bytes);
  EXPECT_EQ(Run()->copied_bytes, 0);

  const auto sound = destination.objects;
  LargestIn(destination)[20] ^= 1;
  EXPECT_EQ(Run({.quick = true})->copied_bytes, 0);
  EXPECT_EQ(Run()->copied_bytes, std::ssize(LargestIn(destination)));
  EXPECT_EQ(destination.objects, sound);

  RewriteForGood();
  const Backup later = *Run({.keep = 1});
  EXPECT_EQ(destination.objects.size(), sound.size());
  EXPECT_GT(later.version, first.version);
  EXPECT_EQ(Restore()->version, later.version);
}

TEST_F(Backups, KeepTheLastMomentsWholeAndFreeTheRest) {
  std::vector<Version> made{Run()->version};  // It has no stamp, as those of 0.3.0.
  const std::size_t objects_of_one = destination.objects.size();
  for (int day = 1; day <= 5; ++day) {
    RewriteForGood();
    made.push_back(Run({.keep = 3, .read_unix_s = [day] { return day; }})->version);
    if (made.size() > 3) made.erase(made.begin());
    // A repeat with nothing new must not push a moment out.
    EXPECT_EQ(Run({.keep = 3, .read_unix_s = [day] { return day + 100; }})->moment_count,
              made.size());
    EXPECT_EQ(SoundMoments(), made);
    EXPECT_EQ(Moments().front().made_unix_s, day);
  }
  RewriteForGood();
  ASSERT_TRUE(Run({.keep = 1}).ok());
  EXPECT_EQ(destination.objects.size(), objects_of_one);
}

TEST_F(Backups, ARepeatFreesWhatTheLastOneCouldNot) {
  ASSERT_TRUE(Run().ok());
  const std::size_t objects_of_one = destination.objects.size();
  RewriteForGood();
  destination.undeletable = "shards/";
  EXPECT_NE(Run({.keep = 1})->why_unfreed, "");
  destination.undeletable.reset();
  ASSERT_TRUE(Run().ok());
  EXPECT_EQ(destination.objects.size(), objects_of_one);
}

TEST_F(Backups, LeaveAPlaceAloneThatOnlyLooksEmpty) {
  struct Unlisted : Archive {
    explicit Unlisted(Archive& shown) : real(shown) {}
    Task<Status> Put(std::string name, std::vector<Bytes> parts) override {
      return real.Put(name, parts);
    }
    Task<Result<Bytes>> Get(std::string name, std::int64_t offset, std::int64_t size) override {
      return real.Get(name, offset, size);
    }
    Task<Result<std::vector<ObjectEntry>>> List(std::string /*folder*/) override {
      co_return std::vector<ObjectEntry>();
    }
    Task<Status> Remove(std::string name) override { return real.Remove(name); }
    Archive& real;
  } place(destination);
  EXPECT_EQ(world.Run(BackUp(scenario.testbed.client, place)).code(), Code::kInvalidArgument);
  EXPECT_THAT(destination.objects, testing::IsEmpty());
}

TEST_F(Backups, LoseNoMomentWithAnyOneEmptyObject) {
  destination.is_backup = true;
  const auto clock = [&] { return world.now() / 1s; };
  std::vector<Version> made;
  for (int day = 0; day < 2; ++day, Rewrite()) made.push_back(Run({.read_unix_s = clock})->version);
  const auto sound = destination.objects;
  const std::int64_t first_unix_s = Moments().back().made_unix_s;
  for (const auto& [name, bytes] : sound) {
    if (!bytes.empty()) continue;
    SCOPED_TRACE(name);
    destination.objects = sound;
    destination.objects.erase(name);
    EXPECT_EQ(SoundMoments(), made);
    ASSERT_EQ(Run({.read_unix_s = clock}).status().message(), "");
    EXPECT_THAT(destination.objects, testing::IsSupersetOf(sound));
    EXPECT_EQ(Moments().back().made_unix_s, first_unix_s);
  }
}

TEST_F(Backups, KeepAMomentWhosePointOrStampsAreOutOfSight) {
  destination.is_backup = true;
  const BackupOptions options{.keep = 4, .read_unix_s = [&] { return world.now() / 1s + 1; }};
  for (int day = 0; day < 4; ++day, RewriteForGood()) ASSERT_TRUE(Run(options).ok());
  const auto sound = destination.objects;
  const std::vector<Version> made = SoundMoments();
  std::vector<BackupMoment> kept = Moments();
  kept.pop_back();
  for (const BackupMoment& moment : kept) {
    for (const bool stamps_too : {false, true}) {
      SCOPED_TRACE(fmt::format("{}, stamps too: {}", Raw(moment.taken_at), stamps_too));
      destination.objects = sound;
      const std::string stamp = fmt::format("{}{}-", kStampPrefix, Raw(moment.taken_at));
      for (const auto& [name, bytes] : sound) {
        if (ParseRecoveryPointName(name) == moment.taken_at ||
            (stamps_too && name.starts_with(stamp))) {
          destination.unseen.insert(name);
        }
      }
      EXPECT_EQ(Run(options).status().message(), "");
      destination.unseen.clear();
      EXPECT_THAT(SoundMoments(), testing::IsSupersetOf(std::span(made).last(3)));
    }
  }
}

// As 0.4.0 left them, with one copy of each stamp.
TEST_F(Backups, FindAndKeepAMomentThatHasLostItsOnlyStamp) {
  destination.is_backup = true;
  const BackupOptions options{.keep = 4, .read_unix_s = [&] { return world.now() / 1s + 1; }};
  std::vector<Version> made;
  for (int day = 0; day < 3; ++day, Rewrite()) made.push_back(Run(options)->version);
  std::erase_if(destination.objects, [](const auto& object) {
    return object.first.starts_with(kStampPrefix) && object.first.ends_with(".copy");
  });
  const auto sound = destination.objects;
  const std::vector<BackupMoment> stamped = Moments();
  for (const auto& [name, bytes] : sound) {
    if (!name.starts_with(kStampPrefix)) continue;
    SCOPED_TRACE(name);
    destination.objects = sound;
    destination.objects.erase(name);
    EXPECT_EQ(SoundMoments(), made);
    std::vector<Version> all = made;
    all.push_back(Run(options)->version);
    ASSERT_EQ(SoundMoments(), all);

    destination.objects[name];  // With it, the moment gets its time back.
    for (std::size_t i = 0; i < stamped.size(); ++i)
      EXPECT_EQ(Moments()[i + 1].made_unix_s, stamped[i].made_unix_s);
    EXPECT_EQ(Run({.keep = 1})->moment_count, 1U);
    EXPECT_THAT(SoundMoments(), testing::ElementsAre(all.back()));
  }
}

// A backup that has lost its lock may still store its point.
TEST_F(Backups, APointWhoseObjectsAreGoneIsNoMoment) {
  destination.is_backup = true;
  ASSERT_TRUE(Run().ok());
  auto late = destination.objects;
  std::erase_if(late, [](const auto& object) { return !object.first.starts_with("recovery/"); });
  Rewrite();
  std::vector<Version> made{Run({.keep = 1})->version};
  destination.objects.insert(late.begin(), late.end());
  EXPECT_EQ(SoundMoments(), made);
  for (const bool stays : {true, false}) {
    Rewrite();
    const Backup next = *Run({.keep = 3});
    made.push_back(next.version);
    EXPECT_EQ(next.moment_count, made.size());
    EXPECT_EQ(SoundMoments(), made);
    EXPECT_EQ(destination.objects.contains(late.begin()->first), stays);
  }
}

TEST_F(Backups, OneWithoutItsLabelIsStillRefusedToAnotherCluster) {
  ASSERT_TRUE(Run({.read_unix_s = [] { return 1; }}).ok());
  std::erase_if(destination.objects, [](const auto& object) {
    return object.second.empty() && !object.first.starts_with("backup/upwell-moment");
  });
  Scenario other(Scenario::Nodes(3), /*seed=*/2);
  other.world.Run(other.testbed.Flush());
  SimArchive copy(other.world);
  copy.objects = destination.objects;
  EXPECT_EQ(other.world.Run(BackUp(other.testbed.client, copy)).code(), Code::kAlreadyExists);
}

TEST_F(Backups, DamageInTheArchiveFailsItAndLeavesTheLastOneWhole) {
  const Version first = Run()->version;
  RewriteForGood();
  world.RunFor(2s);
  SpoilParity();
  LargestIn(scenario.cluster.archive)[20] ^= 1;
  EXPECT_EQ(Run().code(), Code::kDataLoss);
  EXPECT_EQ(Restore()->version, first);
  EXPECT_THAT(Run({.if_damaged = IfDamaged::kGoOn})->damage,
              testing::ElementsAre(testing::HasSubstr("is damaged")));
}

class BackupsOfDamage : public Backups {
 protected:
  BackupsOfDamage() {
    destination.is_backup = true;
    scenario.testbed.witness.data_may_seem_lost = true;
    EXPECT_TRUE(world.Run(Evict(scenario.testbed.client, true)).ok());
  }

  // Write-back then archives what is left of each chunk, and holds the pack.
  void CutThePackAndWriteIntoItsChunks() {
    SpoilParity();
    LargestIn(scenario.cluster.archive).resize(1);
    for (std::int64_t y = 0; y < 10; y += 2) {
      const Box row{{0, 2}, {y, y + 1}, {0, 16}};
      ASSERT_TRUE(scenario.Await(scenario.Write(user, row)).ok());
    }
    world.Run(scenario.testbed.Flush());
  }
  Status RestoreTheArray() {
    return world.Run(upwell::Restore(scenario.testbed.client, destination, "ocean", "again"))
        .status();
  }
};

TEST_F(BackupsOfDamage, KeepTheSoundCopyOfAHeldPackAndRestoreFromIt) {
  ASSERT_TRUE(Run().ok());
  const auto sound = destination.objects;
  CutThePackAndWriteIntoItsChunks();
  ASSERT_EQ(Run().status().message(), "");
  EXPECT_THAT(destination.objects, testing::IsSupersetOf(sound));
  EXPECT_EQ(RestoreTheArray().message(), "");
}

TEST_F(BackupsOfDamage, ReplaceNoSoundCopyThatIsOutOfSight) {
  ASSERT_TRUE(Run().ok());
  const auto sound = destination.objects;
  const auto back_up_without_seeing = [&](std::set<std::string>& hidden) {
    for (const auto& [name, bytes] : sound) {
      if (bytes == LargestIn(destination)) hidden.insert(name);
    }
    EXPECT_EQ(Run({.if_damaged = IfDamaged::kGoOn}).status().message(), "");
    hidden.clear();
    EXPECT_THAT(destination.objects, testing::IsSupersetOf(sound));
  };
  SpoilParity();
  std::string& pack = LargestIn(scenario.cluster.archive);
  pack.resize(pack.size() - 100);
  pack[20] ^= 1;
  back_up_without_seeing(destination.unseen);
  back_up_without_seeing(destination.hollow);
  CutThePackAndWriteIntoItsChunks();
  back_up_without_seeing(destination.unseen);
}

TEST_F(BackupsOfDamage, NameTheCellsThatWriteBackHasPassedOver) {
  CutThePackAndWriteIntoItsChunks();
  EXPECT_EQ(Run().code(), Code::kDataLoss);
  EXPECT_THAT(Run({.if_damaged = IfDamaged::kGoOn})->damage,
              testing::Contains(testing::HasSubstr("of 'ocean'")));
}

TEST_F(BackupsOfDamage, WithoutAnIndexReplaceNothing) {
  ASSERT_TRUE(Run().ok());
  const auto sound = destination.objects;
  for (auto& [name, bytes] : scenario.cluster.archive.objects) {
    if (name.starts_with("shards/0/")) bytes.resize(bytes.size() / 2);
  }
  EXPECT_EQ(Run().code(), Code::kDataLoss);
  EXPECT_EQ(destination.objects, sound);
  EXPECT_THAT(Run({.if_damaged = IfDamaged::kGoOn})->damage, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(destination.objects, sound);
}

TEST_F(BackupsOfDamage, JoinTheSoundBlocksOfBothCopies) {
  ASSERT_TRUE(Run().ok());
  const auto sound = destination.objects;
  LargestIn(destination)[20] ^= 1;
  LargestIn(scenario.cluster.archive).resize(200);
  EXPECT_EQ(Run().status().message(), "");
  EXPECT_EQ(destination.objects, sound);
}

TEST_F(BackupsOfDamage, ReplaceACopyThatCannotBeRead) {
  ASSERT_TRUE(Run().ok());
  const std::string* largest = &LargestIn(destination);
  for (const auto& [name, bytes] : destination.objects) {
    if (&bytes == largest) destination.unreadable.insert(name);
  }
  EXPECT_EQ(Run().status().message(), "");
  EXPECT_EQ(RestoreTheArray().message(), "");
}

TEST_F(Backups, OneSucceedsThoughAnEarlierMomentCannotBeReadAndLeavesThatWhole) {
  destination.is_backup = true;
  const BackupOptions options{.read_unix_s = [&] { return world.now() / 1s + 1; }};
  ASSERT_TRUE(Run(options).ok());
  const auto first = destination.objects;
  for (const std::string_view cold : {"recovery/", "shards/"}) {
    RewriteForGood();
    for (const auto& [name, bytes] : first) {
      if (name.starts_with(cold)) destination.unreadable.insert(name);
    }
    const Result<Backup> backup = Run(options);
    EXPECT_EQ(backup.status().message(), "") << cold;
    if (backup.ok() && cold == "recovery/") {
      EXPECT_THAT(ToString(*backup), testing::HasSubstr("cannot read"));
    }
    destination.unreadable.clear();
  }
  EXPECT_EQ(SoundMoments().size(), 3U);
}

TEST_F(Backups, AMomentIsNotDatedBeforeAWriteThatItHas) {
  destination.conditions.latency = {1s, 1s};
  const auto clock = [&] { return world.now() / 1s; };
  ASSERT_TRUE(Run({.read_unix_s = clock}).ok());
  Rewrite();
  const std::int64_t began = clock();
  ASSERT_TRUE(Run({.read_unix_s = clock}).ok());
  // It may choose a newer point for as long as it waits for the destination.
  EXPECT_GT(Moments().front().made_unix_s, began);
}

TEST_F(Backups, OneOfAnEarlierStateIsRefusedAndHarmsNoMoment) {
  ASSERT_TRUE(Run().ok());
  SimArchive earlier(world);
  earlier.objects = destination.objects;
  Rewrite();
  ASSERT_TRUE(Run().ok());
  const auto sound = destination.objects;
  EXPECT_EQ(world.Run(CopyBackup(world.runtime(), earlier, destination)).code(),
            Code::kAlreadyExists);
  EXPECT_EQ(destination.objects, sound);
}

TEST_F(Backups, HaveAWriteOverAttachedFilesThatAreAway) {
  Client& client = scenario.testbed.client;
  SimSources& sources = scenario.testbed.sources;
  const ArraySpec spec{.name = "a", .shape = {3}, .dtype = "S1", .chunks = {4}, .attached = true};
  ASSERT_TRUE(world.Run(Commit(client, {.edits = {edit::CreateArray{spec}}})).ok());
  const ArrayId id = (*world.Run(OpenArray(client, "a")))->array_id();
  const SourcePart part{.path = "/data/abc",
                        .pin = sources.Put("/data/abc", "abc"),
                        .shape = {3},
                        .encoding = {.dtype = "S1"},
                        .plain = PlainCells{0, {1}}};
  const edit::Attach attach = *world.Run(PrepareSource(client, id, 0, {&part, 1}));
  ASSERT_TRUE(world.Run(Commit(client, {.edits = {attach}})).ok());
  sources.mounted = false;
  const BoxWrite write{Raw(id), {{1, 2}}, std::as_bytes(std::span("X", 1))};
  ASSERT_TRUE(world.Run(Commit(client, {.writes = {write}})).ok());
  world.Run(scenario.testbed.Flush());
  ASSERT_EQ(Run().status().message(), "");

  sources.mounted = true;
  ASSERT_EQ(world.Run(upwell::Restore(client, destination, "a", "b")).status().message(), "");
  const auto copy = *world.Run(OpenArray(client, "b"));
  const Box all{{0, 3}};
  std::string letters(3, 0);
  ASSERT_TRUE(
      world.Run(Read(client, *copy, {&all, 1}, std::as_writable_bytes(std::span(letters)))).ok());
  EXPECT_EQ(letters, "aXc");
}

TEST_F(Backups, NeedNoWriteToTheArchive) {
  scenario.cluster.archive.read_only = scenario.cluster.archive.refuses_probes = true;
  EXPECT_EQ(Run().status().message(), "");
  EXPECT_TRUE(Restore().ok());
}

TEST_F(Backups, LeaveAllOtherFilesAlone) {
  const std::map<std::string, std::string> others{{"backup/notes", "a"},
                                                  {"manifests/0000000000000001-deploy.yaml", "b"},
                                                  {"manifests/tape.sha256", "c"},
                                                  {"recovery/00000000000000000001-plan.txt", "d"},
                                                  {"shards/00000/readme", "e"}};
  destination.objects = others;
  ASSERT_TRUE(Run().ok());
  Rewrite();
  ASSERT_TRUE(Run().ok());
  EXPECT_THAT(destination.objects, testing::IsSupersetOf(others));
}

TEST_F(Backups, OfTwoAtOnceOneIsRefused) {
  destination.conditions.latency = {1s, 2s};
  for (const Duration lead : std::array<Duration, 3>{0s, 1s, 20s}) {
    Backup backup;
    destination.objects.clear();
    const auto first = Scenario::Start(user, BackUpInto(*user.client, destination, backup));
    world.RunFor(lead);
    const Status second = Run().status();
    const std::array codes{scenario.Await(first).code(), second.code()};
    EXPECT_THAT(codes, testing::UnorderedElementsAre(Code::kOk, Code::kAlreadyExists));
    EXPECT_TRUE(Restore().ok());
  }
}

TEST_F(Backups, OneThatPausesAnywhereCannotHarmTheOneThatTakesOver) {
  destination.conditions.latency = {100ms, 100ms};
  ASSERT_TRUE(Run().ok());
  for (Duration pause_after = 0s;; pause_after += 300ms) {
    Rewrite();
    Backup slow;
    User& admin = scenario.AddUser(fmt::format("admin-{}", pause_after / 1ms));
    const auto done = Scenario::Start(admin, BackUpInto(*admin.client, destination, slow));
    world.RunFor(pause_after);
    if (done.ready()) break;
    admin.process.Pause();
    Rewrite();
    const Result<Backup> quick = Run();
    ASSERT_TRUE(quick.ok()) << quick.status().message();
    admin.process.Resume();
    std::ignore = scenario.Await(done);
    const Result<Recovery> restored = Restore();
    ASSERT_TRUE(restored.ok()) << restored.status().message();
    EXPECT_EQ(restored->version, quick->version);
    EXPECT_EQ(SoundMoments().back(), quick->version);
  }
}

TEST_F(Backups, OneThatCheckpointsKeepOvertakingDoesNotCallThePointDamaged) {
  scenario.cluster.archive.stall_chance = 0.9;  // Only reads stall.
  for (int i = 0; i < 5; ++i) {
    Backup backup;
    const auto done = Scenario::Start(user, BackUpInto(*user.client, destination, backup));
    for (int rewrites = 0; rewrites < 40 && !done.ready(); ++rewrites) {
      const Transaction edit{
          .edits = {edit::SetAttributes{.array = scenario.array.id,
                                        .set = {{"n", std::to_string(rewrites)}}}}};
      ASSERT_TRUE(world.Run(Commit(scenario.testbed.client, edit)).ok());
      world.Run(scenario.testbed.Flush());
    }
    EXPECT_EQ(scenario.Await(done).message(), "");
  }
}

TEST(BackupOfHoles, WaitsForTheDisksThatHaveTheWrite) {
  Scenario scenario(Scenario::Nodes(5));
  World& world = scenario.world;
  world.Run(scenario.testbed.Flush());
  ASSERT_TRUE(scenario.Await(scenario.Write(scenario.AddUser("user"), scenario.one_chunk)).ok());
  for (Machine* keeper : scenario.Keepers()) scenario.cluster.PowerOff(*keeper, 1h);
  scenario.AwaitRecord([](const pb::Record& record) { return record.has_losses(); });
  scenario.AwaitRecord([](const pb::Record& record) { return record.has_recoverable(); });
  SimArchive destination(world);
  const auto back_up = [&](IfDamaged if_damaged) {
    return world.Run(BackUp(scenario.testbed.client, destination, {.if_damaged = if_damaged}));
  };
  EXPECT_EQ(back_up(BackupOptions().if_damaged).code(), Code::kUnavailable);
  EXPECT_EQ(back_up(IfDamaged::kGoOn)->damage.size(), 1U);

  scenario.cluster.StartAll();
  world.Run(scenario.testbed.Flush());
  world.RunFor(1min);
  EXPECT_EQ(back_up(BackupOptions().if_damaged).status().message(), "");
}

TEST_F(Backups, NeverGoIntoAClustersArchiveOrAnotherClustersBackup) {
  for (const auto& objects :
       {scenario.cluster.archive.objects,
        {{"backup/0000000000000005-0000000000000000", ""}, {"cluster/0000000000000005", ""}},
        {{"recovery/00000000000000000007", "of an archive that lost its marker"}}}) {
    destination.objects = objects;
    EXPECT_EQ(Run().code(), Code::kAlreadyExists);
    EXPECT_EQ(destination.objects, objects);
  }
}

}  // namespace
}  // namespace upwell::sim
