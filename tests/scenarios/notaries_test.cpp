// Notaries that are slow, silent, dead, restarted or replaced. CMakeLists.txt names the deliberate
// bugs that the stories must catch.
#include <gmock/gmock.h>

#include "client/catalog/admin.h"
#include "client/catalog/layouts.h"
#include "client/cluster/metadata.h"
#include "client/read/fetch.h"
#include "client/read/layout_read.h"
#include "node/replica/notary.h"
#include "scenarios/stage.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

bool IsNote(const Message& message) { return message.Calls<NoteMethod>(); }

// The committer is a notary, and `others` are the other two.
struct Court : Stage {
  explicit Court(const NodeOptions& options = Scenario::Nodes(7), const std::string& token = "",
                 std::uint64_t seed = 1)
      : Stage(options, token, "reader", seed) {
    world.RunFor(2 * options.failure_timeout);  // Nodes shun peers that failed them at the start.
    while (std::ranges::count(others = scenario.Notaries(), committer) == 0) {
      for (const Machine& machine : scenario.cluster.machines) {
        if (std::ranges::count(others, &machine) == 0)
          world.network().Cut(machine.host, SimLogStore::kHost);
      }
      scenario.cluster.Kill(*committer, 100ms);
      scenario.AwaitRecord(&pb::Record::has_lead);
      world.network().HealAll();
      world.RunFor(5s);
      scenario.AwaitWhole();
      committer = &scenario.Committer();
    }
    std::erase(others, committer);
    UPWELL_CHECK(others.size() == 2);
    admin.SetCombines(false);
  }

  // One whose keepers, owner first, are as wanted.
  Box ChunkWhere(const std::function<bool(const std::vector<Machine*>&)>& wanted) {
    for (std::int64_t tile = 0;; ++tile) {
      UPWELL_CHECK(tile < 40, "no chunk has such keepers");
      if (wanted(scenario.Keepers(tile / 8, tile % 8)))
        return {{0, 1}, {tile / 8 * 2, tile / 8 * 2 + 2}, {tile % 8 * 2, tile % 8 * 2 + 2}};
    }
  }
  Box ChunkAwayFrom(const std::vector<Machine*>& nodes) {
    return ChunkWhere([&](const auto& keepers) {
      return std::ranges::find_first_of(keepers, nodes) == keepers.end();
    });
  }
  Box ChunkOf(const Machine* owner) {
    return ChunkWhere([&](const auto& keepers) { return keepers.front() == owner; });
  }

  // No reader hears that notary.
  void Silence(const Machine* notary) {
    world.datagrams().detain = [host = notary->host](const Process& from, const Process& to) {
      return from.host() == host && to.host() == "reader" ? Duration::max() : Duration{};
    };
  }
  // They hear no more of the log.
  void Lag(const std::vector<Machine*>& nodes) {
    scenario.Hold([=](const Message& m) {
      return m.Calls<FollowMethod>() && std::ranges::count(nodes, m.from, &Machine::host) > 0;
    });
    for (const Machine* node : nodes) world.network().Cut(node->host, SimLogStore::kHost);
    // One batch still reaches the calls that are waiting for it.
    Edit(edit::SetAttributes{.array = scenario.array.id, .set = {{"heard", "1"}}});
    world.RunFor(10ms);
  }
  // They reach only each other and the reader.
  void Maroon(const std::vector<Machine*>& nodes) {
    std::vector<std::string> rest{SimLogStore::kHost, "writer", "test"};
    for (const Machine& machine : scenario.cluster.machines) {
      if (std::ranges::count(nodes, &machine) == 0) rest.push_back(machine.host);
    }
    for (const Machine* node : nodes) {
      for (const std::string& host : rest) {
        world.network().Cut(node->host, host);
        world.network().Cut(host, node->host);
      }
    }
  }
  void RestartAll() {
    for (Machine& machine : scenario.cluster.machines) scenario.cluster.Kill(machine, 10ms);
  }
  Status DeclareDead(const Machine* node) {
    pb::AdminRequest request;
    request.set_dead(node->index + 1);
    return world.Run(Administer(admin, request)).status();
  }
  Status Append() {
    Witness& witness = scenario.testbed.witness;
    return scenario.Await(Scenario::Start(writer, witness.Append(*writer.client, scenario.array)));
  }
  Duration TimeRead(const Box& box) {
    const Duration began = world.now();
    EXPECT_EQ(scenario.Await(scenario.Read(*reader, box)).message(), "");
    return world.now() - began;
  }
  // Of plain reads and reads of held cells, in turn.
  Duration LongestRead(const Box& box, Duration time) {
    Duration longest{};
    for (const Duration end = world.now() + time; world.now() < end;) {
      declared = box;
      UPWELL_CHECK(ahead->Declare({&box, 1}, reader->process.Now()).ok());
      longest = std::max(longest, TimeRead(box));
      const Duration began = world.now();
      EXPECT_EQ(scenario.Await(StartNext()).message(), "");
      longest = std::max(longest, world.now() - began);
      world.RunFor(2ms);
    }
    return longest;
  }
  // As a client asks that checks nothing itself.
  Status AskDirectly(const Machine* node, const Box& box, bool as_guess) {
    const auto ask = [&]() -> Task<Status> {
      const Reader& handle = *reader->handle.reader;
      const ReadBuffer buffer(handle.layout(), {&box, 1}, std::vector<std::byte*>());
      pb::ReadRequest request = RequestFor(*reader->client, handle, buffer, buffer.shares.front());
      request.set_guess(as_guess);
      Caller& caller = reader->client->caller();
      co_return (co_await caller.Call<ReadMethod>(node->address, request, Now() + 100ms)).status();
    };
    return scenario.Await(Scenario::Start(*reader, ask()));
  }
  // What all nodes say there.
  std::vector<std::string> InStatus(std::vector<std::string> NodeStatus::* list) {
    std::vector<std::string> all;
    const auto status = world.Run(GetStatus(admin));
    for (const NodeStatus& node : status->nodes) std::ranges::copy(node.*list, back_inserter(all));
    return all;
  }

