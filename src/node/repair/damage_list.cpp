#include "node/repair/damage_list.h"

#include <set>

namespace upwell {
namespace {

// Those beyond it are listed once others have been mended.
constexpr std::size_t kMaxDamagedChunks = 32'768;

}  // namespace

Task<> DamageList::Run() {
  Scope scope;
  scope.Spawn(OnBehalfOf({.rank = Rank::kLow}, ReviewOwnShards()));
  // Each finding is logged once, or a node would keep listing what the owner can read.
  for (std::set<ChunkKey> logged;;) {
    std::set<ChunkKey> found;
    for (const auto& [shard, chunk] : scrubber_.lost_chunks()) found.insert(chunk);
    for (const auto& [name, known] : rescuer_.cases()) {
      if (known.secured) found.insert(name.chunk);
    }
    for (const auto& [chunk, met] : images_.losses()) {
      if (!met.object.empty() || met.in_source) found.insert(chunk);
    }
    std::erase_if(logged, [&](const ChunkKey& chunk) { return !found.contains(chunk); });
    std::vector<LostPiece> news;
    for (const ChunkKey& chunk : found) {
      const auto array = log_.state().catalog->FindReadable(chunk);
      if (!array || logged.contains(chunk)) continue;
      if (log_.state().damaged.size() + news.size() >= kMaxDamagedChunks) break;
      news.push_back({.key = {chunk, Version{}, LostPiece::kImage},
                      .shard = array->layout->ShardOf(chunk),
                      .box = array->layout->BoxOf(chunk)});
    }
    if (news.empty()) {
      co_await images_.new_loss().Wait(Now() + options_.upkeep_period);
    } else if ((co_await Log(pb::Losses::NOTE, news)).ok()) {
      for (const LostPiece& piece : news) logged.insert(piece.key.chunk);
    } else {
      co_await Sleep(options_.upkeep_period);
    }
  }
}

Task<> DamageList::ReviewOwnShards() {
  for (;;) {
    co_await Sleep(options_.upkeep_period);
    std::erase_if(reviewed_, [this](const ChunkKey& chunk) {
      const auto listed = log_.state().damaged.find({chunk, Version{}, LostPiece::kImage});
      return listed == log_.state().damaged.end() || !log_.Owns(listed->second->shard);
    });
    std::set<ShardId> shards;
    for (const auto& [key, piece] : log_.state().damaged) shards.insert(piece->shard);
    for (const ShardId shard : shards) co_await Review(shard);
  }
}

Task<> DamageList::Review(ShardId shard) {
  const LostPieces listed = log_.state().damaged;
  std::vector<LostPiece> mended;
  for (const auto& [key, piece] : listed) {
    if (!log_.Owns(shard)) co_return;
    if (piece->shard != shard || images_.losses().contains(key.chunk) ||
        rescuer_.HasCase(key.chunk) || scrubber_.lost_chunks().contains({shard, key.chunk})) {
      continue;
    }
    if (co_await IsMended(shard, key.chunk)) mended.push_back(*piece);
  }
  if (log_.Owns(shard)) std::ignore = co_await Log(pb::Losses::FORGET, std::move(mended));
}

// A cache may make the chunk readable while the archive still lacks it. The archive is asked first,
// since that also finds a copy that only another node has.
Task<bool> DamageList::IsMended(ShardId shard, ChunkKey chunk) {
  const auto array = log_.state().catalog->FindReadable(chunk);
  if (!array) co_return true;
  const Status archived = co_await scrubber_.RecheckChunk(shard, chunk);
  const bool readable = co_await images_.IsReadable(array->layout, chunk);
  if (readable && (archived.ok() || IsLoss(archived.code()))) reviewed_.insert(chunk);
  co_return readable&& archived.ok() && !rescuer_.HasCase(chunk);
}

std::vector<ChunkKey> DamageList::Unreviewed(ShardId shard) const {
  std::vector<ChunkKey> chunks;
  for (const auto& [key, piece] : log_.state().damaged) {
    if (piece->shard == shard && !reviewed_.contains(key.chunk)) chunks.push_back(key.chunk);
  }
  return chunks;
}

Task<Status> DamageList::Log(pb::Losses::Action action, std::vector<LostPiece> chunks) {
  for (const pb::Record& losses : LossRecords(action, chunks)) {
    pb::Record record;
    *record.mutable_damaged() = losses.losses();
    UPWELL_CO_TRY(co_await appender_.Propose({record}));
  }
  co_return Status();
}

}  // namespace upwell
