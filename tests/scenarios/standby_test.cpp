// A standby, a second site that takes over while the first still runs, and the way back.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/catalog/history.h"
#include "client/catalog/sources.h"
#include "client/cluster/calls.h"
#include "client/cluster/metadata.h"
#include "client/read/read.h"
#include "client/write/write.h"
#include "node/standby/standby_methods.h"
#include "recovery/backup.h"
#include "recovery/take_over.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

using testing::HasSubstr;

constexpr std::int64_t kSeaCells = 48;
constexpr Duration kSiteInterval = 2s;

NodeOptions SiteNodes(int count = 3) {
  NodeOptions options = Scenario::Nodes(count);
  options.shards = 2 * count;
  options.checkpoint_interval = kSiteInterval;
  options.limits.standby_readable_intervals = 0;
  return options;
}

// What a program sees of one site. Each write gives all cells of "sea" one value.
class SiteUser {
 public:
  SiteUser(World& world, const Cluster& cluster)
      : client(world.runtime(), std::make_shared<ClusterView>(cluster.seeds())), world_(world) {}

  Task<Status> Fill(std::int64_t value) {
    UPWELL_CO_LET(sea, co_await OpenArray(client, "sea"));
    const std::vector cells(kSeaCells, value);
    const BoxWrite write{Raw(sea->array_id()), all_, std::as_bytes(std::span(cells))};
    const Transaction transaction{.writes = {write}};
    co_return (co_await Commit(client, transaction)).status();
  }
  // -1 unless all cells can be read, and agree.
  std::int64_t Value() {
    std::vector<std::int64_t> cells(kSeaCells);
    const auto sea = world_.Run(OpenArray(client, "sea"));
    EXPECT_EQ(sea.status().message(), "");
    if (!sea.ok()) return -1;
    const auto read =
        world_.Run(Read(client, **sea, {&all_, 1}, std::as_writable_bytes(std::span(cells))));
    EXPECT_EQ(read.status().message(), "");
    return read.ok() && std::ranges::count(cells, cells[0]) == kSeaCells ? cells[0] : -1;
  }
  Task<> Flush() {
    pb::AdminRequest request;
    request.set_flush(true);
    for (bool done = false; !done;) {
      const auto progress = co_await Administer(client, request);
      done = progress.ok() && progress->done;
    }
  }
  Result<pb::StandbyResponse> Standby(std::optional<std::string> place = {}) {
    pb::StandbyRequest request;
    if (place) request.set_place(*place);
    return world_.Run(AskCommitter<StandbyMethod>(client, request, "ask"));
  }
  bool CatchesUp() {
    world_.Run(Flush());
    for (int i = 0; i < 600; ++i, world_.RunFor(100ms)) {
      if (const auto now = Standby(); now.ok() && now->through() > 0 && now->lag_ns() == 0)
        return true;
    }
    return false;
  }

  Client client;

 private:
  World& world_;
  const Box all_{{0, kSeaCells}};
};

// The command of a second site that is far from the standby, or is held up.
class SlowReach final : public Archive {
 public:
  SlowReach(Archive& real, Duration delay) : real_(real), delay_(delay) {}
  Task<Status> Put(std::string name, std::vector<Bytes> parts) override {
    co_await Sleep(delay_);
    co_return co_await real_.Put(name, parts);
  }
  Task<Result<Bytes>> Get(std::string name, std::int64_t offset, std::int64_t size) override {
    return real_.Get(name, offset, size);
  }
  Task<Result<std::vector<ObjectEntry>>> List(std::string folder) override {
    return real_.List(folder);
  }
  Task<Result<std::vector<std::string>>> ListFolders(std::string folder) override {
    return real_.ListFolders(folder);
  }
  Task<Status> Remove(std::string name) override { return real_.Remove(name); }

 private:
  Archive& real_;
  Duration delay_;
};

class TwoSites {
 public:
  explicit TwoSites(std::uint64_t seed = 1, const NodeOptions& options = SiteNodes())
      : scenario(options, seed) {
    scenario.cluster.places["/second"] = &standby;
    second.places["/first"] = &scenario.cluster.archive;
    const ArraySpec sea{.name = "sea", .shape = {kSeaCells}, .dtype = "int64", .chunks = {2}};
    EXPECT_TRUE(world.Run(Commit(first.client, {.edits = {edit::CreateArray{sea}}})).ok());
    EXPECT_TRUE(world.Run(KeepHistory(first.client, "sea", 0s)).ok());
    EXPECT_TRUE(world.Run(first.Fill(value)).ok());
    world.RunFor(kPulseTime);
  }