  Client& admin = scenario.testbed.client;
  Machine* committer = &scenario.Committer();
  std::vector<Machine*> others;
};

class Notaries : public testing::Test, protected Court {};

TEST_F(Notaries, WithDatagramsBlockedReadsTakeBarriersAndStatusSaysSo) {
  scenario.KeepNoHistory();
  LongestRead(scenario.whole_step, 50ms);
  world.datagrams().loss_chance = 1;
  EXPECT_LT(LongestRead(scenario.whole_step, 100ms), 25ms);
  for (int second = 0; second < 8; ++second) {
    Fetch(chunk);
    EXPECT_LT(Write(chunk), 20ms);
    EXPECT_EQ(scenario.Await(StartNext()).message(), "");
    EXPECT_LT(LongestRead(chunk, 1s), 8ms) << "it waited for the notaries again";
  }
  EXPECT_THAT(InStatus(&NodeStatus::advice), Contains(HasSubstr("UDP")));

  world.datagrams().loss_chance = 0;
  LongestRead(scenario.whole_step, 1500ms);
  const std::int64_t barriers = scenario.Total("barrier_reads");
  LongestRead(scenario.whole_step, 50ms);
  EXPECT_EQ(scenario.Total("barrier_reads"), barriers);
  EXPECT_THAT(InStatus(&NodeStatus::advice), IsEmpty());
  Fetch(chunk);
  EXPECT_TRUE(IsThere());
  EXPECT_EQ(Finish(), "");
}

TEST_F(Notaries, LostDatagramsFailNoRead) {
  for (const double loss : {0.05, 0.3, 0.6, 0.9}) {
    world.datagrams().loss_chance = loss;
    for (int i = 0; i < 50; ++i) {
      Fetch(scenario.whole_step);
      if (i % 2 == 0) Write(chunk);
      EXPECT_EQ(scenario.Await(StartNext()).message(), "");
      EXPECT_LT(TimeRead(scenario.whole_step), 100ms) << loss;
    }
  }
  EXPECT_EQ(Finish(), "");
}

TEST_F(Notaries, OneThatIsSlowHoldsUpNeitherReadsNorOverwrites) {
  const Box box = ChunkAwayFrom({others[0]});
  LongestRead(box, 50ms);
  world.network().host_links[others[0]->host].latency = 50ms;
  for (int i = 0; i < 10; ++i) {
    EXPECT_LT(LongestRead(box, 50ms), 10ms);
    EXPECT_LT(Write(box), 50ms);  // Half of a round trip to it.
  }
  world.network().host_links.clear();
  EXPECT_EQ(Finish(), "");
}

