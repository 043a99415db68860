// Keeps the sums over each page of one shard's index, so that a page is read once to be counted.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "node/operator/page_counts.pb.h"
#include "node/operator/room_viewers.h"
#include "tiers/archive/archive_index.h"

namespace upwell {

// A page's sums go by the checksum of its records. So they hold for any root that has that page,
// and the copy in the archive can be old, missing or damaged, but never wrong. One call at a time.
// One that fails or is cancelled keeps what it has read.
class PageCounts {
 public:
  // With no more pages than this, a shard is quicker to read than its copy is worth.
  static constexpr std::int64_t kFewPages = 16;
  static bool IsLarge(const ShardRoot& root);

  using ByArray = std::vector<std::pair<ArrayId, RoomSplit>>;  // In order.

  PageCounts(PageStore& pages, ShardId shard, std::int64_t& counted_pages)
      : pages_(pages), shard_(shard), counted_pages_(counted_pages) {}

  Task<Result<ByArray>> Sum(ShardRoot root, RoomViewers& viewers);

  // What the next owner would have to read, as of the last `Sum`.
  std::int64_t unsaved_pages() const { return unsaved_pages_; }
  bool has_copy() const { return has_copy_; }
  // Stores the copy, or removes it from a shard that has become small.
  Task<Status> Save(bool is_large);

 private:
  struct Page {
    std::uint64_t seal = 0;
    std::vector<std::shared_ptr<Page>> below = {};
    std::vector<Lot> lots = {};
    bool is_saved = false;
    bool is_stale = false;  // It, or a page below it, must be read again.
  };
  using PagePtr = std::shared_ptr<Page>;

  std::string CopyName() const;
  Task<Status> LoadCopy();
  static PagePtr Decode(const pb::CountedPage& stored);
  static void Encode(const Page& page, pb::CountedPage& stored);
  static void MarkSaved(Page& page);
  void Remember(const PagePtr& page);
  Task<Status> Refresh(PageRef ref, RoomViewers& viewers, PagePtr& out);
  bool AddLeaf(Page& leaf, RoomViewers& viewers, ByArray& sums);
  Task<> Add(Page& page, RoomViewers& viewers, ByArray& sums);

  PageStore& pages_;
  const ShardId shard_;
  std::int64_t& counted_pages_;
  PagePtr top_;
  absl::flat_hash_map<std::uint64_t, PagePtr> known_;  // By seal, while `top_` is being replaced.
  bool has_sought_copy_ = false;
  bool has_copy_ = false;
  std::int64_t unsaved_pages_ = 0;
  std::size_t lots_this_turn_ = 0;
};

}  // namespace upwell