  void Begin() {
    ASSERT_EQ(first.Standby("/second").status().message(), "");
    ASSERT_TRUE(first.CatchesUp());
  }
  // Each value replaces the last for good, so that there is always something to delete.
  void KeepWriting(Duration pause = 200ms) {
    const auto write = [](TwoSites& self, Duration rest) -> Task<> {
      for (;; co_await Sleep(rest)) {
        const MonotonicTime began = Now();
        if ((co_await self.first.Fill(++self.value)).ok()) ++self.writes;
        self.longest_write = std::max(self.longest_write, Now() - began);
      }
    };
    writing.Spawn(write(*this, pause));
  }
  Result<TakeOver> Take(Duration delay = 0s) {
    SlowReach reach(standby, delay);
    return world.Run(TakeStandbyOver(world.runtime(), second.log, reach));
  }
  SiteUser& StartSecond() {
    for (int i = 0; i < 3; ++i) second.AddMachine();
    return second_user.emplace(world, second);
  }
  // Checks every block of the place's newest moment.
  std::string Damage(SimArchive& place) {
    SimArchive still(world);
    SimArchive copy(world);
    still.objects = place.objects;
    return world.Run(CopyBackup(world.runtime(), still, copy)).status().message();
  }
  static std::int64_t BytesOfShards(const SimArchive& place) {
    std::int64_t bytes = 0;
    for (const auto& [name, object] : place.objects)
      bytes += name.starts_with("shards/") ? std::ssize(object) : 0;
    return bytes;
  }

  static constexpr Duration kPulseTime = 3s;
  Scenario scenario;
  World& world = scenario.world;
  Cluster second{world, scenario.testbed.sources, {.node = SiteNodes(0), .site = "s"}};
  SimArchive& standby = second.archive;
  SiteUser first{world, scenario.cluster};
  std::optional<SiteUser> second_user;
  std::int64_t value = 1;
  std::int64_t writes = 0;
  Duration longest_write{};
  Scope writing;
};

class Standby : public testing::Test, public TwoSites {};

TEST_F(Standby, FollowsByItselfAndSaysHowFarItIsBehind) {
  EXPECT_EQ(scenario.Total("standby_now"), 0);
  Begin();
  world.RunFor(1min);
  EXPECT_EQ(scenario.Total("standby_lag_ns_now"), 0);

  standby.conditions.away = true;
  ASSERT_TRUE(world.Run(first.Fill(2)).ok());
  world.RunFor(30s);
  EXPECT_NEAR(scenario.Total("standby_lag_ns_now") / 1e9, 30, 2);
  EXPECT_THAT(first.Standby()->trouble(), HasSubstr("/second"));
  scenario.cluster.Kill(scenario.Committer(), 1s);
  world.RunFor(30s);
  EXPECT_NEAR(scenario.Total("standby_lag_ns_now") / 1e9, 60, 5);

  standby.conditions.away = false;
  world.RunFor(10s);
  EXPECT_EQ(scenario.Total("standby_lag_ns_now"), 0);
  EXPECT_EQ(first.Standby()->trouble(), "");

  ASSERT_TRUE(first.Standby("").ok());
  ASSERT_TRUE(world.Run(first.Fill(3)).ok());
  world.RunFor(10s);
  EXPECT_EQ(scenario.Total("standby_now"), 0);
  ASSERT_EQ(Take().status().message(), "");
  EXPECT_EQ(StartSecond().Value(), 2);
}

TEST_F(Standby, IsFedByEachOwnerWithOnlyWhatIsNewAndReadsNothingBack) {
  Begin();
  const std::int64_t read_bytes = standby.bytes_read;
  const std::int64_t all = scenario.Total("standby_copied_bytes");
  EXPECT_EQ(read_bytes, 0);
  const ClusterStatus status = *world.Run(GetStatus(first.client));
  for (const NodeStatus& node : status.nodes)
    EXPECT_LT(node.counters.at("standby_copied_bytes"), 2 * all / std::ssize(status.nodes));

  User& user = scenario.AddUser("user");
  ASSERT_TRUE(scenario.Await(scenario.Write(user, scenario.one_chunk)).ok());
  ASSERT_TRUE(first.CatchesUp());
  EXPECT_LT(scenario.Total("standby_copied_bytes") - all, all / 4);
  EXPECT_EQ(Damage(standby), "");
}

