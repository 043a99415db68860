// With three copies, any two machines may fail together, and `status` says when that holds.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/write/write.h"
#include "scenarios/court.h"
#include "wire/peer_methods.h"

namespace upwell::sim {
namespace {

using testing::HasSubstr;

enum class Fate : std::uint8_t { kKilled, kPaused, kCutOff, kWiped };

// Nothing is archived before `Finish`, so a write has only the copies on the nodes.
class CopiesStory : public Scenario {
 public:
  CopiesStory(int nodes, int copies, Level level = kNewestLevel,
              int spares = NodeLimits().spare_notaries)
      : Scenario([&] {
          NodeOptions options = Nodes(nodes);
          options.copies = copies;
          options.shards = 20;
          options.checkpoint_interval = 1h;
          options.release.level = level;
          return WithSpareNotaries(options, spares);
        }()) {
    world.RunFor(3s);
    EXPECT_TRUE(Await(Write(user, array.Slab(0, 2))).ok());
  }

  // For good.
  void Strike(Machine& machine, Fate fate) {
    if (fate == Fate::kPaused) return machine.process->Pause();
    if (fate == Fate::kCutOff) {
      std::set<std::string> hosts{SimLogStore::kHost, SimArchive::kHost};
      for (const Process* process : world.processes()) hosts.insert(process->host());
      hosts.erase(machine.host);
      for (const std::string& host : hosts) {
        world.network().Cut(machine.host, host);
        world.network().Cut(host, machine.host);
      }
      return;
    }
    machine.dead = fate == Fate::kKilled;
    cluster.PowerOff(machine, 1s);
    if (fate == Fate::kWiped) machine.disk.Restore({});
  }

  void ExpectNoCallFails() {
    const auto edit = [](Client& client, Edit one) -> Task<Status> {
      const Transaction change{.edits = {std::move(one)}};
      co_return (co_await Commit(client, change)).status();
    };
    const Duration began = world.now();
    ArraySpec other = array.spec;
    other.name = "other";
    for (const Future<Status>& call : {Read(user, array.Slab(0, 2)), Write(user, whole_step),
                                       Start(user, edit(*user.client, edit::CreateArray{other}))})
      EXPECT_EQ(Await(call).message(), "");
    for (const Future<Status>& call :
         {Start(user, testbed.witness.Drop(*user.client, array, 1)),
          Start(user, edit(*user.client, edit::Remove{"other"})), Read(user, whole_step)})
      EXPECT_EQ(Await(call).message(), "");
    EXPECT_LT(Seconds(world.now() - began), 3);
  }

  ClusterStatus Look() { return *world.Run(GetStatus(testbed.client)); }

  std::string Mend() {
    for (Machine& machine : cluster.machines) {
      machine.dead = false;
      machine.process->Resume();
    }
    return Finish();
  }