TEST_F(Notaries, ThoseThatDieOneByOneAreReplaced) {
  for (Machine* victim : {others[0], others[1], committer}) {
    const Box box = ChunkAwayFrom({victim});
    Fetch(box);
    scenario.cluster.PowerOff(*victim, 1h);
    world.RunFor(4s);
    EXPECT_EQ(scenario.Notaries().size(), 3);
    EXPECT_LT(Write(box), 1s);
    EXPECT_EQ(scenario.Await(StartNext()).message(), "");
    Open(ReadAhead::Kind::kDeclared);  // One whose cells have changed takes a rest.
    Fetch(box);
    ASSERT_TRUE(IsThere());
  }
  EXPECT_EQ(Finish(), "");
}

TEST_F(Notaries, WithMostOfThemGoneOnlyDisturbingChangesWaitUntilTheOperatorsWord) {
  const Box box = ChunkAwayFrom(others);
  world.Run(scenario.testbed.Flush());
  EXPECT_THAT(DeclareDead(others[0]).message(), HasSubstr("is not dead"));
  for (Machine* notary : others) scenario.cluster.PowerOff(*notary, 1h);
  const Future<Status> overwrite = scenario.Write(scenario.AddUser("editor"), box);
  world.RunFor(6s);
  ASSERT_TRUE(world.Run(admin.RefreshMap()).ok());

  const Duration began = world.now();
  Edit(edit::CreateGroup{"new"});
  Edit(edit::SetAttributes{.array = scenario.array.id, .set = {{"units", "1"}}});
  Edit(edit::Publish{scenario.array.id, 0, 2});
  EXPECT_LT(world.now() - began, 50ms);
  EXPECT_EQ(Append().message(), "");
  EXPECT_LT(LongestRead(box, 1s), 25ms);
  EXPECT_FALSE(overwrite.ready());
  const std::string remedy =
      fmt::format("upwell drain --dead {} {}", others[0]->index + 1, others[1]->index + 1);
  EXPECT_THAT(InStatus(&NodeStatus::problems), Contains(HasSubstr(remedy)));

  for (const Machine* notary : others) EXPECT_EQ(DeclareDead(notary).message(), "");
  EXPECT_EQ(scenario.Await(overwrite).message(), "");
  world.RunFor(1s);
  EXPECT_EQ(scenario.Notaries().size(), 3);
  EXPECT_EQ(Finish(), "");
}

TEST_F(Notaries, TheReturnOfOneEndsThatWait) {
  const Box box = ChunkAwayFrom(others);
  scenario.cluster.PowerOff(*others[0], 1h);
  scenario.cluster.Reboot(*others[1], 5s);
  EXPECT_THAT(Write(box), testing::AllOf(testing::Gt(5s), testing::Lt(8s)));
  EXPECT_EQ(Finish(), "");
}

TEST_F(Notaries, ARebootOfAllNeedsNoOperator) {
  Fetch(chunk);
  for (Machine& machine : scenario.cluster.machines) scenario.cluster.Reboot(machine, 10ms);
  EXPECT_LT(Write(chunk), 9s);
  EXPECT_EQ(ReadAndFinish(), "");
}

TEST_F(Notaries, NorDoesOneAfterWhichTwoOfThemSoonDie) {
  const Box box = ChunkAwayFrom(others);
  world.Run(scenario.testbed.Flush());
  for (Machine& machine : scenario.cluster.machines) scenario.cluster.Reboot(machine, 10ms);
  world.RunFor(4s);
  for (Machine* notary : others) scenario.cluster.PowerOff(*notary, 1h);
  EXPECT_LT(Write(box), 9s);
  EXPECT_EQ(Finish(), "");
}

TEST_F(Notaries, TwoThatStopInGoodOrderLeaveNothingToWaitFor) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  for (Machine* notary : others) {
    notary->dead = true;
    notary->stop.Set(true);
  }
  ASSERT_TRUE(world.RunUntil([&] { return std::ranges::none_of(others, &Machine::running); }, 60s));
  EXPECT_LT(Write(box), 100ms);
  for (Machine* notary : others) notary->dead = false;
  EXPECT_EQ(ReadAndFinish(), "");
}

// No note gets through, and the second reader does not hear the committer's own notary.
TEST_F(Notaries, AWriteThatOneReaderHasSeenIsSeenByTheNext) {
  const Box box = ChunkOf(committer);
  User& first = scenario.AddUser("first");
  scenario.Hold(IsNote);
  Silence(committer);
  const std::vector<Box> boxes(8, declared = box);
  ASSERT_TRUE(ahead->Declare(boxes, reader->process.Now()).ok());
  world.RunFor(20ms);
  const Future<Status> write = scenario.Write(writer, box);
  for (std::size_t i = 0; i < boxes.size(); ++i) {
    world.RunFor(400ms);
    EXPECT_EQ(scenario.Await(scenario.Read(first, box)).message(), "");
    EXPECT_EQ(scenario.Await(StartNext()).message(), "");
  }
  scenario.Release();
  EXPECT_EQ(scenario.Await(write).message(), "");
  EXPECT_EQ(Finish(), "");
}

