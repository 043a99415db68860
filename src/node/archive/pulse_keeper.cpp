#include "node/archive/pulse_keeper.h"

#include "base/sabotage.h"
#include "base/scope.h"

namespace upwell {
namespace {

constexpr Duration kLookPeriod = 10s;
constexpr Duration kPatience = 30s;
// Pulses that are asked for come no closer than this, and each serves all who have asked.
constexpr Duration kLeastGap = 50ms;
// A node whose copy of the log lags by more pulses than this must catch up to use the archive.
constexpr std::size_t kKeptPulses = 8;
constexpr int kBeatsPerRemoval = 4;

}  // namespace

Task<> PulseKeeper::Run() {
  for (int beats = 0;;) {
    const bool committer = log_.IsCommitter();
    const MonotonicTime began = Now();
    trouble_ = (co_await Within(began + kPatience, committer ? Beat() : archive_.Check()))
                   .value_or(Status(Code::kUnavailable, "it does not answer"));
    if (!committer) removal_trouble_ = {};
    if (committer && trouble_.ok() && ++beats % kBeatsPerRemoval == 0) {
      removal_trouble_ = (co_await Within(began + kPatience, RemoveOldPulses())).value_or(Status());
    }
    // Until the first pulse, the committer may not have marked the archive yet.
    const Version pulse = log_.state().pulse;
    if (!committer && pulse == Version{}) trouble_ = {};
    const MonotonicTime next = began + (committer || !trouble_.ok() ? kPulsePeriod : kLookPeriod);
    // Another's pulse shows that the archive is back.
    while (Now() < next && log_.IsCommitter() == committer &&
           (trouble_.ok() ? !Wanted() : log_.state().pulse == pulse)) {
      co_await log_.NextBatch(next);
    }
    co_await SleepUntil(began + kLeastGap);
  }
}

bool PulseKeeper::Wanted() const {
  return log_.IsCommitter() && log_.state().pulse < log_.state().pulse_wanted;
}

Task<Result<bool>> PulseKeeper::Confirm(const GuardedArchive::Uploads& uploads) {
  std::vector<std::string> names = uploads.names;
  if (names.empty()) co_return true;
  // The log has no pulses until the last node of 0.1.0 is upgraded.
  if (log_.state().level > Level::kRelease01 && !Sabotaged("confirm-by-old-pulse")) {
    pb::Record request;
    request.mutable_pulse();
    UPWELL_CO_TRY(co_await appender_.Propose({request}));
    const Version wanted = log_.state().pulse_wanted;
    for (const MonotonicTime end = Now() + kPatience; log_.state().pulse < wanted;) {
      if (!co_await log_.NextBatch(end))
        co_return Error(Code::kUnavailable, "the committer stores no pulse in the archive");
    }
  }
  co_return co_await archive_.Holds(std::move(names));
}

Task<Status> PulseKeeper::Beat() {
  UPWELL_CO_TRY(co_await archive_.MarkIfNew());
  const LogState& state = log_.state();
  // A name is put only once. If a repeat strayed into an older copy, that would have the log's
  // pulse.
  for (const MonotonicTime end = Now() + kPulsePeriod; state.version == last_tried_;) {
    if (!co_await log_.NextBatch(end)) co_return co_await archive_.Check();
  }
  const Version position = last_tried_.emplace(state.version);
  const Result<Version> beside = co_await archive_.PutPulse(position);
  if (!beside.ok()) co_return beside.code() == Code::kOutdated ? Status() : beside.status();
  pb::Record record;
  record.mutable_pulse()->set_position(Raw(position));
  record.mutable_pulse()->set_follows(Raw(*beside));
  (void)co_await appender_.Append(std::move(record));  // The log's trouble is reported elsewhere.
  co_return Status();
}

// Those of earlier lives stay. A life that wakes knows by them that this is the real archive.
Task<Status> PulseKeeper::RemoveOldPulses() {
  const pb::Found found = log_.state().found;
  auto markers = co_await ReadMarkers(archive_, found.cluster_id());
  UPWELL_CO_TRY(markers);
  std::vector<Pulse>& old = markers->pulses;
  std::erase_if(old, [&](Pulse pulse) {
    return pulse.life != found.life() || pulse.position >= log_.state().pulse;
  });
  old.resize(old.size() - std::min(old.size(), kKeptPulses));
  co_return co_await ForEach(old.size(), kKeptPulses, [&](std::size_t i) {
    return archive_.Remove(PulseName(found.cluster_id(), old[i]));
  });
}

}  // namespace upwell
