// One machine goes back by a snapshot that passes for its original disk, and takes the log along.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "client/catalog/admin.h"
#include "client/catalog/users.h"
#include "client/write/write.h"
#include "node/node.h"
#include "recovery/recovery.h"
#include "scenarios/stage.h"
#include "wire/methods.h"
#include "wire/peer_methods.h"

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

TEST(SpareBookmark, AWriteThatNeitherAThirdMachineNorTheArchiveCanSeeIsNotMade) {
  Scenario scenario(Scenario::Nodes(3));
  User& user = scenario.AddUser("user");
  scenario.world.RunFor(5s);
  scenario.cluster.archive.conditions.away = true;
  Machine& third = scenario.cluster.machines.back();
  third.dead = true;
  scenario.cluster.Kill(third, 1ms);
  scenario.AwaitRecord(&pb::Record::has_expel);
  const Status written = scenario.Await(scenario.Write(user, scenario.one_chunk));
  EXPECT_EQ(written.code(), Code::kUnavailable);
  EXPECT_THAT(written.message(), testing::HasSubstr("too few machines"));
  third.dead = false;
  scenario.cluster.StartAll();
  EXPECT_EQ(scenario.Await(scenario.Write(user, scenario.one_chunk)).message(), "");
}

// The archive goes away, and a third machine hangs, just before a commit.
class UnwitnessedCommit : public testing::Test {
 protected:
  UnwitnessedCommit() {
    scenario_.world.RunFor(5s);
    const Transaction part{.edits = {edit::CreateGroup{"new"}}};
    commit_.tickets = {*scenario_.world.Run(Prepare(client_, part))};
    scenario_.cluster.archive.conditions.away = true;
    const std::size_t third = (scenario_.Committer().index + 1) % 3;
    scenario_.Hold([host = scenario_.cluster.machines[third].host](const Message& m) {
      return m.Calls<BookmarkMethod>() && m.to == host;
    });
    EXPECT_EQ(scenario_.world.Run(Commit(client_, commit_)).code(), Code::kOutcomeUnknown);
  }

  static NodeOptions Options() {
    NodeOptions options = Scenario::Nodes(3);
    options.write_window = 5min;
    return options;
  }

  Scenario scenario_{Options()};
  Client& client_ = scenario_.testbed.client;
  Transaction commit_;
};

TEST_F(UnwitnessedCommit, IsNotConfirmedByTheRefusalOfItsTicket) {
  EXPECT_EQ(scenario_.world.Run(Commit(client_, commit_)).code(), Code::kOutcomeUnknown);
  scenario_.Release();
  EXPECT_EQ(scenario_.world.Run(Commit(client_, commit_)).code(), Code::kAlreadyExists);
}

TEST_F(UnwitnessedCommit, IsHiddenFromReaders) {
  pb::DescribeRequest request;
  request.set_name("new");
  const std::string address = scenario_.Committer().address;
  const Code seen =
      scenario_.world.Run(client_.caller().Call<DescribeMethod>(address, request, kNever)).code();
  EXPECT_EQ(seen, Code::kUnavailable);
}

TEST_F(UnwitnessedCommit, IsHiddenFromThoseWhoWantItsName) {
  const Transaction again{.edits = {edit::CreateGroup{"new"}}};
  EXPECT_EQ(scenario_.world.Run(Commit(client_, again)).code(), Code::kOutcomeUnknown);
}

// For all that the refusal says, the commit may have deleted it.
TEST_F(UnwitnessedCommit, IsHiddenFromThoseWhoMissAName) {
  const Transaction rename{.edits = {edit::Rename{"gone", "other"}}};
  EXPECT_EQ(scenario_.world.Run(Commit(client_, rename)).code(), Code::kOutcomeUnknown);
}

TEST_F(UnwitnessedCommit, IsHiddenFromThoseWhoListTheUsers) {
  const std::string address = scenario_.Committer().address;
  EXPECT_EQ(scenario_.world.Run(client_.caller().Call<UsersMethod>(address, {}, kNever)).code(),
            Code::kUnavailable);
}

