#include "node/write/link_credit.h"

#include <algorithm>

namespace upwell {
namespace {

constexpr Duration kToleratedQueue = 20ms;
// One late head may be its sender's fault, but a queue on the link holds up all of them.
constexpr int kLateHeadsOfAQueue = 4;
// A link with small buffers drops packets before it shows a queue. Once it is full, messages slow
// down in step with the credit.
constexpr double kToleratedSlowing = 2;
constexpr double kMessagesInMean = 8;

}  // namespace

std::int64_t LinkCredit::ChargeFor(std::int64_t message_bytes) {
  return std::clamp<std::int64_t>(message_bytes, 1, kLeastBytes / 2);
}

void LinkCredit::Note(const Arrival& arrival) {
  round_trip_ = std::min(round_trip_, arrival.head_took);
  const auto is_late = [&](Duration took) { return took - round_trip_ > kToleratedQueue; };
  late_heads_ = is_late(arrival.head_took) ? std::min(late_heads_ + 1, kLateHeadsOfAQueue) : 0;

  const auto size = static_cast<double>(std::max<std::int64_t>(arrival.message_bytes, 1));
  mean_s_ += (Seconds(arrival.took) - mean_s_) / kMessagesInMean;
  mean_bytes_ += (size - mean_bytes_) / kMessagesInMean;
  const double s_per_byte = mean_s_ / mean_bytes_;
  best_s_per_byte_ = bytes_ == kLeastBytes ? s_per_byte : std::min(best_s_per_byte_, s_per_byte);

  const std::int64_t step = ChargeFor(arrival.message_bytes) / 2;
  const bool is_slowed = is_late(arrival.took) && s_per_byte > kToleratedSlowing * best_s_per_byte_;
  if (is_slowed || late_heads_ == kLateHeadsOfAQueue) {
    bytes_ = std::max(bytes_ - step, kLeastBytes);
  } else if (arrival.others_wait && late_heads_ == 0 &&
             (arrival.had_waited || !is_late(arrival.took))) {
    bytes_ = std::min(bytes_ + step, kMostBytes);
  }
}

}  // namespace upwell
