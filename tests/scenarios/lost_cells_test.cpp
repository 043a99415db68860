// Losses beyond the promises: they must cost only their own cells, loudly, and stay mendable.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/catalog/layouts.h"
#include "client/catalog/losses.h"
#include "client/catalog/snapshots.h"
#include "node/archive/recovery_points.h"
#include "recovery/backup.h"
#include "scenarios/scenario.h"
#include "tiers/archive/index_format.h"
#include "tiers/common/stored.h"

namespace upwell::sim {
namespace {

using testing::AllOf;
using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

const Box kTopRow{{0, 1}, {0, 1}, {0, 2}};
const Box kBottomRow{{0, 1}, {1, 2}, {0, 2}};

// With history or without.
class LostCells : public testing::TestWithParam<bool> {
 protected:
  static NodeOptions Options() {
    NodeOptions options = Scenario::Nodes(2);
    options.disk_bytes = 640 * kKiB;
    options.shards = 1;
    return options;
  }

  LostCells() {
    scenario_.cluster.archive.spoils_parity = true;
    testbed_.witness.data_may_seem_lost = true;
    if (!GetParam()) scenario_.KeepNoHistory();
    Flush();
  }

  Status Write(const Box& box) { return scenario_.Await(scenario_.Write(user_, box)); }
  void EmptyCaches() { EXPECT_TRUE(world_.Run(Evict(testbed_.client, true)).ok()); }
  Status ReadCold(const Box& box) {
    EmptyCaches();
    return scenario_.Await(scenario_.Read(user_, box));
  }
  Handle Snapshot() {
    const TakenSnapshot taken = *world_.Run(testbed_.witness.Snapshot(testbed_.client, "kept"));
    return *world_.Run(testbed_.witness.Open(testbed_.client, scenario_.array, taken));
  }
  Status ReadCold(const Handle& snapshot) {
    EmptyCaches();
    return world_.Run(testbed_.witness.Read(testbed_.client, snapshot, {scenario_.one_chunk}));
  }
  bool FlushesWithin(Duration limit) {
    const auto flush = [&]() -> Task<bool> {
      Scope scope;
      scope.Spawn(testbed_.Flush());
      co_return co_await scope.Join(Now() + limit);
    };
    return world_.Run(flush());
  }
  void Flush() { ASSERT_TRUE(FlushesWithin(30s)); }
  std::vector<std::string> Problems() {
    std::vector<std::string> problems;
    const ClusterStatus status = *world_.Run(GetStatus(testbed_.client));
    for (const NodeStatus& node : status.nodes) {
      problems.insert(problems.end(), node.problems.begin(), node.problems.end());
      if (node.counters.at("losses_now") > 0) problems.emplace_back("not safe");
    }
    return problems;
  }

  // Archives the chunk in a pack of its own, and takes that away. The index pages have twins.
  std::pair<std::string, std::string> LoseBase() {
    auto& objects = scenario_.cluster.archive.objects;
    const auto before = objects;
    EXPECT_TRUE(Write(scenario_.one_chunk).ok());
    Flush();
    for (const auto& [name, bytes] : std::map(objects)) {
      if (before.contains(name) || !name.starts_with("shards/")) continue;
      EmptyCaches();
      objects.erase(name);
      if (!ReadCold(scenario_.one_chunk).ok()) return {name, bytes};
      objects[name] = bytes;
    }
    ADD_FAILURE() << "no pack holds the chunk";
    return {};
  }

  // Spoils the images in the packs, and leaves their listings and the index.
  void SpoilBlocks(const std::map<std::string, std::string>& spared) {
    EmptyCaches();
    for (auto& [name, bytes] : scenario_.cluster.archive.objects) {
      const auto object = ParseObjectName(ShardId{0}, name);
      if (!object || spared.contains(name)) continue;
      const auto end = RecordAt<PageRef>(Bytes::Copy(bytes).span().last(sizeof(PageRef)));
      if (end.place.object == *object && end.twin == BlockPlace())
        std::fill_n(bytes.begin(), end.place.offset, 'x');
    }
  }

