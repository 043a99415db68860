// Reads that other nodes than the owner answer: for a crowd, a slow owner or a dead one.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "base/sabotage.h"
#include "client/catalog/admin.h"
#include "client/cluster/metadata.h"
#include "client/read/read.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"
#include "wire/holder_methods.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

std::int64_t Total(Scenario& scenario, const std::string& counter) {
  std::int64_t total = 0;
  auto status = scenario.world.Run(GetStatus(scenario.testbed.client));
  for (NodeStatus& node : status->nodes) total += node.counters[counter];
  return total;
}

Duration TimeARead(Scenario& scenario, User& reader, const Box& box) {
  const Duration began = scenario.world.now();
  EXPECT_TRUE(scenario.Await(scenario.Read(reader, box)).ok());
  return scenario.world.now() - began;
}

// Sixty readers of one chunk, on six nodes.
struct Crowd {
  Crowd() {
    for (int i = 0; i < 60; ++i) readers.push_back(&scenario.AddUser(fmt::format("r{}", i)));
    scenario.world.RunFor(1s);
    for (int round = 0; round < 3; ++round) ReadInTurn();
  }

  // Gives how many requests each node got.
  std::map<std::string, int> ReadInTurn() {
    std::map<std::string, int> asked;
    scenario.Hold([&](const Message& m) {
      if (m.Calls<ReadMethod>()) ++asked[m.to];
      return false;
    });
    for (User* reader : readers) TimeARead(scenario, *reader, scenario.one_chunk);
    scenario.Release();
    return asked;
  }

  // Overwrites the chunk while the nodes that `lag` hear nothing of the log, and reads it at once.
  bool SeesAnOverwrite(const std::function<bool(const std::string& host)>& lag) {
    scenario.Hold([&](const Message& m) {
      pb::FollowResponse news;
      return m.to.starts_with('n') && lag(m.to) && m.Answers() &&
             news.ParseFromString(m.envelope.body) && news.batch_bytes_size() > 0 && news.end() > 0;
    });
    EXPECT_TRUE(scenario.Await(scenario.Write(*readers.front(), scenario.one_chunk)).ok());
    std::vector<Future<Status>> reads;
    for (User* reader : readers) reads.push_back(scenario.Read(*reader, scenario.one_chunk));
    scenario.world.RunFor(20ms);
    scenario.Release();
    for (const auto& read : reads) EXPECT_TRUE(scenario.Await(read).ok());
    return scenario.Finish().empty();
  }

  Scenario scenario{Scenario::Nodes(6)};
  std::vector<User*> readers;
};

bool HelpersLag() {
  Crowd crowd;
  const std::string owner = crowd.scenario.Keepers().front()->host;
  return crowd.SeesAnOverwrite([&](const std::string& host) { return host != owner; });
}

TEST(Holders, ACrowdSpreadsOverAllNodesAndCostsTheArchiveNothing) {
  Crowd crowd;
  const std::map<std::string, int> asked = crowd.ReadInTurn();
  EXPECT_GE(asked.size(), 5);
  for (const auto& [host, requests] : asked) EXPECT_LE(requests, 25) << host;

  crowd.scenario.world.Run(crowd.scenario.testbed.Flush());
  EXPECT_TRUE(crowd.scenario.world.Run(Evict(crowd.scenario.testbed.client, true)).ok());
  const std::int64_t before = Total(crowd.scenario, "reads_archive");
  crowd.ReadInTurn();
  EXPECT_EQ(Total(crowd.scenario, "reads_archive") - before, 1);
  EXPECT_EQ(crowd.scenario.Finish(), "");
}

TEST(Holders, AFewReadersKeepToTheOwner) {
  Scenario scenario(Scenario::Nodes(6));
  for (int i = 0; i < 10; ++i) {
    User& reader = scenario.AddUser(fmt::format("r{}", i));
    for (int read = 0; read < 50; ++read) TimeARead(scenario, reader, scenario.one_chunk);
  }
  EXPECT_EQ(Total(scenario, "helped_reads"), 0);
}

