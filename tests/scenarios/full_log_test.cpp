// A flood of large changes must not fill etcd, which would then stay shut.
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

TEST(FullLog, HoldsBackChangesWhileItCannotBeTrimmedAndOpensAgain) {
  NodeOptions options = Scenario::Nodes(3);
  options.limits.log_bytes = 4 * kMiB;
  Scenario scenario(options);
  User& user = scenario.AddUser("user", {.timeout = 2s});
  const Transaction edit{.edits = {edit::SetAttributes{
                             .array = scenario.array.id,
                             .set = {{"history", '"' + std::string(400 * kKiB, 'x') + '"'}}}}};
  const auto commit = [&]() -> Task<Status> {
    co_return (co_await Commit(*user.client, edit)).status();
  };
  scenario.cluster.archive.conditions.away = true;
  int committed = 0;
  // Its share slows it long before the log is full, so it has to persist.
  for (int tries = 0; tries < 400; ++tries) {
    committed += scenario.Await(Scenario::Start(user, commit())).ok() ? 1 : 0;
  }
  EXPECT_EQ(committed, 11);
  scenario.world.RunFor(2 * options.write_window);
  EXPECT_EQ(scenario.Await(Scenario::Start(user, commit())).code(), Code::kUnavailable);

  scenario.cluster.archive.conditions.away = false;
  scenario.world.RunFor(30s);
  EXPECT_TRUE(scenario.Await(Scenario::Start(user, commit())).ok());
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(FullLog, StillTakesADropAndADelete) {
  NodeOptions options = Scenario::Nodes(3);
  options.limits.log_bytes = 64 * kKiB;
  Scenario scenario(options);
  scenario.cluster.archive.conditions.away = true;
  const auto commit = [&](Edit edit) {
    return scenario.world.Run(Commit(scenario.testbed.client, {.edits = {edit}})).status();
  };
  const edit::SetAttributes large{.array = scenario.array.id,
                                  .set = {{"history", '"' + std::string(400 * kKiB, 'x') + '"'}}};
  ASSERT_TRUE(commit(large).ok());
  ASSERT_EQ(commit(edit::SetAttributes{.array = scenario.array.id, .set = {{"a", "1"}}}).code(),
            Code::kUnavailable);
  EXPECT_EQ(commit(edit::Drop{scenario.array.id, 0, 1}).message(), "");
  EXPECT_EQ(commit(edit::Remove{"ocean"}).message(), "");
}

// These writes take the log's limit ten times over, and the first is in no root until the end.
TEST(FullLog, AShardThatCannotBeArchivedDoesNotPinIt) {
  NodeOptions options = Scenario::Nodes(2);
  options.shards = 40;
  options.write_window = 2s;
  options.limits.log_bytes = 4 * kKiB;
  Scenario scenario(options);
  scenario.world.Run(scenario.testbed.Flush());
  scenario.cluster.archive.unwritable = ShardFolder(ShardId{0});
  User& user = scenario.AddUser("user");
  ASSERT_EQ(scenario.Await(scenario.Write(user, {{1, 2}, {0, 10}, {0, 16}})).message(), "");
  const std::uint64_t first_write = scenario.cluster.log.last_batch();
  for (int i = 0; i < 600; ++i) {
    ASSERT_EQ(scenario.Await(scenario.Write(user, scenario.whole_step)).message(), "") << i;
  }
  EXPECT_GT(scenario.cluster.log.last_trimmed(), first_write);

  for (Machine& machine : scenario.cluster.machines) scenario.cluster.PowerOff(machine, 1s);
  scenario.world.RunFor(20s);
  EXPECT_EQ(scenario.Await(scenario.Read(user, {{0, 2}, {0, 10}, {0, 16}})).message(), "");
  pb::AdminRequest flush;
  flush.set_flush(true);
  EXPECT_FALSE(scenario.world.Run(Administer(scenario.testbed.client, flush))->done);
  scenario.cluster.archive.unwritable.reset();
  EXPECT_EQ(scenario.Finish(), "");
}

// The log has room again only once the horizon has passed the changes in it, and so also the
// start of a write that waited behind them.
TEST(FullLog, AWriteThatWaitsForRoomGetsThrough) {
  NodeOptions options = Scenario::Nodes(3);
  options.limits.log_bytes = 64 * kKiB;
  options.write_window = 2s;
  Scenario scenario(options);
  User& user = scenario.AddUser("user");
  scenario.cluster.archive.conditions.away = true;
  const Transaction edit{.edits = {edit::SetAttributes{
                             .array = scenario.array.id,
                             .set = {{"history", '"' + std::string(400 * kKiB, 'x') + '"'}}}}};
  ASSERT_TRUE(scenario.world.Run(Commit(scenario.testbed.client, edit)).ok());
  const Future<Status> write = scenario.Write(user, scenario.one_chunk);
  scenario.world.RunFor(2 * options.write_window);
  EXPECT_FALSE(write.ready());
  scenario.cluster.archive.conditions.away = false;
  EXPECT_EQ(scenario.Await(write).message(), "");
  EXPECT_EQ(scenario.Finish(), "");
}

}  // namespace
}  // namespace upwell::sim
