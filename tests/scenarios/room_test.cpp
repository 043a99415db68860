// An archive of a fixed size, with history and parity on: what is freed, and what must stay.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/catalog/history.h"
#include "client/catalog/losses.h"
#include "client/cluster/metadata.h"
#include "client/history/revert.h"
#include "client/read/read.h"
#include "client/write/write.h"
#include "node/archive/archive_names.h"
#include "node/archive/recovery_points.h"
#include "recovery/backup.h"
#include "recovery/moments.h"
#include "recovery/recovery.h"
#include "recovery/restore.h"
#include "recovery/restoring_copy.h"
#include "scenarios/scenario.h"
#include "tiers/archive/archive_index.h"

namespace upwell::sim {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;

// Its arrays have steps of 1 MiB that do not compress.
class SizedArchive : public testing::Test {
 protected:
  static NodeOptions Options() {
    NodeOptions options = Scenario::Nodes(3);
    options.memory_bytes = 64 * kMiB;
    options.disk_bytes = kGiB;
    return options;
  }

  explicit SizedArchive(std::uint64_t seed = 1) : scenario_(Options(), seed) {
    scenario_.cluster.on_durable = {};
  }

  void Change(const Transaction& change) {
    ASSERT_EQ(world_.Run(Commit(client_, change)).status().message(), "");
  }
  void Fill(const std::string& name, const Box& box, char value) {
    const std::string cells(box.cell_count(), value);
    const ArrayId id = (*world_.Run(OpenArray(client_, name)))->array_id();
    Change({.writes = {{Raw(id), box, std::as_bytes(std::span(cells))}}});
  }
  static Box Steps(std::int64_t count) { return {{0, count}, {0, kMiB}}; }
  void Store(const std::string& name, const Box& box, char value) {
    const ArraySpec spec{.name = name,
                         .shape = {box[0].stop, box[1].stop},
                         .dtype = "S1",
                         .chunks = {1, box[1].stop / 4},
                         .codec = "none"};
    Change({.edits = {edit::CreateArray{spec}}});
    Fill(name, box, value);
  }
  void Delete(const std::string& name) { Change({.edits = {edit::Remove{name}}}); }
  void Purge(const std::string& name) { ASSERT_TRUE(world_.Run(PurgeHistory(client_, name)).ok()); }

  bool Holds(const std::string& name, const Box& box, char value) {
    std::string cells(box.cell_count(), '?');
    const auto reader = world_.Run(OpenArray(client_, name));
    const auto out = std::as_writable_bytes(std::span(cells));
    return reader.ok() && world_.Run(Read(client_, **reader, {&box, 1}, out)).ok() &&
           cells == std::string(cells.size(), value);
  }
  bool UndoesAll(const std::string& name) {
    const std::vector<MomentInfo> moments = *world_.Run(ListHistory(client_, name));
    return !moments.empty() && world_.Run(Revert(client_, name, moments.back().snapshot)).ok();
  }

  Status Run(pb::AdminRequest request) {
    AdminProgress last;
    for (const Duration end = world_.now() + 5min; !last.done;) {
      if (world_.now() > end) return {Code::kTimedOut, "it never ends"};
      UPWELL_LET(next, world_.Run(Administer(client_, request, last)));
      last = next;
    }
    return {};
  }
  std::string Flush() {
    pb::AdminRequest request;
    request.set_flush(true);
    return Run(request).message();
  }
  std::string SetClosed(bool closed) {
    pb::AdminRequest request;
    request.set_closed(closed);
    return Run(request).message();
  }

  // Checks every block that a recovery would need, and that each pack has parity.
  void ExpectSoundPoint(const SimArchive& archive) {
    SimArchive still(world_);
    still.objects = archive.objects;
    SimArchive copy(world_);
    ASSERT_EQ(world_.Run(CopyBackup(world_.runtime(), still, copy)).status().message(), "");
    const LogState point = *world_.Run(ReadBackup(still));
    const auto count_bare = [&]() -> Task<std::size_t> {
      Counters counters;
      ArchiveIndex index(world_.runtime(), still, kMiB, counters);
      std::size_t count = 0;
      for (std::uint32_t i = 0; i < point.shards.size(); ++i) {
        const ShardRoot root{ShardId{i}, point.shards[i].revision, point.shards[i].root};
        count += (co_await index.PlanParity(root))->without_parity.size();
      }
      co_return count;
    };
    EXPECT_EQ(world_.Run(count_bare()), 0U);
  }

  void LoseThePointsIndex() {
    const LogState point = *world_.Run(ReadBackup(archive_));
    for (std::uint32_t i = 0; i < point.shards.size(); ++i) {
      const PageRef top = DecodePointer(point.shards[i].root)->images;
      for (const BlockPlace& page : {top.place, top.twin})
        archive_.objects.erase(ObjectName(ShardId{i}, page.object));
    }
  }
  void LoseThePointsIndexAndRepair() {
    LoseThePointsIndex();
    for (Machine& machine : scenario_.cluster.machines) scenario_.cluster.PowerOff(machine, 1ms);
    world_.RunFor(10s);
    EXPECT_THAT(*world_.Run(FindLosses(client_, LossAction::kRepair)), IsEmpty());
  }