TEST_F(Standby, FreesWhatTheArchiveFreesAndGetsBackWhatItLoses) {
  Begin();
  KeepWriting();
  world.RunFor(1min);
  writing.Cancel();
  ASSERT_TRUE(first.CatchesUp());
  world.RunFor(1min);
  EXPECT_LE(BytesOfShards(standby), BytesOfShards(scenario.cluster.archive) * 11 / 10);

  std::erase_if(standby.objects, [](const auto& one) { return one.first.starts_with("shards/"); });
  world.RunFor(40 * kSiteInterval);
  EXPECT_EQ(Damage(standby), "");
}

TEST_F(Standby, ThatHangsOrIsFullSlowsNoWriterAndFillsNoArchive) {
  Begin();
  KeepWriting();
  std::int64_t usual_bytes = 0;
  for (int i = 0; i < 100; ++i, world.RunFor(300ms))
    usual_bytes = std::max(usual_bytes, BytesOfShards(scenario.cluster.archive));
  const Duration usual_write = std::exchange(longest_write, 0s);

  for (const bool hangs : {true, false}) {
    standby.uploads_hang = hangs;
    standby.full = !hangs;
    standby.failing_uploads.clear();
    for (const Machine& machine : scenario.cluster.machines) {
      if (hangs) standby.failing_uploads[machine.host] = 0;
    }
    world.RunFor(1min);
    for (int i = 0; i < 100; ++i, world.RunFor(300ms))
      ASSERT_LE(BytesOfShards(scenario.cluster.archive), 2 * usual_bytes);
    EXPECT_LE(longest_write, 2 * usual_write);
    EXPECT_GT(scenario.Total("standby_lag_ns_now"), Duration(1min).count());
    EXPECT_NE(first.Standby()->trouble(), "");
    EXPECT_EQ(Damage(standby), "");
  }
  standby.full = false;
  writing.Cancel();
  EXPECT_TRUE(first.CatchesUp());
}

TEST_F(Standby, ThatIsSlowerThanTheCheckpointsStillGetsLaterMoments) {
  Begin();
  standby.conditions.latency = {400ms, 400ms};
  KeepWriting();
  for (int i = 0; i < 20; ++i, world.RunFor(5s))
    ASSERT_LT(scenario.Total("standby_lag_ns_now"), Duration(30s).count());
  EXPECT_EQ(Damage(standby), "");
}

class StandbyOfMuchData : public testing::Test {
 protected:
  static NodeOptions ManyShards() {
    NodeOptions options = SiteNodes();
    options.shards = 48;
    return options;
  }
  StandbyOfMuchData() {
    const ArraySpec spec{.name = "old", .shape = {kCells}, .dtype = "uint64", .chunks = {512}};
    EXPECT_TRUE(
        sites.world.Run(Commit(sites.first.client, {.edits = {edit::CreateArray{spec}}})).ok());
    EXPECT_TRUE(sites.world.Run(WriteNoise()).ok());
    sites.world.Run(sites.first.Flush());
  }
  Task<Status> WriteNoise() {
    UPWELL_CO_LET(old, co_await OpenArray(sites.first.client, "old"));
    std::vector<std::uint64_t> cells(kCells);
    for (std::uint64_t& cell : cells) cell = sites.world.runtime().Random();
    const BoxWrite write{Raw(old->array_id()), {{0, kCells}}, std::as_bytes(std::span(cells))};
    const Transaction transaction{.writes = {write}};
    co_return (co_await Commit(sites.first.client, transaction)).status();
  }

  static constexpr std::int64_t kCells = std::int64_t{96} * 512;
  TwoSites sites{/*seed=*/1, ManyShards()};
};

