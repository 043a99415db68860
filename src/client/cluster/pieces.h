// Cuts boxes into pieces, and packs pieces into messages.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "grid/cuts.h"
#include "wire/messages.pb.h"

namespace upwell {

// The part of one of an operation's boxes that falls in one chunk.
struct PieceRef {
  std::uint32_t box = 0;
  ShardId shard{};
  std::int64_t ordinal = 0;  // Among the box's `Cuts`.
  std::int64_t bytes = 0;
  std::int64_t chunks = 1;  // A reduction's piece may have several, from `ordinal` on.
};

// Appends the pieces of `box`, in order.
void CutIntoPieces(const Layout& layout, const Box& box, std::uint32_t box_index,
                   std::vector<PieceRef>& pieces);

// The pieces of one message, in the order in which their cells travel.
struct PieceList {
  std::vector<PieceRef> pieces;
  std::int64_t bytes = 0;
  std::int64_t chunks = 0;

  // An empty parcel has room for any piece.
  bool HasRoom(const PieceRef& piece, std::int64_t max_bytes, std::int64_t max_pieces) const {
    return pieces.empty() ||
           (bytes + piece.bytes <= max_bytes && chunks + piece.chunks <= max_pieces);
  }
  void Add(const PieceRef& piece) {
    pieces.push_back(piece);
    bytes += piece.bytes;
    chunks += piece.chunks;
  }

  // Calls `visit(box_index, pieces)` for each run of pieces from one box.
  template <typename Visit>
  void ForEachBox(Visit visit) const {
    for (auto first = pieces.begin(), last = first; first != pieces.end(); first = last) {
      while (last != pieces.end() && last->box == first->box) ++last;
      visit(first->box, std::span<const PieceRef>(first, last));
    }
  }
};

void Encode(const Box& box, std::span<const PieceRef> pieces, pb::Selection* out);

// The size of the box's cells. Saturates at the largest int64.
std::int64_t BytesOf(const Layout& layout, const Box& box);
std::int64_t BytesOf(const Layout& layout, std::span<const Box> boxes);

}  // namespace upwell
