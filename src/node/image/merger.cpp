#include "node/image/merger.h"

namespace upwell {
namespace {

constexpr Duration kMergeDelay = 200ms;
constexpr int kMergesAtOnce = 4;

}  // namespace

void Merger::OnWritten(const ChunkKey& chunk, const DirtyPiece& piece) {
  const auto& layout = piece.array().layout;
  const auto [entry, added] =
      fresh_.try_emplace(chunk, Fresh{layout, Version{Raw(piece.version()) - 1}});
  if (added) waiting_.emplace_back(Now() + kMergeDelay, chunk);
  const bool was_full = entry->second.bytes >= layout->chunk_bytes();
  entry->second.bytes += piece.Covers(chunk) ? layout->chunk_bytes() : piece.BytesIn(chunk);
  if (!was_full && entry->second.bytes >= layout->chunk_bytes()) full_.push_back(chunk);
  if (added || !full_.empty()) changed_.NotifyAll();
}

Task<> Merger::Run() {
  Scope workers;
  for (int i = 0; i < kMergesAtOnce; ++i) workers.Spawn(Work());
  co_await workers.Join();
}

Task<> Merger::Work() {
  for (;;) {
    ChunkKey chunk;
    if (!full_.empty()) {
      chunk = full_.front();
      full_.pop_front();
    } else if (!waiting_.empty() && waiting_.front().first <= Now()) {
      chunk = waiting_.front().second;
      waiting_.pop_front();
    } else {
      co_await changed_.Wait(waiting_.empty() ? kNever : waiting_.front().first);
      continue;
    }
    if (auto fresh = fresh_.extract(chunk)) {
      co_await Merge(chunk, std::move(fresh.mapped()));
      co_await Yield();
    }
  }
}

Task<> Merger::Merge(ChunkKey chunk, Fresh fresh) {
  const Version at = log_.state().version;
  if (co_await images_.IsNear(fresh.layout, chunk)) {
    (void)co_await images_.Load(fresh.layout, chunk, {log_.state().version}, MemoryUse::kLoads);
  }
  for (const DirtyPiece& piece :
       dirty_.Between(fresh.layout->ShardOf(chunk), chunk, fresh.after, at)) {
    pieces_.ForgetCells(piece.KeyIn(chunk));
  }
}

}  // namespace upwell
