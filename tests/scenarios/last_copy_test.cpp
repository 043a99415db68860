// A copy counts only while it can be read, and the last one that can is kept and copied again.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/catalog/losses.h"
#include "client/cluster/metadata.h"
#include "client/write/write.h"
#include "node/archive/recovery_points.h"
#include "scenarios/scenario.h"
#include "tiers/archive/archive_index.h"

namespace upwell::sim {
namespace {

class LastCopy : public testing::Test {
 protected:
  static NodeOptions Options(Duration scrub_period = 20s) {
    NodeOptions options = Scenario::Nodes(2);
    options.shards = 1;
    options.scrub_period = scrub_period;
    options.scrub_rate_bytes_per_s = 0;
    return options;
  }

  explicit LastCopy(const NodeOptions& options = Options()) : scenario_(options) {
    scenario_.cluster.archive.spoils_parity = true;
    scenario_.testbed.witness.data_may_seem_lost = true;
    Flush();
    world_.RunFor(5s);
  }

  void Flush() { world_.Run(scenario_.testbed.Flush()); }
  Status Write(const Box& box) { return scenario_.Await(scenario_.Write(user_, box)); }
  Status Read(const Box& box) { return scenario_.Await(scenario_.Read(user_, box)); }
  void EvictAll() { ASSERT_TRUE(world_.Run(Evict(scenario_.testbed.client, true)).ok()); }
  std::size_t CountLosses() {
    return world_.Run(FindLosses(scenario_.testbed.client, LossAction::kList))->size();
  }
  std::int64_t Total(const std::string& counter) {
    std::int64_t total = 0;
    const ClusterStatus status = *world_.Run(GetStatus(scenario_.testbed.client));
    for (const NodeStatus& node : status.nodes)
      total += node.counters.contains(counter) ? node.counters.at(counter) : 0;
    return total;
  }
  ArchivedImage FirstImage() {
    const RecoveryPoints points = *world_.Run(RecoveryPoints::List(archive_));
    const LogState point = *world_.Run(points.NewestSound(0))->state;
    Counters counters;
    ArchiveIndex index(world_.runtime(), archive_, kMiB, counters);
    return world_.Run(index.ImagesAfter({ShardId{0}, {}, point.shards[0].root}, {}))->front();
  }
  void FlipFirstImage() {
    const ArchivedImage image = FirstImage();
    archive_.objects.at(image.object)[image.offset] ^= 1;
  }
  void ExpectWholeInTheArchive() {
    EXPECT_EQ(Total("losses_now"), 0);
    EvictAll();
    EXPECT_EQ(Read(scenario_.whole_step).message(), "");
    EXPECT_EQ(scenario_.Finish(), "");
  }

