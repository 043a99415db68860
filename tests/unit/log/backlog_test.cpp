// What nodes keep of the commits that are not archived yet.
#include "log/state/backlog.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace upwell {
namespace {

TEST(Backlog, EachCommitKeepsTheSourceThatItMet) {
  const auto layout = std::make_shared<const Layout>(
      Layout{.array = ArrayId{1}, .rank = 1, .chunk_shape = {4}, .fill_value = "."});
  Unarchived unarchived;
  for (const std::uint32_t stop : {4, 8}) {
    auto source = std::make_shared<pb::Source>();
    source->set_stop(stop);
    const auto array = std::make_shared<const Geometry>(Geometry{layout, {8}, source});
    unarchived.Add({.version = Version{stop},
                    .parts = {{.array = array, .box = {{stop - 1, stop}}, .id = {1, stop}}},
                    .shards = {ShardId{0}}});
  }
  std::vector<std::int64_t> stops;
  DecodeBacklog(EncodeBacklog(unarchived))->ForEach([&](const CommittedWrite& write) {
    stops.push_back(write.parts[0].array->source->stop());
  });
  EXPECT_THAT(stops, testing::ElementsAre(4, 8));
}

TEST(Backlog, AShardsCommitsComeAFewAtATimeWhileOthersComeAndGo) {
  const auto layout = std::make_shared<const Layout>(
      Layout{.array = ArrayId{1}, .rank = 1, .chunk_shape = {1}, .fill_value = "."});
  const auto array = std::make_shared<const Geometry>(Geometry{layout, {1}});
  const ShardId ours{1};
  Unarchived unarchived;
  std::vector<Version> expected;
  std::uint64_t last = 0;
  const auto commit = [&](ShardId shard) {
    unarchived.Add({.version = Version{++last},
                    .parts = {{.array = array, .box = {{0, 1}}, .id = {1, last}}},
                    .shards = {shard}});
    if (shard == ours) expected.push_back(Version{last});
  };
  // Whole segments in the middle lack the shard.
  for (int i = 0; i < 60'000; ++i) commit(i % 50 == 0 && i / 20'000 != 1 ? ours : ShardId{0});

  std::vector<Version> visited;
  std::vector<ShardEntry> shards(2);
  int calls = 0;
  for (std::optional after = Version{}; after; ++calls) {
    commit(ours);
    if (calls == 70) {
      shards[0].archived_through = Version{50'000};
      unarchived.ForgetArchived(shards);
    }
    const std::size_t before = visited.size();
    after = unarchived.ForSomeIn(ours, *after, [&](const CommittedWrite& write) {
      visited.push_back(write.version);
      return visited.size() < before + 7;
    });
    ASSERT_LE(visited.size(), before + 7);
  }
  EXPECT_EQ(visited, expected);
}

}  // namespace
}  // namespace upwell
