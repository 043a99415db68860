// Rules that matter too seldom for random runs to test them. CMakeLists.txt names the deliberate
// bug that each story must catch.
#include <gtest/gtest.h>

#include "client/catalog/admin.h"
#include "client/read/fetch.h"
#include "client/write/write.h"
#include "grid/cuts.h"
#include "scenarios/scenario.h"
#include "wire/holder_methods.h"
#include "wire/methods.h"
#include "wire/peer_methods.h"

namespace upwell::sim {
namespace {

// One chunk, whose keepers are not the committer. It is read from nodes of the story's choice.
class OneChunk : public testing::Test {
 protected:
  static NodeOptions Nodes() {
    NodeOptions options = Scenario::Nodes(7);
    options.prefetch = "off";
    return options;
  }

  explicit OneChunk(const NodeOptions& options = Nodes()) : scenario_(options) {
    world_.RunFor(2 * options.failure_timeout);  // Nodes shun peers that failed them at the start.
    Avoid({});
  }

  // Goes on to a chunk that `other` does not keep either.
  void Avoid(const Machine* other) {
    for (std::int64_t tile = 0;; ++tile) {
      keepers_ = scenario_.Keepers(tile / 8, tile % 8);
      chunk_ = {{0, 1}, {tile / 8 * 2, tile / 8 * 2 + 2}, {tile % 8 * 2, tile % 8 * 2 + 2}};
      if (!Keeps(committer_) && (other == nullptr || !Keeps(*other))) return;
    }
  }
  bool Keeps(const Machine& machine) const { return std::ranges::count(keepers_, &machine) > 0; }
  std::vector<Machine*> Helpers() {
    std::vector<Machine*> helpers;
    for (Machine& machine : scenario_.cluster.machines) {
      if (!Keeps(machine)) helpers.push_back(&machine);
    }
    return helpers;
  }

  // Fills the chunk's first rows with the letter.
  Version Write(char letter, std::int64_t rows = 2) {
    Box box = chunk_;
    box[1].stop = box[1].start + rows;
    const std::string cells(box.cell_count() * kValueBytes, letter);
    // A commit with an edit goes straight to the committer, and not through a node that lags.
    const edit::ExpectShape edit{scenario_.array.id, reader_.array()->facts()->info.shape_version};
    client_.SetCombines(false);
    return *world_.Run(Commit(
        client_,
        {.edits = {edit}, .writes = {{scenario_.array.id, box, std::as_bytes(std::span(cells))}}}));
  }

  // The letters of the chunk's two rows, or "" if the node gives none in time.
  std::string Ask(const Machine& node, Version at = {}) { return world_.Run(Asking(node, at)); }
  Task<std::string> Asking(const Machine& node, Version at = {}) {
    ReadBuffer buffer(reader_.layout(), {&chunk_, 1}, out_.data());
    pb::ReadRequest request = RequestFor(client_, reader_, buffer, buffer.shares.front());
    request.set_detour(&node != keepers_.front());
    request.set_at(Raw(at));
    const auto reply =
        co_await client_.caller().Call<ReadMethod>(node.address, request, Now() + 400ms);
    co_return reply.ok() && !reply->cells.empty() ? Letters(reply->cells.span()) : "";
  }
  static std::string Letters(std::span<const std::byte> cells) {
    return {static_cast<char>(cells.front()), static_cast<char>(cells.back())};
  }

  // They hear no more of the log.
  void Lag(const std::vector<Machine*>& nodes) {
    scenario_.Hold([this, nodes](const Message& m) {
      if (m.Calls<CopyImageMethod>()) return holds_copies_ && m.to == nodes.front()->host;
      return m.Calls<FollowMethod>() && std::ranges::count(nodes, m.from, &Machine::host) > 0;
    });
    for (const Machine* node : nodes) world_.network().Cut(node->host, SimLogStore::kHost);
    // One batch still reaches the calls that are waiting for it.
    const Box elsewhere{{1, 2}, {0, 1}, {0, 1}};
    client_.SetCombines(false);
    EXPECT_TRUE(
        world_.Run(scenario_.testbed.witness.Write(client_, {{&scenario_.array, elsewhere}})).ok());
    world_.RunFor(10ms);
  }
  void TearDown() override { scenario_.Release(); }

