// Cells that a reader holds early, racing with all that may outdate them. Each story also runs with
// its rule sabotaged, to show that it bites.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "base/sabotage.h"
#include "client/catalog/admin.h"
#include "client/catalog/snapshots.h"
#include "client/catalog/users.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"
#include "sim/cluster/fetcher.h"
#include "wire/ahead_methods.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

bool IsRecall(const Message& message) {
  return message.to == "reader" && message.Answers() && message.envelope.call != 0 &&
         message.envelope.body.empty();
}

bool IsStandingCall(const Message& message) { return message.Calls<RecallMethod>(); }

// A reader with a stream, and a writer. Stories give what went wrong, or "".
struct Stage {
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
  bool IsThere(FreshShape shape = FreshShape::kNone) {
    return ahead->TakeNextNow(shape, reader->process.Now()).has_value();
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
  std::int64_t Total(const std::string& counter) {
    std::int64_t total = 0;
    auto status = world.Run(GetStatus(scenario.testbed.client));
    for (NodeStatus& node : status->nodes) total += node.counters[counter];
    return total;
  }
  std::string ReadAndFinish() {
    StartNext();
    world.RunFor(5ms);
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

// One pause would stop both, but the reader's sentry can recall the cells.
TEST(ReadAheadBesideANode, HoldsItsCellsLikeAnyOther) {
  for (const std::string host : {"reader", "n1"}) {
    Stage stage(Scenario::Nodes(3), "", host);
    stage.Fetch(stage.scenario.whole_step);
    EXPECT_TRUE(stage.IsThere());
    stage.Write(stage.chunk);
    stage.Fetch(stage.scenario.whole_step);
    EXPECT_EQ(stage.ReadAndFinish(), "");
  }
}

std::string Overwrite() {
  Stage stage;
  stage.Fetch(stage.scenario.whole_step);
  EXPECT_LT(stage.Write(stage.chunk), 100ms);
  return stage.ReadAndFinish();
}

std::string OverwriteWithNoLeases() {
  NodeOptions options = Scenario::Nodes(3);
  options.lease = {};
  Stage stage(options);
  stage.Fetch(stage.scenario.whole_step);
  EXPECT_FALSE(stage.IsThere());
  stage.Write(stage.chunk);
  return stage.ReadAndFinish();
}

std::string ReaderIsCutOff() {
  Stage stage;
  stage.Fetch(stage.chunk);
  stage.scenario.Hold([](const Message& m) { return m.to == "reader"; });
  EXPECT_LT(stage.Write(stage.chunk), 1s);
  return stage.ReadAndFinish();
}

std::string ReaderIsPaused() {
  Stage stage;
  stage.Fetch(stage.chunk);
  stage.reader->process.Pause();
  EXPECT_LT(stage.Write(stage.chunk), 1s);
  stage.scenario.Hold(IsRecall);
  stage.StartNext();
  stage.reader->process.Resume();
  stage.world.RunFor(5ms);
  return stage.Finish();
}

// The read comes before the reader's I/O thread has run again.
std::string ClockStopsUntil(const std::function<void(Stage&)>& outdated) {
  NodeOptions options = Scenario::Nodes(4);
  options.failure_timeout = 400ms;
  Stage stage(options);
  stage.Fetch(stage.chunk);
  stage.reader->process.Freeze();
  outdated(stage);
  stage.reader->process.Resume();
  return stage.IsThere() ? "stale after the pause" : "";
}

std::string ClockStopsForAWrite() {
  return ClockStopsUntil([](Stage& stage) { stage.Write(stage.chunk); });
}

std::string ClockStopsLongBeforeAWrite() {
  return ClockStopsUntil([](Stage& stage) {
    stage.world.RunFor(60s);
    EXPECT_LT(stage.Write(stage.chunk), 100ms);
  });
}

std::string ClockStopsAndOwnerDies() {
  return ClockStopsUntil([](Stage& stage) {
    stage.scenario.Keepers().front()->process->Kill();
    stage.Write(stage.chunk);
  });
}

std::string ClockStopsAndOwnerIsExpelled() {
  return ClockStopsUntil([](Stage& stage) {
    Process& owner = *stage.scenario.Keepers().front()->process;
    owner.Pause();
    stage.world.RunFor(5s);
    owner.Resume();
    stage.world.RunFor(5s);
    stage.Write(stage.chunk);
  });
}

std::string ClockStopsForARemoval() {
  return ClockStopsUntil([](Stage& stage) {
    stage.world.RunFor(5s);
    stage.Edit(edit::Remove{"ocean"});
  });
}

std::string ClockStopsBeforeTheStandingCall() {
  Stage stage;
  stage.scenario.Hold(IsStandingCall);
  stage.Fetch(stage.chunk);
  stage.reader->process.Freeze();
  stage.Write(stage.chunk);
  stage.reader->process.Resume();
  return stage.IsThere() ? "stale after the pause" : "";
}

// The member gives up on the session, and then takes the late call for a new one.
std::string SessionIsForgotten() {
  Stage stage;
  stage.scenario.Hold(IsStandingCall);
  stage.Fetch(stage.chunk);
  stage.world.RunFor(15s);
  stage.Write(stage.chunk);
  stage.scenario.Release();
  stage.world.RunFor(10ms);
  ReadAhead other(stage.reader->handle.reader, ReadAhead::Kind::kDeclared,
                  std::make_unique<SimFetcher>(stage.process));
  const Box next_step{{1, 2}, {0, 2}, {0, 2}};
  EXPECT_TRUE(other.Declare({&next_step, 1}, stage.reader->process.Now()).ok());
  stage.world.RunFor(20ms);
  return stage.ReadAndFinish();
}

// The committer waits the leases out, so they must not be renewed meanwhile.
std::string MemberMissesTheCallToEndLeases() {
  Stage stage(Scenario::Nodes(4));
  std::int64_t column = 0;
  while (stage.scenario.Keepers(0, column).front() == &stage.scenario.Committer()) ++column;
  stage.Fetch({{0, 1}, {0, 2}, {2 * column, 2 * column + 2}});
  stage.scenario.Hold([](const Message& m) { return m.Calls<EndLeasesMethod>(); });
  stage.Edit(edit::Remove{"ocean"});
  return stage.IsThere() ? "read after removal" : "";
}

std::string LeaseArrivesLate() {
  NodeOptions options = Scenario::Nodes(3);
  options.lease = 200ms;
  Stage stage(options);
  // Its nodes confirm each other. A sentry that was as late would be passed over.
  const Box& box = stage.scenario.whole_step;
  stage.Fetch(box);
  EXPECT_TRUE(stage.IsThere());
  stage.scenario.Hold([](const Message& m) { return m.to == "reader"; });
  stage.Fetch(box);
  stage.Write(stage.chunk);
  stage.scenario.Hold(IsRecall);
  stage.world.RunFor(5ms);
  return stage.ReadAndFinish();
}

// Only one of the slice's nodes has the intent.
std::string WriteIsStagedFirst() {
  Stage stage(Scenario::Nodes(5));
  for (std::int64_t column = 0; column < 16; column += 2) {
    stage.scenario.Hold([](const Message& m) { return m.Calls<CommitMethod>(); });
    const Future<Status> write =
        stage.scenario.Write(stage.writer, {{0, 1}, {0, 1}, {column, column + 1}});
    stage.scenario.AwaitHeld();
    stage.Fetch(stage.scenario.whole_step);
    stage.scenario.Release();
    EXPECT_TRUE(stage.scenario.Await(write).ok());
    EXPECT_TRUE(stage.scenario.Await(stage.StartNext()).ok());
  }
  return stage.Finish();
}

std::string WriteOvertakesTheLoad() {
  Stage stage;
  stage.Fetch({{1, 2}, {0, 2}, {0, 2}});  // So that the session is open.
  EXPECT_TRUE(stage.IsThere());
  stage.world.Run(stage.scenario.testbed.Flush());
  EXPECT_TRUE(stage.world.Run(Evict(stage.scenario.testbed.client, true)).ok());
  stage.scenario.cluster.archive.conditions.latency = {80ms, 80ms};
  // The other member would answer a hedge with the new cells.
  const std::string owner = stage.scenario.Keepers().front()->process->host();
  stage.scenario.Hold([&](const Message& m) { return m.Calls<ReadMethod>() && m.to != owner; });
  stage.Fetch(stage.chunk);
  stage.Write(stage.chunk);
  const Future<Status> read = stage.StartNext();
  EXPECT_TRUE(stage.scenario.Await(read).ok());
  stage.scenario.Release();
  return stage.Finish();
}

std::string ShardIsHandedOff() {
  Stage stage(Scenario::Nodes(4));
  Machine& owner = *stage.scenario.Keepers().front();
  stage.scenario.Hold(IsRecall);
  stage.Fetch(stage.chunk);
  const ShardId shard = stage.reader->handle.reader->layout().ShardOf(
      Cuts(stage.reader->handle.reader->layout(), stage.chunk).ChunkAt(0));
  Scope draining;
  draining.Spawn(stage.scenario.testbed.Drain(owner));
  stage.scenario.AwaitRecord([&](const pb::Record& record) {
    return record.has_move() && ShardId{record.move().shard()} == shard &&
           record.move().role() == pb::ROLE_LEFT;
  });
  stage.Write(stage.chunk);
  stage.StartNext();
  stage.world.RunUntil([&] { return draining.size() == 0; }, 60s);
  return stage.Finish();
}

std::string OwnerDies() {
  NodeOptions options = Scenario::Nodes(4);
  options.failure_timeout = 400ms;
  Stage stage(options);
  Machine& owner = *stage.scenario.Keepers().front();
  stage.Fetch(stage.chunk);
  owner.process->PowerOff();
  stage.Write(stage.chunk);
  return stage.ReadAndFinish();
}

std::string OwnerDiesOnOneMachine() {
  NodeOptions options = Scenario::Nodes(4);
  options.failure_timeout = 400ms;
  options.machine = "one";  // No word then shortens the lease, and the alarm is held up.
  Stage stage(options);
  Machine& owner = *stage.scenario.Keepers().front();
  stage.Fetch(stage.chunk);
  stage.scenario.Hold(IsRecall);
  owner.process->PowerOff();
  stage.Write(stage.chunk);
  return stage.ReadAndFinish();
}

std::string StepIsDropped() {
  Stage stage;
  stage.Fetch({{1, 2}, {0, 2}, {0, 2}});
  stage.scenario.Hold(IsRecall);
  Testbed& testbed = stage.scenario.testbed;
  EXPECT_TRUE(stage.world.Run(testbed.witness.Drop(testbed.client, stage.scenario.array, 1)).ok());
  return stage.ReadAndFinish();
}

std::string ArrayIsRemoved() {
  Stage stage;
  stage.Fetch(stage.chunk);
  stage.Edit(edit::Remove{"ocean"});
  return stage.IsThere() ? "read after removal" : "";
}

std::string ArrayIsWidened() {
  Stage stage;
  stage.Fetch(stage.chunk);
  stage.Edit(edit::Resize{stage.scenario.array.id, {2, 10, 18}});
  stage.world.RunFor(1s);  // The lease is renewed, at the new breadth.
  return stage.IsThere(FreshShape::kAllButSteps) ? "stale shape" : "";
}

std::string UserIsRevoked() {
  NodeOptions options = Scenario::Nodes(3);
  options.peer_token = "node";
  options.tokens = {{"", Access::kAdmin}, {"node", Access::kNode}};
  Stage stage(options, "ada");
  stage.Fetch(stage.chunk);
  EXPECT_TRUE(stage.IsThere());
  stage.Fetch(stage.chunk);
  EXPECT_TRUE(stage.world.Run(RevokeUser(stage.scenario.testbed.client, "ada")).ok());
  return stage.IsThere() ? "read after revocation" : "";
}

// The parent gives the lease back, and its child never hears of that.
std::string ReaderForks() {
  Stage stage;
  pb::RecallRequest give_back;
  stage.scenario.Hold([&](const Message& m) {
    if (IsStandingCall(m)) give_back.ParseFromString(m.envelope.body);
    return IsRecall(m);
  });
  stage.Fetch(stage.chunk);
  give_back.set_ended(true);
  stage.scenario.testbed.client.caller().Tell<RecallMethod>(
      stage.scenario.Keepers().front()->address, give_back);
  ++stage.process->forks;
  EXPECT_LT(stage.Write(stage.chunk), 100ms);
  stage.scenario.Hold(IsRecall);
  return stage.IsThere() ? "stale in the child" : "";
}

std::string NewCellsMeetAPausedReader() {
  Stage stage;
  stage.Edit(edit::Resize{stage.scenario.array.id, {3, 10, 16}});
  stage.world.RunFor(10ms);
  stage.scenario.array.NoteLength(3, stage.scenario.testbed.witness.Tick());
  stage.Write({{2, 3}, {0, 1}, {0, 2}});  // Half of one chunk.
  EXPECT_TRUE(
      stage.scenario.Await(stage.scenario.Read(*stage.reader, {{2, 3}, {0, 1}, {0, 2}})).ok());
  stage.Fetch({{2, 3}, {0, 2}, {0, 4}});
  stage.reader->process.Pause();
  return stage.Write({{2, 3}, {1, 2}, {0, 4}}) > 100ms ? "the write waited" : "";
}

std::string LoopOfOverwrites() {
  Stage stage;
  for (int i = 0; i < 10; ++i) {
    stage.Fetch(stage.chunk);
    stage.Write(stage.chunk);
    EXPECT_TRUE(stage.scenario.Await(stage.StartNext()).ok());
  }
  return stage.Total("lease_recalls") == 1 ? stage.Finish() : "recalled again";
}

struct Story {
  const char* name;
  std::string (*run)();
  std::vector<const char*> bugs;
};

const std::vector<Story> kStories{
    {"Overwrite", Overwrite, {"write-under-lease", "keep-recalled-leases"}},
    {"OverwriteWithNoLeases", OverwriteWithNoLeases, {"skip-asking"}},
    {"ReaderIsCutOff", ReaderIsCutOff, {"use-expired-lease"}},
    {"ReaderIsPaused", ReaderIsPaused, {"use-expired-lease"}},
    {"ClockStopsForAWrite", ClockStopsForAWrite, {"ignore-unread-recall"}},
    {"ClockStopsLongBeforeAWrite", ClockStopsLongBeforeAWrite, {"forget-expired-lease"}},
    {"ClockStopsAndOwnerDies", ClockStopsAndOwnerDies, {"ignore-unread-recall"}},
    {"ClockStopsAndOwnerIsExpelled", ClockStopsAndOwnerIsExpelled, {}},
    {"ClockStopsForARemoval", ClockStopsForARemoval, {"forget-expired-lease"}},
    {"ClockStopsBeforeTheStandingCall", ClockStopsBeforeTheStandingCall, {"lease-to-the-deaf"}},
    {"SessionIsForgotten", SessionIsForgotten, {"renew-forgotten-holds"}},
    {"MemberMissesTheCallToEndLeases", MemberMissesTheCallToEndLeases, {"renew-unfounded-holds"}},
    {"LeaseArrivesLate", LeaseArrivesLate, {"lease-from-arrival"}},
    {"WriteIsStagedFirst", WriteIsStagedFirst, {"lease-despite-intent", "one-lease-for-all"}},
    {"WriteOvertakesTheLoad", WriteOvertakesTheLoad, {"lease-overtaken-cells"}},
    {"ShardIsHandedOff", ShardIsHandedOff, {"leave-under-lease"}},
    {"OwnerDies", OwnerDies, {}},
    {"OwnerDiesOnOneMachine", OwnerDiesOnOneMachine, {"lease-outlives-member"}},
    {"StepIsDropped", StepIsDropped, {"edit-under-lease"}},
    {"ArrayIsRemoved", ArrayIsRemoved, {"edit-under-lease"}},
    {"ArrayIsWidened", ArrayIsWidened, {"lease-covers-shape"}},
    {"UserIsRevoked", UserIsRevoked, {"edit-under-lease"}},
    {"ReaderForks", ReaderForks, {"inherit-leases"}},
    {"NewCellsMeetAPausedReader", NewCellsMeetAPausedReader, {"lease-unwritten-cells"}},
    {"LoopOfOverwrites", LoopOfOverwrites, {"lease-contended-cells"}}};

class Stories : public testing::TestWithParam<Story> {};

TEST_P(Stories, KeepThePromises) { EXPECT_EQ(GetParam().run(), ""); }

INSTANTIATE_TEST_SUITE_P(ReadAhead, Stories, testing::ValuesIn(kStories),
                         [](const auto& info) { return info.param.name; });

#ifdef UPWELL_SABOTAGE
TEST(Sabotage, ReadAhead) {
  const absl::Cleanup repair = [] { active_sabotage.clear(); };
  for (const Story& story : kStories) {
    for (const char* bug : story.bugs) {
      active_sabotage = bug;
      EXPECT_NE(story.run(), "") << story.name << " with " << bug;
    }
  }
}
#endif

TEST(ReadAhead, AnOverwriteWaitsUnderTwoSecondsAtAnyLease) {
  NodeOptions options = Scenario::Nodes(3);
  options.lease = 10s;
  Stage stage(options);
  stage.Fetch(stage.chunk);
  stage.reader->process.Pause();
  EXPECT_LT(stage.Write(stage.chunk), 2s);
}

TEST(ReadAhead, ALeaseIsKeptUpUntilItsRead) {
  Stage stage;
  stage.Fetch(stage.scenario.whole_step);
  stage.world.RunFor(1500ms);
  EXPECT_FALSE(stage.IsThere(FreshShape::kAll));
  EXPECT_TRUE(stage.IsThere(FreshShape::kAllButSteps));
}

TEST(ReadAhead, CellsAreFetchedAsSoonAsTheyAreWritten) {
  Stage stage;
  stage.Edit(edit::Resize{stage.scenario.array.id, {3, 10, 16}});
  stage.scenario.array.NoteLength(3, stage.scenario.testbed.witness.Tick());
  const Box step = stage.scenario.array.Slab(2, 3);
  EXPECT_TRUE(stage.scenario.Await(stage.scenario.Read(*stage.reader, step)).ok());
  stage.Fetch(step);
  stage.world.RunFor(1s);
  const std::int64_t step_bytes = step.cell_count() * stage.scenario.array.cell_bytes;
  EXPECT_EQ(stage.Total("read_ahead_bytes"), step_bytes);
  stage.Write({{2, 3}, {0, 5}, {0, 16}});
  stage.Write({{2, 3}, {5, 10}, {0, 16}});
  stage.world.RunFor(50ms);
  EXPECT_TRUE(stage.IsThere());
  EXPECT_EQ(stage.Total("read_ahead_bytes"), 2 * step_bytes);
}

}  // namespace
}  // namespace upwell::sim
