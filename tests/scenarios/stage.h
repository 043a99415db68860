// A scenario with a reader that holds cells early, and a writer.
#pragma once

#include <gtest/gtest.h>

#include "client/catalog/users.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"
#include "sim/cluster/fetcher.h"

namespace upwell::sim {

struct Stage {
  static NodeOptions WithUsers(int nodes) {
    NodeOptions options = Scenario::Nodes(nodes);
    options.peer_token = "node";
    options.tokens = {{"", Access::kAdmin}, {"node", Access::kNode}};
    return options;
  }

  explicit Stage(const NodeOptions& options = Scenario::Nodes(3), const std::string& token = "",
                 const std::string& host = "reader")
      : scenario(options) {
    if (!token.empty()) {
      const upwell::User user{.name = token, .read = {""}};
      UPWELL_CHECK(world.Run(AddUser(scenario.testbed.client, user, token)).ok());
    }
    reader = &scenario.AddUser(host, {.token = token});
    process->client = reader->client;
    Open(ReadAhead::Kind::kDeclared);
  }
  Stage(const Stage&) = delete;
  Stage& operator=(const Stage&) = delete;
  ~Stage() { process->client = nullptr; }

  void Open(ReadAhead::Kind kind) {
    ahead = std::make_shared<ReadAhead>(reader->handle.reader, kind,
                                        std::make_unique<SimFetcher>(process));
  }
  void Fetch(const Box& box) {
    declared = box;
    UPWELL_CHECK(ahead->Declare({&box, 1}, reader->process.Now()).ok());
    world.RunFor(20ms);
  }
  Future<Status> StartNext() {
    Witness& witness = scenario.testbed.witness;
    return Scenario::Start(*reader,
                           witness.Next(*process->client, reader->handle, *ahead, declared));
  }
  // Whether the next block is handed over on the notaries' word alone.
  bool IsThere(FreshShape shape = FreshShape::kNone) {
    const auto take = [&]() -> Task<Status> {
      const Testimony said = co_await AskIfAny(*reader->client, ahead->QuestionFor({}, shape));
      co_return ahead->TakeNextNow(shape, said, Now()) ? Status() : Status(Code::kNotFound, "");
    };
    return scenario.Await(Scenario::Start(*reader, take())).ok();
  }
  Duration Write(const Box& box) {
    const MonotonicTime began = writer.process.Now();
    EXPECT_TRUE(scenario.Await(scenario.Write(writer, box)).ok());
    return writer.process.Now() - began;
  }
  void Edit(upwell::Edit edit) {
    const Transaction change{.edits = {std::move(edit)}};
    EXPECT_TRUE(world.Run(Commit(scenario.testbed.client, change)).ok());
  }
  std::string ReadAndFinish() {
    StartNext();
    world.RunFor(50ms);  // Longer than it waits for the notaries.
    return Finish();
  }
  std::string Finish() {
    process->client = nullptr;
    return scenario.Finish();
  }

  Scenario scenario;
  World& world = scenario.world;
  const Box& chunk = scenario.one_chunk;
  User& writer = scenario.AddUser("writer");
  User* reader = nullptr;
  std::shared_ptr<ProcessCommons> process = std::make_shared<ProcessCommons>();
  std::shared_ptr<ReadAhead> ahead;
  Box declared;
};

}  // namespace upwell::sim