TEST_F(Notaries, OneThatMissedTheNoteMisleadsNobody) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  Maroon({others[0]});
  world.datagrams().detain = [this](const Process& from, const Process& to) {
    return to.host() == "reader" && &from != others[0]->process ? 2ms : 0ms;
  };
  Write(box);
  EXPECT_FALSE(IsThere());
}

TEST_F(Notaries, AnswersToAnEarlierQuestionDoNotCount) {
  Fetch(chunk);
  Fetch(chunk);
  const Duration late_at = world.now() + 50ms;
  int answers = 0;
  world.datagrams().detain = [&](const Process& /*from*/, const Process& to) {
    return to.host() == "reader" && ++answers <= 3 ? late_at - world.now() : Duration{};
  };
  EXPECT_TRUE(IsThere());
  Write(chunk);
  world.RunFor(late_at - 2ms - world.now());
  world.datagrams().detain = nullptr;
  world.datagrams().loss_chance = 1;
  EXPECT_FALSE(IsThere());
}

TEST_F(Notaries, AWriteOutdatesOnlyTheChunksInLineWithIt) {
  Fetch({{0, 1}, {0, 10}, {2, 4}});
  Write({{0, 2}, {0, 10}, {4, 16}});
  EXPECT_TRUE(IsThere());
  Fetch({{0, 1}, {0, 10}, {2, 4}});
  Write({{0, 1}, {9, 10}, {0, 3}});
  EXPECT_EQ(ReadAndFinish(), "");
}

// Rows stand for an ensemble's members, and columns for its fields.
// Gives whether a field that was fetched before its last member wrote is there once that has.
bool WaitsForMemberThatLags(Court& court) {
  Scenario& scenario = court.scenario;
  court.Edit(edit::Resize{scenario.array.id, {3, 10, 16}});
  scenario.array.NoteLength(3, scenario.testbed.witness.Tick());
  court.Write({{2, 3}, {0, 8}, {0, 16}});
  court.Edit(edit::Publish{scenario.array.id, 2});  // Settles it, as a member's next step would.
  court.TimeRead({{2, 3}, {0, 1}, {0, 1}});         // The reader learns of the step.
  court.Fetch({{2, 3}, {0, 10}, {0, 2}});
  for (std::int64_t x = 0; x < 16; x += 2) {
    court.world.RunFor(10ms);
    court.Write({{2, 3}, {8, 10}, {x, x + 2}});
  }
  return court.IsThere();
}

// A known gap: an owner that has restarted knows of no writer until it has seen one step written.
// The reader must then ask for that step when it wants it.
TEST(LaggingMember, IsWaitedForUnlessItsChunksOwnerHasJustRestarted) {
  std::set<bool> cases;
  for (std::uint64_t seed = 1; seed <= 24; ++seed) {
    Court court(Scenario::Nodes(7), "", seed);
    const bool restarted = court.scenario.Keepers(4, 0).front()->runs > 1;
    EXPECT_EQ(WaitsForMemberThatLags(court), !restarted) << "seed " << seed;
    EXPECT_EQ(court.Finish(), "");
    cases.insert(restarted);
  }
  EXPECT_TRUE(cases.contains(false));
}

TEST_F(Notaries, HeldCellsAreAsOldAsTheirOldestPart) {
  const Box box = ChunkOf(others[0]);
  Fetch(scenario.whole_step);
  EXPECT_TRUE(IsThere());
  Lag({others[0]});
  Write(box);
  world.RunFor(10ms);
  Fetch(scenario.whole_step);
  EXPECT_EQ(ReadAndFinish(), "");
}