  void LoseTheLog() {
    for (Machine& machine : scenario_.cluster.machines) scenario_.cluster.PowerOff(machine, 1h);
    scenario_.cluster.log.Restore({});
    scenario_.cluster.has_pulsed = false;
    world_.RunFor(1s);
  }
  void Recover() {
    const Result<Recovery> recovery =
        world_.Run(RecoverLog(world_.runtime(), scenario_.cluster.log, archive_, IfDamaged::kGoOn));
    ASSERT_EQ(recovery.status().message(), "");
  }
  void Start() {
    scenario_.cluster.StartAll();
    world_.RunFor(30s);
  }

  Scenario scenario_;
  World& world_ = scenario_.world;
  Client& client_ = scenario_.testbed.client;
  SimArchive& archive_ = scenario_.cluster.archive;
  const Box small_{{0, 64}, {0, 8}};
};

class Room : public SizedArchive, public testing::WithParamInterface<bool> {
 protected:
  Room() {
    archive_.capacity_bytes = 40 * kMiB;
    archive_.is_quota = GetParam();
  }
};
INSTANTIATE_TEST_SUITE_P(SeenOrAQuota, Room, testing::Bool());

TEST_F(SizedArchive, ARestoreFailsIfARecoveryComesAmidIt) {
  Store("forecast", Steps(4), 'a');
  ASSERT_EQ(Flush(), "");
  SimArchive backup(world_);
  ASSERT_TRUE(world_.Run(CopyBackup(world_.runtime(), archive_, backup)).ok());
  User& user = scenario_.AddUser("operator", {.timeout = 1h});
  bool has_begun = false;
  const auto restore = [&]() -> Task<Status> {
    const auto note = [&](const Restored&) { has_begun = true; };
    co_return (co_await Restore(*user.client, backup, "forecast", "copy", note)).status();
  };
  const Future<Status> outcome = scenario_.Start(user, restore());
  while (!has_begun && !outcome.ready()) world_.RunFor(1ms);
  user.process.Pause();
  ASSERT_EQ(Flush(), "");
  LoseTheLog();
  Recover();
  Start();
  user.process.Resume();
  EXPECT_THAT(scenario_.Await(outcome).message(), HasSubstr("recovered amid the restore"));
}

TEST_P(Room, HistoryThatLiesAllOnOneNodeStaysWhileOverAQuarterIsFree) {
  const ArraySpec spec{
      .name = "mask", .shape = {1, kMiB}, .dtype = "S1", .chunks = {1, kMiB}, .codec = "none"};
  Change({.edits = {edit::CreateArray{spec}}});
  for (char value = 'a'; archive_.used_bytes() < 20 * kMiB; ++value) {
    ASSERT_LT(value, 'z');
    Fill("mask", Steps(1), value);
    ASSERT_EQ(Flush(), "");
    world_.RunFor(1min);
  }
  EXPECT_TRUE(UndoesAll("mask"));
  EXPECT_TRUE(Holds("mask", Steps(1), 'a'));
}

TEST_P(Room, HistoryInTheRecoveryPointGivesWayToALargeWrite) {
  Store("note", small_, 'n');
  Delete("note");
  Store("monday", Steps(15), 'm');
  ASSERT_EQ(Flush(), "");
  Delete("monday");
  ASSERT_EQ(Flush(), "");
  world_.RunFor(1min);
  EXPECT_EQ(world_.Run(ListHistory(client_, "monday"))->size(), 1U);
  Store("tuesday", Steps(22), 't');
  EXPECT_EQ(Flush(), "");
  ExpectSoundPoint(archive_);
  ASSERT_TRUE(world_.Run(Evict(client_, true)).ok());
  EXPECT_TRUE(Holds("tuesday", Steps(22), 't'));
  EXPECT_TRUE(UndoesAll("note") && Holds("note", small_, 'n'));
}

TEST_P(Room, HistoryThatWasNeverArchivedGivesWayInAClosedCluster) {
  Store("scratch", Steps(48), 's');
  Store("result", Steps(8), 'r');
  Delete("scratch");
  EXPECT_EQ(SetClosed(true), "");
  ExpectSoundPoint(archive_);
}

TEST_P(Room, AnImpatientFlushWaitsWhileHistoryGivesWay) {
  Store("scratch", Steps(48), 's');
  Delete("scratch");
  const auto flush = [](Client& client) -> Task<Status> {
    pb::AdminRequest request;
    request.set_flush(true);
    for (AdminProgress last; !last.done;) {
      UPWELL_CO_LET(next, co_await Administer(client, request, last));
      last = next;
    }
    co_return Status();
  };
  User& user = scenario_.AddUser("user", {.timeout = 2s});
  EXPECT_EQ(scenario_.Await(Scenario::Start(user, flush(*user.client))).message(), "");
}

TEST_P(Room, TheRecoveryPointStaysWholeAndKeepsWhatWasReplacedSince) {
  Store("old", Steps(10), 'o');
  Store("data", Steps(16), '1');
  Delete("old");
  ASSERT_EQ(Flush(), "");
  Delete("data");
  Store("data", Steps(24), '2');
  pb::AdminRequest flush;
  flush.set_flush(true);
  for (int i = 0; i < 20; ++i) {
    ASSERT_FALSE(world_.Run(Administer(client_, flush))->done);
    ExpectSoundPoint(archive_);
    if (i == 6) scenario_.cluster.Kill(scenario_.Committer(), 1s);
  }
  EXPECT_THAT(Flush(), HasSubstr("full"));
  EXPECT_EQ(SetClosed(false), "");
  EXPECT_THAT(*world_.Run(ListHistory(client_, "old")), IsEmpty());
  EXPECT_EQ(world_.Run(ListHistory(client_, "data"))->size(), 1U);  // Its end would free nothing.

  SimArchive left(world_);
  left.objects = archive_.objects;
  archive_.capacity_bytes = kGiB;
  ASSERT_EQ(world_.Run(Restore(client_, left, "data", "recovered")).status().message(), "");
  EXPECT_TRUE(Holds("recovered", Steps(16), '1'));
  EXPECT_EQ(Flush(), "");
  EXPECT_TRUE(Holds("data", Steps(24), '2'));
}

// Of 20 MiB, scattered steps are corrected, so history lies in all of the first packs.
class SharedPacks : public Room {
 protected:
  static constexpr std::int64_t kSteps = 160;
  static constexpr std::int64_t kWidth = 128 * kKiB;

