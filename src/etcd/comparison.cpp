#include "etcd/comparison.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/status.h"
#include "host/services/etcd_log_store.h"
#include "log/records/records.pb.h"

namespace upwell {
namespace {

constexpr Duration kTimeToHash = 20s;
constexpr Duration kTimeToGlance = 5s;  // A member may be paused.

// Raft cannot tell two histories apart that went on from one copy, or began with one `--found`.
// Nor does it notice damage to a member's database.
Result<bool> HaveSameKeys(const EtcdEnsemble& ensemble, int one, int other) {
  const auto hash_of = [&](int member, std::int64_t revision) -> Result<etcd::KeyHash> {
    UPWELL_LET(hashes, ensemble.Ask({member}, kTimeToHash).Hashes(revision));
    return std::move(hashes.front());
  };
  UPWELL_LET(first, hash_of(one, 0));
  UPWELL_TRY(ensemble.Write({other}));
  Result<etcd::KeyHash> second = hash_of(other, first.header().revision());
  // A revision that has been compacted cannot be named, even if it is the newest.
  const bool named = second.ok();
  if (!named) second = hash_of(other, 0);
  UPWELL_TRY(second);
  if (first.hash() == second->hash()) return true;
  UPWELL_TRY(ensemble.Write({one}));
  UPWELL_LET(later, hash_of(one, 0));
  if (later.compacted_revision() != first.compacted_revision())
    return Status(Code::kUnavailable, "a compaction came between the hashes");
  if (const std::int64_t theirs = second->header().revision();
      !named && first.header().revision() < theirs && theirs <= later.header().revision())
    return Status(Code::kUnavailable, "a write came between the hashes");
  return false;
}

Task<Status> CheckChain(LogStore& log) {
  UPWELL_CO_LET(end, co_await log.Barrier());
  UPWELL_CO_LET(snapshot, co_await log.ReadSnapshot());
  std::optional<std::uint64_t> checksum;
  for (std::uint64_t last = snapshot.last_batch; last < end;) {
    UPWELL_CO_LET(batches, co_await log.Read(last + 1));
    if (batches.empty()) co_return Error(Code::kDataLoss, "it lacks batch {}", last + 1);
    for (const std::string& bytes : batches) {
      pb::UnparsedBatch batch;
      if (!batch.ParseFromString(bytes) || (checksum && batch.previous_checksum() != *checksum))
        co_return Error(Code::kDataLoss, "its batch {} or the next is damaged", last);
      checksum = Checksum(bytes);
      ++last;
    }
  }
  co_return Status();
}

// Checks one member's copy of Upwell's log against the log's own checksums.
Result<bool> HasSoundLog(const EtcdEnsemble& ensemble, int member, const std::string& prefix) {
  UPWELL_LET(runtime, HostRuntime::Create());
  UPWELL_LET(log, OpenEtcdLogStore(*runtime, {.endpoints = {ensemble.ClientAddress(member)},
                                              .prefix = prefix,
                                              .tls = ensemble.tls()}));
  const Status checked = runtime->Run(CheckChain(*log));
  if (checked.ok() || checked.code() == Code::kDataLoss) return checked.ok();
  return Status(Code::kUnavailable, checked.message());
}

}  // namespace

Result<bool> IsOutvoted(const EtcdEnsemble& ensemble, int member, const std::vector<int>& others,
                        const std::string& prefix) {
  Status unheard;
  const auto compare = [&](int one, int other) {
    const Result<bool> same = HaveSameKeys(ensemble, one, other);
    if (!same.ok()) unheard = same.status();
    return same.ok() ? std::optional(*same) : std::nullopt;
  };
  std::vector<int> differing;
  bool has_twin = false;
  for (const int other : others) {
    const std::optional<bool> same = compare(member, other);
    has_twin |= same == true;
    if (same != false) continue;
    UPWELL_LET(is_sound, HasSoundLog(ensemble, other, prefix));
    if (is_sound) differing.push_back(other);
  }
  if (!differing.empty()) {
    UPWELL_LET(is_sound, HasSoundLog(ensemble, member, prefix));
    if (!is_sound) return true;
  }
  for (const int one : differing) {
    const auto is_alike = [&](int other) {
      return other == one || (other > one && compare(one, other) == true);
    };
    if (std::ranges::count_if(differing, is_alike) > ensemble.size() / 2) return true;
  }
  if (!has_twin) UPWELL_TRY(unheard);
  return false;
}

std::optional<int> FindOutvoted(EtcdEnsemble& ensemble, std::vector<int> members,
                                const std::string& prefix) {
  const auto is_silent = [&](int member) {
    if (ensemble.Ask({member}, kTimeToGlance).Statuses().ok()) return false;
    spdlog::warn("the etcd member at {} does not answer, so its keys are not compared",
                 ensemble.ClientAddress(member));
    return true;
  };
  std::optional<int> found;
  const auto look = [&]() -> Status {
    auto all = ensemble.Ask(members, kTimeToGlance).Hashes();
    if (!all.ok()) {
      std::erase_if(members, is_silent);
      if (members.size() <= MajorityOf(ensemble.size())) return {};
      all = ensemble.Ask(members, kTimeToHash).Hashes();
    }
    UPWELL_TRY(all);
    if (std::ranges::adjacent_find(*all, std::not_equal_to(), &etcd::KeyHash::hash) == all->end())
      return {};
    Status unheard;
    for (const int member : members) {
      std::vector<int> others = members;
      std::erase(others, member);
      const Result<bool> outvoted = IsOutvoted(ensemble, member, others, prefix);
      if (outvoted.ok() ? *outvoted : SkipsEntries(ensemble, member, others)) {
        found = member;
        return {};
      }
      if (!outvoted.ok()) unheard = outvoted.status();
    }
    return unheard;
  };
  if (const Status looked = ensemble.Retry([] { return Status(); }, look); !looked.ok())
    spdlog::warn("the keys of etcd's members could not be compared: {}", looked.message());
  return found;
}

// A member that is only slow must not be blamed. But one that has applied a put has a new revision.
bool SkipsEntries(const EtcdEnsemble& ensemble, int member, const std::vector<int>& others) {
  const auto status_of = [&](int asked) {
    const auto status = ensemble.StatusOf(asked);
    return status.ok() ? *status : etcd::MemberStatus();
  };
  const etcd::MemberStatus before = status_of(member);
  if (before.leader() == 0) return false;
  for (const int other : others) {
    if (other == member || !ensemble.Ask({other}).Put(kProbeKey, "-").ok()) continue;
    const std::uint64_t put_by = status_of(other).committed_index();
    std::ignore = ensemble.Write({other});
    return put_by > 0 && status_of(member).applied_index() >= put_by &&
           status_of(member).header().revision() == before.header().revision();
  }
  return false;
}

Status MoveLeadOffDamage(const EtcdEnsemble& ensemble, const std::vector<int>& members,
                         const std::string& prefix, std::optional<int> only) {
  const auto states = ensemble.Ask(members, kTimeToGlance).Statuses();
  if (!states.ok()) return {};
  std::vector<std::uint64_t> ids;
  std::uint64_t leader_id = 0;
  for (const etcd::MemberStatus& state : *states) {
    ids.push_back(state.header().member());
    if (leader_id == 0) leader_id = state.leader();
  }
  const auto leads = std::ranges::find(ids, leader_id);
  if (leads == ids.end()) return {};
  const int leader = members[leads - ids.begin()];
  const auto is_found = [&](int member, bool sound) {
    const Result<bool> found = HasSoundLog(ensemble, member, prefix);
    return found.ok() && *found == sound;
  };
  if (only.value_or(leader) != leader || !is_found(leader, /*sound=*/false)) return {};
  spdlog::warn("the etcd member at {} has damaged data; restart it",
               ensemble.ClientAddress(leader));
  for (std::size_t i = 0; i < members.size(); ++i) {
    if (members[i] != leader && is_found(members[i], /*sound=*/true))
      return ensemble.Ask(members).MoveLeader(ids[i]);
  }
  return {};
}

}  // namespace upwell