// The node that lags is right about its own step, but its version is older than the other's write.
TEST_F(Notaries, AReadOfSeveralStepsIsNotTakenBackToTheVersionOfANodeThatLags) {
  ArraySpec spec = Scenario::Tiles();
  spec.name = "by-time";
  spec.shape = {7, 2, 2};
  spec.partition = {"time"};
  Witness& witness = scenario.testbed.witness;
  ArrayModel& array = witness.AddArray(spec, kValueBytes, 7);
  const Handle handle = *world.Run(witness.Open(admin, array));
  ASSERT_TRUE(world.Run(witness.Write(admin, {{&array, array.Slab(0, 7)}})).ok());
  for (std::int64_t step = 0; step < 7; ++step) {
    Lag({others[0]});
    ASSERT_TRUE(world.Run(witness.Write(admin, {{&array, array.Slab(step, step + 1)}})).ok());
    EXPECT_EQ(world.Run(witness.Read(admin, handle, {array.Slab(0, 7)})).message(), "");
    scenario.Release();
    world.network().HealAll();
    world.RunFor(5s);
  }
  EXPECT_EQ(Finish(), "");
}

TEST_F(Notaries, TheyDoNotSpeakForAStepThatIsBeingWritten) {
  Edit(edit::Resize{scenario.array.id, {3, 10, 16}});
  scenario.array.NoteLength(3, scenario.testbed.witness.Tick());
  const Box box{{2, 3}, {0, 1}, {0, 1}};
  TimeRead(box);
  const std::int64_t notes = scenario.Total("notes");
  // Its chunk is unwritten at first, which alone may make the guess wait.
  for (int round = 0; round < 2; ++round) {
    Open(ReadAhead::Kind::kDeclared);
    Fetch(box);
    Write(box);
    EXPECT_FALSE(IsThere());
  }
  EXPECT_EQ(scenario.Total("notes"), notes);
}

TEST_F(Notaries, AMemberThatLagsTakesABarrierForAStepThatIsBeingWritten) {
  Edit(edit::Resize{scenario.array.id, {3, 10, 16}});
  scenario.array.NoteLength(3, scenario.testbed.witness.Tick());
  Box box = ChunkAwayFrom({committer});
  box[0] = {2, 3};
  Write(box);
  TimeRead(box);
  const std::string owner = scenario.Keepers(box[1].start / 2, box[2].start / 2).front()->host;
  world.network().Cut(owner, SimLogStore::kHost);
  const Future<Status> write = scenario.Write(writer, box);
  scenario.AwaitRecord(&pb::Record::has_change);
  scenario.Hold([&](const Message& m) { return m.from == committer->host && m.to == owner; });
  const Future<Status> read = scenario.Read(*reader, box);
  world.RunFor(10ms);
  EXPECT_FALSE(read.ready());
  scenario.Release();
  EXPECT_EQ(scenario.Await(read).message() + scenario.Await(write).message(), "");
  Write(scenario.array.Slab(2, 3));
  EXPECT_EQ(Finish(), "");
}

TEST_F(Notaries, ARestartOfAllForgetsNoOverwrite) {
  Fetch(chunk);
  reader->process.Freeze();
  Write(chunk);
  RestartAll();
  scenario.AwaitWhole();
  world.RunFor(1s);
  reader->process.Resume();
  EXPECT_EQ(scenario.Await(StartNext()).message(), "");
  EXPECT_LT(Write(chunk), 100ms);
  Open(ReadAhead::Kind::kDeclared);
  Fetch(chunk);
  EXPECT_TRUE(IsThere());
  EXPECT_EQ(Finish(), "");
}

// No new panel can be seated meanwhile.
TEST_F(Notaries, OneThatHasRestartedDoesNotAnswerForItsPast) {
  Fetch(chunk);
  reader->process.Freeze();
  Write(chunk);
  scenario.Hold(IsNote);
  RestartAll();
  world.RunFor(3s);
  reader->process.Resume();
  EXPECT_FALSE(IsThere());
}

// The new one has no marks at all until its nodes have passed another barrier.
TEST_F(Notaries, ANewPanelDoesNotSpeakForCellsFromBeforeIt) {
  Fetch(chunk);
  const std::shared_ptr<ReadAhead> old = ahead;
  reader->process.Freeze();
  Write(chunk);
  scenario.Hold(IsNote);
  RestartAll();
  world.RunFor(500ms);
  reader->process.Resume();
  TimeRead(chunk);
  scenario.Release();
  scenario.AwaitRecord(&pb::Record::has_panel);
  scenario.cluster.log.conditions.away = true;
  world.After(100ms, [this] { scenario.cluster.log.conditions.away = false; });
  world.RunFor(10ms);
  Open(ReadAhead::Kind::kDeclared);
  Fetch(chunk);
  EXPECT_TRUE(IsThere());
  ahead = old;
  EXPECT_EQ(ReadAndFinish(), "");
}

