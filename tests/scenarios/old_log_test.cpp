// All of etcd is put back to an earlier copy, under nodes that have read further.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

using testing::HasSubstr;

class OldLog : public testing::Test {
 protected:
  explicit OldLog(int nodes = 3) : scenario_(Scenario::Nodes(nodes)) {
    for (const Machine& machine : cluster_.machines) old_disks_.push_back(machine.disk.Copy());
    EXPECT_TRUE(scenario_.Await(scenario_.Write(user_, scenario_.whole_step)).ok());
    scenario_.world.RunFor(200ms);
  }

  void PowerOffAll(Duration downtime) {
    for (Machine& machine : cluster_.machines) cluster_.PowerOff(machine, downtime);
  }

  void ExpectAllStop(const std::string& evidence) {
    EXPECT_EQ(scenario_.Await(scenario_.Read(user_, scenario_.whole_step)).code(),
              Code::kUnavailable);
    for (const Machine& machine : cluster_.machines) {
      EXPECT_THAT(machine.last_exit.message(), HasSubstr("has gone backwards"));
      EXPECT_THAT(machine.last_exit.message(), HasSubstr(evidence));
    }
  }

  // Runs `commit` twice. At the instant of the second answer all nodes die, and etcd forgets it.
  // Gives the committer's machine.
  Machine& ForgetLastCommit(const std::function<Future<Status>()>& commit, bool power_cut) {
    cluster_.archive.conditions.away = true;  // So that it tells nothing.
    Machine& committer = scenario_.Committer();
    for (Machine& machine : cluster_.machines) machine.disk.conditions.latency = {20ms, 20ms};
    EXPECT_TRUE(scenario_.Await(commit()).ok());
    const SimLogStore::Contents all_but_one = cluster_.log.Copy();
    EXPECT_TRUE(scenario_.Await(commit()).ok());
    for (Machine& machine : cluster_.machines) {
      cluster_.Kill(machine, 1ms);
      if (power_cut) machine.disk.LoseUnsynced();
      machine.disk.conditions = {};
    }
    cluster_.log.Restore(all_but_one);
    scenario_.world.RunFor(5s);
    return committer;
  }

  Future<Status> Edit() {
    const auto commit = [](Client& client, std::uint64_t array) -> Task<Status> {
      const Transaction edit{
          .edits = {edit::SetAttributes{.array = array, .set = {{"title", "1"}}}}};
      co_return (co_await Commit(client, edit)).status();
    };
    return Scenario::Start(user_, commit(*user_.client, scenario_.array.id));
  }

  Machine& StopOneForMaintenance() {
    Machine& machine = cluster_.machines[&scenario_.Committer() == &cluster_.machines[0] ? 1 : 0];
    machine.dead = true;
    machine.stop.Set(true);
    scenario_.world.RunFor(30s);
    return machine;
  }

  // Gives how many nodes then refuse the log.
  std::int64_t StopsAfterPowerCutWith(const SimLogStore::Contents& log) {
    for (Machine& machine : cluster_.machines) {
      cluster_.Kill(machine, 1ms);
      machine.disk.LoseUnsynced();
      machine.disk.conditions = {};
    }
    cluster_.log.Restore(log);
    scenario_.world.RunFor(5s);
    return std::ranges::count_if(cluster_.machines, [](const Machine& machine) {
      return machine.last_exit.message().find("has gone backwards") != std::string::npos;
    });
  }

  // The others, with disks as old as the log, are told to go on for that long. Then the first node
  // returns.
  std::string ExitAfterLogGrewFor(Duration time) {
    PowerOffAll(1ms);
    Machine& first = cluster_.machines.front();
    first.dead = true;
    cluster_.log.Restore(old_log_);
    for (std::size_t i = 1; i < old_disks_.size(); ++i) {
      cluster_.machines[i].disk.Restore(old_disks_[i]);
    }
    cluster_.node_options().trust_log_through = cluster_.log.last_batch();
    scenario_.world.RunFor(time);
    first.dead = false;
    cluster_.StartAll();
    scenario_.world.RunFor(5s);
    return first.last_exit.message();
  }

  Scenario scenario_;
  Cluster& cluster_ = scenario_.cluster;
  User& user_ = scenario_.AddUser("user");
  const SimLogStore::Contents old_log_ = cluster_.log.Copy();
  std::vector<SimDisk::Contents> old_disks_;
};