  Scenario scenario_;
  World& world_ = scenario_.world;
  Client& client_ = scenario_.testbed.client;
  Machine& committer_ = scenario_.Committer();
  const Handle handle_ = *world_.Run(scenario_.testbed.witness.Open(client_, scenario_.array));
  const Reader& reader_ = *handle_.reader;
  std::vector<Machine*> keepers_;
  Box chunk_;
  bool holds_copies_ = false;  // Those that are asked of a node that lags.
  std::vector<std::byte> out_ = std::vector<std::byte>(4 * kValueBytes);
};

TEST_F(OneChunk, AHelperThatLagsWithTheOwnerGivesNoOldCells) {
  Machine& helper = *Helpers()[Helpers().front() == &committer_ ? 1 : 0];
  Write('a');
  ASSERT_EQ(Ask(helper), "aa");
  Lag({&helper, keepers_.front()});
  Write('b');
  EXPECT_NE(Ask(helper), "aa");
}

TEST_F(OneChunk, AHelperKnowsTheCommitsFromBeforeItHelped) {
  const Version first = Write('a');
  Write('b', 1);
  const Machine& helper = *Helpers().front();
  world_.RunFor(50ms);
  ASSERT_EQ(Ask(helper, first), "aa");
  EXPECT_EQ(Ask(helper), "ba");
}

// The write that the member has yet to hear of is archived meanwhile, so a helper could no longer
// tell that the copy lacks it.
TEST_F(OneChunk, AMemberThatLagsGivesAHelperNoCopy) {
  Write('a');
  ASSERT_EQ(Ask(*keepers_.back()), "aa");
  Lag({keepers_.back()});
  Write('b');
  scenario_.cluster.archive.conditions.latency = {5ms, 5ms};
  Scope tasks;
  tasks.Spawn(scenario_.testbed.Flush());
  scenario_.AwaitRecord(&pb::Record::has_checkpoint);
  world_.RunFor(10ms);
  holds_copies_ = true;
  world_.After(300ms, [this] {
    holds_copies_ = false;
    world_.network().Reconsider();
  });
  std::vector<Task<std::string>> asking;
  for (const Machine* helper : Helpers()) asking.push_back(Asking(*helper));
  const std::vector<std::string> answers = world_.Run(WhenAll(std::move(asking)));
  EXPECT_EQ(std::ranges::count(answers, "aa"), 0);
  EXPECT_GT(std::ranges::count(answers, "bb"), 0);
}

TEST_F(OneChunk, AVersionThatTheArchiveHasFreedIsNotRead) {
  const Version first = Write('a');
  ASSERT_EQ(Ask(*keepers_.front(), first), "aa");
  Write('b');
  world_.Run(scenario_.testbed.Flush());
  ASSERT_TRUE(world_.Run(Evict(client_, true)).ok());
  EXPECT_EQ(Ask(*keepers_.front(), first), "");
  EXPECT_EQ(Ask(*keepers_.front()), "bb");
}

// As a second layout is read: at the version whose cover the reader knows.
TEST_F(OneChunk, AReadAtAVersionGetsNoLaterCells) {
  const Version first = Write('a');
  Write('b');
  ReadBuffer earlier(reader_.layout(), {&chunk_, 1}, out_.data());
  ASSERT_TRUE(world_.Run(Fetch(client_, reader_, earlier, {}, {})).ok());  // It names the run.
  const OneRun run(client_.view());
  ReadBuffer buffer(reader_.layout(), {&chunk_, 1}, out_.data());
  ASSERT_EQ(world_.Run(FetchAt(client_, reader_, buffer, first, run)).message(), "");
  EXPECT_EQ(Letters(out_), "aa");
}

class OneChunkBehindARelay : public OneChunk {
 protected:
  static NodeOptions InOneGroup() {
    NodeOptions options = Nodes();
    options.limits.direct_followers = 0;
    return options;
  }
  OneChunkBehindARelay() : OneChunk(InOneGroup()) {}
};

TEST_F(OneChunkBehindARelay, ARelayThatLagsEndsNoBarrier) {
  Machine& relay = scenario_.cluster.machines[committer_.index == 0 ? 1 : 0];
  Avoid(&relay);
  Write('a');
  ASSERT_EQ(Ask(*keepers_.front()), "aa");
  Lag({&relay});
  Write('b');
  EXPECT_NE(Ask(*keepers_.front()), "aa");
}

TEST_F(OneChunk, AnOwnerThatIsCutOffStopsAnsweringBeforeWritesGoOn) {
  // One notary is cut off with them. notaries_test.cpp has the story with two.
  const std::vector<Machine*> notaries = scenario_.Notaries();
  std::vector<Machine*> companions = Helpers();
  std::erase_if(companions, [&](Machine* other) {
    return other == &committer_ ||
           std::ranges::count(notaries, other) == std::ranges::count(notaries, keepers_.front());
  });
  const std::vector<std::string> island{"reader", keepers_.front()->host, companions.at(0)->host};
  scenario_.KeepReading(scenario_.AddUser("reader"), chunk_, 20ms);
  User& writer = scenario_.AddUser("writer");
  world_.RunFor(200ms);
  std::vector<std::string> others{SimLogStore::kHost, "writer"};
  for (const Machine& machine : scenario_.cluster.machines) others.push_back(machine.host);
  for (const std::string& inside : island) std::erase(others, inside);
  for (const std::string& inside : island) {
    for (const std::string& other : others) {
      world_.network().Cut(inside, other);
      world_.network().Cut(other, inside);
    }
    if (inside == "reader") world_.RunFor(10s);
  }
  EXPECT_EQ(scenario_.Await(scenario_.Write(writer, chunk_)).message(), "");
  world_.RunFor(200ms);
  EXPECT_EQ(scenario_.Finish(), "");
}

// The dice choose the files' formats, and what befalls each.
TEST(SpoiledSources, NeverGiveOtherCells) {
  for (std::uint64_t seed = 1; seed <= 100 && !HasFailure(); ++seed) {
    World world(seed);
    Testbed testbed(world, {Scenario::Nodes(2)});
    Witness& witness = testbed.witness;
    ArraySpec spec = Scenario::Tiles();
    spec.shape = {4, 4, 4};
    ArrayModel& array = witness.AddArray(spec, kValueBytes, 4);
    array.takes_files = true;
    witness.MakeFiles(array);
    world.Run(testbed.OpenArrays());
    const Handle handle = *world.Run(witness.Open(testbed.client, array));
    const Cuts chunks(handle.reader->layout(), array.Slab(0, 4));
    for (int round = 0; round < 4; ++round) {
      testbed.sources.Spoil();
      ASSERT_TRUE(world.Run(Evict(testbed.client, true)).ok());
      for (std::int64_t i = 0; i < chunks.size(); ++i)
        std::ignore = world.Run(witness.Read(testbed.client, handle, {chunks[i].box}));
      testbed.sources.Restore();
    }
    const std::optional<Violation> violation = witness.Verdict();
    EXPECT_EQ(violation ? violation->detail : "", "") << seed;
  }
}

}  // namespace
}  // namespace upwell::sim
