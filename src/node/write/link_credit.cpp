#include "node/write/link_credit.h"

#include <algorithm>
#include <numeric>

namespace upwell {
namespace {

constexpr std::int64_t kMostCreditBytes = 64 * kMiB;
constexpr std::ptrdiff_t kHeadsOfAQueue = 6;
// This node's own stalls hold up all heads too, but unevenly and not for long. So one that stalls
// goes by more of them, and tolerates this part of what they vary by.
constexpr std::ptrdiff_t kHeadsAmidStalls = 32;
constexpr double kToleratedJitter = 0.5;
// A link with small buffers drops packets before it shows a queue. Once it is full, messages slow
// down in step with the credit.
constexpr double kToleratedSlowing = 3;
constexpr double kMessagesInMean = 16;

}  // namespace

LinkCredit::LinkCredit(std::int64_t memory_bytes)
    : most_bytes_(std::clamp(memory_bytes, kLeastBytes, kMostCreditBytes)) {}

std::int64_t LinkCredit::ChargeFor(std::int64_t message_bytes) {
  return std::clamp<std::int64_t>(message_bytes, 1, kLeastBytes / 2);
}

void LinkCredit::BeginBurst() {
  bytes_ = contended_bytes_ = std::max(contended_bytes_ / 2, kLeastBytes);
  round_trip_ = Duration::max();
  heads_.clear();
}

// A queue on this node's link holds up every head. A sender that stalls holds up only some.
bool LinkCredit::ShowQueue(std::ptrdiff_t latest_heads, double tolerated_jitter) const {
  const std::ptrdiff_t count = std::min(latest_heads, std::ssize(heads_));
  const Duration least = *std::min_element(heads_.end() - count, heads_.end());
  const Duration mean = std::reduce(heads_.end() - count, heads_.end()) / count;
  return Seconds(least - round_trip_) >
         std::max(Seconds(kToleratedQueue), tolerated_jitter * Seconds(mean - least));
}

void LinkCredit::Note(const Arrival& arrival) {
  round_trip_ = std::min(round_trip_, arrival.head_took);
  heads_.push_back(arrival.head_took);
  if (std::ssize(heads_) > kHeadsAmidStalls) heads_.pop_front();

  const auto size = static_cast<double>(std::max<std::int64_t>(arrival.message_bytes, 1));
  mean_s_ += (Seconds(arrival.took) - mean_s_) / kMessagesInMean;
  mean_bytes_ += (size - mean_bytes_) / kMessagesInMean;
  const double s_per_byte = mean_s_ / mean_bytes_;
  best_s_per_byte_ = bytes_ == kLeastBytes ? s_per_byte : std::min(best_s_per_byte_, s_per_byte);

  const std::int64_t step = ChargeFor(arrival.message_bytes) / 2;
  const bool is_slowed = arrival.took - round_trip_ > kToleratedQueue &&
                         s_per_byte > kToleratedSlowing * best_s_per_byte_;
  const double jitter = arrival.node_stalls ? kToleratedJitter : 0;
  if (is_slowed || ShowQueue(arrival.node_stalls ? kHeadsAmidStalls : kHeadsOfAQueue, jitter)) {
    bytes_ = std::max(bytes_ - step, kLeastBytes);
  } else if (arrival.others_wait && !ShowQueue(kHeadsOfAQueue, jitter)) {
    bytes_ = std::min(bytes_ + step, most_bytes_);
  }
  if (arrival.others_wait) contended_bytes_ = bytes_;
}

}  // namespace upwell
