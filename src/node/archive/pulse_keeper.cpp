#include "node/archive/pulse_keeper.h"

#include "base/sabotage.h"
#include "base/scope.h"
#include "tiers/common/remove_each.h"

namespace upwell {
namespace {

constexpr Duration kLookPeriod = 30s;
constexpr Duration kPatience = 30s;
// A pulse takes up to four requests, and one that is asked for may have to wait for another.
constexpr int kRoundTripsOfPatience = 16;
constexpr Duration kNotingPatience = 10 * kPatience;
// Pulses that are asked for come no closer than this, and each serves all who have asked.
constexpr Duration kLeastGap = 50ms;
constexpr Duration kLeastBilledGap = 500ms;
// A node whose copy of the log lags by more pulses than this must catch up to use the archive.
constexpr std::size_t kKeptPulses = 8;
constexpr Duration kSurveyPeriod = 5 * kPulsePeriod / 2;
// An upload is worth a few tries at confirming it, for as long as an election takes.
constexpr int kMaxConfirmTries = 5;
constexpr Duration kConfirmPause = 500ms;

}  // namespace

Task<> PulseKeeper::Run() {
  for (;;) {
    const bool committer = log_.IsCommitter();
    const MonotonicTime began = Now();
    trouble_ = (co_await Within(began + Patience(), committer ? Beat() : Watch()))
                   .value_or(Status(Code::kUnavailable, "it does not answer"));
    if (!committer) removal_trouble_ = {};
    // Until the first pulse, the committer may not have marked the archive yet.
    const Version pulse = log_.state().pulse;
    if (!committer && pulse == Version{}) trouble_ = {};
    const MonotonicTime next = began + (committer || !trouble_.ok() ? kPulsePeriod : kLookPeriod);
    // Another's pulse shows that the archive is back.
    while (Now() < next && log_.IsCommitter() == committer &&
           (trouble_.ok() ? !Wanted() : log_.state().pulse == pulse)) {
      co_await log_.NextBatch(next);
    }
    co_await SleepUntil(began + (archive_.is_billed() ? kLeastBilledGap : kLeastGap));
  }
}

// A new committer that has had to check the archive has removed all notes but its own.
Task<Status> PulseKeeper::Watch() {
  UPWELL_CO_TRY(co_await archive_.Check());
  if (noted_under_ == log_.state().committer || noting_.size() > 0) co_return Status();
  const Result<std::uint64_t> identity = co_await archive_.Identify();
  if (identity.ok() && *identity != 0) noting_.Spawn(NotePlace(*identity));
  co_return Status();
}

Task<> PulseKeeper::NotePlace(std::uint64_t identity) {
  const MemberId committer = log_.state().committer;
  const auto noted = co_await Within(Now() + kNotingPatience, archive_.NotePlace(identity));
  if (noted && noted->ok()) noted_under_ = committer;
}

Duration PulseKeeper::Patience() const {
  return std::max(kPatience, kRoundTripsOfPatience * archive_.round_trip());
}

bool PulseKeeper::Wanted() const {
  return log_.IsCommitter() && log_.state().pulse < log_.state().pulse_wanted;
}

Task<Status> PulseKeeper::Ask() {
  pb::Record request;
  request.mutable_pulse();
  return appender_.Propose({request});
}

void PulseKeeper::Want(Version version) {
  const auto ask = [](PulseKeeper& self) -> Task<> { std::ignore = co_await self.Ask(); };
  if (log_.state().pulse_wanted < version && asking_.size() == 0) asking_.Spawn(ask(*this));
}

Task<Status> PulseKeeper::Confirm(const GuardedArchive::Uploads& uploads) {
  for (int tries = 1; !uploads.names.empty(); ++tries) {
    const Result<bool> held = co_await TryToConfirm(uploads.names);
    if (held.ok() && *held) break;
    if (held.ok()) co_return Error(Code::kUnavailable, "an upload did not reach the archive");
    if (tries == kMaxConfirmTries) co_return Status(Code::kUnavailable, held.status().message());
    co_await Sleep(kConfirmPause);
  }
  co_return Status();
}

Task<Result<bool>> PulseKeeper::TryToConfirm(std::vector<std::string> names) {
  if (!Sabotaged("confirm-by-old-pulse")) {
    UPWELL_CO_TRY(co_await Ask());
    const Version wanted = log_.state().pulse_wanted;
    for (const MonotonicTime end = Now() + Patience(); log_.state().pulse < wanted;) {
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
  const bool wanted = Wanted();
  const Result<Version> beside = co_await archive_.PutPulse(position);
  // Apart, since it may take far longer than a pulse.
  const auto mend = [](GuardedArchive& archive) -> Task<> {
    std::ignore = co_await archive.MendPulse();
  };
  if (beside.code() == Code::kUnavailable && mending_.size() == 0) mending_.Spawn(mend(archive_));
  if (!beside.ok()) co_return beside.code() == Code::kOutdated ? Status() : beside.status();
  // A recovery stores its pulse and then looks for others. So either it sees this one and backs
  // off, or it is seen here, before anything is confirmed.
  std::vector<Pulse> stored;
  if ((wanted && !Sabotaged("confirm-without-survey")) || Now() > surveyed_at_ + kSurveyPeriod) {
    surveyed_at_ = Now();
    UPWELL_CO_LET(markers, co_await archive_.Survey());
    stored = markers.pulses;
  }
  pb::Record record;
  record.mutable_pulse()->set_position(Raw(position));
  record.mutable_pulse()->set_follows(Raw(*beside));
  (void)co_await appender_.Append(std::move(record));  // The log's trouble is reported elsewhere.
  // These two go beside the next pulse, which roots may be waiting for.
  const auto spare = [](GuardedArchive& archive) -> Task<> {
    std::ignore = co_await Within(Now() + kPatience, archive.PutSpare());
  };
  if (archive_.is_billed() && state.level >= Level::kRelease07 && state.equal_pulses.empty())
    sparing_.Spawn(spare(archive_));
  if (!stored.empty() && removing_.size() == 0)
    removing_.Spawn(Into(RemoveOldPulses(std::move(stored)), removal_trouble_));
  co_return Status();
}

// Those of earlier lives stay. A life that wakes knows by them that this is the real archive.
Task<Status> PulseKeeper::RemoveOldPulses(std::vector<Pulse> old) {
  const pb::Found found = log_.state().found;
  std::erase_if(old, [&](Pulse pulse) {
    return pulse.life != found.life() || pulse.position >= log_.state().pulse;
  });
  old.resize(old.size() - std::min(old.size(), kKeptPulses));
  co_return co_await RemoveEach(old.size(), [&](std::size_t i) -> Task<Status> {
    if (archive_.is_billed())
      UPWELL_CO_TRY(co_await archive_.Remove(SpareName(found.cluster_id(), old[i])));
    co_return co_await archive_.Remove(PulseName(found.cluster_id(), old[i]));
  });
}

}  // namespace upwell
