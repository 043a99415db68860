// A caller that may keep only so many connections, among many servers.
#include <gtest/gtest.h>

#include <deque>

#include "rpc/caller.h"
#include "rpc/server.h"
#include "sim/runtime/world.h"
#include "wire/messages.pb.h"

namespace upwell {
namespace {

using AnswersAtOnce = Method<1, pb::Empty, pb::Empty, Access::kRead, Channel::kRead>;
using AnswersLater = Method<2, pb::Empty, pb::Empty, Access::kRead, Channel::kControl>;

class ConnectionLimit : public testing::Test {
 protected:
  static constexpr std::size_t kServers = 8;

  ConnectionLimit() {
    const Scheduler::Enter enter(node);
    for (std::size_t i = 0; i < kServers; ++i) {
      Server& server =
          servers.emplace_back(node, Server::Options{{{"reader", Access::kRead}}}, counters);
      server.Handle<AnswersAtOnce>(
          [this](auto&, Bytes, const Call& call) -> Answered<AnswersAtOnce> {
            origins.insert(call.from);
            co_return Answer<pb::Empty>{};
          });
      server.Handle<AnswersLater>([this](auto&, Bytes, const Call&) -> Answered<AnswersLater> {
        co_await later.Wait();
        co_return Answer<pb::Empty>{};
      });
      EXPECT_TRUE(server.Listen(AddressOf(i)).ok());
    }
  }

  static std::string AddressOf(std::size_t server) { return fmt::format("node:{}", 7400 + server); }

  template <typename M>
  Task<Status> CallAll(std::size_t at_once, Channel channel) {
    co_return co_await ForEach(kServers, at_once, [&](std::size_t i) -> Task<Status> {
      const pb::Empty request;
      co_return (co_await caller.Call<M>(AddressOf(i), request, kNever, {}, nullptr, 0, channel))
          .status();
    });
  }

  std::int64_t Open() {
    world.RunFor(10ms);
    return counters["connections_now"];
  }

  sim::World world;
  sim::Process& node = world.Start("node");
  Counters counters;
  std::set<std::shared_ptr<const Origin>> origins;  // One for each connection that was used.
  Future<bool> later;
  std::deque<Server> servers;
  std::size_t limit = kServers + 2;
  Caller caller{world.runtime(), {.token = "reader", .max_connections = [this] { return limit; }}};
};

TEST_F(ConnectionLimit, ChannelsShareConnectionsAndDoNotDialAgain) {
  for (int round = 0; round < 5; ++round) {
    for (const Channel channel : {Channel::kRead, Channel::kBulk, Channel::kControl})
      ASSERT_TRUE(world.Run(CallAll<AnswersAtOnce>(round + 1, channel)).ok());
  }
  EXPECT_EQ(origins.size(), limit);
  EXPECT_EQ(Open(), limit);
}

TEST_F(ConnectionLimit, CallsThatPassItSucceedAndThenLeaveNoMore) {
  limit = 3;
  Status waited(Code::kCancelled, "");
  Scope waiting;
  waiting.Spawn(Into(CallAll<AnswersLater>(kServers, Channel::kControl), waited));
  EXPECT_EQ(Open(), kServers);
  EXPECT_TRUE(world.Run(CallAll<AnswersAtOnce>(kServers, Channel::kRead)).ok());
  later.Set(true);
  EXPECT_EQ(Open(), limit);
  EXPECT_TRUE(waited.ok());
}

TEST_F(ConnectionLimit, WhenItFallsEachServerKeepsOne) {
  limit = 2 * kServers;
  for (const Channel channel : {Channel::kRead, Channel::kBulk})
    ASSERT_TRUE(world.Run(CallAll<AnswersAtOnce>(1, channel)).ok());
  limit = kServers;
  caller.ObeyLimit();
  EXPECT_EQ(Open(), kServers);
  ASSERT_TRUE(world.Run(CallAll<AnswersAtOnce>(1, Channel::kRead)).ok());
  EXPECT_EQ(origins.size(), 2 * kServers);
}

}  // namespace
}  // namespace upwell
