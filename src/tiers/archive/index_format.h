// The stored form of a shard in the archive: its objects' names, and the pages of its two trees.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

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

// From `first` to `stop - 1`.
struct Revisions {
  Version first{};
  Version stop{};

  bool Covers(ObjectId object) const { return first <= object.revision && object.revision < stop; }
};

// A hold is an empty object. While it is there, the objects of its revisions are not collected.
std::string HoldName(ShardId shard, Revisions hold);
std::optional<Revisions> ParseHoldName(ShardId shard, const std::string& name);

// Where a block lies.
struct BlockPlace {
  ObjectId object;
  std::uint32_t offset = 0;
  std::uint32_t size_bytes = 0;
  auto operator<=>(const BlockPlace&) const = default;
};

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

  Key key;
  Version version{};
  BlockPlace place;  // All zero if every cell is fill.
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

// What the log holds for a shard.
struct RootPointer {
  PageRef images;
  PageRef packs;
};

std::string EncodePointer(const RootPointer& root);
Result<RootPointer> DecodePointer(std::string_view pointer);

}  // namespace upwell