// A node keeps one catalog for many commits that wait, and a pulse may witness only some of those.
TEST(UnwitnessedDelete, IsHiddenAlthoughItsGroupIsNewerThanTheCatalogThatWasKept) {
  Scenario scenario(Scenario::Nodes(3));
  scenario.world.RunFor(5s);
  const Machine& committer = scenario.Committer();
  const Machine& third = scenario.cluster.machines[(committer.index + 1) % 3];
  scenario.Hold([&](const Message& m) {
    return m.Calls<BookmarkMethod>() && (m.to == third.host || m.from == third.host);
  });
  const auto commit = [&](Edit edit) {
    const auto run = [](Client& client, Transaction one) -> Task<Status> {
      co_return (co_await Commit(client, one)).status();
    };
    User& user = scenario.AddUser("user");
    Scenario::Start(user, run(*user.client, {.edits = {std::move(edit)}}));
    scenario.AwaitRecord(&pb::Record::has_change);
    scenario.world.RunFor(10ms);
  };
  const auto await_pulse = [&] {
    scenario.AwaitRecord([](const pb::Record& record) { return record.pulse().position() != 0; });
  };
  scenario.cluster.archive.conditions.latency = {1s, 1s};
  await_pulse();
  for (int i = 0; i < 20; ++i) commit(edit::CreateGroup{fmt::format("group{}", i)});
  await_pulse();
  scenario.world.RunFor(500ms);  // The next pulse has its position by now.
  commit(edit::Remove{"group19"});
  await_pulse();
  scenario.cluster.archive.conditions.away = true;
  pb::DescribeRequest request;
  request.set_name("group19");
  Caller& caller = scenario.testbed.client.caller();
  EXPECT_EQ(
      scenario.world.Run(caller.Call<DescribeMethod>(committer.address, request, kNever)).code(),
      Code::kUnavailable);
}

TEST(UnwitnessedEdit, HoldsUpNoOtherGroup) {
  Scenario scenario(Scenario::Nodes(3));
  Client& client = scenario.testbed.client;
  scenario.world.RunFor(5s);
  const Transaction old{.edits = {edit::CreateGroup{"old"}, edit::CreateGroup{"lessened"},
                                  edit::CreateGroup{"lessened/gone"}}};
  ASSERT_TRUE(scenario.world.Run(Commit(client, old)).ok());
  scenario.cluster.archive.conditions.away = true;
  const Machine& committer = scenario.Committer();
  const Machine& third = scenario.cluster.machines[(committer.index + 1) % 3];
  scenario.Hold([&](const Message& m) { return m.Calls<BookmarkMethod>() && m.to == third.host; });
  const Transaction other{.edits = {edit::CreateGroup{"other"}, edit::CreateGroup{"other/new"},
                                    edit::Remove{"lessened/gone"}}};
  ASSERT_EQ(scenario.world.Run(Commit(client, other)).code(), Code::kOutcomeUnknown);
  const auto list = [&](const std::string& name, std::optional<int> levels = {}) {
    pb::DescribeRequest request;
    request.set_name(name);
    if (levels) request.set_levels(*levels);
    Caller& caller = client.caller();
    return scenario.world.Run(caller.Call<DescribeMethod>(committer.address, request, kNever))
        .code();
  };
  EXPECT_EQ(list("old"), Code::kOk);
  for (const char* name : {"", "other", "other/new", "lessened", "lessened/gone"})
    EXPECT_EQ(list(name), Code::kUnavailable) << name;
  EXPECT_EQ(list("", 1), Code::kUnavailable);
  EXPECT_EQ(list("lessened", 1), Code::kUnavailable);
  EXPECT_EQ(list("lessened", 0), Code::kOk);
}

// As for `UnwitnessedCommit`. The reader is a user.
class UnwitnessedRefusal : public testing::Test, protected Stage {
 protected:
  UnwitnessedRefusal() : Stage(WithUsers(3), "ann") {
    world.RunFor(5s);
    scenario.cluster.archive.conditions.away = true;
    const Machine& third = scenario.cluster.machines[(scenario.Committer().index + 1) % 3];
    scenario.Hold([&](const Message& m) {
      return m.Calls<BookmarkMethod>() && (m.to == third.host || m.from == third.host);
    });
  }

  Code StageCells() {
    pb::StageRequest request;
    request.add_pieces()->set_array(scenario.array.id + 1);
    return world.Run(admin.caller().Call<StageMethod>(address, request, kNever)).code();
  }

  Client& admin = scenario.testbed.client;
  const std::string address = scenario.Committer().address;
};

// For all that the node knows, the commit has also deleted the array that the cells are staged for.
TEST_F(UnwitnessedRefusal, OfAWriteDoesNotShowADeletion) {
  const Transaction remove{.edits = {edit::Remove{scenario.array.spec.name}}};
  ASSERT_EQ(world.Run(Commit(admin, remove)).code(), Code::kOutcomeUnknown);
  EXPECT_EQ(StageCells(), Code::kUnavailable);
  EXPECT_THAT(scenario.Await(scenario.Write(writer, chunk)).code(),
              testing::AnyOf(Code::kUnavailable, Code::kOutcomeUnknown));
  scenario.Release();
  world.RunFor(15s);
  EXPECT_EQ(StageCells(), Code::kNotFound);
}