TEST_F(StandbyOfMuchData, LeavesTheArchiveToWritersWhoWaitForIt) {
  SimArchive& archive = sites.scenario.cluster.archive;
  archive.data_latency = 100ms;
  archive.put_rate_bytes_per_s = 32 * kKiB;
  ASSERT_TRUE(sites.first.Standby("/second").ok());
  sites.standby.conditions.away = true;
  const auto flood = [this]() -> Task<> {
    for (;;) std::ignore = co_await WriteNoise();
  };
  Scope flooding;
  flooding.Spawn(flood());
  sites.world.RunFor(1min);

  sites.standby.conditions.away = false;
  const std::int64_t written = archive.bytes_written;
  sites.world.RunFor(1min);
  const std::int64_t copied = sites.scenario.Total("standby_copied_bytes");
  EXPECT_GT(copied, 0);
  EXPECT_LT(copied, (archive.bytes_written - written) / 10);
}

TEST_F(StandbyOfMuchData, CallsOneFailureInALongCopyNoTrouble) {
  sites.standby.put_rate_bytes_per_s = 16 * kKiB;
  ASSERT_TRUE(sites.first.Standby("/second").ok());
  sites.world.RunFor(2s);
  auto& machines = sites.scenario.cluster.machines;
  sites.scenario.cluster.Kill(machines[&machines[0] == &sites.scenario.Committer() ? 1 : 0], 1s);
  const Duration began = sites.world.now();
  for (; sites.first.Standby()->through() == 0; sites.world.RunFor(100ms)) {
    ASSERT_EQ(sites.first.Standby()->trouble(), "");
    ASSERT_LT(sites.world.now() - began, 3min);
  }
  EXPECT_GT(sites.world.now() - began, 10s);
}

TEST_F(StandbyOfMuchData, FinishesAFirstCopyThatOutlastsManyPointsAndReportsNoDamage) {
  sites.standby.put_rate_bytes_per_s = 16 * kKiB;
  sites.KeepWriting();
  const Duration began = sites.world.now();
  ASSERT_TRUE(sites.first.Standby("/second").ok());
  for (; sites.first.Standby()->through() == 0; sites.world.RunFor(500ms)) {
    ASSERT_EQ(sites.first.Standby()->trouble(), "");
    ASSERT_LT(sites.world.now() - began, 3min);
  }
  EXPECT_GT(sites.world.now() - began, 15 * kSiteInterval);
  EXPECT_EQ(sites.Damage(sites.standby), "");
}

TEST_F(Standby, KeepsItsLastWholeMomentWhileTheArchiveLacksCells) {
  Begin();
  standby.conditions.away = true;
  ASSERT_TRUE(world.Run(first.Fill(2)).ok());
  world.Run(first.Flush());
  ASSERT_TRUE(world.Run(Evict(first.client, true)).ok());  // Or the caches would mend it.
  scenario.cluster.archive.spoils_parity = true;
  for (auto& [name, object] : scenario.cluster.archive.objects) {
    if (name.starts_with("shards/") && !standby.objects.contains(name)) object[10] ^= 1;
  }
  standby.conditions.away = false;
  world.RunFor(1min);
  EXPECT_NE(first.Standby()->trouble(), "");
  ASSERT_EQ(Take().status().message(), "");
  EXPECT_EQ(StartSecond().Value(), 1);
}

TEST_F(Standby, IsRefusedWhereItCouldDestroySomething) {
  SimArchive backup(world);
  SimArchive foreign(world);
  SimArchive copy(world);
  world.Run(first.Flush());
  ASSERT_TRUE(world.Run(BackUp(first.client, backup)).ok());
  foreign.objects = {{"cluster/0000000000000005", ""}};
  copy.objects = scenario.cluster.archive.objects;
  for (SimArchive* place : {&backup, &foreign, &copy}) {
    const std::string name = fmt::format("/{}", scenario.cluster.places.size());
    scenario.cluster.places[name] = place;
    const auto before = place->objects;
    EXPECT_EQ(first.Standby(name).code(), Code::kAlreadyExists);
    EXPECT_EQ(place->objects, before);
  }
  scenario.cluster.places["/own"] = &scenario.cluster.archive;
  EXPECT_THAT(first.Standby("/own").status().message(), HasSubstr("own archive"));
  EXPECT_EQ(first.Standby(std::string(5000, '/')).code(), Code::kInvalidArgument);
  EXPECT_EQ(first.Standby()->place(), "");

  // Nor does anything else take a standby for what it is not.
  EXPECT_EQ(Take().code(), Code::kNotFound);
  Begin();
  EXPECT_EQ(world.Run(BackUp(first.client, standby)).code(), Code::kAlreadyExists);
  EXPECT_THAT(world.Run(RecoverLog(world.runtime(), second.log, standby)).status().message(),
              HasSubstr("--take-over"));
  for (SimArchive* place : {&backup, &copy}) {
    EXPECT_EQ(world.Run(TakeStandbyOver(world.runtime(), second.log, *place)).code(),
              Code::kInvalidArgument);
  }
  ASSERT_TRUE(world.Run(first.Fill(2)).ok());
  EXPECT_TRUE(first.CatchesUp());
}

