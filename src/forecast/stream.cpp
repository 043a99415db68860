#include "forecast/stream.h"

#include <algorithm>

#include "base/limits.h"
#include "forecast/popularity.h"
#include "grid/cuts.h"

namespace upwell {
namespace {

// Past this much work, further claims wait for the next hint, so that the node's thread is not held
// up. Of a read that is too large to claim whole, the first chunks still give it a start.
constexpr std::int64_t kMaxChunksPerExtension = 8192;
constexpr std::int64_t kMaxLoopReads = 1 << 18;
constexpr int kMaxClaimsWeighed = 8;     // A chunk with more is popular enough to stay.
constexpr int kReadersPerList = 4;       // It counts as so many sweeps.
constexpr Duration kLeastSilence = 10s;  // People watch the sweeps, and take this long to look.
constexpr int kGraceLeads = 32;          // Its reader may be waiting for other nodes' loads.

// A promise is no warning of the read that comes with it. Nor is a list of boxes that its reader
// outruns in one burst. Such a reader must get all the help that it would without a promise.
bool GivesNotice(const Forecast& promise) {
  return promise.evidence > 0 && (std::ssize(promise.pattern.lanes) < kMaxLanes ||
                                  promise.pace.burst <= promise.pace.Expected(kMaxLanes / 2));
}

}  // namespace

void ReaderStream::Hear(Forecast forecast, Requester requester, MonotonicTime now) {
  if (forecast.pattern != forecast_.pattern || forecast.next < forecast_.next ||
      forecast.end < claimed_until_) {
    ReleaseAll();
    period_ = forecast.pattern.Period();
  }
  foresaw_ = forecast.basis == Basis::kDeclared ? GivesNotice(forecast)
                                                : forecast.evidence > forecast_.evidence;
  forecast_ = std::move(forecast);
  requester_ = requester;
  heard_ = contact_ = now;
  const std::int64_t oldest = std::max<std::int64_t>(forecast_.next - forecast_.stragglers, 0);
  while (!claims_.empty() && claims_.front().last < oldest) ReleaseFirst();
  claimed_until_ = std::max(claimed_until_, forecast_.next);
}

void ReaderStream::Announce(std::span<const ChunkKey> chunks, Requester requester,
                            MonotonicTime now) {
  if (!listed()) {
    Hear({.basis = Basis::kDeclared}, requester, now);
    list_ = std::make_unique<std::deque<ChunkKey>>();
  }
  list_->insert(list_->end(), chunks.begin(), chunks.end());
  heard_ = now;
}

// A list's evidence counts the reads that came too soon, and so shows how far ahead to load. Chunks
// that fall further than that behind are not going to be read.
ReaderStream* ReaderStream::TakeAnnounced(Chunk& chunk, MonotonicTime now) {
  for (ClaimLink& link : chunk.claims) {
    ReaderStream& stream = *static_cast<Claim&>(link).stream;
    if (!stream.listed()) continue;
    link.unlink();
    stream.heard_ = now;
    stream.forecast_.evidence += chunk.IsReadyIn(Tier::kMemory) ? 0 : 1;
    std::int64_t& next = ++stream.forecast_.next;
    for (; !stream.claims_.empty(); stream.ReleaseFirst()) {
      const Claim& first = stream.claims_.front();
      if (first.is_linked() && first.first + stream.reach_.load >= next) break;
      next += first.is_linked() ? 1 : 0;
    }
    return &stream;
  }
  return nullptr;
}

void ReaderStream::Extend(Reach reach, const Owns& owns, std::int64_t max_claims) {
  reach_ = reach;
  // A loop claims one whole lap, so that each of its chunks has a time for its next use.
  const std::int64_t reads = looping() ? std::min(period_, kMaxLoopReads) : reach.claim;
  const std::int64_t until = std::min(forecast_.next + reads, forecast_.end);
  Coords limits{};
  for (int dim = 0; dim < layout_->rank; ++dim) limits[dim] = kMaxExtent;
  std::int64_t work = kMaxChunksPerExtension;
  const auto add = [&](const ChunkKey& key) {
    if (owns(*layout_, key)) Add(chunks_.Get(key, layout_), claimed_until_);
  };
  for (; claimed_until_ < until && work-- > 0 && claim_count() < max_claims; ++claimed_until_) {
    if (listed()) {
      if (list_->empty()) break;
      add(list_->front());
      list_->pop_front();
      continue;
    }
    const Cuts cuts(*layout_, ClipTo(forecast_.pattern.At(claimed_until_), limits));
    const std::int64_t count = std::min(cuts.size(), kMaxChunksPerExtension);
    work -= count;
    for (std::int64_t i = 0; i < count && claim_count() < max_claims; ++i) add(cuts.ChunkAt(i));
  }
  const auto coming = std::ranges::find_if(
      claims_, [&](const Claim& claim) { return claim.last >= forecast_.next; });
  contact_ = coming == claims_.end() ? heard_ + forecast_.pace.Expected(forecast_.batch)
                                     : Expected(*coming);
}

void ReaderStream::Add(const Ref<Chunk>& chunk, std::int64_t index) {
  if (chunk->claimed() && !listed()) {
    auto& latest = static_cast<Claim&>(chunk->claims.back());
    if (latest.stream == this && latest.last + 1 == index) {
      latest.last = index;
      return;
    }
  }
  chunk->claims.push_back(claims_.emplace_back(ClaimLink{}, chunk, this, index, index));
}

MonotonicTime ReaderStream::RequestLoads(Loads& loads, MonotonicTime now) {
  MonotonicTime wake = kNever;
  // Whether a load that takes `lead` should start now. If not yet, arranges to be called in time.
  const auto is_time = [&](const Claim& claim, Duration lead) {
    // To be a lead too early saves timers. But a chunk from the disk would displace another for
    // longer, and a loop loads more by the part of a lap that its chunks wait in memory.
    const bool on_disk = lead == reach_.disk_lead && claim.chunk->In(Tier::kDisk) &&
                         !claim.chunk->IsReadyIn(Tier::kMemory);
    const MonotonicTime horizon = std::min(contact_, now + (on_disk ? lead : reach_.archive_lead));
    const MonotonicTime start = heard_ + forecast_.pace.Earliest(ReadsUntilAsked(claim)) - lead;
    if (start > horizon && start <= contact_) wake = std::min(wake, start);
    return start <= horizon;
  };
  const auto claims_within = [&](std::int64_t bytes) {
    return std::min<std::size_t>(claims_.size(), bytes / layout_->chunk_bytes());
  };
  const bool declared = forecast_.basis == Basis::kDeclared;
  const Loads::Wanter wanter{id_, requester_, !declared, declared || forecast_.pace.known()};
  held_up_ = false;
  const auto want = [&](const Claim& claim, Tier to) {
    if (!claim.is_linked() || claim.chunk->IsReadyIn(Tier::kMemory)) return true;
    held_up_ = loads.CountOf(id_) >= reach_.loads * (listed() ? kReadersPerList : 1);
    return !held_up_ && loads.Want(claim.chunk, to, Expected(claim), wanter);
  };

  const std::size_t for_memory = claims_within(std::min(reach_.memory_bytes, reach_.total_bytes));
  for (; requested_.memory < for_memory; ++requested_.memory) {
    const Claim& claim = claims_[requested_.memory];
    const std::int64_t reads = ReadsUntil(claim);
    if (reads > reach_.load || (reads > reach_.fetch && !claim.chunk->cached()) ||
        !is_time(claim, reach_.disk_lead) || !want(claim, Tier::kMemory)) {
      break;
    }
  }
  requested_.disk = std::max(requested_.disk, requested_.memory);
  for (; requested_.disk < claims_within(reach_.total_bytes); ++requested_.disk) {
    const Claim& claim = claims_[requested_.disk];
    if (ReadsUntil(claim) > reach_.fetch || !is_time(claim, reach_.archive_lead)) break;
    if (claim.chunk->cached()) continue;
    const bool near =
        (ReadsUntil(claim) <= reach_.load || reach_.past_disk) && requested_.disk < for_memory;
    if (near && want(claim, Tier::kMemory)) continue;
    if (reach_.past_disk || !want(claim, Tier::kDisk)) break;
  }
  return wake;
}

double ReaderStream::ReadsPerSecond(const Chunk& chunk, MonotonicTime now, double enough) {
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
    best = std::max(
        best, WeightOf(stream.rank()) * even / (even + reads) /
                  Seconds(wait + stream.reach_.disk_lead * stream.ReadsUntil(claim) / 8 + 1ns));
    if (best >= enough || ++weighed == kMaxClaimsWeighed) break;
  }
  return best;
}

MonotonicTime ReaderStream::Expiry() const {
  const Pace& pace = forecast_.pace;
  if (!pace.known()) return heard_ + PaceMeter::kMaxInterval;
  return contact_ + (contact_ - heard_) + 2 * (pace.interval + pace.burst) +
         kGraceLeads * reach_.archive_lead;
}

bool ReaderStream::IsOverdue(MonotonicTime now) const {
  const Pace& pace = forecast_.pace;
  return now > std::max(contact_, heard_) + 3 * (pace.interval + pace.burst) + reach_.archive_lead +
                   kLeastSilence;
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

std::int64_t ReaderStream::ReadsUntilAsked(const Claim& claim) const {
  return (ReadsUntil(claim) + forecast_.batch - 1) / forecast_.batch * forecast_.batch;
}

MonotonicTime ReaderStream::Expected(const Claim& claim) const {
  return heard_ + forecast_.pace.Expected(ReadsUntilAsked(claim));
}

}  // namespace upwell
