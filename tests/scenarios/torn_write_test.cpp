// A write of 40 chunks on 9 owners meets a crash, a handoff or both, at each of its stages. So do
// a write of one chunk, and reads of both sizes.
#include <gtest/gtest.h>

#include <set>

#include "scenarios/scenario.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

constexpr int kOwners = 9;
constexpr Duration kTimeToSpread = 20ms;
constexpr Duration kDowntime = 3s;
constexpr DurationRange kSlow{200ms, 200ms};

// The operation under test comes from the host "user". `owner` owns its first chunk.
struct Play : Scenario {
  explicit Play(bool wide, std::uint64_t seed = 1)
      : Scenario(Nodes(kOwners), seed),
        box(wide ? whole_step : one_chunk),
        user(AddUser("user")),
        owner(*Keepers()[0]),
        second(*Keepers()[1]),
        committer(Committer()) {}

  void StopAt(std::function<bool(const Message&)> matches) {
    Hold(std::move(matches));
    AwaitHeld();
    world.RunFor(kTimeToSpread);
  }

  Box box;
  User& user;
  Machine& owner;
  Machine& second;
  Machine& committer;
};

struct Step {
  const char* name;
  void (*run)(Play&);
};

bool IsChange(const pb::Record& record) { return record.has_change(); }

constexpr std::array kWriteStages{
    Step{"NothingStaged",
         [](Play& play) { play.StopAt([](const Message& m) { return m.Calls<StageMethod>(); }); }},
    Step{"StagedOnlyOnTheOwner",
         [](Play& play) {
           play.StopAt(
               [&](const Message& m) { return m.Calls<StageMethod>() && m.to != play.owner.host; });
         }},
    Step{"StagedOnAllButTheOwner",
         [](Play& play) {
           play.StopAt(
               [&](const Message& m) { return m.Calls<StageMethod>() && m.to == play.owner.host; });
         }},
    Step{"WrittenButNotSynced",
         [](Play& play) {
           for (Machine& machine : play.cluster.machines) machine.disk.conditions.latency = kSlow;
           play.world.RunFor(kSlow.most + kTimeToSpread);
           for (Machine& machine : play.cluster.machines) machine.disk.conditions = {};
         }},
    Step{"SyncedButNotAcknowledged",
         [](Play& play) { play.StopAt([](const Message& m) { return m.to == "user"; }); }},
    Step{"CommitOnItsWay",
         [](Play& play) { play.StopAt([](const Message& m) { return m.Calls<CommitMethod>(); }); }},
    Step{"AppendOnItsWay",
         [](Play& play) {
           play.StopAt([](const Message& m) { return m.Calls<CommitMethod>(); });
           play.cluster.log.conditions.latency = kSlow;
           play.Release();
           play.world.RunFor(kTimeToSpread);
           play.cluster.log.conditions = {};
         }},
    Step{"LoggedButNotApplied", [](Play& play) { play.AwaitRecord(IsChange); }},
    Step{"AppliedButNotAnswered",
         [](Play& play) {
           play.AwaitRecord(IsChange);
           play.StopAt([](const Message& m) { return m.to == "user"; });
         }},
    Step{"Acknowledged", [](Play& play) { play.world.RunFor(kTimeToSpread); }},
    Step{"BeingArchived",
         [](Play& play) {
           play.AwaitRecord([](const pb::Record& record) { return record.has_archived(); });
         }},
};

constexpr std::array kReadStages{
    Step{"RequestOnItsWay",
         [](Play& play) {
           play.StopAt([&](const Message& m) {
             return m.Calls<ReadMethod>() && m.from == "user" && m.to == play.owner.host;
           });
         }},
    Step{"AnswerOnItsWay",
         [](Play& play) {
           play.StopAt(
               [&](const Message& m) { return m.from == play.owner.host && m.to == "user"; });
         }},
};

void BeginHandoff(Play& play) { play.world.runtime().Spawn(play.testbed.Drain(play.owner)); }

void HandOver(Play& play) {
  BeginHandoff(play);
  ASSERT_TRUE(play.world.RunUntil([&] { return play.owner.drained; }, 60s));
}

template <pb::Role kRole>
void HandOverUntil(Play& play) {
  BeginHandoff(play);
  play.AwaitRecord([](const pb::Record& record) { return record.move().role() == kRole; });
}