  void LosePiece(const Box& box, Duration after = {}) {
    scenario_.cluster.archive.read_only = true;
    ASSERT_TRUE(Write(box).ok());
    world_.RunFor(after);
    LoseDisks();
  }

  void LoseDisks() {
    old_disks_.clear();
    for (Machine& machine : scenario_.cluster.machines) {
      scenario_.cluster.PowerOff(machine, 1ms);
      old_disks_.push_back(machine.disk.Copy());
      machine.disk.Restore({});
    }
    world_.RunFor(20s);
    scenario_.cluster.archive.read_only = false;
  }

  // Requires that everything else has been archived.
  void ReturnDisk(const SimDisk::Contents& disk, std::size_t to = 0) {
    Machine& machine = scenario_.cluster.machines[to];
    scenario_.cluster.PowerOff(machine, 1ms);
    machine.disk.Restore(disk);
    world_.RunFor(20s);
  }

  std::vector<Loss> Losses(LossAction action = LossAction::kList) {
    return *world_.Run(FindLosses(testbed_.client, action));
  }

  void ExpectLossOnlyInHistory() {
    const std::vector<Loss> left = Losses();
    EXPECT_EQ(left.size(), GetParam() ? 1U : 0U);
    EXPECT_THAT(left, testing::Each(testing::Field(&Loss::cause, Loss::Cause::kInHistory)));
  }

  // For lost cells that have been written again. A moment still lacks them, until it ends.
  void EndLossInHistory() {
    if (!GetParam()) return;
    EXPECT_EQ(scenario_.Await(scenario_.Read(user_, kTopRow)).message(), "");
    EXPECT_THAT(Losses(), Not(IsEmpty()));
    scenario_.EndHistory();
  }

  // Many times what the journals hold.
  void WriteMuch() {
    for (int i = 0; i < 400; ++i) ASSERT_EQ(Write({{1, 2}, {0, 10}, {0, 16}}).message(), "");
  }

  // Takes the objects of every index page away, or every object, and restarts the nodes.
  std::map<std::string, std::string> LoseIndex(bool packs_too) {
    auto& objects = scenario_.cluster.archive.objects;
    world_.RunFor(5s);
    EmptyCaches();
    world_.RunFor(5s);  // Until the caches are saved, a restart brings their blocks back.
    const RecoveryPoints points = *world_.Run(RecoveryPoints::List(scenario_.cluster.archive));
    const PageRef top =
        DecodePointer(world_.Run(points.NewestSound(0))->state->shards[0].root)->images;
    std::map<std::string, std::string> lost;
    for (const auto& [name, bytes] : std::map(objects)) {
      const auto object = ParseObjectName(ShardId{0}, name);
      if (object && (packs_too || object == top.place.object || object == top.twin.object))
        lost.insert(objects.extract(name));
    }
    for (Machine& machine : scenario_.cluster.machines) scenario_.cluster.PowerOff(machine, 1ms);
    world_.RunFor(10s);
    return lost;
  }