  void LoadAndCorrect(std::int64_t count, std::int64_t of_every,
                      std::int64_t chunk_bytes = kWidth / 8) {
    archive_.capacity_bytes = kGiB;
    const ArraySpec spec{.name = "sea",
                         .shape = {kSteps, 1, kWidth},
                         .dtype = "S1",
                         .chunks = {1, 1, chunk_bytes},
                         .codec = "none"};
    Change({.edits = {edit::CreateArray{spec}}});
    Write(1, 1, '1');
    ASSERT_EQ(Flush(), "");
    Write(count, of_every, '2');
    ASSERT_EQ(Flush(), "");
    Store("other", Steps(40), 'o');  // Enough for the archive to keep ballast.
    ASSERT_EQ(Flush(), "");
    world_.RunFor(2min);
    archive_.capacity_bytes = archive_.used_bytes();
  }
  void Write(std::int64_t count, std::int64_t of_every, char value) {
    const std::string cells(count * kWidth, value);
    const ArrayId id = (*world_.Run(OpenArray(client_, "sea")))->array_id();
    Transaction change;
    for (std::int64_t step = 0; step < kSteps; step += of_every) {
      const Box box{{step, step + count}, {0, 1}, {0, kWidth}};
      change.writes.push_back({Raw(id), box, std::as_bytes(std::span(cells))});
    }
    Change(change);
  }
  void EndHistoryAndFill() {
    LoadAndCorrect(3, 5);
    archive_.capacity_bytes = kGiB;
    Purge("sea");
    ASSERT_EQ(Flush(), "");
    world_.RunFor(2min);
    archive_.capacity_bytes = archive_.used_bytes();
  }
  void ExpectRoomFor(std::int64_t mebibytes) {
    Store("new", Steps(mebibytes), 'n');
    EXPECT_EQ(Flush(), "");
    ExpectSoundPoint(archive_);
    ASSERT_TRUE(world_.Run(Evict(client_, true)).ok());
    EXPECT_TRUE(Holds("new", Steps(mebibytes), 'n'));
  }
  // Of one pack: in each of its blocks, or in its listing.
  void FlipABitInEachSet(bool in_listing) {
    const std::string live(kWidth / 8, '1');
    for (const auto& [name, parity] : archive_.objects) {
      for (std::uint32_t shard = 0; shard < 3; ++shard) {
        const std::optional<SetName> set = ParseParityName(ShardId{shard}, name);
        if (!set) continue;
        std::string& pack =
            archive_.objects.at(ObjectName(ShardId{shard}, {set->revision, set->nonces[0]}));
        if (in_listing && pack.find(live) != std::string::npos)
          pack[pack.size() - sizeof(PageRef) - 1] ^= 1;
        for (std::size_t at = 0; !in_listing && (at = pack.find(live, at)) != std::string::npos;)
          pack[at + live.size() / 2] ^= 1;
      }
    }
  }
  void ExpectSteps(const std::string& name, std::string_view five) {
    for (std::int64_t step = 0; step < kSteps; ++step)
      ASSERT_TRUE(Holds(name, {{step, step + 1}, {0, 1}, {0, kWidth}}, five[step % 5])) << step;
  }
};
INSTANTIATE_TEST_SUITE_P(SeenOrAQuota, SharedPacks, testing::Bool());

TEST_P(SharedPacks, AreFreedWhenHistoryGivesWay) {
  LoadAndCorrect(3, 5);
  Store("new", Steps(8), 'n');
  EXPECT_EQ(Flush(), "");
  ExpectSoundPoint(archive_);
  ASSERT_TRUE(world_.Run(Evict(client_, true)).ok());
  ExpectSteps("sea", "22211");
  EXPECT_TRUE(Holds("new", Steps(8), 'n'));
}

// A known issue: the ballast stays until something more is freed.
TEST_P(SharedPacks, AreFreedThoughHistoryEndedBeforeTheRecoveryPoint) {
  EndHistoryAndFill();
  Store("new", Steps(7), 'n');
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(Flush(), ""), "full");
  std::erase_if(archive_.objects,
                [](const auto& one) { return one.first.starts_with("ballast/"); });
  EXPECT_EQ(Flush(), "");
  ExpectSoundPoint(archive_);
  ASSERT_TRUE(world_.Run(Evict(client_, true)).ok());
  EXPECT_TRUE(Holds("new", Steps(7), 'n'));
  ExpectSteps("sea", "22211");
}

