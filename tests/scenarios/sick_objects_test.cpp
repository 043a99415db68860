// Single objects of the archive hang, keep failing or are out of sight, and all work goes on.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/catalog/losses.h"
#include "node/archive/archive_names.h"
#include "node/archive/markers.h"
#include "recovery/backup.h"
#include "recovery/moments.h"
#include "scenarios/scenario.h"
#include "tiers/archive/pack_reader.h"

namespace upwell::sim {
namespace {

class SickObjects : public testing::Test {
 protected:
  static NodeOptions Options() {
    NodeOptions options = Scenario::Nodes(2);
    options.shards = 1;
    options.limits.parity.least_pack_bytes = 512;
    return options;
  }

  SickObjects() {
    archive_.billed = true;
    archive_.identity = 1;
    scenario_.testbed.witness.data_may_seem_lost = true;
    world_.Run(scenario_.testbed.Flush());
    world_.RunFor(10s);
  }

  bool EndsWithin(Duration limit, Task<> work) {
    const auto run = [&]() -> Task<bool> {
      Scope scope;
      scope.Spawn(std::move(work));
      co_return co_await scope.Join(Now() + limit);
    };
    return world_.Run(run());
  }
  bool WritesAndFlushesWithin(Duration limit) {
    return scenario_.Await(scenario_.Write(user_, scenario_.one_chunk)).ok() &&
           EndsWithin(limit, scenario_.testbed.Flush());
  }
  std::string ReadAll() {
    return scenario_.Await(scenario_.Read(user_, scenario_.array.Slab(0, 2))).message();
  }
  void RestartCold() {
    ASSERT_TRUE(world_.Run(Evict(client_, true)).ok());
    for (Machine& machine : scenario_.cluster.machines) {
      scenario_.cluster.PowerOff(machine, 1ms);
      for (const FileEntry& file : machine.disk.entries()) {
        if (file.name.starts_with("cache-")) machine.disk.file(file.name).Resize(0);
      }
    }
  }
  std::set<std::string> Named(std::string_view start) const {
    std::set<std::string> names;
    for (const auto& [name, bytes] : archive_.objects) {
      if (name.starts_with(start)) names.insert(name);
    }
    return names;
  }
  // Or else the objects of pages.
  std::set<std::string> Packs(bool packs = true) const {
    std::set<std::string> names = Named("shards/");
    std::erase_if(names, [&](const std::string& name) {
      const std::optional<ObjectId> id = ParseObjectName(ShardId{0}, name);
      return !id || IsWholePack(*id, Bytes::Copy(archive_.objects.at(name))) != packs;
    });
    return names;
  }

