// What becomes of the unnamed snapshots of a client that has died.
#include <gtest/gtest.h>

#include "client/catalog/snapshots.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

TEST(SnapshotExpiry, ReleasesADeadJobsSnapshotsOldestFirstInBoundedBatches) {
  constexpr int kCount = 600;
  std::vector<std::uint64_t> released;
  int most_at_once = 0;
  Scenario scenario(Scenario::Nodes(2));
  const auto take_all = [](Client& client) -> Task<Status> {
    co_return co_await ForEach(kCount, kCount, [&](std::size_t /*i*/) -> Task<Status> {
      co_return (co_await TakeSnapshot(client, ArrayId{}, {}, "")).status();
    });
  };
  User& job = scenario.AddUser("job");
  ASSERT_EQ(scenario.Await(Scenario::Start(job, take_all(*job.client))).message(), "");
  job.process.Kill();

  SimLogStore& log = scenario.cluster.log;
  log.on_append = [&, usual = log.on_append](const std::string& bytes) {
    usual(bytes);
    pb::Batch batch;
    batch.ParseFromString(bytes);
    int count = 0;
    for (const pb::Record& record : batch.records()) {
      for (const pb::Edit& edit : record.change().edits()) {
        if (!edit.has_release_snapshot()) continue;
        released.push_back(edit.release_snapshot().version());
        most_at_once = std::max(most_at_once, ++count);
      }
    }
  };
  scenario.world.RunFor(70s);
  EXPECT_EQ(released.size(), kCount);
  EXPECT_TRUE(std::ranges::is_sorted(released));
  EXPECT_LT(most_at_once, kCount / 2);
}

}  // namespace
}  // namespace upwell::sim
