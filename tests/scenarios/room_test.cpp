// An archive of a fixed size, with history and parity on: what is freed, and what must stay.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/catalog/history.h"
#include "client/catalog/losses.h"
#include "client/cluster/metadata.h"
#include "client/history/revert.h"
#include "client/read/read.h"
#include "client/write/write.h"
#include "node/archive/recovery_points.h"
#include "recovery/backup.h"
#include "recovery/moments.h"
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