TEST_P(SharedPacks, LeaveTheBallastForALaterDelete) {
  EndHistoryAndFill();
  Store("new", small_, 'n');
  for (const Duration end = world_.now() + 1min; world_.now() < end; world_.RunFor(1ms))
    archive_.capacity_bytes = archive_.used_bytes();  // A neighbour takes all that comes free.
  Delete("other");
  Purge("other");
  EXPECT_EQ(Flush(), "");
  ExpectSoundPoint(archive_);
}

TEST_P(SharedPacks, AreFreedThoughTheirBlocksAreDamaged) {
  LoadAndCorrect(3, 5);
  FlipABitInEachSet(/*in_listing=*/false);
  ExpectRoomFor(10);
  ExpectSteps("sea", "22211");
}

TEST_P(SharedPacks, AreFreedThoughTheirListingsAreDamaged) {
  LoadAndCorrect(3, 5);
  FlipABitInEachSet(/*in_listing=*/true);
  ExpectRoomFor(10);
  ExpectSteps("sea", "22211");
}

// With tiny chunks, the pages of each new form of the point take as much as a move frees.
TEST_P(SharedPacks, LeaveNoPagesOfEarlierFormsOfThePoint) {
  LoadAndCorrect(1, 5, /*chunk_bytes=*/512);
  Store("huge", Steps(30), 'h');
  EXPECT_THAT(Flush(), HasSubstr("full"));
  world_.RunFor(30s);
  ExpectSoundPoint(archive_);
  SimArchive needed(world_);
  ASSERT_TRUE(world_.Run(CopyBackup(world_.runtime(), archive_, needed)).ok());
  const LogState point = *world_.Run(ReadBackup(archive_));
  std::int64_t stale_bytes = 0;
  for (const auto& [name, bytes] : archive_.objects) {
    const auto object = ParseObjectName(name);
    if (object &&
        object->second.revision == LightenedRevision(point.shard(object->first).revision) &&
        !needed.objects.contains(name))
      stale_bytes += std::ssize(bytes);
  }
  EXPECT_LT(stale_bytes, 256 * kKiB);
}

TEST_P(SharedPacks, LeaveTheRecoveryPointWholeAsTheyAreFreed) {
  LoadAndCorrect(3, 5);
  const auto before = archive_.objects;
  Store("huge", Steps(30), 'h');
  pb::AdminRequest flush;
  flush.set_flush(true);
  for (int i = 0; i < 30 && !HasFailure(); ++i) {
    std::ignore = world_.Run(Administer(client_, flush));
    ExpectSoundPoint(archive_);
    if (i == 10) scenario_.cluster.Kill(scenario_.Committer(), 1s);
  }
  EXPECT_THAT(Flush(), HasSubstr("full"));
  std::int64_t freed_bytes = 0;
  for (const auto& [name, bytes] : before) {
    if (name.starts_with("shards/") && !archive_.objects.contains(name))
      freed_bytes += std::ssize(bytes);
  }
  EXPECT_GE(freed_bytes, 20 * kMiB);

  SimArchive left(world_);
  left.objects = archive_.objects;
  archive_.capacity_bytes = kGiB;
  ASSERT_EQ(world_.Run(Restore(client_, left, "sea", "recovered")).status().message(), "");
  ExpectSteps("recovered", "22211");
}

