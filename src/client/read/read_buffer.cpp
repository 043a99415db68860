#include "client/read/read_buffer.h"

#include "grid/copy.h"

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

void ReadBuffer::Place(const PieceList& parcel, const Bytes& cells) const {
  if (projection != nullptr) {
    std::size_t offset = 0;
    for (const PieceRef& piece : parcel.pieces) {
      projection->Place(piece, cells.Slice(offset, piece.bytes));
      offset += piece.bytes;
    }
    return;
  }
  const std::byte* next = cells.data();
  parcel.ForEachBox([&](std::uint32_t index, std::span<const PieceRef> of_box) {
    const Cuts cuts(layout, boxes[index]);
    for (const PieceRef& piece : of_box) {
      const Box cut = cuts[piece.ordinal].box;
      CopyCells(cut, cut, next, boxes[index], outs[index], layout.cell_bytes());
      next += piece.bytes;
    }
  });
}

}  // namespace upwell
