#include "client/ahead/ahead_queue.h"

#include <algorithm>

#include "base/sabotage.h"
#include "grid/copy.h"

namespace upwell {
namespace {

// The next slice is fetched this much early, to ride out a step's burst on its node. For a guess
// that costs nothing, since that slice would be fetched anyway.
constexpr Duration kSlack = 200ms;
constexpr Duration kDeclaredSlack = 50ms;  // For the slices behind it, if none can be in vain.
constexpr Duration kLongestLead = 50ms;
constexpr Duration kLeadPerByte = 100ns;
// A sweep's last guesses are in vain, so it earns each further one with this many right ones.
constexpr std::int64_t kHitsPerSlice = 8;
constexpr Duration kLeastPatience = 2s;
constexpr Duration kPatienceAtUnknownPace = 6s;
constexpr Duration kShortestLookPeriod = 2ms;
constexpr Duration kLongestLookPeriod = 100ms;

}  // namespace

void AheadQueue::Enter(std::uint64_t this_process) {
  if (std::exchange(process, this_process) == this_process || Sabotaged("inherit-leases")) return;
  for (; declared && !slices.empty(); slices.pop_back()) unstarted.push_front(slices.back()->box);
  // None of these is destroyed here: the parent's tasks, which never run again, still hold them.
  slices.clear();
  spent.clear();
  tender.reset();
  unannounced.assign(unstarted.begin(), unstarted.end());
  reads_under_way = 0;
  tender_looks_at = kNever;
}

std::shared_ptr<Slice> AheadQueue::Find(const Box* box) const {
  const auto found = std::ranges::find_if(
      slices, [box](const auto& slice) { return box == nullptr || slice->box == *box; });
  return found == slices.end() ? nullptr : *found;
}

std::shared_ptr<Slice> AheadQueue::FindHolder(const Box& box) const {
  const auto found =
      std::ranges::find_if(slices, [&](const auto& slice) { return IsPartOf(box, slice->box); });
  return found == slices.end() ? nullptr : *found;
}

bool AheadQueue::IsCurrent(const Slice& slice, MonotonicTime now) const {
  if (slice.fetching || slice.lease.epoch == 0) return false;
  return (now < slice.lease.expiry || Sabotaged("use-expired-lease")) &&
         slice.lease.epoch == epoch->SureEpoch();
}

void AheadQueue::Claim(const std::shared_ptr<Slice>& slice, const Box& box, MonotonicTime now) {
  std::erase(slices, slice);
  slice->claimed = true;
  if (slice->bytes > 0) {
    slice->read_bytes = slice->bytes / slice->box.cell_count() * box.cell_count();
    unheard.push_back({box, now});
  }
  ++hits_in_a_row;
  BeginRead(now);
}

void AheadQueue::Drop(std::size_t index) {
  const auto slice = slices.begin() + static_cast<std::ptrdiff_t>(index);
  (*slice)->claimed = true;
  spent.push_back({std::move(*slice)});
  slices.erase(slice);
}

void AheadQueue::BeginRead(MonotonicTime now) {
  if (reads++ > 0) think.Add(reads_under_way > 0 ? Duration{} : now - last_active);
  ++reads_under_way;
  last_active = now;
}

void AheadQueue::EndRead(MonotonicTime now) {
  reads_under_way = std::max(reads_under_way - 1, 0);
  last_active = now;
}

void AheadQueue::Rest(std::int64_t most_reads) {
  rest_until_read = reads + rest_reads - 1;
  rest_reads = std::min(2 * rest_reads, most_reads);
}

void AheadQueue::NoteFetch(Duration took) {
  usual_fetch = slow_fetch == Duration{} ? took : usual_fetch + (took - usual_fetch) / 8;
  slow_fetch = std::max({took, slow_fetch - slow_fetch / 4, Duration(1)});
}

// A wake-up costs more than all the rest of a read that is already there.
bool AheadQueue::MustWake(MonotonicTime now) {
  if (tender_looks_at <= now + LookPeriod()) return false;
  if (tender_looks_at != kNever && slices.size() > kMaxSlices / 4 * 3) return false;
  tender_looks_at = now;
  return true;
}

std::size_t AheadQueue::Depth() const {
  if (declared) return slow_fetch == Duration{} ? 1 : kMaxSlices;
  if (!guessing || reads < rest_until_read) return 0;
  // Readers that never think are bound by their own threads, and would share the fetcher's one.
  if (IsHurried() && last_active < alone_from) return 0;
  // Reads that come in a burst leave no time to fetch between them.
  const Pace& pace = think.pace();
  const std::int64_t in_burst =
      pace.known() ? (pace.burst * 2 + pace.interval / 2) / (pace.interval * 3 / 2) : 0;
  return std::min<std::size_t>(
      kMaxSlices, 1 + std::min(in_burst, hits_in_a_row) + hits_in_a_row / kHitsPerSlice);
}

MonotonicTime AheadQueue::NeededAt(std::size_t place) const {
  return last_active + think.pace().Earliest(static_cast<std::int64_t>(place) + 1);
}

MonotonicTime AheadQueue::FetchAt(std::size_t place) const {
  if (place == 0) return NeededAt(0) - 2 * slow_fetch - kSlack;
  // Fetches that take longer than their size explains are queuing, and more would only add to that.
  const Duration longest_lead = kLongestLead + slices.front()->bytes * kLeadPerByte;
  return NeededAt(place) - std::min(2 * slow_fetch, longest_lead) -
         (declared ? kDeclaredSlack : Duration{});
}

MonotonicTime AheadQueue::PatientUntil() const {
  const Pace& pace = think.pace();
  return last_active + (pace.known() ? kLeastPatience + 2 * (pace.interval + pace.burst)
                                     : kPatienceAtUnknownPace);
}

Duration AheadQueue::LookPeriod() const {
  const Duration period = std::min(think.pace().Earliest(1) / 4, kLongestLookPeriod);
  return period < kShortestLookPeriod ? Duration{} : period;
}

}  // namespace upwell
