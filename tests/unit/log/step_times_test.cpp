#include "log/state/step_times.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "log/datasets/nest_times.h"
#include "test_log.h"

namespace upwell {
namespace {

const ArraySpec kHours{.name = "run/time",
                       .shape = {0},
                       .dtype = "int64",
                       .dims = {"time"},
                       .attributes = {{"units", "hours"}}};
constexpr std::int64_t kHourMs = 3'600'000;

StepTimes HoursFrom(std::int64_t start, const std::vector<std::int64_t>& hours) {
  StepTimes times(kHourMs * 1'000'000);
  times.AddCells(kHours, {start, start + std::ssize(hours)}, std::as_bytes(std::span(hours)));
  return times;
}

TEST(StepTimes, GiveWhatWasLastWrittenToEachStep) {
  const TimeScale scale = *TimeScale::Of(kHours);
  for (int seed = 0; seed < 200; ++seed) {
    std::mt19937_64 random(seed);
    const auto below = [&](int limit) { return static_cast<std::int64_t>(random() % limit); };
    StepTimes times = HoursFrom(0, {});
    std::map<std::int64_t, std::int64_t> model;
    for (int write = 0; write < 20; ++write) {
      const std::int64_t start = below(24), pace = below(4) - 1;
      std::vector<std::int64_t> hours(1 + below(8));
      for (std::int64_t at = 0; at < std::ssize(hours); ++at)
        model[start + at] = hours[at] = (start + at) * pace + (below(8) == 0 ? 1 : 0);
      times.Add(HoursFrom(start, hours));
      pb::StepTimes encoded;
      times.Encode(encoded);
      ASSERT_EQ(StepTimes::From(encoded), times) << "seed " << seed;
    }
    for (std::int64_t step = -1; step < 40; ++step) {
      const auto expected =
          model.contains(step) ? std::optional<Instant>(model[step] * kHourMs) : std::nullopt;
      ASSERT_TRUE(times.At(step, scale) == expected) << "seed " << seed << ", step " << step;
    }
  }
}

TEST(StepTimes, KeepTheLastOfManyUnevenOnes) {
  std::vector<std::int64_t> hours;
  for (std::int64_t step = 0; step < 1000; ++step) hours.push_back(step * step);
  const StepTimes times = HoursFrom(0, hours);
  EXPECT_EQ(times.stretches().size(), StepTimes::kMaxStretches);
  EXPECT_TRUE(times.At(999, *TimeScale::Of(kHours)) == Instant{999 * 999} * kHourMs);
}

TEST(StepTimes, AreRefusedOrSafeToUseWhateverTheirNumbers) {
  const TimeScale scale{std::nullopt, {0, Instant{30 * 24 * kHourMs} * 1'000'000}};
  std::mt19937_64 random(1);
  const auto number = [&] { return static_cast<std::int64_t>(random()) >> (random() % 64); };
  std::vector<StepTimes> taken;
  while (taken.size() < 300) {
    pb::StepTimes encoded;
    encoded.set_unit_ns(number());
    for (auto count = random() % 10; count > 0; --count) encoded.add_stretches(number());
    if (auto times = StepTimes::From(encoded); times && !times->stretches().empty())
      taken.push_back(*std::move(times));
  }
  for (StepTimes& run : taken) {
    for (const StepTimes& nest : taken) {
      const RangeSet ahead = StepsAheadOfNest({&run, scale, {0, run.stretches().back().stop}},
                                              {&nest, scale, {0, nest.stretches().back().stop}});
      ASSERT_LE(ahead.stop(), run.stretches().back().stop);
    }
    run.Add(taken[random() % taken.size()]);
    pb::StepTimes encoded;
    run.Encode(encoded);
    ASSERT_EQ(StepTimes::From(encoded), run);
  }
}

class ToldTimes : public testing::TestWithParam<Level> {
 protected:
  ToldTimes() : log_(1, GetParam()) {
    for (const int node : {1, 2}) log_.Serve(0, log_.Register(node));
    time_ = log_.Create("g/time", 10);
  }

  void Write(const std::optional<StepTimes>& told) {
    pb::Record record = log_.NewChange();
    pb::Change& change = *record.mutable_change();
    change.add_parts()->set_array(Raw(time_));
    Encode(Box{{0, 2}}, change.mutable_parts(0)->mutable_box());
    for (const Seat& seat : log_.state().shards[0].write_set) {
      change.add_ack_shards(0);
      change.add_ack_members(Raw(seat.member));
    }
    if (told) {
      told->Encode(*change.add_times());
      change.mutable_times(0)->set_array(Raw(time_));
    }
    log_.Accept(record);
  }

  bool AreKnown() const { return log_.state().catalog->Find(time_)->times != nullptr; }

  TestLog log_;
  ArrayId time_{};
};

TEST_P(ToldTimes, CountFromLevel8OnUntilAWriteTellsNone) {
  Write(HoursFrom(0, {0, 6}));
  EXPECT_EQ(AreKnown(), GetParam() >= Level::kRelease08);
  Write(std::nullopt);
  EXPECT_FALSE(AreKnown());
}

INSTANTIATE_TEST_SUITE_P(AtLevel, ToldTimes, testing::Values(Level::kRelease07, Level::kRelease08));

}  // namespace
}  // namespace upwell
