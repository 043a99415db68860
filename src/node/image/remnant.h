// What is left of an image that cannot be built whole, and which of its cells are missing.
#pragma once

#include "base/bytes.h"
#include "grid/layout.h"
#include "tiers/archive/index_format.h"

namespace upwell {

// The archive keeps one in the image's place, so that the shard's write-back can go on. Its block
// is larger than an image's, and so cannot pass for one. Copies share their cells.
class Remnant {
 public:
  enum class Cell : std::uint8_t { kKnown = 0, kInBase = 1, kLost = 2 };

  // An older image or remnant that could not be read. It may yet be restored.
  struct Base {
    Version version{};
    BlockPlace place;
  };

  // All cells are known. Empty `cells` are all fill.
  Remnant(std::shared_ptr<const Layout> layout, const ChunkKey& chunk, const Bytes& cells);
  static Result<Remnant> Decode(std::shared_ptr<const Layout> layout, const ChunkKey& chunk,
                                Version version, const Bytes& block);
  Bytes Encode(Version version) const;

  void Write(const Box& box, const Bytes& cells);
  void Lose(const Box& box) { Mark(box, Cell::kLost); }
  void LeaveIn(const Base& base, const Box& box);
  // Takes the cells that were left in the base from what could be read of it.
  void TakeFrom(const Remnant& base);

  bool Has(Cell kind) const;
  bool whole() const { return !Has(Cell::kInBase) && !Has(Cell::kLost); }
  // Requires `whole`.
  const Bytes& cells() const { return cells_; }
  // Requires a cell that is `kInBase`.
  const Base& base() const { return base_; }

 private:
  void Mark(const Box& box, Cell kind);

  std::shared_ptr<const Layout> layout_;
  ChunkKey chunk_;
  Base base_;
  Bytes kinds_;  // A `Cell` for each.
  Bytes cells_;
};

}  // namespace upwell
