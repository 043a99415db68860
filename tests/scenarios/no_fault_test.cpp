// With no fault, lateness makes no work: a crowd on full links, some of it starved, loses no call
// and no node, and moves hardly more bytes than it needs.
#include <gtest/gtest.h>

#include "client/cluster/metadata.h"
#include "client/read/read.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"

namespace upwell::sim {
namespace {

constexpr std::int64_t kClients = 96;
constexpr std::int64_t kTile = 512 * kKiB;
constexpr std::int64_t kSweptTile = 16 * kKiB;
constexpr std::int64_t kSweptSteps = 16;

struct Crowd {
  const char* name;
  int nodes;
  double link_bytes_per_s;  // Of every node.
  int starved;              // Clients that run for a twentieth of the time.
};

Task<> Starve(Process& process, Duration offset) {
  for (co_await Sleep(offset);; co_await Sleep(25ms)) {
    process.Pause();
    co_await Sleep(475ms);
    process.Resume();
  }
}

Box TileOf(std::int64_t client) { return {{0, 1}, {client * kTile, (client + 1) * kTile}}; }

Task<Status> WriteTile(Client& client, std::int64_t tile, std::string cells) {
  UPWELL_CO_LET(reader, co_await OpenArray(client, "tiles"));
  const BoxWrite box{Raw(reader->array_id()), TileOf(tile), std::as_bytes(std::span(cells))};
  co_return (co_await Commit(client, {.writes = {box}})).status();
}

Task<Status> CheckTile(Client& client, std::int64_t tile, std::string cells) {
  UPWELL_CO_LET(reader, co_await OpenArray(client, "tiles"));
  std::string got(kTile, '?');
  const Box box = TileOf(tile);
  UPWELL_CO_TRY(co_await Read(client, *reader, {&box, 1}, std::as_writable_bytes(std::span(got))));
  co_return got == cells ? Status() : Error(Code::kDataLoss, "tile {} is wrong", tile);
}

class NoFault : public testing::TestWithParam<Crowd> {};
INSTANTIATE_TEST_SUITE_P(, NoFault,
                         testing::Values(Crowd{"FastLinks", 8, 130e6, 0},
                                         Crowd{"FastLinksAndStarvedClients", 8, 130e6, 48},
                                         Crowd{"SlowLinks", 8, 10e6, 0},
                                         Crowd{"SlowLinksAndStarvedClients", 8, 10e6, 48},
                                         Crowd{"FourNodesOnVerySlowLinks", 4, 3e6, 0}),
                         [](const auto& test) { return test.param.name; });

TEST_P(NoFault, NoCallFailsNoNodeIsTakenOutAndLittleTravelsTwice) {
  const Crowd& crowd = GetParam();
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    NodeOptions options = Scenario::Nodes(crowd.nodes);
    options.memory_bytes = options.disk_bytes = kGiB;
    options.checkpoint_interval = 1h;
    options.limits.probe_padding_bytes = NodeLimits().probe_padding_bytes;
    Scenario scenario(options, seed);
    World& world = scenario.world;
    const ArraySpec spec{
        .name = "tiles", .shape = {1, kClients * kTile}, .dtype = "uint8", .chunks = {1, kTile}};
    ASSERT_TRUE(
        world.Run(Commit(scenario.testbed.client, {.edits = {edit::CreateArray{spec}}})).ok());
    scenario.cluster.on_durable = {};
    world.network().conditions.window_bytes = 4 * kMiB;
    for (const Machine& node : scenario.cluster.machines)
      world.network().host_links[node.host].bytes_per_s = crowd.link_bytes_per_s;

    std::string noise(kTile + kClients, '?');
    for (char& cell : noise) cell = static_cast<char>(world.dice().Bits());
    std::vector<User*> users;
    Scope starving;
    for (int i = 0; i < kClients; ++i) {
      users.push_back(
          &scenario.AddUser(fmt::format("crowd{}", i % 8), {.name = fmt::format("job{}", i)}));
    }
    for (int i = 0; i < crowd.starved; ++i) starving.Spawn(Starve(users[i]->process, i * 7ms));
    const std::int64_t before = world.network().sent_bytes;
    for (const auto operation : {WriteTile, CheckTile}) {
      std::vector<Future<Status>> calls;
      for (int i = 0; i < kClients; ++i)
        calls.push_back(
            Scenario::Start(*users[i], operation(*users[i]->client, i, noise.substr(i, kTile))));
      for (const Future<Status>& call : calls) EXPECT_EQ(scenario.Await(call).message(), "");
    }
    const std::int64_t moved = world.network().sent_bytes - before;
    // Two copies go in, and one comes out.
    EXPECT_LE(static_cast<double>(moved) / (3 * kClients * kTile), 1.1);
    scenario.AwaitWhole();
    EXPECT_EQ(scenario.testbed.node_counters["expulsions"], 0);
  }
}

TEST(FullLinks, GetNoNodeExpelled) {
  NodeOptions options = Scenario::Nodes(8);
  options.memory_bytes = options.disk_bytes = kGiB;
  Scenario scenario(options);
  World& world = scenario.world;
  const ArraySpec spec{
      .name = "tiles", .shape = {1, kClients * kTile}, .dtype = "uint8", .chunks = {1, kTile}};
  Client& client = scenario.testbed.client;
  ASSERT_TRUE(world.Run(Commit(client, {.edits = {edit::CreateArray{spec}}})).ok());
  scenario.cluster.on_durable = {};
  world.network().conditions.window_bytes = 4 * kMiB;
  std::string noise(kTile, '?');
  for (char& cell : noise) cell = static_cast<char>(world.dice().Bits());
  for (int i = 0; i < kClients; ++i) ASSERT_TRUE(world.Run(WriteTile(client, i, noise)).ok());
  for (const Machine& node : scenario.cluster.machines)
    world.network().host_links[node.host].bytes_per_s = 0.5e6;
  std::vector<Future<Status>> reads;
  for (int i = 0; i < kClients; ++i) {
    User& job = scenario.AddUser(fmt::format("crowd{}", i % 8));
    reads.push_back(Scenario::Start(job, CheckTile(*job.client, i, noise)));
  }
  for (const Future<Status>& read : reads) EXPECT_NE(scenario.Await(read).code(), Code::kDataLoss);
  world.network().host_links.clear();
  scenario.AwaitWhole();
  EXPECT_EQ(scenario.testbed.node_counters["expulsions"], 0);
}

struct Waits {
  Duration total{};
  std::int64_t reads = 0;
};

// Each second it reads its tiles at the next step.
Task<> Sweep(Client& client, std::vector<std::int64_t> tiles, Duration offset, Waits& waits) {
  const auto reader = *co_await OpenArray(client, "sweeps");
  std::vector<std::byte> cells(tiles.size() * kSweptTile);
  co_await Sleep(offset);
  for (std::int64_t step = tiles.back() % kSweptSteps;; step = (step + 1) % kSweptSteps) {
    std::vector<Box> boxes;
    for (const std::int64_t tile : tiles)
      boxes.push_back({{step, step + 1}, {tile * kSweptTile, (tile + 1) * kSweptTile}});
    const MonotonicTime began = Now();
    EXPECT_EQ((co_await Read(client, *reader, boxes, cells)).status().message(), "");
    waits = {waits.total + (Now() - began), waits.reads + 1};
    co_await Sleep(1s);
  }
}

// One node owns four popular tiles, none of which is worth a helper. Together they need a third
// more than its link carries. Gives the mean wait once it has had time to shed.
Duration WaitBesideABusyOwner(bool sheds) {
  NodeOptions options = Scenario::Nodes(8);
  options.memory_bytes = options.disk_bytes = kGiB;
  options.checkpoint_interval = 1h;
  options.helper_nodes = sheds;
  options.failure_timeout = 20s;  // Or so thin a link, when full, passes for a sick node's.
  Scenario scenario(options);
  World& world = scenario.world;
  Client& client = scenario.testbed.client;
  const Box all{{0, kSweptSteps}, {0, 64 * kSweptTile}};
  const ArraySpec spec{.name = "sweeps",
                       .shape = {all[0].stop, all[1].stop},
                       .dtype = "uint8",
                       .chunks = {1, kSweptTile},
                       .dims = {"time", "x"},
                       .partition = {"x"}};
  EXPECT_TRUE(world.Run(Commit(client, {.edits = {edit::CreateArray{spec}}})).ok());
  const auto array = *world.Run(OpenArray(client, spec.name));
  std::vector<std::byte> noise(all.cell_count());
  for (std::byte& cell : noise) cell = static_cast<std::byte>(world.dice().Bits());
  EXPECT_TRUE(world.Run(Commit(client, {.writes = {{Raw(array->array_id()), all, noise}}})).ok());
  scenario.cluster.on_durable = {};
  std::vector<std::int64_t> popular;
  std::vector<std::int64_t> others;
  const auto shard_of = [&](std::int64_t tile) {
    return array->layout().ShardOf(array->layout().KeyOf({0, tile}));
  };
  for (std::int64_t tile = 0; tile < 64; ++tile)
    (shard_of(tile) == shard_of(0) ? popular : others).push_back(tile);
  for (const Machine& node : scenario.cluster.machines)
    world.network().host_links[node.host].bytes_per_s = 2e6;

  Waits waits;
  std::vector<User*> jobs(160);
  std::ranges::generate(jobs, [&] { return &scenario.AddUser("jobs"); });
  for (std::size_t i = 0; i < jobs.size(); ++i) {
    std::vector<std::int64_t> tiles{popular.at(i % 4)};
    for (std::size_t k = 0; k < 3; ++k) tiles.push_back(others[(3 * i + k) % others.size()]);
    jobs[i]->process.Spawn(Sweep(*jobs[i]->client, tiles, i * 6ms, waits));
  }
  world.RunFor(15s);
  waits = {};
  const std::int64_t before = world.network().sent_bytes;
  world.RunFor(10s);
  const auto moved = static_cast<double>(world.network().sent_bytes - before);
  EXPECT_LE(moved / (waits.reads * 4 * kSweptTile), 1.1);
  for (User* job : jobs) job->process.Kill();
  scenario.AwaitWhole();
  EXPECT_EQ(scenario.testbed.node_counters["expulsions"], 0);
  return waits.total / waits.reads;
}

TEST(BusyOwner, ShedsTheReadersThatItsLinkCannotCarry) {
  EXPECT_LT(WaitBesideABusyOwner(true), WaitBesideABusyOwner(false) / 3);
}

}  // namespace
}  // namespace upwell::sim
