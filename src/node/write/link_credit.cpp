#include "node/write/link_credit.h"

#include <algorithm>
#include <cstdlib>
#include <numeric>

namespace upwell {
namespace {

double Trial(const char* name, double usual) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::atof(text) : usual;
}
const auto kFloor = static_cast<std::int64_t>(Trial("TRIAL_FLOOR_MIB", 4) * kMiB);

const auto kMostCreditBytes = static_cast<std::int64_t>(Trial("TRIAL_MOST_MIB", 64) * kMiB);
const Duration kToleratedQueue = static_cast<int>(Trial("TRIAL_QUEUE_MS", 10)) * 1ms;
const double kToleratedJitter = Trial("TRIAL_JITTER", 0.5);
const auto kHeadsCompared = static_cast<std::size_t>(Trial("TRIAL_HEADS", 8));
// A link with small buffers drops packets before it shows a queue. Once it is full, messages slow
// down in step with the credit.
const double kToleratedSlowing = Trial("TRIAL_SLOWING", 3);
constexpr double kMessagesInMean = 16;

}  // namespace

LinkCredit::LinkCredit(std::int64_t memory_bytes)
    : most_bytes_(std::clamp(memory_bytes, kLeastBytes, kMostCreditBytes)) {
  Reset();
}

std::int64_t LinkCredit::ChargeFor(std::int64_t message_bytes) {
  return std::clamp<std::int64_t>(message_bytes, 1, kLeastBytes / 2);
}

void LinkCredit::Reset() {
  bytes_ = kFloor;
  round_trip_ = Duration::max();
  heads_.clear();
  mean_s_ = mean_bytes_ = 0;
}

// A queue on this node's link holds up every head. A machine that stalls holds up only some.
bool LinkCredit::LinkHasQueue() const {
  const Duration least = std::ranges::min(heads_);
  const Duration mean = std::reduce(heads_.begin(), heads_.end()) / std::ssize(heads_);
  return Seconds(least - round_trip_) >
         std::max(Seconds(kToleratedQueue), kToleratedJitter * Seconds(mean - least));
}

void LinkCredit::Note(const Arrival& arrival) {
  round_trip_ = std::min(round_trip_, arrival.head_took);
  heads_.push_back(arrival.head_took);
  if (heads_.size() > kHeadsCompared) heads_.pop_front();

  const auto size = static_cast<double>(std::max<std::int64_t>(arrival.message_bytes, 1));
  mean_s_ += (Seconds(arrival.took) - mean_s_) / kMessagesInMean;
  mean_bytes_ += (size - mean_bytes_) / kMessagesInMean;
  const double s_per_byte = mean_s_ / mean_bytes_;
  best_s_per_byte_ = bytes_ == kFloor ? s_per_byte : std::min(best_s_per_byte_, s_per_byte);

  const std::int64_t step = ChargeFor(arrival.message_bytes) / 2;
  const bool is_slowed = arrival.took - round_trip_ > kToleratedQueue &&
                         s_per_byte > kToleratedSlowing * best_s_per_byte_;
  if (is_slowed || LinkHasQueue()) {
    bytes_ = std::max(bytes_ - step, kFloor);
  } else if (arrival.others_wait) {
    bytes_ = std::min(bytes_ + step, std::max(most_bytes_, kFloor));
  }
}

}  // namespace upwell
