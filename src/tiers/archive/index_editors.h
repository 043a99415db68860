// What an update does to the rows of a shard's two trees. See tree_rewrite.h for the interface.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "tiers/archive/index_format.h"
#include "tiers/archive/retention.h"

namespace upwell {

struct PackEdit {
  ObjectId key;
  std::int64_t freed_bytes = 0;
  std::optional<PackRow> created;
  bool compacted = false;
};

class PackEdits {
 public:
  PackEdit& For(ObjectId pack) { return edits_.try_emplace(pack, PackEdit{pack}).first->second; }
  std::vector<PackEdit> InOrder() const;

 private:
  std::map<ObjectId, PackEdit> edits_;
};

// Adds images, and removes those that no view needs.
class ImageEditor {
 public:
  using Row = ImageRow;
  using Edit = ImageRow;  // In order of version too. Replaces the row of the same version.

  // Notes in `packs` the bytes that it frees, and keeps `census`, if any, up to date.
  ImageEditor(const Retention& retention, PackEdits& packs, std::optional<Census>& census)
      : retention_(retention), packs_(packs), census_(census) {}

  std::vector<Row> Merge(std::span<const Row> rows, std::span<const Edit> edits);
  bool ShouldSweep(const PageLink<Row>& link);
  Row::Summary Summarize(std::span<const Row> rows) const;
  Row::Summary Summarize(std::span<const PageLink<Row>> links) const;

  // Whether it left some sweeping to later updates.
  bool cut_short() const { return cut_short_; }

 private:
  bool IsSwept(const PageLink<Row>& link) const;
  void Free(const Row& row);

  const Retention& retention_;
  PackEdits& packs_;
  std::optional<Census>& census_;
  std::size_t leaves_swept_ = 0;
  bool cut_short_ = false;
};

// Keeps the count of each pack's live bytes, and forgets a pack that has none.
class PackEditor {
 public:
  using Row = PackRow;
  using Edit = PackEdit;

  std::vector<Row> Merge(std::span<const Row> rows, std::span<const Edit> edits);
  static bool ShouldSweep(const PageLink<Row>& /*link*/) { return false; }
  static Row::Summary Summarize(std::span<const Row> rows);
  static Row::Summary Summarize(std::span<const PageLink<Row>> links);

  bool left_sparse_pack() const { return left_sparse_pack_; }

 private:
  bool left_sparse_pack_ = false;
};

}  // namespace upwell
