#include "node/replica/unwitnessed.h"

#include "base/sabotage.h"
#include "log/apply/edits.h"

namespace upwell {
namespace {

// Each entry holds a catalog. Past this many, the last one takes all further commits.
constexpr std::size_t kMaxUnwitnessedEntries = 16;

// The nodes' own upkeep only ends what has expired, and would end it again.
bool NeedsWitness(const pb::Change& change) { return !EditsCatalog(change) || change.has_author(); }

}  // namespace

bool HasOldCommitter(const LogState& state) {
  if (state.level >= Level::kRelease07) return false;
  const auto member = state.members.find(state.committer);
  return member == state.members.end() ||
         Level{state.nodes.at(member->second.node).registration.level()} < Level::kRelease07;
}

void Unwitnessed::OnSnapshot() {
  const LogState& state = log_.state();
  catalog_ = state.catalog;
  commits_ = {{Version{1}, state.version, state.last_batch, nullptr}};
  noted_ = {};
  last_ = state.version;
  NoteWitnessed(state.pulse);
}

void Unwitnessed::OnRecord(const AppliedRecord& applied) {
  const LogState& state = log_.state();
  if (!applied.outcome.status.ok()) return;
  if (applied.record.has_change() && NeedsWitness(applied.record.change())) {
    if (commits_.empty() ||
        (commits_.size() < kMaxUnwitnessedEntries && commits_.back().batch != state.last_batch))
      commits_.push_back({state.version, {}, {}, catalog_});
    commits_.back().last = state.version;
    commits_.back().batch = state.last_batch;
    if (!OnlyRevokes(applied.record.change())) last_ = state.version;
  } else if (applied.record.pulse().position() != 0) {
    NoteWitnessed(state.pulse);
  } else if (applied.record.has_recoverable() && NeedsFlush()) {
    NoteWitnessed(noted_);
  }
  catalog_ = state.catalog;
}

void Unwitnessed::NoteEtcdIsUpwells() {
  is_etcd_upwells_ = true;
  NoteWitnessed(noted_);
}

bool Unwitnessed::NeedsFlush() const {
  return !is_etcd_upwells_ && !HasOldCommitter(log_.state()) && !Sabotaged("trust-any-etcd");
}

void Unwitnessed::NoteWitnessed(Version through) {
  noted_ = std::max(noted_, through);
  if (NeedsFlush()) through = std::min(noted_, log_.state().recoverable);
  if (commits_.empty() || through < witnessed()) return;
  while (!commits_.empty() && commits_.front().last <= through) commits_.pop_front();
  if (!commits_.empty() && commits_.front().first <= through) {
    commits_.front().first = Version{Raw(through) + 1};
    commits_.front().is_whole = false;
  }
  shrunk_.NotifyAll();
}

Version Unwitnessed::witnessed() const {
  return commits_.empty() ? log_.state().version : Version{Raw(commits_.front().first) - 1};
}

const Catalog* Unwitnessed::catalog_before() const {
  return commits_.empty() ? log_.state().catalog.get() : commits_.front().before.get();
}

}  // namespace upwell
