// Hints come from clients, so no bytes may harm the owner that reads them.
#include <gmock/gmock.h>

#include <random>

#include "base/limits.h"
#include "base/units.h"
#include "forecast/forecast.h"
#include "forecast/policy.h"
#include "ocean.h"

namespace upwell {
namespace {

Forecast Nested() {
  return {.pattern = {.lanes = {{At(9), {0, 0, 32}}, {At(9, 1, {-3, 200, 2}), {0, -1}}},
                      .levels = {{8, {0, 1}}, {40, {}}}},
          .next = 12,
          .end = 900,
          .basis = Basis::kLearned,
          .evidence = 7,
          .pace = {80ms, 3ms}};
}

// Feeds the hint to a policy that owns everything, and returns how many loads that starts.
std::size_t LoadsFor(Policy& policy, const std::string& hint, std::uint64_t reader,
                     MonotonicTime now) {
  static const auto layout = Ocean();
  policy.OnHint(layout, {ReaderId{reader}}, hint, now);
  const std::vector<Prefetch> plan = policy.Plan(now);
  EXPECT_GT(policy.NextPlan(), now);
  EXPECT_LE(plan.size(), 8 * 64);  // The other readers' loads go on too.
  for (const Prefetch& prefetch : plan) policy.OnPrefetched(prefetch.chunk, {});
  return std::ranges::count(plan, ReaderId{reader}, &Prefetch::reader);
}

Policy::Options OwnsEverything() {
  return {.memory_bytes = 64 * kMiB,
          .disk_bytes = kGiB,
          .owns = [](auto&&...) { return true; },
          .outlook = [](auto...) { return Outlook(); }};
}

TEST(Hint, SurvivesEncoding) {
  const Forecast sent = Nested();
  const std::optional<Forecast> heard = DecodeHint(EncodeHint(sent), 4);
  ASSERT_TRUE(heard);
  EXPECT_EQ(heard->pattern, sent.pattern);
  EXPECT_EQ(std::tie(heard->next, heard->end, heard->basis, heard->evidence),
            std::tie(sent.next, sent.end, sent.basis, sent.evidence));
  EXPECT_EQ(heard->pace.interval, sent.pace.interval);
  EXPECT_EQ(heard->pace.burst, sent.pace.burst);
}

TEST(Hint, IsRefusedIfCutShortPaddedOrOfAnotherFormat) {
  std::string hint = EncodeHint(Nested());
  for (std::size_t size = 0; size < hint.size(); ++size) {
    EXPECT_FALSE(DecodeHint(hint.substr(0, size), 4)) << size;
  }
  EXPECT_FALSE(DecodeHint(hint + '\0', 4));
  EXPECT_FALSE(DecodeHint(hint, 2));
  EXPECT_FALSE(DecodeHint(std::string(100, '\xff'), 4));
  hint[0] += 2;
  EXPECT_FALSE(DecodeHint(hint, 4));
}

TEST(Hint, IsRefusedWithNumbersOutOfRange) {
  const std::vector<void (*)(Forecast&)> faults{
      [](Forecast& f) { f.next = -1; },
      [](Forecast& f) { f.evidence = INT64_MAX; },
      [](Forecast& f) { f.basis = Basis::kCrowd; },
      [](Forecast& f) { f.pace.interval = 24h; },
      [](Forecast& f) { f.pattern.levels[0].count = 0; },
      [](Forecast& f) { f.pattern.levels.resize(kMaxLevels + 1, {2}); },
      [](Forecast& f) { f.pattern.lanes.resize(kMaxLanes + 1, {At(0)}); },
      [](Forecast& f) { f.pattern.lanes[0].box[2].step = 0; },
      [](Forecast& f) { f.pattern.lanes[0].box[2].stop = -99; },
      [](Forecast& f) { f.pattern.lanes[0].stride[1] = INT64_MIN; }};
  for (std::size_t i = 0; i < faults.size(); ++i) {
    Forecast forecast = Nested();
    faults[i](forecast);
    EXPECT_FALSE(DecodeHint(EncodeHint(forecast), 4)) << "fault " << i;
  }
}

TEST(Hint, WithDamagedBytesCostsBoundedWork) {
  std::mt19937_64 random(1);
  Policy policy(OwnsEverything());
  for (int i = 0; i < 3000; ++i) {
    std::string hint = EncodeHint(Nested());
    for (int flips = 1 + i % 3; flips > 0; --flips) {
      hint[random() % hint.size()] = static_cast<char>(random());
    }
    ASSERT_LE(LoadsFor(policy, hint, random() % 8, MonotonicTime(i * 1ms)), 64) << i;
  }
}

TEST(Hint, WithExtremeNumbersCostsBoundedWork) {
  std::mt19937_64 random(2);
  const auto large = [&] {
    return std::array<std::int64_t, 4>{1, 1000, kMaxExtent - 1, kMaxExtent}[random() % 4];
  };
  const auto any = [&] { return large() * (static_cast<int>(random() % 3) - 1); };
  Policy policy(OwnsEverything());
  for (int i = 0; i < 300; ++i) {
    Forecast forecast = Nested();
    forecast.basis = static_cast<Basis>(random() % 3);
    forecast.next = large() - 1;
    forecast.end = kEndless;
    forecast.evidence = large();
    forecast.pace = {random() % 2 * PaceMeter::kMaxInterval,
                     random() % 2 * PaceMeter::kMaxInterval};
    for (int dim = 0; dim < 4; ++dim) {
      const std::int64_t start = any();
      forecast.pattern.lanes[0].box[dim] = {start, start + large(), large()};
      forecast.pattern.lanes[0].stride[dim] = any();
    }
    forecast.pattern.levels[0] = {large(), {any(), any()}};
    const std::string hint = EncodeHint(forecast);
    ASSERT_TRUE(DecodeHint(hint, 4));
    ASSERT_LE(LoadsFor(policy, hint, random() % 8, MonotonicTime(i * 1s)), 64) << i;
  }
}

}  // namespace
}  // namespace upwell
