// Callers and servers on the simulated network.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/limits.h"
#include "rpc/caller.h"
#include "rpc/link.h"
#include "rpc/server.h"
#include "sim/runtime/world.h"
#include "wire/hello.pb.h"

namespace upwell {
namespace {

using testing::HasSubstr;
using testing::Not;
using Kind = Envelope::Kind;

struct Text {
  std::string SerializeAsString() const { return text; }
  bool ParseFromString(const std::string& bytes) { return (text = bytes) != "malformed"; }
  std::string text;
};

using Echo = Method<1, Text, Text, Access::kRead, Channel::kControl>;
using Poll = Method<2, Text, Text, Access::kRead, Channel::kControl>;
using Store = Method<kFirstPeerMethod, Text, Text, Access::kWrite, Channel::kBulk>;
using Fetch = Method<3, Text, Text, Access::kRead, Channel::kRead, IfAbandoned::kCancel>;
using Unknown = Method<4, Text, Text, Access::kRead, Channel::kControl>;

constexpr const char* kAddress = "node:7400";

class Calls : public testing::Test {
 protected:
  Calls() { Restart(); }

  void Restart() {
    const Scheduler::Enter enter(node);
    server.emplace(
        node,
        Server::Options{
            {{"reader", Access::kRead}, {"writer", Access::kWrite}, {"boss", Access::kAdmin}},
            [this](auto, auto&, std::int64_t bytes) { return memory.Acquire(bytes); },
            max_connections},
        counters);
    auto echo = [this](const Text& request, Bytes cells,
                       const upwell::Call& call) -> Task<Result<Answer<Text>>> {
      last_call = call;
      heard.push_back(request.text);
      if (request.text == "fail") co_return Error(Code::kDropped, "as asked");
      if (request.text == "huge") cells = Bytes::Allocate(kMaxMessageCellBytes + 1);
      co_return Answer<Text>{request, {cells}};
    };
    server->Handle<Echo>(echo);
    server->Handle<Store>(echo);
    server->Handle<Poll>(
        [this](const Text& request, Bytes, const upwell::Call&) -> Task<Result<Answer<Text>>> {
          co_await event.Wait();
          ++polls_ended;
          co_return Answer<Text>{request};
        });
    server->Handle<Fetch>(
        [this](const Text& request, Bytes, const upwell::Call&) -> Task<Result<Answer<Text>>> {
          const Semaphore::Permit held = co_await memory.Acquire(1);
          co_await event.Wait();
          co_return Answer<Text>{request};
        });
    ASSERT_TRUE(server->Listen(kAddress).ok());
  }

  template <typename M>
  Result<Reply<Text>> Call(Caller& from, const std::string& text, std::vector<Bytes> cells = {}) {
    sent = false;
    return world.Run(from.Call<M>(kAddress, {text}, Now() + 500ms, std::move(cells), &sent));
  }

  // A connection that has been welcomed, for messages that no `Caller` would send.
  std::unique_ptr<Connection> Raw() {
    pb::Hello hello;
    hello.set_token("writer");
    auto connection = *world.Run(world.runtime().network().Connect(kAddress));
    connection->Send(EncodeEnvelope({.body = hello.SerializeAsString()}), {}, nullptr);
    EXPECT_TRUE(world.Run(connection->ReceiveHead()).ok());
    return connection;
  }