// One may fail while the archive is away, and commits are still acknowledged.
class OldLogOfFour : public OldLog {
 protected:
  OldLogOfFour() : OldLog(4) {}
};

TEST_F(OldLog, StopsTheNodesUntilTheNewerLogIsBack) {
  PowerOffAll(1ms);
  const SimLogStore::Contents newest = cluster_.log.Copy();
  cluster_.log.Restore(old_log_);
  ExpectAllStop("it ends at batch");
  cluster_.log.Restore(newest);
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_F(OldLog, IsNoticedThoughItLacksOnlyTheWriteJustBeforeAllNodesDied) {
  cluster_.archive.conditions.away = true;  // So that it tells nothing.
  ASSERT_TRUE(scenario_.Await(scenario_.Write(user_, scenario_.one_chunk)).ok());
  const SimLogStore::Contents all_but_one = cluster_.log.Copy();
  ASSERT_TRUE(scenario_.Await(scenario_.Write(user_, scenario_.one_chunk)).ok());
  scenario_.world.RunFor(5ms);
  for (Machine& machine : cluster_.machines) cluster_.Kill(machine, 1ms);
  cluster_.log.Restore(all_but_one);
  ExpectAllStop("it ends at batch");
}

TEST_F(OldLog, IsNoticedThoughAllNodesDiedAsTheWriteWasAcknowledged) {
  const auto write = [this] { return scenario_.Write(user_, scenario_.one_chunk); };
  EXPECT_THAT(ForgetLastCommit(write, /*power_cut=*/false).last_exit.message(),
              HasSubstr("has gone backwards"));
}

TEST_F(OldLog, IsNoticedThoughThePowerFailedAsTheWriteWasAcknowledged) {
  const auto write = [this] { return scenario_.Write(user_, scenario_.one_chunk); };
  EXPECT_THAT(ForgetLastCommit(write, /*power_cut=*/true).last_exit.message(),
              HasSubstr("has gone backwards"));
}

TEST_F(OldLog, IsNoticedThoughThePowerFailedAsAnEditWasAcknowledged) {
  const auto start = [this] { return Edit(); };
  EXPECT_THAT(ForgetLastCommit(start, /*power_cut=*/true).last_exit.message(),
              HasSubstr("has gone backwards"));
}

TEST_F(OldLog, AWriteThatNoBookmarkKeptThroughAPowerCutIsReportedByBothOfItsNodes) {
  cluster_.archive.conditions.away = true;
  const SimLogStore::Contents before = cluster_.log.Copy();
  std::vector<FileImage> bookmarks;
  for (Machine& machine : cluster_.machines) bookmarks.push_back(machine.disk.file("log-bookmark"));
  ASSERT_TRUE(scenario_.Await(scenario_.Write(user_, scenario_.one_chunk)).ok());
  PowerOffAll(1ms);
  for (Machine& machine : cluster_.machines) {
    machine.disk.file("log-bookmark") = bookmarks[machine.index];
  }
  cluster_.log.Restore(before);
  cluster_.archive.conditions.away = false;
  scenario_.world.RunFor(2 * NodeOptions().write_window);
  scenario_.AwaitWhole();
  EXPECT_EQ(scenario_.testbed.node_counters["unfinished_chunks"], 2);
}

TEST_F(OldLog, APowerCutAloneReportsNoAcknowledgedWrite) {
  ASSERT_TRUE(scenario_.Await(scenario_.Write(user_, scenario_.one_chunk)).ok());
  PowerOffAll(1ms);
  scenario_.world.RunFor(2 * NodeOptions().write_window);
  scenario_.AwaitWhole();
  EXPECT_EQ(scenario_.testbed.node_counters["unfinished_chunks"], 0);
}

TEST_F(OldLog, APlannedRestartReportsNoWriteThatWasLeftUnfinished) {
  scenario_.Hold([](const Message& m) { return m.Calls<CommitMethod>(); });
  scenario_.Write(user_, scenario_.whole_step);
  scenario_.AwaitHeld();
  user_.process.Kill();
  for (Machine& machine : cluster_.machines) {
    machine.stop.Set(true);
    scenario_.AwaitWhole();
  }
  scenario_.world.RunFor(2 * NodeOptions().write_window);
  scenario_.AwaitWhole();
  EXPECT_EQ(scenario_.testbed.node_counters["unfinished_chunks"], 0);
}

TEST_F(OldLog, IsNoticedThoughEveryDiskWasSlow) {
  cluster_.archive.conditions.away = true;
  const SimLogStore::Contents before = cluster_.log.Copy();
  for (Machine& machine : cluster_.machines) machine.disk.conditions.latency = {400ms, 400ms};
  ASSERT_TRUE(scenario_.Await(scenario_.Write(user_, scenario_.one_chunk)).ok());
  EXPECT_GT(StopsAfterPowerCutWith(before), 0);
}

TEST_F(OldLogOfFour, IsNoticedThoughTheCommittersDiskWasFailing) {
  cluster_.archive.conditions.away = true;
  const SimLogStore::Contents before = cluster_.log.Copy();
  for (Machine& machine : cluster_.machines) machine.disk.conditions.latency = {20ms, 20ms};
  scenario_.Committer().disk.conditions.write_error_chance = 1;
  ASSERT_TRUE(scenario_.Await(Edit()).ok());
  EXPECT_GT(StopsAfterPowerCutWith(before), 0);
}

TEST_F(OldLog, IsNotServedThoughThePowerCutKilledTheCommitter) {
  cluster_.archive.conditions.away = true;
  const SimLogStore::Contents before = cluster_.log.Copy();
  Machine& committer = scenario_.Committer();
  for (Machine& machine : cluster_.machines) {
    if (&machine != &committer) machine.disk.conditions.latency = {400ms, 400ms};
  }
  ASSERT_TRUE(scenario_.Await(Edit()).ok());
  committer.dead = true;
  EXPECT_GT(StopsAfterPowerCutWith(before), 0);
  EXPECT_EQ(scenario_.Await(scenario_.Read(user_, scenario_.whole_step)).code(),
            Code::kUnavailable);
}

TEST_F(OldLog, IsNotServedByTheOneNodeWhoseDiskWentBackWithIt) {
  cluster_.archive.conditions.away = true;
  PowerOffAll(1ms);
  cluster_.log.Restore(old_log_);
  cluster_.machines[0].disk.Restore(old_disks_[0]);
  const std::uint64_t end = cluster_.log.last_batch();
  scenario_.world.RunFor(30s);
  EXPECT_EQ(cluster_.log.last_batch(), end);
}

TEST_F(OldLog, APowerCutThatTakesOneNodeAndTheArchiveStopsWritesUntilEitherIsBack) {
  scenario_.world.RunFor(5s);  // For a first pulse.
  for (const bool archive_returns : {false, true}) {
    cluster_.archive.conditions.away = true;
    Machine& taken = scenario_.Committer();
    taken.dead = true;
    PowerOffAll(1ms);
    EXPECT_EQ(scenario_.Await(scenario_.Read(user_, scenario_.whole_step)).code(),
              Code::kUnavailable);
    (archive_returns ? cluster_.archive.conditions.away : taken.dead) = false;
    cluster_.StartAll();
    EXPECT_TRUE(scenario_.Await(scenario_.Write(user_, scenario_.whole_step)).ok());
  }
}

TEST_F(OldLogOfFour, IsNotTakenOverByANodeThatWasAway) {
  cluster_.archive.conditions.away = true;
  Machine& away = StopOneForMaintenance();
  const SimLogStore::Contents before = cluster_.log.Copy();
  ASSERT_TRUE(scenario_.Await(scenario_.Write(user_, scenario_.whole_step)).ok());
  scenario_.world.RunFor(200ms);
  const SimLogStore::Contents newest = cluster_.log.Copy();
  EXPECT_EQ(StopsAfterPowerCutWith(before), 3);
  const std::uint64_t end = cluster_.log.last_batch();
  away.dead = false;
  cluster_.StartAll();
  scenario_.world.RunFor(60s);
  EXPECT_EQ(cluster_.log.last_batch(), end);

  PowerOffAll(1ms);
  cluster_.log.Restore(newest);
  cluster_.archive.conditions.away = false;
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_F(OldLog, ANodeThatWasAwayGoesOnAloneIfTheOperatorTrustsTheLog) {
  Machine& away = StopOneForMaintenance();
  PowerOffAll(1ms);
  for (Machine& machine : cluster_.machines) machine.dead = &machine != &away;
  scenario_.world.RunFor(1s);
  const std::uint64_t end = cluster_.node_options().trust_log_through = cluster_.log.last_batch();
  cluster_.StartAll();
  scenario_.world.RunFor(10s);
  EXPECT_GT(cluster_.log.last_batch(), end);
}

TEST_F(OldLog, IsNotFearedIfOneMachineStaysAwayAfterAllWereStoppedAtOnce) {
  for (std::size_t round = 0; round < 4 * cluster_.machines.size(); ++round) {
    for (Machine& machine : cluster_.machines) {
      machine.dead = true;
      machine.stop.Set(true);
    }
    scenario_.world.RunFor(30s);
    const std::size_t away = round % cluster_.machines.size();
    for (Machine& machine : cluster_.machines) machine.dead = machine.index == away;
    cluster_.StartAll();
    ASSERT_EQ(scenario_.Await(Edit()).message(), "") << "round " << round;
    cluster_.machines[away].dead = false;
    cluster_.StartAll();
    scenario_.AwaitWhole();
  }
}

TEST_F(OldLog, StopsNodesThatAreRunning) {
  cluster_.log.Restore(old_log_);
  scenario_.world.RunFor(5s);
  ExpectAllStop("it ends at batch");
}

TEST_F(OldLog, StopsNodesWhoseDisksWentBackWithIt) {
  scenario_.world.RunFor(5s);
  PowerOffAll(1ms);
  cluster_.log.Restore(old_log_);
  for (Machine& machine : cluster_.machines) machine.disk.Restore(old_disks_[machine.index]);
  ExpectAllStop("the archive has seen");
}

TEST_F(OldLog, StopsNodesWhoseDisksWentBackWithItOnceALateArchiveAnswers) {
  scenario_.world.RunFor(5s);  // For a first pulse.
  const SimLogStore::Contents before = cluster_.log.Copy();
  scenario_.world.RunFor(60s);
  PowerOffAll(1ms);
  cluster_.log.Restore(before);
  for (Machine& machine : cluster_.machines) machine.disk.Restore(old_disks_[machine.index]);
  cluster_.archive.conditions.away = true;
  scenario_.world.RunFor(10s);
  cluster_.archive.conditions.away = false;
  scenario_.world.RunFor(10s);
  ExpectAllStop("the archive has seen");
}

// Whether the node was the committer, and whether the copy has its expulsion.
class OldLogAndPause : public OldLog, public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  OldLogAndPause() { scenario_.world.RunFor(5s); }  // For a first pulse.

  // Requires that `paused_` does not run. The others stop.
  void GoOnAndBack() {
    if (std::get<1>(GetParam())) scenario_.world.RunFor(3s);
    const SimLogStore::Contents before = cluster_.log.Copy();
    ASSERT_TRUE(scenario_.Await(scenario_.Write(user_, scenario_.whole_step)).ok());
    scenario_.world.RunFor(10s);
    cluster_.log.Restore(before);
    scenario_.world.RunFor(5s);
  }

  Machine& paused_ =
      cluster_.machines[(scenario_.Committer().index + (std::get<0>(GetParam()) ? 0 : 1)) % 3];
};

TEST_P(OldLogAndPause, TheNodeThatWakesNeitherServesNorAppends) {
  paused_.process->Pause();
  GoOnAndBack();
  const std::uint64_t end = cluster_.log.last_batch();
  paused_.process->Resume();
  ExpectAllStop("");
  EXPECT_EQ(cluster_.log.last_batch(), end);
}

TEST_P(OldLogAndPause, NorDoesOneWhoseTimeoutIsLongerThanItsPause) {
  cluster_.node_options().failure_timeout = 60s;
  cluster_.Kill(paused_, 1ms);
  scenario_.world.RunFor(30s);
  paused_.process->Pause();
  for (Machine& machine : cluster_.machines) machine.dead = &machine != &paused_;
  GoOnAndBack();
  paused_.process->Resume();
  EXPECT_EQ(scenario_.Await(scenario_.Read(user_, scenario_.whole_step)).code(),
            Code::kUnavailable);
  EXPECT_EQ(paused_.last_exit.code(), Code::kDataLoss);
}

TEST_P(OldLogAndPause, NorDoesOneWhoseWallClockAloneShowsItsPause) {
  const auto lead = std::make_shared<Duration>();
  cluster_.node_options().wall_clock_lead = [lead] { return *lead; };
  cluster_.Kill(paused_, 1ms);
  scenario_.world.RunFor(10s);
  paused_.process->Freeze();
  for (Machine& machine : cluster_.machines) machine.dead = &machine != &paused_;
  GoOnAndBack();
  const std::uint64_t end = cluster_.log.last_batch();
  *lead += 15s;
  paused_.process->Resume();
  EXPECT_EQ(scenario_.Await(scenario_.Read(user_, scenario_.whole_step)).code(),
            Code::kUnavailable);
  EXPECT_EQ(cluster_.log.last_batch(), end);
}

TEST_P(OldLogAndPause, TheNodeThatWakesWithoutTheArchiveWaitsForIt) {
  paused_.process->Pause();
  for (Machine& machine : cluster_.machines) machine.dead = &machine != &paused_;
  GoOnAndBack();
  const std::uint64_t end = cluster_.log.last_batch();
  cluster_.archive.conditions.away = true;
  paused_.process->Resume();
  EXPECT_EQ(scenario_.Await(scenario_.Read(user_, scenario_.whole_step)).code(),
            Code::kUnavailable);
  cluster_.archive.conditions.away = false;
  ExpectAllStop("");
  EXPECT_EQ(cluster_.log.last_batch(), end);
}

TEST_P(OldLogAndPause, TheNodeWhoseClockStoodStillStopsSoon) {
  paused_.process->Freeze();
  GoOnAndBack();
  paused_.process->Resume();
  scenario_.world.RunFor(10s);
  ExpectAllStop("");
}

TEST_P(OldLogAndPause, TheNodeWhoseLogHasGrownPastTheLostPulsesLeavesTheArchiveAlone) {
  paused_.process->Freeze();  // One that notices its pause appends nothing.
  if (std::get<1>(GetParam())) scenario_.world.RunFor(3s);
  const SimLogStore::Contents before = cluster_.log.Copy();
  ASSERT_TRUE(scenario_.Await(scenario_.Write(user_, scenario_.one_chunk)).ok());
  scenario_.world.RunFor(4s);
  // The others would stop it, if they started again.
  for (Machine& machine : cluster_.machines) machine.dead = &machine != &paused_;
  cluster_.log.Restore(before);
  scenario_.world.RunFor(5s);
  const auto objects = cluster_.archive.objects;
  cluster_.archive.conditions.away = true;
  paused_.process->Resume();
  scenario_.world.RunFor(10min);
  cluster_.archive.conditions.away = false;
  scenario_.world.RunFor(1min);
  EXPECT_THAT(paused_.last_exit.message(), HasSubstr("of another log"));
  EXPECT_TRUE(cluster_.archive.objects == objects);
}

INSTANTIATE_TEST_SUITE_P(OldLog, OldLogAndPause,
                         testing::Combine(testing::Bool(), testing::Bool()));

TEST_F(OldLog, IsNoticedAlthoughItHasGrownAgain) {
  cluster_.archive.conditions.away = true;  // So that it tells nothing, and nothing is trimmed.
  EXPECT_THAT(ExitAfterLogGrewFor(30s), HasSubstr("is not the one that this node has read"));
  const ClusterStatus status = *scenario_.world.Run(GetStatus(scenario_.testbed.client));
  EXPECT_THAT(status.nodes.back().problems,
              testing::Contains(HasSubstr("node 1 has read a later log")));
}

TEST_F(OldLog, TheOneNodeThatNoticesStopsTheOthers) {
  cluster_.archive.conditions.away = true;
  scenario_.world.RunFor(5min);
  EXPECT_THAT(ExitAfterLogGrewFor(10s), HasSubstr("it ends at batch"));
  for (const std::size_t other : {1, 2})
    EXPECT_THAT(cluster_.machines[other].last_exit.message(), HasSubstr("node 1 has read batch"));
}

}  // namespace
}  // namespace upwell::sim
