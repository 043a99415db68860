#include "client/read/gather.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/limits.h"
#include "grid/points.h"
#include "grid/rows.h"

namespace upwell {
namespace {

// With more cells of one point in a chunk, copying them as a box costs no more.
constexpr std::int64_t kMaxCellsPerCut = 256;
constexpr std::int64_t kMaxPieceBytes = 256 * kKiB;

void Widen(Box& bounds, const Box& box) {
  for (int d = 0; d < box.rank(); ++d) {
    bounds[d].start = std::min(bounds[d].start, box[d].start);
    bounds[d].stop = std::max(bounds[d].stop, box[d].stop);
  }
}

}  // namespace

std::unique_ptr<Gather> Gather::Of(const Layout& layout, std::span<const Box> boxes, std::byte* out,
                                   Steps steps) {
  const auto is_sound = [&](const Box& box) {
    return box.rank() == layout.rank && std::ranges::all_of(box, [](const Range& range) {
             return range.start >= 0 && range.stop > range.start && range.stop <= kMaxExtent &&
                    range.step > 0;
           });
  };
  if (!std::ranges::all_of(boxes, is_sound) ||
      boxes.front().cell_count() > INT64_MAX / std::ssize(boxes))
    return nullptr;
  DimMask dims = 0;
  std::int64_t cells_per_cut = 1;
  for (int d = 0; d < layout.rank; ++d) {
    const Range& first = boxes.front()[d];
    if (std::ranges::all_of(boxes, [&](const Box& box) { return box[d] == first; })) {
      cells_per_cut *= std::min(first.count(), (layout.chunk_shape[d] - 1) / first.step + 1);
    } else if (std::ranges::all_of(boxes, [&](const Box& box) { return box[d].count() == 1; })) {
      dims |= 1U << d;
    } else {
      return nullptr;
    }
  }
  if (dims == 0 || cells_per_cut > kMaxCellsPerCut) return nullptr;
  auto gather = std::make_unique<Gather>(layout, boxes, out, dims);
  gather->MakeBundles(
      std::max<std::int64_t>(1, kMaxPieceBytes / cells_per_cut / layout.cell_bytes()), steps);
  // Steps that share no chunks do better as boxes, which helpers and excerpts can serve.
  if (gather->has_several_steps() && 2 * gather->boxes_.size() > boxes.size()) return nullptr;
  return gather;
}

void Gather::MakeBundles(std::size_t max_points, Steps steps) {
  const Box first_chunk = layout_.BoxOf({});
  const Coords pitches = Placement(first_chunk, first_chunk).strides;
  const std::int64_t cells_per_point = points_.front().cell_count();
  absl::flat_hash_map<Coords, std::size_t> filling;
  for (std::int64_t i = 0; i < std::ssize(points_); ++i) {
    Box point = points_[i];
    Coords tile{};
    std::int64_t in_chunk = 0;
    for (int d = 0; d < layout_.rank; ++d) {
      if ((dims_ >> d & 1U) == 0) continue;
      point[d] = {point[d].start, point[d].start + 1};
      const bool apart = steps == Steps::kApart && d == layout_.order_dim;
      tile[d] = apart ? point[d].start : point[d].start / layout_.chunk_shape[d];
      in_chunk += point[d].start % layout_.chunk_shape[d] * pitches[d];
    }
    const auto [slot, is_new] = filling.try_emplace(tile);
    if (is_new || bundles_[slot->second].in_chunk.size() == max_points) {
      slot->second = bundles_.size();
      bundles_.emplace_back();
      boxes_.push_back(point);
    }
    Widen(boxes_[slot->second], point);
    bundles_[slot->second].in_chunk.push_back(in_chunk);
    bundles_[slot->second].in_out.push_back(i * cells_per_point);
  }
}

std::vector<PieceRef> Gather::Pieces() const {
  std::vector<PieceRef> pieces;
  for (std::uint32_t i = 0; i < boxes_.size(); ++i) {
    const std::size_t first = pieces.size();
    CutIntoPieces(layout_, boxes_[i], i, pieces);
    const std::int64_t spanned = Along(boxes_[i], dims_).cell_count();
    for (PieceRef& piece : std::span(pieces).subspan(first)) {
      piece.bytes = piece.bytes / spanned * std::ssize(bundles_[i].in_chunk);
    }
  }
  return pieces;
}

std::optional<Box> Gather::DenseBounds() const {
  Box bounds = boxes_.front();
  for (const Box& box : boxes_) Widen(bounds, box);
  if (Cuts(layout_, Along(bounds, dims_)).size() > std::ssize(boxes_) * 5 / 4) return std::nullopt;
  return bounds;
}

void Gather::Describe(const PieceList& pieces, NodeId /*node*/, int /*lacked*/,
                      pb::ReadRequest& request) {
  request.set_point_dims(dims_);
  int selection = 0;
  pieces.ForEachBox([&](std::uint32_t box, std::span<const PieceRef> /*of_box*/) {
    const std::vector<std::int64_t>& points = bundles_[box].in_chunk;
    request.mutable_selections(selection++)->mutable_points()->Assign(points.begin(), points.end());
  });
}

void Gather::Place(const PieceRef& piece, const Bytes& answer) {
  const Box cut = Cuts(layout_, boxes_[piece.box])[piece.ordinal].box;
  ScatterCells(bundles_[piece.box].in_out, OffsetsOf(cut, points_.front(), dims_), answer.data(),
               out_, layout_.cell_bytes());
}

}  // namespace upwell
