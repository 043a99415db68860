// Reads that other nodes than the owner answer: for a crowd, a slow owner or a dead one.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <ranges>

#include "base/sabotage.h"
#include "client/catalog/admin.h"
#include "client/cluster/metadata.h"
#include "client/read/fetch.h"
#include "client/read/read.h"
#include "client/write/write.h"
#include "scenarios/scenario.h"
#include "wire/ahead_methods.h"
#include "wire/holder_methods.h"
#include "wire/methods.h"

namespace upwell::sim {
namespace {

Duration TimeARead(Scenario& scenario, User& reader, const Box& box) {
  const Duration began = scenario.world.now();
  EXPECT_TRUE(scenario.Await(scenario.Read(reader, box)).ok());
  return scenario.world.now() - began;
}

// Sixty readers of one chunk, on six nodes.
struct Crowd {
  explicit Crowd(int rounds = 3, std::uint64_t seed = 1) : scenario(Scenario::Nodes(6), seed) {
    for (int i = 0; i < 60; ++i) readers.push_back(&scenario.AddUser(fmt::format("r{}", i)));
    scenario.world.RunFor(1s);
    for (int round = 0; round < rounds; ++round) ReadInTurn();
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

  Machine& Helper() {
    const std::vector<Machine*> members = scenario.Keepers();
    return *std::ranges::find_if(scenario.cluster.machines, [&](Machine& machine) {
      return std::ranges::count(members, &machine) == 0;
    });
  }

  // Asks only that node for the chunk, as a reader does who was sent there.
  Task<Result<Reply<pb::ReadResponse>>> AskDirectly(const Machine& node, bool guess = false) {
    const Reader& reader = *readers.front()->handle.reader;
    const ReadBuffer buffer(reader.layout(), {&box, 1}, std::vector<std::byte*>());
    Client& client = scenario.testbed.client;
    pb::ReadRequest request = RequestFor(client, reader, buffer, buffer.shares.front());
    request.set_detour(true);
    request.set_guess(guess);
    if (guess) request.set_known_panel(0);
    co_return co_await client.caller().Call<ReadMethod>(node.address, request, kNever);
  }

  Scenario scenario;
  Box box = scenario.one_chunk;
  std::vector<User*> readers;
};

// Only in some runs does a helper still lag when it is asked.
bool HelpersLag() {
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Crowd crowd(3, seed);
    const std::string owner = crowd.scenario.Keepers().front()->host;
    if (!crowd.SeesAnOverwrite([&](const std::string& host) { return host != owner; }))
      return false;
  }
  return true;
}

TEST(Holders, ACrowdSpreadsOverAllNodesAndCostsTheArchiveNothing) {
  Crowd crowd;
  const std::map<std::string, int> asked = crowd.ReadInTurn();
  EXPECT_GE(asked.size(), 5);
  for (const auto& [host, requests] : asked) EXPECT_LE(requests, 25) << host;

  crowd.scenario.world.Run(crowd.scenario.testbed.Flush());
  EXPECT_TRUE(crowd.scenario.world.Run(Evict(crowd.scenario.testbed.client, true)).ok());
  const std::int64_t before = crowd.scenario.Total("reads_archive");
  crowd.ReadInTurn();
  EXPECT_EQ(crowd.scenario.Total("reads_archive") - before, 1);
  EXPECT_EQ(crowd.scenario.Finish(), "");
}

TEST(Holders, AnOwnerThatKeepsUpAnswersAFirstCrowdAndSpreadsItsNextReads) {
  Crowd crowd(0);
  EXPECT_EQ(crowd.ReadInTurn(),
            (std::map<std::string, int>{{crowd.scenario.Keepers()[0]->host, 60}}));
  EXPECT_GT(crowd.ReadInTurn().size(), 1);
}

TEST(Holders, AHelperWaitsForAMemberThatIsSlowButAlive) {
  Crowd crowd(0);
  Scenario& scenario = crowd.scenario;
  const Machine& helper = crowd.Helper();
  scenario.Hold([](const Message& m) { return m.Calls<CopyImageMethod>(); });
  const auto release_later = [&]() -> Task<> {
    co_await Sleep(1200ms);
    scenario.Release();
  };
  const auto read = [&]() -> Task<Result<Reply<pb::ReadResponse>>> {
    Scope releasing;
    releasing.Spawn(release_later());
    co_return co_await crowd.AskDirectly(helper);
  };
  const Duration began = scenario.world.now();
  const auto reply = scenario.world.Run(read());
  ASSERT_TRUE(reply.ok()) << reply.status().message();
  EXPECT_EQ(reply->cells.size(), crowd.box.cell_count() * kValueBytes);
  EXPECT_GT(scenario.world.now() - began, 1s);
  EXPECT_EQ(scenario.Total("copied_bytes"), reply->cells.size());
}

TEST(Holders, AHelpersCopyIsCheckedWithoutTheOwnerLoadingIt) {
  Crowd crowd(0);
  Scenario& scenario = crowd.scenario;
  World& world = scenario.world;
  world.Run(scenario.testbed.Flush());
  const Machine& helper = crowd.Helper();
  ASSERT_TRUE(world.Run(crowd.AskDirectly(helper)).ok());
  pb::EvictRequest evict;
  evict.set_disk(true);
  Caller& caller = scenario.testbed.client.caller();
  for (const Machine* member : scenario.Keepers())
    ASSERT_TRUE(world.Run(caller.Call<EvictMethod>(member->address, evict, kNever)).ok());
  const std::int64_t before = scenario.Total("loaded_bytes");
  const std::int64_t checks = scenario.Total("notary_reads");
  EXPECT_TRUE(world.Run(crowd.AskDirectly(helper)).ok());
  EXPECT_EQ(scenario.Total("notary_reads"), checks + 1);
  EXPECT_EQ(scenario.Total("loaded_bytes"), before);
}

TEST(Holders, AHelperTellsAGuessWhetherToWaitForWriters) {
  Crowd crowd(0);
  World& world = crowd.scenario.world;
  const Machine& helper = crowd.Helper();
  EXPECT_EQ(world.Run(crowd.AskDirectly(helper, true))->message.settled_steps(), 2);
  const Transaction grow{.edits = {edit::Resize{crowd.scenario.array.id, {3, 10, 16}}}};
  ASSERT_TRUE(world.Run(Commit(crowd.scenario.testbed.client, grow)).ok());
  crowd.box[0] = {2, 3};
  EXPECT_EQ(world.Run(crowd.AskDirectly(helper, true))->message.settled_steps(), 2);
}

TEST(Holders, AFollowerMayFetchAFullChunkBeforeItsStepHasSettled) {
  Scenario scenario(Scenario::Nodes(3));
  World& world = scenario.world;
  Client& client = scenario.testbed.client;
  ASSERT_TRUE(
      world.Run(Commit(client, {.edits = {edit::Resize{scenario.array.id, {3, 10, 16}}}})).ok());
  scenario.array.NoteLength(3, scenario.testbed.witness.Tick());
  User& user = scenario.AddUser("user");
  const Box box{{2, 3}, {0, 1}, {0, 2}};
  const std::string owner = scenario.Keepers().front()->address;
  const auto is_released = [&](bool has_cells) -> Task<bool> {
    const Reader& reader = *user.handle.reader;
    const ReadBuffer buffer(reader.layout(), {&box, 1}, std::vector<std::byte*>());
    pb::ReadRequest request = RequestFor(client, reader, buffer, buffer.shares.front());
    request.set_has_cells(has_cells);
    co_return (co_await client.caller().Call<AwaitWritesMethod>(owner, request, Now() + 1s)).ok();
  };
  ASSERT_TRUE(scenario.Await(scenario.Write(user, box)).ok());
  EXPECT_FALSE(world.Run(is_released(false))) << "the rest of its chunk is yet to come";
  ASSERT_TRUE(scenario.Await(scenario.Write(user, {{2, 3}, {1, 2}, {0, 2}})).ok());
  EXPECT_TRUE(world.Run(is_released(false)));
  EXPECT_FALSE(world.Run(is_released(true))) << "no notary speaks for it yet";
}

TEST(Holders, AFewReadersKeepToTheOwner) {
  Scenario scenario(Scenario::Nodes(6));
  for (int i = 0; i < 10; ++i) {
    User& reader = scenario.AddUser(fmt::format("r{}", i));
    for (int read = 0; read < 50; ++read) TimeARead(scenario, reader, scenario.one_chunk);
  }
  EXPECT_EQ(scenario.Total("helped_reads"), 0);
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
  EXPECT_EQ(scenario.Total("helped_reads"), 0);
}

// Each reader wants a box across the corners of four chunks, at the newest step and at one that is
// ten steps older and only in the archive.
TEST(Holders, ACrowdThatFollowsTheStepsFindsThemAtItsHelpersAndCostsFewCopies) {
  Scenario scenario(Scenario::Nodes(12));
  World& world = scenario.world;
  Client& client = scenario.testbed.client;
  const ArraySpec spec{.name = "by-time",
                       .shape = {17, 16, 16},
                       .dtype = "uint8",
                       .chunks = {1, 2, 2},
                       .dims = {"time", "y", "x"},
                       .partition = {"time"}};
  ASSERT_TRUE(world.Run(Commit(client, {.edits = {edit::CreateArray{spec}}})).ok());
  const auto first = *world.Run(OpenArray(client, spec.name));
  const auto write = [&](std::int64_t step) {
    const std::vector<std::byte> cells(256, static_cast<std::byte>(step + 1));
    const BoxWrite box{Raw(first->array_id()), {{step, step + 1}, {0, 16}, {0, 16}}, cells};
    ASSERT_TRUE(world.Run(Commit(client, {.writes = {box}})).ok());
  };
  for (std::int64_t step = 0; step < 10; ++step) write(step);
  world.Run(scenario.testbed.Flush());
  ASSERT_TRUE(world.Run(Evict(client, true)).ok());
  std::vector<std::shared_ptr<Reader>> jobs(400);
  std::ranges::generate(jobs, [&] { return first->Sibling(); });
  for (std::int64_t step = 10; step < 16; ++step) {
    SCOPED_TRACE(step);
    const std::int64_t before = scenario.Total("copied_bytes");
    write(step);
    world.RunFor(100ms);
    int copies_awaited = 0;
    int requests = 0;
    std::map<std::string, int> asked;
    scenario.Hold([&](const Message& m) {
      copies_awaited += m.Calls<CopyImageMethod>() ? 1 : 0;
      requests += m.Calls<ReadMethod>() ? 1 : 0;
      if (m.Calls<ReadMethod>()) ++asked[m.to];
      return false;
    });
    for (std::int64_t job = 0; job < std::ssize(jobs); ++job) {
      for (const std::int64_t wanted : {step, step - 10}) {
        const std::int64_t y = 1 + job % 7 * 2, x = 1 + job / 7 % 7 * 2;
        const Box box{{wanted, wanted + 1}, {y, y + 2}, {x, x + 2}};
        std::array<std::byte, 4> cells{};
        ASSERT_TRUE(world.Run(upwell::Read(client, *jobs[job], {&box, 1}, cells, {})).ok());
        EXPECT_EQ(std::ranges::count(cells, static_cast<std::byte>(wanted + 1)), 4);
      }
    }
    scenario.Release();
    world.RunFor(5s);
    if (step < 12) continue;
    // The two steps have 128 chunks. Those whose helper is a member this time are not foreseen.
    EXPECT_LT(copies_awaited, 64);
    EXPECT_LT(scenario.Total("copied_bytes") - before, 128 * 4 * 3 / 2);
    EXPECT_LT(std::ranges::max(asked | std::views::values) * 12, 3 * requests);
  }
  EXPECT_EQ(scenario.Finish(), "");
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
  EXPECT_GT(scenario.Total("mirrored_bytes"), 0);
  EXPECT_TRUE(scenario.world.Run(Evict(scenario.testbed.client, false)).ok());
  remove(scenario, *scenario.Keepers().front());
  TimeARead(scenario, reader, scenario.whole_step);
  return scenario.Total("archive_read_bytes");
}

TEST(Holders, TheNextOwnerHasTheBlocksOnItsDisk) {
  EXPECT_EQ(ArchiveReadsAfter([](Scenario&, Machine& owner) { owner.process->Kill(); }), 0);
  EXPECT_EQ(ArchiveReadsAfter([](Scenario& scenario, Machine& owner) {
              scenario.testbed.WillDrain(owner);
              scenario.world.Run(scenario.testbed.Drain(owner));
            }),
            0);
}

// Gives what the other nodes load from the archive for the cells in use, as their owner goes. The
// disks are full of cells that nobody reads any more, and have no room for a second copy.
std::int64_t ArchiveReadsOfFullDisks(const std::function<void(Scenario&, Machine&)>& remove) {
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
  EXPECT_GT(scenario.Total("disk_cache_evictions"), 0);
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
  scenario.KeepReading(reader, in_use, 1ms);
  remove(scenario, owner);
  TimeARead(scenario, reader, in_use);
  const std::int64_t loaded = loads_of_others() - before;
  EXPECT_EQ(scenario.Finish(), "");
  return loaded;
}

TEST(Holders, AnOwnerThatStopsHandsItsBlocksInUseToFullDisks) {
  EXPECT_EQ(ArchiveReadsOfFullDisks([](Scenario& scenario, Machine& owner) {
              owner.stop.Set(true);
              scenario.AwaitRecord([](const pb::Record& record) { return record.has_expel(); });
            }),
            0);
}

TEST(Holders, AnOwnerThatIsDrainedHandsItsBlocksInUseToFullDisks) {
  EXPECT_EQ(ArchiveReadsOfFullDisks([](Scenario& scenario, Machine& owner) {
              scenario.testbed.WillDrain(owner);
              scenario.world.Run(scenario.testbed.Drain(owner));
            }),
            0);
}

// It needs the blocks of the shards that it will own, and only mirrors the others, at leisure.
TEST(Holders, ANodeThatComesBackDoesNotWaitForSpareBlocks) {
  NodeOptions options = Scenario::Nodes(3);
  options.shards = 12;
  ArraySpec spec = Scenario::Tiles();
  spec.shape = {2, 10, 128};
  Scenario scenario(options, 1, spec);
  Machine& node = *scenario.Keepers().front();
  scenario.cluster.Kill(node, 1h);
  scenario.world.RunFor(5s);
  scenario.world.Run(scenario.testbed.Flush());
  scenario.world.RunFor(5s);
  scenario.KeepReading(scenario.AddUser("reader"), scenario.whole_step, 1ms);
  int copies = 0;
  scenario.Hold([&](const Message& m) {
    copies += m.from == node.host && m.Calls<CopyBlockMethod>() ? 1 : 0;
    return false;
  });
  scenario.cluster.StartAll();
  scenario.AwaitWhole();
  const int awaited = copies;
  scenario.world.RunFor(10s);
  EXPECT_GT(awaited, 640 / 4);
  EXPECT_LT(awaited, copies * 3 / 4);
  scenario.Release();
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
  for (const char* bug : {"skip-barrier", "ignore-marks"}) {
    active_sabotage = bug;
    EXPECT_FALSE(HelpersLag()) << bug;
  }
}
#endif

}  // namespace
}  // namespace upwell::sim