  Scenario scenario_;
  World& world_ = scenario_.world;
  SimArchive& archive_ = scenario_.cluster.archive;
  User& user_ = scenario_.AddUser("user");
  const Box second_step_{{1, 2}, {0, 10}, {0, 16}};
};

class LastCopyInOnePass : public LastCopy {
 protected:
  LastCopyInOnePass() : LastCopy(Options(24h)) {}
};

// With history or without.
class LastCopyBehindUploads : public LastCopyInOnePass, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(History, LastCopyBehindUploads, testing::Bool());

TEST_P(LastCopyBehindUploads, IsArchivedAgainWhileWriteBackNeverRests) {
  if (!GetParam()) scenario_.KeepNoHistory();
  FlipFirstImage();
  archive_.put_rate_bytes_per_s = GetParam() ? 500 : 100;  // History uploads every overwrite.
  ASSERT_TRUE(Write(second_step_).ok());
  Scope flushing;
  const auto flush_for_ever = [&]() -> Task<> {
    for (;;) co_await scenario_.testbed.Flush();
  };
  world_.Run([&]() -> Task<> { co_return flushing.Spawn(flush_for_ever()); }());
  for (const Duration end = world_.now() + 4min; world_.now() < end; world_.RunFor(1s))
    ASSERT_TRUE(Write(second_step_).ok());
  EXPECT_EQ(Total("repaired_images"), 1);
  flushing.Cancel();
  archive_.put_rate_bytes_per_s = 0;
  Flush();
  ExpectWholeInTheArchive();
}

// Expected to fail: it waits for a slice of write-back, and history makes even the least one long.
TEST_F(LastCopyInOnePass, IsArchivedAgainWhileHistoryCrawlsToTheArchive) {
  FlipFirstImage();
  archive_.put_rate_bytes_per_s = 100;
  ASSERT_TRUE(Write(second_step_).ok());
  Scope flushing;
  const auto flush_for_ever = [&]() -> Task<> {
    for (;;) co_await scenario_.testbed.Flush();
  };
  world_.Run([&]() -> Task<> { co_return flushing.Spawn(flush_for_ever()); }());
  for (const Duration end = world_.now() + 4min; world_.now() < end; world_.RunFor(1s))
    ASSERT_TRUE(Write(second_step_).ok());
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(Total("repaired_images"), 1), "repaired_images");
}

TEST_F(LastCopy, OfAPackThatCannotBeReadIsArchivedAgain) {
  archive_.unreadable.insert(FirstImage().object);
  world_.RunFor(1min);
  ExpectWholeInTheArchive();
}

TEST_F(LastCopy, OfAPackThatKeepsFailingIsArchivedAgain) {
  archive_.failing.insert(FirstImage().object);
  world_.RunFor(2min);
  ExpectWholeInTheArchive();
}

TEST_F(LastCopy, OfAPackThatIsListedButNotFoundIsArchivedAgain) {
  archive_.hollow.insert(FirstImage().object);
  world_.RunFor(2min);
  ExpectWholeInTheArchive();
}

TEST_F(LastCopy, OfAPackThatHangsIsArchivedAgain) {
  archive_.hung.insert(FirstImage().object);
  world_.RunFor(2min);
  ExpectWholeInTheArchive();
}

TEST_F(LastCopy, APackThatKeepsFailingIsALossUntilItAnswers) {
  EvictAll();
  archive_.failing.insert(FirstImage().object);
  world_.RunFor(2min);
  EXPECT_GT(Total("losses_now"), 0);
  EXPECT_GT(CountLosses(), 0U);
  archive_.failing.clear();
  world_.RunFor(1min);
  ExpectWholeInTheArchive();
}

TEST_F(LastCopy, OfAMissingPackOutlastsAnEvictionAsSoonAsTheLossIsKnown) {
  archive_.objects.erase(FirstImage().object);
  EXPECT_GT(CountLosses(), 0U);
  EvictAll();
  world_.RunFor(10s);
  ExpectWholeInTheArchive();
}

TEST_F(LastCopy, IsKeptAndReportedThroughRestartsWhileTheArchiveIsFull) {
  FlipFirstImage();
  archive_.full = true;
  world_.RunFor(1min);
  for (Machine& machine : scenario_.cluster.machines) {
    EXPECT_GT(Total("losses_now"), 0);
    EvictAll();
    world_.RunFor(5s);
    scenario_.cluster.Kill(machine, 1ms);
    world_.RunFor(10s);
  }
  archive_.full = false;
  world_.RunFor(10s);
  ExpectWholeInTheArchive();
}

TEST_F(LastCopy, IsReportedAfterARestartEvenIfTheArchiveCannotBeRead) {
  FlipFirstImage();
  archive_.full = true;
  world_.RunFor(1min);
  for (Machine& machine : scenario_.cluster.machines) scenario_.cluster.Kill(machine, 1ms);
  world_.RunFor(100ms);
  archive_.conditions.away = true;
  world_.RunFor(20s);
  EXPECT_GT(Total("losses_now"), 0);
}

TEST_F(LastCopy, IsNotReplacedByAWriteBackThatFails) {
  FlipFirstImage();
  archive_.unwritable = "shards/";
  world_.RunFor(1min);
  for (int i = 0; i < 2; ++i) {
    ASSERT_TRUE(Write({{0, 1}, {0, 1}, {i, i + 1}}).ok());
    world_.RunFor(90s);
    EvictAll();
  }
  archive_.unwritable.reset();
  Flush();
  world_.RunFor(10s);
  ExpectWholeInTheArchive();
}

TEST_F(LastCopy, OutlastsDisksThatCannotBeReadForAWhile) {
  FlipFirstImage();
  archive_.full = true;
  world_.RunFor(1min);
  ASSERT_TRUE(world_.Run(Evict(scenario_.testbed.client, false)).ok());
  for (Machine& machine : scenario_.cluster.machines) machine.disk.conditions.read_error_chance = 1;
  world_.RunFor(30s);
  for (Machine& machine : scenario_.cluster.machines) machine.disk.conditions = {};
  archive_.full = false;
  world_.RunFor(1min);
  ExpectWholeInTheArchive();
}

TEST_F(LastCopyInOnePass, ThatBecomesUnreadableIsReplacedByTheSecondNodes) {
  world_.RunFor(5min);
  archive_.full = true;
  archive_.objects.erase(FirstImage().object);
  EXPECT_GT(CountLosses(), 0U);
  world_.RunFor(10s);
  ASSERT_TRUE(world_.Run(Evict(scenario_.testbed.client, false)).ok());
  scenario_.Keepers()[0]->disk.file("cache-blocks").Resize(0);
  archive_.full = false;
  world_.RunFor(1min);
  ExpectWholeInTheArchive();
}

TEST_F(LastCopy, IsFetchedFromTheSecondNode) {
  Machine& owner = *scenario_.Keepers()[0];
  for (const FileEntry& file : owner.disk.entries()) {
    if (file.name.starts_with("cache-")) owner.disk.file(file.name).Resize(0);
  }
  ASSERT_TRUE(world_.Run(Evict(scenario_.testbed.client, false)).ok());
  FlipFirstImage();
  world_.RunFor(1min);
  ExpectWholeInTheArchive();
}

TEST_F(LastCopy, APackThatCannotBeReadIsALossThatHoldsNothingUp) {
  EvictAll();
  archive_.unreadable.insert(FirstImage().object);
  EXPECT_EQ(Read(scenario_.one_chunk).code(), Code::kDataLoss);
  EXPECT_GT(Total("losses_now"), 0);
  ASSERT_TRUE(Write({{0, 1}, {0, 1}, {0, 1}}).ok());
  Flush();

  archive_.unreadable.clear();
  world_.RunFor(1min);
  ExpectWholeInTheArchive();
}

TEST_F(LastCopy, AnArchiveThatGivesNoObjectAtAllHasLostNothing) {
  EvictAll();
  archive_.read_only = true;
  for (const auto& [name, bytes] : archive_.objects) archive_.unreadable.insert(name);
  EXPECT_EQ(Read(scenario_.one_chunk).code(), Code::kUnavailable);
  world_.RunFor(1min);
  EXPECT_EQ(Total("losses_now"), 0);
}

TEST_F(LastCopy, AWriteBackThatKeepsFailingLeavesNoMoreAndMoreBehind) {
  archive_.unwritable = "cluster/";  // So no upload can be confirmed.
  ASSERT_TRUE(Write(second_step_).ok());
  world_.RunFor(5min);
  const std::size_t objects = archive_.objects.size();
  const std::int64_t puts = archive_.puts;
  world_.RunFor(20min);
  EXPECT_GT(archive_.puts, puts + 10);
  EXPECT_LE(archive_.objects.size(), objects + 3);
  archive_.unwritable.reset();
  Flush();
  ExpectWholeInTheArchive();
}

// The last copies take more than the journal leaves to a cache.
TEST(LastCopies, KeepTheirRoomWhileWritesFillTheDisk) {
  constexpr std::int64_t kRow = 256 * kKiB;
  constexpr std::int64_t kDamagedRows = 24;
  NodeOptions options = Scenario::Nodes(2);
  options.shards = 1;
  options.memory_bytes = 64 * kMiB;
  options.disk_bytes = 16 * kMiB;
  options.scrub_period = 20s;
  options.scrub_rate_bytes_per_s = 0;
  Scenario scenario(options);
  scenario.cluster.on_durable = {};
  scenario.testbed.witness.data_may_seem_lost = true;
  World& world = scenario.world;
  Client& client = scenario.testbed.client;
  SimArchive& archive = scenario.cluster.archive;
  const ArraySpec spec{
      .name = "bulk", .shape = {100, kRow}, .dtype = "uint8", .chunks = {1, kRow}, .codec = "none"};
  ASSERT_TRUE(world.Run(Commit(client, {.edits = {edit::CreateArray{spec}}})).ok());
  const std::uint64_t id = Raw((*world.Run(OpenArray(client, "bulk")))->array_id());
  std::string cells(kRow, 0);
  for (char& cell : cells) cell = static_cast<char>('0' + world.dice().Below(40));
  std::int64_t row = 0;
  const auto write = [&] {
    const BoxWrite box{id, {{row, row + 1}, {0, kRow}}, std::as_bytes(std::span(cells))};
    ++row;
    return world.Run(Commit(client, {.writes = {box}})).status();
  };
  while (row < kDamagedRows) ASSERT_TRUE(write().ok());
  world.Run(scenario.testbed.Flush());
  world.RunFor(10s);
  archive.full = true;
  for (auto& [name, object] : archive.objects) {
    for (std::size_t at = 0; (at = object.find(cells.substr(0, 32), at)) != std::string::npos;)
      object[at] ^= 1;
  }
  world.RunFor(2min);
  ASSERT_TRUE(world.Run(Evict(client, false)).ok());

  Status status;
  while (status.ok()) status = write();
  EXPECT_EQ(status.code(), Code::kUnavailable);
  for (const Machine& machine : scenario.cluster.machines)
    EXPECT_LE(machine.disk.used_bytes(), options.disk_bytes);
  archive.full = false;
  world.Run(scenario.testbed.Flush());
  world.RunFor(1min);
  EXPECT_EQ(write().message(), "");
  std::int64_t repaired = 0;
  const ClusterStatus after = *world.Run(GetStatus(client));
  for (const NodeStatus& node : after.nodes) repaired += node.counters.at("repaired_images");
  EXPECT_EQ(repaired, kDamagedRows);
  EXPECT_EQ(world.Run(FindLosses(client, LossAction::kList))->size(), 0U);
}

class LastPiece : public LastCopy {
 protected:
  LastPiece() {
    archive_.read_only = true;
    EXPECT_TRUE(Write(scenario_.whole_step).ok());
  }
};

TEST_F(LastPiece, OnABadSectorIsFetchedAgain) {
  const std::vector<Machine*> keepers = scenario_.Keepers();
  for (const FileEntry& file : keepers[1]->disk.entries()) {
    for (std::int64_t at = 0; file.name.starts_with("journal-") && at < file.size_bytes;
         at += FileImage::kPageBytes) {
      if (keepers[1]
              ->disk.file(file.name)
              .Read(at, FileImage::kPageBytes)
              .text()
              .find_first_not_of('\0') != std::string_view::npos) {
        keepers[1]->disk.file(file.name).BreakPage(at);
      }
    }
  }
  world_.RunFor(5min);
  EXPECT_EQ(Total("uncopied_pieces_now"), 0);
  scenario_.cluster.PowerOff(*keepers[0], 1h);
  world_.RunFor(5s);
  EXPECT_EQ(Read(scenario_.whole_step).message(), "");
}

TEST_F(LastPiece, OnADeadDiskDoesNotCount) {
  SimDisk::Conditions& disk = scenario_.Keepers()[1]->disk.conditions;
  disk.read_error_chance = disk.write_error_chance = disk.sync_error_chance = 1;
  world_.RunFor(3s);
  EXPECT_GT(Total("uncopied_pieces_now"), 0);
  disk = {};
  world_.RunFor(3s);
  EXPECT_EQ(Total("uncopied_pieces_now"), 0);
}

TEST(DeadDisk, IsReplacedThoughNobodyWrites) {
  Scenario scenario(Scenario::Nodes(4));
  scenario.cluster.archive.read_only = true;
  User& user = scenario.AddUser("user");
  ASSERT_TRUE(scenario.Await(scenario.Write(user, scenario.one_chunk)).ok());
  const std::vector<Machine*> keepers = scenario.Keepers();
  SimDisk::Conditions& disk = keepers[1]->disk.conditions;
  disk.read_error_chance = disk.write_error_chance = disk.sync_error_chance = 1;
  scenario.world.RunFor(10s);
  scenario.cluster.PowerOff(*keepers[0], 1h);
  scenario.world.RunFor(5s);
  EXPECT_EQ(scenario.Await(scenario.Read(user, scenario.one_chunk)).message(), "");
}

class MovedArchive : public LastCopy {
 protected:
  MovedArchive() {
    archive_.identity = 1;
    world_.RunFor(5s);
    EvictAll();
    world_.RunFor(5s);
  }
  void RestartOn(std::map<std::string, std::string> objects, std::uint64_t identity) {
    for (Machine& machine : scenario_.cluster.machines) scenario_.cluster.Kill(machine, 1s);
    archive_.objects = std::move(objects);
    archive_.identity = identity;
    world_.RunFor(10s);
  }
  bool FlushesSoon() {
    const auto flush = [&]() -> Task<bool> {
      Scope scope;
      scope.Spawn(scenario_.testbed.Flush());
      co_return co_await scope.Join(Now() + 1min);
    };
    return Write(second_step_).ok() && world_.Run(flush());
  }
};

TEST_F(MovedArchive, ThatIsHalfMadeLeavesTheOriginalGood) {
  const auto original = archive_.objects;
  auto half = original;
  half.erase(FirstImage().object);
  RestartOn(half, 2);
  EXPECT_FALSE(FlushesSoon());
  RestartOn(original, 1);
  EXPECT_TRUE(FlushesSoon());
  world_.RunFor(30s);
  ExpectWholeInTheArchive();
}

TEST_F(MovedArchive, IsAdoptedOnceItIsWhole) {
  auto half = archive_.objects;
  auto rest = half.extract(FirstImage().object);
  RestartOn(half, 2);
  EXPECT_FALSE(FlushesSoon());
  archive_.objects.insert(std::move(rest));
  EXPECT_TRUE(FlushesSoon());
  world_.RunFor(30s);
  ExpectWholeInTheArchive();
}

TEST_F(MovedArchive, IsAdoptedOnTheOperatorsWord) {
  auto half = archive_.objects;
  half.erase(FirstImage().object);
  RestartOn(half, 2);
  EXPECT_FALSE(FlushesSoon());
  archive_.objects["place/accept-0000000000000002"];
  EXPECT_TRUE(FlushesSoon());
}

TEST_F(MovedArchive, IsAdoptedHoweverLongOneShardsCheckTakes) {
  archive_.data_latency = 20s;
  RestartOn(archive_.objects, 2);
  const auto is_pulse = [](const pb::Record& record) { return record.pulse().position() != 0; };
  EXPECT_TRUE(scenario_.LogsWithin(10min, is_pulse));
}

TEST_F(MovedArchive, IsNotSuspectedOfAnotherGatewayToAnOriginalThatHasLostAPack) {
  archive_.has_gateways = true;
  RestartOn(archive_.objects, 1);
  ASSERT_TRUE(FlushesSoon());
  world_.RunFor(30s);
  archive_.objects.erase(FirstImage().object);
  for (int i = 0; i < 4; ++i) {
    scenario_.cluster.Kill(scenario_.Committer(), 20s);
    world_.RunFor(40s);
    ASSERT_TRUE(FlushesSoon()) << i;
  }
  RestartOn(archive_.objects, 1);
  EXPECT_TRUE(FlushesSoon());
}

TEST_F(MovedArchive, IsSuspectedWhenItIsCopiedBackBehindItsGateways) {
  archive_.has_gateways = true;
  for (const std::uint64_t identity : {1, 2}) {
    RestartOn(archive_.objects, identity);
    ASSERT_TRUE(FlushesSoon());
    world_.RunFor(30s);
  }
  auto half = archive_.objects;
  half.erase(FirstImage().object);
  RestartOn(half, 1);
  EXPECT_FALSE(FlushesSoon());
}

TEST_F(MovedArchive, IsNotSuspectedOfAnOriginalThatHasLostAPack) {
  auto damaged = archive_.objects;
  damaged.erase(FirstImage().object);
  RestartOn(damaged, 1);
  EXPECT_TRUE(FlushesSoon());
}

}  // namespace
}  // namespace upwell::sim
