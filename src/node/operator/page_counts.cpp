#include "node/operator/page_counts.h"

#include "tiers/common/block.h"
#include "tiers/common/compute.h"

namespace upwell {
namespace {

constexpr std::size_t kLotsPerTurn = 4096;  // About a millisecond.
constexpr std::int64_t kMostCopyBytes = 64 * kMiB;
constexpr std::uint64_t kCopySeal = 0x636f756e74733031;  // Another format needs another.

}  // namespace

bool PageCounts::IsLarge(const ShardRoot& root) {
  const Result<RootPointer> pointer = DecodePointer(root.pointer);
  return pointer.ok() && (pointer->images.height > 1 ||
                          (pointer->images.height == 1 && pointer->images.count > kFewPages));
}

std::string PageCounts::CopyName() const { return fmt::format("counts/{}", Raw(shard_)); }

Task<Result<PageCounts::ByArray>> PageCounts::Sum(ShardRoot root, RoomViewers& viewers) {
  UPWELL_CO_LET(pointer, DecodePointer(root.pointer));
  if (!top_ && !has_sought_copy_ && IsLarge(root)) UPWELL_CO_TRY(co_await LoadCopy());
  for (ByArray sums;; sums.clear()) {
    if (!top_ || top_->is_stale || top_->seal != pointer.images.seal) {
      if (top_) Remember(top_);
      PagePtr top;
      UPWELL_CO_TRY(co_await Refresh(pointer.images, viewers, top));
      top_ = std::move(top);
      known_ = {};
    }
    unsaved_pages_ = 0;
    co_await Add(*top_, viewers, sums);
    if (!top_->is_stale) co_return sums;
  }
}

void PageCounts::Remember(const PagePtr& page) {
  if (!page->is_stale) known_[page->seal] = page;
  for (const PagePtr& below : page->below) Remember(below);
}

Task<Status> PageCounts::Refresh(PageRef ref, RoomViewers& viewers, PagePtr& out) {
  if (const auto known = known_.find(ref.seal); known != known_.end() && !known->second->is_stale) {
    out = known->second;
    co_return Status();
  }
  const IndexTree<ImageRow> tree(pages_, shard_, ref);
  UPWELL_CO_LET(records, co_await tree.Load(ref, Caching::kOnce));
  auto page = std::make_shared<Page>(Page{ref.seal});
  if (ref.height == 0) {
    for (std::span rows = PageRecords<ImageRow>(records); !rows.empty();) {
      const auto end = std::ranges::upper_bound(rows, rows.front().key.array, {},
                                                [](const ImageRow& row) { return row.key.array; });
      page->lots.push_back(viewers.Count({rows.begin(), end}));
      rows = {end, rows.end()};
    }
    co_await Yield();
  } else {
    const std::span links = PageRecords<PageLink<ImageRow>>(records);
    page->below.resize(links.size());
    UPWELL_CO_TRY(co_await ForEach(
        links.size(), ref.height == 1 ? kPagesInFlight : 2,
        [&](std::size_t i) { return Refresh(links[i].page, viewers, page->below[i]); }));
  }
  ++counted_pages_;
  known_[ref.seal] = out = std::move(page);
  co_return Status();
}

bool PageCounts::AddLeaf(Page& leaf, RoomViewers& viewers, ByArray& sums) {
  for (const Lot& lot : leaf.lots) {
    const std::optional<RoomSplit> split = viewers.SplitOf(lot);
    leaf.is_stale |= !split;
    if (sums.empty() || sums.back().first != lot.array) sums.emplace_back(lot.array, RoomSplit());
    if (split) sums.back().second.Add(*split);
  }
  unsaved_pages_ += leaf.is_saved ? 0 : 1;
  lots_this_turn_ += leaf.lots.size();
  return lots_this_turn_ >= kLotsPerTurn;
}

Task<> PageCounts::Add(Page& page, RoomViewers& viewers, ByArray& sums) {
  AddLeaf(page, viewers, sums);
  for (const PagePtr& below : page.below) {
    if (!below->below.empty()) {
      co_await Add(*below, viewers, sums);
    } else if (AddLeaf(*below, viewers, sums)) {
      lots_this_turn_ = 0;
      co_await Yield();
    }
    page.is_stale |= below->is_stale;
  }
}

// Whatever keeps it from being read only costs the time to count afresh.
Task<Status> PageCounts::LoadCopy() {
  const Result<Bytes> block = co_await pages_.archive().Get(CopyName(), 0, kMostCopyBytes);
  has_sought_copy_ = block.code() != Code::kUnavailable;
  if (!block.ok()) co_return Status();
  has_copy_ = true;
  top_ = co_await Compute(pages_.runtime(), 8 * SizeOf(*block), [block = *block]() -> PagePtr {
    if (!VerifyBlock(block, kCopySeal).ok()) return nullptr;
    const Result<Bytes> plain = DecodeBlock(block, DecodedSizeOf(block), kCopySeal);
    pb::CountedPage stored;
    if (!plain.ok() || !stored.ParseFromArray(plain->data(), static_cast<int>(plain->size())))
      return nullptr;
    return Decode(stored);
  });
  co_return Status();
}

Task<Status> PageCounts::Save(bool is_large) {
  if (!is_large) {
    UPWELL_CO_TRY(co_await pages_.archive().Remove(CopyName()));
    has_copy_ = false;
    co_return Status();
  }
  // That reads only what never changes in a page.
  const Bytes block = co_await pages_.runtime().Offload([top = top_] {
    pb::CountedPage stored;
    Encode(*top, stored);
    return EncodeBlock(Bytes::Copy(stored.SerializeAsString()), Codec::kZstd, 1, kCopySeal);
  });
  if (SizeOf(block) < kMostCopyBytes) {
    UPWELL_CO_TRY(co_await pages_.Upload(CopyName(), {block}));
    has_copy_ = true;
  }
  MarkSaved(*top_);
  unsaved_pages_ = 0;
  co_return Status();
}

void PageCounts::MarkSaved(Page& page) {
  page.is_saved = true;
  for (const PagePtr& below : page.below) MarkSaved(*below);
}

void PageCounts::Encode(const Page& page, pb::CountedPage& stored) {
  stored.set_seal(page.seal);
  for (const PagePtr& below : page.below) Encode(*below, *stored.add_below());
  for (const Lot& lot : page.lots) {
    pb::CountedPage::Lot& out = *stored.add_lots();
    out.set_array(Raw(lot.array));
    out.set_first_step(lot.first_step);
    out.set_last_step(lot.last_step);
    out.set_oldest(Raw(lot.oldest));
    out.set_newest(Raw(lot.newest));
    out.set_bytes(lot.split.bytes);
    out.set_newest_bytes(lot.newest_bytes);
    out.set_split_for(lot.split_for);
    out.set_live_bytes(lot.split.live_bytes);
    for (const auto& [user, bytes] : lot.split.held_bytes) {
      out.add_holders(user);
      out.add_held_bytes(bytes);
    }
  }
}

PageCounts::PagePtr PageCounts::Decode(const pb::CountedPage& stored) {
  auto page = std::make_shared<Page>(Page{.seal = stored.seal(), .is_saved = true});
  for (const pb::CountedPage& below : stored.below()) page->below.push_back(Decode(below));
  for (const pb::CountedPage::Lot& in : stored.lots()) {
    Lot& lot = page->lots.emplace_back(Lot{ArrayId{in.array()},
                                           in.first_step(),
                                           in.last_step(),
                                           Version{in.oldest()},
                                           Version{in.newest()},
                                           in.newest_bytes(),
                                           in.split_for(),
                                           {in.bytes(), in.live_bytes()}});
    for (int i = 0; i < std::min(in.holders_size(), in.held_bytes_size()); ++i)
      lot.split.held_bytes[in.holders(i)] = in.held_bytes(i);
  }
  return page;
}

}  // namespace upwell
