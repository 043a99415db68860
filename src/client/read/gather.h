// Reads many points as one piece for each chunk, instead of one for each point and chunk.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/read/projection.h"
#include "grid/partials.h"

namespace upwell {

// Boxes are points if they have one cell each along some dimensions,
// and are the same along all others. Points that share their chunks form a bundle, which is asked
// for as the box around them.
class Gather final : public Projection {
 public:
  // The box around several steps may include dropped ones, which nobody has asked for.
  enum class Steps : std::uint8_t { kTogether, kApart };

  // Null unless the boxes are points, and bundling them pays. Before anything is placed, there must
  // be room for one after another at `out`. The arguments must outlive it.
  static std::unique_ptr<Gather> Of(const Layout& layout, std::span<const Box> boxes,
                                    std::byte* out, Steps steps = Steps::kTogether);
  Gather(const Layout& layout, std::span<const Box> points, std::byte* out, DimMask dims)
      : layout_(layout), points_(points), out_(out), dims_(dims) {}

  // One for each bundle.
  std::span<const Box> boxes() const { return boxes_; }
  bool has_several_steps() const { return (dims_ >> layout_.order_dim & 1U) != 0; }
  std::vector<PieceRef> Pieces() const;
  // By which those are cut. The array may have gained an epoch since.
  const Layout& layout() const { return layout_; }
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

  void MakeBundles(std::size_t max_points, Steps steps);

  const Layout& layout_;
  std::span<const Box> points_;
  std::byte* out_;
  DimMask dims_;
  std::vector<Box> boxes_;
  std::vector<Bundle> bundles_;
};

}  // namespace upwell