TEST(StandbyAmidAnUpgrade, IsRefusedAndChangesNothing) {
  NodeOptions options = SiteNodes();
  options.release.level = Level::kRelease06;
  TwoSites sites(/*seed=*/1, options);
  EXPECT_THAT(sites.first.Standby("/second").status().message(), HasSubstr("upgrade"));
  EXPECT_THAT(sites.standby.objects, testing::IsEmpty());
}

TEST_F(Standby, GoesOnAfterARecoveryOfTheFirstSiteOnceItIsNamedAgain) {
  Begin();
  for (Machine& machine : scenario.cluster.machines) scenario.cluster.PowerOff(machine, 1h);
  scenario.cluster.log.Restore({});
  const auto recovery =
      world.Run(RecoverLog(world.runtime(), scenario.cluster.log, scenario.cluster.archive));
  EXPECT_THAT(ToString(*recovery), HasSubstr("/second"));
  scenario.cluster.StartAll();
  ASSERT_TRUE(world.Run(first.Fill(2)).ok());
  EXPECT_EQ(first.Standby()->place(), "");
  Begin();
  ASSERT_EQ(Take().status().message(), "");
  EXPECT_EQ(StartSecond().Value(), 2);
}

TEST_F(Standby, HasTheListsOfAttachedFiles) {
  Begin();
  const ArraySpec spec{.name = "a", .shape = {3}, .dtype = "S1", .chunks = {4}, .attached = true};
  ASSERT_TRUE(world.Run(Commit(first.client, {.edits = {edit::CreateArray{spec}}})).ok());
  const ArrayId id = (*world.Run(OpenArray(first.client, "a")))->array_id();
  const SourcePart part{.path = "/data/abc",
                        .pin = scenario.testbed.sources.Put("/data/abc", "abc"),
                        .shape = {3},
                        .encoding = {.dtype = "S1"},
                        .plain = PlainCells{0, {1}}};
  const edit::Attach attach = *world.Run(PrepareSource(first.client, id, 0, {&part, 1}));
  ASSERT_TRUE(world.Run(Commit(first.client, {.edits = {attach}})).ok());
  ASSERT_TRUE(first.CatchesUp());
  EXPECT_THAT(ToString(*Take()), HasSubstr("/data/abc"));
  Client& client = StartSecond().client;
  const auto copy = *world.Run(OpenArray(client, "a"));
  const Box all{{0, 3}};
  std::string letters(3, 0);
  ASSERT_TRUE(
      world.Run(Read(client, *copy, {&all, 1}, std::as_writable_bytes(std::span(letters)))).ok());
  EXPECT_EQ(letters, "abc");
}

class TakingOver : public Standby {};

TEST_F(TakingOver, ReadsOnlyThePointAndCanBeRunAgainAfterAFailure) {
  Begin();
  standby.unwritable = "recovery/";
  EXPECT_EQ(Take().code(), Code::kIoError);
  standby.unwritable.reset();
  for (const auto& [name, object] : standby.objects) {
    if (name.starts_with("shards/")) standby.failing.insert(name);
  }
  const std::int64_t gets = standby.gets;
  ASSERT_EQ(Take().status().message(), "");
  EXPECT_LE(standby.gets - gets, 2);
  standby.failing.clear();
  EXPECT_EQ(StartSecond().Value(), 1);
}

