// Says whom archived images are kept for: the present, a user's snapshot, or history.
#pragma once

#include <absl/container/node_hash_map.h>

#include <map>
#include <optional>
#include <span>

#include "log/state/catalog.h"
#include "tiers/archive/index_format.h"

namespace upwell {

struct RoomSplit {
  void Add(const RoomSplit& other);
  std::int64_t history_bytes() const;

  std::int64_t bytes = 0;
  std::int64_t live_bytes = 0;
  std::map<std::string, std::int64_t> held_bytes = {};  // By the taker of a snapshot.
};

// One array's images in one leaf of an index.
struct Lot {
  ArrayId array{};
  std::uint32_t first_step = 0;
  std::uint32_t last_step = 0;
  Version oldest{};
  Version newest{};
  std::int64_t newest_bytes = 0;  // Of each chunk's last image.
  std::uint64_t split_for = 0;    // A digest of all that decided `split`, but for its `bytes`.
  RoomSplit split;
};

// As of one catalog. Moments come and go all the time, so history is simply what is left.
class RoomViewers {
 public:
  explicit RoomViewers(std::shared_ptr<const Catalog> catalog);

  // The rows are all of one array's in a leaf.
  Lot Count(std::span<const ImageRow> rows);
  // Nothing if its rows must be counted again. That takes a change of the snapshots or the dropped
  // steps which parts them from each other.
  std::optional<RoomSplit> SplitOf(const Lot& lot);

  const Catalog& catalog() const { return *catalog_; }

 private:
  struct Viewer {
    const SnapshotEntry* snapshot = nullptr;  // Null for the present.
    RangeSet freed_steps;
  };
  struct Viewers {
    Viewer present;
    std::optional<std::vector<Viewer>> snapshots = {};  // Oldest first. Few arrays need them.
  };

  Viewers& ViewersOf(ArrayId array);
  // The snapshots that may need an image of the lot which the present does not.
  std::vector<const Viewer*> HoldersOf(const Lot& lot);
  std::uint64_t DigestFor(const Lot& lot, std::span<const Viewer* const> holders);

  const std::shared_ptr<const Catalog> catalog_;
  std::vector<const SnapshotEntry*> snapshots_;  // That users took, oldest first.
  absl::node_hash_map<ArrayId, Viewers> arrays_;
};

}  // namespace upwell
