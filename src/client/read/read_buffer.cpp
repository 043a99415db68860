#include "client/read/read_buffer.h"

#include "grid/chunk_cells.h"

namespace upwell {

ReadBuffer::ReadBuffer(const Layout& of, std::span<const Box> wanted, std::byte* out)
    : ReadBuffer(of, wanted, std::vector<std::byte*>()) {
  for (const Box& box : boxes) outs.push_back(std::exchange(out, out + BytesOf(layout, box)));
}

ReadBuffer::ReadBuffer(const Layout& of, std::span<const Box> wanted,
                       std::vector<std::byte*> places)
    : layout(of), boxes(wanted), outs(std::move(places)), bytes(BytesOf(of, wanted)), shares(1) {
  for (std::uint32_t i = 0; i < boxes.size(); ++i)
    CutIntoPieces(layout, boxes[i], i, shares.front().parcel.pieces);
  pieces = shares.front().parcel.pieces.size();
}

ReadBuffer::ReadBuffer(const Layout& of, std::span<const Box> wanted, Projection& through,
                       std::vector<PieceRef> all)
    : layout(of), boxes(wanted), projection(&through), pieces(all.size()), shares(1) {
  for (const PieceRef& piece : all) bytes += piece.bytes;
  shares.front().parcel.pieces = std::move(all);
}

bool ReadBuffer::Place(const PieceList& parcel, const Bytes& cells,
                       std::span<const std::int64_t> masked_bytes,
                       std::span<const bool> packed) const {
  if (!packed.empty() && packed.size() != masked_bytes.size()) return false;
  if (!masked_bytes.empty() &&
      (projection != nullptr || masked_bytes.size() != parcel.pieces.size()))
    return false;
  // All are checked first, since the buffer may hold cells that a bad answer must not spoil.
  std::vector<ChunkCells> sent;
  sent.reserve(parcel.pieces.size());
  std::int64_t offset = 0;
  for (const PieceRef& piece : parcel.pieces) {
    const std::int64_t masked = masked_bytes.empty() ? 0 : masked_bytes[sent.size()];
    const std::int64_t size = masked != 0 ? masked : piece.bytes;
    if (size < 0 || size > std::ssize(cells) - offset) return false;
    Bytes form = cells.Slice(std::exchange(offset, offset + size), size);
    std::optional<ChunkCells> one;
    if (masked == 0) {
      one = std::move(form);
    } else if (!packed.empty() && packed[sent.size()]) {
      one = PackedCells::Parse(std::move(form), layout);
    } else {
      one = ChunkCells::FromMasked(std::move(form), piece.bytes / layout.cell_bytes(),
                                   layout.cell_bytes());
    }
    if (!one) return false;
    sent.push_back(*std::move(one));
  }
  if (offset != std::ssize(cells)) return false;
  auto next = sent.begin();
  if (projection != nullptr) {
    for (const PieceRef& piece : parcel.pieces) projection->Place(piece, (next++)->bytes());
    return true;
  }
  parcel.ForEachBox([&](std::uint32_t index, std::span<const PieceRef> of_box) {
    const Cuts cuts(layout, boxes[index]);
    for (const PieceRef& piece : of_box) {
      const Cut cut = cuts[piece.ordinal];
      const Box held = next->is_packed() ? layout.BoxOf(cut.chunk) : cut.box;
      (next++)->CopyTo(layout, cut.box, held, boxes[index], outs[index],
                       is_guess ? ChunkCells::Use::kLater : ChunkCells::Use::kSoon);
    }
  });
  return true;
}

}  // namespace upwell
