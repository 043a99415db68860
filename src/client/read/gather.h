// Reads many points as one piece for each chunk, instead of one for each point and chunk.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/read/projection.h"
#include "grid/partials.h"

namespace upwell {

// Boxes are points if they have one cell each along some dimensions other than the ordering one,
// and are the same along all others. Points that share their chunks form a bundle, which is asked
// for as the box around them.
class Gather final : public Projection {
 public:
  // Null unless the boxes are points, and bundling them pays. Before anything is placed, there must
  // be room for one after another at `out`. The arguments must outlive it.
  static std::unique_ptr<Gather> Of(const Layout& layout, std::span<const Box> boxes,
                                    std::byte* out);
  Gather(const Layout& layout, std::span<const Box> points, std::byte* out, DimMask dims)
      : layout_(layout), points_(points), out_(out), dims_(dims) {}

  // One for each bundle.
  std::span<const Box> boxes() const { return boxes_; }
  std::vector<PieceRef> Pieces() const;
  // The box around all points, unless most of its chunks have none.
  std::optional<Box> DenseBounds() const;

  void Describe(const PieceList& pieces, NodeId node, int lacked,
                pb::ReadRequest& request) override;
  void Place(const PieceRef& piece, const Bytes& answer) override;

 private:
  struct Bundle {
    std::vector<std::int64_t> in_chunk;  // Each point's offset in an image, in cells.
    std::vector<std::int64_t> in_out;    // And in the reader's buffer.
  };

  void MakeBundles(std::size_t max_points);

  const Layout& layout_;
  std::span<const Box> points_;
  std::byte* out_;
  DimMask dims_;
  std::vector<Box> boxes_;
  std::vector<Bundle> bundles_;
};

}  // namespace upwell