TEST_P(SharedPacks, LeaveARecoveryPointWhoseIndexCanBeRebuilt) {
  LoadAndCorrect(3, 5);
  Store("huge", Steps(30), 'h');
  EXPECT_THAT(Flush(), HasSubstr("full"));
  LoseThePointsIndexAndRepair();
  world_.RunFor(20s);
  ExpectSoundPoint(archive_);
}

TEST_P(SharedPacks, AreInACopyOfTheArchiveOnceMovedThoughTheIndexIsLost) {
  LoadAndCorrect(3, 5);
  Store("huge", Steps(30), 'h');
  EXPECT_THAT(Flush(), HasSubstr("full"));
  LoseTheLog();
  LoseThePointsIndex();
  SimArchive copy(world_);
  const BackupOptions options{.if_damaged = IfDamaged::kGoOn};
  ASSERT_TRUE(world_.Run(CopyBackup(world_.runtime(), archive_, copy, options)).ok());
  archive_.capacity_bytes = kGiB;
  archive_.RestoreFrom(copy.objects);
  Recover();
  Start();
  std::destroy_at(&client_);  // No client follows a cluster into a restored life.
  std::construct_at(&client_, world_.runtime(),
                    std::make_shared<ClusterView>(scenario_.cluster.seeds()));
  EXPECT_EQ(world_.Run(FindLosses(client_, LossAction::kRepair))->size(), 0U);
  ExpectSteps("sea", "22211");
}

TEST_P(SharedPacks, AreNotHeldByARecoveryOnceMoved) {
  LoadAndCorrect(3, 5);
  Store("huge", Steps(60), 'h');
  EXPECT_THAT(Flush(), HasSubstr("full"));
  LoseTheLog();
  archive_.capacity_bytes = kGiB;
  Recover();
  Start();
  ExpectSteps("sea", "22211");
  Delete("sea");
  Purge("sea");
  ASSERT_EQ(Flush(), "");
  world_.RunFor(5min);
  const std::string cells(kWidth / 8, '1');
  for (const auto& [name, bytes] : archive_.objects)
    EXPECT_EQ(bytes.find(cells), std::string::npos) << name;
}

TEST_P(SharedPacks, AreFreedInABucketThatIsAtOrOverItsQuota) {
  archive_.is_bucket = archive_.billed = true;
  LoadAndCorrect(3, 5);
  if (GetParam()) *archive_.capacity_bytes -= 1;
  Store("new", Steps(8), 'n');
  std::ignore = Flush();  // Freeing takes longer here than a flush waits.
  world_.RunFor(5min);
  EXPECT_EQ(Flush(), "");
  ExpectSoundPoint(archive_);
  ExpectSteps("sea", "22211");
}

TEST_P(SharedPacks, CostNoHistoryWithoutTheRoomToMoveThem) {
  LoadAndCorrect(3, 5);
  std::erase_if(archive_.objects,
                [](const auto& one) { return one.first.starts_with("ballast/"); });
  archive_.capacity_bytes = archive_.used_bytes() + 512 * kKiB;
  Store("new", Steps(8), 'n');
  EXPECT_THAT(Flush(), HasSubstr("full"));
  EXPECT_EQ(world_.Run(ListHistory(client_, "sea"))->size(), 1U);
}

TEST_P(SharedPacks, CostNoHistoryThatIsTooThinToFreeThem) {
  LoadAndCorrect(1, 32);
  Store("new", Steps(8), 'n');
  EXPECT_THAT(Flush(), HasSubstr("full"));
  EXPECT_EQ(world_.Run(ListHistory(client_, "sea"))->size(), 1U);
}

TEST_P(Room, IsFreedAfterTheRecoveryPointHasLostAnIndex) {
  Store("monday", Steps(15), 'm');
  Store("kept", Steps(1), 'k');
  ASSERT_EQ(Flush(), "");
  Delete("monday");
  ASSERT_EQ(Flush(), "");
  ASSERT_TRUE(world_.Run(Evict(client_, true)).ok());
  world_.RunFor(5min);
  Store("tuesday", Steps(22), 't');
  LoseThePointsIndexAndRepair();
  EXPECT_EQ(Flush(), "");
  ExpectSoundPoint(archive_);
  EXPECT_TRUE(Holds("kept", Steps(1), 'k') && Holds("tuesday", Steps(22), 't'));
}

TEST_P(Room, DeletingTheWritesThatWaitIsAWayOn) {
  Store("kept", Steps(8), 'k');
  Store("huge", Steps(50), 'h');
  EXPECT_THAT(Flush(), HasSubstr("full"));
  Delete("huge");
  EXPECT_EQ(Flush(), "");
  ExpectSoundPoint(archive_);
}

