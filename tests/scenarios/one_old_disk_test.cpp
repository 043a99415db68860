// One machine goes back by a snapshot that passes for its original disk, and takes the log along.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

// How many machines there are, and how many of them are down during the write.
class OneOldDisk : public testing::TestWithParam<std::pair<int, int>> {
 protected:
  OneOldDisk() {
    scenario_.world.RunFor(5s);  // For a first pulse.
    for (Machine& machine : cluster_.machines) {
      if (&machine != &old_) others_.push_back(&machine);
    }
  }

  void Stop(Machine& machine) {
    machine.dead = true;
    cluster_.Kill(machine, 1ms);
  }

  // The last of the others stays away.
  void ExpectWaitAfterGoingBack(const SimLogStore::Contents& log, const FileImage& bookmark) {
    for (Machine& machine : cluster_.machines) Stop(machine);
    scenario_.world.RunFor(3s);
    old_.disk.file("log-bookmark") = bookmark;
    cluster_.log.Restore(log);
    const std::uint64_t end = cluster_.log.last_batch();
    for (Machine& machine : cluster_.machines) {
      machine.disk.conditions = {};
      machine.dead = &machine == others_.back();
    }
    cluster_.StartAll();
    for (const bool away : {true, false}) {
      cluster_.archive.conditions.away = away;
      scenario_.world.RunFor(20s);
      EXPECT_EQ(cluster_.log.last_batch(), end);
    }
  }

  Scenario scenario_{Scenario::Nodes(GetParam().first)};
  Cluster& cluster_ = scenario_.cluster;
  User& user_ = scenario_.AddUser("user");
  Machine& old_ = scenario_.Committer();
  std::vector<Machine*> others_;
};

TEST_P(OneOldDisk, AndOneAbsentMachineHideNoWrite) {
  for (int down = 0; down < GetParam().second; ++down) {
    Stop(*others_[down]);
    scenario_.world.RunFor(3s);
  }
  scenario_.AwaitRecord([](const pb::Record& record) { return record.pulse().position() != 0; });
  scenario_.world.RunFor(150ms);
  const SimLogStore::Contents log = cluster_.log.Copy();
  const FileImage bookmark = old_.disk.file("log-bookmark");
  ASSERT_TRUE(scenario_.Await(scenario_.Write(user_, scenario_.one_chunk)).ok());
  ExpectWaitAfterGoingBack(log, bookmark);
}

INSTANTIATE_TEST_SUITE_P(Of, OneOldDisk,
                         testing::Values(std::pair(2, 0), std::pair(3, 0), std::pair(3, 1),
                                         std::pair(4, 2), std::pair(5, 3)));

TEST(SpareBookmark, AWriteThatNeitherAThirdMachineNorTheArchiveHasSeenIsNotAcknowledged) {
  Scenario scenario(Scenario::Nodes(3));
  User& user = scenario.AddUser("user");
  scenario.world.RunFor(5s);
  scenario.cluster.archive.conditions.away = true;
  Machine& third = scenario.cluster.machines.back();
  third.dead = true;
  scenario.cluster.Kill(third, 1ms);
  const Status written = scenario.Await(scenario.Write(user, scenario.one_chunk));
  EXPECT_EQ(written.code(), Code::kOutcomeUnknown);
  EXPECT_THAT(written.message(), testing::HasSubstr("too few machines"));
  third.dead = false;
  scenario.cluster.StartAll();
  EXPECT_EQ(scenario.Await(scenario.Write(user, scenario.one_chunk)).message(), "");
}

}  // namespace
}  // namespace upwell::sim