TEST_F(UnwitnessedRefusal, DoesNotShowARevocationNorHoldUpOthers) {
  const auto enter = [&] {
    Caller caller(world.runtime(), {.token = "ann"});
    return world.Run(caller.Call<DescribeMethod>(address, {}, kNever)).code();
  };
  ASSERT_EQ(world.Run(RevokeUser(admin, "ann")).code(), Code::kOutcomeUnknown);
  EXPECT_EQ(scenario.Await(scenario.Read(*reader, chunk)).code(), Code::kUnavailable);
  EXPECT_EQ(enter(), Code::kUnavailable);
  EXPECT_EQ(world.Run(admin.caller().Call<UsersMethod>(address, {}, kNever)).code(),
            Code::kUnavailable);
  EXPECT_EQ(scenario.Await(scenario.Read(writer, scenario.whole_step)).message(), "");
  EXPECT_EQ(world.Run(admin.caller().Call<DescribeMethod>(address, {}, kNever)).code(), Code::kOk);
  scenario.Release();
  world.RunFor(15s);
  EXPECT_EQ(enter(), Code::kPermissionDenied);
}

TEST(UnwitnessedWrite, HoldsUpOnlyTheReadsOfItsChunks) {
  Scenario scenario(Scenario::Nodes(3));
  User& user = scenario.AddUser("user");
  scenario.world.RunFor(5s);
  scenario.cluster.archive.conditions.away = true;
  const Machine& third = scenario.cluster.machines[(scenario.Committer().index + 1) % 3];
  scenario.Hold([&](const Message& m) {
    return m.Calls<BookmarkMethod>() && (m.to == third.host || m.from == third.host);
  });
  const Box written = scenario.array.Slab(1, 2);
  scenario.Write(user, written);
  scenario.AwaitRecord(&pb::Record::has_change);
  EXPECT_EQ(scenario.Await(scenario.Read(user, written)).code(), Code::kUnavailable);
  EXPECT_EQ(
      scenario.Await(scenario.Read(scenario.AddUser("new"), scenario.array.Slab(0, 1))).message(),
      "");
  scenario.cluster.archive.conditions.away = false;
  EXPECT_EQ(scenario.Await(scenario.Read(user, written)).message(), "");
}

TEST(UnwitnessedWrite, StarvesNoReaderWhilePulsesAreSlow) {
  Scenario scenario(Scenario::Nodes(3));
  User& reader = scenario.AddUser("reader");
  User& writer = scenario.AddUser("writer");
  scenario.world.RunFor(5s);
  Machine& third = scenario.cluster.machines.back();
  third.dead = true;
  scenario.cluster.Kill(third, 1ms);
  scenario.world.RunFor(10s);
  scenario.cluster.archive.conditions.latency = {1s, 1s};
  std::vector<Future<Status>> reads;
  for (int i = 0; i < 200; ++i) {
    scenario.Write(writer, scenario.one_chunk);
    if (i % 20 == 0) reads.push_back(scenario.Read(reader, scenario.whole_step));
    scenario.world.RunFor(250ms);
  }
  for (const Future<Status>& read : reads) EXPECT_EQ(scenario.Await(read).message(), "");
}

// A site's own etcd elects a leader from an old disk and a member that lagged, and asks nobody.
class OldDiskOfASite : public testing::Test {
 protected:
  explicit OldDiskOfASite(int machines = 4) : OldDiskOfASite(Scenario::Nodes(machines)) {}
  explicit OldDiskOfASite(const NodeOptions& options) : scenario_(options) {
    scenario_.world.RunFor(5s);
  }

  Machine& Other() {
    return cluster_.machines[(scenario_.Committer().index + 1) % cluster_.machines.size()];
  }

  void Stop(Machine& machine) {
    machine.dead = true;
    cluster_.Kill(machine, 1ms);
  }

  SimLogStore::Contents LogAfterAPulse() {
    scenario_.AwaitRecord([](const pb::Record& record) { return record.pulse().position() != 0; });
    scenario_.world.RunFor(150ms);
    return cluster_.log.Copy();
  }

  Status Create() {
    const auto commit = [](Client& client) -> Task<Status> {
      const Transaction edit{.edits = {edit::CreateGroup{"new"}}};
      co_return (co_await Commit(client, edit)).status();
    };
    return scenario_.Await(Scenario::Start(user_, commit(*user_.client)));
  }

  Code LookUpAt(const Machine& machine) {
    pb::DescribeRequest request;
    request.set_name("new");
    Caller caller(scenario_.world.runtime(), {});
    return scenario_.world.Run(caller.Call<DescribeMethod>(machine.address, request, kNever))
        .code();
  }

