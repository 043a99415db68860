#include "node/committer/snapshot_expiry.h"

#include <set>

#include "log/state/encoding.h"

namespace upwell {
namespace {

constexpr Duration kSnapshotLife = 60s;
// A dead job may leave thousands, and no node answers while it applies a batch.
constexpr std::size_t kReleasesPerBatch = 256;

}  // namespace

Answered<RenewMethod> SnapshotExpiry::Renew(const pb::RenewRequest& request) {
  if (!log_.IsCommitter() && request.pass_on())
    co_return co_await appender_.PassOn<RenewMethod>(request);
  if (!log_.IsCommitter()) co_return Error(Code::kWrongNode, "the committer has changed");
  for (const std::string& name : request.snapshots()) {
    if (log_.state().catalog->snapshots.contains(name)) renewed_[name] = Now();
  }
  co_return Answer<pb::Empty>{};
}

Task<> SnapshotExpiry::Run() {
  for (;;) {
    const MonotonicTime due = Now() + options_.upkeep_period;
    co_await SleepUntil(due);
    // Clients could not renew while this node was away.
    if (!log_.IsCommitter() || Now() - due > kSnapshotLife / 10) renewed_.clear();
    if (!log_.IsCommitter()) continue;
    const auto& snapshots = log_.state().catalog->snapshots;
    std::erase_if(renewed_, [&](const auto& entry) { return !snapshots.contains(entry.first); });
    // The oldest go first, since each then has to look only as far as the next of its subject.
    std::set<std::pair<Version, std::string>> expired;
    for (const auto& [name, snapshot] : snapshots) {
      if (!snapshot->lasting && HasExpired(name)) expired.emplace(snapshot->version, name);
    }
    for (Status logged; logged.ok() && !expired.empty() && log_.IsCommitter();) {
      std::vector<pb::Record> releases;
      for (; !expired.empty() && releases.size() < kReleasesPerBatch;
           expired.erase(expired.begin())) {
        const auto& [version, name] = *expired.begin();
        if (HasExpired(name)) releases.push_back(ReleaseOf(name, version));
      }
      logged = co_await appender_.AppendAll(std::move(releases));
    }
  }
}

bool SnapshotExpiry::HasExpired(const std::string& name) {
  return Now() - renewed_.try_emplace(name, Now()).first->second >= kSnapshotLife;
}

pb::Record SnapshotExpiry::ReleaseOf(const std::string& name, Version version) {
  pb::Record record;
  pb::Change* change = record.mutable_change();
  SetId({runtime_.Random(), runtime_.Random()}, change);
  change->set_began(Raw(log_.state().version));
  change->mutable_author()->set_user("node");
  change->mutable_author()->set_address(options_.address);
  change->mutable_author()->set_client("snapshot-expiry");
  pb::Edit::ReleaseSnapshot* release = change->add_edits()->mutable_release_snapshot();
  release->set_name(name);
  release->set_version(Raw(version));
  return record;
}

}  // namespace upwell
