// Each bug that the seeded simulation found, as the shortest story that shows it.
#include <gtest/gtest.h>

#include <algorithm>

#include "client/catalog/admin.h"
#include "client/catalog/sources.h"
#include "client/cluster/metadata.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"
#include "wire/methods.h"
#include "wire/peer_methods.h"

namespace upwell::sim {
namespace {

bool IsExpulsion(const pb::Record& record) { return record.has_expel(); }

// Spoils the start of every page that holds a value of the cell, which in a journal is its head.
void SpoilPagesWith(Cell cell, SimDisk& disk) {
  for (const FileEntry& entry : disk.entries()) {
    FileImage& file = disk.file(entry.name);
    for (std::int64_t start = 0; start < file.size_bytes(); start += FileImage::kPageBytes) {
      const Bytes page = file.Read(start, FileImage::kPageBytes);
      for (std::size_t at = 0; at + kValueBytes <= page.size(); ++at) {
        if (DecodeCell(cell, page.span().subspan(at, kValueBytes)).has_value()) {
          file.FlipBit(start, 0);
          break;
        }
      }
    }
  }
}

TEST(FoundBugs, AStepThatWasWaitedForCanBeReadThroughAnyNode) {
  Scenario scenario(Scenario::Nodes(3));
  Witness& witness = scenario.testbed.witness;
  User& model = scenario.AddUser("model");
  std::vector<User*> jobs(8);
  for (User*& job : jobs) job = &scenario.AddUser("job");
  const std::string committer = scenario.Committer().host;
  // The others do not hear of the append.
  scenario.Hold([&](const Message& m) { return m.from == committer && m.to.starts_with('n'); });
  Scenario::Start(model, witness.Append(*model.client, scenario.array));
  scenario.world.RunFor(20ms);
  const auto hears_of_step = [&](User* job) {
    return scenario
        .Await(Scenario::Start(*job, witness.Await(*job->client, scenario.array, 2, 1ms)))
        .ok();
  };
  ASSERT_TRUE(std::ranges::any_of(jobs, hears_of_step));
  std::vector<Future<Status>> reads;
  reads.reserve(jobs.size());
  for (User* job : jobs) reads.push_back(scenario.Read(*job, scenario.array.Slab(2, 3)));
  for (const Future<Status>& read : reads) EXPECT_TRUE(scenario.Await(read).ok());
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(FoundBugs, AnArrayThatWasOpenedCanBeWaitedOnThroughAnyNode) {
  Scenario scenario(Scenario::Nodes(5));
  Witness& witness = scenario.testbed.witness;
  ArraySpec spec = scenario.array.spec;
  spec.name = "next";
  ArrayModel& next = witness.AddArray(spec, kValueBytes, 3);
  std::vector<User*> jobs(8);
  for (User*& job : jobs) job = &scenario.AddUser("job");
  const std::string committer = scenario.Committer().host;
  scenario.Hold([&](const Message& m) { return m.from == committer && m.to.starts_with('n'); });
  scenario.world.runtime().Spawn(scenario.testbed.OpenArrays());
  scenario.world.RunFor(20ms);
  next.id = scenario.array.id + 1;  // As a job would learn it from the committer.
  std::vector<Future<Status>> waits;
  waits.reserve(jobs.size());
  for (User* job : jobs)
    waits.push_back(Scenario::Start(*job, witness.Await(*job->client, next, 2, 1ms)));
  for (const Future<Status>& wait : waits) EXPECT_EQ(scenario.Await(wait).code(), Code::kTimedOut);
  EXPECT_EQ(scenario.Finish(), "");
}

// The archive has only the snapshot's image of a dropped step, so that image looks current there.
TEST(FoundBugs, ASnapshotReadThatIsRetriedDoesNotTakeANewerImageFromMemory) {
  Scenario scenario(Scenario::Nodes(2));
  World& world = scenario.world;
  Testbed& testbed = scenario.testbed;
  const Box chunk{{1, 2}, {0, 2}, {0, 2}};
  User& user = scenario.AddUser("user");
  const TakenSnapshot snapshot = *world.Run(testbed.witness.Snapshot(testbed.client, "kept"));
  ASSERT_TRUE(scenario.Await(scenario.Write(user, chunk)).ok());
  world.Run(testbed.Flush());
  ASSERT_TRUE(scenario.Await(scenario.Read(user, chunk)).ok());
  ASSERT_TRUE(world.Run(testbed.witness.Drop(testbed.client, scenario.array, 1)).ok());
  world.Run(testbed.Flush());
  world.RunFor(1s);

  User& past = scenario.AddUser("past");
  past.handle = *world.Run(testbed.witness.Open(testbed.client, scenario.array, snapshot));
  scenario.cluster.archive.conditions = {.away = true, .time_to_fail = {2s, 2s}};
  const Future<Status> read = scenario.Read(past, chunk);
  world.RunFor(10ms);
  scenario.cluster.archive.conditions = {};
  ASSERT_TRUE(scenario.Await(scenario.Write(user, scenario.one_chunk)).ok());
  world.Run(testbed.Flush());
  EXPECT_TRUE(scenario.Await(read).ok());
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(FoundBugs, AFounderCanBeDrainedBeforeTheLastOneArrives) {
  World world;
  Testbed testbed(world, {Scenario::Nodes(4)});
  Process& late = *testbed.cluster.machines[3].process;
  late.Pause();
  world.Run(testbed.Drain(testbed.cluster.machines[2]));
  late.Resume();
  Scope waiting;
  waiting.Spawn(testbed.AwaitWhole());
  EXPECT_TRUE(world.Run(waiting.Join(Now() + 60s)));
}

TEST(FoundBugs, FullJournalsThatEachLackAPieceDoNotDeadlock) {
  NodeOptions options = Scenario::Nodes(2);
  options.shards = 1;
  options.disk_bytes = 256 * kKiB;
  Scenario scenario(options);
  User& user = scenario.AddUser("user", {.timeout = 3s});
  scenario.world.Run(scenario.testbed.Flush());
  scenario.cluster.archive.read_only = true;
  const std::array steps{scenario.array.Slab(0, 1), scenario.array.Slab(1, 2)};
  for (std::size_t i = 0; scenario.Await(scenario.Write(user, steps.at(i % 2))).ok(); ++i) {
  }
  for (Machine& machine : scenario.cluster.machines) {
    scenario.cluster.PowerOff(machine, 1s);
    SpoilPagesWith(scenario.array.CellsOf(steps.at(machine.index)).front(), machine.disk);
  }
  scenario.cluster.archive.read_only = false;
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(FoundBugs, ACommitterWithAStalledDiskIsNotSeatedAgainByTheNext) {
  Scenario scenario(Scenario::Nodes(3));
  User& user = scenario.AddUser("user");
  SimDisk& disk = scenario.Committer().disk;
  disk.conditions.latency = {10s, 10s};
  const Future<Status> write = scenario.Write(user, scenario.whole_step);
  scenario.AwaitRecord(IsExpulsion);
  EXPECT_FALSE(scenario.LogsWithin(5s, IsExpulsion));
  EXPECT_TRUE(scenario.Await(write).ok());
  disk.conditions = {};
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(FoundBugs, OneLostRequestToTheLogDoesNotHoldUpReads) {
  Scenario scenario(Scenario::Nodes(3));
  User& user = scenario.AddUser("user");
  scenario.cluster.log.conditions = {.away = true, .time_to_fail = {4s, 4s}};
  const Future<Status> read = scenario.Read(user, scenario.whole_step);
  scenario.world.RunFor(450ms);
  scenario.cluster.log.conditions = {};
  scenario.world.RunFor(1500ms);
  EXPECT_TRUE(read.ready());
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(FoundBugs, AClusterThatOnceDrainedANodeCanBeRecovered) {
  Scenario scenario(Scenario::Nodes(3));
  scenario.world.Run(scenario.testbed.Drain(scenario.cluster.machines[2]));
  ASSERT_TRUE(scenario.Await(scenario.Write(scenario.AddUser("user"), scenario.one_chunk)).ok());
  scenario.world.Run(scenario.testbed.Flush());
  ASSERT_TRUE(scenario.world.Run(scenario.testbed.RecoverFromLossOfLog()));
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(FoundBugs, ANewCommitterHearsFromTheOthersBeforeItSeatsAHungDisk) {
  NodeOptions options = Scenario::Nodes(3);
  options.shards = 1;
  std::optional<Scenario> story;
  std::uint64_t seed = 0;
  // The shard is on the first two nodes.
  while (story.emplace(options, ++seed).Committer().index == 2) {
  }
  Scenario& scenario = *story;
  scenario.Committer().disk.conditions.latency = {20s, 20s};
  scenario.AwaitRecord(IsExpulsion);
  scenario.Hold([](const Message& m) { return m.from == "n3"; });
  scenario.world.RunFor(600ms);
  scenario.Release();
  EXPECT_FALSE(scenario.LogsWithin(5s, IsExpulsion));
}

TEST(FoundBugs, ANodeWhoseDiskRecoveredStandsInForOneWhoseDiskStalls) {
  Scenario scenario(Scenario::Nodes(3));
  User& user = scenario.AddUser("user");
  const std::size_t committer = scenario.Committer().index;
  for (const std::size_t victim : {committer + 1, committer + 2}) {
    SimDisk& disk = scenario.cluster.machines[victim % 3].disk;
    disk.conditions.latency = {4s, 4s};
    const Future<Status> write = scenario.Write(user, scenario.whole_step);
    scenario.world.RunFor(3s);
    EXPECT_TRUE(write.ready());
    disk.conditions = {};
    scenario.world.RunFor(2s);
  }
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(FoundBugs, AHungDiskIsNoticedWhileNobodyWrites) {
  Scenario scenario(Scenario::Nodes(3));
  User& user = scenario.AddUser("user");
  scenario.world.Run(scenario.testbed.Flush());
  ASSERT_TRUE(scenario.world.Run(Evict(scenario.testbed.client, false)).ok());
  SimDisk& disk = scenario.Keepers().front()->disk;
  disk.conditions.latency = {20s, 20s};
  const Future<Status> read = scenario.Read(user, scenario.whole_step);
  scenario.world.RunFor(3s);
  EXPECT_TRUE(read.ready());
  disk.conditions = {};
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(FoundBugs, ACandidateThatWaitsForEtcdStillSendsHeartbeats) {
  Scenario scenario(Scenario::Nodes(3));
  scenario.cluster.log.conditions.away = true;
  scenario.world.RunFor(8s);
  std::set<std::string> heard;
  scenario.Hold([&heard](const Message& message) {
    if (message.Calls<HeartbeatMethod>()) heard.insert(message.from);
    return false;
  });
  scenario.world.RunFor(500ms);
  scenario.Release();
  scenario.cluster.log.conditions.away = false;
  EXPECT_EQ(heard.size(), 3U);
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(FoundBugs, AFetchOfPiecesDoesNotWaitForANodeThatWasExpelled) {
  NodeOptions options = Scenario::Nodes(5);
  options.shards = 1;
  Scenario scenario(options);
  scenario.cluster.archive.read_only = true;
  ASSERT_TRUE(scenario.Await(scenario.Write(scenario.AddUser("user"), scenario.one_chunk)).ok());
  std::vector<Machine*> keepers = scenario.Keepers();
  std::ranges::sort(keepers, {}, &Machine::index);  // The order in which they are asked.
  scenario.Hold([&](const Message& message) {
    return message.Calls<FetchPiecesMethod>() && message.to == keepers[0]->host;
  });
  Scope draining;
  scenario.world.Run(
      [&]() -> Task<> { co_return draining.Spawn(scenario.testbed.Drain(*keepers[1])); }());
  std::uint64_t joiner = 0;
  scenario.AwaitRecord([&joiner](const pb::Record& record) {
    if (record.has_move()) joiner = record.move().member();
    return record.has_move();
  });
  scenario.AwaitHeld();
  keepers[0]->process->Pause();
  scenario.AwaitRecord(IsExpulsion);
  EXPECT_TRUE(scenario.LogsWithin(1s, [joiner](const pb::Record& record) {
    return record.move().member() == joiner && record.move().role() == pb::ROLE_SERVING;
  }));
}

TEST(FoundBugs, OneBurstOfColdReadsDoesNotLetAHighReadStarveTheOthers) {
  NodeOptions options = Scenario::Nodes(2);
  options.shards = 1;
  options.prefetch = "off";
  Scenario scenario(options);
  User& normal = scenario.AddUser("normal");
  User& high = scenario.AddUser("high", {.priority = Priority::kHigh});
  scenario.world.Run(scenario.testbed.Flush());
  scenario.cluster.archive.conditions.latency = {5ms, 5ms};
  const auto time_cold_read = [&](User& user) {
    EXPECT_TRUE(scenario.world.Run(Evict(scenario.testbed.client, true)).ok());
    const Duration began = scenario.world.now();
    EXPECT_TRUE(scenario.Await(scenario.Read(user, scenario.whole_step)).ok());
    return scenario.world.now() - began;
  };
  time_cold_read(normal);
  time_cold_read(high);
  EXPECT_LT(time_cold_read(normal), 500ms);
}

// Without its identity, a node cannot tell that its journal is of another life.
TEST(FoundBugs, PiecesOfALongerLifeDoNotFillTheDiskForGood) {
  NodeOptions options = Scenario::Nodes(3);
  options.disk_bytes = 640 * kKiB;
  options.write_window = 2s;
  Scenario scenario(options);
  World& world = scenario.world;
  world.Run(scenario.testbed.Flush());
  ASSERT_TRUE(world.Run(scenario.testbed.BackUp()).ok());
  ASSERT_TRUE(world.Run(scenario.testbed.RestoreBackup()));
  world.RunFor(10min);
  scenario.cluster.archive.read_only = true;
  User& user = scenario.AddUser("user");
  while (scenario.Await(scenario.Write(user, scenario.whole_step)).ok()) {
  }
  scenario.cluster.archive.read_only = false;
  for (Machine& machine : scenario.cluster.machines) machine.disk.file("identity").FlipBit(0, 0);
  ASSERT_TRUE(world.Run(scenario.testbed.RestoreBackup()));
  EXPECT_EQ(
      scenario.Await(scenario.Write(scenario.AddUser("later"), scenario.whole_step)).message(), "");
}

TEST(FoundBugs, RanksDoNotWaitAtACommitterThatWasDeposed) {
  Scenario scenario(Scenario::Nodes(3));
  Machine& old = scenario.Committer();
  User& rank = scenario.AddUser("rank");
  pb::Change part;
  part.set_id_low(1);
  part.set_began(Raw(scenario.world.Run(scenario.testbed.client.RecentPosition())));
  part.mutable_share()->set_id_low(2);
  part.mutable_share()->set_ranks(2);
  const auto send = [&]() -> Task<Status> {
    co_return (co_await rank.client->caller().Call<CommitMethod>(old.address, part, kNever))
        .status();
  };
  const Future<Status> sent_away = Scenario::Start(rank, send());
  scenario.world.RunFor(100ms);
  ASSERT_FALSE(sent_away.ready());
  old.process->Pause();
  scenario.AwaitRecord([](const pb::Record& record) { return record.has_lead(); });
  old.process->Resume();
  scenario.world.RunFor(500ms);
  EXPECT_TRUE(sent_away.ready());
}

// The committer is back at its old address, but has yet to be elected again.
TEST(FoundBugs, ARankThatGivesUpIsHeardThoughTheCommitterRestarts) {
  Scenario scenario(Scenario::Nodes(3));
  User& rank = scenario.AddUser("rank");
  Machine& committer = scenario.Committer();
  scenario.cluster.PowerOff(committer, 100ms);
  scenario.AwaitRecord([](const pb::Record& record) { return record.has_register_member(); });
  scenario.world.network().Reset("rank");
  const Transaction part{.share = RankPart{.key = "k", .rank = 0, .ranks = 2, .abandoned = true}};
  const auto give_up = [&]() -> Task<Status> {
    co_return (co_await Commit(*rank.client, part)).status();
  };
  Scenario::Start(rank, give_up());
  EXPECT_TRUE(scenario.LogsWithin(3s, [](const pb::Record& r) { return r.change().give_up(); }));
}

// In S3, two listings within one second have the same time.
TEST(FoundBugs, AnAttachThatNeverCommitsLeavesNoIndexOfAShardBehind) {
  for (std::uint64_t seed = 1, tried = 0; tried < 30; ++seed) {
    World world(seed);
    Testbed testbed(world, {Scenario::Nodes(2)});
    Witness& witness = testbed.witness;
    ArraySpec spec = Scenario::Tiles();
    spec.shape = {1, 8, 8};
    ArrayModel& array = witness.AddArray(spec, kValueBytes, 1);
    array.takes_files = true;
    witness.MakeFiles(array);
    const SourcePart& part = array.parts.front();
    if (!testbed.sources.IsBucket(part.path) || !part.zarr || part.zarr->shards.empty()) continue;
    ++tried;
    Client& client = testbed.client;
    world.Run(testbed.AwaitWhole());
    ASSERT_TRUE(world.Run(Commit(client, {.edits = {edit::CreateArray{array.spec}}})).ok());
    const ArrayId id = (*world.Run(OpenArray(client, spec.name)))->array_id();
    testbed.sources.on_tape.insert(part.path);  // So that the first attach reads no index.
    const auto first = world.Run(PrepareSource(client, id, 0, array.parts));
    testbed.sources.attached.insert(part.path);
    testbed.sources.Spoil();
    std::ignore = world.Run(PrepareSource(client, id, 0, array.parts));
    testbed.sources.Restore();
    ASSERT_TRUE(world.Run(Commit(client, {.edits = {*first}})).ok());
    const Handle handle = *world.Run(witness.Open(client, array));
    EXPECT_EQ(world.Run(witness.Read(testbed.client, handle, {array.Slab(0, 1)})).message(), "");
    EXPECT_FALSE(witness.Verdict().has_value()) << seed;
  }
}

TEST(FoundBugs, ARecoveryPointThatIsSlowToStoreIsNotOvertakenForEver) {
  NodeOptions options = Scenario::Nodes(3);
  options.checkpoint_interval = 100ms;
  Scenario scenario(options);
  scenario.world.Run(scenario.testbed.Flush());
  scenario.cluster.archive.conditions.latency = {100ms, 100ms};
  Client& client = scenario.testbed.client;
  const auto edit = [&]() -> Task<> {
    for (int i = 0;; ++i, co_await Sleep(50ms)) {
      const Transaction create{.edits = {edit::CreateGroup{fmt::format("g{}", i)}}};
      std::ignore = co_await Commit(client, create);
    }
  };
  Scope editing;
  editing.Spawn(edit());
  scenario.world.RunFor(1s);
  Scope flushing;
  flushing.Spawn(scenario.testbed.Flush());
  scenario.world.RunFor(30s);
  EXPECT_EQ(flushing.size(), 0);
}

TEST(FoundBugs, AWriteThatIsHeldBackWaitsForItsTimeoutThoughItExpires) {
  NodeOptions options = Scenario::Nodes(3);
  options.write_window = 2s;
  options.limits.unarchived_commits = 1;
  Scenario scenario(options);
  User& user = scenario.AddUser("user", {.timeout = 60s});
  scenario.world.Run(scenario.testbed.Flush());
  scenario.cluster.archive.read_only = true;
  ASSERT_TRUE(scenario.Await(scenario.Write(user, scenario.one_chunk)).ok());
  const Future<Status> write = scenario.Write(user, scenario.one_chunk);
  scenario.world.RunFor(20s);
  scenario.cluster.archive.read_only = false;
  EXPECT_EQ(scenario.Await(write).message(), "");
}

TEST(FoundBugs, ANodeInQuarantineHelpsToReplaceTheCommitter) {
  Scenario scenario(Scenario::Nodes(3));
  Machine& committer = scenario.Committer();
  const Machine& sick = scenario.cluster.machines[(committer.index + 1) % 3];
  User& user = scenario.AddUser("user");
  scenario.world.network().host_links[sick.host].latency = 50ms;
  scenario.AwaitRecord([](const pb::Record& record) { return record.has_quarantine(); });
  scenario.world.network().host_links.clear();
  scenario.world.RunFor(3s);
  scenario.cluster.PowerOff(committer, 1h);
  const Duration began = scenario.world.now();
  EXPECT_EQ(scenario.Await(scenario.Write(user, scenario.whole_step)).message(), "");
  EXPECT_LT(scenario.world.now() - began, 3s);
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(FoundBugs, ANodeWhoseDiskHasRecoveredStandsInForASickOne) {
  Scenario scenario(Scenario::Nodes(3));
  const std::size_t committer = scenario.Committer().index;
  SimDisk& disk = scenario.cluster.machines[(committer + 1) % 3].disk;
  const Machine& sick = scenario.cluster.machines[(committer + 2) % 3];
  User& user = scenario.AddUser("user");
  const DurationRange usual = std::exchange(disk.conditions.latency, {3s, 3s});
  const Future<Status> write = scenario.Write(user, scenario.whole_step);
  scenario.AwaitRecord(IsExpulsion);
  disk.conditions.latency = usual;
  ASSERT_TRUE(scenario.Await(write).ok());
  scenario.world.RunFor(5s);

  scenario.world.network().host_links[sick.host].latency = 50ms;
  EXPECT_TRUE(scenario.LogsWithin(3s, &pb::Record::has_quarantine));
  scenario.world.RunFor(2s);
  const Duration began = scenario.world.now();
  EXPECT_EQ(scenario.Await(scenario.Write(user, scenario.whole_step)).message(), "");
  EXPECT_LT(scenario.world.now() - began, 50ms);
  scenario.world.network().host_links.clear();
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(FoundBugs, AWriteThatStagesAgainForLongerThanItsWindowLearnsItsOutcome) {
  NodeOptions options = Scenario::Nodes(3);
  options.write_window = 6s;
  Scenario scenario(options);
  Machine& member = scenario.cluster.machines[(scenario.Committer().index + 1) % 3];
  User& user = scenario.AddUser("user", {.timeout = 60s});
  scenario.Hold([](const Message& m) { return m.from == "user" && m.Calls<CommitMethod>(); });
  const Future<Status> write = scenario.Write(user, scenario.whole_step);
  scenario.AwaitHeld();
  scenario.cluster.Kill(member, 0s);
  scenario.world.RunFor(2s);
  scenario.Hold([](const Message& m) { return m.from == "user" && m.Calls<StageMethod>(); });
  scenario.AwaitHeld();
  scenario.world.RunFor(3 * options.write_window);
  scenario.Release();
  EXPECT_EQ(scenario.Await(write).message(), "");
  EXPECT_EQ(scenario.Finish(), "");
}

// Gives how long the cluster takes to settle after many small commits to a billed archive.
Duration SettleAfterSmallCommits(std::int64_t most_slice_bytes) {
  NodeOptions options = Scenario::Nodes(2);
  options.shards = 1;
  options.checkpoint_interval = 1h;
  options.limits.most_slice_bytes = most_slice_bytes;
  ArraySpec spec = Scenario::Tiles();
  spec.shape = {2, 40, 32};
  Scenario scenario(options, 1, spec);
  scenario.cluster.archive.billed = true;
  scenario.world.Run(scenario.testbed.Flush());
  User& user = scenario.AddUser("user");
  for (std::int64_t y = 0; y < 40; y += 2) {
    for (std::int64_t x = 0; x < 32; x += 2)
      EXPECT_TRUE(scenario.Await(scenario.Write(user, {{0, 1}, {y, y + 2}, {x, x + 2}})).ok());
  }
  const Duration began = scenario.world.now();
  EXPECT_EQ(scenario.Finish(), "");
  return scenario.world.now() - began;
}

TEST(FoundBugs, ManySmallCommitsFlushSlowlyOnlyIfARunCapsTheirSlices) {
  EXPECT_LT(SettleAfterSmallCommits(NodeLimits().most_slice_bytes), 15s);
  EXPECT_GT(SettleAfterSmallCommits(1), 120s);
}

// Node 1 has a machine to itself, and has yet to join. Nodes 2 and 3 share one, as do 4 and 5.
class LateFounder : public testing::Test {
 protected:
  LateFounder() {
    late.Pause();
    world.RunFor(3s);
    world.Run(testbed.Rebalance());
    world.Run(testbed.OpenArrays());
  }
  Task<Status> Drain(std::uint32_t node) {
    pb::AdminRequest request;
    request.set_drain(node);
    co_return (co_await Administer(testbed.client, request)).status();
  }
  Status Write() { return world.Run(testbed.witness.Write(testbed.client, {{&array, step}})); }

  World world;
  Testbed testbed{world, {.node = Scenario::Nodes(5), .nodes_in_pairs = true}};
  Process& late = *testbed.cluster.machines[0].process;
  ArrayModel& array = testbed.witness.AddArray(Scenario::Tiles(), kValueBytes, 4);
  const Box step = array.Slab(0, 1);
};

TEST_F(LateFounder, KeepsTheSecondMachineFromBeingDrained) {
  EXPECT_EQ(world.Run(Drain(4)).message(), "");
  EXPECT_NE(world.Run(Drain(5)).message().find("4 of the 5 founding nodes"), std::string::npos);
  world.RunFor(5s);
  EXPECT_EQ(Write().message(), "");
  late.Resume();
  world.Run(testbed.Drain(testbed.cluster.machines[4]));
  EXPECT_EQ(Write().message(), "");
  EXPECT_FALSE(testbed.witness.Verdict());
}

TEST_F(LateFounder, KeepsWritesOffOneMachineThoughTwoDrainsOvertakeEachOther) {
  testbed.cluster.log.conditions.latency = {20ms, 20ms};
  std::vector<Task<Status>> drains;
  for (const std::uint32_t node : {4, 5}) drains.push_back(Drain(node));
  world.Run(WhenAll(std::move(drains)));
  world.RunFor(5s);
  std::ignore = Write();
  late.Resume();
  world.RunFor(5s);
  EXPECT_EQ(Write().message(), "");
  EXPECT_FALSE(testbed.witness.Verdict());
}

TEST(FoundBugs, ARecoveredClusterDoesNotWaitForItsFounders) {
  World world;
  Testbed testbed(world, {Scenario::Nodes(3)});
  Machine& late = testbed.cluster.machines[2];
  late.process->Pause();
  const Transaction edit{.edits = {edit::CreateGroup{"empty"}}};
  ASSERT_TRUE(world.Run(Commit(testbed.client, edit)).ok());
  world.Run(testbed.Flush());
  late.drained = true;  // It never comes.
  EXPECT_TRUE(world.Run(testbed.RecoverFromLossOfLog()));
}

}  // namespace
}  // namespace upwell::sim