TEST_F(Notaries, AReplacementElsewhereDoesNotProveThatAPausedOneHasEnded) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  world.Run(scenario.testbed.Flush());
  const std::vector<Process*> paused{&reader->process, others[0]->process, others[1]->process};
  for (Process* each : paused) each->Freeze();
  world.RunFor(3s);
  scenario.cluster.node_options().id = NodeId(others[0]->index + 1);
  scenario.cluster.AddMachine();
  scenario.AwaitRecord(&pb::Record::has_register_member);
  const Future<Status> write = scenario.Write(writer, box);
  world.RunFor(10s);
  Maroon(others);
  Silence(committer);
  for (Process* each : paused) each->Resume();
  EXPECT_TRUE(IsThere());
  EXPECT_FALSE(write.ready()) << "so those cells were old";
}

TEST_F(Notaries, ThoseThatAreCutOffFallSilentBeforeAnOperatorTakesThemForDead) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  reader->process.Freeze();
  Maroon(others);
  Silence(committer);
  world.RunFor(6s);
  for (const Machine* notary : others) EXPECT_EQ(DeclareDead(notary).message(), "");
  Write(box);
  reader->process.Resume();
  EXPECT_EQ(ReadAndFinish(), "");
}

TEST_F(Notaries, AFalseWordOfAnOperatorJustAfterACutMisleadsNobody) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  reader->process.Freeze();
  Maroon(others);
  Silence(committer);
  world.RunFor(2s);
  for (const Machine* notary : others) EXPECT_EQ(DeclareDead(notary).message(), "");
  Write(box);
  reader->process.Resume();
  EXPECT_EQ(ReadAndFinish(), "");
}

// The original's clock stands still meanwhile, and a second notary hears only the reader.
TEST_F(Notaries, AFalseWordOfACloneMisleadsNobody) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  Machine& original = *others[0];
  for (Process* each : {&reader->process, original.process}) each->Freeze();
  scenario.cluster.node_options().id = NodeId(original.index + 1);
  Machine& clone = scenario.cluster.AddMachine();
  scenario.cluster.Kill(clone, 1ms);
  clone.dir = original.dir;
  clone.disk.Restore(original.disk.Copy());
  Maroon(others);
  Silence(committer);
  EXPECT_LT(Write(box), 10s);
  for (Process* each : {&reader->process, original.process}) each->Resume();
  EXPECT_FALSE(IsThere());
}

TEST_F(Notaries, ThoseThatWereTakenForDeadComeBackAndMisleadNobody) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  reader->process.Freeze();
  for (Machine* notary : others) notary->process->Pause();
  Silence(committer);
  world.RunFor(6s);
  for (const Machine* notary : others) EXPECT_EQ(DeclareDead(notary).message(), "");
  Write(box);
  for (Machine* notary : others) notary->process->Resume();
  world.RunFor(1s);
  reader->process.Resume();
  EXPECT_EQ(ReadAndFinish(), "");
}

// Of the old panel, one has been replaced and one misses the overwrite. Neither hears of the log.
TEST_F(Notaries, AnOldPanelKnowsThatItWasReplaced) {
  const Box box = ChunkAwayFrom(others);
  Fetch(box);
  Silence(committer);
  Lag(others);
  pb::AdminRequest drain;
  drain.set_drain(others[0]->index + 1);
  admin.caller().Tell<AdminMethod>(committer->address, drain);
  scenario.AwaitRecord(&pb::Record::has_panel);
  Maroon(others);
  EXPECT_LT(Write(box), 1s);
  EXPECT_FALSE(IsThere());
}

TEST_F(Notaries, ANoteWhoseBatchNeverLandsCostsBarriersOnlyUntilTheNextRecord) {
  const Box box = ChunkAwayFrom({committer});
  world.network().Cut(committer->host, SimLogStore::kHost);
  scenario.Write(writer, box);
  world.RunFor(20ms);
  writer.process.Kill();
  scenario.cluster.Kill(*committer, 10s);
  world.network().HealAll();
  TimeRead(box);
  world.RunFor(2s);
  const std::int64_t barriers = scenario.Total("barrier_reads");
  TimeRead(box);
  EXPECT_EQ(scenario.Total("barrier_reads"), barriers);
  EXPECT_EQ(Finish(), "");
}

