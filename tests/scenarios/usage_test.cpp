// The room that names hold, and their quotas.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/catalog/history.h"
#include "client/catalog/room_usage.h"
#include "client/catalog/snapshots.h"
#include "client/cluster/metadata.h"
#include "client/history/revert.h"
#include "log/state/users.h"
#include "scenarios/stage.h"
#include "sim/cluster/rationer.h"

namespace upwell::sim {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

// Each step of an array is 8 chunks that do not compress.
class Room : public testing::Test {
 protected:
  static constexpr std::int64_t kStepBytes = 8 * kKiB;

  static NodeOptions Options() {
    NodeOptions options = Stage::WithUsers(3);
    options.memory_bytes = 16 * kMiB;
    options.disk_bytes = 256 * kMiB;
    options.limits.index_page_rows = 16;
    return options;
  }

  Room() { scenario_.cluster.on_durable = {}; }

  Status Change(const Transaction& change) { return world_.Run(Commit(admin_, change)).status(); }
  std::uint64_t Create(const std::string& name) {
    const ArraySpec spec{.name = name,
                         .shape = {1000, kStepBytes},
                         .dtype = "S1",
                         .chunks = {1, kStepBytes / 8},
                         .codec = "none"};
    EXPECT_EQ(Change({.edits = {edit::CreateArray{spec}}}).message(), "");
    return Raw((*world_.Run(OpenArray(admin_, name)))->array_id());
  }
  Task<Status> WriteSteps(Client& client, std::uint64_t array, Range steps) {
    std::string cells(steps.count() * kStepBytes, '?');
    for (char& cell : cells) cell = static_cast<char>(world_.dice().Bits());
    const Transaction change{
        .writes = {{array, {steps, {0, kStepBytes}}, std::as_bytes(std::span(cells))}}};
    co_return (co_await Commit(client, change)).status();
  }
  Status Write(std::uint64_t array, Range steps) {
    return world_.Run(WriteSteps(admin_, array, steps));
  }
  Client& Enrol(const upwell::User& user) {
    upwell::User with_ocean = user;
    with_ocean.read.push_back(scenario_.array.spec.name);
    EXPECT_TRUE(world_.Run(AddUser(admin_, with_ocean, user.name)).ok());
    return users_.emplace_back(world_.runtime(),
                               std::make_shared<ClusterView>(scenario_.cluster.seeds()),
                               ClientOptions{.token = user.name});
  }
  void Flush() { world_.Run(scenario_.testbed.Flush()); }
  RoomUsage UsageOf(const std::string& name) { return *world_.Run(GetUsage(admin_, name)); }
  // Live, history, snapshots and unarchived. A block has a small header.
  std::array<std::int64_t, 4> StepsOf(const std::string& name) {
    const RoomUsage room = UsageOf(name);
    const std::int64_t stored = kStepBytes + std::int64_t{8} * 16;
    EXPECT_EQ((room.stored_bytes - room.unarchived_bytes) % stored, 0);
    return {room.live_bytes / stored, room.history_bytes / stored, room.snapshot_bytes / stored,
            room.unarchived_bytes / kStepBytes};
  }
  void Limit(const std::string& name, std::optional<std::int64_t> bytes) {
    EXPECT_EQ(world_.Run(SetQuota(admin_, name, bytes)).message(), "");
  }
  void RestartOnEmptyDisks() {
    for (Machine& machine : scenario_.cluster.machines) {
      scenario_.cluster.PowerOff(machine, 1ms);
      machine.disk.Restore({});
    }
    scenario_.AwaitWhole();
  }

