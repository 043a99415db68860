// Readers that wait for a step of an ensemble, which the nodes judge for them.
#include <gtest/gtest.h>

#include "client/catalog/users.h"
#include "client/cluster/group_wait.h"
#include "client/cluster/metadata.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"
#include "wire/group_wait_method.h"
#include "wire/methods.h"
#include "wire/peer_methods.h"

namespace upwell::sim {
namespace {

class WaitForAnEnsemble : public testing::Test {
 protected:
  using Response = pb::AwaitGroupResponse;
  static constexpr int kMembers = 4;

  static NodeOptions Options() {
    NodeOptions options = Scenario::Nodes(3);
    options.write_window = 5min;
    options.peer_token = "node";
    options.tokens = {{"", Access::kAdmin}, {"node", Access::kNode}};
    return options;
  }

  WaitForAnEnsemble() {
    Change(edit::CreateGroup{"ens"});
    for (int i = 0; i < kMembers; ++i) {
      Change(edit::CreateGroup{fmt::format("ens/m{}", i)});
      const ArraySpec spec{.name = fmt::format("ens/m{}/t", i),
                           .shape = {4, 2},
                           .dtype = "uint8",
                           .chunks = {1, 2},
                           .dims = {"time", "x"}};
      arrays_.push_back(*world_.Run(Create(client_, edit::CreateArray{spec}, nullptr)));
    }
    Change(edit::SetMembers{"ens", {"m*"}});
  }

  void Change(Edit edit) {
    EXPECT_EQ(world_.Run(Commit(client_, {.edits = {std::move(edit)}})).status().message(), "");
  }
  void Publish(int first, int end) {
    for (int i = first; i < end; ++i) Change(edit::Publish{arrays_[i], 0});
  }

  // Ends with kTimedOut where the nodes leave the wait to a listing.
  Future<Status> StartWait(const std::string& host) {
    User& user = scenario_.AddUser(host);
    const auto wait = [](Client& client) -> Task<Status> {
      UPWELL_CO_LET(published, co_await AwaitGroupAtNodes(client, "ens", "", 0, Now() + 1min));
      co_return published ? Status() : Status(Code::kTimedOut, "left to a listing");
    };
    return Scenario::Start(user, wait(*user.client));
  }

  Result<Response::Verdict> Ask(const Machine& node, const std::string& token = "",
                                const std::string& group = "ens", const std::string& dim = "",
                                std::int64_t step = 0) {
    pb::AwaitGroupRequest request;
    request.set_group(group);
    request.set_dim(dim);
    request.set_step(step);
    Caller caller(world_.runtime(), {token});
    UPWELL_LET(reply, world_.Run(caller.Call<AwaitGroupMethod>(node.address, request, kNever)));
    return reply.message.verdict();
  }

  Machine& Follower() { return scenario_.cluster.machines[(scenario_.Committer().index + 1) % 3]; }

  Scenario scenario_{Options()};
  World& world_ = scenario_.world;
  Client& client_ = scenario_.testbed.client;
  std::vector<std::uint64_t> arrays_;
};

TEST_F(WaitForAnEnsemble, WakesACrowdWithTheLastMemberAndListsNothing) {
  std::vector<Future<Status>> waits(30);
  for (std::size_t i = 0; i < waits.size(); ++i) waits[i] = StartWait(fmt::format("job{}", i));
  scenario_.Hold([](const Message& m) { return m.Calls<DescribeMethod>(); });
  Publish(0, kMembers - 1);
  world_.RunFor(3500ms);
  EXPECT_TRUE(std::ranges::none_of(waits, &Future<Status>::ready));
  Publish(kMembers - 1, kMembers);
  world_.RunFor(50ms);
  for (const Future<Status>& wait : waits) EXPECT_TRUE(wait.ready() && wait.value().ok());
}

TEST_F(WaitForAnEnsemble, GoesOnIfAnotherMemberHasWithdrawnTheStepOrHasNoVariableYet) {
  const Future<Status> wait = StartWait("job");
  Publish(0, kMembers - 1);
  Change(edit::Unpublish{arrays_[0], 0});
  Publish(kMembers - 1, kMembers);
  Change(edit::CreateGroup{"ens/m9"});
  Publish(0, 1);
  world_.RunFor(2s);
  EXPECT_FALSE(wait.ready());
  Change(edit::Remove{"ens/m9"});
  EXPECT_EQ(scenario_.Await(wait).message(), "");
}

TEST_F(WaitForAnEnsemble, IsLeftToAListingOnceTheGroupHasGone) {
  const Future<Status> wait = StartWait("job");
  world_.RunFor(100ms);
  Change(edit::Remove{"ens"});
  world_.RunFor(50ms);
  EXPECT_TRUE(wait.ready() && wait.value().code() == Code::kTimedOut);
}

TEST_F(WaitForAnEnsemble, IsNotMisledByANodeThatMissedAWithdrawal) {
  Publish(0, kMembers);
  const Machine& deaf = Follower();
  EXPECT_EQ(*Ask(deaf), Response::VERDICT_PUBLISHED);
  for (const Machine& other : scenario_.cluster.machines) {
    if (&other != &deaf) world_.network().Cut(other.host, deaf.host);
  }
  world_.network().Cut(deaf.host, SimLogStore::kHost);
  Change(edit::Unpublish{arrays_[0], 0});
  EXPECT_EQ(Ask(deaf).code(), Code::kUnavailable);
}

TEST_F(WaitForAnEnsemble, DoesNotEndOnACommitThatMayYetBeUndone) {
  Publish(0, kMembers - 1);
  world_.RunFor(5s);
  scenario_.cluster.archive.conditions.away = true;
  scenario_.Hold([host = Follower().host](const Message& m) {
    return m.Calls<BookmarkMethod>() && m.to == host;
  });
  const Machine& committer = scenario_.Committer();
  EXPECT_EQ(world_.Run(Commit(client_, {.edits = {edit::Publish{arrays_.back(), 0}}})).code(),
            Code::kOutcomeUnknown);
  EXPECT_EQ(Ask(committer).code(), Code::kUnavailable);
}

TEST_F(WaitForAnEnsemble, TellsNothingOfMembersThatAUserMayNotRead) {
  Publish(0, kMembers);
  ASSERT_TRUE(world_.Run(AddUser(client_, {.name = "ana", .read = {"ens/m0"}}, "ana")).ok());
  EXPECT_EQ(*Ask(Follower(), "ana"), Response::VERDICT_LIST_IT);
  EXPECT_EQ(*Ask(Follower(), "ana", "ens/m0"), Response::VERDICT_PUBLISHED);
}

TEST_F(WaitForAnEnsemble, RefusesOrLeavesToAListingWhatMakesNoSense) {
  const Machine& node = Follower();
  EXPECT_EQ(*Ask(node), Response::VERDICT_NOT_YET);
  EXPECT_EQ(*Ask(node, "", "ens", "x"), Response::VERDICT_LIST_IT);
  EXPECT_EQ(*Ask(node, "", "ens/m0/t"), Response::VERDICT_LIST_IT);
  EXPECT_EQ(*Ask(node, "", "ens//@999999"), Response::VERDICT_LIST_IT);
  EXPECT_EQ(Ask(node, "", "").code(), Code::kInvalidArgument);
  EXPECT_EQ(Ask(node, "", "ens", "", -1).code(), Code::kInvalidArgument);
  EXPECT_EQ(Ask(node, "", "ens", "", INT64_MAX).code(), Code::kInvalidArgument);
}

}  // namespace
}  // namespace upwell::sim
