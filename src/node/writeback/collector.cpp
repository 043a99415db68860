#include "node/writeback/collector.h"

#include <map>

namespace upwell {
namespace {

constexpr int kRecollectTimeouts = 30;
constexpr Duration kMaxRecollectPause = 24h;
// A collection lists all of a shard's objects, so a large shard rests in proportion. Its load on
// the archive then stays the same however much that holds.
constexpr std::int64_t kObjectsWithoutRest = 1000;
constexpr Duration kRestPerObject = 50ms;

}  // namespace

void Collector::OnRecord(const AppliedRecord& applied) {
  if (applied.record.has_change() || !applied.outcome.status.ok()) return;
  if (applied.record.has_recoverable()) {
    recoverable_roots_.clear();
    for (const ShardId shard : log_.AllShards()) recoverable_roots_.push_back(log_.RootOf(shard));
  }
  checkpoint_or_move_.NotifyAll();
}

// Later roots use only the recovery point's objects and newer ones. A deposed owner's upload may
// land after any collection, so each is repeated, at ever longer intervals.
Task<> Collector::Run() {
  struct Collected {
    Version revision{};
    MonotonicTime first;
    MonotonicTime again;
    MonotonicTime rested;
  };
  std::map<ShardId, Collected> collected;
  const Duration least_pause = kRecollectTimeouts * options_.failure_timeout;
  for (;;) {
    co_await checkpoint_or_move_.Wait(Now() + least_pause);
    for (std::size_t i = 0; i < recoverable_roots_.size(); ++i) {
      const ShardId shard = recoverable_roots_[i].shard;
      const Version revision = recoverable_roots_[i].revision;
      if (!log_.Owns(shard) || revision == Version{}) continue;
      Collected& last = collected[shard];
      if (last.revision != revision) last = {revision, Now(), Now(), last.rested};
      if (Now() < std::max(last.again, last.rested)) continue;
      const auto objects = co_await index_.CollectGarbage(recoverable_roots_[i]);
      if (!objects.ok()) continue;
      last.rested = Now() + ((*objects - kObjectsWithoutRest) * kRestPerObject);
      last.again = Now() + std::min(least_pause + (Now() - last.first), kMaxRecollectPause);
    }
  }
}

}  // namespace upwell