TEST_F(Notaries, AWindowThatMovesTakesOnlyTheStepsThatItDrops) {
  const std::uint64_t array = scenario.array.id;
  Box box = ChunkOf(others[0]);
  Edit(edit::Publish{array, 0, 2});
  Edit(edit::Retain{array, 2});
  Edit(edit::Resize{array, {3, 10, 16}});
  Lag({others[0]});
  for (const std::int64_t step : {1, 0}) {
    box[0] = {step, step + 1};
    Fetch(box);
  }
  Edit(edit::Publish{array, 2});
  EXPECT_TRUE(IsThere());
  EXPECT_FALSE(IsThere());
  EXPECT_FALSE(AskDirectly(others[0], box, false).ok());
  box[0] = {1, 2};
  EXPECT_EQ(AskDirectly(others[0], box, false).message(), "");
}

TEST_F(Notaries, ASeriesFromASecondLayoutHasEveryOverwrite) {
  const ArrayId array{scenario.array.id};
  const std::vector<std::int64_t> chunks{2, 10, 16};
  const Box series = scenario.array.Slab(0, 2);
  const auto learn = [&]() -> Task<Status> {
    co_return (co_await RefreshArray(*reader->client, array)).status();
  };
  Fetch(series);  // These cells come from the array itself.
  ASSERT_EQ(world.Run(AddLayout(admin, array, chunks)).message(), "");
  for (Machine& lagging : scenario.cluster.machines) {
    if (&lagging == committer) continue;
    ASSERT_EQ(world.Run(AwaitLayout(admin, array, chunks)).message(), "");
    ASSERT_TRUE(scenario.Await(Scenario::Start(*reader, learn())).ok());
    EXPECT_TRUE(SuitsSecondLayout(*reader->handle.reader, series));
    const Box box = ChunkAwayFrom({&lagging});
    Fetch(series);
    Lag({&lagging});
    Write(box);
    const std::array reads{StartNext(), scenario.Read(*reader, series)};
    world.RunFor(50ms);
    scenario.Release();
    world.network().HealAll();
    for (const Future<Status>& read : reads) EXPECT_EQ(scenario.Await(read).message(), "");
  }
  EXPECT_EQ(Finish(), "");
}

TEST_F(Notaries, HeldCellsOfASnapshotNeedNone) {
  Witness& witness = scenario.testbed.witness;
  const TakenSnapshot snapshot = *world.Run(witness.Snapshot(admin, "kept"));
  scenario.testbed.lasting_snapshots.push_back(snapshot);
  const auto open = [&]() -> Task<Status> {
    UPWELL_CO_LET(handle, co_await witness.Open(*reader->client, scenario.array, snapshot));
    reader->handle = handle;
    co_return Status();
  };
  ASSERT_EQ(scenario.Await(Scenario::Start(*reader, open())).message(), "");
  Open(ReadAhead::Kind::kDeclared);
  world.datagrams().loss_chance = 1;
  Fetch(chunk);
  Write(chunk);
  EXPECT_TRUE(IsThere());
  Fetch(chunk);
  EXPECT_EQ(ReadAndFinish(), "");
}

TEST_F(Notaries, NoneOfAnEarlierLifeSpeaksAfterARecovery) {
  world.Run(scenario.testbed.Flush());
  Fetch(chunk);
  reader->process.Freeze();
  ASSERT_TRUE(world.Run(scenario.testbed.RecoverFromLossOfLog()));
  reader->process.Resume();
  EXPECT_FALSE(IsThere());
  EXPECT_EQ(scenario.Notaries().size(), 3);
}

// The user holds cells, and their owner hears no more of the log.
class NotariesOfAUser : public testing::Test, protected Court {
 protected:
  NotariesOfAUser() : Court(WithUsers(5), "ada") {
    Fetch(box_);
    EXPECT_TRUE(IsThere());
    Fetch(box_);
    Lag({others[0]});
    for (const bool as_guess : {true, false})
      EXPECT_EQ(AskDirectly(others[0], box_, as_guess).message(), "");
  }
  void ExpectNoCells() {
    EXPECT_FALSE(IsThere());
    for (const bool as_guess : {true, false})
      EXPECT_FALSE(AskDirectly(others[0], box_, as_guess).ok()) << as_guess;
  }

  const Box box_ = ChunkOf(others[0]);
};

TEST_F(NotariesOfAUser, ARevocationEndsGuessesToo) {
  ASSERT_TRUE(world.Run(RevokeUser(admin, "ada")).ok());
  ExpectNoCells();
}

TEST_F(NotariesOfAUser, SoDoesARenameOutOfTheUsersRights) {
  Edit(edit::Rename{"ocean", "private"});
  ExpectNoCells();
}