  void ExpectNoAnswerFrom(const Machine& machine) {
    const std::uint64_t end = cluster_.log.last_batch();
    for (int i = 0; i < 40; ++i) {
      ASSERT_EQ(LookUpAt(machine), Code::kUnavailable) << i;
      scenario_.world.RunFor(250ms);
    }
    EXPECT_EQ(cluster_.log.last_batch(), end);
  }

  Scenario scenario_;
  Cluster& cluster_ = scenario_.cluster;
  User& user_ = scenario_.AddUser("user");
};

TEST_F(OldDiskOfASite, MisleadsNoNodeThatWakesAlone) {
  Machine& paused = Other();
  paused.process->Pause();
  scenario_.world.RunFor(3s);
  const SimLogStore::Contents old = LogAfterAPulse();
  ASSERT_TRUE(Create().ok());
  for (Machine& machine : cluster_.machines) {
    if (&machine != &paused) Stop(machine);
  }
  const SimLogStore::Contents newest = cluster_.log.Restore(old);
  paused.process->Resume();
  ExpectNoAnswerFrom(paused);

  cluster_.log.Restore(newest);
  for (Machine& machine : cluster_.machines) machine.dead = false;
  cluster_.StartAll();
  scenario_.world.RunFor(5s);
  EXPECT_EQ(LookUpAt(paused), Code::kOk);
}

TEST_F(OldDiskOfASite, MisleadsNoNodeThatStartsBeforeTheOthersReachEtcdAgain) {
  Machine& restored = scenario_.Committer();
  const SimLogStore::Contents old = LogAfterAPulse();
  const FileImage bookmark = restored.disk.file("log-bookmark");
  ASSERT_TRUE(Create().ok());
  for (const Machine& machine : cluster_.machines) {
    if (&machine != &restored) scenario_.world.network().Cut(machine.host, SimLogStore::kHost);
  }
  cluster_.archive.conditions.away = true;  // So that it tells nothing.
  cluster_.Kill(restored, 1ms);
  restored.disk.file("log-bookmark") = bookmark;
  cluster_.log.Restore(old);
  ExpectNoAnswerFrom(restored);
}

TEST_F(OldDiskOfASite, StopsTheNodes) {
  const SimLogStore::Contents old = LogAfterAPulse();
  ASSERT_TRUE(Create().ok());
  for (Machine& machine : cluster_.machines) cluster_.PowerOff(machine, 1s);
  cluster_.log.Restore(old);
  scenario_.world.RunFor(30s);
  ExpectNoAnswerFrom(cluster_.machines[0]);
}

TEST_F(OldDiskOfASite, KeepsANewClusterFromBeingFounded) {
  SimLogStore empty(scenario_.world);
  empty.is_run_by_upwell = false;
  SimArchive archive(scenario_.world);
  SimDisk disk(scenario_.world);
  const NodeWorld world{scenario_.testbed.client.runtime(), disk, archive, cluster_.sources, empty};
  const Result<NodeExit> exit = scenario_.world.Run(RunNode(world, Scenario::Nodes(3), {}));
  EXPECT_THAT(exit.status().message(), testing::HasSubstr("not run by `upwell etcd`"));
  EXPECT_EQ(empty.last_batch(), 0);
}

// A cluster that an earlier release founded on such an etcd.
class EtcdOfASite : public OldDiskOfASite {
 protected:
  explicit EtcdOfASite(const NodeOptions& options = Scenario::Nodes(4)) : OldDiskOfASite(options) {
    cluster_.log.is_run_by_upwell = false;
    for (Machine& machine : cluster_.machines) {
      cluster_.Kill(machine, 1ms);
      scenario_.world.RunFor(2s);
      scenario_.AwaitWhole();
    }
  }

  // The nodes stop on the old log, so the operator recovers onto `upwell etcd`.
  void GoBackAndRecover(const SimLogStore::Contents& old) {
    for (Machine& machine : cluster_.machines) cluster_.PowerOff(machine, 1s);
    cluster_.log.Restore(old);
    scenario_.world.RunFor(10s);
    ExpectNoAnswerFrom(cluster_.machines[0]);
    for (Machine& machine : cluster_.machines) Stop(machine);
    scenario_.world.RunFor(5s);
    cluster_.log.Restore({});
    cluster_.log.is_run_by_upwell = true;
    cluster_.has_pulsed = false;
    World& world = scenario_.world;
    const auto recovery = world.Run(RecoverLog(world.runtime(), cluster_.log, cluster_.archive));
    ASSERT_EQ(recovery.status().message(), "");
    for (Machine& machine : cluster_.machines) machine.dead = false;
    cluster_.StartAll();
    world.RunFor(30s);
  }
};

