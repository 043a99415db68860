#include "node/writeback/collector.h"

#include "base/check.h"

namespace upwell {
namespace {

constexpr int kRecollectPeriods = 30;
constexpr Duration kMaxRecollectPause = 24h;
// A collection lists all of a shard's objects, so a large shard rests in proportion. Its load on
// the archive then stays the same however much that holds.
constexpr std::int64_t kObjectsWithoutRest = 1000;
constexpr Duration kRestPerObject = 50ms;
// Where requests are billed, what new roots replace is cheaper to keep for this many intervals than
// to look for each time. What users have freed goes at once.
constexpr int kBilledRestIntervals = 16;

}  // namespace

void Collector::OnRecord(const AppliedRecord& applied) {
  if (applied.record.has_change() || !applied.outcome.status.ok()) return;
  if (applied.record.has_recoverable()) {
    recoverable_roots_.clear();
    freed_by_point_ = log_.machine().checkpoint().last_freed;
    for (const ShardId shard : log_.AllShards()) recoverable_roots_.push_back(log_.RootOf(shard));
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
  };
  std::map<ShardId, Collected> collected;
  const Duration least_pause = kRecollectPeriods * options_.upkeep_period;
  for (;;) {
    co_await checkpoint_or_move_.Wait(Now() + least_pause);
    if (recoverable_roots_.empty()) continue;
    for (const ShardId shard : log_.SeatedShards()) {
      const Version revision = recoverable_roots_[Raw(shard)].revision;
      if (!log_.Owns(shard) || (revision == Version{} && shard != ShardId{})) continue;
      Collected& last = collected[shard];
      if (last.revision != revision)
        last = {revision, Now(), Now(), last.rested, last.done, last.freed};
      if (index_.shards_with_new_sets().erase(shard) > 0)
        last = {revision, Now(), Now(), last.rested, {}, kLatest};
      if (Now() < std::max(last.again, last.rested)) continue;
      // Trials of the archive leave their probes in the first shard's folder, even if it has never
      // held cells. A listing removes them.
      if (revision == Version{}) {
        std::ignore = co_await roots_.archive().List(ShardFolder(shard));
        last.again = Now() + std::min(least_pause + (Now() - last.first), kMaxRecollectPause);
        continue;
      }
      const Version freed = freed_by_point_;
      if (roots_.archive().is_billed() && last.freed == freed &&
          !recoverable_roots_[Raw(shard)].pointer.empty() &&
          Now() < last.done + kBilledRestIntervals * options_.checkpoint_interval) {
        continue;
      }
      UPWELL_CHECK(revision <= log_.RootOf(shard).revision, "collecting for root {}, after {}",
                   Raw(revision), Raw(log_.RootOf(shard).revision));
      const Version spared = SparedBefore();
      const ShardRoot root = recoverable_roots_[Raw(shard)];
      const Freeing freeing =
          co_await roots_.IsShortOfRoom() ? Freeing::kAll : Freeing::kWorthwhile;
      const Result<Collection> done = co_await index_.CollectGarbage(root, spared, {}, freeing);
      troubles_.erase(shard);
      // An archive that is away, and a lost index, are reported as such.
      if (done.code() == Code::kIoError || done.code() == Code::kNoSpace) {
        troubles_[shard] = done.status();
      }
      if (!done.ok()) continue;
      if (!done->parity.empty()) index_.shards_that_want_sets().insert(shard);
      // A shard that takes no writes would keep the root of an abandoned rebuild for ever.
      if (done->met_rebuild) (void)co_await roots_.FenceRebuilds(root);
      if (spared != Version{}) last.first = Now();
      last.done = Now();
      last.freed = freed;
      last.rested = Now() + ((done->objects_left - kObjectsWithoutRest) * kRestPerObject);
      last.again = Now() + std::min(least_pause + (Now() - last.first), kMaxRecollectPause);
    }
  }
}

}  // namespace upwell
