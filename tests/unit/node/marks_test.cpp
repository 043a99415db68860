#include "node/replica/marks.h"

#include <gtest/gtest.h>

#include <random>

#include "log/disturbance.h"

namespace upwell {
namespace {

TEST(Marks, ConcernOnlyTheirArrayAndSteps) {
  Marks marks;
  marks.Raise(ArrayId{1}, {3, 5}, Version{10});
  EXPECT_EQ(marks.Highest(ArrayId{1}, {4, 9}), Version{10});
  EXPECT_EQ(marks.Highest(ArrayId{1}, {5, 9}), Version{});
  EXPECT_EQ(marks.Highest(ArrayId{1}, {0, 3}), Version{});
  EXPECT_EQ(marks.Highest(ArrayId{1}, StepSpan::Entry()), Version{});
  EXPECT_EQ(marks.Highest(ArrayId{2}, {3, 5}), Version{});
  marks.Raise(ArrayId{1}, StepSpan::Whole(), Version{11});
  EXPECT_EQ(marks.Highest(ArrayId{1}, StepSpan::Entry()), Version{11});
  marks.Raise(kEveryArray, StepSpan::Whole(), Version{12});
  EXPECT_EQ(marks.Highest(ArrayId{2}, {3, 5}), Version{12});
}

TEST(Marks, TheNewestNoteIsNeverWidened) {
  Marks marks;
  for (std::int64_t i = 1; i < 100; ++i) {
    const std::int64_t step = i % 2 == 0 ? i : 1000 + i;
    marks.Raise(ArrayId{1}, {step, step + 1}, Version(i));
    EXPECT_LT(marks.Highest(ArrayId{1}, {500, 501}), Version(i));
  }
}

// Notes come out of order, as from a deposed committer, and some of the arrays share a slot.
TEST(Marks, NeverFallAndAreNeverBelowANote) {
  constexpr std::int64_t kSteps = 30;
  const std::array arrays{ArrayId{1}, ArrayId{2}, ArrayId{8191}, ArrayId{8192}};
  std::mt19937 random(1);
  const auto below = [&](std::int64_t count) {
    return static_cast<std::int64_t>(random() % count);
  };
  Marks marks;
  std::map<std::pair<ArrayId, std::int64_t>, Version> least;
  for (int i = 0; i < 5000; ++i) {
    const ArrayId noted = below(200) == 0 ? kEveryArray : arrays.at(below(arrays.size()));
    const std::int64_t start = below(kSteps);
    const StepSpan steps = noted == kEveryArray || below(50) == 0
                               ? StepSpan::Whole()
                               : StepSpan{start, start + 1 + below(3)};
    const auto mark = Version(i + below(60));
    marks.Raise(noted, steps, mark);
    for (const ArrayId array : arrays) {
      for (std::int64_t step = -1; step < kSteps; ++step) {
        Version& known = least[{array, step}];
        if ((noted == array || noted == kEveryArray) && steps.start <= step && step < steps.stop)
          known = std::max(known, mark);
        const Version now = marks.Highest(array, {step, step + 1});
        ASSERT_GE(now, std::exchange(known, now)) << i;
        ASSERT_GE(marks.Highest(array, {step - 2, step + 3}), now) << i;
      }
    }
  }
}

}  // namespace
}  // namespace upwell