TEST_F(EtcdOfASite, LosesNoAcknowledgedWriteToAnOldDisk) {
  const SimLogStore::Contents old = LogAfterAPulse();
  ASSERT_EQ(Create().message(), "");
  ASSERT_EQ(scenario_.Await(scenario_.Write(user_, scenario_.whole_step)).message(), "");
  GoBackAndRecover(old);
  EXPECT_EQ(LookUpAt(cluster_.machines[0]), Code::kOk);
  User& reader = scenario_.AddUser("reader");
  EXPECT_EQ(scenario_.Await(scenario_.Read(reader, scenario_.whole_step)).message(), "");
  EXPECT_EQ(scenario_.testbed.witness.Verdict().value_or(Violation{}).detail, "");
}

// One node that is not the committer has been upgraded from 0.6.0.
class EtcdOfASiteAmidAnUpgrade : public EtcdOfASite {
 protected:
  static NodeOptions OldNodes() {
    NodeOptions options = Scenario::Nodes(4);
    options.release.level = Level::kRelease06;
    return options;
  }
  EtcdOfASiteAmidAnUpgrade() : EtcdOfASite(OldNodes()) {
    cluster_.node_options().release = {};
    cluster_.Kill(Other(), 1ms);
    scenario_.world.RunFor(5s);
    scenario_.AwaitWhole();
  }
};

TEST_F(EtcdOfASiteAmidAnUpgrade, LosesNoAcknowledgedWriteToAnOldDisk) {
  const SimLogStore::Contents old = LogAfterAPulse();
  ASSERT_EQ(Create().message(), "");
  GoBackAndRecover(old);
  EXPECT_EQ(LookUpAt(cluster_.machines[0]), Code::kOk);
}

TEST_F(EtcdOfASite, ShowsNoCommitThatAnOldDiskCouldUndo) {
  const SimLogStore::Contents old = LogAfterAPulse();
  const auto commit = [](Client& client) -> Task<Status> {
    const Transaction edit{.edits = {edit::CreateGroup{"new"}}};
    co_return (co_await Commit(client, edit)).status();
  };
  std::ignore = Scenario::Start(user_, commit(*user_.client));
  for (int tries = 0; LookUpAt(Other()) != Code::kOk; ++tries) ASSERT_LT(tries, 1000);
  user_.process.Pause();
  GoBackAndRecover(old);
  EXPECT_EQ(LookUpAt(cluster_.machines[0]), Code::kOk);
}

