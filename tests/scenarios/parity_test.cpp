// Any one object of the archive may be missing, cut or damaged, and nothing is lost.
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/catalog/history.h"
#include "client/catalog/losses.h"
#include "client/cluster/metadata.h"
#include "client/write/write.h"
#include "recovery/backup.h"
#include "recovery/restore.h"
#include "scenarios/scenario.h"
#include "tiers/archive/parity_format.h"

namespace upwell::sim {
namespace {

enum class Harm : std::uint8_t { kRemoved, kCut, kFlipped, kUnreadable };

void Inflict(Harm harm, SimArchive& archive, const std::string& name) {
  std::string& bytes = archive.objects.at(name);
  if (harm == Harm::kCut) bytes.resize(bytes.size() / 3);
  if (harm == Harm::kFlipped) bytes[bytes.size() / 3] ^= 1;
  if (harm == Harm::kUnreadable) archive.unreadable.insert(name);
  if (harm == Harm::kRemoved) archive.objects.erase(name);
}

std::vector<std::string> ObjectsWithBytes(const SimArchive& archive) {
  std::vector<std::string> names;
  for (const auto& [name, bytes] : archive.objects) {
    if (!bytes.empty()) names.push_back(name);
  }
  return names;
}

// One shard with one set of several packs, and nothing in the caches. No scrub comes unasked.
struct ArchivedOnce {
  static NodeOptions Options(Duration scrub_period, bool parity) {
    NodeOptions options = Scenario::Nodes(2);
    options.shards = 1;
    options.scrub_period = scrub_period;
    options.scrub_rate_bytes_per_s = 0;
    options.limits.parity = {.enabled = parity, .least_pack_bytes = 512};
    return options;
  }

  explicit ArchivedOnce(Duration scrub_period = 24h, bool parity = true)
      : ArchivedOnce(Options(scrub_period, parity)) {}
  explicit ArchivedOnce(const NodeOptions& options) : scenario(options) {
    world.Run(scenario.testbed.Flush());
    world.RunFor(15s);
  }

  void EvictAll() { ASSERT_TRUE(world.Run(Evict(client, true)).ok()); }
  std::string ReadAll() {
    return scenario.Await(scenario.Read(user, scenario.array.Slab(0, 2))).message();
  }
  std::int64_t Total(const std::string& counter) {
    std::int64_t total = 0;
    const ClusterStatus status = *world.Run(GetStatus(client));
    for (const NodeStatus& node : status.nodes) total += node.counters.at(counter);
    return total;
  }
  // Of the first set.
  std::string FirstPack() const {
    for (const auto& [name, bytes] : archive.objects) {
      if (const auto set = ParseParityName({}, name))
        return ObjectName({}, {set->revision, set->nonces.front()});
    }
    return "";
  }
  void Restart() {
    for (Machine& machine : scenario.cluster.machines) scenario.cluster.Kill(machine, 1ms);
    world.RunFor(10s);
  }