struct Mishap {
  const char* name;
  bool of_committer;
  void (*strike)(Court&, Machine&);
};

void Crash(Court& court, Machine& node) { court.scenario.cluster.Kill(node, 1h); }
void LosePower(Court& court, Machine& node) { court.scenario.cluster.PowerOff(node, 1h); }
void StopInOrder(Court& /*court*/, Machine& node) { node.stop.Set(true); }
void LoseEtcdsLeader(Court& court, Machine& /*node*/) {
  SimLogStore& log = court.scenario.cluster.log;
  log.conditions.away = true;
  court.world.After(1500ms, [&log] { log.conditions.away = false; });
}

class UntouchedCells : public testing::TestWithParam<Mishap> {};
INSTANTIATE_TEST_SUITE_P(Notaries, UntouchedCells,
                         testing::Values(Mishap{"NotaryCrashes", false, Crash},
                                         Mishap{"NotaryLosesPower", false, LosePower},
                                         Mishap{"NotaryStops", false, StopInOrder},
                                         Mishap{"CommitterCrashes", true, Crash},
                                         Mishap{"CommitterLosesPower", true, LosePower},
                                         Mishap{"CommitterStops", true, StopInOrder},
                                         Mishap{"EtcdElects", false, LoseEtcdsLeader}),
                         [](const auto& test) { return test.param.name; });

TEST_P(UntouchedCells, AreReadWithinTenMilliseconds) {
  for (const int nodes : {3, 5}) {
    for (std::uint64_t seed = 1; seed <= 3; ++seed) {
      Court court(Scenario::Nodes(nodes), "", seed);
      Machine& victim = GetParam().of_committer ? *court.committer : *court.others[0];
      const Box box = court.ChunkAwayFrom({&victim});
      court.LongestRead(box, 50ms);
      GetParam().strike(court, victim);
      EXPECT_LT(court.LongestRead(box, 4s), 10ms) << nodes << " nodes, seed " << seed;
      EXPECT_EQ(court.Finish(), "");
    }
  }
}

TEST(TwoNotaries, OneIsEnoughForANoteButNotForARead) {
  Stage stage(Scenario::Nodes(2));
  Scenario& scenario = stage.scenario;
  const Machine& committer = scenario.Committer();
  Process& other = *scenario.cluster.machines[1 - committer.index].process;
  stage.Fetch(stage.chunk);
  EXPECT_TRUE(stage.IsThere());
  stage.Fetch(stage.chunk);
  other.Freeze();
  stage.reader->process.Freeze();
  stage.Edit(edit::Drop{scenario.array.id, 0, 1});
  for (Process* paused : {&other, &stage.reader->process}) {
    stage.world.network().Cut(committer.host, paused->host());
    stage.world.network().Cut(SimLogStore::kHost, paused->host());
    paused->Resume();
  }
  scenario.Hold(IsNote);
  EXPECT_FALSE(stage.IsThere());
}

TEST(NotariesInAnUpgrade, SitOnlyOnceTheLastNodeKnowsThem) {
  NodeOptions options = Scenario::Nodes(4);
  options.release = {.level = Level::kRelease04};
  Stage stage(options);
  Scenario& scenario = stage.scenario;
  scenario.KeepReading(scenario.AddUser("steady"), scenario.whole_step, 20ms);
  scenario.cluster.node_options().release = {};
  for (Machine& machine : scenario.cluster.machines) {
    EXPECT_THAT(scenario.Notaries(), IsEmpty());
    EXPECT_EQ(scenario.Total("notary_reads"), 0);
    stage.Open(ReadAhead::Kind::kDeclared);
    stage.Fetch(scenario.whole_step);
    EXPECT_FALSE(stage.IsThere());
    stage.reader->process.Freeze();
    stage.Write(stage.chunk);  // Nobody notes it.
    machine.stop.Set(true);
    scenario.AwaitWhole();
    stage.world.RunFor(5s);
    stage.reader->process.Resume();
    EXPECT_EQ(scenario.Await(stage.StartNext()).message(), "");
  }
  EXPECT_EQ(scenario.Notaries().size(), 3);
  stage.Open(ReadAhead::Kind::kDeclared);
  stage.Fetch(scenario.whole_step);
  EXPECT_TRUE(stage.IsThere());
  EXPECT_EQ(stage.Finish(), "");
}

}  // namespace
}  // namespace upwell::sim
