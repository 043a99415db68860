// A run restarts while one rank's part waits for another's.
#include <gtest/gtest.h>

#include <set>

#include "client/cluster/metadata.h"
#include "client/read/read.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

// How long the second rank comes after the restart, and whether nodes combine the parts.
class WaitingRank : public testing::TestWithParam<std::tuple<Duration, bool>> {};

Task<Status> WriteRowAsRank(Client& client, std::uint64_t array, int rank) {
  const Box row{{0, 1}, {rank, rank + 1}, {0, 16}};
  const std::vector cells(row.cell_count() * kValueBytes, std::byte{7});
  Transaction part{.writes = {{array, row, cells}}};
  part.share = {.key = "key", .number = 0, .rank = rank, .ranks = 2};
  co_return (co_await Commit(client, part)).status();
}

Task<Status> PublishFirstStepAgain(Client& client, std::uint64_t array) {
  const Transaction restart{.edits = {edit::Unpublish{array, 0}}};
  UPWELL_CO_TRY(co_await Commit(client, restart));
  const Transaction again{.edits = {edit::Publish{array, 0}}};
  co_return (co_await Commit(client, again)).status();
}

TEST_P(WaitingRank, SparesAStepThatWasPublishedAgain) {
  const auto [delay, combines] = GetParam();
  NodeOptions options = Scenario::Nodes(3);
  options.write_window = NodeOptions().write_window;
  Scenario scenario(options);
  const auto start = [&](int rank) {
    User& user = scenario.AddUser(fmt::format("rank{}", rank), {.timeout = 300s});
    user.client->SetCombines(combines);
    return Scenario::Start(user, WriteRowAsRank(*user.client, scenario.array.id, rank));
  };
  const Future<Status> first = start(0);
  scenario.world.RunFor(1s);
  User& model = scenario.AddUser("model");
  const auto redone =
      Scenario::Start(model, PublishFirstStepAgain(*model.client, scenario.array.id));
  ASSERT_EQ(scenario.Await(redone).message(), "");
  scenario.world.RunFor(delay);
  const std::set codes{scenario.Await(start(1)).code(), scenario.Await(first).code()};
  EXPECT_TRUE(codes.contains(Code::kInvalidArgument));
  EXPECT_FALSE(codes.contains(Code::kOk));
}

Task<Status> BeginFirstStepAgain(Client& client, std::uint64_t array) {
  const Transaction restart{.edits = {edit::Unpublish{array, 0}}};
  UPWELL_CO_TRY(co_await Commit(client, restart));
  const std::vector cell(kValueBytes, std::byte{9});
  const Transaction again{.writes = {{array, {{0, 1}, {0, 1}, {0, 1}}, cell}}};
  co_return (co_await Commit(client, again)).status();
}

Task<Status> ExpectRerunsCell(Client& client, std::uint64_t array) {
  UPWELL_CO_LET(reader, co_await OpenArray(client, ArrayId{array}));
  const Box box{{0, 1}, {0, 1}, {0, 1}};
  std::vector<std::byte> cell(kValueBytes);
  UPWELL_CO_TRY(co_await Read(client, *reader, {&box, 1}, cell));
  EXPECT_EQ(cell[0], std::byte{9});
  co_return Status();
}

TEST_P(WaitingRank, SparesAStepThatWasBegunAgainThoughTheCommitterDies) {
  const auto [delay, combines] = GetParam();
  NodeOptions options = Scenario::Nodes(4);
  options.write_window = NodeOptions().write_window;
  Scenario scenario(options);
  const auto start = [&](int rank) {
    User& user = scenario.AddUser(fmt::format("rank{}", rank), {.timeout = 300s});
    user.client->SetCombines(combines);
    return Scenario::Start(user, WriteRowAsRank(*user.client, scenario.array.id, rank));
  };
  const Future<Status> first = start(0);
  scenario.world.RunFor(1s);
  User& model = scenario.AddUser("model");
  const auto begun = Scenario::Start(model, BeginFirstStepAgain(*model.client, scenario.array.id));
  ASSERT_EQ(scenario.Await(begun).message(), "");
  scenario.cluster.Kill(scenario.Committer(), 1s);
  scenario.world.RunFor(delay);
  const std::set codes{scenario.Await(start(1)).code(), scenario.Await(first).code()};
  EXPECT_FALSE(codes.contains(Code::kOk));  // One whose try got no answer may stay in doubt.
  const auto read = Scenario::Start(model, ExpectRerunsCell(*model.client, scenario.array.id));
  EXPECT_EQ(scenario.Await(read).message(), "");
}

INSTANTIATE_TEST_SUITE_P(, WaitingRank,
                         testing::Combine(testing::Values<Duration>(0s, 25s, 90s),
                                          testing::Bool()));

}  // namespace
}  // namespace upwell::sim
