#include "log/datasets/placing.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace upwell {
namespace {

// One run's dates, with the steps that stand.
class DatedRun {
 public:
  explicit DatedRun(const std::vector<int>& times) {
    table_.columns.push_back({.name = "time", .holds_dates = true});
    for (const int time : times) column().stored.emplace_back(static_cast<long double>(time));
    table_.next = table_.length = std::ssize(times);
  }

  void Withdraw(std::int64_t from) {
    table_.withdrawn.Add(from, table_.length);
    table_.next = std::min(table_.next, from);
  }

  // Gives the first step, or -1 if it is refused.
  std::int64_t Append(const std::vector<int>& times, PlaceRequest request = {}) {
    column().given.clear();
    for (const int time : times) column().given.emplace_back(static_cast<long double>(time));
    request.count = std::ssize(times);
    const Result<std::int64_t> start = PlaceSteps(table_, request);
    if (!start.ok()) return -1;
    const std::int64_t stop = *start + request.count;
    for (std::int64_t step = *start; step < std::min(stop, table_.length); ++step)
      EXPECT_TRUE(table_.withdrawn.Covers(step, step + 1)) << "it overwrites step " << step;
    table_.length = std::max(table_.length, stop);
    table_.next = std::max(table_.next, stop);
    table_.withdrawn.Remove(*start, stop);
    column().stored.resize(table_.length);
    std::ranges::copy(column().given, column().stored.begin() + *start);
    return *start;
  }

  std::vector<int> Standing() {
    std::vector<int> times;
    for (std::int64_t step = 0; step < table_.length; ++step) {
      if (!table_.withdrawn.Covers(step, step + 1))
        times.push_back(static_cast<int>(std::get<long double>(column().stored[step])));
    }
    return times;
  }

  std::int64_t length() const { return table_.length; }

 private:
  LabelColumn& column() { return table_.columns.front(); }

  StepTable table_;
};

TEST(Placing, FollowsTheManualsTable) {
  for (const auto& [hour, step] : {std::pair{18, 3}, {24, 4}, {9, 2}, {6, -1}, {3, -1}}) {
    DatedRun run({0, 6, 12, 18});
    run.Withdraw(2);
    EXPECT_EQ(run.Append({hour}), step) << "hour " << hour;
  }
}

TEST(Placing, ARunThatIsOutOfOrderAlreadyGoesOnAfterItsLatestTime) {
  DatedRun run({10, 11, 12, 7, 8});
  EXPECT_EQ(run.Append({9}), -1);
  EXPECT_EQ(run.Append({13}), 5);
}

TEST(Placing, AWithdrawnStepIsNotTakenByItsTimeOnceTheRunHasPassedThat) {
  DatedRun run({0, 6, 12, 18});
  run.Withdraw(1);
  EXPECT_EQ(run.Append({15}), 1);
  EXPECT_EQ(run.Append({12}), -1);
}

TEST(Placing, ALateTimeMayBeAskedForUnlessTheOrderFreesSteps) {
  DatedRun run({10, 11});
  EXPECT_EQ(run.Append({7}, {.repeat_labels = true, .order_matters = true}), -1);
  EXPECT_EQ(run.Append({7}, {.repeat_labels = true}), 2);
}

TEST(Placing, TheSecondTimeSetsTheDirectionUnlessItIsKnown) {
  EXPECT_EQ(DatedRun({10}).Append({7}), 1);
  EXPECT_EQ(DatedRun({10}).Append({7}, {.starts_forwards = true}), -1);
  EXPECT_EQ(DatedRun({10, 7}).Append({4}, {.starts_forwards = true}), 2);
}

TEST(Placing, TimesStayDistinctAndInOrderAndEveryLaterOneHasAPlace) {
  for (int seed = 0; seed < 2000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto draw = [&](std::int64_t least, std::int64_t most) {
      return static_cast<int>(least + random() % (most - least + 1));
    };
    const int sign = seed % 4 == 0 ? -1 : 1;
    const auto earlier = [sign](int one, int other) { return sign * one < sign * other; };
    DatedRun run({0, 3 * sign, 6 * sign});
    for (int move = 0; move < 30; ++move) {
      if (draw(0, 3) == 0) run.Withdraw(draw(2, run.length()));
      std::vector<int> expected = run.Standing();
      std::vector<int> times{expected.back() + sign * draw(-4, 8)};
      while (draw(0, 2) == 0) times.push_back(times.back() + sign * draw(0, 6));
      const bool are_later =
          earlier(expected.back(), times[0]) && std::ranges::adjacent_find(times) == times.end();
      if (run.Append(times) < 0) {
        ASSERT_FALSE(are_later);
        continue;
      }
      expected.insert(expected.end(), times.begin(), times.end());
      std::ranges::sort(expected, earlier);
      ASSERT_EQ(run.Standing(), expected);
      ASSERT_EQ(std::ranges::adjacent_find(expected), expected.end());
      ASSERT_EQ(run.Append(times), -1) << "a retry";
    }
  }
}

TEST(Placing, AnIntervalLeavesAGapThatOnlyItsOwnTimeTakes) {
  StepTable table{.length = 1, .next = 1, .interval = 6};
  table.columns.push_back({.holds_dates = true, .stored = {0.0L}, .given = {18.0L}});
  EXPECT_FALSE(PlaceSteps(table, {}).ok());
  EXPECT_EQ(*LabelsOfGap(table, {}), (std::vector<StepLabel>{6.0L, 12.0L}));
  EXPECT_EQ(LabelsOfGap(table, {.step = 3})->size(), 2U);
  EXPECT_TRUE(LabelsOfGap(table, {.step = 2})->empty());

  table.columns[0].stored = {0.0L, 6.0L, 12.0L, 18.0L};
  table.next = table.length = 4;
  table.gaps = RangeSet(1, 3);
  for (const auto& [time, step] : {std::pair(12.0L, 2), {24.0L, 4}, {9.0L, -1}, {27.0L, -1}}) {
    table.columns[0].given = {time};
    EXPECT_TRUE(LabelsOfGap(table, {})->empty());
    const Result<std::int64_t> place = PlaceSteps(table, {.repeat_labels = true});
    EXPECT_EQ(place.ok() ? *place : -1, step) << time;
  }
}

}  // namespace
}  // namespace upwell
