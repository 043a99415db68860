// For each of this node's shards, the commits that its root in the archive lacks, by chunk.
#pragma once

#include <absl/container/btree_map.h>

#include <span>

#include "node/replica/log_view.h"
#include "node/write/piece_store.h"

namespace upwell {

struct DirtyPiece {
  std::shared_ptr<const CommittedWrite> write;
  std::uint32_t part = 0;

  Version version() const { return write->version; }
  const Geometry& array() const { return *write->parts[part].array; }
  PieceKey KeyIn(const ChunkKey& chunk) const {
    return {write->parts[part].id, write->parts[part].number, chunk};
  }
  Box BoxIn(const ChunkKey& chunk) const;
  std::int64_t BytesIn(const ChunkKey& chunk) const;
  // Whether it hides all that was written to the chunk before it.
  bool Covers(const ChunkKey& chunk) const;
};

// Built from the log alone, so it is whole from the moment that this node has a seat.
//
// It also keeps the memory cache honest: every commit to a chunk that is newer than the chunk's
// cached image is listed here.
class DirtyChunks {
 public:
  using Table = absl::btree_map<ChunkKey, std::vector<DirtyPiece>>;
  using OnWritten = std::function<void(const ChunkKey&, const DirtyPiece&)>;

  // `on_written` hears of each new piece in a shard that this node owns.
  DirtyChunks(const LogView& log, PieceStore& pieces, MemoryCache& memory, OnWritten on_written)
      : log_(log), pieces_(pieces), memory_(memory), on_written_(std::move(on_written)) {}

  void OnRecord(const AppliedRecord& applied);

  // The chunk's pieces with `after < version <= through`, oldest first. Valid until the next
  // record.
  std::span<const DirtyPiece> Between(ShardId shard, const ChunkKey& chunk, Version after,
                                      Version through) const;
  // Requires a seat in the shard.
  const Table& TableOf(ShardId shard) const { return shards_.at(shard).table; }

  // Of the shards that this node owns.
  std::int64_t BacklogBytes() const;

 private:
  struct Shard {
    Table table;
    std::int64_t bytes = 0;
  };

  void Add(const CommittedWrite& committed, std::optional<ShardId> only);
  void FollowSeat(ShardId shard);
  void Clean(Shard& shard, Version through);

  const LogView& log_;
  PieceStore& pieces_;
  MemoryCache& memory_;
  OnWritten on_written_;
  absl::btree_map<ShardId, Shard> shards_;
};

}  // namespace upwell