  Scenario scenario;
  World& world = scenario.world;
  SimArchive& archive = scenario.cluster.archive;
  Client& client = scenario.testbed.client;
  User& user = scenario.AddUser("user");
};

class OneObject : public testing::TestWithParam<Harm> {};
INSTANTIATE_TEST_SUITE_P(Parity, OneObject,
                         testing::Values(Harm::kRemoved, Harm::kCut, Harm::kFlipped,
                                         Harm::kUnreadable));

TEST_P(OneObject, LosesNothingToAReadWhicheverItIs) {
  const std::vector<std::string> names = ObjectsWithBytes(ArchivedOnce().archive);
  ASSERT_GT(names.size(), 8U);
  for (const std::string& name : names) {
    SCOPED_TRACE(name);
    ArchivedOnce c;
    Inflict(GetParam(), c.archive, name);
    c.Restart();
    c.EvictAll();
    EXPECT_EQ(c.ReadAll(), "");
    EXPECT_EQ(c.Total("losses_now"), 0);
  }
}

TEST_P(OneObject, IsStoredAgainOnceAReadHasMetIt) {
  ArchivedOnce c;
  const std::string pack = c.FirstPack();
  const std::string sound = c.archive.objects.at(pack);
  Inflict(GetParam(), c.archive, pack);
  c.EvictAll();
  EXPECT_EQ(c.ReadAll(), "");
  c.world.RunFor(2s);
  EXPECT_EQ(c.archive.objects[pack], sound);
  EXPECT_EQ(c.Total("repaired_packs"), 1);
  EXPECT_EQ(c.scenario.Finish(), "");
}

TEST_P(OneObject, IsMendedByTheScrubSoThatAnyNumberMayComeInTurn) {
  ArchivedOnce c(/*scrub_period=*/20s);
  c.EvictAll();
  for (const std::string& name : ObjectsWithBytes(c.archive)) {
    if (!c.archive.objects.contains(name)) continue;
    Inflict(GetParam(), c.archive, name);
    c.world.RunFor(1min);
    EXPECT_EQ(c.Total("losses_now"), 0) << name;
  }
  EXPECT_EQ(c.Total("packs_without_parity_now"), 0);
  EXPECT_GE(c.Total("repaired_packs"), 5);
  const auto is_parity = [](const std::string& name) { return name.ends_with(".parity"); };
  EXPECT_EQ(std::ranges::count_if(ObjectsWithBytes(c.archive), is_parity), 1);
  c.archive.objects.erase(c.FirstPack());
  EXPECT_EQ(c.ReadAll(), "");
  EXPECT_EQ(c.scenario.Finish(), "");
}

TEST_P(OneObject, IsReadThroughAnArchiveThatTakesNoWritesAndMendedLater) {
  ArchivedOnce c;
  const std::string pack = c.FirstPack();
  const std::string sound = c.archive.objects.at(pack);
  c.EvictAll();
  Inflict(GetParam(), c.archive, pack);
  c.archive.read_only = c.archive.refuses_probes = true;
  if (GetParam() == Harm::kRemoved) c.archive.refuses_probes = false;  // Only a probe proves that.
  EXPECT_EQ(c.ReadAll(), "");
  c.world.RunFor(1min);
  c.archive.read_only = c.archive.refuses_probes = false;
  c.world.RunFor(1min);
  EXPECT_TRUE(!c.archive.objects.contains(pack) || c.archive.objects[pack] == sound);
  EXPECT_EQ(c.Total("losses_now"), 0);
  c.EvictAll();
  EXPECT_EQ(c.ReadAll(), "");
}

TEST_P(OneObject, StopsNoBackupAndNoRecovery) {
  for (const std::string& name : ObjectsWithBytes(ArchivedOnce().archive)) {
    SCOPED_TRACE(name);
    ArchivedOnce c;
    Inflict(GetParam(), c.archive, name);
    SimArchive backup(c.world);
    EXPECT_EQ(c.world.Run(BackUp(c.client, backup)).status().message(), "");
    EXPECT_EQ(c.world.Run(Restore(c.client, backup, "ocean", "again")).status().message(), "");

    ArchivedOnce stopped;
    Inflict(GetParam(), stopped.archive, name);
    SimArchive copy(stopped.world);
    copy.objects = stopped.archive.objects;
    copy.unreadable = stopped.archive.unreadable;
    SimLogStore log(stopped.world);
    EXPECT_EQ(stopped.world.Run(RecoverLog(stopped.world.runtime(), log, copy)).status().message(),
              "");
  }
}

TEST_P(OneObject, OfABackupStopsNoRestore) {
  ArchivedOnce c;
  SimArchive backup(c.world);
  ASSERT_TRUE(c.world.Run(BackUp(c.client, backup)).ok());
  int count = 0;
  for (const std::string& name : ObjectsWithBytes(backup)) {
    SCOPED_TRACE(name);
    SimArchive harmed(c.world);
    harmed.objects = backup.objects;
    Inflict(GetParam(), harmed, name);
    const std::string as = fmt::format("copy{}", ++count);
    EXPECT_EQ(c.world.Run(Restore(c.client, harmed, "ocean", as)).status().message(), "");
    SimArchive copy(c.world);
    EXPECT_EQ(c.world.Run(CopyBackup(c.world.runtime(), harmed, copy)).status().message(), "");
  }
}

TEST(Parity, AMissingPackIsNoLoss) {
  ArchivedOnce c;
  c.EvictAll();
  const std::string pack = c.FirstPack();
  c.archive.objects.erase(pack);
  EXPECT_TRUE(c.world.Run(FindLosses(c.client, LossAction::kList))->empty());
  EXPECT_TRUE(c.archive.objects.contains(pack));
}

TEST(Parity, AWriteIntoAChunkOfAMissingPackKeepsItsOtherCells) {
  ArchivedOnce c;
  c.EvictAll();
  c.archive.objects.erase(c.FirstPack());
  for (std::int64_t y = 0; y < 10; y += 2)
    ASSERT_TRUE(c.scenario.Await(c.scenario.Write(c.user, {{0, 2}, {y, y + 1}, {0, 16}})).ok());
  c.world.Run(c.scenario.testbed.Flush());
  c.EvictAll();
  EXPECT_EQ(c.ReadAll(), "");
  EXPECT_EQ(c.scenario.Finish(), "");
}

TEST(Parity, ASoundReadAndAnEvictionReadNothingElse) {
  const auto bytes_read = [](bool parity) {
    ArchivedOnce c(24h, parity);
    const std::int64_t before = c.archive.bytes_read;
    c.EvictAll();
    EXPECT_EQ(c.archive.bytes_read, before);
    EXPECT_EQ(c.ReadAll(), "");
    return c.archive.bytes_read - before;
  };
  EXPECT_EQ(bytes_read(true), bytes_read(false));
}

TEST(Parity, IsCountedUntilOlderPacksHaveIt) {
  ArchivedOnce c(24h, /*parity=*/false);
  c.archive.unwritable = "shards/";
  c.scenario.cluster.node_options().limits.parity.enabled = true;
  c.Restart();
  EXPECT_EQ(c.Total("packs_without_parity_now"), 1);
  c.archive.unwritable.reset();
  c.world.RunFor(30s);
  EXPECT_EQ(c.Total("packs_without_parity_now"), 0);
  c.EvictAll();
  ASSERT_EQ(c.archive.objects.erase(c.FirstPack()), 1U);
  EXPECT_EQ(c.ReadAll(), "");
}

TEST(Parity, LeavesAFullArchiveTheRoomThatItTakesToFreeMore) {
  ArchivedOnce c(24h, /*parity=*/false);
  c.archive.capacity_bytes = kMiB;
  c.scenario.cluster.node_options().limits.parity.enabled = true;
  c.Restart();
  EXPECT_EQ(c.Total("archive_parity_bytes"), 0);
  c.archive.capacity_bytes = kGiB;
  c.world.RunFor(30s);
  EXPECT_EQ(c.Total("packs_without_parity_now"), 0);
}

TEST(Parity, AnOlderPackThatIsDamagedAlreadyIsRescuedBeforeAnEviction) {
  ArchivedOnce c(24h, /*parity=*/false);
  const auto size = [](const auto& object) { return object.second.size(); };
  Inflict(Harm::kFlipped, c.archive, std::ranges::max_element(c.archive.objects, {}, size)->first);
  c.scenario.cluster.node_options().limits.parity.enabled = true;
  for (Machine& machine : c.scenario.cluster.machines) c.scenario.cluster.Kill(machine, 1ms);
  c.world.RunFor(3s);
  c.EvictAll();
  EXPECT_EQ(c.ReadAll(), "");
  c.world.RunFor(1min);
  EXPECT_EQ(c.Total("losses_now"), 0);
  EXPECT_EQ(c.Total("packs_without_parity_now"), 0);
}

TEST(Parity, AnEvictionFailsWhileOlderPacksCannotBeGivenIt) {
  for (const bool full : {true, false}) {
    ArchivedOnce c(24h, /*parity=*/false);
    if (full) c.archive.capacity_bytes = kMiB;
    if (!full) c.archive.unwritable = "shards/";
    c.scenario.cluster.node_options().limits.parity.enabled = true;
    c.Restart();
    EXPECT_FALSE(c.world.Run(Evict(c.client, true)).ok());
    c.archive.capacity_bytes.reset();
    c.archive.unwritable.reset();
    c.world.RunFor(30s);
    c.EvictAll();
  }
}

TEST(Parity, ACachedChunkOfADamagedOlderPackIsFoundEvenInAFullArchive) {
  ArchivedOnce c(24h, /*parity=*/false);
  const auto size = [](const auto& object) { return object.second.size(); };
  Inflict(Harm::kFlipped, c.archive, std::ranges::max_element(c.archive.objects, {}, size)->first);
  c.archive.capacity_bytes = kMiB;
  c.scenario.cluster.node_options().limits.parity.enabled = true;
  c.Restart();
  std::ignore = c.world.Run(Evict(c.client, true));
  c.world.RunFor(10s);  // The scrub's first pass finds it.
  EXPECT_EQ(c.Total("repaired_images"), 1);
}

TEST(Parity, AnObjectThatFailsAsInAnOutageIsReadThroughAndStopsNoBackup) {
  for (const std::string& name : ObjectsWithBytes(ArchivedOnce().archive)) {
    if (!name.starts_with("shards/")) continue;
    SCOPED_TRACE(name);
    ArchivedOnce c;
    c.archive.failing.insert(name);
    SimArchive backup(c.world);
    EXPECT_EQ(c.world.Run(BackUp(c.client, backup)).status().message(), "");
    c.Restart();
    c.EvictAll();
    EXPECT_EQ(c.ReadAll(), "");
  }
}

TEST(Parity, AnObjectThatFailsAsInAnOutageIsStoredAgain) {
  ArchivedOnce c(/*scrub_period=*/20s);
  const std::vector<std::string> names = ObjectsWithBytes(c.archive);
  const auto is_parity = [](const std::string& name) { return name.ends_with(".parity"); };
  for (const std::string& name : {c.FirstPack(), *std::ranges::find_if(names, is_parity)}) {
    c.archive.failing.insert(name);
    c.world.RunFor(2min);
    EXPECT_FALSE(c.archive.failing.contains(name) && c.archive.objects.contains(name)) << name;
  }
  EXPECT_EQ(c.Total("repaired_packs"), 1);
  EXPECT_EQ(c.Total("repaired_parity"), 1);
}

TEST(Parity, APackThatIsListedButNotFoundIsReadThroughAndStoredAgain) {
  ArchivedOnce c;
  c.EvictAll();
  c.archive.hollow.insert(c.FirstPack());
  EXPECT_EQ(c.ReadAll(), "");
  c.world.RunFor(10s);
  EXPECT_EQ(c.Total("repaired_packs"), 1);
}

TEST(Parity, OfABackupStaysWhileItAndOneOfItsPacksAreNotFound) {
  ArchivedOnce c;
  SimArchive backup(c.world);
  ASSERT_TRUE(c.world.Run(BackUp(c.client, backup)).ok());
  const auto before = ObjectsWithBytes(backup);
  for (const std::string& name : before) {
    if (const std::optional<SetName> set = ParseParityName({}, name))
      backup.hollow.insert({name, ObjectName({}, {set->revision, set->nonces.front()})});
  }
  ASSERT_TRUE(c.scenario.Await(c.scenario.Write(c.user, c.scenario.array.Slab(0, 2))).ok());
  c.scenario.EndHistory();
  c.world.Run(c.scenario.testbed.Flush());
  EXPECT_EQ(c.world.Run(BackUp(c.client, backup)).status().message(), "");
  for (const std::string& name : before) EXPECT_TRUE(backup.objects.contains(name)) << name;
}

TEST(Parity, APackOfABackupThatFailsAsInAnOutageStopsNoRestore) {
  ArchivedOnce c;
  SimArchive backup(c.world);
  ASSERT_TRUE(c.world.Run(BackUp(c.client, backup)).ok());
  backup.failing.insert(c.FirstPack());
  EXPECT_EQ(c.world.Run(Restore(c.client, backup, "ocean", "again")).status().message(), "");
}

TEST(Parity, AnObjectOfABackupThatFailsAsInAnOutageIsReplacedByTheNextBackup) {
  ArchivedOnce c;
  SimArchive backup(c.world);
  ASSERT_TRUE(c.world.Run(BackUp(c.client, backup)).ok());
  for (const std::string& name : ObjectsWithBytes(backup)) {
    if (!name.starts_with("shards/")) continue;
    backup.failing.insert(name);
    EXPECT_EQ(c.world.Run(BackUp(c.client, backup)).status().message(), "") << name;
    EXPECT_FALSE(backup.failing.contains(name) && backup.objects.contains(name)) << name;
  }
}

TEST(Parity, OfABackupStaysWhileItIsInColdStorageWithThePacksOfAnEarlierMoment) {
  ArchivedOnce c;
  SimArchive backup(c.world);
  ASSERT_TRUE(c.world.Run(BackUp(c.client, backup)).ok());
  for (const std::string& name : ObjectsWithBytes(backup)) {
    const std::optional<SetName> set = ParseParityName({}, name);
    if (!set) continue;
    backup.unreadable.insert(name);
    for (const auto nonce : set->nonces)
      backup.unreadable.insert(ObjectName({}, {set->revision, nonce}));
  }
  const std::set<std::string> cold = backup.unreadable;
  ASSERT_TRUE(c.scenario.Await(c.scenario.Write(c.user, c.scenario.array.Slab(0, 2))).ok());
  c.scenario.EndHistory();
  c.world.Run(c.scenario.testbed.Flush());
  EXPECT_EQ(c.world.Run(BackUp(c.client, backup)).status().message(), "");
  for (const std::string& name : cold) EXPECT_TRUE(backup.objects.contains(name)) << name;
}

TEST(Parity, GivesTheCellsWhicheverObjectHangsAndLeavesThatAsItIs) {
  for (const std::string& name : ObjectsWithBytes(ArchivedOnce().archive)) {
    SCOPED_TRACE(name);
    ArchivedOnce c;
    c.EvictAll();
    c.archive.hung.insert(name);
    EXPECT_EQ(c.ReadAll(), "");
    c.world.RunFor(10s);
    EXPECT_EQ(c.Total("repaired_packs"), 0);
  }
}

// Two arrays share one set of seven packs, and the archive is full.
struct SharedSet : ArchivedOnce {
  static constexpr std::int64_t kRow = 512 * kKiB;

