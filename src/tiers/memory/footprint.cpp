#include "tiers/memory/footprint.h"

#include <algorithm>

namespace upwell {
namespace {

constexpr std::int64_t kAllowanceDivisor = 50;
// A measurement takes a few microseconds.
constexpr std::int64_t kBytesPerCheck = kMiB;
// For what other threads and new connections take between two checks.
constexpr std::int64_t kHeadroomBytes = 18 * kMiB;
// Buffers of one size come together, and those reserved just before are not resident yet either.
constexpr std::int64_t kOthersUnderWay = 3;
constexpr std::int64_t kMaxUnderWayBytes = 12 * kMiB;
// Freed pages may gather this far, so that they are reused and not returned at every check.
constexpr std::int64_t kReusableBytes = 6 * kMiB;
// Evicting this much takes a few milliseconds at most, however small the images.
constexpr std::int64_t kMaxStepBytes = 8 * kMiB;
// A node without a cache would only queue more requests.
constexpr std::int64_t kLeastLimitDivisor = 4;

}  // namespace

Footprint::Footprint(std::int64_t cap_bytes, ProcessMemory process, std::function<void()> trim)
    : cap_bytes_(cap_bytes),
      process_(std::move(process)),
      trim_(std::move(trim)),
      limit_bytes_(cap_bytes) {}

void Footprint::NoteGrowth(std::int64_t counted_bytes, std::int64_t grown_bytes) {
  unchecked_bytes_ += grown_bytes;
  if (unchecked_bytes_ < kBytesPerCheck) return;
  Check(counted_bytes, grown_bytes + std::min(kOthersUnderWay * grown_bytes, kMaxUnderWayBytes));
}

void Footprint::Check(std::int64_t counted_bytes, std::int64_t coming_bytes) {
  unchecked_bytes_ = 0;
  if (!process_.resident_bytes) return;
  const std::int64_t allowance = std::max(kLeastAllowanceBytes, cap_bytes_ / kAllowanceDivisor);
  const std::int64_t target = cap_bytes_ - kHeadroomBytes - kReusableBytes + allowance;
  // A large allowance holds so many freed pages that returning them here would pause the node for
  // a tenth of a second. So another thread starts on them while half of it is left.
  const std::int64_t margin = (allowance - kLeastAllowanceBytes) / 2;
  // Spare pages fill whatever room is left, and cost no images.
  const auto measure_room = [&] {
    const std::int64_t unused = target - process_.resident_bytes();
    return unused + process_.limit_spare_pages(unused + kReusableBytes - margin / 2) - coming_bytes;
  };
  std::int64_t room = measure_room();
  if (room >= -kReusableBytes) {
    if (margin == 0 || room >= margin) {
      limit_bytes_ = std::clamp(counted_bytes + room - margin, limit_bytes_, cap_bytes_);
    } else if (process_.start_returning_freed_pages()) {
      const std::int64_t step = std::min(margin - room, kMaxStepBytes);
      limit_bytes_ =
          std::clamp(counted_bytes - step, cap_bytes_ / kLeastLimitDivisor, limit_bytes_);
      trim_();
    }
    return;
  }
  // Images go only for what is still resident after this.
  process_.return_freed_pages();
  room = measure_room();
  limit_bytes_ = std::clamp(counted_bytes + room, cap_bytes_ / kLeastLimitDivisor, cap_bytes_);
  if (limit_bytes_ >= counted_bytes) return;
  trim_();
  process_.return_freed_pages();
}

}  // namespace upwell
