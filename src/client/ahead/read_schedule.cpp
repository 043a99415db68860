#include "client/ahead/read_schedule.h"

#include <algorithm>

namespace upwell {
namespace {

// A reader that waits for less than one part in this many of its time does not notice.
constexpr std::int64_t kUnnoticedPart = 2000;
// One read is kept ready for at most this many leases. If it comes outside them, it asks.
constexpr std::int64_t kLeasesPerRead = 3;
// To renew a lease costs far less than another round of fetches.
constexpr std::int64_t kLeasesPerBatch = 2;
// What a core takes to fetch a byte, and about a hundredth of what a slow network does.
constexpr Duration kTimePerByte = 1ns;
constexpr Duration kShortestLookPeriod = 2ms;

}  // namespace

void ReadSchedule::BeginRead(MonotonicTime now) {
  if (reads_++ > 0) {
    const Duration think = reads_under_way_ > 0 ? Duration{} : now - last_active_;
    think_.Add(think);
    thinks_.at(reads_ % thinks_.size()) = std::min(think, PaceMeter::kMaxInterval);
  }
  ++reads_under_way_;
  last_active_ = now;
}

void ReadSchedule::EndRead(MonotonicTime now) {
  reads_under_way_ = std::max(reads_under_way_ - 1, 0);
  last_active_ = now;
}

void ReadSchedule::NoteFetch(Duration took) {
  slow_fetch_ = std::max({took, slow_fetch_ - slow_fetch_ / 4, Duration(1)});
}

std::int64_t ReadSchedule::ReadsInBurst() const {
  if (!pace().known()) return 0;
  return (pace().burst * 2 + pace().interval / 2) / (pace().interval * 3 / 2);
}

bool ReadSchedule::IsHurried(std::int64_t bytes) const {
  return pace().known() && pace().interval < (bytes + kRoundCostBytes) * kTimePerByte;
}

MonotonicTime ReadSchedule::NeededAt(std::size_t place) const {
  return last_active_ + pace().Earliest(static_cast<std::int64_t>(place) + 1);
}

MonotonicTime ReadSchedule::FetchAt(std::size_t place, std::int64_t bytes) const {
  if (place > 0) {
    // Fetches that take longer than their size explains are queuing, and more would only add to it.
    const Duration fetch = std::min(2 * slow_fetch_, slack() / 2 + 100 * bytes * kTimePerByte);
    const MonotonicTime due = NeededAt(place) - fetch - std::min(slack(), pace().interval);
    // A reader that waits comes no nearer to its later reads.
    return reads_under_way_ > 0 && due > last_active_ ? kNever : due;
  }
  // A slow reader may come at any time over many leases. To fetch for its last chance takes one
  // round of messages either way, since a reader that comes sooner fetches for itself. So the fetch
  // is put off for as long as such waits go unnoticed.
  const MonotonicTime early = NeededAt(0) - 2 * slow_fetch_ - slack();
  const MonotonicTime late = last_active_ + LongestThink() + slack() / 2 - lease_;
  if (!pace().known() || late <= early) return early;
  return early + std::chrono::duration_cast<Duration>((late - early) * UnnoticedShare());
}

std::size_t ReadSchedule::Batch(std::int64_t bytes) const {
  const std::int64_t worthwhile = 2 * kRoundCostBytes / std::max<std::int64_t>(bytes, 1);
  if (!pace().known()) return std::max<std::int64_t>(worthwhile, 1);
  const std::int64_t leased =
      (kLeasesPerBatch * lease_ - slack()) / pace().interval + ReadsInBurst();
  return std::max<std::int64_t>(std::min(worthwhile, leased), 1);
}

MonotonicTime ReadSchedule::RenewAt(MonotonicTime expiry, std::size_t slices,
                                    MonotonicTime now) const {
  const MonotonicTime since = reads_under_way_ > 0 ? now : last_active_;
  // The next pause may be the longest yet, which matters to a reader that would notice.
  const auto longest =
      std::chrono::duration_cast<Duration>(LongestThink() * (1 + (1 - UnnoticedShare()) / 8));
  if (now > since + longest + slack() ||
      expiry > since + longest * static_cast<std::int64_t>(slices)) {
    return kNever;
  }
  const Duration lead = std::min(slack(), slack() / 4 + 2 * slow_fetch_);
  const MonotonicTime from = std::max(NeededAt(0), since + longest - kLeasesPerRead * lease_);
  return std::max(expiry, from) - lead;
}

MonotonicTime ReadSchedule::OverdueAt() const {
  return reads_under_way_ > 0 ? kNever : last_active_ + LongestThink() + slack();
}

MonotonicTime ReadSchedule::GoneAt() const {
  if (reads_under_way_ > 0) return kNever;
  return last_active_ +
         (pace().known() ? 2 * LongestThink() + kLeasesPerRead * lease_ : PaceMeter::kMaxInterval);
}

Duration ReadSchedule::LookPeriod() const {
  const Duration period = std::min(pace().Earliest(1) / 3, slack());
  return period < kShortestLookPeriod || reads_under_way_ > 0 ? Duration{} : period;
}

double ReadSchedule::UnnoticedShare() const {
  return std::min(Seconds(pace().interval) / Seconds(slow_fetch_ * kUnnoticedPart + 1ns), 1.0);
}

// One long pause among many reads says nothing of the next.
Duration ReadSchedule::LongestThink() const {
  if (!pace().known()) return kLeasesPerRead * lease_;
  std::array<Duration, 2> longest{};
  std::ranges::partial_sort_copy(thinks_, longest, std::ranges::greater());
  return longest.at(reads_ > std::ssize(thinks_) / 2 + 2 * ReadsInBurst() ? 1 : 0);
}

}  // namespace upwell