TEST(Holders, AReaderSoonTurnsFromAHelperThatCannotReachTheMembers) {
  Crowd crowd;
  Scenario& scenario = crowd.scenario;
  EXPECT_TRUE(scenario.world.Run(Evict(scenario.testbed.client, false)).ok());
  int copies = 0;
  scenario.Hold([&](const Message& m) {
    copies += m.Calls<CopyImageMethod>() ? 1 : 0;
    return m.Calls<CopyImageMethod>();
  });
  for (User* reader : crowd.readers)
    EXPECT_LT(TimeARead(scenario, *reader, scenario.one_chunk), 1s);
  EXPECT_GT(copies, 0) << "the eviction took the helpers' copies too";
  scenario.Release();
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(Holders, SweepsOverStepsOnDifferentNodesKeepToTheOwners) {
  Scenario scenario(Scenario::Nodes(4));
  World& world = scenario.world;
  Client& client = scenario.testbed.client;
  const ArraySpec spec{.name = "by-time",
                       .shape = {64, 8},
                       .dtype = "uint8",
                       .chunks = {1, 8},
                       .dims = {"time", "x"},
                       .partition = {"time"}};
  ASSERT_TRUE(world.Run(Commit(client, {.edits = {edit::CreateArray{spec}}})).ok());
  const auto first = *world.Run(OpenArray(client, spec.name));
  std::vector<std::shared_ptr<Reader>> jobs(32);
  std::ranges::generate(jobs, [&] { return first->Sibling(); });
  std::array<std::byte, 8> cells{};
  for (int round = 0; round < 32; ++round, world.RunFor(200ms)) {
    for (int job = 0; job < 32; ++job) {
      const Box box{{job + round, job + round + 1}, {0, 8}};
      EXPECT_TRUE(world.Run(upwell::Read(client, *jobs[job], {&box, 1}, cells, {})).ok());
    }
  }
  EXPECT_EQ(Total(scenario, "helped_reads"), 0);
}

TEST(Holders, AHelperThatLagsGivesNoOldCells) { EXPECT_TRUE(HelpersLag()); }

TEST(Holders, AReaderSoonTurnsFromAnOwnerThatIsSlowOrOutOfReach) {
  Scenario scenario(Scenario::Nodes(4));
  User& reader = scenario.AddUser("reader");
  TimeARead(scenario, reader, scenario.whole_step);
  const std::string owner = scenario.Keepers().front()->host;
  scenario.Hold([&](const Message& m) { return m.from == "reader" && m.to == owner; });
  Duration waited{};
  for (int i = 0; i < 100; ++i, scenario.world.RunFor(100ms)) {
    const Duration wait = TimeARead(scenario, reader, scenario.whole_step);
    EXPECT_LT(wait, 100ms);
    waited += wait;
  }
  EXPECT_LT(waited, 500ms);
  scenario.Release();
  EXPECT_EQ(scenario.Finish(), "");
}

// Gives what the archive delivered for a read of everything, once the owner of a chunk has gone.
std::int64_t ArchiveReadsAfter(const std::function<void(Scenario&, Machine&)>& remove) {
  NodeOptions options = Scenario::Nodes(4);
  options.prefetch = "off";
  Scenario scenario(options);
  User& reader = scenario.AddUser("reader");
  scenario.world.Run(scenario.testbed.Flush());
  scenario.world.RunFor(3s);
  EXPECT_GT(Total(scenario, "mirrored_bytes"), 0);
  EXPECT_TRUE(scenario.world.Run(Evict(scenario.testbed.client, false)).ok());
  remove(scenario, *scenario.Keepers().front());
  TimeARead(scenario, reader, scenario.whole_step);
  return Total(scenario, "archive_read_bytes");
}

TEST(Holders, TheNextOwnerHasTheBlocksOnItsDisk) {
  EXPECT_EQ(ArchiveReadsAfter([](Scenario&, Machine& owner) { owner.process->Kill(); }), 0);
  EXPECT_EQ(ArchiveReadsAfter([](Scenario& scenario, Machine& owner) {
              scenario.testbed.WillDrain(owner);
              scenario.world.Run(scenario.testbed.Drain(owner));
            }),
            0);
}

// The disks are full of cells that nobody reads any more, and have no room for a second copy.
TEST(Holders, AnOwnerThatStopsHandsItsBlocksInUseToFullDisks) {
  NodeOptions options = Scenario::Nodes(4);
  options.disk_bytes = 512 * kKiB;
  ArraySpec spec = Scenario::Tiles();
  spec.shape = {2, 10, 128};
  Scenario scenario(options, 1, spec);
  World& world = scenario.world;
  User& reader = scenario.AddUser("reader");
  const Box in_use{{0, 2}, {0, 10}, {0, 16}}, rest{{0, 2}, {0, 10}, {16, 128}};
  world.Run(scenario.testbed.Flush());
  EXPECT_TRUE(world.Run(Evict(scenario.testbed.client, true)).ok());
  for (int round = 0; round < 3; ++round, world.RunFor(1s)) TimeARead(scenario, reader, rest);
  EXPECT_GT(Total(scenario, "disk_cache_evictions"), 0);
  EXPECT_TRUE(world.Run(Evict(scenario.testbed.client, false)).ok());
  for (int round = 0; round < 3; ++round, world.RunFor(1s)) TimeARead(scenario, reader, in_use);

  Machine& owner = *scenario.Keepers().front();
  const auto loads_of_others = [&] {
    std::int64_t bytes = 0;
    auto status = world.Run(GetStatus(scenario.testbed.client));
    for (NodeStatus& node : status->nodes)
      bytes += node.address == owner.address ? 0 : node.counters["archive_read_bytes"];
    return bytes;
  };
  const std::int64_t before = loads_of_others();
  owner.stop.Set(true);
  scenario.AwaitRecord([](const pb::Record& record) { return record.has_expel(); });
  TimeARead(scenario, reader, in_use);
  EXPECT_EQ(loads_of_others(), before);
  EXPECT_EQ(scenario.Finish(), "");
}

TEST(Holders, AnOwnerThatStopsDoesNotWaitForASilentHeir) {
  Scenario scenario(Scenario::Nodes(4));
  scenario.Hold([](const Message& m) { return m.Calls<ListBlocksMethod>(); });
  scenario.Keepers().front()->stop.Set(true);
  EXPECT_TRUE(scenario.LogsWithin(2s, [](const pb::Record& record) { return record.has_move(); }));
  scenario.Release();
  EXPECT_EQ(scenario.Finish(), "");
}

#ifdef UPWELL_SABOTAGE
TEST(Sabotage, Holders) {
  const absl::Cleanup mend = [] { active_sabotage.clear(); };
  for (const char* bug : {"stale-helper", "helper-lags-voucher"}) {
    active_sabotage = bug;
    EXPECT_FALSE(HelpersLag()) << bug;
  }
}
#endif

}  // namespace
}  // namespace upwell::sim