TEST_P(Room, OverwritesNeverJamItHoweverOftenNodesRestart) {
  Store("a", Steps(6), 'a');
  for (char value = 'b'; value <= 'z'; ++value) {
    Fill("a", Steps(value % 3 == 0 ? 6 : 2), value);
    ASSERT_EQ(Flush(), "") << value;
    if (value % 4 == 0) {
      for (Machine& machine : scenario_.cluster.machines) scenario_.cluster.Kill(machine, 1ms);
    }
    world_.RunFor(15s);
    EXPECT_TRUE(GetParam() || archive_.used_bytes() < 32 * kMiB) << archive_.used_bytes();
    EXPECT_FALSE(world_.Run(ListHistory(client_, "a"))->empty());
  }
  ExpectSoundPoint(archive_);
}

TEST_P(Room, IsFreedByAPurgeAfterOthersHaveTakenItsLastByte) {
  Store("kept", Steps(12), 'k');
  Store("doomed", Steps(20), 'd');
  archive_.capacity_bytes = kGiB;
  ASSERT_EQ(Flush(), "");
  world_.RunFor(2min);
  archive_.capacity_bytes = archive_.used_bytes();
  world_.RunFor(1min);
  Delete("doomed");
  Purge("doomed");
  EXPECT_EQ(Flush(), "");
  world_.RunFor(40s);
  EXPECT_LT(archive_.used_bytes(), 20 * kMiB);
  ExpectSoundPoint(archive_);
}

// The array has one tile, so one node owns it all.
TEST_P(Room, HasBallastForThePacksOfEveryOwner) {
  archive_.capacity_bytes = kGiB;
  const ArraySpec spec{
      .name = "a", .shape = {1, kMiB}, .dtype = "S1", .chunks = {1, kMiB}, .codec = "none"};
  Change({.edits = {edit::CreateArray{spec}}});
  for (char value = '0'; value < '0' + 56; ++value) {
    Fill("a", Steps(1), value);
    world_.RunFor(1500ms);
  }
  ASSERT_EQ(Flush(), "");
  for (int i = 0; i < 4; ++i) {
    world_.RunFor(3min);
    EXPECT_TRUE(archive_.objects.contains("ballast/3")) << i << " " << archive_.used_bytes();
    scenario_.cluster.Kill(scenario_.Committer(), 5s);
  }
}

TEST_P(Room, CellsThatTakeNoRoomCostNoHistory) {
  const ArraySpec spec{.name = "wide", .shape = {64, kMiB}, .dtype = "S1", .chunks = {1, kMiB}};
  Change({.edits = {edit::CreateArray{spec}}});
  Fill("wide", small_, 'w');
  Fill("wide", Steps(64), '0');
  world_.RunFor(20s);
  ASSERT_EQ(Flush(), "");
  world_.RunFor(20s);
  EXPECT_EQ(world_.Run(ListHistory(client_, "wide"))->size(), 1U);
}

TEST_P(Room, OfABareMountPointCostsNoHistory) {
  Store("a", Steps(4), 'a');
  Delete("a");
  ASSERT_EQ(Flush(), "");
  world_.RunFor(20s);
  archive_.stand_in.emplace();
  world_.RunFor(1min);
  archive_.stand_in.reset();
  world_.RunFor(20s);
  EXPECT_TRUE(UndoesAll("a") && Holds("a", Steps(4), 'a'));
}