  Scenario scenario_{Options()};
  World& world_ = scenario_.world;
  Client& admin_ = scenario_.testbed.client;
  std::list<Client> users_;
};

TEST_F(Room, OfASnapshotIsFreedThoughAnotherOfThatInstantStays) {
  const std::uint64_t array = Create("forecast");
  Create("scratch");
  scenario_.KeepNoHistory("forecast");
  ASSERT_TRUE(Write(array, {0, 4}).ok());
  const auto kept = world_.Run(TakeSnapshot(admin_, ArrayId{array}, {}, "kept"));
  ASSERT_TRUE(Change({.edits = {edit::Remove{"scratch"}}}).ok());
  ASSERT_TRUE(Write(array, {0, 4}).ok());
  Flush();
  ASSERT_TRUE(world_.Run(ReleaseSnapshot(admin_, *kept)).ok());
  Flush();
  const auto rooms = world_.Run(WalkArchive(world_, scenario_.cluster.archive));
  EXPECT_EQ(rooms->at("forecast").history_bytes, 0);
}

TEST_F(Room, FollowsOverwritesDropsRenamesDeletesAndRevertsAtOnce) {
  const std::uint64_t array = Create("forecast/t");
  Client& ana = Enrol({.name = "ana", .read = {"forecast"}, .write = {"research"}});
  ASSERT_TRUE(Write(array, {0, 40}).ok());
  EXPECT_THAT(StepsOf("forecast"), ElementsAre(0, 0, 0, 40));
  Flush();
  EXPECT_THAT(StepsOf("forecast"), ElementsAre(40, 0, 0, 0));
  ASSERT_TRUE(Write(array, {0, 3}).ok());
  const auto kept = world_.Run(TakeSnapshot(ana, {}, "forecast", "research/kept"));
  ASSERT_TRUE(Write(array, {2, 7}).ok());
  Flush();
  EXPECT_THAT(StepsOf("forecast"), ElementsAre(40, 3, 5, 0));
  EXPECT_THAT(UsageOf("forecast/t").snapshots, ElementsAre(Pair("ana", testing::_)));

  ASSERT_TRUE(Change({.edits = {edit::Drop{array, 5, 11}}}).ok());
  EXPECT_THAT(StepsOf("forecast"), ElementsAre(34, 5, 9, 0));
  ASSERT_TRUE(Change({.edits = {edit::Rename{"forecast", "old"}}}).ok());
  EXPECT_THAT(StepsOf("forecast"), ElementsAre(0, 0, 0, 0));
  EXPECT_THAT(StepsOf("old"), ElementsAre(34, 5, 9, 0));
  ASSERT_TRUE(Change({.edits = {edit::Remove{"old"}}}).ok());
  EXPECT_THAT(StepsOf("old"), ElementsAre(0, 8, 40, 0));
  ASSERT_TRUE(world_.Run(ReleaseSnapshot(admin_, *kept)).ok());
  EXPECT_THAT(StepsOf("old"), ElementsAre(0, 48, 0, 0));
  const auto moments = world_.Run(ListHistory(admin_, "old"));
  ASSERT_TRUE(world_.Run(Revert(admin_, "old", moments->front().snapshot)).ok());
  EXPECT_THAT(StepsOf("old"), ElementsAre(34, 14, 0, 0));

  Flush();
  RestartOnEmptyDisks();
  const auto walked = *world_.Run(WalkArchive(world_, scenario_.cluster.archive));
  EXPECT_EQ(UsageOf("old").live_bytes, walked.at("old").live_bytes);
  EXPECT_EQ(UsageOf("old").history_bytes, walked.at("old").history_bytes);
  ASSERT_TRUE(world_.Run(PurgeHistory(admin_, "")).ok());
  EXPECT_THAT(StepsOf("old"), ElementsAre(34, 0, 0, 0));
}

TEST_F(Room, IsKnownAfterARestartWithoutAWalkAndEvenIfItsSumsAreSpoiled) {
  const std::uint64_t array = Create("forecast/t");
  ASSERT_TRUE(Write(array, {0, 900}).ok());
  Flush();
  world_.RunFor(5s);
  ASSERT_TRUE(Write(array, {900, 901}).ok());  // The stored sums lack this.
  Flush();
  SimArchive& archive = scenario_.cluster.archive;
  const auto pages_to_count = [&] {
    RestartOnEmptyDisks();
    EXPECT_THAT(StepsOf("forecast"), ElementsAre(901, 0, 0, 0));
    return scenario_.Total("index_pages_counted");
  };
  EXPECT_LT(pages_to_count(), 60);
  archive.objects.erase("counts/0");
  archive.objects.at("counts/1").back() ^= 1;
  archive.objects.at("counts/2") = "not a block";
  EXPECT_GT(pages_to_count(), 450);

  ASSERT_TRUE(Change({.edits = {edit::Remove{"forecast"}, edit::Remove{"ocean"}}}).ok());
  ASSERT_TRUE(world_.Run(PurgeHistory(admin_, "")).ok());
  Flush();
  world_.RunFor(2min);
  EXPECT_FALSE(archive.objects.contains("counts/1"));
}

TEST_F(Room, CountsEachShardOnceWhileNodesFailAndReturn) {
  ASSERT_TRUE(Write(Create("forecast/t"), {0, 50}).ok());
  Flush();
  for (Machine& machine : scenario_.cluster.machines) {
    scenario_.cluster.PowerOff(machine, 3s);
    for (const Duration end = world_.now() + 8s; world_.now() < end; world_.RunFor(20ms))
      ASSERT_THAT(StepsOf("forecast"), ElementsAre(50, 0, 0, 0));
  }
}

TEST_F(Room, IsCountedAndLimitedOnTheShardsThatAGrowthAdds) {
  const std::uint64_t array = Create("research/t");
  Limit("research", 41 * kStepBytes);
  ASSERT_TRUE(Write(array, {0, 10}).ok());
  Flush();
  while (scenario_.cluster.machines.size() < 6) scenario_.cluster.AddMachine();
  for (const Duration end = world_.now() + 3s; world_.now() < end; world_.RunFor(5ms))
    ASSERT_THAT(StepsOf("research"), ElementsAre(10, 0, 0, 0));
  scenario_.AwaitWhole();
  for (std::int64_t step = 10; step < 40; ++step, world_.RunFor(100ms))
    ASSERT_EQ(Write(array, {step, step + 1}).message(), "");
  ASSERT_FALSE((*world_.Run(OpenArray(admin_, "research/t")))->layout().epochs.empty());
  EXPECT_EQ(Write(array, {40, 42}).code(), Code::kQuotaExceeded);
  Flush();
  RestartOnEmptyDisks();
  EXPECT_THAT(StepsOf("research"), ElementsAre(40, 0, 0, 0));
  EXPECT_EQ(Write(array, {40, 42}).code(), Code::kQuotaExceeded);
}

TEST_F(Room, IsShownAsFarAsOneMayReadAndLimitedOnlyByAnAdmin) {
  ASSERT_TRUE(Write(Create("research/ana/t"), {0, 1}).ok());
  ASSERT_TRUE(Write(Create("research/bo/t"), {0, 2}).ok());
  Limit("secret", 1);
  Client& ana = Enrol({.name = "ana", .write = {"research/ana"}});
  const RoomUsage all = *world_.Run(GetUsage(ana, ""));
  EXPECT_THAT(all.parts, ElementsAre(testing::Field(&RoomUsage::name, "ocean"),
                                     testing::Field(&RoomUsage::stored_bytes, kStepBytes)));
  EXPECT_EQ(world_.Run(GetUsage(ana, "research/bo")).code(), Code::kPermissionDenied);
  EXPECT_EQ(world_.Run(SetQuota(ana, "research/ana", kGiB)).code(), Code::kPermissionDenied);
  EXPECT_EQ(world_.Run(SetQuota(ana, "secret", std::nullopt)).code(), Code::kPermissionDenied);
  EXPECT_EQ(world_.Run(SetQuota(admin_, "research", -1)).code(), Code::kInvalidArgument);
  EXPECT_EQ(world_.Run(GetUsage(admin_, "a//b")).code(), Code::kInvalidArgument);
}

TEST_F(Room, AQuotaRefusesWritesButNoDeleteAndFreesNothing) {
  const std::uint64_t array = Create("research/ana/t");
  const std::uint64_t other = Create("research-2");
  Limit("research", 21 * kStepBytes);
  ASSERT_TRUE(Write(array, {0, 20}).ok());
  const Status refused = Write(array, {20, 22});
  EXPECT_EQ(refused.code(), Code::kQuotaExceeded);
  EXPECT_THAT(refused.message(), HasSubstr("'research' holds 163.8 kB of its quota of 172 kB"));
  EXPECT_TRUE(Write(other, {0, 30}).ok());
  Limit("research", 0);
  Flush();
  RestartOnEmptyDisks();
  EXPECT_EQ(Write(array, {0, 1}).code(), Code::kQuotaExceeded);
  EXPECT_EQ(Write(Create(StagingGroupFor("1", "research/new") + "/t"), {0, 1}).code(),
            Code::kQuotaExceeded);
  EXPECT_THAT(StepsOf("research"), ElementsAre(20, 0, 0, 0));

  Limit("research", 21 * kStepBytes);
  EXPECT_TRUE(Change({.edits = {edit::Drop{array, 0, 10}}}).ok());
  EXPECT_EQ(Write(array, {20, 22}).code(), Code::kQuotaExceeded);  // History holds them.
  EXPECT_TRUE(world_.Run(PurgeHistory(admin_, "research")).ok());
  EXPECT_EQ(Write(array, {20, 22}).message(), "");
  Limit("research", 0);
  EXPECT_TRUE(Change({.edits = {edit::Remove{"research"}}}).ok());
  Limit("research", std::nullopt);
  EXPECT_EQ(Write(Create("research"), {0, 100}).message(), "");
}

TEST_F(Room, AQuotaThatIsSetAgainCountsWhatWasWrittenWithoutIt) {
  const std::uint64_t array = Create("research/t");
  Limit("other", 1);
  Limit("research", 10 * kStepBytes);
  ASSERT_TRUE(Write(array, {0, 1}).ok());
  Limit("research", std::nullopt);
  ASSERT_TRUE(Write(array, {1, 10}).ok());
  Limit("research", 10 * kStepBytes);
  EXPECT_EQ(Write(array, {10, 11}).code(), Code::kQuotaExceeded);
}

TEST_F(Room, OnlyTheSnapshotsOfThoseWhoMayWriteThereFillAQuota) {
  const std::uint64_t array = Create("forecast/t");
  Client& ana = Enrol({.name = "ana", .read = {"forecast"}, .write = {"research"}});
  Client& model = Enrol({.name = "model", .write = {"forecast"}});
  scenario_.KeepNoHistory("forecast");
  Limit("forecast", 25 * kStepBytes);
  for (const auto& [taker, name, code] : {std::tuple(&ana, "research/kept", Code::kOk),
                                          std::tuple(&model, "kept", Code::kQuotaExceeded)}) {
    const std::int64_t first = code == Code::kOk ? 0 : 100;
    ASSERT_TRUE(Write(array, {first, first + 20}).ok());
    ASSERT_TRUE(world_.Run(TakeSnapshot(*taker, {}, "forecast", name)).ok());
    ASSERT_TRUE(Change({.edits = {edit::Drop{array, first, first + 20}}}).ok());
    Flush();
    EXPECT_EQ(Write(array, {first + 20, first + 40}).code(), code);
    ASSERT_TRUE(Change({.edits = {edit::Drop{array, first + 20, first + 40}}}).ok());
    Flush();
  }
}

TEST_F(Room, RacingWritersFillAQuotaAndDoNotPassItAcrossAnElection) {
  const std::uint64_t array = Create("research/t");
  Limit("research", 400 * kStepBytes);
  std::int64_t next = 0;
  const auto fill = [&](Client& client) -> Task<Status> {
    for (;; co_await Sleep(50ms)) {
      const std::int64_t step = next++;
      const Status written = co_await WriteSteps(client, array, {step, step + 1});
      if (written.code() == Code::kQuotaExceeded || next > 900) co_return written;
    }
  };
  std::vector<Future<Status>> ends;
  for (int i = 0; i < 16; ++i) {
    User& user = scenario_.AddUser(fmt::format("writer{}", i));
    ends.push_back(Scenario::Start(user, fill(*user.client)));
  }
  world_.RunFor(800ms);
  ASSERT_LT(next, 400);
  scenario_.cluster.PowerOff(scenario_.Committer(), 5s);
  for (const Future<Status>& end : ends)
    EXPECT_EQ(scenario_.Await(end).code(), Code::kQuotaExceeded);
  Flush();
  EXPECT_THAT(StepsOf("research")[0], testing::AllOf(testing::Ge(370), testing::Le(400)));
}

}  // namespace
}  // namespace upwell::sim
