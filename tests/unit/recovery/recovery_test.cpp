// Tests of recovery from the archive, and of its account of what was lost.
#include "recovery/recovery.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/units.h"
#include "log/apply/machine.h"
#include "node/archive/archive_names.h"
#include "node/archive/markers.h"
#include "node/archive/recovery_points.h"
#include "recovery/recovery_losses.h"
#include "sim/runtime/archive.h"
#include "sim/runtime/disk.h"
#include "sim/runtime/log_store.h"
#include "sim/runtime/world.h"
#include "tiers/archive/shard_update.h"
#include "tiers/journal/journal_files.h"

namespace upwell {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr ArrayId kArray{1};
constexpr std::uint64_t kDecidedWrite = 77;

ChunkKey Chunk(std::uint32_t step, std::uint32_t tile) { return {kArray, step, {tile}}; }

// The archive of a cluster whose log is gone. Its recovery point is at version 100.
class RecoveryTest : public testing::Test {
 protected:
  RecoveryTest() {
    auto catalog = std::make_shared<Catalog>();
    auto layout = std::make_shared<Layout>(Layout{
        .array = kArray, .rank = 2, .chunk_shape = {1, 10}, .fill_value = std::string(1, 0)});
    catalog->Put(std::make_shared<ArrayEntry>(ArrayEntry{
        .spec =
            {"sea", {8, 25}, "uint8", {1, 10}, {"t", "x"}, "t", {"x"}, layout->fill_value, "none"},
        .layout = layout}));
    point_.catalog = catalog;
    point_.found.set_cluster_id(5);
    point_.found.set_shard_count(1);
    point_.version = Version{100};
    point_.horizon = Version{50};
    point_.next_array = 2;
    point_.decided = {kDecidedWrite};
    point_.nodes[NodeId{1}].registration.set_node(1);
    point_.nodes[NodeId{1}].member = point_.committer = MemberId{2};
    point_.members[MemberId{2}] = {NodeId{1}};
    point_.shards = {{.write_set = {{MemberId{2}, NodeId{1}, pb::ROLE_SERVING}},
                      .revision = Version{101},
                      .root = Upload({}, Chunk(0, 0), Version{90})}};
    archive_.objects[MarkerName(5)];
    archive_.objects[RecoveryPointName(Version{102})] = EncodeRecoveryPoint(point_).text();
  }

  std::string Upload(ShardRoot base, ChunkKey chunk, Version version) {
    ShardUpdate update(index_, std::move(base), {{kLatest, [](const ChunkKey&) { return true; }}},
                       kMiB);
    EXPECT_TRUE(world_.Run(update.Add(chunk, version, Bytes::Copy("block"))).ok());
    return *world_.Run(update.Finish());
  }

  void Stage(std::vector<Piece> pieces) {
    Journal journal(world_.runtime(), disk_, kMiB, counters_);
    ASSERT_TRUE(world_.Run(journal.Recover()).ok());
    ASSERT_TRUE(world_.Run(journal.Append(std::move(pieces))).ok());
  }

  Result<Recovery> Recover(LogStore& log, IfDamaged if_damaged = IfDamaged::kFail) {
    return world_.Run(RecoverLog(world_.runtime(), log, archive_, if_damaged));
  }
  Result<std::vector<LostWrites>> Losses() {
    return world_.Run(FindLostWrites(world_.runtime(), archive_, {&disk_}));
  }

