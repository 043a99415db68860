#include "tiers/disk_queue.h"

#include <bit>

#include "base/units.h"

namespace upwell {
namespace {

// The memory for loads is their only bound while the users are even.
constexpr std::int64_t kUnboundedBytes = INT64_MAX / 2;
// What users divide once they are not: about enough to keep a fast disk busy.
constexpr std::int64_t kDividedBytes = 4 * kMiB;
// A read has queued if it took this much longer than twice the least.
constexpr Duration kToleratedDiskDelay = 2ms;
constexpr int kDiskReadsToBelieveSlower = 128;
constexpr Duration kDiskWatchPeriod = 25ms;

}  // namespace

DiskQueue::DiskQueue() : turns_(kUnboundedBytes, Semaphore::Beside::kSameUser) {
  turns_.LimitUsers([this](const Requester& requester) {
    const std::int64_t limit = shares_.LimitOf(requester, kDividedBytes);
    return limit < kDividedBytes ? limit : kUnboundedBytes;
  });
}

void DiskQueue::OnRead(std::int64_t bytes, Duration took) {
  Duration& least = least_[std::bit_width(static_cast<std::uint64_t>(bytes))];
  if (least == Duration{} || took < least) least = took;
  if (shares_.pausing()) least += (took - least) / kDiskReadsToBelieveSlower;
  shares_.OnRead(CurrentRequester(), bytes, took, took > 2 * least + kToleratedDiskDelay);
  if (watching_.size() == 0) watching_.Spawn(Watch());
}

Task<> DiskQueue::Watch() {
  do {
    turns_.SetCapacity(kUnboundedBytes);  // So that it looks at the users' limits again.
    co_await Sleep(kDiskWatchPeriod);
  } while (shares_.Update(kDiskWatchPeriod));
}

}  // namespace upwell