TEST_F(EtcdOfASite, TakesNoCommitWhileTheArchiveIsAway) {
  ASSERT_EQ(scenario_.Await(scenario_.Write(user_, scenario_.whole_step)).message(), "");
  cluster_.archive.conditions.away = true;
  const Status refusal = Create();
  EXPECT_EQ(refusal.code(), Code::kUnavailable);
  EXPECT_THAT(refusal.message(), testing::HasSubstr("not run by `upwell etcd`"));
  EXPECT_EQ(LookUpAt(Other()), Code::kNotFound);
  EXPECT_EQ(scenario_.Await(scenario_.Read(user_, scenario_.whole_step)).message(), "");
  cluster_.archive.conditions.away = false;
  EXPECT_EQ(Create().message(), "");
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_F(EtcdOfASite, NeedsNoFlushOnceItsMembersReport) {
  cluster_.log.is_run_by_upwell = true;
  scenario_.world.RunFor(2 * Scenario::Nodes(4).checkpoint_interval);
  cluster_.archive.conditions.away = true;
  EXPECT_EQ(Create().message(), "");
}

TEST_F(EtcdOfASite, KeepsItsPromisesWhileCommittersDie) {
  scenario_.KeepReading(scenario_.AddUser("reader"), scenario_.whole_step, 50ms);
  for (int round = 0; round < 8; ++round) {
    Machine& committer = scenario_.Committer();
    const Future<Status> write = scenario_.Write(user_, scenario_.whole_step);
    scenario_.world.RunFor(round * 15ms);
    cluster_.Kill(committer, 3s);
    EXPECT_EQ(scenario_.Await(write).message(), "") << round;
    scenario_.world.RunFor(5s);
    scenario_.AwaitWhole();
  }
  EXPECT_EQ(scenario_.Finish(), "");
}

TEST_F(EtcdOfASite, IsWarnedOfInAClusterThatIsUpgradedNodeByNode) {
  EXPECT_EQ(Create().message(), "");
  const std::string address = scenario_.Committer().address;
  const auto status = scenario_.world.Run(
      scenario_.testbed.client.caller().Call<StatusMethod>(address, {}, kNever));
  EXPECT_THAT(status->message.problems(), testing::IsEmpty());
  EXPECT_THAT(status->message.advice(), testing::Contains(testing::HasSubstr("`upwell etcd`")));
}

TEST_F(OldDiskOfASite, MisleadsNoNodeThatMissedACommitAndHasANewAddress) {
  Machine& moved = Other();
  const SimLogStore::Contents old = LogAfterAPulse();
  scenario_.world.RunFor(10s);
  LogAfterAPulse();
  Stop(moved);
  ASSERT_TRUE(Create().ok());
  for (Machine& machine : cluster_.machines) Stop(machine);
  scenario_.world.RunFor(3s);
  cluster_.log.Restore(old);
  moved.address = moved.host + ":7001";
  moved.dead = false;
  cluster_.StartAll();
  ExpectNoAnswerFrom(moved);
}

// The log, the archive and the nodes are put back to a cold copy, which has left out one machine.
class ColdCopy : public OldDiskOfASite {
 protected:
  ColdCopy() : OldDiskOfASite(3) {
    StopAll();
    log_ = cluster_.log.Copy();
    archive_ = cluster_.archive.objects;
    for (const Machine& machine : cluster_.machines) disks_.push_back(machine.disk.Copy());
  }

  void StopAll() {
    for (Machine& machine : cluster_.machines) Stop(machine);
    scenario_.world.RunFor(3s);
  }

  void StartAll() {
    for (Machine& machine : cluster_.machines) machine.dead = false;
    cluster_.StartAll();
    scenario_.world.RunFor(10s);
  }

  void ExpectNothingPutBackBy(Machine& left_out) {
    ASSERT_EQ(Create().message(), "");
    StopAll();
    cluster_.log.Restore(log_);
    cluster_.archive.RestoreFrom(archive_);
    cluster_.archive.conditions.away = false;
    for (Machine& machine : cluster_.machines) {
      if (&machine != &left_out) machine.disk.Restore(disks_[machine.index]);
    }
    const std::uint64_t end = cluster_.log.last_batch();
    left_out.dead = false;
    cluster_.StartAll();
    scenario_.world.RunFor(5s);
    ASSERT_EQ(cluster_.log.last_batch(), end);
    EXPECT_EQ(left_out.last_exit.code(), Code::kDataLoss);
    StopAll();
    left_out.disk.Restore({});
    StartAll();
    EXPECT_EQ(LookUpAt(left_out), Code::kNotFound);
  }

  SimLogStore::Contents log_;
  std::map<std::string, std::string> archive_;
  std::vector<SimDisk::Contents> disks_;
};

TEST_F(ColdCopy, IsNotSpoiltByAMachineThatItLeftOut) {
  StartAll();
  ExpectNothingPutBackBy(cluster_.machines.back());
}

// Only the committer reads a commit, which is never acknowledged. Its machine is late, by so long
// that the log is then shorter than what it had read, or longer.
class LateMachine : public testing::WithParamInterface<Duration>, public OldDiskOfASite {};

// This is a known issue, so its last check is expected to fail.
TEST_P(LateMachine, RejoinsWithItsDirectory) {
  Machine& late = scenario_.Committer();
  const SimLogStore::Contents old = LogAfterAPulse();
  cluster_.archive.conditions.away = true;
  for (Machine& machine : cluster_.machines) {
    if (&machine != &late) Stop(machine);
  }
  ASSERT_EQ(Create().code(), Code::kOutcomeUnknown);
  EXPECT_EQ(LookUpAt(late), Code::kUnavailable);
  scenario_.world.RunFor(30s);
  Stop(late);
  cluster_.log.Restore(old);
  cluster_.archive.conditions.away = false;
  for (Machine& machine : cluster_.machines) machine.dead = &machine == &late;
  cluster_.StartAll();
  scenario_.world.RunFor(GetParam());
  late.dead = false;
  cluster_.StartAll();
  scenario_.world.RunFor(2s);
  const Code found = LookUpAt(late);
  EXPECT_NE(found, Code::kOk);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(found, Code::kNotFound), "kNotFound");
}

INSTANTIATE_TEST_SUITE_P(Of, LateMachine, testing::Values(5s, 40s));

TEST_F(OldDiskOfASite, IsNotFearedWhenEtcdReturnsToMostMachines) {
  Machine& reader = Other();
  Stop(scenario_.Committer());
  cluster_.archive.conditions.away = cluster_.log.conditions.away = true;
  scenario_.world.RunFor(30s);
  cluster_.log.conditions.away = false;
  EXPECT_EQ(Create().message(), "");
  EXPECT_EQ(LookUpAt(reader), Code::kOk);
}

