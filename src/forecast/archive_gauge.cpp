#include "forecast/archive_gauge.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <utility>

namespace upwell {
namespace {

constexpr int kMemory = 8;  // In reads.
constexpr double kMaxDepth = 256;
constexpr double kToleratedDelay = 1.4;
constexpr int kLongMemory = 32;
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

void ArchiveGauge::OnRead(std::int64_t bytes, Duration took, int loading, MonotonicTime now) {
  LeastLatency& of_size = least_[std::bit_width(static_cast<std::uint64_t>(bytes))];
  const Duration cached = kCachedLatency + bytes * kCachedTimePerByte;
  if (took > cached) of_size.Add(took);
  const Duration least = took > cached ? of_size.value() : cached;
  const double delay = std::max(Seconds(took) / Seconds(least), 1.0);
  UpdateSlack(delay, Seconds(now - std::exchange(last_read_, now)) / Seconds(least));

  samples_ = std::min(samples_ + 1, kMemory);
  mean_ += (delay - mean_) / samples_;
  if (samples_ < kMemory) return;
  least_mean_ = std::min(least_mean_, mean_);
  if (!saturated() && mean_ <= kToleratedDelay * least_mean_ + jitter_) {
    if (loading >= patient_depth()) depth_ = std::min(depth_ + 0.25, kMaxDepth);
    return;
  }
  depth_ = std::max(depth_ - 0.5, 1.0);
  if (depth_ == 1) of_size.Doubt();
}

void ArchiveGauge::UpdateSlack(double delay, double latencies_since_last) {
  // A queue changes slowly, so the change from one read to the next is the archive's own noise.
  jitter_ += (std::abs(delay - std::exchange(last_, delay)) - jitter_) / kLongMemory;
  const double step = std::min(latencies_since_last / kSlackLatencies, kMaxSlackStep);
  // After a burst reads may be few, so time makes it forget too.
  long_mean_ += (delay - long_mean_) * std::max(step, 1.0 / kLongMemory);
  const bool prompt = delay <= kToleratedDelay + jitter_ / 4;
  const double queued = std::max(long_mean_ - kMeanNoiseOverJitter * jitter_, 1.0);
  const double shown = prompt ? kSlackOfPromptRead / std::pow(queued, kQueueExponent) : 0;
  slack_ = std::min(slack_ + step * (shown - slack_), kMaxSlack);
}

}  // namespace upwell
