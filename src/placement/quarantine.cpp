#include "placement/quarantine.h"

#include <algorithm>

#include "base/check.h"
#include "base/sabotage.h"
#include "placement/spacing.h"

namespace upwell {
namespace {

// A node that is out has no load that would explain so long a silence.
constexpr int kTimeoutsUntilDead = 4;

// Where all hosts stall, the longest of many chance spells is a few times the usual one.
constexpr int kProofPerUsualSpell = 4;
constexpr int kMostPatiences = 4;
// A spell of a second is forgotten in a minute.
constexpr int kMemoryPerSpell = 60;

bool HasDied(const Evidence& evidence, NodeId node, Duration timeout) {
  return evidence.Count(node, pb::Sighting::CRASHED) >= kObserversToAgree ||
         evidence.SilentFor(node) > kTimeoutsUntilDead * timeout;
}

// Null if it seems well.
const char* Symptom(const Evidence& evidence, NodeId node) {
  const bool late = evidence.Count(node, pb::Sighting::LATE) >= kObserversToAgree;
  // A node that sends nothing is the failure detector's case.
  if (!evidence.IsHeard(node) || !(late || evidence.IsOutOfReach(node)) || evidence.IsBusy(node))
    return nullptr;
  if (!late) return "clients cannot reach it, although other nodes can";
  return evidence.Count(node, pb::Sighting::SILENT) >= kObserversToAgree
             ? "other nodes get no answer from it in time, although it still sends"
             : "it answers far more slowly than other nodes that do as much work";
}

// Where more than a few seem sick, the fault is more likely in the verdicts. But as many machines
// may be sick as the copies outlast, and one that has died since is no sign of a wrong verdict.
bool CanBeSpared(const LogState& state, const Evidence& evidence, NodeId node,
                 std::set<NodeId> usable, Duration timeout) {
  if (Sabotaged("quarantine-without-limit")) return true;
  const bool several_machines = SpanMachines(state, usable);
  // The nodes of one machine fall sick together.
  const auto out = std::ranges::count_if(state.nodes, [&](const auto& other) {
    return !other.second.quarantine.empty() && !HasDied(evidence, other.first, timeout) &&
           !(several_machines && state.ShareMachine(node, other.first));
  });
  const auto has_other_server = [&](const ShardEntry& shard) {
    return !shard.Seats(node) || std::ranges::any_of(shard.write_set, [&](const Seat& seat) {
      return seat.node != node && seat.role == pb::ROLE_SERVING;
    });
  };
  // A node that is shunned for a past fault of its disk gets shards again once it is needed.
  usable.merge(evidence.Fit(timeout / 2));
  usable.erase(node);
  const auto most_out = std::max<std::int64_t>(
      std::min<std::int64_t>(std::ssize(state.nodes) / 8 + 1, kMostInQuarantine),
      state.copies() - 1);
  return out < most_out && CanTakeWrites(state, usable) &&
         std::ranges::all_of(state.shards, has_other_server);
}

}  // namespace

bool Quarantine::MayReturn(Case& record, MonotonicTime now) const {
  if (!std::exchange(record.is_out, true)) {
    // A node that is taken out again soon stays out twice as long each time.
    const Duration first = kSickLeaveTimeouts * timeout_;
    const Duration longest = 4 * first;
    record.term = now < record.ends + longest ? std::min(2 * record.term, longest) : first;
    record.ends = now + record.term;
  }
  if (now < record.ends) return false;
  record.ends = now;
  return record.sick_for == 0ns || Sabotaged("release-sick-node");
}

Duration Quarantine::ProofTime(const LogState& state, Duration patience) const {
  std::vector<Duration> spells;
  for (const auto& [id, record] : cases_) {
    if (state.InGoodStanding(record.member)) spells.push_back(record.worst);
  }
  if (spells.empty() || Sabotaged("convict-by-chance")) return patience;
  const auto usual = spells.begin() + (std::ssize(spells) - 1) / 2;
  std::ranges::nth_element(spells, usual);
  return std::clamp(kProofPerUsualSpell * *usual, patience, kMostPatiences * patience);
}

std::vector<pb::Quarantine> Quarantine::Review(const LogState& state, const Evidence& evidence,
                                               const std::set<NodeId>& usable, Duration patience,
                                               MonotonicTime now) {
  // Time in which the committer itself stalled counts against nobody.
  const Duration passed = std::min(now - std::exchange(last_review_, now), timeout_ / 4);
  // A slow node is better than none, and may have the last copy of a write.
  const bool all_needed = (evidence.AnyLacksPieces() || !CanTakeWrites(state, usable)) &&
                          !Sabotaged("keep-needed-node-out");
  const Duration proof = ProofTime(state, patience);
  std::vector<pb::Quarantine> verdicts;
  const auto decide = [&](NodeId id, const char* reason) {
    // The committer expels that member, so it must be one that the log still counts on.
    UPWELL_CHECK(*reason == '\0' || state.InGoodStanding(state.nodes.at(id).member),
                 "node {} is out already", Raw(id));
    pb::Quarantine& verdict = verdicts.emplace_back();
    verdict.set_node(Raw(id));
    verdict.set_member(Raw(state.nodes.at(id).member));
    verdict.set_reason(reason);
  };
  for (const auto& [id, node] : state.nodes) {
    Case& record = cases_[id];
    // A new member starts with a clean record.
    if (std::exchange(record.member, node.member) != node.member) record.sick_for = {};
    const bool is_out = !node.quarantine.empty();
    const char* symptom = is_out ? nullptr : Symptom(evidence, id);
    // Probes catch a node that runs in fits and starts only most of the time.
    const bool sick =
        is_out ? evidence.Count(id, pb::Sighting::LATE) >= kObserversToAgree : symptom != nullptr;
    if (is_out || evidence.IsHeard(id))
      record.sick_for = std::clamp(record.sick_for + (sick ? passed : -passed / 2), 0ns, proof);
    record.worst = std::max(record.sick_for, record.worst - passed / kMemoryPerSpell);
    if (is_out && (MayReturn(record, now) || all_needed || node.drained)) decide(id, "");
    record.is_out = is_out;
    // One at a time, since each verdict changes who can be spared.
    if (symptom != nullptr && record.sick_for == proof && verdicts.empty() && !all_needed &&
        CanBeSpared(state, evidence, id, usable, timeout_)) {
      decide(id, symptom);
    }
  }
  return verdicts;
}

}  // namespace upwell