constexpr std::array kMishaps{
    Step{"OwnerCrash", [](Play& play) { play.cluster.PowerOff(play.owner, kDowntime); }},
    Step{"OwnerDiskLoss",
         [](Play& play) {
           play.cluster.PowerOff(play.owner, kDowntime);
           play.owner.disk.Restore({});
         }},
    Step{"CommitterCrash", [](Play& play) { play.cluster.PowerOff(play.committer, kDowntime); }},
    Step{"CrashOfAllNodes",
         [](Play& play) {
           for (Machine& machine : play.cluster.machines) play.cluster.PowerOff(machine, kDowntime);
         }},
    Step{"ClientCrash", [](Play& play) { play.user.process.PowerOff(); }},
    Step{"Handoff", HandOver},
    Step{"OwnerCrashWhileTheHeirJoins",
         [](Play& play) {
           HandOverUntil<pb::ROLE_JOINING>(play);
           play.cluster.PowerOff(play.owner, kDowntime);
         }},
    Step{"SecondCrashWhileTheOwnerLeaves",
         [](Play& play) {
           HandOverUntil<pb::ROLE_LEAVING>(play);
           play.cluster.PowerOff(play.second, kDowntime);
         }},
};

struct Case {
  bool wide;
  Step stage;
  Step mishap;
};

void PrintTo(const Case& each, std::ostream* out) {
  *out << (each.wide ? "FortyChunks_" : "OneChunk_") << each.stage.name << "_" << each.mishap.name;
}

std::vector<Case> Cases(std::span<const Step> stages) {
  std::vector<Case> cases;
  for (const bool wide : {true, false}) {
    for (const Step& stage : stages) {
      for (const Step& mishap : kMishaps) cases.push_back({wide, stage, mishap});
    }
  }
  return cases;
}

// Unless its own process died, the operation must succeed: the mishap may only cost time.
void Conclude(Play& play, const Future<Status>& outcome) {
  play.Release();
  if (play.user.process.alive()) {
    const Status status = play.Await(outcome);
    EXPECT_TRUE(status.ok()) << status.message();
  }
  play.world.RunFor(kDowntime);
  EXPECT_EQ(play.Finish(), "");
}

TEST(TheStep, HasFortyChunksOnNineOwners) {
  Scenario scenario(Scenario::Nodes(kOwners));
  std::set<Machine*> owners;
  for (int chunk = 0; chunk < 40; ++chunk) owners.insert(scenario.Keepers(chunk / 8, chunk % 8)[0]);
  EXPECT_EQ(owners.size(), kOwners);
}

class TornWrite : public testing::TestWithParam<Case> {};

TEST_P(TornWrite, IsSeenWholeOrNotAtAll) {
  Play play(GetParam().wide);
  play.KeepReading(play.AddUser("sweeper"), play.whole_step, 150ms);
  play.KeepReading(play.AddUser("prober"), play.one_chunk, 50ms);
  const Future<Status> write = play.Write(play.user, play.box);
  GetParam().stage.run(play);
  GetParam().mishap.run(play);
  Conclude(play, write);
}

// For some seeds it stages on new members first, and then finds its piece on a disk that had it.
TEST(APieceFromBeforeAPowerCut, DoesNotMakeItsWriteTooOld) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    SCOPED_TRACE(seed);
    Play play(/*wide=*/false, seed);
    const Future<Status> write = play.Write(play.user, play.box);
    std::ranges::find(kWriteStages, std::string_view("WrittenButNotSynced"), &Step::name)
        ->run(play);
    std::ranges::find(kMishaps, std::string_view("CrashOfAllNodes"), &Step::name)->run(play);
    Conclude(play, write);
  }
}

class TornRead : public testing::TestWithParam<Case> {};

TEST_P(TornRead, SeesAWriteThatOvertakesItWholeOrNotAtAll) {
  Play play(GetParam().wide);
  User& writer = play.AddUser("writer");
  const Future<Status> read = play.Read(play.user, play.box);
  GetParam().stage.run(play);
  EXPECT_TRUE(play.Await(play.Write(writer, play.whole_step)).ok());
  GetParam().mishap.run(play);
  Conclude(play, read);
}

INSTANTIATE_TEST_SUITE_P(AtEachStage, TornWrite, testing::ValuesIn(Cases(kWriteStages)),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(AtEachStage, TornRead, testing::ValuesIn(Cases(kReadStages)),
                         testing::PrintToStringParamName());

}  // namespace
}  // namespace upwell::sim
