#include "node/standby/standby_keeper.h"

#include <spdlog/spdlog.h>

#include "base/sabotage.h"
#include "log/apply/level.h"
#include "log/state/standby_rules.h"
#include "node/archive/archive_names.h"
#include "node/archive/manifest_copies.h"
#include "node/archive/recovery_points.h"
#include "node/archive/standby_marks.h"

namespace upwell {
namespace {

constexpr Duration kStandbyPatience = 20s;  // Within the time that a command waits.
constexpr int kPeriodsBetweenChecks = 5;
constexpr int kIntervalsOfLag = 15;  // A standby that keeps up lags by one or two.
// All shards are compared with the standby this often, but for no more than this share of the time.
constexpr int kIntervalsBetweenAudits = 30;
constexpr int kRestsPerAudit = 20;

Status AboutStandby(const std::string& place, const Status& status) {
  if (status.ok()) return status;
  return Error(status.code(), "{}: {}", place, status.message());
}

Task<Status> InTime(Task<Status> work) {
  const auto outcome = co_await Within(Now() + kStandbyPatience, std::move(work));
  co_return outcome.value_or(Status(Code::kUnavailable, "it does not answer"));
}

Status JudgeCopy(std::span<const std::string> damage) {
  return damage.empty() ? Status() : Status(Code::kDataLoss, damage.front());
}

}  // namespace

// Not the archive's own object, which a full archive may replace by one with roots that the log
// never named. Later roots do not build on those, so they could not say what may be deleted.
void StandbyKeeper::OnRecord(const AppliedRecord& applied) {
  lag_.OnRecord(applied);
  if (log_.state().standby.place().empty()) {
    newest_ = nullptr;
  } else if (applied.record.has_recoverable() && applied.outcome.status.ok()) {
    Point point{Version{applied.record.recoverable()}, PointOfCheckpoint(log_.machine())};
    point.state.decided = {};  // Nodes that began from different snapshots must store the same.
    newest_ = std::make_shared<const Point>(std::move(point));
  }
}

Answered<StandbyMethod> StandbyKeeper::Serve(const pb::StandbyRequest& request) {
  if (!log_.IsCommitter()) co_return Error(Code::kWrongNode, "the committer has changed");
  UPWELL_CO_TRY(co_await barriers_.Pass());
  if (request.has_place()) UPWELL_CO_TRY(co_await Name(request.place()));
  Answer<pb::StandbyResponse> answer;
  answer.message.set_place(log_.state().standby.place());
  answer.message.set_through(log_.state().standby.through());
  answer.message.set_last_change(Raw(lag_.last_change()));
  answer.message.set_lag_ns(lag_.Get().count());
  answer.message.set_trouble(trouble().message());
  answer.message.set_is_only_slow(term_.failure.ok());
  co_return answer;
}

Task<Status> StandbyKeeper::Name(std::string place) {
  const Semaphore::Permit turn = co_await naming_.Acquire();
  pb::Record record;
  record.mutable_standby()->set_place(place);
  UPWELL_CO_TRY(CheckKindExists(record, log_.state().level));
  if (place.size() > kMaxPlaceBytes)
    co_return Error(Code::kInvalidArgument, "a place may have {} bytes", kMaxPlaceBytes);
  if (!place.empty()) {
    // An archive that has yet to be marked would pass for an unused place.
    if (log_.state().pulse == Version{})
      co_return Error(Code::kUnavailable, "the cluster has not reached its archive yet");
    UPWELL_CO_LET(opened, places_.Open(place));
    UPWELL_CO_TRY(AboutStandby(place, co_await InTime(ClaimStandby(*opened, log_.state().found))));
  }
  UPWELL_CO_LET(outcome, co_await appender_.Append(std::move(record)));
  if (outcome.status.ok()) spdlog::info("the standby is now {}", place.empty() ? "none" : place);
  co_return outcome.status;
}

void StandbyKeeper::ReadGauges(Counters& counters) const {
  const pb::Standby& standby = log_.state().standby;
  const bool speaks = log_.IsCommitter();
  counters["standby_now"] = speaks && !standby.place().empty() ? 1 : 0;
  counters["standby_whole_now"] = speaks && standby.through() != 0 ? 1 : 0;
  counters["standby_lag_ns_now"] = speaks ? lag_.Get().count() : 0;
}

// Owners move and points are overtaken, so one failure means little.
Status StandbyKeeper::trouble() const {
  if (term_.standby.since() != log_.state().standby.since()) return {};
  const bool lasts =
      term_.failing_since <= term_.noted_at - kPeriodsBetweenChecks * options_.upkeep_period;
  const bool matters = lasts || term_.failure.code() == Code::kPermissionDenied;
  if (matters) return AboutStandby(term_.standby.place(), term_.failure);
  // A first copy takes as long as it takes.
  if (log_.state().standby.through() != 0 && log_.IsCommitter() &&
      Version{log_.state().standby.through()} < log_.state().recoverable &&
      lag_.Get() > kIntervalsOfLag * options_.checkpoint_interval) {
    return AboutStandby(term_.standby.place(), {Code::kUnavailable, "it is slow, or hangs"});
  }
  return AboutStandby(term_.standby.place(), term_.prune_failure);
}

void StandbyKeeper::Note(const Status& outcome) {
  if (!outcome.ok() && outcome.code() != term_.failure.code())
    spdlog::warn("the standby falls behind: {}", outcome.message());
  term_.failure = outcome;
  term_.noted_at = Now();
  term_.failing_since = outcome.ok() ? kNever : std::min(term_.failing_since, Now());
}

Task<> StandbyKeeper::Run() {
  const auto wanted = [this] { return log_.IsCommitter() ? log_.state().standby.since() : 0; };
  for (Scope work;; work.Cancel()) {
    term_ = {wanted() != 0 ? log_.state().standby : pb::Standby()};
    if (wanted() != 0) {
      work.Spawn(KeepCurrent());
      work.Spawn(KeepPruned());
    }
    while (wanted() == term_.standby.since()) co_await log_.NextBatch();
  }
}

Task<> StandbyKeeper::KeepCurrent() {
  const Duration least_pause = options_.upkeep_period;
  MonotonicTime audit_at = Now();
  for (Duration pause = least_pause;;) {
    if (!newest_ && log_.state().recoverable >= log_.machine().checkpoint().version) {
      pb::Record checkpoint;
      checkpoint.set_checkpoint(true);
      std::ignore = co_await appender_.Append(std::move(checkpoint));
    }
    const PointPtr point = newest_;
    const MonotonicTime began = Now();
    const bool audits = point && began >= audit_at;
    if (audits) term_.copied.clear();
    if (audits) audit_at = Now() + kIntervalsBetweenAudits * options_.checkpoint_interval;
    const bool stores = point && (audits || point != term_.stored || !term_.failure.ok());
    const Status outcome = co_await WhileOurs([&](Archive& place) -> Task<Status> {
      co_return stores ? co_await Store(point, place) : Status();
    });
    // Owners keep a point's objects only so long, and the next round goes on from what is copied.
    if (outcome.code() == Code::kDataLoss && newest_ != point) continue;
    Note(outcome);
    term_.is_full |= outcome.code() == Code::kNoSpace;
    if (audits) audit_at = std::max(audit_at, Now() + kRestsPerAudit * (Now() - began));
    if (!outcome.ok()) {
      co_await Sleep(pause);
      pause = std::min(2 * pause, std::max(least_pause, options_.checkpoint_interval / 2));
      continue;
    }
    pause = least_pause;
    const MonotonicTime check_at = Now() + kPeriodsBetweenChecks * options_.upkeep_period;
    while (newest_ == point && co_await log_.NextBatch(check_at)) {
    }
  }
}

Task<> StandbyKeeper::KeepPruned() {
  for (;; co_await Sleep(options_.upkeep_period)) {
    PointPtr point = term_.stored;
    if (!point) continue;
    const MonotonicTime due =
        Now() + options_.limits.standby_readable_intervals * options_.checkpoint_interval;
    while (!term_.is_full && Now() < due) co_await Sleep(options_.upkeep_period);
    if (std::exchange(term_.is_full, false)) point = term_.stored;
    const Status outcome = co_await WhileOurs(std::bind_front(&StandbyKeeper::Prune, this, point));
    term_.prune_failure = outcome.code() == Code::kIoError ? outcome : Status();
  }
}

Task<Status> StandbyKeeper::Check(Archive& place) {
  return InTime(CheckStandby(place, log_.state().found));
}

// Gives the work up soon after a take-over, which spares the new site objects that it has no use
// for.
Task<Status> StandbyKeeper::WhileOurs(std::function<Task<Status>(Archive&)> work) {
  UPWELL_CO_LET(place, places_.Open(term_.standby.place()));
  const auto pinned = co_await Within(Now() + kStandbyPatience, place->Pin());
  if (!pinned) co_return Error(Code::kUnavailable, "it does not answer");
  UPWELL_CO_TRY(*pinned);
  Archive& standby = *(*pinned)->archive;
  UPWELL_CO_TRY(co_await Check(standby));
  Status outcome;
  Scope working;
  working.Spawn(Into(work(standby), outcome));
  while (!co_await working.Join(Now() + kPeriodsBetweenChecks * options_.upkeep_period)) {
    const Status checked = co_await Check(standby);
    if (checked.code() == Code::kPermissionDenied) co_return checked;
    if (!checked.ok()) Note(checked);
  }
  co_return outcome;
}

Task<Status> StandbyKeeper::Store(PointPtr point, Archive& place) {
  const LogState& state = point->state;
  if (const auto array = FindArrayThatAwaitsWrite(state))
    co_return Error(Code::kUnavailable, "the archive lacks a write that only stopped nodes have");
  if (!term_.stored) {
    const Result<RecoveryPoints> points = co_await RecoveryPoints::List(place);
    if (points.code() != Code::kNotFound) UPWELL_CO_TRY(points);
    if (points.ok() && points->newest() > point->taken_at) {
      co_return Error(Code::kAlreadyExists,
                      "it has a later moment than this cluster, as after the cluster was put back "
                      "to an earlier state; name another standby");
    }
  }
  if (!Sabotaged("point-before-shards"))
    UPWELL_CO_TRY(co_await AskOwners(state, /*prunes=*/false, term_.copied));
  Copied manifests;
  UPWELL_CO_TRY(
      co_await CopyManifests(runtime_, archive_, place, *state.catalog, /*quick=*/true, manifests));
  UPWELL_CO_TRY(JudgeCopy(manifests.damage));
  auto encode = [point] { return EncodeRecoveryPoint(point->state); };
  const Bytes object = co_await runtime_.Offload(std::move(encode));
  UPWELL_CO_TRY(co_await PutCopies(place, RecoveryPointCopies(point->taken_at), object));
  UPWELL_CO_TRY(co_await Check(place));
  term_.stored = point;
  if (Version{log_.state().standby.through()} < state.version) {
    pb::Record record;
    record.mutable_standby()->set_since(term_.standby.since());
    record.mutable_standby()->set_through(Raw(state.version));
    record.mutable_standby()->set_through_running_us(state.history.clock.now().running_us());
    UPWELL_CO_TRY(co_await appender_.Append(std::move(record)));
  }
  co_return co_await RemoveRecoveryPoints(place, Version{}, point->taken_at);
}

Task<Status> StandbyKeeper::Prune(PointPtr point, Archive& place) {
  UPWELL_CO_TRY(co_await AskOwners(point->state, /*prunes=*/true, term_.pruned));
  co_return co_await PruneManifests(place, {&point->state, 1});
}

// Only for the shards whose roots have changed since they were `done`.
Task<Status> StandbyKeeper::AskOwners(const LogState& point, bool prunes, Revisions& done) {
  std::map<MemberId, pb::CopyShardsRequest> requests;
  for (std::uint32_t i = 0; i < point.shards.size(); ++i) {
    const ShardEntry& shard = point.shards[i];
    if (shard.revision == done[ShardId{i}]) continue;
    // Any node can copy any shard, so one that has no owner holds nothing up.
    const MemberId owner = log_.state().shard(ShardId{i}).Owner();
    pb::CopyShardsRequest::Root& root =
        *requests[log_.state().InGoodStanding(owner) ? owner : log_.self()].add_roots();
    root.set_shard(i);
    root.set_revision(Raw(shard.revision));
    root.set_pointer(shard.root);
  }
  auto next = requests.begin();
  co_return co_await ForEach(requests.size(), requests.size(), [&](std::size_t) -> Task<Status> {
    auto& [owner, request] = *next++;
    request.set_place(term_.standby.place());
    request.set_prunes(prunes);
    UPWELL_CO_TRY(co_await Ask(owner, request));
    for (const auto& root : request.roots()) done[ShardId{root.shard()}] = Version{root.revision()};
    co_return Status();
  });
}

// A first copy may take hours, so only the log can say that its owner will never answer.
Task<Status> StandbyKeeper::Ask(MemberId owner, const pb::CopyShardsRequest& request) {
  const std::string address = log_.AddressOf(owner);
  std::optional<Result<Reply<pb::CopyShardsResponse>>> reply;
  Scope calling;
  calling.Spawn(Into(caller_.Call<UpdateStandbyMethod>(address, request, kNever), reply));
  while (!co_await calling.Join(Now() + options_.upkeep_period)) {
    if (!log_.state().InGoodStanding(owner))
      co_return Error(Code::kUnavailable, "the node at {} has failed", address);
  }
  if (!reply->ok()) co_return Error(reply->code(), "at {}, {}", address, reply->status().message());
  const auto& damage = (*reply)->message.damage();
  co_return JudgeCopy(std::vector(damage.begin(), damage.end()));
}

}  // namespace upwell