class TightArchive : public SizedArchive, public testing::WithParamInterface<int> {
 protected:
  TightArchive() : SizedArchive(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, TightArchive, testing::Values(3, 26));

// It has room for two versions of all arrays, but not for their history.
TEST_P(TightArchive, NeverJamsAndAlwaysHasAWholeRecoveryPoint) {
  constexpr std::int64_t kCapacity = 30 * kMiB;
  archive_.is_quota = GetParam() % 2 == 0;
  archive_.conditions.latency = {1ms, 60ms};
  Dice& dice = world_.dice();
  std::map<std::string, char> values{{"a", 'a'}, {"g/b", 'b'}, {"g/c", 'c'}};
  for (const auto& [name, value] : values) Store(name, Steps(2), value);
  ASSERT_EQ(Flush(), "");
  for (char turn = '0'; turn < '0' + 70 && !HasFailure(); ++turn) {
    archive_.capacity_bytes =
        dice.Chance(0.1) ? archive_.used_bytes() + dice.Below(9000) : kCapacity;
    auto& [name, value] = *std::next(values.begin(), dice.Below(3));
    if (dice.Chance(0.3)) {
      Delete(name);
      Store(name, Steps(2), value = turn);
    } else {
      Fill(name, Steps(2), value = turn);
    }
    if (dice.Chance(0.05)) Purge(name);
    pb::AdminRequest flush;
    flush.set_flush(true);
    if (dice.Chance(0.3)) std::ignore = world_.Run(Administer(client_, flush));
    world_.RunFor(1ms * dice.Below(4000));
    if (dice.Chance(0.1)) {
      scenario_.cluster.Kill(*std::next(scenario_.cluster.machines.begin(), dice.Below(3)), 1s);
      world_.RunFor(5s);
    }
    ExpectSoundPoint(archive_);
  }
  archive_.capacity_bytes = kCapacity;
  EXPECT_EQ(Flush(), "");
  ExpectSoundPoint(archive_);
  ASSERT_TRUE(world_.Run(Evict(client_, true)).ok());
  for (const auto& [name, value] : values) EXPECT_TRUE(Holds(name, Steps(2), value)) << name;
}

// The first images of the steps stay in a pack that 'other' keeps alive.
TEST_F(SizedArchive, IsRebuiltWholeThoughAFreedStepHasComeBackAsFill) {
  const Box steps{{0, 4}, {0, 8}};
  Store("other", {{0, 64}, {0, 1024}}, 'o');
  Store("run", steps, '1');
  const std::uint64_t id = Raw((*world_.Run(OpenArray(client_, "run")))->array_id());
  const auto settle = [&] {
    Purge("");
    ASSERT_EQ(Flush(), "");
    world_.RunFor(10s);
  };
  settle();
  Change({.edits = {edit::Publish{id, 0, 4}, edit::Drop{id, 0, 2}}});
  settle();
  Change({.edits = {edit::Unpublish{id, 0}}});
  Fill("run", {{0, 1}, {0, 2}}, '2');
  settle();
  Fill("run", {{0, 1}, {0, 2}}, '3');
  settle();
  ASSERT_TRUE(world_.Run(Evict(client_, true)).ok());
  LoseThePointsIndexAndRepair();
  EXPECT_TRUE(Holds("other", {{0, 64}, {0, 1024}}, 'o'));
  EXPECT_TRUE(Holds("run", {{0, 1}, {2, 8}}, '\0'));
}

TEST_F(SizedArchive, ABackupKeepsItsParityInADestinationThatFillsAsItIsPruned) {
  Store("gone", Steps(8), 'g');
  Store("kept", Steps(8), 'k');
  ASSERT_EQ(Flush(), "");
  SimArchive backup(world_);
  ASSERT_TRUE(world_.Run(BackUp(client_, backup)).ok());
  Delete("gone");
  Purge("gone");
  ASSERT_EQ(Flush(), "");
  backup.full_for_parity = true;
  EXPECT_EQ(world_.Run(BackUp(client_, backup, {.keep = 1})).status().message(), "");
  ExpectSoundPoint(backup);
}

TEST_F(SizedArchive, AFullDestinationLosesOnlyTheMomentsBeyondKeepAndWhatFailuresLeft) {
  SimArchive backup(world_);
  backup.capacity_bytes = 17 * kMiB;
  Store("a", Steps(4), 'a');
  const auto back_up = [&](char value, int keep) {
    Fill("a", Steps(4), value);
    Purge("a");
    EXPECT_EQ(Flush(), "");
    return world_.Run(BackUp(client_, backup, {.keep = keep, .read_unix_s = [] { return 1; }}));
  };
  for (const char value : {'1', '2', '3'}) ASSERT_TRUE(back_up(value, 3).ok());
  for (const char value : {'4', '5'})
    EXPECT_THAT(back_up(value, 3).status().message(), HasSubstr("--keep"));
  EXPECT_EQ(world_.Run(ListMoments(world_.runtime(), backup))->size(), 3U);
  backup.capacity_bytes = 15 * kMiB;
  EXPECT_EQ(back_up('6', 2).status().message(), "");
  ExpectSoundPoint(backup);
}

TEST_F(SizedArchive, ARecoveryTakesAnArchiveOrItsOwnCopyButNoBackup) {
  ASSERT_EQ(Flush(), "");
  SimArchive backup(world_);
  SimArchive copy(world_);
  ASSERT_TRUE(world_.Run(BackUp(client_, backup)).ok());
  EXPECT_THAT(world_.Run(CheckIsNoBackup(backup)).message(), HasSubstr("--from"));
  EXPECT_TRUE(world_.Run(CheckIsNoBackup(archive_)).ok());
  ASSERT_TRUE(world_.Run(BeginRestoringCopy(backup, copy)).ok());
  ASSERT_TRUE(world_.Run(CopyBackup(world_.runtime(), backup, copy)).ok());
  EXPECT_TRUE(world_.Run(CheckIsNoBackup(copy)).ok());
  SimLogStore log(world_);
  ASSERT_TRUE(world_.Run(RecoverLog(world_.runtime(), log, copy)).ok());
  ASSERT_TRUE(world_.Run(EndRestoringCopy(copy)).ok());
  EXPECT_TRUE(world_.Run(CheckIsNoBackup(copy)).ok());
}

// A writer never rests, so its commits also come between a checkpoint and its roots.
class UndoneWrites : public SizedArchive {
 protected:
  UndoneWrites() { Store("a", small_, '0'); }

