#include "node/archive/guarded_archive.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "base/check.h"
#include "base/sabotage.h"
#include "base/scope.h"
#include "node/archive/archive_names.h"
#include "node/archive/recovery_points.h"

namespace upwell {
namespace {

// Calls share a check, so one that hung would hang them all for good.
constexpr Duration kCheckTimeout = 30s;
constexpr Duration kCatchUpTime = 2s;
constexpr Duration kLateAfter = 2s;
// For one request about an object that the cluster can do without.
constexpr Duration kLeastPatience = 4s;
constexpr int kRoundTripsOfRequestPatience = 16;
constexpr std::size_t kLooksAtOnce = 64;
constexpr Duration kQuickestLasts = 10s;
constexpr Duration kLeastRise = 100ms;
constexpr int kLooksPerTrialUpload = 4;
constexpr std::int64_t kTrialPartBytes = 16 * kKiB;
constexpr int kPulsesOfOnePlace = 3;
// Less than `recover` watches a silent archive before it fences a life.
constexpr Duration kInspectionLasts = 3 * kPulsePeriod + 500ms;

Status Away(const Status& cause) { return {Code::kUnavailable, cause.message()}; }

// An anchor is empty, so bytes have come from something else, such as a gateway's page.
Task<bool> HasAnchor(Archive& archive, std::string name) {
  const Result<Bytes> anchor = co_await archive.Get(std::move(name), 0, 1);
  co_return anchor.ok() && anchor->empty();
}

}  // namespace

GuardedArchive::GuardedArchive(const LogView& log, Runtime& runtime, Archive& store,
                               ExitSignal& exit, Counters& counters)
    : log_(log),
      runtime_(runtime),
      store_(store),
      exit_(exit),
      failed_removals_(counters["archive_failed_removals"]),
      gets_(counters, "archive_get"),
      puts_(counters, "archive_put"),
      prober_(log, trail_, runtime, store),
      adopter_(log, runtime, *this) {}

auto GuardedArchive::Busy() {
  ++transfers_;
  return absl::Cleanup([this] {
    if (--transfers_ == 0) idle_.NotifyAll();
  });
}

auto GuardedArchive::Waiting() {
  return absl::Cleanup(
      [this, since = waiting_since_.insert(Now())] { waiting_since_.erase(since); });
}

Duration GuardedArchive::patience() const {
  return kLeastPatience + kRoundTripsOfRequestPatience * round_trip_;
}

// It rises by steps, since requests that hung through an outage say nothing of the next ones.
void GuardedArchive::NoteRoundTrip(Duration took) {
  if (round_trip_at_ && took > round_trip_ && Now() < *round_trip_at_ + kQuickestLasts) return;
  round_trip_ = round_trip_at_ ? std::min(took, 2 * round_trip_ + kLeastRise) : took;
  round_trip_at_ = Now();
}

Task<Status> GuardedArchive::Put(std::string name, std::vector<Bytes> parts) {
  const auto busy = Busy();
  const auto waiting = Waiting();
  const auto covers = [&name](const std::weak_ptr<Uploads>& begun) {
    return !begun.expired() && name.starts_with(begun.lock()->folder);
  };
  UPWELL_CO_LET(pinned,
                co_await (std::ranges::any_of(uploads_, covers) ? EnterForUpload() : Enter()));
  const MonotonicTime began = Now();
  const auto size_bytes = static_cast<std::int64_t>(TotalSize(parts));
  if (const Status put = co_await pinned.archive->Put(name, std::move(parts)); !put.ok()) {
    if (put.code() != Code::kNoSpace) last_refusal_ = {Now(), size_bytes};
    co_return put;
  }
  puts_.Add(Now() - began);
  last_put_ = Now();
  bool noted = false;
  for (const std::weak_ptr<Uploads>& begun : uploads_) {
    if (!covers(begun)) continue;
    begun.lock()->names.push_back(name);
    noted = true;
  }
  if (noted) co_return Status();
  UPWELL_CO_LET(held, co_await Holds({name}));
  co_return held ? Status() : Error(Code::kUnavailable, "{} did not reach the archive", name);
}

std::shared_ptr<const GuardedArchive::Uploads> GuardedArchive::BeginUploads(std::string folder) {
  auto uploads = std::make_shared<Uploads>(Uploads{std::move(folder)});
  std::erase_if(uploads_, [](const auto& ended) { return ended.expired(); });
  uploads_.push_back(uploads);
  return uploads;
}

Task<Result<bool>> GuardedArchive::Holds(std::vector<std::string> names) {
  if (Sabotaged("trust-the-path")) co_return true;
  UPWELL_CO_LET(sight, co_await Look());
  if (sight.pinned.place == 0) co_return co_await prober_.Holds(std::move(names));
  const Status found =
      co_await ForEach(names.size(), kLooksAtOnce, [&](std::size_t i) -> Task<Status> {
        co_return (co_await sight.pinned.archive->Get(names[i], 0, 1)).status();
      });
  if (found.ok() || found.code() == Code::kNotFound) co_return found.ok();
  co_return Away(found);
}

// A copy is made within one place, so the log's pulses form a chain that only one place follows.
Task<Result<Version>> GuardedArchive::PutPulse(Version position) {
  const Pulse pulse = trail_.At(position);
  const auto waiting = Waiting();
  UPWELL_CO_LET(sight, co_await Look());
  UPWELL_CO_LET(identity, co_await sight.pinned.archive->Identify());
  UPWELL_CO_TRY(co_await adopter_.Adopt(identity));
  const pb::Found found = log_.state().found;
  Archive& archive = *sight.pinned.archive;
  const std::string name = PulseName(found.cluster_id(), pulse);
  Status copied;
  if (std::exchange(uncopied_pulse_, {}) == sight.pulse.position &&
      sight.pulse.position != Version{}) {
    copied = co_await PutPulseBeside(archive, sight.pulse, name);
  } else {
    copied = (co_await Within(Now() + patience(), archive.Copy(AnchorName(found, sight.pulse), name)))
                 .value_or(Status(Code::kUnavailable, "it does not answer"));
    if (!copied.ok() && copied.code() != Code::kOutdated && copied.code() != Code::kNoSpace)
      uncopied_pulse_ = sight.pulse.position;
  }
  if (!copied.ok()) co_return copied.code() == Code::kNotFound ? Away(copied) : copied;
  co_return sight.pulse.position;
}

// For a logged pulse that is there but cannot be read. The new one is copied from an older anchor,
// and one page of a listing then shows that it has reached a place with the logged one.
Task<Status> GuardedArchive::PutPulseBeside(Archive& archive, Pulse logged, std::string name) {
  const pb::Found found = log_.state().found;
  UPWELL_CO_LET(markers, co_await ReadMarkers(archive, found.cluster_id()));
  if (!markers.Has(logged)) co_return Error(Code::kUnavailable, "the archive was away for a moment");
  const auto next = std::ranges::lower_bound(markers.pulses, logged);
  const Pulse older = next == markers.pulses.begin() ? Pulse() : *std::prev(next);
  UPWELL_CO_TRY(co_await archive.Copy(
      older == Pulse() ? MarkerName(found.cluster_id()) : PulseName(found.cluster_id(), older), name));
  UPWELL_CO_LET(entries, co_await archive.List(std::string(kMarkerFolder)));
  const auto stored = std::ranges::find(entries, name, &ObjectEntry::name);
  const auto beside = std::ranges::find(entries, AnchorName(found, logged), &ObjectEntry::name);
  if (stored != entries.end() && beside != entries.end() && stored->page == beside->page)
    co_return Status();
  co_return Error(Code::kUnavailable, "the archive was away for a moment");
}

Task<Status> GuardedArchive::MendPulse() {
  const pb::Found found = log_.state().found;
  const Pulse logged = trail_.Logged();
  UPWELL_CO_LET(pinned, co_await store_.Pin());
  if (logged.position == Version{}) co_return Status();
  Archive& archive = *pinned.archive;
  UPWELL_CO_LET(markers, co_await ReadMarkers(archive, found.cluster_id()));
  UPWELL_CO_TRY(markers.owner);
  UPWELL_CO_TRY(trail_.Check(markers));
  // A later log may have removed it, but then also all that came before.
  const auto oldest = std::ranges::find(markers.pulses, logged.life, &Pulse::life);
  if (markers.Has(logged) || (oldest != markers.pulses.end() && *oldest > logged))
    co_return Status();
  UPWELL_CO_TRY(Judge(markers, pinned.place));
  Adopter checks(log_, runtime_, archive);
  UPWELL_CO_LET(identity, co_await archive.Identify());
  UPWELL_CO_LET(is_original, co_await checks.Knows(identity));
  if (!is_original) co_return Status();
  if (log_.state().recoverable != Version{}) {
    UPWELL_CO_LET(points, co_await RecoveryPoints::List(archive));
    if (points.newest() < log_.state().recoverable) co_return Status();
  }
  UPWELL_CO_LET(missing, co_await checks.FindMissing());
  if (!missing.empty() || trail_.Logged() != logged) co_return Status();
  const std::uint64_t id = found.cluster_id();
  if (pinned.place != 0) co_return co_await archive.Put(PulseName(id, logged), {});
  std::vector<std::string> sources{SpareName(id, logged)};
  for (const Version equal : log_.state().equal_pulses) {
    sources.push_back(PulseName(id, trail_.At(equal)));
    sources.push_back(SpareName(id, trail_.At(equal)));
  }
  for (const std::string& source : sources) {
    if ((co_await archive.Copy(source, PulseName(id, logged))).ok()) break;
  }
  co_return Status();
}

Task<Status> GuardedArchive::PutSpare() {
  const std::uint64_t id = log_.state().found.cluster_id();
  return store_.Copy(PulseName(id, trail_.Logged()), SpareName(id, trail_.Logged()));
}

// Each pulse is looked for the moment that it is logged, so a copy has had no time to get it.
Task<Status> GuardedArchive::NotePlace(std::uint64_t identity) {
  for (int seen = 1;; ++seen) {
    for (const Version pulse = log_.state().pulse; log_.state().pulse == pulse;)
      co_await log_.NextBatch();
    if (seen == 1) {
      UPWELL_CO_LET(known, co_await adopter_.Knows(identity));
      if (known) co_return Status();
      continue;
    }
    UPWELL_CO_TRY(co_await Check());
    if (seen > kPulsesOfOnePlace) co_return co_await adopter_.Note(identity);
  }
}

Task<Result<Bytes>> GuardedArchive::Get(std::string name, std::int64_t offset, std::int64_t size) {
  return hung_reads_.Watch(name, offset, scheduler().patience(), GuardedGet(name, offset, size));
}

// Blocks are sealed, so a whole answer needs no check, wherever it came from.
Task<Result<Bytes>> GuardedArchive::GuardedGet(std::string name, std::int64_t offset,
                                               std::int64_t size) {
  const auto busy = Busy();
  Result<Bytes> data = co_await TimedGet(name, offset, size);
  if (data.ok() ? std::ssize(*data) == size : data.code() == Code::kUnavailable) co_return data;
  UPWELL_CO_LET(pinned, co_await Enter());
  data = co_await pinned.archive->Get(name, offset, size);
  if (data.code() != Code::kNotFound || Sabotaged("trust-the-path")) {
    UPWELL_CO_LET(sight, co_await Look());
    if (data.code() != Code::kIoError) co_return data;
    // A key or a mount that can list but not read says nothing about this object.
    if (!co_await HasAnchor(*sight.pinned.archive, AnchorName(log_.state().found, sight.pulse)))
      co_return data;
    data = co_await sight.pinned.archive->Get(name, offset, size);
    if (data.code() == Code::kIoError) co_return Status(Code::kDataLoss, data.status().message());
    if (data.ok() && std::ssize(*data) == size) co_return data;
    co_return Error(Code::kUnavailable, "the archive was away for a moment");
  }
  UPWELL_CO_LET(held, co_await Holds({name}));
  if (held) co_return Error(Code::kUnavailable, "the archive was away for a moment");
  co_return data;
}

Task<Result<Bytes>> GuardedArchive::TimedGet(std::string name, std::int64_t offset,
                                             std::int64_t size) {
  const MonotonicTime began = Now();
  Result<Bytes> data = co_await scheduler().Watch(store_.Get(std::move(name), offset, size));
  if (data.code() != Code::kUnavailable) gets_.Add(Now() - began);
  if (data.ok()) last_read_ = Now();
  co_return data;
}

Status GuardedArchive::silence() const {
  UPWELL_TRY(hung_reads_.trouble());
  UPWELL_TRY(removals_.trouble());
  if (!scheduler().hangs()) return {};
  return {Code::kUnavailable, "it answers no reads; cells in memory and on disk are still served"};
}

bool GuardedArchive::IsLate() const {
  return scheduler().hangs() ||
         (!waiting_since_.empty() && Now() - *waiting_since_.begin() > kLateAfter + round_trip_);
}

// Reads that work explain a slow look, but not an upload that takes far longer than that.
MonotonicTime GuardedArchive::trial_excused_until() const {
  return std::max(last_put_, trial_upload_due_.value_or(last_read_));
}

Task<Status> GuardedArchive::TryOut(std::int64_t size_bytes) {
  const MonotonicTime began = Now();
  trial_upload_due_.reset();
  UPWELL_CO_LET(sight, co_await Look());
  trial_upload_due_ = Now() + kLooksPerTrialUpload * (Now() - began);
  Archive& archive = *sight.pinned.archive;
  // Each trial has the same name, so refused deletes leave just one.
  const std::string probe = fmt::format("{}{}{:016x}", kRecoveryFolder, kProbeMark,
                                        log_.state().found.cluster_id() ^ Raw(log_.self()));
  const Status copied = co_await archive.Copy(AnchorName(log_.state().found, sight.pulse), probe);
  if (!copied.ok() && copied.code() != Code::kOutdated) co_return copied;
  const Bytes zeros = Bytes::Copy(std::string(kTrialPartBytes, '\0'));
  std::vector parts(size_bytes / kTrialPartBytes, zeros);
  parts.push_back(zeros.Slice(0, size_bytes % kTrialPartBytes));
  const Status put = co_await archive.Put(probe, std::move(parts));
  std::ignore = co_await archive.Remove(probe);
  co_return put;
}

Task<Result<std::vector<ObjectEntry>>> GuardedArchive::List(std::string folder) {
  UPWELL_CO_LET(pinned, co_await Enter());
  // A probe among the markers would pass for another cluster's, and their names say whose they are.
  if (pinned.place == 0 && folder != kMarkerFolder && !Sabotaged("trust-the-path"))
    co_return co_await prober_.List(std::move(folder));
  auto entries = co_await pinned.archive->List(std::move(folder));
  UPWELL_CO_TRY(co_await Look());
  co_return entries;
}

Task<Result<std::vector<ObjectEntry>>> GuardedArchive::ListToRead(std::string folder) {
  auto entries = co_await List(folder);
  if (entries.ok() || !prober_.is_refused()) co_return entries;
  UPWELL_CO_LET(pinned, co_await Enter());
  entries = co_await pinned.archive->List(std::move(folder));
  if (const Result<Sight> sight = co_await Inspect(); !sight.ok()) co_return Away(sight.status());
  co_return entries;
}

Task<std::optional<std::int64_t>> GuardedArchive::FreeBytes() {
  if (place_ == 0) {
    const std::optional<std::int64_t> free_bytes = co_await store_.FreeBytes();
    co_return free_bytes && (co_await Look()).ok() ? free_bytes : std::nullopt;
  }
  const Result<Pinned> pinned = co_await store_.Pin();
  if (!pinned.ok() || pinned->place != place_) co_return std::nullopt;
  co_return co_await pinned->archive->FreeBytes();
}

// Its name is random, so no other place has it.
Task<Status> GuardedArchive::Discard(std::string name) {
  UPWELL_CO_LET(pinned, co_await Enter());
  co_return co_await pinned.archive->Remove(std::move(name));
}

Task<Status> GuardedArchive::Remove(std::string name) {
  AssertUnneeded(name);
  UPWELL_CO_LET(pinned, co_await Enter());
  // Without a pin, part of a long listing may have come from someone else's bucket.
  if (pinned.place == 0 && !name.starts_with(kMarkerFolder) && !name.starts_with(kSpareFolder) &&
      !Sabotaged("trust-the-path")) {
    const Result<bool> held = co_await prober_.IsOurs(name);
    if (!held.ok() || !*held) co_return held.status();
  }
  const Status removed = co_await removals_.Remove(pinned.archive, std::move(name), patience());
  if (!removed.ok()) ++failed_removals_;
  co_return removed;
}

// What the log alone shows to be needed, whatever the caller has worked out.
void GuardedArchive::AssertUnneeded(const std::string& name) const {
  const LogState& state = log_.state();
  UPWELL_CHECK(
      name != AnchorName(state.found, {}) && name != AnchorName(state.found, trail_.Logged()),
      "removing {}, by which the cluster knows its archive", name);
  const std::vector<std::string> parts = absl::StrSplit(name, '/');
  std::uint32_t number = 0;
  if (parts.size() != 3 || !absl::SimpleAtoi(parts[1], &number)) return;
  const ShardRoot root = log_.RootOf(ShardId{number});
  const std::optional<ObjectId> object = ParseObjectName(root.shard, name);
  const Result<RootPointer> tops = DecodePointer(root.pointer);
  if (!object || !tops.ok()) return;
  UPWELL_CHECK(object->revision < root.revision, "removing {}, which the root after {} may name",
               name, Raw(root.revision));
  for (const PageRef& top : {tops->images, tops->packs}) {
    UPWELL_CHECK(top.count == 0 || (*object != top.place.object && *object != top.twin.object),
                 "removing {}, which holds the top of a shard's index", name);
  }
}

Task<Result<Markers>> GuardedArchive::Survey() {
  UPWELL_CO_LET(sight, co_await Inspect());
  co_return sight.markers.value();
}

Task<Result<std::vector<Version>>> GuardedArchive::OwnPulses() {
  const auto markers = co_await ReadMarkers(store_, log_.state().found.cluster_id());
  if (!markers.ok()) co_return Away(markers.status());
  UPWELL_CO_TRY(trail_.Check(*markers));
  std::vector<Version> own;
  for (const Pulse pulse : markers->pulses) {
    if (pulse.life == log_.state().found.life()) own.push_back(pulse.position);
  }
  co_return own;
}

Task<Result<bool>> GuardedArchive::IsMarked() {
  UPWELL_CO_LET(markers, co_await store_.List(std::string(kMarkerFolder)));
  co_return !markers.empty();
}

Task<Status> GuardedArchive::MarkIfNew() {
  const auto is_new = [this, &state = log_.state()] {
    return !place_ && state.pulse == Version{} && state.recoverable == Version{} &&
           std::ranges::all_of(state.shards, &std::string::empty, &ShardEntry::root);
  };
  if (!is_new() || (co_await Check()).code() != Code::kNotFound || !is_new()) co_return Status();
  co_return co_await store_.Put(MarkerName(log_.state().found.cluster_id()), {});
}

Task<> GuardedArchive::AwaitIdle(MonotonicTime deadline) {
  while (transfers_ > 0) {
    if (!co_await idle_.Wait(deadline)) co_return;
  }
}

// A look that calls share, so it may have begun before this one.
Task<Result<Archive::Pinned>> GuardedArchive::Enter() {
  co_return co_await checks_.Run(true, [this]() -> Task<Result<Pinned>> {
    const MonotonicTime began = Now();
    const auto sight = co_await Within(began + kCheckTimeout, Look());
    forgetting_.Cancel();
    just_seen_.reset();
    if (!sight) co_return Error(Code::kUnavailable, "the archive does not answer");
    UPWELL_CO_TRY(*sight);
    NoteRoundTrip(Now() - began);
    just_seen_ = (*sight)->pinned;
    forgetting_.Spawn(ForgetSight(Now() + 2 * round_trip_));
    co_return (*sight)->pinned;
  });
}

// A pack that waited for its look would hold its memory twice as long. So while packs follow each
// other, each goes by the look that the last one began. It counts only once it is confirmed.
Task<Result<Archive::Pinned>> GuardedArchive::EnterForUpload() {
  if (!just_seen_) co_return co_await Enter();
  const auto look = [](GuardedArchive& self) -> Task<> { std::ignore = co_await self.Enter(); };
  if (looking_.size() == 0) looking_.Spawn(look(*this));
  co_return *just_seen_;
}

Task<> GuardedArchive::ForgetSight(MonotonicTime at) {
  co_await SleepUntil(at);
  just_seen_.reset();
}

// On S3 a read costs a twelfth of a listing, and finding the log's pulse says as much about the
// place. Only a listing shows a fence, so nothing is confirmed without one. See `PulseKeeper`.
Task<Result<GuardedArchive::Sight>> GuardedArchive::Look() {
  const auto waiting = Waiting();
  const Pulse pulse = trail_.Logged();
  if (Sabotaged("trust-the-path") ||
      (place_ == 0 && pulse.position != Version{} && Now() < inspected_at_ + kInspectionLasts &&
       (co_await Within(Now() + patience(), HasAnchor(store_, AnchorName(log_.state().found, pulse)))).value_or(false))) {
    UPWELL_CO_LET(pinned, co_await store_.Pin());
    co_return Sight{pinned, pulse};
  }
  Result<Sight> sight = co_await Inspect();
  co_return sight.ok() ? sight : Away(sight.status());
}

Task<Result<GuardedArchive::Sight>> GuardedArchive::Inspect() {
  const auto waiting = Waiting();
  const MonotonicTime began = Now();
  const Pulse earlier_pulse = trail_.Logged();
  UPWELL_CO_LET(pinned, co_await store_.Pin());
  UPWELL_CO_LET(markers, co_await ReadMarkers(*pinned.archive, log_.state().found.cluster_id()));
  UPWELL_CO_TRY(markers.owner);
  if (const Status same_log = trail_.Check(markers); !same_log.ok()) {
    inspected_at_ = MonotonicTime::min();
    exit_.Set(same_log);
    co_return same_log;
  }
  const bool all_are_judged = std::ranges::none_of(markers.pulses, [&](Pulse one) {
    return one.life == earlier_pulse.life && one.position > log_.state().version;
  });
  UPWELL_CO_LET(pulse, co_await LoggedPulseIn(markers, earlier_pulse));
  UPWELL_CO_TRY(Judge(markers, pinned.place));
  // Another node may merely lag. Nothing that it stores counts without the committer's next pulse.
  if (!all_are_judged && log_.IsCommitter() && !Sabotaged("trust-pulses-by-version")) {
    inspected_at_ = MonotonicTime::min();
    co_return Error(Code::kUnavailable, "the archive has a pulse from beyond the end of the log");
  }
  trail_.ForgetBefore(earlier_pulse.position);
  place_ = pinned.place;
  billed_ = pinned.billed;
  if (all_are_judged) inspected_at_ = began;
  co_return Sight{pinned, pulse, markers};
}

// A later pulse than the log's proves nothing: it may have gone astray into a copy. But if all are
// later, this node's log lags.
Task<Result<Pulse>> GuardedArchive::LoggedPulseIn(const Markers& markers, Pulse earlier_pulse) {
  for (const MonotonicTime end = Now() + kCatchUpTime;;) {
    const pb::Found& found = log_.state().found;
    const Pulse logged = trail_.Logged();
    if (markers.Has(logged)) co_return logged;
    if (earlier_pulse.position == Version{} || markers.Has(earlier_pulse)) co_return earlier_pulse;
    const auto oldest = std::ranges::find(markers.pulses, logged.life, &Pulse::life);
    const bool lags = oldest != markers.pulses.end() && *oldest > logged;
    const std::string name = PulseName(found.cluster_id(), logged);
    if (lags && co_await log_.NextBatch(end)) continue;
    co_return Error(Code::kUnavailable,
                    "the archive lacks {}, so it is an older copy or a backup; bring the real one "
                    "back, or see \"A lost archive\" in recovery.md",
                    name);
  }
}

Status GuardedArchive::Judge(const Markers& markers, std::uint64_t place) {
  if (place_.value_or(place) != place) {
    return {Code::kUnavailable,
            "the archive's directory has been replaced by a copy; bring the real one back, or if "
            "it was moved for good, restart the nodes"};
  }
  if (!markers.Outlive(log_.state().found)) return {};
  const Status fenced(Code::kPermissionDenied,
                      "`upwell recover` has given the archive to another life of this cluster; "
                      "point this node at the etcd that was recovered, or recover again");
  inspected_at_ = MonotonicTime::min();
  exit_.Set(fenced);
  return fenced;
}

}  // namespace upwell
