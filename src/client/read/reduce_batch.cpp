#include "client/read/reduce_batch.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cstring>

#include "base/units.h"
#include "grid/rows.h"

namespace upwell {
namespace {

constexpr std::int64_t kMaxBatchBytes = 256 * kMiB;
constexpr std::int64_t kMaxBatchChunks = 250'000;
// Keeps the weights that one request may have to carry to a quarter of the cells that it touches.
constexpr std::int64_t kWeightCost = 4;
// Many requests lack the same weights at once, so only one for each node brings them. If they are
// still lacking after so many tries, the node cannot keep them, and each request brings its own.
constexpr int kSharedTries = 2;

}  // namespace

void ReduceBatch::Add(const Box& block) {
  const Cuts cuts(layout_, block);
  const ShardId shard = layout_.ShardOf(cuts.ChunkAt(0));
  bool together = true;
  for (std::int64_t i = 1; i < cuts.size(); ++i)
    together &= layout_.ShardOf(cuts.ChunkAt(i)) == shard;
  blocks_.push_back({block, static_cast<std::size_t>(together ? 1 : cuts.size())});
  if (together) return AddPiece(block, shard, cuts.size());
  for (std::int64_t i = 0; i < cuts.size(); ++i)
    AddPiece(cuts[i].box, layout_.ShardOf(cuts.ChunkAt(i)), 1);
}

void ReduceBatch::AddPiece(const Box& box, ShardId shard, std::int64_t chunks) {
  pieces_.push_back({.box = static_cast<std::uint32_t>(boxes_.size()),
                     .shard = shard,
                     .bytes = folder_.PartialBytes(box),
                     .chunks = chunks});
  boxes_.push_back(box);
  partials_.emplace_back();
  bytes_ += pieces_.back().bytes;
  chunks_ += chunks;
  if (!folder_.rule().weighted) return;
  const Box tile = Along(box, folder_.rule().weight_dims);
  std::pair<Coords, Coords> place{};
  std::ranges::transform(tile, place.first.begin(), &Range::start);
  std::ranges::transform(tile, place.second.begin(), &Range::count);
  const auto [known, is_new] = tile_at_.try_emplace(place, tiles_.size());
  if (is_new) tiles_.push_back({tile, Digest(RowsOf(tile))});
  tile_of_.push_back(known->second);
  chunk_cost_bytes_ = std::max(
      chunk_cost_bytes_, kWeightCost * tile.cell_count() * std::int64_t{sizeof(double)} / chunks);
}

bool ReduceBatch::IsFull() const { return bytes_ >= kMaxBatchBytes || chunks_ >= kMaxBatchChunks; }

std::vector<PieceRef> ReduceBatch::Pieces() const {
  std::vector<PieceRef> pieces = pieces_;
  // So that a request needs few different weights.
  if (!tile_of_.empty())
    std::ranges::sort(pieces, {}, [this](const PieceRef& piece) {
      return std::pair(tile_of_[piece.box], piece.box);
    });
  return pieces;
}

std::vector<std::string_view> ReduceBatch::RowsOf(const Box& tile) const {
  const Placement placement(tile, weights_.box);
  const int dim = RowDim(tile);
  const std::int64_t stride = placement.strides[dim];
  const std::int64_t run = stride == 1 ? tile[dim].count() : 1;
  std::vector<std::string_view> rows;
  ForEachRow(tile, std::array{placement}, [&](const auto& starts) {
    for (std::int64_t i = 0; i < tile[dim].count(); i += run) {
      rows.emplace_back(reinterpret_cast<const char*>(weights_.values + starts[0] + i * stride),
                        run * sizeof(double));
    }
  });
  return rows;
}

void ReduceBatch::Describe(const PieceList& pieces, NodeId node, int lacked,
                           pb::ReadRequest& request) {
  const Folder::Rule& rule = folder_.rule();
  pb::Reduction& reduction = *request.mutable_reduction();
  reduction.set_statistic(static_cast<std::uint32_t>(rule.statistic));
  reduction.set_dtype(rule.dtype);
  reduction.set_kept(rule.kept);
  reduction.set_weighted(rule.weighted);
  reduction.set_weight_dims(rule.weight_dims);
  reduction.set_exact(rule.exact);
  reduction.mutable_missing()->Assign(rule.missing.begin(), rule.missing.end());
  std::set<std::size_t> needed;
  for (int i = 0; rule.weighted && i < std::ssize(pieces.pieces); ++i) {
    const std::size_t tile = tile_of_[pieces.pieces[i].box];
    request.mutable_selections(i)->set_weights_digest(tiles_[tile].digest);
    if (lacked == 0 || !needed.insert(tile).second) continue;
    if (lacked > kSharedTries || sent_.emplace(node, tile, lacked).second)
      reduction.add_weights(fmt::to_string(fmt::join(RowsOf(tiles_[tile].box), "")));
  }
}

// The copy is aligned, which an answer need not be.
void ReduceBatch::Place(const PieceRef& piece, const Bytes& answer) {
  partials_[piece.box] = Bytes::Copy(answer.span());
}

void ReduceBatch::MergeInto(Dense<std::byte> total) const {
  std::size_t next = 0;
  for (const auto& [box, pieces] : blocks_) {
    Bytes whole = partials_[next];
    if (pieces > 1) {
      whole = Bytes::Allocate(folder_.PartialBytes(box));
      std::memset(whole.mutable_data(), 0, whole.size());
      for (std::size_t i = next; i < next + pieces; ++i) {
        folder_.Merge({boxes_[i], partials_[i].data()}, {box, whole.mutable_data()});
      }
    }
    folder_.Merge({box, whole.data()}, total);
    next += pieces;
  }
}

}  // namespace upwell
