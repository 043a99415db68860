// Crowds of large writes, on links that they fill.
#include <gtest/gtest.h>

#include "base/units.h"
#include "client/cluster/metadata.h"
#include "client/read/read.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"
#include "wire/methods.h"
#include "wire/room_methods.h"

namespace upwell::sim {
namespace {

// Both nodes get every tile, which takes their links three seconds.
class CrowdOfRanks : public testing::Test {
 protected:
  static constexpr std::int64_t kRanks = 60;
  static constexpr std::int64_t kTile = kMiB;
  static constexpr double kLinkBytesPerS = 20 * kMiB;
  static constexpr Duration kLinkTime = 3s;

  static NodeOptions Options() {
    NodeOptions options = Scenario::Nodes(2);
    options.memory_bytes = options.disk_bytes = kGiB;
    options.checkpoint_interval = 1h;
    return options;
  }

  CrowdOfRanks() {
    const ArraySpec spec{
        .name = "tiles", .shape = {kRanks, kTile}, .dtype = "uint8", .chunks = {1, kTile}};
    EXPECT_TRUE(world_.Run(Commit(client_, {.edits = {edit::CreateArray{spec}}})).ok());
    reader_ = *world_.Run(OpenArray(client_, "tiles"));
    scenario_.cluster.on_durable = {};
    world_.network().conditions.window_bytes = 4 * kMiB;
    for (std::int64_t i = 0; i < kTile; ++i)
      cells_.push_back(static_cast<char>(world_.dice().Bits()));
    for (int i = 0; i < kRanks; ++i)
      ranks_.push_back(&scenario_.AddUser(fmt::format("rank{}", i), {.timeout = kLinkTime / 2}));
    for (const Machine& node : scenario_.cluster.machines)
      world_.network().host_links[node.host].bytes_per_s = kLinkBytesPerS;
  }

  static Box BoxOf(std::int64_t rank) { return {{rank, rank + 1}, {0, kTile}}; }

  // Each is a process of its own, with a name of its own.
  void MoveRanks(std::int64_t from, std::int64_t to, const std::string& machine) {
    for (std::int64_t i = from; i < to; ++i)
      ranks_[i] = &scenario_.AddUser(machine, {.name = fmt::format("rank{}", i)});
  }

  void StartStep(std::int64_t from = 0, std::int64_t to = kRanks) {
    const auto write = [](Client& client, BoxWrite box) -> Task<Status> {
      co_return (co_await Commit(client, {.writes = {box}})).status();
    };
    for (std::int64_t i = from; i < to; ++i) {
      const BoxWrite box{Raw(reader_->array_id()), BoxOf(i), std::as_bytes(std::span(cells_))};
      writes_.push_back(Scenario::Start(*ranks_[i], write(*ranks_[i]->client, box)));
    }
  }

  void AwaitWrites(std::size_t from = 0) {
    for (const Future<Status>& write : std::span(writes_).subspan(from))
      EXPECT_EQ(scenario_.Await(write).message(), "");
  }

  void ExpectEachCopyCameOnce() {
    std::string got(kTile, '?');
    const Box box = BoxOf(0);
    EXPECT_TRUE(
        world_.Run(Read(client_, *reader_, {&box, 1}, std::as_writable_bytes(std::span(got))))
            .ok());
    EXPECT_TRUE(got == cells_);
    scenario_.AwaitWhole();
    EXPECT_EQ(scenario_.testbed.node_counters["staged_bytes"] / kTile, 2 * kRanks);
    EXPECT_EQ(scenario_.testbed.node_counters["received_bytes"] / kTile, 2 * kRanks);
    EXPECT_EQ(scenario_.testbed.node_counters["expulsions"], 0);
  }

