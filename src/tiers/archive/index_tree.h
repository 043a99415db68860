// Reads the B+trees that index a shard.
#pragma once

#include <algorithm>
#include <optional>
#include <span>
#include <vector>

#include "tiers/archive/page_store.h"

namespace upwell {

inline constexpr std::size_t kPagesInFlight = 16;

// How far a scrub of one tree has come. Keys stay meaningful when the tree is rewritten.
template <typename Key>
struct TreeScrub {
  Key after{};
  bool done = false;
  std::vector<Key> damaged;  // In order. A page on the way to each has a bad copy.
};

template <typename Row>
class IndexTree {
 public:
  using Key = typename Row::Key;

  IndexTree(PageStore& pages, ShardId shard, PageRef top)
      : pages_(pages), shard_(shard), top_(top) {}

  const PageRef& top() const { return top_; }

  static std::int64_t RecordBytes(const PageRef& ref) {
    return ref.height == 0 ? sizeof(Row) : sizeof(PageLink<Row>);
  }

  Task<Result<Bytes>> Load(PageRef ref, Caching caching) const {
    return pages_.Load(shard_, ref, RecordBytes(ref), caching);
  }

  // The rows with that key.
  Task<Result<std::vector<Row>>> Find(Key key) const {
    UPWELL_CO_LET(leaf, co_await Descend(Caching::kKeep, [&](Links links) {
                    const auto link =
                        std::ranges::lower_bound(links, key, {}, &PageLink<Row>::last);
                    return link == links.end() || key < link->first ? links.end() : link;
                  }));
    const auto rows = std::ranges::equal_range(PageRecords<Row>(leaf), key, {}, &Row::key);
    co_return std::vector<Row>(rows.begin(), rows.end());
  }

  // The rows after that key, as far as the end of their page. None at the tree's end.
  Task<Result<std::vector<Row>>> After(Key key) const {
    UPWELL_CO_LET(leaf, co_await Descend(Caching::kOnce, [&](Links links) {
                    return std::ranges::upper_bound(links, key, {}, &PageLink<Row>::last);
                  }));
    const std::span<const Row> rows = PageRecords<Row>(leaf);
    co_return std::vector<Row>(std::ranges::upper_bound(rows, key, {}, &Row::key), rows.end());
  }

  // The rows of the last page.
  Task<Result<std::vector<Row>>> Last() const {
    UPWELL_CO_LET(leaf, co_await Descend(Caching::kKeep, [](Links links) {
                    return links.empty() ? links.end() : links.end() - 1;
                  }));
    const std::span<const Row> rows = PageRecords<Row>(leaf);
    co_return std::vector<Row>(rows.begin(), rows.end());
  }

  // Calls `follow(link)` for the top's links, and goes below those for which it gives true. Calls
  // `visit(row)` for the rows that it reaches, in no set order.
  template <typename Follow, typename Visit>
  Task<Status> Walk(Follow follow, Visit visit) const {
    co_return co_await WalkFrom(top_, Caching::kKeep, follow, visit);
  }

  // Checks both copies of the next leaf, and of the pages above it that begin with it. Gives how
  // many bytes that took.
  Task<Result<std::int64_t>> ScrubNext(TreeScrub<Key>& scrub) const {
    std::vector<PageRef> unchecked;
    if (scrub.after == Key{} && top_.count > 0) unchecked.push_back(top_);
    std::optional<Key> last;
    const Result<Bytes> leaf = co_await Descend(Caching::kOnce, [&](Links links) {
      const auto link = std::ranges::upper_bound(links, scrub.after, {}, &PageLink<Row>::last);
      if (link == links.end()) return link;
      if (scrub.after < link->first || link->page.height == 0) unchecked.push_back(link->page);
      last = link->last;
      return link;
    });
    // A page that is lost twice cannot be renewed, but the scrub can go on after it.
    if (leaf.code() == Code::kDataLoss && last) scrub.after = *last;
    scrub.done = leaf.code() == Code::kDataLoss && !last;
    UPWELL_CO_TRY(leaf);
    std::int64_t bytes = 0;
    bool sound = true;
    for (const PageRef& ref : unchecked) {
      UPWELL_CO_LET(both, co_await pages_.BothCopiesAreSound(shard_, ref, RecordBytes(ref)));
      sound &= both;
      bytes += 2 * std::int64_t{ref.place.size_bytes};
    }
    scrub.done = !last;
    scrub.after = last.value_or(scrub.after);
    if (!sound) scrub.damaged.push_back(scrub.after);
    co_return bytes;
  }

 private:
  using Links = std::span<const PageLink<Row>>;

  // Gives the leaf that `choose` leads to, or an empty one if it chooses no link.
  template <typename Choose>
  Task<Result<Bytes>> Descend(Caching leaf_caching, Choose choose) const {
    PageRef ref = top_;
    while (ref.height > 0) {
      UPWELL_CO_LET(page, co_await Load(ref, Caching::kKeep));
      const Links links = PageRecords<PageLink<Row>>(page);
      const auto link = choose(links);
      if (link == links.end()) co_return Bytes();
      ref = link->page;
    }
    co_return co_await Load(ref, leaf_caching);
  }

  template <typename Follow, typename Visit>
  Task<Status> WalkFrom(PageRef ref, Caching caching, Follow& follow, Visit& visit) const {
    UPWELL_CO_LET(page, co_await Load(ref, caching));
    if (ref.height == 0) {
      for (const Row& row : PageRecords<Row>(page)) visit(row);
      co_return Status();
    }
    const Links links = PageRecords<PageLink<Row>>(page);
    co_return co_await ForEach(links.size(), kPagesInFlight, [&](std::size_t i) -> Task<Status> {
      if (!follow(links[i])) co_return Status();
      co_return co_await WalkFrom(links[i].page, Caching::kOnce, follow, visit);
    });
  }

  PageStore& pages_;
  ShardId shard_;
  PageRef top_;
};

}  // namespace upwell
