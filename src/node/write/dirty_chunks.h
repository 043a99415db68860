// For each of this node's shards, the commits that its root in the archive lacks, by chunk.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <span>

#include "node/replica/log_view.h"
#include "node/write/piece_store.h"

namespace upwell {

// One part of a commit, shared by all the chunks that it touches. A node may hold millions.
class DirtyPiece {
 public:
  DirtyPiece(Version version, const CommittedWrite::Part& part, std::uint32_t place);

  Version version() const { return part_->version; }
  const Geometry& array() const { return *part_->array; }
  // Among all the parts of its commit.
  std::uint32_t place() const { return part_->place; }
  // Its cells are fill, and no node stores them.
  bool clears() const { return part_->id == kClearingId; }
  PieceKey KeyIn(const ChunkKey& chunk) const { return {part_->id, part_->number, chunk}; }
  Box BoxIn(const ChunkKey& chunk) const;
  std::int64_t BytesIn(const ChunkKey& chunk) const;
  // Whether it hides all that was written to the chunk before it.
  bool Covers(const ChunkKey& chunk) const;

 private:
  struct Part {
    Version version{};
    std::shared_ptr<const Geometry> array;
    WriteId id;
    std::uint32_t number = 0;
    std::uint32_t place = 0;
    std::string box;  // As varints, since a `Box` has room for the highest rank.
  };

  std::shared_ptr<const Part> part_;
};

// Built from the log alone, so it answers from the moment that this node has a seat. A shard that
// the node joins may have millions of pieces, so those are listed a few at a time. Whoever asks
// about that shard meanwhile has the rest listed at once.
//
// It also keeps the memory cache honest: every commit to a chunk that is newer than the chunk's
// image from `CachedImage` is listed here.
class DirtyChunks {
 public:
  using OnWritten = std::function<void(const ChunkKey&, const DirtyPiece&)>;

  // `on_written` hears of each new piece in a shard that this node owns.
  DirtyChunks(const LogView& log, PieceStore& pieces, MemoryCache& memory, OnWritten on_written)
      : log_(log), pieces_(pieces), memory_(memory), on_written_(std::move(on_written)) {}

  void OnRecord(const AppliedRecord& applied);
  // Starts or stops listing a shard in which this node has no seat, so that it can keep copies.
  void Follow(ShardId shard, bool helps);
  // Whether it hears of the shard's commits as they come, so that memory may keep its images.
  bool Follows(ShardId shard) const {
    return shards_.contains(shard) && !unlisted_.contains(shard);
  }
  // Returns once the piece store knows all that this node's shards need.
  Task<> AwaitListed();

  // The chunk's pieces with `after < version <= through`, oldest first. Valid until the next
  // record.
  std::span<const DirtyPiece> Between(ShardId shard, const ChunkKey& chunk, Version after,
                                      Version through) const;
  // Whether its pieces have as many cells as the chunk, so that its writers are probably done.
  bool IsWhole(const Layout& layout, const ChunkKey& chunk) const;
  // The chunk's image in memory, unless it lacks a commit that `Between` no longer gives.
  const Image* CachedImage(ShardId shard, const ChunkKey& chunk) const;
  // The same for `MemoryCache::FindPart`.
  const Image* CachedPart(ShardId shard, const ChunkKey& chunk, const Box* region) const;
  // Visits the shard's chunks in order, and lets other tasks run in between. Fails with kWrongNode
  // if it finds this node without a seat there.
  using Visit = std::function<void(const ChunkKey&, std::span<const DirtyPiece>)>;
  Task<Status> ForEachIn(ShardId shard, Visit visit) const;

  // The size of the cells that the shard's root lacks when it returns. Fails as `ForEachIn`.
  using BytesOfArrays = absl::btree_map<ArrayId, std::int64_t>;
  Task<Result<BytesOfArrays>> BytesByArray(ShardId shard) const;

  // Of the shards that this node owns.
  std::int64_t BacklogBytes() const;

 private:
  struct Shard {
    absl::btree_map<ChunkKey, std::vector<DirtyPiece>> table;
    std::int64_t bytes = 0;
    BytesOfArrays by_array = {};  // Without what is cleared.
    bool seated = false;
    Version listed_through{};  // By `ListSome`. Later commits are added as they come.
    // A root may cover millions of pieces. They vanish at once, and are freed a few at a time.
    Version archived_through{};
    std::optional<ChunkKey> unswept_from;
  };

  void Add(const CommittedWrite& write);
  void ForgetUnwritten(const pb::NewEpochs& record);
  void AddPiece(ShardId id, Shard& shard, const ChunkKey& chunk, const DirtyPiece& piece) const;
  Task<> List();
  // Gives whether the shard still has commits to list.
  bool ListSome(ShardId id) const;
  // Null if the shard is not followed.
  const Shard* Listed(ShardId id) const;
  const Image* UnlessOvertaken(ShardId shard, const ChunkKey& chunk, const Image* image) const;
  Task<> Sweep();
  void SweepSome(Shard& shard);

  const LogView& log_;
  PieceStore& pieces_;
  MemoryCache& memory_;
  OnWritten on_written_;
  mutable absl::btree_map<ShardId, Shard> shards_;
  mutable absl::btree_set<ShardId> unlisted_;  // Those whose tables are not whole yet.
  Signal listed_;
  Scope listing_;
  Scope sweeping_;
};

}  // namespace upwell