// Whether the fourth machine is new, or else was long gone. The old log waits for neither.
class LateWitness : public testing::WithParamInterface<bool>, public OldDiskOfASite {
 protected:
  LateWitness() : OldDiskOfASite(GetParam() ? 3 : 4) {}
};

TEST_P(LateWitness, GivesNoSpareBookmarkEvenToACommitterThatStartedSince) {
  if (!GetParam()) Stop(cluster_.machines[3]);
  scenario_.world.RunFor(30s);
  cluster_.archive.conditions.away = true;
  Stop(cluster_.machines[1]);
  scenario_.world.RunFor(3s);
  if (GetParam()) cluster_.AddMachine();
  cluster_.machines[3].dead = false;
  cluster_.StartAll();
  for (const std::size_t restarted : {0, 2}) {
    scenario_.world.RunFor(2s);
    cluster_.Kill(cluster_.machines[restarted], 1ms);
  }
  scenario_.world.RunFor(3s);
  const Status created = Create();
  EXPECT_EQ(created.code(), Code::kUnavailable);
  EXPECT_EQ(LookUpAt(cluster_.machines[0]), Code::kNotFound);
  EXPECT_THAT(created.message(), testing::HasSubstr("too few machines"));
}

INSTANTIATE_TEST_SUITE_P(Of, LateWitness, testing::Bool());

// By this committer's clock it was not away for long, but another node's may have run faster.
TEST_F(OldDiskOfASite, MayHaveExcusedAnyMachineThatMissedAPulse) {
  Machine& late = Other();
  Machine& down = cluster_.machines[(late.index + 1) % 4];
  Stop(late);
  scenario_.AwaitRecord(&pb::Record::has_expel);
  LogAfterAPulse();
  LogAfterAPulse();
  cluster_.archive.conditions.away = true;
  Stop(down);
  late.dead = false;
  cluster_.StartAll();
  scenario_.world.RunFor(3s);
  EXPECT_EQ(Create().code(), Code::kUnavailable);
  cluster_.archive.conditions.away = false;
  LogAfterAPulse();
  cluster_.archive.conditions.away = true;
  EXPECT_EQ(Create().message(), "");
}

// An old log groups the nodes into machines as they were then.
class RegroupedMachines : public OldDiskOfASite {
 protected:
  RegroupedMachines() : OldDiskOfASite(3) {
    for (Machine& machine : cluster_.machines) Move(machine, fmt::format("m{}", machine.index));
  }

  void Move(Machine& machine, std::string name) {
    machine.shared_name = std::move(name);
    cluster_.Kill(machine, 1ms);
    scenario_.world.RunFor(3s);
  }

  Machine& AddNodeTo(const Machine& machine) {
    Machine& node = cluster_.AddMachine();
    Move(node, machine.shared_name);
    return node;
  }

  void LoseArchive() {
    scenario_.world.RunFor(5s);
    cluster_.archive.conditions.away = true;
  }

  void ExpectCommitsToWaitForTheArchive() {
    scenario_.world.RunFor(3s);
    EXPECT_EQ(Create().code(), Code::kUnavailable);
    cluster_.archive.conditions.away = false;
    LogAfterAPulse();
    cluster_.archive.conditions.away = true;
    EXPECT_EQ(Create().message(), "");
  }
};

TEST_F(RegroupedMachines, ANewNodeDoesNotStandForItsMachine) {
  LoseArchive();
  Stop(cluster_.machines[1]);
  AddNodeTo(cluster_.machines[1]);
  ExpectCommitsToWaitForTheArchive();
}

TEST_F(RegroupedMachines, ANodeThatHasMovedOutIsNoThirdMachineYet) {
  Machine& node = AddNodeTo(cluster_.machines[2]);
  LoseArchive();
  Stop(cluster_.machines[1]);
  Move(node, "its own");
  ExpectCommitsToWaitForTheArchive();
}

TEST_F(RegroupedMachines, TwoThatWereThreeDoNotMakeDoWithTwoBookmarksYet) {
  LoseArchive();
  Move(cluster_.machines[1], "m2");
  ExpectCommitsToWaitForTheArchive();
}