  sim::World world_;
  sim::SimArchive archive_{world_};
  sim::SimLogStore log_{world_};
  sim::SimDisk disk_{world_};
  Counters counters_;
  ArchiveIndex index_{world_.runtime(), archive_, kMiB, counters_};
  LogState point_;
};

TEST_F(RecoveryTest, SeedsANewEraWithTheSameDataAndNoMembers) {
  const auto before = archive_.objects;
  const Result<Recovery> recovery = Recover(log_);
  ASSERT_TRUE(recovery.ok()) << recovery.status().message();
  EXPECT_EQ(recovery->version, Version{100});
  EXPECT_THAT(recovery->damage, ElementsAre());
  EXPECT_TRUE(std::ranges::includes(archive_.objects, before));

  pb::State stored;
  ASSERT_TRUE(stored.ParseFromString(world_.Run(log_.ReadSnapshot())->state));
  const LogState state = *Decode(stored);
  EXPECT_EQ(state.version, FirstVersionOfEra(1));
  EXPECT_EQ(state.last_batch, *world_.Run(log_.Barrier()));
  EXPECT_GE(state.next_array, Raw(state.version));
  EXPECT_TRUE(state.members.empty() && state.shards[0].write_set.empty());
  EXPECT_EQ(state.shards[0].root, point_.shards[0].root);
  EXPECT_EQ(state.catalog->names.at("sea"), kArray);
}

TEST_F(RecoveryTest, RefusesALogThatIsNotEmptyAndChangesNothing) {
  ASSERT_TRUE(*world_.Run(log_.Append(1, "batch")));
  const auto before = archive_.objects;
  EXPECT_EQ(Recover(log_).code(), Code::kAlreadyExists);
  EXPECT_EQ(archive_.objects, before);
}

TEST_F(RecoveryTest, RefusesAnArchiveWithNoSoundPoint) {
  archive_.objects[RecoveryPointName(Version{102})][5] ^= 1;
  EXPECT_EQ(Recover(log_).code(), Code::kDataLoss);
  archive_.objects.clear();
  EXPECT_EQ(Recover(log_).code(), Code::kNotFound);
  EXPECT_EQ(*world_.Run(log_.Barrier()), 0U);
}

TEST_F(RecoveryTest, NeverBeginsAnEraTwiceEvenIfItsPointIsDamaged) {
  ASSERT_EQ(Recover(log_)->era, 1U);
  for (const std::string& name : RecoveryPointCopies(FirstVersionOfEra(1))) {
    archive_.objects.at(name) = "x";
  }
  sim::SimLogStore second(world_);
  const Result<Recovery> recovery = Recover(second, IfDamaged::kGoOn);
  EXPECT_EQ(recovery->era, 2U);
  EXPECT_EQ(recovery->version, Version{100});
  EXPECT_THAT(recovery->damage, ElementsAre(HasSubstr("is damaged")));
}

TEST_F(RecoveryTest, EitherCopyOfAPointWillDoAndMendsTheOther) {
  ASSERT_TRUE(
      world_
          .Run(PutCopies(archive_, RecoveryPointCopies(Version{102}), EncodeRecoveryPoint(point_)))
          .ok());
  const auto sound = archive_.objects;
  const auto mend = [&] {
    const RecoveryPoints points = *world_.Run(RecoveryPoints::List(archive_));
    return world_.Run(points.MendNewest());
  };
  EXPECT_FALSE(*mend());
  for (const std::string& name : RecoveryPointCopies(Version{102})) {
    for (const bool missing : {false, true}) {
      auto damaged = sound;
      damaged.at(name)[5] ^= 1;
      if (missing) damaged.erase(name);
      archive_.RestoreFrom(damaged);
      sim::SimLogStore log(world_);
      const Result<Recovery> recovery = Recover(log);
      ASSERT_TRUE(recovery.ok()) << recovery.status().message();
      EXPECT_THAT(recovery->damage, ElementsAre());
      archive_.objects = damaged;
      EXPECT_TRUE(*mend());
      EXPECT_EQ(archive_.objects, sound);
    }
  }
}

TEST_F(RecoveryTest, NamesAnUndoneObjectThatCannotBeReadAndListsTheRest) {
  const auto before = archive_.objects;
  Upload({{}, Version{101}}, Chunk(1, 0), Version{110});
  for (const auto& [name, bytes] : archive_.objects) {
    if (!before.contains(name)) archive_.failing.insert(name);
  }
  Upload({{}, Version{101}}, Chunk(2, 0), Version{111});
  ASSERT_TRUE(Recover(log_).ok());
  const Result<std::vector<LostWrites>> losses = Losses();
  ASSERT_EQ(losses.status().message(), "");
  EXPECT_EQ(losses->front().chunk_count, 1U);
  EXPECT_THAT(ToString(*losses), HasSubstr("perhaps more in " + *archive_.failing.begin()));
}

TEST_F(RecoveryTest, HoldsUndoneWritesWhileEitherCopyOfTheHoldIsInSight) {
  Upload({{}, Version{101}}, Chunk(1, 0), Version{110});
  ASSERT_TRUE(Recover(log_).ok());
  const auto recovered = archive_.objects;
  const ShardRoot root{{}, Version{Raw(FirstVersionOfEra(1)) + 1}, point_.shards[0].root};
  for (const auto& [name, bytes] : recovered) {
    archive_.unseen = {name};
    if (ParseHoldName({}, name)) ASSERT_TRUE(world_.Run(index_.CollectGarbage(root)).ok());
  }
  EXPECT_EQ(archive_.objects, recovered);
}

TEST_F(RecoveryTest, OfABackupDoesNotListTheWritesOfAnEarlierEra) {
  Stage({{.key = {{0, kDecidedWrite}, 0, Chunk(0, 0)},
          .staged_at = Version{60},
          .cells = Bytes::Copy("x")}});
  ASSERT_TRUE(Recover(log_).ok());
  archive_.objects.erase(RecoveryPointName(Version{102}));
  sim::SimLogStore second(world_);
  ASSERT_TRUE(Recover(second).ok());
  EXPECT_THAT(ToString(*Losses()), HasSubstr("Neither"));
}

TEST_F(RecoveryTest, SaysWhichShardTheArchiveHasLost) {
  std::erase_if(archive_.objects,
                [](const auto& object) { return object.first.starts_with("shards/"); });
  const auto before = archive_.objects;
  const Status refusal = Recover(log_).status();
  EXPECT_EQ(refusal.code(), Code::kDataLoss);
  EXPECT_THAT(refusal.message(), HasSubstr("shard 0"));
  EXPECT_EQ(archive_.objects, before);
  EXPECT_THAT(Recover(log_, IfDamaged::kGoOn)->damage, ElementsAre(HasSubstr("shard 0")));
}

TEST_F(RecoveryTest, RefusesAPackThatACopyCutShortWithItsParity) {
  const ShardRoot root{.pointer = point_.shards[0].root};
  const std::string pack = world_.Run(index_.ImagesAfter(root, {}))->front().object;
  for (auto& [name, bytes] : archive_.objects) {
    if (name.starts_with(pack)) bytes.resize(bytes.size() / 4);
  }
  EXPECT_THAT(Recover(log_).status().message(), HasSubstr(pack));
}

TEST_F(RecoveryTest, RefusesAnObjectOfPagesThatACopyCutShortWithItsTwin) {
  const PageRef top = DecodePointer(point_.shards[0].root)->images;
  for (const BlockPlace& place : {top.place, top.twin}) {
    std::string& bytes = archive_.objects.at(ObjectName({}, place.object));
    bytes.resize(bytes.size() / 4);
  }
  EXPECT_THAT(Recover(log_).status().message(),
              testing::AnyOf(HasSubstr(ObjectName({}, top.place.object)),
                             HasSubstr(ObjectName({}, top.twin.object))));
}

TEST_F(RecoveryTest, DoesWithoutTheMarkerOfAnArchiveThatHasPulses) {
  archive_.objects.erase(MarkerName(5));
  EXPECT_EQ(Recover(log_).code(), Code::kNotFound);
  archive_.objects[PulseName(5, {Version{100}, 0})];
  EXPECT_EQ(Recover(log_).status().message(), "");
}

TEST_F(RecoveryTest, ALatePulseOfAFailedTryDoesNotEndTheLifeThatTheNextTryBegan) {
  pb::Found found = point_.found;
  found.set_era(1);
  found.set_life(7);
  const auto is_outlived_by = [&](Pulse other) {
    const std::vector<ObjectEntry> entries = {
        {MarkerName(5)}, {PulseName(5, {FirstVersionOfEra(1), 7})}, {PulseName(5, other)}};
    return Markers(entries, 5).Outlive(found);
  };
  EXPECT_FALSE(is_outlived_by({FirstVersionOfEra(1), 9}));
  EXPECT_TRUE(is_outlived_by({Version{Raw(FirstVersionOfEra(1)) + 1}, 9}));
  EXPECT_TRUE(is_outlived_by({FirstVersionOfEra(2), 9}));
}

TEST_F(RecoveryTest, ListsJustTheChunksOfLaterWrites) {
  Stage({{{{0, 1}, 0, Chunk(7, 0)}, Version{40}},              // Behind the horizon.
         {{{0, kDecidedWrite}, 0, Chunk(0, 0)}, Version{89}},  // Committed before the checkpoint.
         {{{0, 2}, 0, Chunk(2, 1)}, Version{99}},              // Staged before it, committed after.
         {{{0, 2}, 0, Chunk(2, 2)}, Version{99}},
         {{{0, 3}, 0, Chunk(3, 1)}, Version{120}},
         {{{0, 3}, 0, Chunk(3, 2)}, Version{120}},
         {{{0, 4}, 0, {ArrayId{2}}}, Version{130}}});
  // Its pieces have left the journal.
  Upload({{}, Version{101}, point_.shards[0].root}, Chunk(5, 0), Version{110});
  EXPECT_EQ(Losses().code(), Code::kInvalidArgument);
  ASSERT_TRUE(Recover(log_).ok());

  const std::vector<LostWrites> losses = *Losses();
  ASSERT_EQ(losses.size(), 2U);
  EXPECT_EQ(losses[0].name, "sea");
  EXPECT_THAT(losses[0].regions,
              testing::UnorderedElementsAre(Box{{2, 4}, {10, 30}}, Box{{5, 6}, {0, 10}}));
  EXPECT_THAT(ToString(losses), HasSubstr("created after the recovery point (id 2): 1 chunk"));

  const ShardRoot emptied{.revision = FirstVersionOfEra(1)};
  ASSERT_TRUE(world_.Run(index_.CollectGarbage(emptied)).ok());
  EXPECT_EQ(archive_.removals, 4);  // The restored objects, and not the later ones.
  ASSERT_TRUE(world_.Run(SetJournalAside(disk_)).ok());
  Stage({{{{0, 5}, 0, Chunk(6, 0)}, FirstVersionOfEra(1)}});
  EXPECT_EQ(ToString(*Losses()), ToString(losses));
}

}  // namespace
}  // namespace upwell
