// Cells that a handle keeps after reading them: which it keeps, and all that may outdate them.
#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "base/sabotage.h"
#include "client/catalog/users.h"
#include "scenarios/stage.h"
#include "wire/ahead_methods.h"

namespace upwell::sim {
namespace {

struct Rereader : Stage {
  explicit Rereader(const NodeOptions& options = Scenario::Nodes(3), const std::string& token = "")
      : Stage(options, token) {
    Open(ReadAhead::Kind::kGuessed);
  }

  // The witness judges its cells. Gives whether no node was asked for them.
  bool Read(const Box& box) {
    Handle handle = reader->handle;
    handle.ahead = ahead;
    const std::int64_t before = handle.reader->stats().already_there;
    last = scenario.Await(
        Scenario::Start(*reader, scenario.testbed.witness.Read(*reader->client, handle, {box})));
    return handle.reader->stats().already_there > before;
  }
  // For outcomes that the witness does not expect.
  Code ReadUnjudged(const Box& box, const ReadOptions& options = {}) {
    std::vector<std::byte> cells(box.cell_count() * scenario.array.cell_bytes);
    const auto read = [&]() -> Task<Status> {
      co_return (co_await ReadGuessing(*reader->client, *ahead, box, cells, options)).status();
    };
    return scenario.Await(Scenario::Start(*reader, read())).code();
  }
  bool IsKept(const Box& box) const {
    const auto question = ahead->QuestionFor({&box, 1}, ReadOptions{});
    return question && !ahead->QuestionFor({&box, 1}, FreshShape::kNone);
  }
  // Lets its guesses lapse, so that only kept cells are left.
  void Keep(const Box& box) {
    Read(box);
    Read(box);
    world.RunFor(60s);
    EXPECT_TRUE(IsKept(box));
  }
  ReadOptions KnownShape() const {
    return {.shape_version = reader->handle.reader->array()->facts()->info.shape_version};
  }