  static NodeOptions LargeNodes() {
    NodeOptions options = Options(24h, /*parity=*/true);
    options.memory_bytes = options.disk_bytes = 256 * kMiB;
    return options;
  }

  SharedSet(std::int64_t doomed_rows, std::int64_t room_bytes) : ArchivedOnce(LargeNodes()) {
    Transaction both;
    for (const auto& [name, rows] : {std::pair("doomed", doomed_rows), {"kept", 7 - doomed_rows}}) {
      const ArraySpec spec{
          .name = name, .shape = {7, kRow}, .dtype = "uint8", .chunks = {1, kRow}, .codec = "none"};
      EXPECT_TRUE(world.Run(Commit(client, {.edits = {edit::CreateArray{spec}}})).ok());
      both.writes.push_back({Raw((*world.Run(OpenArray(client, name)))->array_id()),
                             {{0, rows}, {0, kRow}},
                             std::as_bytes(std::span(cells).first(rows * kRow))});
    }
    scenario.cluster.on_durable = {};
    EXPECT_EQ(world.Run(Commit(client, both)).status().message(), "");
    world.Run(scenario.testbed.Flush());
    world.RunFor(15s);
    archive.capacity_bytes = archive.used_bytes() + room_bytes;
  }
  std::int64_t Room() { return *world.Run(archive.FreeBytes()); }
  void Delete() {
    ASSERT_TRUE(world.Run(Commit(client, {.edits = {edit::Remove{"doomed"}}})).ok());
    ASSERT_TRUE(world.Run(PurgeHistory(client, "doomed")).ok());
    world.RunFor(1min);
  }

