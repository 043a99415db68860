#include "node/writeback/collector.h"

#include "base/check.h"
#include "node/archive/kept_roots.h"
#include "tiers/archive/moved_images.h"

namespace upwell {
namespace {

constexpr int kRecollectPeriods = 30;
constexpr Duration kMaxRecollectPause = 24h;
// A collection lists all of a shard's objects, so a large shard rests in proportion. Its load on
// the archive then stays the same however much that holds.
constexpr std::int64_t kObjectsWithoutRest = 1000;
constexpr Duration kRestPerObject = 50ms;
// Where requests are billed, what new roots replace is cheaper to keep for this many intervals than
// to look for each time. What users have freed goes at once. A shard that has doubled is
// listed too, since the ballast goes by its size.
constexpr int kBilledRestIntervals = 16;
constexpr std::int64_t kLeastGrowthBytes = kMiB;

}  // namespace

void Collector::OnRecord(const AppliedRecord& applied) {
  if (applied.record.has_change() || !applied.outcome.status.ok()) return;
  points_.OnRecord(applied.record);
  if (applied.record.has_recoverable()) {
    recoverable_roots_ = RootsToKeep(log_.state());
    freed_by_point_ = log_.machine().checkpoint().last_freed;
    for (const ShardRoot& root : recoverable_roots_) roots_.point_roots()[root.shard] = {root};
  }
  checkpoint_or_move_.NotifyAll();
}

void Collector::Spare(std::uint64_t backup, Version revision, MonotonicTime expiry) {
  spared_[backup] = {revision, expiry};
}

Version Collector::SparedBefore() {
  std::erase_if(spared_, [](const auto& entry) { return entry.second.expiry <= Now(); });
  Version before{};
  for (const auto& [backup, spared] : spared_) before = std::max(before, spared.revision);
  return before;
}

Status Collector::trouble() const {
  for (const auto& [shard, trouble] : troubles_) {
    if (log_.Owns(shard)) return trouble;
  }
  return {};
}

Collector::Progress Collector::progress() const {
  Progress all{kLatest};
  for (const ShardId shard : log_.SeatedShards()) {
    if (!log_.Owns(shard) || log_.state().shard(shard).revision == Version{}) continue;
    const auto found = progress_.find(shard);
    const Progress one = found != progress_.end() ? found->second : Progress();
    all.freed_through = std::min(all.freed_through, one.freed_through);
    all.stored_bytes += one.stored_bytes;
    all.last_deletion = std::max(all.last_deletion, one.last_deletion);
  }
  return all;
}

void Collector::NoteFreedThrough(ShardId shard, Version version) {
  progress_[shard].freed_through = std::max(progress_[shard].freed_through, version);
}

Task<Result<Collection>> Collector::Collect(ShardRoot root, std::vector<ShardRoot> earlier,
                                            Freeing freeing, WantedObjects wanted) {
  if (roots_.IsBeingRebuilt(root.shard))
    co_return Error(Code::kOutdated, "the index of shard {} is being rebuilt", Raw(root.shard));
  Result<Collection> done = co_await index_.CollectGarbage(root, SparedBefore(), std::move(earlier),
                                                           freeing, std::move(wanted));
  troubles_.erase(root.shard);
  // An archive that is away, and a lost index, are reported as such.
  if (done.code() == Code::kIoError || done.code() == Code::kNoSpace)
    troubles_[root.shard] = done.status();
  UPWELL_CO_TRY(done);
  if (!done->parity.empty()) index_.shards_that_want_sets().insert(root.shard);
  // A shard that takes no writes would keep the root of an abandoned rebuild for ever.
  if (done->met_rebuild) (void)co_await roots_.FenceRebuilds(root);
  roots_.room().NoteSets(root.shard, done->successor_bytes);
  progress_[root.shard].stored_bytes = done->left_bytes;
  roots_.added_bytes(root.shard) = 0;
  if (done->freed_bytes > 0) progress_[root.shard].last_deletion = Now();
  co_return done;
}

// A point may be on its way that follows any root since the newest point was taken.
Task<Status> Collector::CollectBeside(ShardRoot root, std::vector<ShardRoot> of_points,
                                      Version newest_point) {
  WantedObjects wanted;
  for (const ShardRoot& of_point : of_points) {
    if (root.revision <= newest_point) break;
    UPWELL_CO_LET(packs, co_await PacksToFollow(index_.pages(), of_point, root.revision));
    wanted.merge(packs);
  }
  co_return (co_await Collect(root, of_points, Freeing::kAll, std::move(wanted))).status();
}

Task<Status> Collector::CollectInFullArchive() {
  std::map<ShardId, Version> swept;
  for (const ShardId shard : log_.SeatedShards()) swept[shard] = roots_.SweptThrough(shard);
  UPWELL_CO_LET(needed, co_await points_.FindNeeded());
  for (const auto& [root, earlier] : needed.shards) {
    if (!log_.Owns(root.shard) || log_.state().recoverable != needed.recoverable) continue;
    // If the logged point has been lightened, its own pages are about to go.
    if (!recoverable_roots_.empty() &&
        std::ranges::count(earlier, recoverable_roots_[Raw(root.shard)].pointer,
                           &ShardRoot::pointer) == 0) {
      recoverable_roots_.clear();
    }
    roots_.point_roots()[root.shard] = earlier;
    if (index_.shards_with_new_sets().erase(root.shard) > 0) bases_.erase(root.shard);
    if (SparedBefore() != Version{}) continue;
    const Basis basis{root.revision, needed.points};
    if (bases_[root.shard] != basis && !(co_await CollectBeside(root, earlier, needed.newest)).ok())
      continue;
    if (SparedBefore() != Version{}) continue;
    bases_[root.shard] = basis;
    NoteFreedThrough(root.shard, std::min(swept[root.shard], needed.lightened_through));
  }
  // An older committer's point would not follow.
  if (log_.state().level < Level::kRelease07) co_return Status();
  for (const auto& [root, earlier] : needed.shards) {
    const Basis basis{root.revision, needed.points};
    if (!log_.Owns(root.shard) || !roots_.room().IsFull() || SparedBefore() != Version{} ||
        bases_[root.shard] != basis || dense_[root.shard] == basis) {
      continue;
    }
    const Status moved = co_await mover_.MoveSome(root, earlier);
    if (moved.code() == Code::kNotFound) dense_[root.shard] = basis;
    if (moved.ok()) progress_[root.shard].last_deletion = Now();
  }
  co_return Status();
}

// Later roots use only the recovery point's objects and newer ones. A deposed owner's upload may
// land after any collection, so each is repeated, at ever longer intervals.
Task<> Collector::Run() {
  struct Collected {
    Version revision{};
    MonotonicTime first = Now();
    MonotonicTime again;
    MonotonicTime rested;
    MonotonicTime done = Now();
    Version freed{};
    bool has_garbage = true;
  };
  std::map<ShardId, Collected> collected;
  const Duration least_pause = kRecollectPeriods * options_.upkeep_period;
  for (;;) {
    co_await checkpoint_or_move_.Wait(Now() + least_pause);
    for (; roots_.room().IsFull(); co_await Sleep(options_.upkeep_period / 2))
      std::ignore = co_await CollectInFullArchive();
    if (recoverable_roots_.empty()) continue;
    for (const ShardId shard : log_.SeatedShards()) {
      const Version revision = recoverable_roots_[Raw(shard)].revision;
      if (!log_.Owns(shard) || (revision == Version{} && shard != ShardId{})) continue;
      Collected& last = collected[shard];
      if (last.revision != revision)
        last = {revision, Now(), Now(), last.rested, last.done, last.freed};
      if (index_.shards_with_new_sets().erase(shard) > 0)
        last = {revision, Now(), Now(), last.rested, {}, kLatest};
      if (!last.has_garbage) NoteFreedThrough(shard, log_.state().recoverable);
      if (Now() < std::max(last.again, last.rested)) continue;
      // Trials of the archive leave their probes in the first shard's folder, even if it has never
      // held cells. A listing removes them.
      if (revision == Version{}) {
        std::ignore = co_await roots_.archive().List(ShardFolder(shard));
        last.again = Now() + std::min(least_pause + (Now() - last.first), kMaxRecollectPause);
        continue;
      }
      const Version freed = freed_by_point_;
      const bool has_doubled =
          roots_.added_bytes(shard) > std::max(progress_[shard].stored_bytes, kLeastGrowthBytes);
      if (roots_.archive().is_billed() && last.freed == freed && !has_doubled &&
          !recoverable_roots_[Raw(shard)].pointer.empty() &&
          Now() < last.done + kBilledRestIntervals * options_.checkpoint_interval) {
        continue;
      }
      UPWELL_CHECK(revision <= log_.RootOf(shard).revision, "collecting for root {}, after {}",
                   Raw(revision), Raw(log_.RootOf(shard).revision));
      const Version spared = SparedBefore();
      const ShardRoot root = recoverable_roots_[Raw(shard)];
      const Version recoverable = log_.state().recoverable;
      const Freeing freeing =
          co_await roots_.room().IsShort() ? Freeing::kAll : Freeing::kWorthwhile;
      // A rebuild since the point may have taken up older packs, and its mark may be out of sight.
      std::vector<ShardRoot> later;
      if (log_.RootOf(shard).pointer != root.pointer) later.push_back(log_.RootOf(shard));
      const Result<Collection> done = co_await Collect(root, std::move(later), freeing);
      if (!done.ok()) continue;
      last.has_garbage = spared != Version{};
      if (!last.has_garbage) NoteFreedThrough(shard, recoverable);
      if (spared != Version{}) last.first = Now();
      last.done = Now();
      last.freed = freed;
      last.rested = Now() + ((done->objects_left - kObjectsWithoutRest) * kRestPerObject);
      last.again = Now() + std::min(least_pause + (Now() - last.first), kMaxRecollectPause);
    }
  }
}

}  // namespace upwell
