// One read's worth of a reduction: some blocks of its box, and their partials.
#pragma once

#include <map>
#include <set>
#include <tuple>
#include <vector>

#include "client/read/projection.h"
#include "grid/partials.h"

namespace upwell {

// A block's chunks are folded one by one and merged in order. A node does that if it has them all,
// and otherwise this does, by the same steps. So the bits never depend on where the chunks are.
class ReduceBatch final : public Projection {
 public:
  // The arguments must outlive it.
  ReduceBatch(const Layout& layout, const Folder& folder, Dense<const double> weights)
      : layout_(layout), folder_(folder), weights_(weights) {}

  void Add(const Box& block);
  bool IsFull() const;

  // One for each piece.
  std::span<const Box> boxes() const { return boxes_; }
  std::vector<PieceRef> Pieces() const;
  // Requires that every piece has been placed.
  void MergeInto(Dense<std::byte> total) const;

  // By which its pieces are cut. The array may have gained an epoch since.
  const Layout& layout() const { return layout_; }

  void Describe(const PieceList& pieces, NodeId node, int lacked,
                pb::ReadRequest& request) override;
  void Place(const PieceRef& piece, const Bytes& answer) override;
  std::int64_t ChunkCostBytes() const override { return chunk_cost_bytes_; }

 private:
  struct Block {
    Box box;
    std::size_t pieces = 0;
  };
  struct WeightTile {
    Box box;
    std::string digest;
  };

  void AddPiece(const Box& box, ShardId shard, std::int64_t chunks);
  std::vector<std::string_view> RowsOf(const Box& tile) const;

  const Layout& layout_;
  const Folder& folder_;
  Dense<const double> weights_;
  std::vector<Block> blocks_;
  std::vector<Box> boxes_;
  std::vector<PieceRef> pieces_;
  std::vector<Bytes> partials_;  // For each piece.
  std::int64_t bytes_ = 0;
  std::int64_t chunks_ = 0;
  std::int64_t chunk_cost_bytes_ = 0;

  std::vector<WeightTile> tiles_;
  std::map<std::pair<Coords, Coords>, std::size_t> tile_at_;  // By its starts and counts.
  std::vector<std::size_t> tile_of_;                          // For each piece.
  std::set<std::tuple<NodeId, std::size_t, int>> sent_;
};

}  // namespace upwell
