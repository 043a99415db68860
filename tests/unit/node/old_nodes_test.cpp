#include "node/member/old_nodes.h"

#include <gtest/gtest.h>

#include "rpc/server.h"
#include "sim/runtime/world.h"

namespace upwell {
namespace {

TEST(OldNodes, KeepANewOneWaitingUntilTheLastHasStopped) {
  sim::World world;
  sim::Process& old = world.Start("old");
  Counters counters;
  std::optional<Server> server;
  {
    const Scheduler::Enter enter(old);
    server.emplace(old, Server::Options{.wire = {1, 1}}, counters);
    ASSERT_TRUE(server->Listen("old:1").ok());
  }
  LogState state{.level = Level::kRelease01};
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