  std::vector<SimDisk::Contents> old_disks_;
  Scenario scenario_{Options()};
  World& world_ = scenario_.world;
  Testbed& testbed_ = scenario_.testbed;
  User& user_ = scenario_.AddUser("user");
  const Box other_chunk_{{0, 1}, {2, 4}, {0, 2}};
  const std::string named_ = ToString(scenario_.one_chunk) + " of array 'ocean'";
};

INSTANTIATE_TEST_SUITE_P(History, LostCells, testing::Bool());

TEST_P(LostCells, WriteBackPassesALostBaseAndRestoringItLaterMendsTheChunk) {
  const auto [name, bytes] = LoseBase();
  for (const Box& box : {kTopRow, Box{{0, 1}, {1, 2}, {0, 1}}, other_chunk_}) {
    ASSERT_TRUE(Write(box).ok());
    Flush();
  }
  EXPECT_TRUE(ReadCold(other_chunk_).ok());
  const Status lost = ReadCold(scenario_.one_chunk);
  EXPECT_EQ(lost.code(), Code::kDataLoss);
  EXPECT_THAT(lost.message(), AllOf(HasSubstr(name), HasSubstr(named_)));
  EXPECT_THAT(Problems(), Contains(AllOf(HasSubstr(name), HasSubstr(named_))));
  EXPECT_THAT(Problems(), Contains("not safe"));

  scenario_.cluster.archive.objects[name] = bytes;
  ASSERT_TRUE(Write(other_chunk_).ok());
  Flush();
  world_.RunFor(10s);  // The restored object must outlast a collection.
  EXPECT_TRUE(ReadCold(scenario_.one_chunk).ok());
  EXPECT_THAT(Problems(), Not(Contains(HasSubstr(named_))));
  EXPECT_THAT(Problems(), Not(Contains("not safe")));
  EXPECT_FALSE(testbed_.witness.Verdict().has_value());
}

TEST_P(LostCells, ABaseIsKeptWhateverTheListingsLackAndGoesOnceItsChunkIsMended) {
  SimArchive& archive = scenario_.cluster.archive;
  const auto [name, bytes] = LoseBase();
  archive.objects[name] = bytes;
  archive.failing.insert(name);
  EmptyCaches();
  ASSERT_TRUE(Write(kTopRow).ok());
  Flush();
  const auto collect = [&] {
    ASSERT_TRUE(Write(other_chunk_).ok());
    if (GetParam()) scenario_.EndHistory();
    Flush();
    world_.RunFor(1min);
  };
  for (const auto& [other, contents] : archive.objects) {
    if (other.starts_with("shards/") && contents.empty()) archive.unseen.insert(other);
  }
  collect();
  archive.unseen.clear();
  archive.failing.clear();
  world_.RunFor(1min);
  EXPECT_EQ(ReadCold(scenario_.one_chunk).message(), "");
  collect();
  EXPECT_FALSE(archive.objects.contains(name));
  EXPECT_EQ(ReadCold(scenario_.one_chunk).message(), "");
}

TEST_P(LostCells, ALostBaseIsListedThoughAllNodesCrashAsItsRemnantIsArchived) {
  const std::string name = LoseBase().first;
  ASSERT_TRUE(Write(kTopRow).ok());
  scenario_.AwaitRecord([](const pb::Record& record) { return record.has_archived(); });
  for (Machine& machine : scenario_.cluster.machines) scenario_.cluster.PowerOff(machine, 1ms);
  world_.RunFor(10s);
  const std::vector<Loss> losses = Losses();
  ASSERT_EQ(losses.size(), 1U);
  EXPECT_EQ(losses[0].cells, scenario_.one_chunk);
  EXPECT_EQ(losses[0].detail, name);
}

// The object is there, so only a read or the scrub can tell.
TEST_P(LostCells, EveryDamagedBlockThatAReadHasMetIsListed) {
  auto& objects = scenario_.cluster.archive.objects;
  const auto sound = objects;
  SpoilBlocks(/*spared=*/{});
  for (std::int64_t y = 0; y < 10; y += 2) {
    for (std::int64_t x = 0; x < 16; x += 2)
      ASSERT_EQ(ReadCold({{0, 1}, {y, y + 2}, {x, x + 2}}).code(), Code::kDataLoss);
  }
  EXPECT_GE(Losses().size(), 40U);
  for (const auto& [name, bytes] : sound) objects[name] = bytes;
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, DamageThatAReadHasMetIsStillKnownAfterEveryNodeRestarts) {
  auto& objects = scenario_.cluster.archive.objects;
  const auto sound = objects;
  SpoilBlocks(/*spared=*/{});
  ASSERT_EQ(ReadCold(scenario_.one_chunk).code(), Code::kDataLoss);
  world_.RunFor(100ms);
  for (Machine& machine : scenario_.cluster.machines) scenario_.cluster.Kill(machine, 100ms);
  world_.RunFor(5s);  // The scrub begins after 10.
  EXPECT_THAT(Problems(), Contains("not safe"));
  EXPECT_THAT(Losses(), Contains(testing::Truly([](const Loss& loss) {
                return ToString(loss.cells) == "[0:1, 0:2, 0:2]";
              })));
  for (const auto& [name, bytes] : sound) objects[name] = bytes;
  EXPECT_TRUE(scenario_.LogsWithin(30s, [](const pb::Record& record) {
    return record.has_damaged() && record.damaged().action() == pb::Losses::FORGET;
  }));
  EXPECT_THAT(Losses(), IsEmpty());
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, ADamagedBlockThatOnlyASnapshotNeedsIsListedUntilItIsRestored) {
  world_.RunFor(1min);  // The scrub has then made its pass.
  auto& objects = scenario_.cluster.archive.objects;
  const Handle snapshot = Snapshot();
  const auto sound = objects;
  SpoilBlocks(/*spared=*/{});
  ASSERT_TRUE(Write(scenario_.one_chunk).ok());
  Flush();
  EXPECT_EQ(ReadCold(snapshot).code(), Code::kDataLoss);
  world_.RunFor(20s);
  EXPECT_THAT(Losses(), Contains(testing::Truly([](const Loss& loss) {
                return ToString(loss.cells) == "[0:1, 0:2, 0:2]";
              })));
  for (const auto& [name, bytes] : sound) objects[name] = bytes;
  world_.RunFor(20s);
  EXPECT_THAT(Losses(), IsEmpty());
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, ALayoutThatTheScrubFindsDamagedIsBuiltAgain) {
  const auto of_the_array = scenario_.cluster.archive.objects;
  const ArrayId array{scenario_.array.id};
  ASSERT_TRUE(world_.Run(AddLayout(testbed_.client, array, {2, 2, 16})).ok());
  ASSERT_TRUE(scenario_.LogsWithin(1min, [](const pb::Record& record) {
    return std::ranges::any_of(record.change().edits(), &pb::Edit::has_end_claim);
  }));
  Flush();
  SpoilBlocks(/*spared=*/of_the_array);
  LoseDisks();  // With their caches. The scrub starts afresh.
  world_.RunFor(2min);
  EXPECT_THAT(Problems(), IsEmpty());
  std::int64_t built_bytes = 0;
  const ClusterStatus status = *world_.Run(GetStatus(testbed_.client));
  for (const NodeStatus& node : status.nodes) built_bytes += node.counters.at("layout_built_bytes");
  EXPECT_GT(built_bytes, 0);
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, ALayoutThatAReadFindsDamagedIsBuiltAgain) {
  const auto of_the_array = scenario_.cluster.archive.objects;
  const ArrayId array{scenario_.array.id};
  ASSERT_TRUE(world_.Run(AddLayout(testbed_.client, array, {2, 10, 16})).ok());
  ASSERT_TRUE(scenario_.LogsWithin(1min, [](const pb::Record& record) {
    return std::ranges::any_of(record.change().edits(), &pb::Edit::has_end_claim);
  }));
  Flush();
  world_.RunFor(2min);  // The scrub has had its pass.
  SpoilBlocks(/*spared=*/of_the_array);
  EXPECT_TRUE(
      scenario_.Await(scenario_.Read(scenario_.AddUser("reader"), scenario_.array.Slab(0, 2)))
          .ok());
  EXPECT_THAT(Problems(), testing::Not(IsEmpty()));
  world_.RunFor(2min);
  EXPECT_THAT(Problems(), IsEmpty());
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, WritesThatCoverALostBaseBetweenThemMendTheChunk) {
  LoseBase();
  ASSERT_TRUE(Write(kTopRow).ok());
  Flush();
  ASSERT_TRUE(Write(kBottomRow).ok());
  EXPECT_TRUE(ReadCold(scenario_.one_chunk).ok());
  Flush();
  EXPECT_TRUE(ReadCold(scenario_.one_chunk).ok());
  EXPECT_FALSE(testbed_.witness.Verdict().has_value());
}

TEST_P(LostCells, ALostPieceIsWaitedForWhileWritersHaveRoom) {
  LosePiece(kTopRow);
  EXPECT_FALSE(FlushesWithin(700s));
  EXPECT_THAT(Problems(), Contains(AllOf(HasSubstr("all copies"), HasSubstr(named_))));
  ASSERT_TRUE(Write(kTopRow).ok());
  Flush();
  EXPECT_TRUE(ReadCold(scenario_.one_chunk).ok());
  EXPECT_FALSE(testbed_.witness.Verdict().has_value());
}

TEST_P(LostCells, ALostPieceThatWasWrittenOverIsMissedOnlyWhileASnapshotLacksIt) {
  LosePiece(kTopRow);
  const SnapshotInfo taken =
      *world_.Run(TakeSnapshot(testbed_.client, ArrayId{scenario_.array.id}, "", "kept"));
  ASSERT_TRUE(Write(kTopRow).ok());
  EXPECT_FALSE(FlushesWithin(1min));
  EXPECT_EQ(Losses().size(), 1U);
  ASSERT_TRUE(world_.Run(ReleaseSnapshot(testbed_.client, taken)).ok());
  Flush();
  ExpectLossOnlyInHistory();
  world_.RunFor(10s);
  EXPECT_THAT(Problems(), Not(Contains("not safe")));
  SimArchive backup(world_);
  const Result<Backup> made = world_.Run(BackUp(testbed_.client, backup));
  ASSERT_EQ(made.status().message(), "");
  EXPECT_EQ(ToString(*made).find("history of 'ocean'") != std::string::npos, GetParam());
  if (GetParam()) scenario_.EndHistory();
  EXPECT_THAT(Losses(), IsEmpty());
}

TEST_P(LostCells, ALostPieceThatWasWrittenOverInPartIsStillMissed) {
  LosePiece(scenario_.one_chunk);
  ASSERT_TRUE(Write(kTopRow).ok());
  EXPECT_FALSE(FlushesWithin(1min));
  EXPECT_EQ(Losses().size(), 1U);
}

// Each is the first part of its own id, in one commit.
TEST_P(LostCells, PreparedPartsOfOneChunkAreLostAndMendedEachOnItsOwn) {
  scenario_.cluster.archive.read_only = true;
  const std::vector<Target> parts{{&scenario_.array, kTopRow},
                                  {&scenario_.array, {{0, 1}, {0, 2}, {0, 1}}}};
  auto write = testbed_.witness.Write(*user_.client, parts, {}, InParts{});
  ASSERT_TRUE(scenario_.Await(Scenario::Start(user_, std::move(write))).ok());
  LoseDisks();
  WriteMuch();
  EXPECT_FALSE(ReadCold(scenario_.one_chunk).ok());
  EXPECT_EQ(Losses().size(), 1U);

  ReturnDisk(old_disks_.front());
  EXPECT_THAT(Losses(), IsEmpty());
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, ALostPieceStopsNoWriterAndItsDiskMendsItMuchLater) {
  LosePiece(kTopRow);
  WriteMuch();
  ASSERT_TRUE(Write(kBottomRow).ok());
  world_.RunFor(1h);
  EXPECT_THAT(ReadCold(scenario_.one_chunk).message(), HasSubstr(named_));
  EXPECT_TRUE(ReadCold(other_chunk_).ok());
  const std::vector<Loss> losses = Losses();
  ASSERT_EQ(losses.size(), 1U);
  EXPECT_EQ(losses[0].cause, Loss::Cause::kAwaitsDisk);
  EXPECT_EQ(losses[0].cells, scenario_.one_chunk);
  EXPECT_THAT(losses[0].nodes, ElementsAre(1, 2));

  ReturnDisk(old_disks_.front());
  EXPECT_THAT(Losses(), IsEmpty());
  EXPECT_EQ(scenario_.Finish(), "");
}

// A write-back that failed has left the whole image in the owner's disk cache.
TEST_P(LostCells, AnImageInTheDiskCacheDoesNotPassForAMendedArchive) {
  LosePiece(kTopRow, /*after=*/1min);
  world_.RunFor(2min);
  scenario_.cluster.archive.read_only = true;
  for (std::size_t machine = 0; machine < 2; ++machine) ReturnDisk(old_disks_[machine], machine);
  scenario_.cluster.archive.read_only = false;
  world_.RunFor(1min);
  EXPECT_EQ(ReadCold(scenario_.one_chunk).message(), "");
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, AnOlderPieceThatReturnsNeverFillsTheHoleOfANewerOne) {
  LosePiece(scenario_.one_chunk);
  const SimDisk::Contents with_older = old_disks_.front();
  world_.RunFor(1min);
  LosePiece(kTopRow);
  world_.RunFor(1min);
  ReturnDisk(with_older);
  EXPECT_EQ(ReadCold(scenario_.one_chunk).code(), Code::kDataLoss);
  ReturnDisk(old_disks_.front());
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, AcceptingALossLetsAFlushEndAndTheCellsStayLostUntilTheyAreWritten) {
  LosePiece(kTopRow);
  EXPECT_FALSE(FlushesWithin(30s));
  const std::vector<Loss> losses = Losses(LossAction::kAccept);
  ASSERT_EQ(losses.size(), 1U);
  EXPECT_EQ(losses[0].cause, Loss::Cause::kGivenUp);
  Flush();
  for (Machine& machine : scenario_.cluster.machines) scenario_.cluster.PowerOff(machine, 1ms);
  world_.RunFor(10s);
  EXPECT_THAT(Problems(), Contains("not safe"));
  EXPECT_EQ(ReadCold(scenario_.one_chunk).code(), Code::kDataLoss);
  ASSERT_TRUE(Write(kTopRow).ok());
  Flush();
  ExpectLossOnlyInHistory();
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, APieceThatBothDisksGarbleForAWhileIsKept) {
  scenario_.cluster.archive.read_only = true;
  ASSERT_TRUE(Write(kTopRow).ok());
  world_.RunFor(1s);
  const auto garble = [&] {
    for (Machine& machine : scenario_.cluster.machines) {
      for (const FileEntry& file : machine.disk.entries()) {
        if (!file.name.starts_with("journal")) continue;
        for (std::int64_t at = 0; at < file.size_bytes; at += 8)
          machine.disk.file(file.name).FlipBit(at, 0);
      }
    }
  };
  garble();
  EXPECT_EQ(ReadCold(scenario_.one_chunk).code(), Code::kDataLoss);
  scenario_.cluster.archive.read_only = false;
  world_.RunFor(1min);
  EXPECT_THAT(Problems(), Contains("not safe"));
  garble();
  world_.RunFor(10s);
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, ALossIsListedAndAcceptedWhileTheArchiveIsAway) {
  LosePiece(kTopRow);
  scenario_.cluster.archive.conditions.away = true;
  std::set<Loss::Cause> causes;
  for (const Loss& loss : Losses(LossAction::kAccept)) causes.insert(loss.cause);
  EXPECT_THAT(causes, ElementsAre(Loss::Cause::kGivenUp, Loss::Cause::kUnchecked));
}

TEST_P(LostCells, ALostPieceDoesNotPinTheLog) {
  LosePiece(kTopRow);
  const std::uint64_t batch = scenario_.cluster.log.last_batch();
  ASSERT_TRUE(Write(other_chunk_).ok());
  world_.RunFor(5min);
  ASSERT_TRUE(Write(other_chunk_).ok());
  world_.RunFor(5min);
  EXPECT_GT(world_.Run(scenario_.cluster.log.ReadSnapshot())->last_batch, batch);
}

TEST_P(LostCells, ARepairRebuildsALostIndexWhole) {
  LoseIndex(/*packs_too=*/false);
  EXPECT_THAT(Problems(), Contains("not safe"));
  EXPECT_EQ(Losses().at(0).cause, Loss::Cause::kIndex);
  EXPECT_THAT(Losses(LossAction::kRepair), IsEmpty());
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, WriteBackPassesALostIndexAndRestoringTheObjectsLaterMendsIt) {
  const auto lost = LoseIndex(/*packs_too=*/true);
  ASSERT_TRUE(Write(kTopRow).ok());
  WriteMuch();
  Flush();
  EXPECT_EQ(ReadCold(scenario_.one_chunk).code(), Code::kDataLoss);
  EXPECT_EQ(Losses().size(), GetParam() ? 80U : 40U);
  EXPECT_THAT(Problems(), Contains("not safe"));
  scenario_.cluster.archive.objects.insert(lost.begin(), lost.end());
  world_.RunFor(20s);
  EXPECT_THAT(Losses(), IsEmpty());
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, ARepairDoesWithoutAnOverwriteThatWasDroppedAfterASnapshot) {
  const Handle snapshot = Snapshot();
  ASSERT_TRUE(Write(scenario_.array.Slab(0, 2)).ok());
  Flush();
  ASSERT_TRUE(world_.Run(testbed_.witness.Drop(testbed_.client, scenario_.array, 0)).ok());
  Flush();
  LoseIndex(/*packs_too=*/false);
  EXPECT_THAT(Losses(LossAction::kRepair), IsEmpty());
  EXPECT_EQ(ReadCold(snapshot).message(), "");
}

TEST_P(LostCells, ASnapshotsImageReturnsLongAfterARepairThatCouldProveOnlyTheNewest) {
  auto& objects = scenario_.cluster.archive.objects;
  const Handle snapshot = Snapshot();
  const auto before = objects;
  ASSERT_TRUE(Write(scenario_.array.Slab(0, 2)).ok());
  Flush();
  auto lost = LoseIndex(/*packs_too=*/false);
  for (const auto& [name, bytes] : before) {
    if (name.starts_with("shards/")) lost.insert(objects.extract(name));
  }
  Losses(LossAction::kRepair);
  EXPECT_TRUE(ReadCold(scenario_.one_chunk).ok());
  EXPECT_EQ(ReadCold(snapshot).code(), Code::kDataLoss);
  for (Machine& machine : scenario_.cluster.machines) scenario_.cluster.PowerOff(machine, 1ms);
  world_.RunFor(1min);
  EXPECT_THAT(Problems(), Contains("not safe"));

  objects.merge(lost);
  world_.RunFor(20s);
  EXPECT_EQ(ReadCold(snapshot).message(), "");
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, ASecondLossOfPagesGivesUpNothingOfTheFirst) {
  auto lost = LoseIndex(/*packs_too=*/true);
  ASSERT_TRUE(Write(kTopRow).ok());
  Flush();
  lost.merge(LoseIndex(/*packs_too=*/true));
  Losses(LossAction::kRepair);
  ASSERT_TRUE(Write({{0, 1}, {1, 2}, {0, 1}}).ok());
  Flush();
  scenario_.cluster.archive.objects.merge(lost);
  world_.RunFor(30s);
  EXPECT_THAT(Losses(), IsEmpty());
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, ARepairDoesNotTakeARemnantForTheImageThatMendedIt) {
  auto& objects = scenario_.cluster.archive.objects;
  LosePiece(kTopRow);
  world_.RunFor(1min);
  const auto with_remnant = objects;
  ReturnDisk(old_disks_.front());
  Flush();
  LoseDisks();  // Or a power cut might bring back a cache that has the mended image.
  auto lost = LoseIndex(/*packs_too=*/true);
  for (const auto& object : with_remnant) {
    if (object.first.starts_with("shards/")) objects.insert(object);
  }
  EXPECT_EQ(Losses(LossAction::kRepair).size(), 1U);
  objects.merge(lost);
  world_.RunFor(20s);
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, ARemnantThatComesBackUnmendedIsNotFilledFromAnOlderWrite) {
  auto& objects = scenario_.cluster.archive.objects;
  LosePiece(scenario_.one_chunk);
  world_.RunFor(1min);
  const SimDisk::Contents with_older = old_disks_.front();
  LosePiece(kTopRow);
  world_.RunFor(1min);
  const auto unmended = objects;
  ReturnDisk(old_disks_.front());
  LoseIndex(/*packs_too=*/true);
  for (const auto& object : unmended) {
    if (object.first.starts_with("shards/")) objects.insert(object);
  }
  Losses(LossAction::kRepair);
  ReturnDisk(with_older, 1);
  EXPECT_EQ(ReadCold(kTopRow).code(), Code::kDataLoss);  // Its only image was in the lost pack.
  EXPECT_EQ(Losses().size(), 1U);
  ASSERT_TRUE(Write(kTopRow).ok());
  EndLossInHistory();
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, ARebuildThatWasAbandonedDoesNotKeepGarbageForEver) {
  auto& objects = scenario_.cluster.archive.objects;
  world_.RunFor(5s);
  const RecoveryPoints points = *world_.Run(RecoveryPoints::List(scenario_.cluster.archive));
  const Version revision = world_.Run(points.NewestSound(0))->state->shards[0].revision;
  const std::string garbage = ObjectName(ShardId{0}, {Version{}, 1});
  objects[RebuildMarkName(ShardId{0}, revision)];
  objects[garbage] = "garbage";
  world_.RunFor(3min);
  EXPECT_FALSE(objects.contains(garbage));
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, APieceIsStillAwaitedWhileItsRemnantIsInDoubt) {
  LosePiece(kTopRow);
  world_.RunFor(1min);
  const auto lost = LoseIndex(/*packs_too=*/true);
  Losses(LossAction::kRepair);
  world_.RunFor(20s);
  scenario_.cluster.archive.objects.insert(lost.begin(), lost.end());
  world_.RunFor(20s);
  EXPECT_EQ(Losses().size(), 1U);
  ReturnDisk(old_disks_.front());
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, ARepairStoresALostPackAgainFromTheDiskCache) {
  world_.RunFor(5s);
  std::erase_if(scenario_.cluster.archive.objects,
                [](const auto& object) { return object.first.starts_with("shards/"); });
  EXPECT_THAT(Losses(LossAction::kRepair), IsEmpty());
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_P(LostCells, WritingEverythingAgainEndsTheLossOfAnIndex) {
  LoseIndex(/*packs_too=*/true);
  ASSERT_TRUE(Write(kTopRow).ok());
  Flush();
  world_.RunFor(5s);
  ASSERT_TRUE(Write(scenario_.array.Slab(0, 2)).ok());
  EndLossInHistory();
  Flush();
  EXPECT_THAT(Losses(), IsEmpty());
  EXPECT_EQ(scenario_.Finish(), "");
}

// One piece of the stuck shard lands in every segment of the journal.
TEST(StuckShard, PinsNoJournalAndStopsNoOtherWriter) {
  NodeOptions options = Scenario::Nodes(2);
  options.disk_bytes = 2 * kMiB;
  options.shards = 40;
  Scenario scenario(options);
  scenario.world.Run(scenario.testbed.Flush());
  scenario.cluster.archive.unwritable = ShardFolder(ShardId{0});
  User& user = scenario.AddUser("user");
  for (int i = 0; i < 600; ++i)
    ASSERT_EQ(scenario.Await(scenario.Write(user, scenario.whole_step)).message(), "") << i;
  scenario.cluster.archive.unwritable.reset();
  EXPECT_EQ(scenario.Finish(), "");
}

}  // namespace
}  // namespace upwell::sim