  const std::string cells = std::string(7 * kRow, 'x');
};

TEST(Parity, AFullArchiveIsFreedOfAnyDeadPackOfASet) {
  constexpr std::int64_t kReserve = 600 * kKiB;  // One pack, and a little more.
  for (const std::int64_t doomed_rows : {1, 4}) {
    for (const std::int64_t room_bytes : {100 * kKiB, kReserve, 1200 * kKiB}) {
      SCOPED_TRACE(fmt::format("{} {}", doomed_rows, room_bytes));
      SharedSet c(doomed_rows, room_bytes);
      c.Delete();
      if (room_bytes < kReserve) {
        *c.archive.capacity_bytes += kReserve - room_bytes;
        c.world.RunFor(1min);
      }
      EXPECT_GT(c.Room(),
                std::max(room_bytes, kReserve) + doomed_rows * SharedSet::kRow - 20 * kKiB);
      EXPECT_EQ(c.Total("packs_without_parity_now"), 0);
    }
  }
}

TEST(Parity, StaysUntilItsSuccessorIsStored) {
  SharedSet c(/*doomed_rows=*/4, /*room_bytes=*/1200 * kKiB);
  c.archive.full_for_parity = true;
  const std::vector<std::string> names = ObjectsWithBytes(c.archive);
  c.Delete();
  c.world.RunFor(10min);
  for (const std::string& name : names)
    EXPECT_TRUE(!name.ends_with(".parity") || c.archive.objects.contains(name)) << name;
  EXPECT_EQ(c.Total("packs_without_parity_now"), 0);
}

TEST(Parity, AFullArchiveKeepsASetThatADamagedPackNeeds) {
  SharedSet c(/*doomed_rows=*/4, /*room_bytes=*/100 * kKiB);
  c.EvictAll();
  std::string last_pack;
  for (const auto& [name, bytes] : c.archive.objects) {
    const auto set = ParseParityName({}, name);
    if (set && std::ssize(bytes) > SharedSet::kRow)
      last_pack = ObjectName({}, {set->revision, set->nonces.back()});
  }
  Inflict(Harm::kFlipped, c.archive, last_pack);
  c.Delete();
  c.world.RunFor(30min);
  SimArchive backup(c.world);
  EXPECT_EQ(c.world.Run(BackUp(c.client, backup)).status().message(), "");
}

}  // namespace
}  // namespace upwell::sim