TEST_F(TakingOver, LeavesBothSitesWorkingAndTheFirstCutOff) {
  Begin();
  KeepWriting();
  world.RunFor(10s);
  const std::int64_t before = value;
  ASSERT_EQ(Take().status().message(), "");
  SiteUser& other = StartSecond();
  const std::int64_t taken = other.Value();
  EXPECT_GT(taken, before - 3 * (kSiteInterval / 200ms));
  world.RunFor(10s);
  EXPECT_THAT(first.Standby()->trouble(), HasSubstr("taken over"));
  EXPECT_EQ(first.Standby("/second").code(), Code::kAlreadyExists);

  const std::int64_t copied = scenario.Total("standby_copied_bytes");
  const std::int64_t written = writes;
  world.RunFor(1min);
  EXPECT_EQ(scenario.Total("standby_copied_bytes"), copied);
  EXPECT_GT(writes, written + 100);
  ASSERT_TRUE(world.Run(Evict(other.client, true)).ok());
  EXPECT_EQ(other.Value(), taken);
  ASSERT_TRUE(world.Run(other.Fill(-5)).ok());
  world.Run(other.Flush());
  EXPECT_EQ(other.Value(), -5);
  EXPECT_EQ(Damage(standby), "");
}

TEST_F(TakingOver, TellsAProgramToConnectAgainThoughTheFirstSiteIsSilent) {
  Begin();
  for (Machine& machine : scenario.cluster.machines) machine.process->Freeze();
  ASSERT_EQ(Take().status().message(), "");
  ASSERT_EQ(StartSecond().Value(), 1);
  std::vector<std::string> seeds = scenario.cluster.seeds();
  std::ranges::copy(second.seeds(), std::back_inserter(seeds));
  Client client(world.runtime(), std::make_shared<ClusterView>(seeds));
  ASSERT_TRUE(client.view().Offer(*first.client.view().map(), {}).ok());
  EXPECT_EQ(world.Run(client.Connect()).code(), Code::kOtherCluster);
}

// The first site had grown, and had begun to copy its next moment.
TEST_F(TakingOver, HoldsWhatCameToShardsThatItsMomentLacks) {
  Begin();
  const std::string later = "shards/500/0000000000000000-0000000000000001";
  standby.objects[later] = "a pack";
  ASSERT_EQ(Take().status().message(), "");
  EXPECT_TRUE(standby.objects.contains("shards/500/hold-0000000000000000-0001000000000000"));
  EXPECT_TRUE(standby.objects.contains(later));
}

// The first site goes on storing points and deleting by them while the command is on its way.
TEST(TakingOverSlowly, BeginsFromAWholeMoment) {
  for (int i = 0; i < 8; ++i) {
    TwoSites sites(/*seed=*/i + 1);
    sites.Begin();
    sites.KeepWriting();
    sites.world.RunFor(5s + i * 300ms);
    ASSERT_EQ(sites.Take(/*delay=*/10s).status().message(), "");
    EXPECT_EQ(sites.Damage(sites.standby), "") << i;
    EXPECT_GT(sites.StartSecond().Value(), 1) << i;
  }
}

// Its machines stop with their clocks, at any instant, and its lost requests arrive much later.
TEST(TakingOverFromAPausedSite, IsNotHarmedWhenThatWakes) {
  for (int i = 0; i < 24; ++i) {
    SCOPED_TRACE(i);
    TwoSites sites(/*seed=*/i + 1);
    World& world = sites.world;
    sites.Begin();
    sites.standby.conditions = {.latency = {20ms, 60ms},
                                .lost_request_chance = i % 2 == 0 ? 0.02 : 0,
                                .late_chance = 1,
                                .lateness = {10s, 40s}};
    sites.KeepWriting();
    world.RunFor(8s + i * kSiteInterval / 24);
    for (Machine& machine : sites.scenario.cluster.machines) machine.process->Freeze();
    sites.standby.conditions = {};
    ASSERT_EQ(sites.Take().status().message(), "");
    SiteUser& other = sites.StartSecond();
    const std::int64_t taken = other.Value();
    EXPECT_GE(taken, 1);
    for (Machine& machine : sites.scenario.cluster.machines) machine.process->Resume();
    world.RunFor(45s);
    EXPECT_EQ(sites.Damage(sites.standby), "");
    ASSERT_TRUE(world.Run(Evict(other.client, true)).ok());
    EXPECT_EQ(other.Value(), taken);
  }
}

