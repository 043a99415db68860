#include "tiers/load_scheduler.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <bit>
#include <cmath>

#include "base/units.h"

namespace upwell {
namespace {

// The window starts at one such load, since only requests that have not queued show what the others
// add.
constexpr std::int64_t kLeastCostBytes = 64 * kKiB;
// Disks and object stores alike take about as long to begin a request as to send this much.
constexpr double kBytesPerLatency = kMiB;

// The queue that it aims for, as a part of the unqueued time. A short one costs a few percent of
// the rate, which is worth it only if somebody is to be served before somebody else.
constexpr double kQueueAlone = 1;
constexpr double kQueueAmongRivals = 0.4;
constexpr std::int64_t kStretch = 4;  // Of the window, for those who may go past it.
// A rank that is passed over still gets one turn in so many.
constexpr std::int64_t kTurnsPerFloor = 16;
constexpr std::int64_t kRivalryTurns = 256;
// A user who reads one slice at a time reaches each node in bursts, and makes up for the pauses.
constexpr std::int64_t kCreditBytes = 64 * kMiB;

// How many requests, or how many of their latencies, a mean is taken over.
constexpr int kShortMemory = 8;
constexpr int kLongMemory = 32;

// On a busy node a request waits about this often for the node's own threads, which is not the
// store's doing. Holding loads back for that would starve the cold reads.
constexpr int kLagsPerRequest = 4;
constexpr Duration kLagProbe = 25ms;
constexpr Duration kLeastHang = 2s;

void Blend(double& mean, double sample, double memory) { mean += (sample - mean) / memory; }

}  // namespace

LoadScheduler::LoadScheduler(Holds holds)
    : holds_(holds),
      window_(kLeastCostBytes, std::bind_front(&LoadScheduler::Admits, this), kCreditBytes) {}

std::int64_t LoadScheduler::CostOf(std::int64_t bytes) { return std::max(bytes, kLeastCostBytes); }

Task<Semaphore::Permit> LoadScheduler::Turn(std::int64_t bytes, MonotonicTime due) {
  const Requester requester = CurrentRequester();
  if (requester.rank != Rank::kCluster && due != kNever) {
    if (last_user_ && last_user_ != requester.UserKey())
      rivals_until_turn_ = turns_ + kRivalryTurns;
    last_user_ = requester.UserKey();
  }
  Semaphore::Permit turn = co_await window_.Acquire(CostOf(bytes), due);
  last_turn_[Raw(requester.rank)] = ++turns_;
  co_return turn;
}

Task<Semaphore::Permit> LoadScheduler::Begin(std::int64_t bytes, std::int64_t most_bytes) {
  begun_.SetCapacity(std::min(kStretch * window_.capacity(), most_bytes));
  return begun_.Acquire(bytes);
}

bool LoadScheduler::Admits(const Requester& requester, std::int64_t cost, bool owed) const {
  if (holds_ == Holds::kRivals && !has_rivals()) return true;
  const Rank rank = requester.rank;
  const std::int64_t held = window_.held_down_to(rank);
  const std::int64_t room = (owed || rank <= Rank::kHigh ? kStretch : 1) * window_.capacity();
  return held == 0 || held + cost / 2 <= room ||
         (window_.held_by(rank) == 0 && turns_ - last_turn_[Raw(rank)] >= kTurnsPerFloor);
}

Task<Result<Bytes>> LoadScheduler::Watch(Task<Result<Bytes>> request) {
  clock_ = &Scheduler::Current();
  CountRequests(1);
  const absl::Cleanup ended = [this] { CountRequests(-1); };
  const MonotonicTime began = Now();
  Result<Bytes> answer = co_await request;
  CountRequests(0);
  if (answer.code() != Code::kUnavailable) silent_for_ = {};
  if (answer.ok() && !answer->empty()) OnAnswer(std::ssize(*answer), Now() - began);
  co_return answer;
}

// It goes by means, since the quickest request may have come from a cache. A queue changes slowly,
// so the change from one request to the next is noise, and it allows for that.
void LoadScheduler::Latency::Add(double took_s) {
  samples = std::min(samples + 1, kLongMemory);
  Blend(mean_s, took_s, samples);
  if (samples > 1) Blend(noise_s, std::abs(took_s - last_s), samples);
  last_s = took_s;
  least_noise_s = samples < kLongMemory ? noise_s : std::min(least_noise_s, noise_s);
  if (AtMost(mean_s, samples) < unqueued_s())
    std::tie(least_s, least_samples) = std::pair(mean_s, samples);
}

// The least of many means was lucky, and the more so the fewer requests it had.
double LoadScheduler::Latency::AtMost(double low_mean_s, int of_samples) const {
  return low_mean_s + least_noise_s / 2 * (1 + 1 / std::sqrt(of_samples));
}

void LoadScheduler::OnAnswer(std::int64_t bytes, Duration took) {
  if (measuring_.size() == 0) measuring_.Spawn(MeasureLag());
  const double took_s = Seconds(took + 1us);
  const double size = 1 + static_cast<double>(bytes) / kBytesPerLatency;
  Latency& latency = latencies_[std::bit_width(static_cast<std::uint64_t>(CostOf(bytes)))];
  if (latency.samples == 0) latency.least_s = took_s / size / std::max(mean_delay_, 1.0);
  latency.Add(took_s / size);
  const double delay = took_s / (size * latency.unqueued_s() + Seconds(kLagsPerRequest * own_lag_));
  Blend(usual_s_, took_s, usual_s_ == 0 ? 1 : kShortMemory);
  noise_share_ = latency.noise_s / latency.mean_s;
  // What is older than a few latencies says nothing of the queue.
  const double memory = kShortMemory * usual_s_ / Seconds(Now() - answered_at_ + 1ns);
  answered_at_ = Now();
  Blend(mean_delay_, delay, std::clamp<double>(memory, 2, kShortMemory));

  // A store that stays a little slower while this node hardly asks is not busy for that.
  if (window_.held() <= CostOf(bytes)) Blend(calm_delay_, mean_delay_, kShortMemory * kLongMemory);
  calm_delay_ = std::max(std::min(calm_delay_, mean_delay_), 1.0);
  const bool prompt = std::max(delay, mean_delay_) < calm_delay_ * (1 + kQueueAmongRivals / 3);
  // A node whose own thread is slower than its store has no room for waste either.
  const bool lags =
      own_lag_ > kLagProbe / kLagsPerRequest && Seconds(own_lag_) > latency.unqueued_s() * size;
  Blend(prompt_share_, prompt && !lags ? 1 : 0, std::max(memory, kShortMemory / 2.0));
  MoveWindow(CostOf(bytes), delay, latency);
}

void LoadScheduler::MoveWindow(std::int64_t cost, double delay, Latency& latency) {
  const double queue = has_rivals() ? kQueueAmongRivals : kQueueAlone;
  const double lateness = delay / (1 + queue);
  const bool stays_late = mean_delay_ > 1 + queue;
  Blend(late_share_, lateness > 1 ? 1 : 0, kLongMemory);

  // A delay that lasts with the window shut is not of this node's making, and the other nodes have
  // had time to shut theirs. So the store has become slower.
  const auto load = static_cast<double>(cost);
  const auto held = static_cast<double>(window_.held());
  const bool shut = window_.capacity() <= (has_rivals() ? 2 : kStretch) * cost &&
                    window_.held() <= (holds_ == Holds::kRivals ? 1 : kStretch) * cost;
  latency.late_when_shut = shut && stays_late ? latency.late_when_shut + 1 : 0;
  // Rivals go past the window here as on the other nodes, which would explain that much of it.
  if (latency.late_when_shut > 0)
    Blend(latency.unexplained_s, latency.last_s / std::max(held / load, 1.0),
          latency.late_when_shut);
  if (latency.late_when_shut == kLongMemory) {
    latency.least_noise_s = latency.noise_s;
    // Or else they only aim higher. To go far past their aim would make them do the same.
    const bool surely = mean_delay_ > 2 * (1 + queue);
    latency.least_s =
        std::max(latency.least_s, has_rivals() ? latency.unexplained_s - latency.noise_s
                                               : latency.mean_s / (surely ? 1 : 1 + queue * 2 / 3));
    latency.late_when_shut = 0;
  }

  // In each round trip the window moves by its distance from the right one, or doubles while it
  // meets no queue. It also grows by half a load, which evens out the windows of the nodes.
  auto window = static_cast<double>(window_.capacity());
  const double gain = late_share_ < 1.0 / kShortMemory ? 1 + 1 / queue : 1;
  const double step = std::clamp(gain * (1 - lateness), -0.5, 1.0) +
                      (stays_late ? 0 : std::min(load / window, 1.0) / 2);
  // One that is not in use learns nothing from one request's luck.
  if (window_.contended() || held >= window || (step < 0 && stays_late))
    window += step * load * window / std::max(window, held);
  window_.SetCapacity(static_cast<std::int64_t>(std::max(window, load)));
}

Task<> LoadScheduler::MeasureLag() {
  const MonotonicTime due = Now() + kLagProbe;
  co_await SleepUntil(due);
  own_lag_ = std::max(Now() - due, own_lag_ - own_lag_ / kShortMemory);
}

// What fills the store gives way to the rank `high`.
Outlook LoadScheduler::outlook(Rank rank) const {
  if (usual_s_ == 0) return {};
  const double idle_s = window_.held() > 0 ? 0 : Seconds(Now() - answered_at_);
  const std::chrono::duration<double> lead(2 * usual_s_ * (1 + 2 * noise_share_));
  return {.lead = std::chrono::duration_cast<Duration>(lead),
          .busy = rank <= Rank::kHigh
                      ? 0
                      : (1 - prompt_share_) * std::exp(-idle_s / usual_s_ / kShortMemory)};
}

// It adds up the time with requests under way, so readers that give up early do not hide a hang.
void LoadScheduler::CountRequests(int change) {
  const MonotonicTime now = clock_->Now();
  if (requests_ > 0) silent_for_ += now - changed_at_;
  changed_at_ = now;
  requests_ += change;
}

bool LoadScheduler::hangs() const {
  const Duration patience = kLeastHang + 2 * outlook(Rank::kHigh).lead;
  const Duration since = Now() - changed_at_;
  if (requests_ > 0) return silent_for_ + since >= patience;
  return silent_for_ >= patience && since < kStretch * patience;
}

}  // namespace upwell
