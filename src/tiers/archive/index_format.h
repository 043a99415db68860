// The stored form of a shard in the archive: its objects' names, and the pages of its two trees.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "grid/layout.h"
#include "upwell/result.h"

namespace upwell {

struct ObjectId {
  Version revision{};  // Of the root that its update built on.
  std::uint64_t nonce = 0;
  auto operator<=>(const ObjectId&) const = default;
};

std::string ShardFolder(ShardId shard);
std::string ObjectName(ShardId shard, ObjectId object);
// Nothing unless `ObjectName` gives that name.
std::optional<ObjectId> ParseObjectName(ShardId shard, const std::string& name);
// The same, for whichever shard the name is of.
std::optional<std::pair<ShardId, ObjectId>> ParseObjectName(const std::string& name);

// From `first` to `stop - 1`.
struct Revisions {
  Version first{};
  Version stop{};

  bool Covers(ObjectId object) const { return first <= object.revision && object.revision < stop; }
};

// A hold is an empty object. While it is there, the objects of its revisions are not collected.
inline Revisions HoldOn(ObjectId object) {
  return {object.revision, Version{Raw(object.revision) + 1}};
}
std::string HoldName(ShardId shard, Revisions hold);
// It also takes the name of a second copy, which ends in ".copy".
std::optional<Revisions> ParseHoldName(ShardId shard, const std::string& name);

// An empty object that says that the root of this revision was rebuilt. A rebuild may take up packs
// that the root did not need, so neither it nor an older root can tell what is garbage.
std::string RebuildMarkName(ShardId shard, Version revision);
std::optional<Version> ParseRebuildMarkName(ShardId shard, const std::string& name);

// An object with the log's catalog of that version, by which the damaged root of `revision` had
// been swept. It stays as long as that root's `Doubt`.
std::string DoubtCatalogName(ShardId shard, Version revision, Version version);
// Gives the revision.
std::optional<Version> ParseDoubtCatalogName(ShardId shard, const std::string& name);

// A recovery point may have a root that the log never named: one of the log's, less the images of
// moments that have ended. Its pages are uploaded for this revision, which no other update has.
inline Version LightenedRevision(Version revision) { return Version{Raw(revision) + 1}; }

// Where a block lies.
struct BlockPlace {
  ObjectId object;
  std::uint32_t offset = 0;
  std::uint32_t size_bytes = 0;
  auto operator<=>(const BlockPlace&) const = default;
};

// Stands for an image that went with a lost page of the index. No object has this name.
inline constexpr BlockPlace kNowhere{.size_bytes = 1};
// The version of such an image if that is lost too. Every real one is later.
inline constexpr Version kUnknownVersion{1};

// A page is a block of records of one type: rows at height zero, and links above that.
struct PageRef {
  BlockPlace place;
  // A copy in another object, since one lost page would take many images, and their shard's
  // write-back, with it. Zero for a pack's listing.
  BlockPlace twin;
  std::uint64_t seal = 0;   // The checksum of its records, so no other page can pass for it.
  std::uint32_t count = 0;  // Zero: the tree is empty.
  std::uint32_t height = 0;
};

// Points at a subtree, and says enough about it that most updates need not look inside.
template <typename Row>
struct PageLink {
  typename Row::Key first{};
  typename Row::Key last{};
  PageRef page;
  typename Row::Summary summary;
};

// The tree of images, in order of chunk and version. A chunk's rows share a page.
struct ImageRow {
  using Key = ChunkKey;
  struct Summary {
    Version oldest{};
    Version newest{};
    std::uint64_t swept_for = 0;  // See `Retention::Fingerprint`. Zero: it may hold garbage.
  };

  // Where its cells are. All zero if every cell is fill.
  BlockPlace cells() const;

  Key key;
  Version version{};
  // An image of fill has no block, or a tombstone if the chunk has had cells. That keeps its name
  // in some pack, so that a rebuild of the index does not take the older cells for the newest.
  BlockPlace place;
};

struct ImageName {
  ChunkKey chunk;
  Version version{};
  auto operator<=>(const ImageName&) const = default;
};

// The tree of the packs that hold at least one of those images.
struct PackRow {
  using Key = ObjectId;
  struct Summary {
    std::uint64_t sparse_count = 0;
  };

  Key key;
  std::uint32_t live_bytes = 0;
  std::uint32_t full_bytes = 0;  // What was live when it was written, or last compacted.
  PageRef listing;  // A page of `ImageName`s in the pack, which also ends with this reference.

  // Moving what is left then copies at most one byte for two that it frees.
  bool sparse() const { return live_bytes <= full_bytes / 3; }
};

// Sums of checksums over the rows of images. Packs alone cannot show that none of them is missing,
// and an older image, or fill, would then pass for a chunk's newest. The log's copy of these sums
// proves a rebuilt index right, one bucket of steps at a time.
struct Census {
  static constexpr std::uint32_t kBuckets = 32;
  static std::uint32_t BucketOf(const ChunkKey& chunk);

  // The rows are in order, and hold all of each of their chunks'.
  void Add(std::span<const ImageRow> rows) { Count(rows, false); }
  void Remove(std::span<const ImageRow> rows) { Count(rows, true); }

  // Over each chunk's newest row. Neither sum has the rows before a chunk's first block.
  std::array<std::uint64_t, kBuckets> newest{};
  // Over all rows of the chunks that have several, as those in snapshots do.
  std::array<std::uint32_t, kBuckets> kept{};
  // No row has ever been beyond either.
  ArrayId last_array{};
  std::uint64_t last_step = 0;

 private:
  void Count(std::span<const ImageRow> rows, bool removed);
};

// What a rebuild could not recover of a damaged root, and the way back to it. The chunks that it
// covers read as lost until they are written again. It may cover none, and be kept for the rows
// whose place is `kNowhere`.
struct Doubt {
  // Whether the lost pages may have had the chunk.
  bool Spans(const ChunkKey& chunk) const;
  bool Covers(const ChunkKey& chunk) const;

  Census census;  // Of the rows from `first` to `last` in the damaged root.
  ChunkKey first;
  ChunkKey last;
  Version through{};          // That root held every commit up to here.
  Version revision{};         // Its own. No older object is collected while the doubt lasts.
  std::uint64_t buckets = 0;  // A bit for each that is in doubt.
  PageRef images;             // The damaged root's, since its pages may return.
};

// What the log holds for a shard.
struct RootPointer {
  bool Doubts(const ChunkKey& chunk) const;

  PageRef images;
  PageRef packs;
  std::optional<Census> census = Census();  // Format 1 has none.
  std::vector<Doubt> doubts = {};  // Oldest first. Each is of a root that had those before it.
};

std::string EncodePointer(const RootPointer& root);
Result<RootPointer> DecodePointer(std::string_view pointer);

}  // namespace upwell