// The first machine goes back to before the second joined, and then starts without it.
TEST_F(RegroupedMachines, OneThatHasJustGainedASecondLosesNoWriteToItsOldDisk) {
  for (Machine& machine : cluster_.machines) Move(machine, "m0");
  LoseArchive();
  scenario_.world.RunFor(3s);
  const SimLogStore::Contents old = cluster_.log.Copy();
  std::vector<SimDisk::Contents> disks;
  for (const Machine& machine : cluster_.machines) disks.push_back(machine.disk.Copy());
  Move(cluster_.AddMachine(), "m1");
  const bool is_acknowledged = Create().ok();

  for (Machine& machine : cluster_.machines) Stop(machine);
  scenario_.world.RunFor(3s);
  cluster_.log.Restore(old);
  for (std::size_t i = 0; i < disks.size(); ++i) {
    cluster_.machines[i].disk.Restore(disks[i]);
    cluster_.machines[i].dead = false;
  }
  cluster_.archive.conditions.away = false;
  cluster_.StartAll();
  scenario_.world.RunFor(10s);
  EXPECT_FALSE(is_acknowledged && LookUpAt(cluster_.machines[0]) == Code::kNotFound);
}

TEST_F(RegroupedMachines, OneThatHasGainedASecondNeedsOnlyOnePulse) {
  for (Machine& machine : cluster_.machines) Move(machine, "m0");
  LoseArchive();
  Move(cluster_.AddMachine(), "m1");
  const auto state = [&] {
    return scenario_.world.Run(GetStatus(scenario_.testbed.client))->nodes.back().state;
  };
  scenario_.world.RunFor(10s);
  EXPECT_EQ(state(), "joining");
  ExpectCommitsToWaitForTheArchive();
  EXPECT_EQ(state(), "up");
}

TEST_F(RegroupedMachines, ASuccessorDoesNotStandForADrainedMachineYet) {
  scenario_.world.Run(scenario_.testbed.Flush());
  Stop(cluster_.machines[2]);
  LoseArchive();
  Move(cluster_.AddMachine(), "m3");
  scenario_.world.Run(scenario_.testbed.Drain(cluster_.machines[2]));
  ExpectCommitsToWaitForTheArchive();
}

TEST_F(RegroupedMachines, TheBookmarksOfAllNodesNeedNoPulse) {
  Machine& node = AddNodeTo(cluster_.machines[2]);
  for (int i = 0; i < 6; ++i) AddNodeTo(cluster_.machines[2]);
  LoseArchive();
  Move(cluster_.machines[2], "m1");
  Move(node, "m0");
  EXPECT_EQ(Create().message(), "");
}

TEST_F(OldDiskOfASite, IsNotFearedAfterALongRebootWithinAnOutageOfTheArchive) {
  cluster_.archive.conditions.away = true;
  Stop(cluster_.machines[1]);
  scenario_.world.RunFor(3s);
  cluster_.Reboot(cluster_.machines[2], 30s);
  scenario_.world.RunFor(35s);
  EXPECT_EQ(Create().message(), "");
}

TEST(UnwitnessedWrite, IsWitnessedAfterARestartBeforeAnyoneAsks) {
  Scenario scenario(Scenario::Nodes(3));
  scenario.world.RunFor(5s);
  scenario.cluster.archive.conditions.away = true;
  ASSERT_TRUE(scenario.Await(scenario.Write(scenario.AddUser("writer"), scenario.one_chunk)).ok());
  for (Machine& machine : scenario.cluster.machines) scenario.cluster.Kill(machine, 1s);
  scenario.world.RunFor(15s);
  Machine& third = scenario.cluster.machines.back();
  third.dead = true;
  scenario.cluster.Kill(third, 1ms);
  scenario.world.RunFor(3s);
  EXPECT_EQ(scenario.Await(scenario.Read(scenario.AddUser("reader"), scenario.one_chunk)).message(),
            "");
}

// Nodes of 0.6.0 excuse another by their clocks alone.
TEST(OldWitnesses, MayHaveExcusedANodeThatMissedNoPulse) {
  NodeOptions options = Scenario::Nodes(4);
  options.release.level = Level::kRelease06;
  Scenario scenario(options);
  Cluster& cluster = scenario.cluster;
  scenario.world.RunFor(5s);
  cluster.archive.conditions.away = true;
  cluster.machines[1].dead = true;
  cluster.Kill(cluster.machines[1], 1ms);
  cluster.Kill(cluster.machines[2], 15s);
  scenario.world.RunFor(20s);
  const Transaction edit{.edits = {edit::CreateGroup{"new"}}};
  EXPECT_EQ(scenario.world.Run(Commit(scenario.testbed.client, edit)).code(), Code::kUnavailable);
}

TEST_F(OldDiskOfASite, IsNotFearedAfterMereRestarts) {
  cluster_.archive.conditions.away = true;
  Stop(cluster_.machines[1]);
  for (const std::size_t restarted : {0, 2, 3}) {
    scenario_.world.RunFor(3s);
    cluster_.Kill(cluster_.machines[restarted], 2s);
  }
  scenario_.world.RunFor(5s);
  EXPECT_EQ(Create().message(), "");
}

}  // namespace
}  // namespace upwell::sim