  User& user = AddUser("user");
};

class TwoOfFive : public testing::TestWithParam<Fate> {};

TEST_P(TwoOfFive, LoseNoWriteAndFailNoCall) {
  for (int first = 0; first < 5; ++first) {
    for (int second = 0; second < first; ++second) {
      SCOPED_TRACE(fmt::format("machines {} and {}", first, second));
      CopiesStory story(5, 3);
      EXPECT_EQ(story.Look().spare_failures, 2);
      for (const int victim : {first, second})
        story.Strike(story.cluster.machines[victim], GetParam());
      story.ExpectNoCallFails();
      story.world.RunFor(10s);
      EXPECT_EQ(story.Look().spare_failures, GetParam() == Fate::kWiped ? 2 : 1);
      ASSERT_EQ(story.Mend(), "");
    }
  }
}

INSTANTIATE_TEST_SUITE_P(ThreeCopies, TwoOfFive,
                         testing::Values(Fate::kKilled, Fate::kPaused, Fate::kCutOff,
                                         Fate::kWiped));

TEST(ThreeCopies, OutlastARackAndOneMoreMachine) {
  for (std::size_t round = 0; round < 8; ++round) {
    SCOPED_TRACE(round);
    CopiesStory story(10, 3);
    for (Machine& machine : story.cluster.machines) {
      machine.rack = std::to_string(machine.index / 2);
      story.cluster.Kill(machine, 0s);
      story.AwaitWhole();
    }
    story.world.RunFor(5s);
    ASSERT_TRUE(story.Await(story.Write(story.user, story.array.Slab(0, 2))).ok());
    const std::size_t rack = (story.Committer().index / 2 + round % 2) % 5;
    for (const std::size_t offset : {std::size_t{0}, std::size_t{1}, 2 + round})
      story.Strike(story.cluster.machines[(2 * rack + offset) % 10], static_cast<Fate>(round / 2));
    story.ExpectNoCallFails();
    ASSERT_EQ(story.Mend(), "");
  }
}

class ThreeCopiesAndPanel : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(, ThreeCopiesAndPanel, EachPanel());

TEST_P(ThreeCopiesAndPanel, CountOnlyOnceEarlierWritesHaveThemToo) {
  CopiesStory story(6 + GetParam(), 2, kNewestLevel, GetParam());
  EXPECT_EQ(story.Look().spare_failures, 1);
  const std::vector<Machine*> keepers = story.Keepers();
  story.Hold([](const Message& message) { return message.Calls<FetchPiecesMethod>(); });
  pb::AdminRequest request;
  request.set_copies(3);
  EXPECT_FALSE(story.world.Run(Administer(story.testbed.client, request))->done);
  EXPECT_EQ(story.Notaries().size(), 5 + GetParam());
  EXPECT_EQ(story.Look().copies, 3);
  EXPECT_EQ(story.Look().spare_failures, 1);
  story.Release();
  ASSERT_TRUE(story.world.Run(story.testbed.SetCopies(3)).ok());
  EXPECT_EQ(story.Look().spare_failures, 2);
  for (Machine* keeper : keepers) story.Strike(*keeper, Fate::kWiped);
  story.ExpectNoCallFails();
  EXPECT_EQ(story.Mend(), "");
}

TEST_P(ThreeCopiesAndPanel, BecomeTwoAgain) {
  CopiesStory story(5 + GetParam(), 3, kNewestLevel, GetParam());
  EXPECT_EQ(story.Keepers().size(), 3);
  ASSERT_TRUE(story.world.Run(story.testbed.SetCopies(2)).ok());
  story.world.RunFor(1s);
  EXPECT_EQ(story.Keepers().size(), 2);
  EXPECT_EQ(story.Notaries().size(), 3 + GetParam());
  EXPECT_EQ(story.Look().spare_failures, 1);
  story.Strike(*story.Keepers().front(), Fate::kWiped);
  story.ExpectNoCallFails();
  EXPECT_EQ(story.Mend(), "");
}

TEST(ThreeCopies, NeedThreeMachinesOfThisRelease) {
  const auto refusal = [](CopiesStory&& story, int copies) {
    const Status status = story.world.Run(story.testbed.SetCopies(copies));
    EXPECT_EQ(story.Look().copies, 2);
    return status.message();
  };
  EXPECT_THAT(refusal({2, 2}, 3), HasSubstr("three machines"));
  EXPECT_THAT(refusal({5, 2, Level::kRelease04}, 3), HasSubstr("upgrade"));
  for (const int copies : {-1, 0, 1, 4}) EXPECT_THAT(refusal({5, 2}, copies), HasSubstr("2 or 3"));
}

TEST(ThreeCopies, OnThreeMachinesOutlastOneFailureAndNoDrain) {
  CopiesStory story(3, 3);
  EXPECT_EQ(story.Look().spare_failures, 1);
  EXPECT_EQ(story.Look().shortage, Shortage::kMachines);
  pb::AdminRequest drain;
  drain.set_drain(2);
  EXPECT_THAT(story.world.Run(Administer(story.testbed.client, drain)).status().message(),
              HasSubstr("--copies 2"));
  story.Strike(story.Committer(), Fate::kKilled);
  story.ExpectNoCallFails();
  EXPECT_EQ(story.Look().spare_failures, 0);
  EXPECT_EQ(story.Look().shards_short_of_copies, 20);
  EXPECT_EQ(story.Mend(), "");
}

TEST(ThreeCopies, AreKeptByARecovery) {
  CopiesStory story(5, 2);
  ASSERT_TRUE(story.world.Run(story.testbed.SetCopies(3)).ok());
  story.world.Run(story.testbed.Flush());
  ASSERT_TRUE(story.world.Run(story.testbed.RecoverFromLossOfLog()));
  EXPECT_EQ(story.Keepers().size(), 3);
}

TEST(ThreeCopies, ServeAgainAfterAPowerCutFromWhichTwoMachinesDoNotReturn) {
  CopiesStory story(5, 3);
  for (Machine& machine : story.cluster.machines) {
    machine.dead = machine.index < 2;
    story.cluster.PowerOff(machine, 1s);
  }
  story.world.RunFor(15s);
  story.ExpectNoCallFails();
  EXPECT_EQ(story.Mend(), "");
}

// Two machines sync at once, and are the two that do not return.
TEST(ThreeCopies, AnOldLogIsNoticedWithoutTwoMachines) {
  CopiesStory story(5, 3);
  story.cluster.archive.conditions.away = true;  // So that it tells nothing.
  const std::size_t committer = story.Committer().index;
  const auto is_quick = [&](const Machine& machine) {
    return (machine.index + 5 - committer) % 5 < 2;
  };
  for (Machine& machine : story.cluster.machines) {
    if (!is_quick(machine)) machine.disk.conditions.latency = {800ms, 800ms};
  }
  const SimLogStore::Contents old = story.cluster.log.Copy();
  const Transaction edit{
      .edits = {edit::SetAttributes{.array = story.array.id, .set = {{"title", "1"}}}}};
  ASSERT_TRUE(story.world.Run(Commit(story.testbed.client, edit)).ok());
  for (Machine& machine : story.cluster.machines) {
    machine.dead = is_quick(machine);
    story.cluster.Kill(machine, 1ms);
    machine.disk.LoseUnsynced();
    machine.disk.conditions = {};
  }
  story.cluster.log.Restore(old);
  EXPECT_EQ(story.Await(story.Read(story.user, story.whole_step)).code(), Code::kUnavailable);
  EXPECT_TRUE(std::ranges::any_of(story.cluster.machines, [](const Machine& machine) {
    return machine.last_exit.code() == Code::kDataLoss;
  }));
}

}  // namespace
}  // namespace upwell::sim
