// A copy counts only while it can be read, and the last one that can is kept and copied again.
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/catalog/losses.h"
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

TEST_F(LastCopy, OfAPackThatCannotBeReadIsArchivedAgain) {
  archive_.unreadable.insert(FirstImage().object);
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

TEST_F(MovedArchive, IsNotSuspectedOfAnOriginalThatHasLostAPack) {
  auto damaged = archive_.objects;
  damaged.erase(FirstImage().object);
  RestartOn(damaged, 1);
  EXPECT_TRUE(FlushesSoon());
}

}  // namespace
}  // namespace upwell::sim
