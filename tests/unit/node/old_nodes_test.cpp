#include "node/member/old_nodes.h"

#include <gtest/gtest.h>

#include "rpc/server.h"
#include "sim/runtime/world.h"
#include "wire/methods.h"

namespace upwell {
namespace {

// The levels of releases 0.1.0 to 0.3.0. The first had a wire of its own.
class OldNodes : public testing::TestWithParam<std::uint8_t> {};
INSTANTIATE_TEST_SUITE_P(, OldNodes, testing::Values(1, 2, 3));

TEST_P(OldNodes, KeepANewOneWaitingUntilTheLastHasStopped) {
  sim::World world;
  sim::Process& old = world.Start("old");
  Counters counters;
  std::optional<Server> server;
  {
    const Scheduler::Enter enter(old);
    const auto wire = std::min<std::uint8_t>(GetParam(), 2);
    server.emplace(old, Server::Options{.wire = {wire, wire}}, counters);
    server->Handle<StatusMethod>(
        [](const pb::Empty&, const Bytes&, const Call&) -> Answered<StatusMethod> {
          Answer<pb::StatusResponse> answer;
          (*answer.message.mutable_counters())["known_level_now"] = GetParam();
          co_return answer;
        });
    ASSERT_TRUE(server->Listen("old:1").ok());
  }
  LogState state{.level = Level{GetParam()}};
  for (const auto& [id, address] : {std::pair(1U, "stopped:1"), std::pair(2U, "old:1")}) {
    state.nodes[NodeId{id}].registration.set_address(address);
    state.members[MemberId{id}] = {.node = NodeId{id}};
  }
  Caller caller(world.runtime(), {});
  Scope waiting;
  waiting.Spawn(AwaitOldNodesStopped(state, caller, 1s));
  world.RunFor(30s);
  EXPECT_EQ(waiting.size(), 1);
  server.reset();
  world.RunFor(2s);
  EXPECT_EQ(waiting.size(), 0);
}

}  // namespace
}  // namespace upwell
