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

  // An older image or remnant that could not be read. It may yet be restored. Version zero
  // stands for the array's attached files.
  struct Base {
    Version version{};
    BlockPlace place;
  };

  // All cells are known. Empty `cells` are all fill.
  Remnant(std::shared_ptr<const Layout> layout, const ChunkKey& chunk, const Bytes& cells);
  static Result<Remnant> Decode(std::shared_ptr<const Layout> layout, const ChunkKey& chunk,
                                Version version, const Bytes& block);
  // Gives an ordinary image's block if it is whole.
  Bytes Encode(Version version) const;

  void Write(const Box& box, const Bytes& cells);
  void Lose(const Box& box) { Mark(box, Cell::kLost); }
  // For cells that nobody can read: they count as known. Gives whether any was not.
  bool Forget(const Box& box);
  void set_base(const Base& base) { base_ = base; }
  void LeaveIn(const Base& base, const Box& box);
  // Replaces the cells of that kind with those of `other`, which for `kInBase` is what could be
  // read of the base. Gives whether any is of another kind now.
  bool Take(Cell kind, const Remnant& other);

  bool Has(Cell kind) const;
  bool whole() const { return !Has(Cell::kInBase) && !Has(Cell::kLost); }
  // Whether any cell in the box is not known.
  bool Lacks(const Box& box) const;
  // The name of the base's object. Empty if it needs none, or if the name is lost too.
  std::string MissingObject() const;
  // Only those that are known mean anything.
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
