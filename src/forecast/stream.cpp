#include "forecast/stream.h"

#include <algorithm>

#include "base/limits.h"
#include "grid/cuts.h"

namespace upwell {
namespace {

// Of a read that is too large to claim whole, the first chunks still give it a start.
constexpr std::int64_t kMaxChunksPerRead = 32'768;
// Past these, further claims wait for the next hint, so that the node's thread is not held up.
constexpr std::int64_t kMaxChunksPerExtension = 4096;
constexpr std::int64_t kMaxReadsPerExtension = 1024;
constexpr std::int64_t kMaxLoopReads = 1 << 18;
constexpr int kMaxClaimsWeighed = 8;  // A chunk with more is popular enough to stay.

// Loading this early is cheaper than a timer for each read.
constexpr Duration kMaxEarliness = 200ms;
constexpr Duration kGrace = 2s;
constexpr Duration kGraceWithoutPace = 10s;

// A promise is no warning of the read that comes with it. Nor is a list of boxes that its reader
// outruns in one burst. Such a reader must get all the help that it would without a promise.
bool GivesNotice(const Forecast& promise) {
  return promise.evidence > 0 && (std::ssize(promise.pattern.lanes) < kMaxLanes ||
                                  promise.pace.burst <= promise.pace.Expected(kMaxLanes / 2));
}

}  // namespace

void ReaderStream::Hear(Forecast forecast, Wanter wanter, MonotonicTime now) {
  if (forecast.pattern != forecast_.pattern || forecast.next < forecast_.next ||
      forecast.end < claimed_until_) {
    ReleaseAll();
    period_ = forecast.pattern.Period();
  }
  foresaw_ = forecast.basis == Basis::kDeclared ? GivesNotice(forecast)
                                                : forecast.evidence > forecast_.evidence;
  forecast_ = std::move(forecast);
  wanter_ = wanter;
  heard_ = contact_ = now;
  const std::int64_t oldest = std::max<std::int64_t>(forecast_.next - forecast_.stragglers, 0);
  while (!claims_.empty() && claims_.front().last < oldest) ReleaseFirst();
  claimed_until_ = std::max(claimed_until_, forecast_.next);
}

void ReaderStream::Extend(Reach reach, const Owns& owns, std::int64_t max_claims) {
  reach_ = reach;
  // A loop claims one whole lap, so that each of its chunks has a time for its next use.
  const std::int64_t reads = looping() ? std::min(period_, kMaxLoopReads) : reach.claim;
  const std::int64_t until =
      std::min({forecast_.next + reads, forecast_.end, claimed_until_ + kMaxReadsPerExtension});
  Coords limits{};
  for (int dim = 0; dim < layout_->rank; ++dim) limits[dim] = kMaxExtent;
  std::int64_t work = kMaxChunksPerExtension;
  for (; claimed_until_ < until && work > 0 && claim_count() < max_claims; ++claimed_until_) {
    const Cuts cuts(*layout_, ClipTo(forecast_.pattern.At(claimed_until_), limits));
    const std::int64_t count = std::min(cuts.size(), kMaxChunksPerRead);
    work -= count;
    for (std::int64_t i = 0; i < count && claim_count() < max_claims; ++i) {
      const ChunkKey key = cuts.ChunkAt(i);
      if (owns(*layout_, key)) Add(chunks_.Get(key, layout_), claimed_until_);
    }
  }
  const auto coming = std::ranges::find_if(
      claims_, [&](const Claim& claim) { return claim.last >= forecast_.next; });
  contact_ = coming == claims_.end() ? heard_ + forecast_.pace.interval : Expected(*coming);
}

void ReaderStream::Add(const Ref<Chunk>& chunk, std::int64_t index) {
  if (chunk->claimed()) {
    auto& latest = static_cast<Claim&>(chunk->claims.back());
    if (latest.stream == this && latest.last + 1 == index) {
      latest.last = index;
      return;
    }
  }
  chunk->claims.push_back(claims_.emplace_back(ClaimLink{}, chunk, this, index, index));
}

MonotonicTime ReaderStream::RequestLoads(LoadQueue& queue, MonotonicTime now) {
  const MonotonicTime horizon = std::min(contact_, now + kMaxEarliness);
  const Duration archive_lead = queue.Lead(Tier::kArchive);
  MonotonicTime wake = kNever;
  // Whether a load that takes `lead` should start now. If not yet, arranges to be called in time.
  const auto is_time = [&](const Claim& claim, Duration lead) {
    const MonotonicTime start = heard_ + forecast_.pace.Earliest(ReadsUntil(claim)) - lead;
    if (start > horizon && start <= contact_) wake = std::min(wake, start - kMaxEarliness / 2);
    return start <= horizon;
  };

  const auto claims_within = [&](std::int64_t bytes) {
    return std::min<std::size_t>(claims_.size(), bytes / layout_->chunk_bytes());
  };
  const std::size_t for_memory = claims_within(reach_.memory_bytes);

  for (; requested_.memory < for_memory; ++requested_.memory) {
    const Claim& claim = claims_[requested_.memory];
    const std::int64_t reach = claim.chunk->cached() ? reach_.load : reach_.fetch;
    if (ReadsUntil(claim) > reach || !is_time(claim, queue.Lead(Tier::kDisk))) break;
    queue.Want(claim.chunk, Tier::kMemory, Expected(claim), wanter_);
  }
  requested_.disk = std::max(requested_.disk, requested_.memory);
  for (; requested_.disk < claims_within(reach_.total_bytes); ++requested_.disk) {
    const Claim& claim = claims_[requested_.disk];
    const std::int64_t reads = ReadsUntil(claim);
    const bool urgent = reads <= reach_.fetch && is_time(claim, archive_lead);
    if (!urgent && !(reads <= reach_.stage && is_time(claim, queue.StagingLead()))) break;
    const Tier to = urgent && requested_.disk < for_memory ? Tier::kMemory : Tier::kDisk;
    if (!claim.chunk->cached()) queue.Want(claim.chunk, to, Expected(claim), wanter_);
  }
  return wake;
}

void ReaderStream::RequestEagerly(LoadQueue& queue, MonotonicTime now) {
  for (; requested_.memory < claims_.size(); ++requested_.memory) {
    const Claim& claim = claims_[requested_.memory];
    if (ReadsUntil(claim) > reach_.load) break;
    queue.Want(claim.chunk, Tier::kMemory, now, wanter_);
  }
}

double ReaderStream::ReadsPerSecond(const Chunk& chunk, MonotonicTime now, double enough) {
  constexpr double kSoonestSeconds = 1e-4;
  double best = 0;
  int weighed = 0;
  for (const ClaimLink& link : chunk.claims) {
    const auto& claim = static_cast<const Claim&>(link);
    const ReaderStream& stream = *claim.stream;
    // A reader that is late has not moved on, and the later it is, the longer it will yet take.
    const Duration wait = std::chrono::abs(stream.contact_ - now) +
                          std::max(stream.Expected(claim) - stream.contact_, Duration{});
    const auto reads = static_cast<double>(stream.ReadsUntil(claim));
    const double even = static_cast<double>(stream.reach_.even) + 0.01;
    best = std::max(best, even / (even + reads) / (Seconds(wait) + kSoonestSeconds * reads));
    if (best >= enough || ++weighed == kMaxClaimsWeighed) break;
  }
  return best;
}

MonotonicTime ReaderStream::Expiry() const {
  if (!forecast_.pace.known()) return heard_ + kGraceWithoutPace;
  return contact_ + (contact_ - heard_) + 2 * (forecast_.pace.interval + forecast_.pace.burst) +
         kGrace;
}

void ReaderStream::ReleaseFirst() {
  const Ref<Chunk> chunk = claims_.front().chunk;
  claims_.pop_front();
  for (const Tier cache : kCaches) {
    requested_[cache] -= requested_[cache] > 0 ? 1 : 0;
    if (!chunk->claimed()) chunks_.SetHeld(cache, *chunk, false);
  }
}

void ReaderStream::ReleaseAll() {
  while (!claims_.empty()) ReleaseFirst();
  claimed_until_ = 0;
}

std::int64_t ReaderStream::ReadsUntil(const Claim& claim) const {
  return std::max<std::int64_t>(claim.first - forecast_.next, 0) + 1;
}

MonotonicTime ReaderStream::Expected(const Claim& claim) const {
  return heard_ + forecast_.pace.Expected(ReadsUntil(claim));
}

}  // namespace upwell
