#include "forecast/archive_gauge.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

#include "base/units.h"

namespace upwell {
namespace {

constexpr double kLeastDepth = 1.0 / 8;
constexpr double kMaxDepth = 256;
// The depth grows by this share in each latency without a queue, and shrinks up to twice as fast.
constexpr double kDepthGain = 0.15;
// So much may be under way unless the queue is a lasting one. From less, a node took a second to
// recover from a burst, which is just when a new pool needs its copies.
constexpr double kHarmlessBytes = 256 * kKiB;
constexpr double kMaxHarmlessDepth = 4;
constexpr double kLeastRoom = -2;
constexpr double kAimedShareOfTolerated = 0.3;
constexpr double kAimOverJitter = 1.2;
// Loads that are due may exceed the depth by this much. All nodes may do so at once, and a job's
// first read then waits behind them all.
constexpr std::int64_t kBurstBytes = 2 * kMiB;
constexpr std::int64_t kMaxBurst = 16;
constexpr double kToleratedDelay = 1.4;
// A node whose every read has queued takes the queue for latency, and must not add 40% of that.
constexpr Duration kToleratedQueue = 8ms;
constexpr Duration kToleratedTimePerByte = 2ns;
constexpr int kMemory = 32;  // In reads.
// A read this quick came from a cache, or from an archive with no queue. It says nothing of how
// long the others should take.
constexpr Duration kCachedLatency = 2ms;
constexpr Duration kCachedTimePerByte = 2ns;

// Slack follows the archive over this many of its latencies, but one read moves it only so far.
constexpr double kSlackLatencies = 10;
constexpr double kMaxSlackStep = 0.25;
// Noise alone delays most reads of an idle archive, so a quarter of prompt ones is full slack. What
// is kept above that rides out a burst.
constexpr double kSlackOfPromptRead = 4;
constexpr double kMaxSlack = 1.5;
constexpr double kMeanNoiseOverJitter = 1.5;
// A read may be prompt by luck. That says less the longer the mean queue is, and steeply so: with
// the second power, sweeps that fill the archive wait 9% longer than with prefetch off, not 6%.
constexpr double kQueueExponent = 4;

}  // namespace

void ArchiveGauge::OnRead(std::int64_t bytes, Duration took, int loading, MonotonicTime now,
                          bool sequel) {
  LeastLatency& of_size = least_[std::bit_width(static_cast<std::uint64_t>(bytes))];
  const Duration cached = kCachedLatency + bytes * kCachedTimePerByte;
  if (sequel && !of_size.known()) return;
  if (took > cached && !sequel) of_size.Add(took);
  const Duration least = took > cached ? of_size.value() : cached;
  const double delay = std::max(Seconds(took) / Seconds(least), 1.0);
  tolerated_ =
      std::min(kToleratedDelay,
               1 + Seconds(kToleratedQueue + bytes * kToleratedTimePerByte) / Seconds(least));
  UpdateSlack(delay, Seconds(now - std::exchange(last_read_, now)) / Seconds(least));
  UpdateDepth(delay, loading);
  if (can_spare())
    depth_ = std::max(depth_,
                      std::min(kHarmlessBytes / static_cast<double>(bytes + 1), kMaxHarmlessDepth));
  if (depth_ < 1) of_size.Doubt();
}

// Steps of a fixed size overshot, and the queue that they made then stopped all spare copies.
void ArchiveGauge::UpdateDepth(double delay, int loading) {
  const double aim = kAimedShareOfTolerated * (tolerated_ - 1) + kAimOverJitter * jitter_;
  const double room = saturated() ? kLeastRoom : std::max(1 - (delay - 1) / aim, kLeastRoom);
  if (room > 0 && loading < depth_ / 2) return;
  depth_ = std::clamp(depth_ + room * kDepthGain * std::min(depth_, 1.0), kLeastDepth, kMaxDepth);
}

int ArchiveGauge::UrgentDepth(std::int64_t bytes) const {
  const auto burst =
      static_cast<double>(std::clamp<std::int64_t>(kBurstBytes / bytes, 1, kMaxBurst));
  return static_cast<int>(std::ceil(2 * depth_ + burst * std::min(slack_, 1.0)));
}

void ArchiveGauge::UpdateSlack(double delay, double latencies_since_last) {
  // A queue changes slowly, so the change from one read to the next is the archive's own noise.
  jitter_ += (std::abs(delay - std::exchange(last_, delay)) - jitter_) / kMemory;
  const double step = std::min(latencies_since_last / kSlackLatencies, kMaxSlackStep);
  // After a burst reads may be few, so time makes it forget too.
  mean_ += (delay - mean_) * std::max(step, 1.0 / kMemory);
  const bool prompt = delay <= tolerated_ + jitter_ / 4;
  const double queued = std::max(mean_ - kMeanNoiseOverJitter * jitter_, 1.0);
  const double shown = prompt ? kSlackOfPromptRead / std::pow(queued, kQueueExponent) : 0;
  slack_ = std::min(slack_ + step * (shown - slack_), kMaxSlack);
}

}  // namespace upwell
