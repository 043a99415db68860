#include "forecast/streams.h"
#include "tiers/common/probe.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/check.h"
#include "base/units.h"

namespace upwell {
namespace {

// One stream and its claims take as much memory as 1% of this. At the limit of streams, the one
// that has been silent longest is forgotten; at that of claims, forecasts reach less far.
constexpr std::int64_t kMemoryBytesPerStream = 512 * kKiB;
constexpr std::int64_t kMinStreams = 8192;
constexpr std::int64_t kClaimsPerStream = 64;

// The least chance of being read at which a chunk is loaded when it is due. It is kept at half
// that.
constexpr double kLoadChance = 0.4;
// As a store fills, the least chance for a load from there rises to this.
constexpr double kSureChance = 0.9;
constexpr std::int64_t kEvidencePerLoad = 4;

// Claims reach so many of the archive's leads ahead, but at least and at most so many reads.
constexpr int kClaimedLeads = 32;
constexpr std::int64_t kMinClaimedReads = 16;
constexpr std::int64_t kMaxClaimedReads = 4096;

// A large read is often the only one.
constexpr std::int64_t kBytesWithoutPace = 4 * kMiB;

constexpr std::int64_t kEagerReads = 32;
constexpr std::size_t kMaxDescribed = 32;

// In a full store a wrong guess takes the place of a needed load.
double LeastChance(const Outlook& store) {
  const double filled = (store.busy - kMostBusyToWaste) / (kFullFrom - kMostBusyToWaste);
  return std::lerp(kLoadChance, kSureChance, std::clamp(filled, 0.0, 1.0));
}

}  // namespace

Streams::Streams(ChunkTable& chunks, Loads& loads, const Policy::Options& options)
    : chunks_(chunks),
      loads_(loads),
      options_(options),
      eager_(options.prefetch == "eager"),
      max_streams_(std::max(options.memory_bytes / kMemoryBytesPerStream, kMinStreams)) {}

Streams::Followed& Streams::Admit(StreamId id, const std::shared_ptr<const Layout>& layout) {
  if (std::ssize(streams_) >= max_streams_ && !streams_.contains(id))
    Forget(by_silence_.front().stream.id());
  return streams_.try_emplace(id, chunks_, layout, id).first->second;
}

void Streams::Stir(Followed& followed) {
  followed.unlink();
  by_silence_.push_back(followed);
  if (!std::exchange(followed.stirred, true)) stirred_.push_back(followed.stream.id());
}

void Streams::Follow(StreamId id, const std::shared_ptr<const Layout>& layout, Forecast forecast,
                     Requester requester, MonotonicTime now) {
  Followed& followed = Admit(id, layout);
  if (followed.stream.listed()) return;
  // A large read, or one that is tried again, brings the same hint several times.
  const Forecast& old = followed.stream.forecast();
  if (forecast.next != old.next || forecast.pattern != old.pattern) {
    Score(followed, forecast.evidence);
  } else if (forecast.end == old.end) {
    return;
  } else {
    Score(followed, old.evidence + 1);
  }
  followed.stream.Hear(std::move(forecast), requester, now);
  Stir(followed);
}

// Lists take at most half of the claims. Chunks past that are loaded when they are read.
void Streams::Announce(StreamId id, const std::shared_ptr<const Layout>& layout,
                       std::span<const ChunkKey> chunks, Requester requester, MonotonicTime now) {
  Followed& followed = Admit(id, layout);
  const std::int64_t room =
      std::max<std::int64_t>(max_streams_ * kClaimsPerStream / 2 - claims_, 0);
  chunks = chunks.first(std::min<std::size_t>(chunks.size(), room));
  lists_ += followed.stream.listed() ? 0 : 1;
  followed.stream.Announce(chunks, requester, now);
  followed.counted += std::ssize(chunks);
  claims_ += std::ssize(chunks);
  Stir(followed);
}

bool Streams::TakeAnnounced(Chunk& chunk, MonotonicTime now) {
  const ReaderStream* stream = lists_ > 0 ? ReaderStream::TakeAnnounced(chunk, now) : nullptr;
  if (stream != nullptr) Stir(streams_.at(stream->id()));
  return stream != nullptr;
}

void Streams::OnLoadEnded(StreamId id) {
  const auto found = streams_.find(id);
  if (found != streams_.end() && found->second.stream.held_up()) Stir(found->second);
}

void Streams::Forget(StreamId id) {
  const auto found = streams_.find(id);
  if (found == streams_.end()) return;
  Followed& followed = found->second;
  Score(followed, 0);
  claims_ -= followed.counted;
  lists_ -= followed.stream.listed() ? 1 : 0;
  alarms_.erase({followed.alarm, id});
  streams_.erase(found);
  UPWELL_CHECK(!streams_.empty() || (claims_ == 0 && lists_ == 0 && alarms_.empty()),
               "{} claims, {} lists and {} alarms have no stream", claims_, lists_, alarms_.size());
}

const ReaderStream* Streams::Find(StreamId id) const {
  const auto found = streams_.find(id);
  return found == streams_.end() ? nullptr : &found->second.stream;
}

void Streams::Advance(MonotonicTime now) {
  for (const StreamId id : stirred_) {
    const auto found = streams_.find(id);
    if (found != streams_.end() && found->second.stirred) Advance(found->second, now);
  }
  stirred_.clear();
  while (NextAdvance() <= now) Advance(streams_.at(alarms_.begin()->second), now);
}

void Streams::Advance(Followed& followed, MonotonicTime now) {
  followed.stirred = false;
  ReaderStream& stream = followed.stream;
  // No stream takes more claims than it leaves for the others.
  claims_ -= followed.counted;
  stream.Extend(ReachOf(stream), options_.owns, (max_streams_ * kClaimsPerStream - claims_) / 2);
  claims_ += followed.counted = stream.claim_count() + stream.unclaimed_count();
  if (stream.Expiry() <= now) return Forget(stream.id());
  if (stream.claim_count() > 0) Bet(followed);
  const MonotonicTime alarm = std::min(stream.Expiry(), stream.RequestLoads(loads_, now));
  UPWELL_CHECK(alarm > now, "a stream would be advanced for ever");
  // An alarm that rings early does no harm, and costs less than putting it off at every read.
  if (alarm >= followed.alarm && followed.alarm > now) return;
  alarms_.erase({followed.alarm, stream.id()});
  alarms_.emplace(followed.alarm = alarm, stream.id());
}

MonotonicTime Streams::NextAdvance() const {
  if (!stirred_.empty()) return MonotonicTime::min();
  return alarms_.empty() ? kNever : alarms_.begin()->first;
}

Reach Streams::ReachOf(const ReaderStream& stream) {
  const Forecast& forecast = stream.forecast();
  const std::int64_t evidence = std::min(forecast.evidence, kMaxClaimedReads);
  if (eager_) {
    const std::int64_t reads = evidence > 0 ? kEagerReads : 0;
    return {.claim = kEagerReads,
            .load = reads,
            .fetch = reads,
            .disk_lead = kEagerReads * forecast.pace.interval};
  }
  const Outlook archive = options_.outlook(Tier::kArchive, stream.id().array, stream.rank());
  const Outlook disk = options_.outlook(Tier::kDisk, stream.id().array, stream.rank());
  const Pace& pace = forecast.pace;
  // No stream takes all the room that prefetches have, and lists share theirs.
  const auto room = [&](Tier cache) {
    return loads_.max_held_bytes(cache) / 4 * 3 / (stream.listed() ? lists_ : 1);
  };
  Reach reach{
      .claim = std::clamp(kClaimedLeads * archive.lead / std::max<Duration>(pace.interval, 1ns),
                          kMinClaimedReads, kMaxClaimedReads),
      .memory_bytes = room(Tier::kMemory),
      .total_bytes = room(Tier::kMemory) + room(Tier::kDisk),
      .loads = archive.loads,
      .disk_lead = disk.lead,
      .archive_lead = archive.lead};
  if (forecast.basis == Basis::kDeclared) {
    // A promise is believed. But until its pace shows, all of it would be due at once. A list never
    // has a pace, and goes to the disk as fast as the archive can give it.
    reach.even = kEndless;
    reach.load = stream.listed() ? kMinClaimedReads + evidence
                 : pace.known()  ? 2 + 2 * evidence
                                 : 1;
    reach.fetch = stream.listed() ? kEndless : reach.load;
    return reach;
  }
  // Without a pace every read would be due at once, so only the next two are.
  const auto reads = [&](double chance) {
    return std::min(ReadsWithChance(forecast, chance), pace.known() ? kEndless : 2);
  };
  // It always claims as far as its reader takes for granted, so that its guesses are scored.
  reach.claim = std::min(std::max(reads(kLoadChance / 2), evidence + 2), reach.claim);
  reach.even = reads(0.5);
  reach.past_disk = !PaysToCopy(disk, archive);
  reach.load = reads(Trying(8) ? 0.6 : LeastChance(disk));
  reach.fetch = reads(loads_.overdrawn() ? kSureChance : LeastChance(archive));
  // A few long sweeps fill the store by themselves, and to hold them back would only empty it.
  const std::int64_t its_part =
      std::min<std::int64_t>(archive.loads / std::ssize(streams_), evidence / kEvidencePerLoad);
  if (!loads_.overdrawn())
    reach.fetch = std::max(reach.fetch, std::min(its_part, reads(kLoadChance)));
  const std::int64_t first_bytes =
      std::max(std::min(loads_.credit_bytes(), kBytesWithoutPace), stream.layout().chunk_bytes());
  if (!pace.known()) reach.total_bytes = std::min(reach.total_bytes, first_bytes);
  return reach;
}

// An opening guess that proves right goes on as a learned pattern.
std::int64_t Streams::ReadsWithChance(const Forecast& forecast, double chance) {
  if (forecast.basis != Basis::kOpening) return RecordOf(forecast).Reach(forecast.evidence, chance);
  const double first = RecordOf(forecast).Chance(0);
  return first < chance ? 0 : 1 + records_[Raw(Basis::kLearned)].Reach(1, chance / first);
}

// A reader of unknown pace may take any time to come back. Meanwhile thousands more could be wrong
// the same way, so its guess counts as wrong until it proves right.
void Streams::Bet(Followed& followed) {
  const Forecast& forecast = followed.stream.forecast();
  if (!std::exchange(followed.betting, true) && !forecast.pace.known())
    RecordOf(forecast).Miss(forecast.evidence, 1);
}

void Streams::Score(Followed& followed, std::int64_t evidence_now) {
  if (!std::exchange(followed.betting, false)) return;
  const Forecast& forecast = followed.stream.forecast();
  const bool held = evidence_now > forecast.evidence;
  if (held) RecordOf(forecast).Hit(forecast.evidence, evidence_now);
  if (held != forecast.pace.known()) RecordOf(forecast).Miss(forecast.evidence, held ? -1 : 1);
}

std::vector<std::string> Streams::Describe(const Policy::SpecOf& spec_of, MonotonicTime now) const {
  std::map<std::string, int> counts;
  for (const auto& [id, followed] : streams_) {
    const Forecast& forecast = followed.stream.forecast();
    if (forecast.evidence == 0 && forecast.basis != Basis::kDeclared) continue;
    if (followed.stream.IsOverdue(now)) continue;
    const ArraySpec* spec = spec_of(id.array);
    if (spec == nullptr) continue;
    ++counts[fmt::format("{}: {}{}", spec->name,
                         followed.stream.listed() ? "announced reads"
                                                  : upwell::Describe(forecast.pattern, spec->dims),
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