  Scenario scenario_{Options()};
  World& world_ = scenario_.world;
  Client& client_ = scenario_.testbed.client;
  std::shared_ptr<Reader> reader_;
  std::string cells_;
  std::vector<User*> ranks_;
  std::vector<Future<Status>> writes_;
};

TEST_F(CrowdOfRanks, KeepsTheLinksFullAndOutlastsItsTimeoutInTheQueue) {
  const Duration began = world_.now();
  StartStep();
  AwaitWrites();
  EXPECT_LT(world_.now() - began, 1.1 * kLinkTime);
  ExpectEachCopyCameOnce();
}

TEST_F(CrowdOfRanks, LeavesTheLinksQueuesShort) {
  StartStep();
  const std::string& node = scenario_.Committer().address;
  for (world_.RunFor(100ms); !writes_.back().ready(); world_.RunFor(100ms)) {
    const Duration began = world_.now();
    EXPECT_TRUE(world_.Run(client_.caller().Call<MapMethod>(node, {}, kNever)).ok());
    EXPECT_LT(world_.now() - began, 250ms);
  }
  AwaitWrites();
}

TEST_F(CrowdOfRanks, GoesPastRanksThatStopAndTakesTheirCellsLater) {
  constexpr std::size_t kStopped = 6;
  scenario_.Hold([&](const Message& m) {
    return m.Calls<StageMethod>() && m.from.size() == 5 && m.from.back() < '0' + int{kStopped};
  });
  const Duration began = world_.now();
  StartStep();
  world_.RunFor(1s);
  for (std::size_t i = 0; i < kStopped; ++i) ranks_[i]->process.Pause();
  AwaitWrites(kStopped);
  EXPECT_LT(world_.now() - began, kLinkTime + 1500ms);
  scenario_.Release();
  for (std::size_t i = 0; i < kStopped; ++i) ranks_[i]->process.Resume();
  AwaitWrites();
  ExpectEachCopyCameOnce();
  EXPECT_GT(scenario_.testbed.node_counters["lapsed_grants"], 0);
}

// Its own link needs nearly as long as the nodes' do, so it must not wait for the others first.
TEST_F(CrowdOfRanks, KeepsASlowMachineBusyAlthoughItAsksLast) {
  constexpr std::int64_t kQuick = kRanks - 10;
  MoveRanks(0, kQuick, "quick");
  MoveRanks(kQuick, kRanks, "slow");
  world_.network().host_links["slow"].bytes_per_s = 0.4 * kLinkBytesPerS;
  const Duration began = world_.now();
  StartStep(0, kQuick);
  world_.RunFor(100ms);
  StartStep(kQuick);
  AwaitWrites();
  EXPECT_LT(world_.now() - began, 1.2 * kLinkTime);
}

// One process has many ranks. Others go on coming, faster than the links take their tiles.
TEST_F(CrowdOfRanks, LetsNoLaterWriteOfAMachineOvertakeAnEarlierOne) {
  constexpr std::int64_t kEarlier = 12;
  MoveRanks(0, kRanks, "model");
  std::fill_n(ranks_.begin(), kEarlier, ranks_[0]);
  StartStep(0, kEarlier);
  for (std::int64_t i = kEarlier; i < kRanks; ++i) {
    world_.RunFor(kLinkTime / kRanks / 2);
    StartStep(i, i + 1);
  }
  EXPECT_TRUE(std::ranges::all_of(std::span(writes_).first(kEarlier), &Future<Status>::ready));
  AwaitWrites();
}

TEST_F(CrowdOfRanks, KeepsTheLinksFullWhileTheRanksMachinesStall) {
  const Duration began = world_.now();
  StartStep();
  while (!std::ranges::all_of(writes_, &Future<Status>::ready)) {
    std::vector<User*> stalled;
    std::ranges::copy_if(ranks_, std::back_inserter(stalled),
                         [&](User* /*rank*/) { return world_.dice().Bits() % 4 != 0; });
    for (User* rank : stalled) rank->process.Pause();
    world_.RunFor(100ms);
    for (User* rank : stalled) rank->process.Resume();
  }
  AwaitWrites();
  fmt::print("{}\n", Seconds(world_.now() - began));
}

TEST(Grants, SendersThatHaveStoppedDoNotHoldTheCreditInTurn) {
  Scenario scenario(Scenario::Nodes(2));
  Caller caller(scenario.world.runtime(), {});
  const auto is_queued = [&, node = scenario.Committer().address](std::uint64_t message,
                                                                  Duration wait) {
    pb::GrantRequest request;
    request.set_message(message);
    request.set_bytes(2 * kMiB);
    request.set_wait_ms(wait / 1ms);
    return scenario.world.Run(caller.Call<GrantMethod>(node, request, kNever))->message.queued();
  };
  constexpr std::uint64_t kStopped = 200;
  for (std::uint64_t message = 0; message < kStopped; ++message) is_queued(message, 0ms);
  const Duration began = scenario.world.now();
  while (is_queued(kStopped, kLongestGrantWait)) {
  }
  EXPECT_LT(scenario.world.now() - began, 2s);
}

}  // namespace
}  // namespace upwell::sim
