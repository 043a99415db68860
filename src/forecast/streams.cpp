#include "forecast/streams.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/units.h"

namespace upwell {
namespace {

// One stream and a few dozen claims take as much memory as 1% of this. At the limit of streams, the
// one that would be looked at next is forgotten; at that of claims, forecasts reach less far.
constexpr std::int64_t kMemoryBytesPerStream = 512 * kKiB;
constexpr std::int64_t kMinStreams = 8192;
constexpr std::int64_t kClaimsPerStream = 16;

// The least chance of being read at which a chunk is kept, loaded when due, or fetched early. As
// the archive loses its slack, the chance that a load from it needs rises to the last.
constexpr double kClaimChance = 0.2;
constexpr double kLoadChance = 0.4;
constexpr double kStageChance = 0.95;
constexpr double kSaturatedChance = 0.97;
constexpr double kHurriedSlackExponent = 3;

// A sweep's claims reach this far in time, or as far as its loads do, but at least and at most so
// many reads. Four times as far saves 1% of the main job's loads, and takes a third more claims.
constexpr Duration kClaimHorizon = 2s;
constexpr std::int64_t kMinClaimedReads = 16;
constexpr std::int64_t kMaxClaimedReads = 4096;

// No stream takes all the room that prefetches have in memory.
constexpr std::int64_t kStreamShareOfMemory = 4;
// Without a pace, every read within reach is due at once. And a large read is often the only one.
constexpr std::int64_t kReachWithoutPace = 2;
constexpr std::int64_t kBytesWithoutPace = 4 * kMiB;
// Chunks this large take long to transfer, so the guesses that follow a first read let it go ahead.
constexpr std::int64_t kLargeChunkBytes = 512 * kKiB;

constexpr std::int64_t kEagerReads = 32;
constexpr std::size_t kMaxDescribed = 32;

std::int64_t MaxStreams(std::int64_t memory_bytes) {
  return std::max(memory_bytes / kMemoryBytesPerStream, kMinStreams);
}

}  // namespace

Streams::Streams(ChunkTable& chunks, ReaderStream::Owns owns, std::int64_t memory_bytes, bool eager)
    : chunks_(chunks),
      owns_(std::move(owns)),
      eager_(eager),
      stream_bytes_(memory_bytes / kStreamShareOfMemory),
      max_streams_(MaxStreams(memory_bytes)),
      spare_claims_(max_streams_ * kClaimsPerStream) {}

void Streams::Follow(StreamId id, const std::shared_ptr<const Layout>& layout, Forecast forecast,
                     ReaderId from, MonotonicTime now) {
  if (std::ssize(streams_) >= max_streams_ && !streams_.contains(id)) {
    Forget(alarms_.begin()->second);
  }
  const auto [entry, is_new] = streams_.try_emplace(id, chunks_, layout);
  Followed& followed = entry->second;
  if (is_new) SetAlarm(id, followed, now);
  ReaderStream& stream = followed.stream;
  // A large read, or one that is tried again, brings the same hint several times.
  const Forecast& old = stream.forecast();
  if (forecast.next != old.next || forecast.pattern != old.pattern) {
    Score(followed, forecast.evidence);
  } else if (forecast.end == old.end) {
    return;
  } else {
    Score(followed, old.evidence + 1);
  }
  spare_claims_ += stream.claim_count();
  stream.Hear(std::move(forecast), {from, id.crowd}, now);
  spare_claims_ -= stream.claim_count();
  if (!std::exchange(followed.heard, true)) heard_.push_back(id);
}

void Streams::Forget(StreamId id) {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return;
  Score(found->second, 0);
  spare_claims_ += found->second.stream.claim_count();
  alarms_.erase({found->second.alarm, id});
  streams_.erase(found);
}

const ReaderStream* Streams::Find(StreamId id) const {
  const auto found = streams_.find(id);
  return found == streams_.end() ? nullptr : &found->second.stream;
}

void Streams::Advance(LoadQueue& queue, MonotonicTime now) {
  for (const StreamId id : heard_) {
    const auto found = streams_.find(id);
    if (found != streams_.end() && found->second.heard) Advance(id, found->second, queue, now);
  }
  heard_.clear();
  while (NextAdvance() <= now) {
    const StreamId id = alarms_.begin()->second;
    Advance(id, streams_.at(id), queue, now);
  }
}

void Streams::Advance(StreamId id, Followed& followed, LoadQueue& queue, MonotonicTime now) {
  followed.heard = false;
  ReaderStream& stream = followed.stream;
  // No stream takes more claims than it leaves for the others.
  spare_claims_ += stream.claim_count();
  stream.Extend(ReachOf(stream.forecast(), queue), owns_, spare_claims_ / 2);
  spare_claims_ -= stream.claim_count();
  if (stream.Expiry() <= now) return Forget(id);
  if (stream.claim_count() > 0) Bet(followed);
  if (eager_) stream.RequestEagerly(queue, now);
  const bool yields =
      !stream.forecast().pace.known() && stream.layout().chunk_bytes() >= kLargeChunkBytes;
  const MonotonicTime start = stream.heard() + (yields ? queue.archive_latency() : Duration{});
  const MonotonicTime alarm =
      std::min(stream.Expiry(), eager_        ? kNever
                                : now < start ? start
                                              : stream.RequestLoads(queue, now));
  // An alarm that rings early does no harm, and costs less than putting it off at every read.
  if (alarm < followed.alarm || followed.alarm <= now) SetAlarm(id, followed, alarm);
}

MonotonicTime Streams::NextAdvance() const {
  if (!heard_.empty()) return MonotonicTime::min();
  return alarms_.empty() ? kNever : alarms_.begin()->first;
}

Reach Streams::ReachOf(const Forecast& forecast, const LoadQueue& queue) {
  const ArchiveGauge& archive = queue.gauge();
  const std::int64_t evidence = std::min(forecast.evidence, kMaxClaimedReads);
  if (eager_) return {.claim = kEagerReads, .load = evidence > 0 ? kEagerReads : 0};
  const Duration ahead = std::max(kClaimHorizon, 2 * queue.StagingLead());
  const std::int64_t horizon = std::clamp(ahead / std::max<Duration>(forecast.pace.interval, 1us),
                                          kMinClaimedReads, kMaxClaimedReads);
  if (forecast.basis == Basis::kDeclared) {
    // A promise is believed. But until its pace shows, all of it would be due at once, and would
    // queue ahead of other jobs' first reads. So it is acted on by degrees.
    const std::int64_t load = forecast.pace.known() ? 2 + 2 * evidence : 1;
    return {.claim = horizon,
            .even = kEndless,
            .load = load,
            .fetch = load,
            .stage = archive.saturated() || !forecast.pace.known() ? 0 : 8 * load,
            .memory_bytes = stream_bytes_};
  }
  const auto reach = [&](double chance) {
    const std::int64_t reads = ReadsWithChance(forecast, chance);
    return forecast.pace.known() ? reads : std::min(reads, kReachWithoutPace);
  };
  const std::int64_t bytes = forecast.pace.known() ? INT64_MAX : kBytesWithoutPace;
  // A reader that hardly thinks takes whatever the archive can give, so its queue is no passing
  // one.
  const bool hurried =
      forecast.pace.known() && forecast.pace.interval <= queue.archive_latency() / 2;
  const double slack = hurried ? std::pow(archive.slack(), kHurriedSlackExponent) : archive.slack();
  // It always claims as far as its reader takes for granted, so that its guesses are scored.
  return {.claim = std::min(std::max(reach(kClaimChance), evidence + 2), horizon),
          .even = reach(0.5),
          .load = reach(kLoadChance),
          .fetch = reach(std::clamp(1 - slack, kLoadChance, kSaturatedChance)),
          .stage = archive.saturated() ? 0 : reach(kStageChance),
          .memory_bytes = std::min(bytes, stream_bytes_),
          .total_bytes = bytes};
}

// An opening guess that proves right goes on as a learned pattern.
std::int64_t Streams::ReadsWithChance(const Forecast& forecast, double chance) {
  if (forecast.basis != Basis::kOpening) return RecordOf(forecast).Reach(forecast.evidence, chance);
  const double first = RecordOf(forecast).Chance(0);
  return first < chance ? 0 : 1 + records_[Raw(Basis::kLearned)].Reach(1, chance / first);
}

Survival& Streams::RecordOf(const Forecast& forecast) { return records_[Raw(forecast.basis)]; }

// A reader of unknown pace may take long to come back. Meanwhile thousands more could be wrong the
// same way, so its guess counts as wrong until it proves right.
void Streams::Bet(Followed& followed) {
  if (std::exchange(followed.betting, true)) return;
  const Forecast& forecast = followed.stream.forecast();
  if (!forecast.pace.known()) RecordOf(forecast).Doubt(forecast.evidence, 1);
}

void Streams::Score(Followed& followed, std::int64_t evidence_now) {
  if (!std::exchange(followed.betting, false)) return;
  const Forecast& forecast = followed.stream.forecast();
  if (!forecast.pace.known()) RecordOf(forecast).Doubt(forecast.evidence, -1);
  RecordOf(forecast).Score(forecast.evidence, evidence_now);
}

void Streams::SetAlarm(StreamId id, Followed& followed, MonotonicTime alarm) {
  alarms_.erase({followed.alarm, id});
  alarms_.emplace(followed.alarm = alarm, id);
}

std::vector<std::string> Streams::Describe(const Policy::SpecOf& spec_of) const {
  std::map<std::string, int> counts;
  for (const auto& [id, followed] : streams_) {
    const Forecast& forecast = followed.stream.forecast();
    if (forecast.evidence == 0 && forecast.basis != Basis::kDeclared) continue;
    const ArraySpec* spec = spec_of(id.array);
    if (spec == nullptr) continue;
    ++counts[fmt::format("{}: {}{}", spec->name, upwell::Describe(forecast.pattern, spec->dims),
                         id.crowd ? ", shared by a pool" : "")];
  }
  std::vector<std::pair<int, std::string>> kinds;
  for (const auto& [text, count] : counts) kinds.emplace_back(count, text);
  std::ranges::sort(kinds, std::greater());
  kinds.resize(std::min(kinds.size(), kMaxDescribed));
  std::vector<std::string> lines;
  for (const auto& [count, text] : kinds) {
    lines.push_back(fmt::format("{} ({} sweep{})", text, count, count == 1 ? "" : "s"));
  }
  return lines;
}

}  // namespace upwell
