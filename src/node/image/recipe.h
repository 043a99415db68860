// Chooses, at one instant, everything that a chunk's image at some version is made from.
#pragma once

#include <variant>
#include <vector>

#include "node/image/readers.h"
#include "node/write/dirty_chunks.h"
#include "tiers/source/manifests.h"

namespace upwell {

// Whether a build failed only because its shard or its chunk has moved on, which harms no data.
inline bool MovedOn(Code code) { return code == Code::kWrongNode || code == Code::kVersionGone; }

// Which state of a chunk to look at. This node must have applied the log that far.
struct Moment {
  Version at{};
  bool pinned = false;  // A snapshot holds this version, so the archive keeps its images.
};

// Its ingredients never change, so whatever the log says later, following it gives the image at
// its moment or fails for want of one.
class Recipe {
 public:
  struct Base {
    ArchivedImage where;
    // The image that is built on it is the chunk's newest until here at least.
    Version newest_until{};
    bool in_source = false;  // The root has no image, and the cells are in attached files.
  };

  // Fails with kWrongNode if this node has no seat in the shard, and with kVersionGone if the
  // archive may have forgotten the chunk: a root does not tell "never written" from "dropped" or
  // "no longer in a snapshot".
  static Result<Recipe> Choose(const LogView& log, const DirtyChunks& dirty,
                               std::shared_ptr<const Layout> layout, const ChunkKey& chunk,
                               Moment moment);

  const std::shared_ptr<const Layout>& layout() const { return layout_; }
  const ChunkKey& chunk() const { return chunk_; }
  Version at() const { return moment_.at; }
  // One of these two is null. A base that the pieces hide is an image of fill.
  const Image* base_image() const { return std::get_if<Image>(&base_); }
  const ShardRoot* base_root() const { return std::get_if<ShardRoot>(&base_); }
  // To lay over the base, oldest first.
  const std::vector<DirtyPiece>& pieces() const { return pieces_; }

  // What the log listed as lost in the chunk, oldest first. It explains the holes in that root.
  const std::vector<LostPiece>& lost() const { return lost_; }

  const Readers& readers() const { return readers_; }
  // False unless files are attached to the array.
  const AttachedArray& attached() const { return attached_; }

  // Picks from the chunk's images in `base_root`. Fails with kVersionGone if it has only a newer
  // state.
  Result<Base> PickBase(std::vector<ArchivedImage> images) const;

 private:
  Recipe(std::shared_ptr<const Layout> layout, const ChunkKey& chunk, Moment moment)
      : layout_(std::move(layout)), chunk_(chunk), moment_(moment) {}

  std::shared_ptr<const Layout> layout_;
  ChunkKey chunk_;
  Moment moment_;
  std::variant<Image, ShardRoot> base_;
  Version root_is_newest_until_{};  // Zero if the root may have forgotten the chunk's last state.
  std::vector<DirtyPiece> pieces_;
  std::vector<LostPiece> lost_;
  Readers readers_;
  AttachedArray attached_;
};

}  // namespace upwell
