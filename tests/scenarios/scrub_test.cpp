// What the scrub mends and reports, and what is collected, in the archive of a cluster that takes
// no writes.
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "node/archive/archive_names.h"
#include "node/archive/recovery_points.h"
#include "scenarios/scenario.h"
#include "tiers/archive/archive_index.h"

namespace upwell::sim {
namespace {

TEST(Scrub, StoresLostCopiesOfIndexPagesAndOfTheRecoveryPointAgain) {
  NodeOptions options = Scenario::Nodes(3);
  options.scrub_period = 1s;
  Scenario scenario(options);
  World& world = scenario.world;
  SimArchive& archive = scenario.cluster.archive;
  world.Run(scenario.testbed.Flush());
  const auto newest_point = [&] {
    const RecoveryPoints points = *world.Run(RecoveryPoints::List(archive));
    return *world.Run(points.NewestSound(0));
  };
  const RecoveryPoints::Found point = newest_point();
  const std::string sound = archive.objects.extract(point.name).mapped();
  world.RunFor(40s);
  EXPECT_EQ(archive.objects[point.name], sound);

  // Now both at once. A repair of the index brings a new recovery point, which must be whole too.
  archive.objects.erase(point.name);
  std::size_t damaged = 0;
  for (std::size_t shard = 0; shard < point.state->shards.size(); ++shard) {
    const std::string& root = point.state->shards[shard].root;
    if (root.empty()) continue;
    const BlockPlace twin = DecodePointer(root)->images.twin;
    archive.objects.at(ObjectName(static_cast<ShardId>(shard), twin.object))[twin.offset] ^= 1;
    ++damaged;
  }
  ASSERT_GT(damaged, 0U);
  world.RunFor(40s);
  const RecoveryPoints points = *world.Run(RecoveryPoints::List(archive));
  EXPECT_FALSE(*world.Run(points.MendNewest()));
  ASSERT_TRUE(scenario.Await(scenario.Write(scenario.AddUser("user"), scenario.one_chunk)).ok());
  world.Run(scenario.testbed.Flush());
  Counters counters;
  ArchiveIndex index(world.runtime(), archive, kMiB, counters);
  const LogState mended = *newest_point().state;
  for (std::size_t shard = 0; shard < mended.shards.size(); ++shard) {
    const ShardRoot root{static_cast<ShardId>(shard), {}, mended.shards[shard].root};
    IndexScrub scrub;
    while (!scrub.done()) ASSERT_TRUE(world.Run(index.ScrubNext(root, scrub)).ok());
    EXPECT_EQ(scrub.damaged_count(), 0U) << shard;
  }
  EXPECT_EQ(scenario.Finish(), "");
}

bool ReportsDamage(Scenario& scenario) {
  const ClusterStatus status = *scenario.world.Run(GetStatus(scenario.testbed.client));
  return std::ranges::any_of(status.nodes, [](const NodeStatus& node) {
    return std::ranges::any_of(node.problems, [](const std::string& problem) {
      return problem.starts_with("the archive is damaged");
    });
  });
}

enum class ScrubbedLoss : std::uint8_t { kImagesRestored, kImagesRewritten, kIndexRestored };

class ScrubReport : public testing::TestWithParam<ScrubbedLoss> {};

// A pass takes over an hour here.
TEST_P(ScrubReport, LastsAsLongAsTheDamage) {
  NodeOptions options = Scenario::Nodes(3);
  options.scrub_period = 3h;
  options.scrub_rate_bytes_per_s = 400;
  Scenario scenario(options);
  World& world = scenario.world;
  SimArchive& archive = scenario.cluster.archive;
  archive.spoils_parity = true;
  world.Run(scenario.testbed.Flush());
  ASSERT_TRUE(world.Run(Evict(scenario.testbed.client, /*disk=*/true)).ok());
  const auto sound = archive.objects;
  const RecoveryPoints points = *world.Run(RecoveryPoints::List(archive));
  const LogState point = *world.Run(points.NewestSound(0))->state;
  const ShardRoot root{ShardId{0}, {}, point.shards[0].root};
  if (GetParam() == ScrubbedLoss::kIndexRestored) {
    const PageRef top = DecodePointer(root.pointer)->images;
    for (const BlockPlace place : {top.place, top.twin}) {
      archive.objects.at(ObjectName(root.shard, place.object))[place.offset] ^= 1;
    }
    // The owner would store the page again from its memory.
    for (Machine& machine : scenario.cluster.machines) scenario.cluster.PowerOff(machine, 1ms);
    world.RunFor(8s);
  } else {
    Counters counters;
    ArchiveIndex index(world.runtime(), archive, kMiB, counters);
    const std::vector<ArchivedImage> images = *world.Run(index.ImagesAfter(root, {}));
    for (const ArchivedImage& image : images) archive.objects.at(image.object)[image.offset] ^= 1;
  }
  for (const Duration began = world.now(); !ReportsDamage(scenario); world.RunFor(5s)) {
    ASSERT_LT(world.now() - began, 1h);
  }
  world.RunFor(25s);
  EXPECT_TRUE(ReportsDamage(scenario));

  if (GetParam() == ScrubbedLoss::kImagesRewritten) {
    User& user = scenario.AddUser("user");
    ASSERT_TRUE(scenario.Await(scenario.Write(user, scenario.array.Slab(0, 2))).ok());
    world.Run(scenario.testbed.Flush());
    world.RunFor(11s);
    EXPECT_TRUE(ReportsDamage(scenario));  // A moment needs those images.
    scenario.EndHistory();
    world.Run(scenario.testbed.Flush());
  } else {
    for (const auto& [name, bytes] : sound) archive.objects[name] = bytes;
  }
  world.RunFor(11s);
  EXPECT_FALSE(ReportsDamage(scenario));
  EXPECT_EQ(scenario.Finish(), "");
}

INSTANTIATE_TEST_SUITE_P(Losses, ScrubReport,
                         testing::Values(ScrubbedLoss::kImagesRestored,
                                         ScrubbedLoss::kImagesRewritten,
                                         ScrubbedLoss::kIndexRestored));

// Uploads crawl, so every node always has one under way.
TEST(Scrub, GoesOnInAnArchiveThatIsNeverIdle) {
  NodeOptions options = Scenario::Nodes(3);
  options.scrub_period = 1min;
  Scenario scenario(options);
  scenario.world.Run(scenario.testbed.Flush());
  const auto scrubbed_bytes = [&] {
    std::int64_t bytes = 0;
    const ClusterStatus status = *scenario.world.Run(GetStatus(scenario.testbed.client));
    for (const NodeStatus& node : status.nodes) bytes += node.counters.at("scrubbed_bytes");
    return bytes;
  };
  const auto in_four_minutes = [&] {
    scenario.world.RunFor(1min);
    const std::int64_t before = scrubbed_bytes();
    scenario.world.RunFor(4min);
    return scrubbed_bytes() - before;
  };
  const std::int64_t when_idle = in_four_minutes();
  scenario.cluster.archive.put_rate_bytes_per_s = 1;
  ASSERT_TRUE(scenario.Await(scenario.Write(scenario.AddUser("user"), scenario.whole_step)).ok());
  EXPECT_GT(in_four_minutes(), when_idle * 3 / 4);
}

TEST(Garbage, ADeposedOwnersUploadGoesHoweverLateItLands) {
  Scenario scenario(Scenario::Nodes(3));
  scenario.world.Run(scenario.testbed.Flush());
  auto& objects = scenario.cluster.archive.objects;
  const std::string orphan = ObjectName(ShardId{0}, {.revision = Version{}, .nonce = 1});
  for (const Duration lateness : {Duration(5s), Duration(100s)}) {
    scenario.world.RunFor(lateness);
    objects[orphan] = "a pack";
    scenario.world.RunFor(lateness + 90s);
    EXPECT_FALSE(objects.contains(orphan));
  }
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(Garbage, AShardOfManyObjectsIsNotListedAtEveryCheckpoint) {
  Scenario scenario(Scenario::Nodes(3));
  auto& objects = scenario.cluster.archive.objects;
  for (std::uint64_t nonce = 0; nonce < 3000; ++nonce) {
    objects[ObjectName(ShardId{0}, {Version{1'000'000}, nonce})] = "too new to be collected";
  }
  scenario.world.Run(scenario.testbed.Flush());
  scenario.world.RunFor(2s);
  const auto orphan_in = [](std::uint32_t shard) { return ObjectName(ShardId{shard}, {}); };
  objects[orphan_in(0)] = objects[orphan_in(1)] = "a pack";
  ASSERT_TRUE(scenario.Await(scenario.Write(scenario.AddUser("user"), scenario.whole_step)).ok());
  scenario.world.Run(scenario.testbed.Flush());
  scenario.world.RunFor(2s);
  EXPECT_TRUE(objects.contains(orphan_in(0)));
  EXPECT_FALSE(objects.contains(orphan_in(1)));
  scenario.world.RunFor(110s);
  EXPECT_FALSE(objects.contains(orphan_in(0)));
}

}  // namespace
}  // namespace upwell::sim
