// Each pattern that a handle must learn, judged by how many reads its hints fail to foresee.
#include "forecast/reader_model.h"

#include <gmock/gmock.h>

#include <chrono>
#include <cmath>
#include <random>
#include <set>

#include "forecast/forecast.h"
#include "grid/copy.h"
#include "grid/cuts.h"
#include "ocean.h"

namespace upwell {
namespace {

using Boxes = std::vector<Box>;

bool Covers(const Box& outer, const Box& inner) {
  return std::ranges::equal(outer, inner, [](const Range& a, const Range& b) {
    return a.start <= b.start && b.stop <= a.stop;
  });
}

struct Handle {
  explicit Handle(std::shared_ptr<const Layout> of = Ocean()) : layout(of), model(of) {}

  void Hear(Hint heard) {
    hint = std::move(heard);
    forecast = DecodeHint(hint.payload, layout->rank);
    messages += std::ssize(hint.also_tell);
    told.insert(hint.also_tell.begin(), hint.also_tell.end());
  }

  void Read(const Box& box, Duration think = 10ms, Tier tier = Tier::kMemory, Duration wait = {}) {
    const bool foreseen = forecast && forecast->next < forecast->end &&
                          Covers(forecast->pattern.At(forecast->next), box);
    surprises += foreseen ? 0 : 1;
    const Cuts cuts(*layout, box);
    for (std::int64_t i = 0; i < cuts.size(); ++i) {
      unwarned += told.insert(layout->ShardOf(cuts.ChunkAt(i))).second ? 1 : 0;
    }
    Hear(model.BeforeRead(box, kShape, now));
    model.AfterRead(tier, wait, now += wait);
    now += think;
  }

  Handle& ReadAll(const Boxes& boxes) {
    for (const Box& box : boxes) Read(box);
    return *this;
  }