  Status last;
};

Box Point(std::int64_t step, std::int64_t y, std::int64_t x) {
  return {{step, step + 1}, {y, y + 1}, {x, x + 1}};
}

// No model foresees these, and no two share a chunk.
const std::vector<Box> kStrayPoints{Point(0, 8, 2),  Point(1, 0, 14), Point(1, 6, 5),
                                    Point(0, 3, 10), Point(0, 9, 13), Point(1, 2, 0),
                                    Point(0, 4, 7),  Point(1, 8, 8)};

TEST(KeptCells, ARepeatedReadAsksNoNode) {
  Rereader stage;
  stage.Keep(stage.chunk);
  const std::int64_t before = stage.scenario.Total("read_requests");
  for (int i = 0; i < 5; ++i) EXPECT_TRUE(stage.Read(stage.chunk));
  stage.world.RunFor(1s);
  EXPECT_EQ(stage.scenario.Total("read_requests"), before);
  EXPECT_EQ(stage.Finish(), "");
}

TEST(KeptCells, AreNotTakenFromTheCallersBuffer) {
  Rereader stage;
  std::vector<std::byte> scratch(stage.scenario.whole_step.cell_count() *
                                 stage.scenario.array.cell_bytes);
  const auto scribble = [&]() -> Task<> {
    for (;; co_await Sleep(1us)) std::ranges::fill(scratch, std::byte{0xEE});
  };
  const auto read = [&]() -> Task<Status> {
    Scope other_thread;
    other_thread.Spawn(scribble());
    co_return (co_await ReadGuessing(*stage.reader->client, *stage.ahead, stage.scenario.whole_step,
                                     scratch))
        .status();
  };
  for (int i = 0; i < 2; ++i)
    ASSERT_TRUE(stage.scenario.Await(Scenario::Start(*stage.reader, read())).ok());
  stage.world.RunFor(60s);
  EXPECT_TRUE(stage.Read(stage.scenario.whole_step));
  EXPECT_EQ(stage.Finish(), "");
}

TEST(KeptCells, ASweepKeepsNothingAndAsksForNothing) {
  Rereader stage;
  stage.scenario.Hold([](const Message& m) {
    EXPECT_FALSE(m.Calls<AttestMethod>());
    return false;
  });
  for (std::int64_t x = 0; x < 16; ++x) stage.Read({{0, 1}, {0, 10}, {x, x + 1}});
  stage.world.RunFor(60s);
  for (std::int64_t x = 0; x < 16; ++x) EXPECT_FALSE(stage.IsKept({{0, 1}, {0, 10}, {x, x + 1}}));
}

TEST(KeptCells, AWanderersReadsAreKeptAtFirstSight) {
  Rereader stage;
  for (const Box& point : kStrayPoints) stage.Read(point);
  stage.world.RunFor(60s);
  EXPECT_FALSE(stage.IsKept(kStrayPoints.front()));
  EXPECT_TRUE(stage.Read(kStrayPoints.back()));
  EXPECT_EQ(stage.Finish(), "");
}

TEST(KeptCells, TrialsEndAtTheirBound) {
  Rereader stage;
  stage.process->budget_bytes = 32 * kKiB;  // Trials may have 1 KiB, which two points fill.
  for (const Box& point : kStrayPoints) stage.Read(point);
  stage.world.RunFor(60s);
  EXPECT_EQ(std::ranges::count_if(kStrayPoints, [&](const Box& box) { return stage.IsKept(box); }),
            2);
}

TEST(KeptCells, AChunkIsFetchedWholeOnceAWandererComesBackToIt) {
  Rereader stage;
  for (const Box& point : kStrayPoints) stage.Read(point);
  EXPECT_FALSE(stage.Read(Point(1, 9, 9)));
  stage.world.RunFor(60s);
  EXPECT_TRUE(stage.Read(Point(1, 8, 9)));
  stage.Write(Point(1, 9, 8));
  EXPECT_FALSE(stage.Read(Point(1, 9, 8)));
  EXPECT_EQ(stage.Finish(), "");
}

TEST(KeptCells, AWriteElsewhereLeavesThem) {
  Rereader stage;
  stage.Keep(stage.chunk);
  stage.Write(Point(1, 0, 0));
  stage.Write(Point(0, 5, 5));
  EXPECT_TRUE(stage.Read(stage.chunk));
}

TEST(KeptCells, CellsThatChangeBeforeEachReadAreSeldomKept) {
  Rereader stage;
  int attestations = 0;
  stage.scenario.Hold([&](const Message& m) {
    attestations += m.Calls<AttestMethod>() ? 1 : 0;
    return false;
  });
  for (std::size_t i = 0; i < 200; ++i) {
    const Box& point = kStrayPoints[i * i / 3 % 3];
    stage.Write(point);
    stage.Read(point);
  }
  EXPECT_GT(attestations, 0);
  EXPECT_LT(attestations, 20);
  stage.scenario.Release();
  EXPECT_EQ(stage.Finish(), "");
}

TEST(KeptCells, TheLeastRecentlyUsedMakeRoom) {
  CellShelf shelf;
  const auto keep = [&](std::uint64_t owner, const Box& box) {
    shelf.Keep(owner, {.box = box, .bytes = kMiB}, /*on_trial=*/true, 5 * kMiB / 2);
  };
  keep(1, kStrayPoints[0]);
  keep(1, kStrayPoints[1]);
  EXPECT_TRUE(shelf.Find(1, kStrayPoints[0]));
  EXPECT_FALSE(shelf.Find(2, kStrayPoints[0]));
  keep(2, kStrayPoints[2]);
  EXPECT_TRUE(shelf.Find(1, kStrayPoints[0]));
  EXPECT_FALSE(shelf.Find(1, kStrayPoints[1]));
  shelf.DiscardAllOf(1);
  EXPECT_FALSE(shelf.Find(1, kStrayPoints[0]));
  shelf.EndTrial(2, kStrayPoints[2]);
  EXPECT_TRUE(shelf.Find(2, kStrayPoints[2]));
  EXPECT_EQ(shelf.bytes_on_trial(), 0);
}

// These give what went wrong, or "".
std::string KeptAreOverwritten() {
  Rereader stage;
  stage.Keep(stage.chunk);
  stage.Write(Point(0, 1, 1));
  stage.Read(stage.chunk);
  return stage.Finish();
}

std::string KeptAreOverwrittenWithNoDatagrams() {
  Rereader stage;
  stage.Keep(stage.chunk);
  stage.world.datagrams().loss_chance = 1;
  stage.Write(stage.chunk);
  EXPECT_FALSE(stage.Read(stage.chunk));
  return stage.Finish();
}

std::string KeptOutliveTheirPanel() {
  NodeOptions options = Scenario::Nodes(5);
  options.failure_timeout = 400ms;
  Rereader stage(options);
  stage.Keep(stage.chunk);
  stage.scenario.Notaries().back()->process->PowerOff();
  stage.world.RunFor(30s);
  stage.Write(stage.chunk);
  EXPECT_FALSE(stage.Read(stage.chunk));
  return stage.Finish();
}

std::string KeptAreDropped() {
  Rereader stage;
  stage.Keep(Point(1, 0, 0));
  Testbed& testbed = stage.scenario.testbed;
  EXPECT_TRUE(stage.world.Run(testbed.witness.Drop(testbed.client, stage.scenario.array, 1)).ok());
  stage.Read(Point(1, 0, 0));
  return stage.last.code() == Code::kDropped ? "" : "read after the drop";
}

std::string KeptAreRemoved() {
  Rereader stage;
  stage.Keep(stage.chunk);
  stage.Edit(edit::Remove{"ocean"});
  return stage.ReadUnjudged(stage.chunk) == Code::kNotFound ? "" : "read after removal";
}

std::string KeeperIsRevoked() {
  Rereader stage(Stage::WithUsers(3), "ada");
  stage.Keep(stage.chunk);
  EXPECT_TRUE(stage.Read(stage.chunk));
  EXPECT_TRUE(stage.world.Run(RevokeUser(stage.scenario.testbed.client, "ada")).ok());
  return stage.ReadUnjudged(stage.chunk) == Code::kOk ? "read after revocation" : "";
}

std::string KeptSeriesGrows() {
  Rereader stage;
  const Box series{{0, 2}, {0, 1}, {0, 1}};
  stage.Keep(series);
  const ReadOptions known = stage.KnownShape();
  const std::int64_t before = stage.scenario.Total("read_requests");
  EXPECT_EQ(stage.ReadUnjudged(series, known), Code::kOk);
  EXPECT_EQ(stage.scenario.Total("read_requests"), before);
  stage.Edit(edit::Resize{stage.scenario.array.id, {3, 10, 16}});
  return stage.ReadUnjudged(series, known) == Code::kShapeChanged ? "" : "stale length";
}

// The notaries have nothing against these cells, but the handle's shape is older than they are.
std::string KeptAfterAWidening() {
  Rereader stage;
  ReadOptions known = stage.KnownShape();
  known.any_steps = true;
  stage.Edit(edit::Resize{stage.scenario.array.id, {2, 10, 18}});
  stage.world.RunFor(10ms);
  stage.Keep(stage.chunk);
  return stage.ReadUnjudged(stage.chunk, known) == Code::kShapeChanged ? "" : "stale shape";
}

// Writes to a step that is not yet settled are noted nowhere.
std::string UnsettledStepIsReread() {
  Rereader stage;
  stage.Edit(edit::Resize{stage.scenario.array.id, {3, 10, 16}});
  stage.scenario.array.NoteLength(3, stage.scenario.testbed.witness.Tick());
  const Box both{{2, 3}, {0, 1}, {0, 2}};
  stage.Write(both);
  // Now it knows the shape. A third read of `both` would be guessed.
  EXPECT_EQ(stage.ReadUnjudged(Point(2, 9, 15)), Code::kOk);
  stage.Read(both);
  stage.Read(both);
  stage.world.RunFor(60s);
  stage.Write(Point(2, 0, 1));
  stage.Read(both);
  stage.Write(stage.scenario.array.Slab(2, 3));  // The witness wants a new step whole in the end.
  return stage.Finish();
}

struct KeptStory {
  const char* name;
  std::string (*run)();
  std::vector<const char*> bugs;
};

const std::vector<KeptStory> kKeptStories{
    {"Overwritten", KeptAreOverwritten, {"overwrite-without-note", "ignore-marks"}},
    {"OverwrittenWithNoDatagrams", KeptAreOverwrittenWithNoDatagrams, {}},
    {"OutliveTheirPanel", KeptOutliveTheirPanel, {}},
    {"Dropped", KeptAreDropped, {"drop-without-note"}},
    {"Removed", KeptAreRemoved, {"ignore-marks"}},
    {"Revoked", KeeperIsRevoked, {"revoke-without-note"}},
    {"SeriesGrows", KeptSeriesGrows, {"kept-cells-cover-length"}},
    {"AfterAWidening", KeptAfterAWidening, {"held-cells-cover-shape"}},
    {"UnsettledStep", UnsettledStepIsReread, {"keep-new-steps"}}};

class KeptStories : public testing::TestWithParam<KeptStory> {};

TEST_P(KeptStories, KeepThePromises) { EXPECT_EQ(GetParam().run(), ""); }

INSTANTIATE_TEST_SUITE_P(KeptCells, KeptStories, testing::ValuesIn(kKeptStories),
                         [](const auto& info) { return info.param.name; });

#ifdef UPWELL_SABOTAGE
TEST(Sabotage, KeptCells) {
  const absl::Cleanup repair = [] { active_sabotage.clear(); };
  for (const KeptStory& story : kKeptStories) {
    for (const char* bug : story.bugs) {
      active_sabotage = bug;
      EXPECT_NE(story.run(), "") << story.name << " with " << bug;
    }
  }
}
#endif

}  // namespace
}  // namespace upwell::sim
