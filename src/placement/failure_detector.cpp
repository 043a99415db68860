#include "placement/failure_detector.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/sabotage.h"
#include "placement/spacing.h"

namespace upwell {
namespace {

// When half or more are silent, the fault is more likely the judge's. The others then have time to
// replace it.
constexpr int kPatienceWhenOutnumbered = 8;
// A member that only others can reach still serves, but cannot join a shard or finish write-back.
constexpr int kPatienceInDoubt = 4;
// A disk that lags for this many timeouts is bad.
constexpr int kSlowDiskTimeouts = 2;
// Idle peers have no lag, so they say nothing of what a load does to a disk. Every write goes to
// two nodes, so load shows in at least one more. Such disks get this many timeouts.
constexpr int kSlowDiskTimeoutsInCompany = 10;
// If most lag, that is load, unless it lasts this long and others keep up. One rack may have most.
constexpr int kSlowDiskTimeoutsAmongMost = 15;
// So is one whose syncs take half a timeout, and this many times as long as most do, for this many
// timeouts on end.
constexpr int kSlowSyncFactor = 8;
constexpr int kSlowSyncTimeouts = 4;
// A member lacks the archive once its trials have failed, and another's have passed, for this many
// timeouts and for this many times as long as the other's take.
constexpr int kArchivePatience = 4;
constexpr std::size_t kArchiveWitnesses = 3;

// Its writes also wait for cores. The disk itself is well if it finishes other syncs meanwhile.
bool LagsForLoad(const pb::HeartbeatRequest& vitals) {
  return (vitals.loop_is_busy() || vitals.link_is_full() || vitals.meets_queues()) &&
         vitals.disk_sync_ns() > 0 && 2 * vitals.disk_sync_ns() < vitals.disk_lag_ns();
}

std::set<MemberId> Seated(const LogState& state) {
  std::set<MemberId> seated;
  for (const ShardEntry& shard : state.shards) {
    for (const Seat& seat : shard.write_set) seated.insert(seat.member);
  }
  return seated;
}

}  // namespace

void FailureDetector::Heard(const pb::HeartbeatRequest& heartbeat, MonotonicTime now) {
  const MemberId member{heartbeat.member()};
  Record& record = records_[member];
  if (record.ever_heard) {
    const MonotonicTime spoken_for =
        std::max(record.last_heard, record.last_heartbeat + Duration(heartbeat.relayed_for_ns()));
    adaptive_.NoteDelayOf(member, now - spoken_for - timeout_ / kHeartbeatsPerTimeout, now);
  }
  record = {now, true, heartbeat};
  complaints_.Note(heartbeat, now);
  if (Duration(heartbeat.disk_lag_ns()) > timeout_ / 2) lagged_at_[member] = now;
}

void FailureDetector::Vouched(MemberId member, MonotonicTime now) {
  const auto found = records_.find(member);
  if (found == records_.end()) return;
  Record& record = found->second;
  if (now - record.last_heartbeat > (kPatienceInDoubt - 1) * adaptive_.Timeout(now)) return;
  record.last_heard = now;
}

void FailureDetector::SilentSince(MemberId member, MonotonicTime since) {
  records_[member] = {since};
}

bool FailureDetector::DiskIsBad(const Record& record, MonotonicTime now) const {
  const bool in_company = lagged_at_.size() > 1 && !Sabotaged("blame-loaded-disk");
  const bool most_lag = in_company && 2 * lagged_at_.size() > records_.size();
  const int timeouts = most_lag                                   ? kSlowDiskTimeoutsAmongMost
                       : in_company || LagsForLoad(record.vitals) ? kSlowDiskTimeoutsInCompany
                                                                  : kSlowDiskTimeouts;
  const bool has_stand_ins = !most_lag || records_.size() >= lagged_at_.size() + kFewestCopies;
  return record.vitals.disk_failed() || slow_disks_.contains(MemberId{record.vitals.member()}) ||
         (has_stand_ins &&
          Duration(record.vitals.disk_lag_ns()) > timeouts * adaptive_.Timeout(now));
}

// Every node syncs its bookmark whether or not it is written to, so idle ones can be compared too.
void FailureDetector::CompareDisks(const LogState& state, const Evidence& evidence,
                                   MonotonicTime now) {
  slow_disks_.clear();
  std::vector<Duration> syncs;
  for (const auto& [id, record] : records_) {
    if (record.vitals.disk_sync_ns() > 0) syncs.emplace_back(record.vitals.disk_sync_ns());
  }
  std::ranges::sort(syncs);
  usual_sync_ = syncs.empty() ? 0ns : syncs[(syncs.size() - 1) / 2];
  const Duration limit = std::max(timeout_ / 2, kSlowSyncFactor * usual_sync_);
  // Every write goes to two nodes, so a load shows in at least two.
  const bool in_company = syncs.size() > 1 && syncs[syncs.size() - 2] > limit;
  for (const auto& [id, record] : records_) {
    const NodeId node = state.members.at(id).node;
    if (!evidence.IsHeard(node)) continue;
    const Duration sync(record.vitals.disk_sync_ns());
    if (sync <= limit || (in_company && evidence.WorksMost(node))) {
      slow_since_.erase(node);
      continue;
    }
    // When a load on all disks ends, the last sync of one outlasts those of the others.
    const MonotonicTime since = slow_since_.try_emplace(node, now).first->second;
    if (now - since >= std::max(kSlowSyncTimeouts * timeout_, 2 * sync)) slow_disks_.insert(id);
  }
}

std::string FailureDetector::DescribeSlowDisk(MemberId member) const {
  if (!slow_disks_.contains(member)) return "";
  return fmt::format("its disk takes {} ms to sync, and most take {} ms",
                     Duration(records_.at(member).vitals.disk_sync_ns()) / 1ms, usual_sync_ / 1ms);
}

bool FailureDetector::FailsTrials(const Record& record) const {
  const pb::Reach& reach = record.vitals.reach();
  return Duration(reach.failed_for_ns()) > std::max(timeout_, 2 * Duration(reach.took_ns()));
}

// An archive that is away or slow for all has no witness, so nothing moves for it.
void FailureDetector::CompareTrials(const LogState& state, MonotonicTime now) {
  witnesses_.clear();
  without_archive_.clear();
  if (std::ranges::none_of(records_, [this](auto& entry) { return FailsTrials(entry.second); }))
    return;
  trial_bytes_ = 0;
  for (const auto& [id, record] : records_) {
    if (FailsTrials(record))
      trial_bytes_ = std::max(trial_bytes_, record.vitals.reach().own_bytes());
  }
  Duration patience = Duration::max();
  for (const auto& [id, record] : records_ | std::views::reverse) {
    if (!record.ever_heard || now - record.last_heartbeat > 2 * timeout_ || FailsTrials(record))
      continue;
    if (witnesses_.size() < kArchiveWitnesses) witnesses_.insert(id);
    const pb::Reach& reach = record.vitals.reach();
    const Duration wait = kArchivePatience * std::max(timeout_, Duration(reach.took_ns()));
    if (Duration(reach.passed_for_ns()) >= wait && reach.tried_bytes() >= trial_bytes_)
      patience = std::min(patience, wait);
  }
  for (const auto& [id, record] : records_) {
    if (Duration(record.vitals.reach().failed_for_ns()) < patience || !FailsTrials(record))
      continue;
    without_archive_.insert(id);
    shunned_until_[state.members.at(id).node] = now + kSickLeaveTimeouts * timeout_;
  }
}

bool FailureDetector::CallsFail(const LogState& state, const Evidence& evidence) const {
  const auto own = records_.find(state.committer);
  if (own == records_.end()) return false;
  const auto is_sound = [&](const pb::Sighting& sighting) {
    const auto member = state.members.find(MemberId{sighting.member()});
    if (sighting.finding() != pb::Sighting::SILENT || member == state.members.end()) return false;
    const NodeId node = member->second.node;
    return evidence.IsHeard(node) &&
           evidence.Count(node, pb::Sighting::SILENT, state.committer) == 0;
  };
  return std::ranges::count_if(own->second.vitals.sightings(), is_sound) >= kObserversToAgree;
}

bool FailureDetector::CannotCallOut(MonotonicTime now) const {
  return calls_fail_since_ < now - kPatienceInDoubt * adaptive_.Timeout(now);
}

Evidence FailureDetector::Gather(const LogState& state, MonotonicTime now) const {
  Evidence evidence(state, complaints_.Weigh(state, now));
  for (const auto& [id, record] : records_) {
    if (record.ever_heard && now - record.last_heard <= timeout_ / 2 && state.InGoodStanding(id))
      evidence.Add(id, record.vitals);
  }
  return evidence;
}

std::map<MemberId, std::string> FailureDetector::ToExpel(const LogState& state, MonotonicTime now) {
  std::erase_if(records_, [&](const auto& record) { return !state.InGoodStanding(record.first); });
  std::erase_if(lagged_at_, [&](const auto& lagged) {
    return !records_.contains(lagged.first) || now - lagged.second > kSlowDiskTimeouts * timeout_;
  });
  complaints_.ForgetOld(now);
  const Duration absence = now - std::exchange(last_tick_, now);
  if (absence > timeout_ / 4) {
    adaptive_.NoteDelay(absence, now);
    for (auto& [id, record] : records_)
      record.last_heard = std::min(now, record.last_heard + absence);
  }
  std::size_t quiet = 0;
  for (const auto& [id, member] : state.members) {
    if (!state.InGoodStanding(id)) continue;
    const Record& record = records_.try_emplace(id, Record{now}).first->second;
    quiet += now - record.last_heard > timeout_ / 2 ? 1 : 0;
  }
  const bool outnumbered = quiet > 1 && 2 * quiet >= records_.size();
  const Duration least_wait = outnumbered ? kPatienceWhenOutnumbered * timeout_ : timeout_;

  CompareTrials(state, now);
  const Evidence evidence = Gather(state, now);
  CompareDisks(state, evidence, now);
  calls_fail_since_ = CallsFail(state, evidence) ? std::min(calls_fail_since_, now) : kNever;
  const bool has_observers = records_.size() > 2;
  std::map<MemberId, std::string> expel;
  for (const auto& [id, record] : records_) {
    const NodeId node = state.members.at(id).node;
    // The silence may be the committer's own: its link, or a backlog on its sockets.
    const bool in_doubt = has_observers && !Sabotaged("expel-unobserved") &&
                          evidence.Count(node, pb::Sighting::SILENT, state.committer) == 0;
    const Duration wait = adaptive_.Timeout(now) * (in_doubt ? kPatienceInDoubt : 1);
    // It may have failed together with the last committer, and its observers have kept count.
    const bool is_unheard = !record.ever_heard && record.last_heard == record.last_heartbeat;
    const Duration silence =
        std::max(now - record.last_heard, is_unheard ? evidence.SilentFor(node) : 0ns);
    if (evidence.Count(node, pb::Sighting::CRASHED) >= kObserversToAgree) {
      expel[id] = "its process has ended";
    } else if (silence > std::max(least_wait, wait)) {
      // After a restart this is the node's last run, and its new one may still be reading the log.
      expel[id] = !record.ever_heard
                      ? "it has not been heard since this node became the committer"
                      : fmt::format("it has been silent for {} ms{}", silence / 1ms,
                                    in_doubt ? ", though perhaps only to this node" : "");
    } else if (DiskIsBad(record, now)) {
      // Also if it has no seat: an earlier committer may have expelled it.
      shunned_until_[node] = now + kSickLeaveTimeouts * timeout_;
      if (!Seated(state).contains(id)) continue;
      // Without two others to take its place, it is better kept for reads.
      const std::set<NodeId> usable = Usable(state, now);
      if (!CanTakeWrites(state, usable) || usable.contains(node)) continue;
      expel[id] = record.vitals.disk_failed() ? "its disk has failed" : DescribeSlowDisk(id);
      if (expel[id].empty())
        expel[id] = fmt::format("its disk lags by {} ms", record.vitals.disk_lag_ns() / 1'000'000);
    }
  }
  return expel;
}

std::set<NodeId> FailureDetector::Usable(const LogState& state, MonotonicTime now) const {
  const auto unheard = [](const auto& record) { return !record.second.ever_heard; };
  // Listing them takes milliseconds in a large cluster, and matters only for those.
  const bool matters = std::ranges::any_of(records_, unheard) || !slow_since_.empty();
  const auto seated = matters ? Seated(state) : std::set<MemberId>();
  std::set<NodeId> usable;
  std::multimap<MonotonicTime, NodeId> shunned;
  bool awaited = false;  // Someone better may soon be heard from.
  for (const auto& [id, record] : records_) {
    if (!state.InGoodStanding(id)) continue;
    const NodeId node = state.members.at(id).node;
    // A node that reaches the log but not its peers can register. It must not hold up writes.
    if (!record.ever_heard && !seated.contains(id)) {
      awaited = true;
      continue;
    }
    if (Leaves(state, id) || record.vitals.disk_failed()) continue;
    const auto until = shunned_until_.find(node);
    if (until != shunned_until_.end() && now < until->second) {
      shunned.emplace(until->second, node);
    } else if ((record.vitals.on_trial() && !Sabotaged("trust-returning-node")) ||
               (slow_since_.contains(node) && !seated.contains(id))) {
      shunned.emplace(now, node);
    } else {
      usable.insert(node);
    }
  }
  // Short of two machines, it takes those that were shunned longest ago.
  for (const auto& [until, node] : shunned) {
    if (!awaited && !CanTakeWrites(state, usable)) usable.insert(node);
  }
  return usable;
}

bool FailureDetector::Leaves(const LogState& state, MemberId member) const {
  return records_.at(member).vitals.stopping() ||
         state.nodes.at(state.members.at(member).node).draining;
}

std::optional<MemberId> FailureDetector::Successor(const LogState& state, MonotonicTime now) const {
  // The newest, since a rolling restart is done with it.
  for (const auto& [id, record] : records_ | std::views::reverse) {
    if (record.ever_heard && now - record.last_heard <= timeout_ / 4 && id != state.committer &&
        !Leaves(state, id) && !record.vitals.on_trial() && !LacksArchive(id) &&
        !slow_disks_.contains(id))
      return id;
  }
  return std::nullopt;
}

}  // namespace upwell