TEST_F(TakingOver, CanBeUndoneByTheSameSteps) {
  Begin();
  const std::int64_t all = scenario.Total("standby_copied_bytes");
  ASSERT_EQ(Take().status().message(), "");
  SiteUser& other = StartSecond();
  ASSERT_EQ(other.Value(), 1);
  world.RunFor(kPulseTime);
  EXPECT_THAT(other.Standby("/first").status().message(), HasSubstr("still runs"));

  // The first site's own later writes do not come back.
  ASSERT_TRUE(world.Run(first.Fill(7)).ok());
  world.Run(first.Flush());
  world.RunFor(5s);
  Cluster& home = scenario.cluster;
  for (Machine& machine : home.machines) home.PowerOff(machine, 1h);
  world.RunFor(5s);
  ASSERT_EQ(other.Standby("/first").status().message(), "");
  ASSERT_TRUE(other.CatchesUp());
  std::int64_t copied = 0;
  const ClusterStatus status = *world.Run(GetStatus(other.client));
  for (const NodeStatus& node : status.nodes) copied += node.counters.at("standby_copied_bytes");
  EXPECT_LE(copied, all);

  // If its nodes are started by mistake, they stop.
  home.StartAll();
  world.RunFor(1min);
  for (const Machine& machine : home.machines)
    EXPECT_THAT(machine.last_exit.message(), HasSubstr("another life"));
  for (int i = 0; i < 50; ++i, world.RunFor(100ms)) {
    for (Machine& machine : home.machines) home.PowerOff(machine, 1h);
  }

  ASSERT_TRUE(world.Run(other.Fill(2)).ok());
  ASSERT_TRUE(other.CatchesUp());
  home.log.Restore({});
  ASSERT_EQ(world.Run(TakeStandbyOver(world.runtime(), home.log, home.archive)).status().message(),
            "");
  home.StartAll();
  SiteUser back(world, home);
  EXPECT_EQ(back.Value(), 2);
  for (Machine& machine : second.machines) second.PowerOff(machine, 1h);
  world.RunFor(5s);
  ASSERT_EQ(back.Standby("/second").status().message(), "");
  EXPECT_TRUE(back.CatchesUp());
  EXPECT_EQ(Damage(standby), "");
}

class BackupByOwners : public testing::Test, public TwoSites {
 protected:
  BackupByOwners() : TwoSites(/*seed=*/1, SiteNodes(6)) {
    scenario.cluster.places["/backup"] = &backup;
    world.Run(first.Flush());
  }
  Backup Run(std::string place) {
    const Result<Backup> made = world.Run(BackUp(first.client, backup, {.place = place}));
    EXPECT_EQ(made.status().message(), "");
    EXPECT_EQ(Damage(backup), "");
    return made.ok() ? *made : Backup();
  }
  // Of all nodes, and of the busiest.
  std::pair<std::int64_t, std::int64_t> Loads(const std::string& counter) {
    std::int64_t most = 0;
    const ClusterStatus status = *world.Run(GetStatus(first.client));
    for (const NodeStatus& node : status.nodes) most = std::max(most, node.counters.at(counter));
    return {scenario.Total(counter), most};
  }

  SimArchive backup{world};
};

TEST_F(BackupByOwners, GivesNoNodeTwiceItsShare) {
  const Backup made = Run("/backup");
  const auto [all, most] = Loads("backup_copied_bytes");
  EXPECT_EQ(all, made.size_bytes);
  EXPECT_LT(most, 2 * all / 6);
  EXPECT_EQ(Run("/backup").copied_bytes, 0);
}

TEST_F(BackupByOwners, GoesThroughTheCommandIfNodesSeeAnotherPlaceThere) {
  SimArchive other(world);
  scenario.cluster.places["/backup"] = &other;
  const Backup made = Run("/backup");
  EXPECT_THAT(other.objects, testing::IsEmpty());
  EXPECT_EQ(scenario.Total("backup_copied_bytes"), 0);
  const auto [all, most] = Loads("backup_sent_bytes");
  EXPECT_GE(all, made.size_bytes);
  EXPECT_LT(most, 2 * all / 6);
}

TEST_F(BackupByOwners, OutlastsOneThatCannotStoreAndOneThatStops) {
  backup.conditions.latency = {200ms, 200ms};
  backup.failing_uploads["n2"] = 1;
  world.After(5s, [&] { scenario.cluster.machines[2].process->Pause(); });
  const Backup made = Run("/backup");
  EXPECT_GT(made.size_bytes, 0);
}

}  // namespace
}  // namespace upwell::sim