  Scenario scenario_{Options()};
  World& world_ = scenario_.world;
  SimArchive& archive_ = scenario_.cluster.archive;
  Client& client_ = scenario_.testbed.client;
  User& user_ = scenario_.AddUser("user");
};

class SickObject : public SickObjects, public testing::WithParamInterface<int> {
 protected:
  std::set<std::string>& sick() {
    return *std::array{&archive_.failing, &archive_.hollow, &archive_.hung}.at(GetParam());
  }
};
INSTANTIATE_TEST_SUITE_P(FailingHollowOrHung, SickObject, testing::Range(0, 3));

TEST_P(SickObject, ThatIsTheLogsPulseDoesNotStopWriteBack) {
  for (int i = 0; i < 3; ++i) {
    scenario_.AwaitRecord([](const pb::Record& record) { return record.pulse().position() != 0; });
    sick().insert(*Named(kMarkerFolder).rbegin());
    EXPECT_TRUE(WritesAndFlushesWithin(25s));
  }
}

TEST_P(SickObject, ThatNotesThePlaceDoesNotStopWriteBackAfterARestart) {
  ASSERT_EQ(Named("place/").size(), 1U);
  sick() = Named("place/");
  RestartCold();
  world_.RunFor(10s);
  EXPECT_TRUE(WritesAndFlushesWithin(25s));
}

TEST_P(SickObject, OfMostChunksDoesNotKeepTheListOfLossesWaiting) {
  ASSERT_TRUE(world_.Run(Evict(client_, true)).ok());
  sick() = Packs();
  for (std::int64_t y = 0; y < 10; y += 2)
    ASSERT_TRUE(scenario_.Await(scenario_.Write(user_, {{0, 2}, {y, y + 1}, {0, 16}})).ok());
  ASSERT_TRUE(EndsWithin(2min, scenario_.testbed.Flush()));
  archive_.hung_hosts = {scenario_.cluster.machines[0].host, scenario_.cluster.machines[1].host};
  const Duration began = world_.now();
  const Result<std::vector<Loss>> losses = world_.Run(FindLosses(client_, LossAction::kList));
  EXPECT_LT(world_.now() - began, 10s);
  ASSERT_EQ(losses.status().message(), "");
  EXPECT_THAT(*losses, testing::Contains(testing::Field(&Loss::cause, Loss::Cause::kObject)));
  EXPECT_THAT(*losses, testing::Contains(testing::Field(&Loss::cause, Loss::Cause::kUnchecked)));
}

TEST_F(SickObjects, ThatCannotBeDeletedHoldUpNoFlushAndKeepNoOthers) {
  archive_.hung_removals = {*Named(kRecoveryFolder).begin(), *Packs(false).begin(),
                            *Named(kMarkerFolder).rbegin()};
  for (int i = 0; i < 5; ++i) {
    scenario_.EndHistory();
    ASSERT_TRUE(WritesAndFlushesWithin(10s)) << i;
  }
  world_.RunFor(3min);
  EXPECT_EQ(Named(kRecoveryFolder).size(), 3U);
  EXPECT_EQ(Packs(false).size(), 3U);
  EXPECT_LT(Named(kMarkerFolder).size(), 20U);
  const ClusterStatus status = *world_.Run(GetStatus(client_));
  EXPECT_THAT(status.nodes, testing::Contains(testing::Field(
                                &NodeStatus::problems,
                                testing::Contains(testing::HasSubstr("the deletion of")))));
}

TEST_F(SickObjects, OfAnIndexThatKeepFailingAreReportedAndRepaired) {
  RestartCold();
  archive_.failing = Packs(false);
  world_.RunFor(10s);
  EXPECT_FALSE(WritesAndFlushesWithin(1min));
  EXPECT_EQ(scenario_.Total("rebuilt_indexes"), 0);  // They may yet answer.
  EXPECT_THAT(*world_.Run(FindLosses(client_, LossAction::kList)),
              testing::Contains(testing::Field(&Loss::cause, Loss::Cause::kIndex)));
  const auto repair = [&]() -> Task<> {
    std::ignore = co_await FindLosses(client_, LossAction::kRepair);
  };
  EXPECT_TRUE(EndsWithin(1min, repair()));
  EXPECT_TRUE(WritesAndFlushesWithin(30s));
  EXPECT_EQ(ReadAll(), "");
}

TEST_F(SickObjects, ThatArePutRightUnderTheirOldSizesSettleADoubt) {
  RestartCold();
  const auto sound = archive_.objects;
  std::set<std::string> bad = Packs(false);
  bad.merge(Packs());
  for (const std::string& name : bad) std::ranges::fill(archive_.objects.at(name), 'x');
  world_.RunFor(10s);
  ASSERT_TRUE(WritesAndFlushesWithin(1min));
  world_.RunFor(20s);
  EXPECT_NE(ReadAll(), "");
  for (const std::string& name : bad) archive_.objects[name] = sound.at(name);
  world_.RunFor(2min);
  EXPECT_EQ(ReadAll(), "");
}

// Each day a share of all objects is hidden in the backup, and the archive may have a cut pack.
TEST(SickBackups, KeepEveryMomentWholeWhateverIsOutOfSight) {
  constexpr int kKeep = 3;
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    NodeOptions options = Scenario::Nodes(2);
    options.shards = 2;
    Scenario scenario(options, seed);
    scenario.testbed.witness.data_may_seem_lost = true;
    World& world = scenario.world;
    User& user = scenario.AddUser("user");
    SimArchive backup(world);
    backup.is_backup = true;
    Dice dice(seed);
    std::set<Version> whole;  // Made without damage.
    for (int day = 1; day <= 10; ++day) {
      const std::int64_t y = dice.Between(0, 8);
      ASSERT_TRUE(scenario.Await(scenario.Write(user, {{0, 2}, {y, y + 2}, {0, 16}})).ok());
      scenario.EndHistory();
      world.Run(scenario.testbed.Flush());
      const double share = dice.OneOf({0.0, 0.1, 0.4});
      for (const auto& [name, bytes] : backup.objects) {
        if (dice.Chance(share)) (dice.Chance(0.7) ? backup.unseen : backup.hollow).insert(name);
      }
      std::map<std::string, std::string> uncut;
      for (auto& [name, bytes] : scenario.cluster.archive.objects) {
        if (!name.starts_with("shards/") || !dice.Chance(share)) continue;
        uncut[name] = bytes;
        bytes.resize(bytes.size() / 2);
      }
      const Result<Backup> made = world.Run(BackUp(
          scenario.testbed.client, backup,
          {.keep = kKeep, .read_unix_s = [day] { return day; }, .if_damaged = IfDamaged::kGoOn}));
      for (auto& [name, bytes] : uncut) scenario.cluster.archive.objects[name] = std::move(bytes);
      backup.unseen.clear();
      backup.hollow.clear();
      if (made.ok() && made->damage.empty()) whole.insert(made->version);

      const auto moments = world.Run(ListMoments(world.runtime(), backup));
      for (std::size_t i = 0; moments.ok() && i < std::min<std::size_t>(moments->size(), kKeep);
           ++i) {
        if (!whole.contains((*moments)[i].version)) continue;
        SimArchive copy(world);
        const auto then = AsOf({std::shared_ptr<void>(), &backup}, (*moments)[i].taken_at);
        ASSERT_EQ(world.Run(CopyBackup(world.runtime(), *then, copy)).status().message(), "")
            << "day " << day << ", moment " << i;
      }
    }
    EXPECT_FALSE(whole.empty());
  }
}

}  // namespace
}  // namespace upwell::sim