  std::shared_ptr<const Layout> layout;
  ReaderModel model;
  MonotonicTime now{};
  Hint hint;
  std::optional<Forecast> forecast;
  std::set<ShardId> told;
  int surprises = 0;  // The first read is always one.
  int unwarned = 0;   // Shards that were asked before they were told.
  std::int64_t messages = 0;
};

int Surprises(const Boxes& boxes) { return Handle().ReadAll(boxes).surprises; }

// The boxes that `make` gives for 0, 1, ... `count` - 1.
Boxes Each(int count, auto make) {
  Boxes boxes;
  for (int i = 0; i < count; ++i) boxes.push_back(make(i));
  return boxes;
}

Box Band(int step, int band) { return At(step, 0, {band * 32, std::min(band * 32 + 32, 250)}); }

TEST(ReaderModel, GuessesAForwardSweepFromOneRead) {
  Handle handle;
  handle.ReadAll(Each(50, [](int i) { return At(1000 + i); }));
  EXPECT_EQ(handle.surprises, 1);
  EXPECT_EQ(handle.forecast->evidence, 49);
  EXPECT_LE(handle.hint.payload.size(), 32);
  EXPECT_EQ(handle.messages, 0);
  EXPECT_EQ(handle.model.Describe({{"variable", "time", "lat", "lon"}}), "time +1, every 10 ms");
}

TEST(ReaderModel, LearnsBackwardAndStridedSweepsFromTwoReads) {
  for (const int stride : {-1, 2, -7, 30, 365}) {
    EXPECT_EQ(Surprises(Each(50, [&](int i) { return At(500 + i * stride); })), 2) << stride;
  }
}

TEST(ReaderModel, FollowsBlocksOfSteps) {
  const auto block = [](int i) { return Box{{0, 1}, {i * 24, i * 24 + 24}, {0, 9}, {0, 512, 4}}; };
  EXPECT_EQ(Surprises(Each(50, block)), 1);
}

TEST(ReaderModel, ExpectsBandsToStartOverAtTheEdge) {
  EXPECT_EQ(Surprises(Each(80, [](int i) { return Band(i / 8, i % 8); })), 2);
  EXPECT_EQ(Surprises(Each(80, [](int i) { return Band(i / 5, i % 5); })), 3);
  EXPECT_EQ(Surprises(Each(80, [](int i) { return Band(i / 8 * 3, i % 8); })), 3);
}

TEST(ReaderModel, LearnsVariablesInTurn) {
  for (const std::vector<int>& variables :
       std::vector<std::vector<int>>{{0, 1}, {3, 0}, {0, 2, 3}, {0, 1, 2, 4}, {5, 1, 4, 0, 2}}) {
    const int count = static_cast<int>(variables.size());
    const auto read = [&](int i) { return At(i / count, variables[i % count]); };
    EXPECT_LE(Surprises(Each(100, read)), count + 1) << testing::PrintToString(variables);
  }
}

TEST(ReaderModel, LearnsInterleavedSweepsThatDifferInShapeAndDirection) {
  const auto read = [](int i) { return i % 2 == 0 ? At(i / 2) : At(900 - i, 1, {0, 200}); };
  EXPECT_LE(Surprises(Each(100, read)), 4);
}

TEST(ReaderModel, LearnsTwoDistantPeriodsOfOneRegion) {
  EXPECT_LE(Surprises(Each(100, [](int i) { return At(i % 2 * 365 + i / 2 * 5); })), 6);
}

TEST(ReaderModel, LearnsThreeNestedLoops) {
  const auto read = [](int i) { return At(i / 12, i / 4 % 3, {i % 4 * 20, i % 4 * 20 + 20}); };
  EXPECT_LE(Surprises(Each(240, read)), 4);
}

TEST(ReaderModel, LearnsASlidingWindow) {
  EXPECT_LE(Surprises(Each(100, [](int i) { return At(i / 5 + i % 5); })), 2);
}

TEST(ReaderModel, LearnsARepeatedSweepAtItsFirstReturn) {
  Handle sweep;
  EXPECT_EQ(sweep.ReadAll(Each(1000, [](int i) { return At(7 + i % 300); })).surprises, 2);
  EXPECT_EQ(sweep.forecast->pattern.Period(), 300);
  Handle pair;
  EXPECT_LE(pair.ReadAll(Each(1000, [](int i) { return At(i / 2 % 90, i % 2); })).surprises, 4);
  EXPECT_EQ(pair.forecast->pattern.Period(), 180);
}

TEST(ReaderModel, MendsALoopThatGrows) {
  Boxes boxes;
  for (const int length : {20, 20, 30, 30, 30}) {
    for (int i = 0; i < length; ++i) boxes.push_back(At(i));
  }
  EXPECT_EQ(Surprises(boxes), 4);
}

TEST(ReaderModel, LosesOneReadToAJumpAndOneToAStray) {
  EXPECT_EQ(Surprises(Each(60, [](int i) { return At(3 * i + (i >= 30 ? 5000 : 0)); })), 3);
  Boxes boxes = Each(60, [](int i) { return At(3 * i); });
  boxes.insert(boxes.begin() + 30, At(0, 5, {0, 250}));
  EXPECT_EQ(Surprises(boxes), 4);
}

TEST(ReaderModel, ExpectsShortSweepsToEndWhereTheLastTwoDid) {
  Handle handle;
  handle.ReadAll(Each(19, [](int i) { return At(i / 6 * (i / 6) * 1000 + i % 6); }));
  EXPECT_EQ(handle.forecast->end - handle.forecast->next, 5);
}

TEST(ReaderModel, LearnsTheCalendar) {
  using namespace std::chrono;
  const auto day = [](int month) {
    return (sys_days(2001y / 3 / 1 + months(month)) - sys_days(2001y / 1 / 1)).count();
  };
  for (const int per_day : {1, 24}) {
    EXPECT_LE(Surprises(Each(96, [&](int i) { return At(day(i) * per_day); })), 8) << per_day;
  }
  const auto mean = [&](int i) { return Box{{0, 1}, {day(i), day(i + 1)}, {0, 9}, {0, 9}}; };
  EXPECT_LE(Surprises(Each(96, mean)), 10);
}

TEST(ReaderModel, FollowsADriftingBox) {
  const auto read = [](int i) {
    const int step = i / 2;
    const auto y = static_cast<std::int64_t>(100 + 40 * std::sin(step / 20.0));
    return At(step, i % 2, {y, y + 20 + step / 8}, {step * 5 / 2, step * 5 / 2 + 30});
  };
  Handle handle;
  handle.ReadAll(Each(300, read));
  EXPECT_GT(handle.forecast->evidence, 280);
  EXPECT_LE(handle.surprises, 45);
  EXPECT_LE(handle.unwarned, 4);
  EXPECT_LE(handle.messages, 100);
}

// How many of the reads lay inside the box that was expected just before.
int Enclosed(const Boxes& boxes, bool may_enclose = true) {
  Handle handle;
  int enclosed = 0;
  for (const Box& box : boxes) {
    const Boxes next = handle.model.Upcoming(1, kShape, may_enclose);
    enclosed += !next.empty() && IsPartOf(box, next.front()) ? 1 : 0;
    handle.Read(box);
  }
  return enclosed;
}

TEST(ReaderModel, EnclosesReadsThatMissTheirPatternByALittle) {
  std::mt19937 random(1);
  const auto draw = [&](int count) { return static_cast<int>(random() % count); };
  int y = 100;
  const auto two_variables = [&](int i) {
    if (i % 2 == 0) y += draw(5) - 2;
    return At(i / 2, i % 2, {y, y + 20}, {50, 80});
  };
  EXPECT_GE(Enclosed(Each(300, two_variables)), 250);
  int step = 0;
  EXPECT_GE(Enclosed(Each(300, [&](int) { return At(step += 3 + draw(3), 0, {0, 30}, {0, 30}); })),
            270);
  EXPECT_LE(Enclosed(Each(300, [&](int) { return At(draw(9000), 0, {0, 30}, {0, 30}); })), 3);
}

TEST(ReaderModel, EnclosesNoneForAReaderThatCouldNotUseIt) {
  std::mt19937 random(1);
  int step = 0;
  const Boxes reads = Each(300, [&](int) {
    return At(step += 3 + static_cast<int>(random() % 3), 0, {0, 30}, {0, 30});
  });
  EXPECT_LT(Enclosed(reads, /*may_enclose=*/false), Enclosed(reads) / 2);
}

TEST(ReaderModel, EnclosesNoneThatWouldLoadManyChunksForAFewCells) {
  std::mt19937 random(1);
  EXPECT_LE(Enclosed(Each(300, [&](int) { return At(random() % 100, 0, {0, 2}, {0, 2}); })), 10);
}

TEST(ReaderModel, FollowsSeriesFromPointToPoint) {
  const auto read = [](int i) {
    return Box{{0, 1}, {0, 9000}, {i / 30, i / 30 + 1}, {i % 30, i % 30 + 1}};
  };
  EXPECT_EQ(Surprises(Each(300, read)), 3);
}

TEST(ReaderModel, FallsSilentOnRandomReadsAndRecovers) {
  std::mt19937 random(1);
  Handle handle;
  int hints = 0;
  for (int i = 0; i < 1000; ++i) {
    handle.Read(At(random() % 400));
    hints += handle.hint.payload.empty() ? 0 : 1;
  }
  EXPECT_LE(hints, 10);
  handle.surprises = 0;
  EXPECT_LE(handle.ReadAll(Each(50, [](int i) { return At(i); })).surprises, 4);
}

TEST(ReaderModel, EveryHintDecodesWhateverIsRead) {
  std::mt19937 random(2);
  for (int run = 0; run < 300; ++run) {
    Handle handle;
    for (int i = 0; i < 200; ++i) {  // So few choices that every kind of pattern starts and breaks.
      handle.Read(At(random() % (2 + run % 5) + i / 7, random() % (1 + run % 2),
                     {0, static_cast<std::int64_t>(9 + random() % (1 + run % 3))}));
      ASSERT_EQ(handle.forecast.has_value(), !handle.hint.payload.empty()) << "run " << run;
    }
  }
}

TEST(ReaderModel, PaceLeavesOutWaitsForLoads) {
  Handle handle;
  for (int i = 0; i < 20; ++i) handle.Read(At(i), 5ms, Tier::kArchive, 100ms);
  EXPECT_EQ(handle.forecast->pace.interval, 5ms);
}

TEST(ReaderModel, PaceAllowsForBursts) {
  Handle handle;
  for (int i = 0; i < 97; ++i) handle.Read(At(i), i % 8 == 7 ? 800ms : 0ms);
  EXPECT_LE(handle.forecast->pace.Earliest(6), 0ms);
  EXPECT_GT(handle.forecast->pace.Earliest(24), 800ms);
}

TEST(ReaderModel, TellsOwnersBeforeTheSweepReachesThem) {
  Handle by_time(Ocean({0, 1, 0, 0}));
  by_time.ReadAll(Each(60, [](int i) { return At(i); }));
  EXPECT_EQ(by_time.unwarned, 1);

  Handle bands;
  bands.ReadAll(Each(800, [](int i) { return Band(i / 8, i % 8); }));
  EXPECT_EQ(bands.unwarned, 1);
  EXPECT_LE(bands.messages, 10);
}

TEST(ReaderModel, DeclaredReadsAreNeverASurprise) {
  std::mt19937 random(3);
  const Boxes scattered = Each(500, [&](int) { return At(random() % 999, random() % 6); });
  const Boxes bands = Each(500, [](int i) { return Band(i / 7, i % 7); });
  for (const Boxes& boxes : {scattered, bands}) {
    Handle at_once;
    at_once.Hear(at_once.model.Declare(boxes, at_once.now));
    EXPECT_EQ(at_once.forecast->basis, Basis::kDeclared);
    EXPECT_EQ(at_once.ReadAll(boxes).surprises, 0);
    EXPECT_EQ(at_once.unwarned, 0);

    Handle gradual;
    gradual.Hear(gradual.model.Declare(std::span(boxes).first(20), gradual.now));
    for (std::size_t i = 0; i + 20 < boxes.size(); ++i) {
      gradual.Read(boxes[i]);
      gradual.Hear(gradual.model.Declare({&boxes[i + 20], 1}, gradual.now));
    }
    EXPECT_EQ(gradual.surprises, 0);
  }
}

TEST(ReaderModel, ADeclaredSweepIsOneShortHint) {
  Handle handle;
  handle.Hear(handle.model.Declare(Each(20'000, [](int i) { return At(4 * i); }), handle.now));
  EXPECT_EQ(handle.forecast->end, 20'000);
  EXPECT_LE(handle.hint.payload.size(), 32);
}

TEST(ReaderModel, LearnsAgainAfterAPromiseIsWithdrawnOrBroken) {
  for (const bool withdraw : {true, false}) {
    Handle handle;
    handle.model.Declare(Each(100, [](int i) { return At(i); }), handle.now);
    if (withdraw) handle.model.Declare({}, handle.now);
    handle.ReadAll(Each(withdraw ? 3 : 70, [](int i) { return At(5000 - i); }));
    EXPECT_EQ(handle.forecast->basis, Basis::kLearned);
  }
}

}  // namespace
}  // namespace upwell
