// An edit of a group may visit the whole catalog, and a node does nothing else within one batch.
#include <gtest/gtest.h>

#include "client/write/write.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

TEST(LargeCatalog, ACrowdOfGroupEditsIsSpreadOverManyBatches) {
  Scenario scenario(Scenario::Nodes(2));
  User& user = scenario.AddUser("user");
  const auto create = [&](int first, int count) -> Task<Status> {
    Transaction groups;
    for (int i = first; i < first + count; ++i) {
      groups.edits.emplace_back(edit::CreateGroup{.name = std::to_string(i)});
    }
    co_return (co_await Commit(*user.client, groups)).status();
  };
  ASSERT_TRUE(scenario.Await(Scenario::Start(user, create(0, 10'000))).ok());

  std::int64_t most = 0;
  const auto usual = scenario.cluster.log.on_append;
  scenario.cluster.log.on_append = [&](const std::string& bytes) {
    usual(bytes);
    pb::Batch batch;
    ASSERT_TRUE(batch.ParseFromString(bytes));
    most = std::max(most, std::ranges::count_if(batch.records(), &pb::Record::has_change));
  };
  const auto rename = [&](int i) -> Task<Status> {
    const Transaction move{.edits = {edit::Rename{std::to_string(i), std::to_string(10'000 + i)}}};
    co_return (co_await Commit(*user.client, move)).status();
  };
  std::vector<Future<Status>> edits(50);
  for (int i = 0; i < std::ssize(edits); ++i) edits[i] = Scenario::Start(user, rename(i));
  for (const Future<Status>& edit : edits) EXPECT_TRUE(scenario.Await(edit).ok());
  scenario.cluster.log.on_append = usual;
  EXPECT_GT(most, 1);
  EXPECT_LE(most, 10);
}

}  // namespace
}  // namespace upwell::sim
