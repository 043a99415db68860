// The cells of a box, such as a chunk, held packed or without their land where that saves room.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/bytes.h"
#include "grid/layout.h"
#include "grid/packed_cells.h"

namespace upwell {

// Land is any one value that fills long runs of cells, compared bit for bit. The masked form is
// that value, a bit for each cell in words of 64, and then the cells whose bits are set. Answers to
// reads carry the same form, or the packed one.
//
// Immutable, so copies share their storage and any thread may use them. In every call, `whole` is
// the box that it holds, and `part` is a part of that which is not empty.
class ChunkCells {
 public:
  // Every cell is fill.
  ChunkCells() = default;
  // NOLINTNEXTLINE(google-explicit-constructor): plain cells are one of its forms.
  ChunkCells(Bytes plain) : bytes_(std::move(plain)) {}

  ChunkCells(PackedCells packed);  // NOLINT(google-explicit-constructor)
  // For cells that stay in memory, so it keeps none of those bytes. Noise is masked instead, which
  // takes as little room and is quicker to cut.
  static ChunkCells ToKeep(PackedCells packed);

  // Looks at a few cells only. If not, `WithoutLand` would change nothing.
  bool MayHaveLand(std::int64_t cell_bytes) const;
  // Stays as it is unless the mask saves room, and is smooth enough to be read quickly.
  ChunkCells WithoutLand(std::int64_t cell_bytes) const;
  // Checks bytes from elsewhere. Gives nothing unless they are the masked form of so many cells.
  static std::optional<ChunkCells> FromMasked(Bytes masked, std::int64_t cell_count,
                                              std::int64_t cell_bytes);

  // The memory that it takes.
  std::size_t size() const;
  bool empty() const { return bytes_.empty(); }
  bool is_masked() const { return index_ != nullptr && !is_packed(); }
  bool is_packed() const { return index_ != nullptr && index_->packed; }
  bool is_plain() const { return !empty() && index_ == nullptr; }
  const PackedCells& packed() const { return *index_->packed; }
  // In whichever form it has.
  const Bytes& bytes() const { return bytes_; }

  // Every cell, in a new buffer unless it is plain. Empty if every cell is fill.
  Bytes Plain() const;
  // As `CopyCells` does. Cells that are used `kLater` would have left the processor's caches by
  // then, so they go straight to memory, which takes a third of the time.
  enum class Use : std::uint8_t { kSoon, kLater };
  void CopyTo(const Layout& layout, const Box& part, const Box& whole, const Box& to_box,
              std::byte* to, Use use = Use::kSoon) const;
  // As `GatherCells` does for points.
  void Gather(const Layout& layout, std::span<const std::int64_t> points,
              std::span<const std::int64_t> offsets, std::byte* to) const;

  // The size of the part's masked form. Zero if that would save little, or be slow to make.
  std::int64_t MaskedBytes(const Layout& layout, const Box& part, const Box& whole) const;
  // Requires room of just that size.
  void CutMasked(const Layout& layout, const Box& part, const Box& whole,
                 std::span<std::byte> out) const;
  // The same in turns: first what comes before the ocean, and then the ocean of boxes that make up
  // the part in C order. Each gives the end of what it wrote.
  static std::int64_t MaskHeadBytes(const Box& part);
  std::byte* CutMaskHead(const Layout& layout, const Box& part, const Box& whole,
                         std::byte* to) const;
  std::byte* CutOcean(const Box& part, const Box& whole, std::byte* to) const;

 private:
  struct Index {
    std::int64_t cell_count = 0;
    std::int64_t cell_bytes = 0;
    std::vector<std::uint32_t> kept_before;  // Each word of the mask, and the end.
    std::unique_ptr<const PackedCells> packed;
  };
  class View;

  Bytes bytes_;
  std::shared_ptr<const Index> index_;  // Null unless it is masked or packed.
};

}  // namespace upwell