  void ArchiveAndLoseWritesAfter(char value) {
    Fill("a", small_, value);
    archive_.conditions.latency = {300ms, 400ms};
    scenario_.AwaitRecord([](const pb::Record& record) { return record.has_checkpoint(); });
    Fill("a", small_, 'x');
    scenario_.AwaitRecord([](const pb::Record& record) { return record.has_recoverable(); });
    Fill("a", {{0, 9}, {0, 8}}, 'y');
    Store("later", small_, 'z');
    const auto is_point = [](const auto& object) {
      return object.first.starts_with(kRecoveryFolder);
    };
    auto points = archive_.objects;
    std::erase_if(points, std::not_fn(is_point));
    ASSERT_EQ(Flush(), "");
    LoseTheLog();
    std::erase_if(archive_.objects, is_point);
    archive_.objects.merge(points);
    archive_.conditions.latency = {1ms, 2ms};
    Recover();
  }
  void ForgetWhatWasUndone() {
    LogState seed = *world_.Run(ReadBackup(archive_));
    seed.found.clear_undone();
    scenario_.cluster.log.Restore({});
    const std::string state = Encode(seed).SerializeAsString();
    ASSERT_TRUE(world_.Run(scenario_.cluster.log.Trim({seed.last_batch, state})).ok());
  }
  void ExpectRepairToGive(char value) {
    ASSERT_EQ(Flush(), "");
    ASSERT_TRUE(world_.Run(Evict(client_, true)).ok());
    LoseThePointsIndexAndRepair();
    EXPECT_GT(scenario_.Total("rebuilt_indexes"), 0);
    EXPECT_TRUE(Holds("a", small_, value));
  }
};

TEST_F(UndoneWrites, StayOutOfARebuiltIndex) {
  for (const char value : {'1', '2'}) {
    ArchiveAndLoseWritesAfter(value);
    Start();
  }
  ExpectRepairToGive('2');
}

TEST_F(UndoneWrites, StayOutOfItAfterARecoveryByRelease05) {
  ArchiveAndLoseWritesAfter('1');
  ForgetWhatWasUndone();
  Start();
  ExpectRepairToGive('1');
}

TEST_F(UndoneWrites, AreToldFromCompactedCellsAfterARecoveryByRelease05) {
  Store("scratch", Steps(8), 's');
  ArchiveAndLoseWritesAfter('1');
  ForgetWhatWasUndone();
  Start();
  Delete("scratch");
  Purge("scratch");
  for (int i = 0; i < 4; ++i) {
    Store(fmt::format("new{}", i), small_, 'n');
    ASSERT_EQ(Flush(), "");
    world_.RunFor(2min);
  }
  ExpectRepairToGive('1');
}

class LostIndex : public SizedArchive {
 protected:
  // 'live' has a moment, and so has the group 'cycle', which is gone.
  LostIndex() {
    Store("live", small_, '1');
    Fill("live", small_, '2');
    for (int i = 0; i < 16; ++i) Store(fmt::format("cycle/v{}", i), small_, 'c');
    Fill("cycle/v0", small_, 'd');
    Delete("cycle");
    EXPECT_EQ(Flush(), "");
    EXPECT_TRUE(world_.Run(Evict(client_, true)).ok());
    world_.RunFor(5min);  // For the log to be trimmed.
    const PageRef top = DecodePointer(world_.Run(ReadBackup(archive_))->shards[0].root)->images;
    for (const BlockPlace& page : {top.place, top.twin})
      archive_.objects.erase(ObjectName({}, page.object));
    Restart();
  }

  void Restart() {
    for (Machine& machine : scenario_.cluster.machines) scenario_.cluster.PowerOff(machine, 1ms);
    world_.RunFor(10s);
  }
  void ExpectNoLoss() {
    EXPECT_THAT(*world_.Run(FindLosses(client_, LossAction::kRepair)), IsEmpty());
    EXPECT_TRUE(Holds("live", small_, '2'));
    EXPECT_TRUE(UndoesAll("live") && Holds("live", small_, '1'));
  }
};

TEST_F(LostIndex, IsRebuiltWholeWhateverHasBeenFreedSince) {
  Purge("cycle");
  ExpectNoLoss();
}

TEST_F(LostIndex, IsRebuiltWholeByWriteBackWhateverHasBeenFreedSince) {
  Purge("cycle");
  EXPECT_EQ(Flush(), "");
  ExpectNoLoss();
}

TEST_F(LostIndex, IsMadeWholeByPacksThatReturnAfterLaterRecoveryPoints) {
  std::map<std::string, std::string> away;
  for (const auto& [name, bytes] : std::map(archive_.objects)) {
    if (name.starts_with(ShardFolder({}))) away.insert(archive_.objects.extract(name));
  }
  Purge("cycle");
  EXPECT_EQ(Flush(), "");
  Store("later", small_, 'l');
  EXPECT_EQ(Flush(), "");
  world_.RunFor(5min);
  Restart();
  EXPECT_FALSE(Holds("live", small_, '2'));
  archive_.objects.merge(away);
  ExpectNoLoss();
}

}  // namespace
}  // namespace upwell::sim