  sim::World world;
  sim::Process& node = world.Start("node");
  Counters counters;
  Semaphore memory{kMiB};
  std::int64_t max_connections = 100;
  std::vector<std::string> heard;
  upwell::Call last_call;
  Future<bool> event;
  int polls_ended = 0;
  std::optional<Server> server;
  Caller caller{world.runtime(), {"writer"}};
  bool sent = false;
};

TEST_F(Calls, CarryAnswersCellsAndFailures) {
  const auto reply = Call<Store>(caller, "hi", {Bytes::Copy("ab"), Bytes::Copy("c")});
  EXPECT_EQ(reply->message.text, "hi");
  EXPECT_EQ(reply->cells.text(), "abc");
  EXPECT_EQ(memory.held(), 0);
  const Status failure = Call<Echo>(caller, "fail").status();
  EXPECT_EQ(failure.code(), Code::kDropped);
  EXPECT_EQ(failure.message(), "as asked");
  EXPECT_EQ(counters["requests"], 1);
  EXPECT_EQ(counters["peer_requests"], 1);
  EXPECT_EQ(counters["peer_sent_bytes"], 5 + kEnvelopeBytes);
}

TEST_F(Calls, BadOnesFailAloneAndKeepTheConnection) {
  EXPECT_EQ(Call<Echo>(caller, "malformed").code(), Code::kInvalidArgument);
  EXPECT_EQ(Call<Unknown>(caller, "").code(), Code::kInvalidArgument);
  EXPECT_EQ(Call<Echo>(caller, "huge").code(), Code::kLimitExceeded);
  EXPECT_EQ(Call<Echo>(caller, std::string(kMaxMessageHeadBytes, 'x')).code(),
            Code::kLimitExceeded);
  EXPECT_FALSE(sent);
  EXPECT_TRUE(Call<Echo>(caller, "").ok());
  EXPECT_EQ(counters["connections_now"], 1);
}

TEST_F(Calls, LargeOnesSpreadOverAFewConnections) {
  Caller spreading(world.runtime(),
                   {.token = "writer", .max_streams = 3, .large_call_bytes = kKiB});
  const auto connections_after = [&](std::size_t at_once, std::int64_t answer_bytes) {
    EXPECT_TRUE(world
                    .Run(ForEach(10, at_once,
                                 [&](std::size_t) -> Task<Status> {
                                   const Text request;
                                   co_return (co_await spreading.Call<Echo>(kAddress, request,
                                                                            kNever, {}, nullptr,
                                                                            answer_bytes))
                                       .status();
                                 }))
                    .ok());
    return counters["connections_now"];
  };
  EXPECT_EQ(connections_after(10, kKiB - 1), 1);
  EXPECT_EQ(connections_after(1, kKiB), 1);
  EXPECT_EQ(connections_after(2, kKiB), 2);
  EXPECT_EQ(connections_after(10, kKiB), 3);
}

TEST_F(Calls, TokensDecideAccess) {
  for (const char* token : {"", "write", "writerwriter", "Writer"}) {
    Caller stranger(world.runtime(), {token});
    const Status status = Call<Echo>(stranger, "").status();
    EXPECT_EQ(status.code(), Code::kPermissionDenied);
    EXPECT_THAT(status.message(), Not(HasSubstr("rite")));
  }
  Caller reader(world.runtime(), {"reader"});
  EXPECT_EQ(Call<Store>(reader, "", {Bytes::Copy("abc")}).code(), Code::kPermissionDenied);
  EXPECT_TRUE(heard.empty());
  EXPECT_TRUE(Call<Echo>(reader, "").ok());
}

TEST_F(Calls, AHandlerLearnsWhoCallsAndUntilWhen) {
  Caller job(world.runtime(), {.token = "boss", .client = "job\n7", .priority = Priority::kHigh});
  const MonotonicTime began = node.Now();
  ASSERT_TRUE(Call<Echo>(job, "").ok());
  EXPECT_EQ(last_call.from->account.user, "admin");
  EXPECT_EQ(last_call.from->client, "job?7");
  EXPECT_EQ(last_call.from->priority, Priority::kHigh);
  EXPECT_NE(last_call.from->address, "");
  EXPECT_GE(last_call.deadline, began + 500ms);
  EXPECT_LT(last_call.deadline, began + 600ms);
}

TEST_F(Calls, AnAccountCapsThePriority) {
  for (const auto& [asked, given] :
       {std::pair(Priority::kHigh, Priority::kNormal), std::pair(Priority::kLow, Priority::kLow)}) {
    Caller job(world.runtime(), {.token = "reader", .priority = asked});
    ASSERT_TRUE(Call<Echo>(job, "").ok());
    EXPECT_EQ(last_call.from->priority, given);
  }
}

TEST_F(Calls, ARefusedPeerIsHeardNoFurther) {
  const auto raw = *world.Run(world.runtime().network().Connect(kAddress));
  raw->Send(EncodeEnvelope({.body = "writer"}), {Bytes::Copy("cells")}, nullptr);
  EXPECT_EQ(DecodeEnvelope(world.Run(raw->ReceiveHead())->head)->code, Code::kInvalidArgument);
  world.RunFor(100ms);
  EXPECT_EQ(counters["connections_now"], 0);
}

TEST_F(Calls, AClientOfTheFirstReleaseIsToldToUpgradeInItsOwnVersion) {
  using namespace std::string_literals;
  const auto raw = *world.Run(world.runtime().network().Connect(kAddress));
  raw->Send("writer\0\0\0\0\0\0\0\0\0\0\0\0\x01"s, {}, nullptr);
  const std::string refusal = world.Run(raw->ReceiveHead())->head;
  EXPECT_THAT(refusal, HasSubstr("upgrade Upwell on the client"));
  EXPECT_THAT(refusal, testing::EndsWith(")\0\0\0\0\0\0\0\0\0\0\x01\x04\x01"s));
}

TEST_F(Calls, ConnectionsPastTheLimitAreToldSo) {
  max_connections = 1;
  Restart();
  auto first = Raw();
  EXPECT_THAT(Call<Echo>(caller, "").status().message(), HasSubstr("limit of 1 connections"));
  first.reset();
  world.RunFor(1s);
  EXPECT_TRUE(Call<Echo>(caller, "").ok());
}

TEST_F(Calls, ConnectionsThatNeverSpeakGiveWayAtTheLimit) {
  max_connections = 4;
  Restart();
  std::vector<std::unique_ptr<Connection>> silent(max_connections);
  for (auto& one : silent) one = *world.Run(world.runtime().network().Connect(kAddress));
  world.RunFor(2s);
  for (int attempt = 0; attempt < 2 && heard.empty(); ++attempt) {
    std::ignore = Call<Echo>(caller, "");
    world.RunFor(1s);
  }
  EXPECT_EQ(heard.size(), 1U);
}

TEST_F(Calls, ASlowHelloIsAwaitedWhileThereIsRoom) {
  max_connections = 4;
  Restart();
  std::vector<std::unique_ptr<Connection>> silent(max_connections - 1);
  for (auto& one : silent) one = *world.Run(world.runtime().network().Connect(kAddress));
  world.RunFor(10s);
  EXPECT_TRUE(Call<Echo>(caller, "").ok());
  EXPECT_EQ(counters["connections_now"], max_connections);
}

TEST_F(Calls, ThousandsOfPollsShareAConnectionAndTheExcessIsRefused) {
  constexpr int kPolls = 20'000;
  int answered = 0;
  auto poll = [&](int i) -> Task<> {
    const auto reply = co_await caller.Call<Poll>(kAddress, {std::to_string(i)}, kNever);
    if (reply.ok() && reply->message.text == std::to_string(i)) ++answered;
  };
  Scope polls;
  for (int i = 0; i < kPolls; ++i) polls.Spawn(poll(i));
  world.RunFor(10s);
  Caller other(world.runtime(), {"reader"});
  EXPECT_TRUE(Call<Echo>(other, "").ok());
  event.Set(true);
  world.Run(polls.Join());
  EXPECT_GT(answered, 16'000);
  EXPECT_LT(answered, kPolls);
  EXPECT_EQ(counters["refused_requests"], kPolls - answered);
}

TEST_F(Calls, AHandlerOutlastsItsCaller) {
  {
    Caller brief(world.runtime(), {"reader"});
    EXPECT_EQ(Call<Poll>(brief, "").code(), Code::kUnavailable);
    EXPECT_TRUE(sent);
  }
  world.RunFor(1s);
  event.Set(true);
  world.RunFor(1s);
  EXPECT_EQ(polls_ended, 1);
  EXPECT_EQ(counters["connections_now"], 0);
}

TEST_F(Calls, ACancellableHandlerEndsWithItsCallOrItsConnection) {
  Caller patient(world.runtime(), {"reader"});
  EXPECT_EQ(Call<Fetch>(patient, "").code(), Code::kUnavailable);
  world.RunFor(100ms);
  EXPECT_EQ(counters["connections_now"], 1);
  EXPECT_EQ(memory.held(), 0);

  auto connection = Raw();
  connection->Send(EncodeEnvelope({.kind = Kind::kCall, .call = 1, .method = Fetch::kId}), {},
                   nullptr);
  world.RunFor(100ms);
  EXPECT_EQ(memory.held(), 1);
  connection.reset();
  world.RunFor(100ms);
  EXPECT_EQ(memory.held(), 0);
  EXPECT_EQ(counters["cancelled_requests"], 2);
}

TEST_F(Calls, CellsWaitForRoomWithoutHoldingUpOtherChannels) {
  std::optional all = world.Run(memory.Acquire(kMiB));
  EXPECT_EQ(Call<Store>(caller, "bulk", {Bytes::Copy("abc")}).code(), Code::kUnavailable);
  EXPECT_TRUE(Call<Echo>(caller, "urgent").ok());
  all.reset();
  world.RunFor(1s);
  EXPECT_THAT(heard, testing::ElementsAre("urgent", "bulk"));
}

TEST_F(Calls, ReachARestartedServer) {
  EXPECT_TRUE(Call<Echo>(caller, "").ok());
  server.reset();
  world.RunFor(100ms);
  EXPECT_EQ(Call<Echo>(caller, "").code(), Code::kUnavailable);
  EXPECT_FALSE(sent);
  Restart();
  EXPECT_TRUE(Call<Echo>(caller, "").ok());
}

TEST_F(Calls, ASilentConnectionIsReplaced) {
  EXPECT_TRUE(Call<Echo>(caller, "").ok());
  // Messages stay in order, so holding one back silences its connection for good.
  world.network().hold = [](const auto& message) { return message.head.starts_with("stuck"); };
  EXPECT_FALSE(Call<Echo>(caller, "stuck").ok());
  world.RunFor(Link::kSilenceLimit);
  EXPECT_TRUE(Call<Echo>(caller, "").ok());

  caller.Tell<Echo>(kAddress, {"stuck"});
  for (int i = 0; i < 30; ++i) {
    caller.Tell<Echo>(kAddress, {"beat"});
    world.RunFor(100ms);
  }
  EXPECT_EQ(heard.back(), "beat");
}

TEST_F(Calls, TellsAloneKeepTheirConnection) {
  for (int i = 0; i < 50; ++i) {
    caller.Tell<Echo>(kAddress, {"beat"});
    world.RunFor(200ms);
    ASSERT_EQ(counters["connections_now"], 1);
  }
  EXPECT_EQ(heard.size(), 50);
}

TEST_F(Calls, ARepeatedCallRunsOnce) {
  const auto raw = Raw();
  for (const std::uint64_t call : {1, 2, 1, 2}) {
    raw->Send(EncodeEnvelope({Kind::kCall, call, Echo::kId}), {}, nullptr);
  }
  world.RunFor(1s);
  EXPECT_EQ(heard.size(), 2);
}

TEST_F(Calls, BreakingTheProtocolEndsOnlyThatConnection) {
  const auto mute = *world.Run(world.runtime().network().Connect(kAddress));
  EXPECT_FALSE(world.Run(mute->ReceiveHead()).ok());
  for (const std::string& head : {std::string("rubbish"), EncodeEnvelope({Kind::kAnswer})}) {
    const auto raw = Raw();
    raw->Send(head, {}, nullptr);
    EXPECT_FALSE(world.Run(raw->ReceiveHead()).ok());
  }
  EXPECT_TRUE(Call<Echo>(caller, "").ok());
}

}  // namespace
}  // namespace upwell
