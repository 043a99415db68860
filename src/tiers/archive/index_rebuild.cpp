#include "tiers/archive/index_rebuild.h"

#include <algorithm>

#include "tiers/archive/index_editors.h"
#include "tiers/archive/pack_reader.h"
#include "tiers/archive/tree_rewrite.h"

namespace upwell {
namespace {

// Of a bucket's dropped steps, the latest this many may each be in the lost root or not.
constexpr std::size_t kMaxDroppedStepsTried = 10;

using Rows = std::vector<ImageRow>;  // In order of chunk and version.
using Places = std::map<ImageName, BlockPlace>;

ChunkKey LastKey() {
  ChunkKey key{ArrayId{UINT64_MAX}, UINT32_MAX};
  key.tile.fill(UINT32_MAX);
  return key;
}

Rows RowsOf(const Places& places) {
  Rows rows;
  rows.reserve(places.size());
  for (const auto& [name, place] : places) rows.push_back({name.chunk, name.version, place});
  return rows;
}

// Takes rows as they come, and leaves the sweeping to later updates: the views that a rebuild is
// given may be newer than its root.
struct PlainEditor {
  using Row = ImageRow;
  using Edit = ImageRow;

  static Rows Merge(std::span<const Row> /*none*/, std::span<const Edit> edits) {
    return {edits.begin(), edits.end()};
  }
  static bool ShouldSweep(const PageLink<Row>& /*link*/) { return false; }
  static Row::Summary Summarize(std::span<const Row> rows) {
    const auto [oldest, newest] = std::ranges::minmax(rows, {}, &Row::version);
    return {oldest.version, newest.version};
  }
  static Row::Summary Summarize(std::span<const PageLink<Row>> links) {
    Row::Summary summary{.oldest = kLatest};
    for (const PageLink<Row>& link : links) {
      summary.oldest = std::min(summary.oldest, link.summary.oldest);
      summary.newest = std::max(summary.newest, link.summary.newest);
    }
    return summary;
  }
};

class Rebuild {
 public:
  Rebuild(ArchiveIndex& index, ShardRoot root, std::vector<ReadableView> views)
      : pages_(index.pages()),
        page_rows_(index.page_rows()),
        root_(std::move(root)),
        views_(std::move(views)) {}

  Task<Result<std::string>> Run(Version through, const Rebase& rebase);

 private:
  Task<Status> Gather(PageLink<ImageRow> link);
  Doubt DoubtAbout(const RootPointer& old, Version through) const;
  Task<Result<bool>> AdoptReturnedPages(const Doubt& doubt);
  Task<Result<Places>> Candidates(const Doubt& doubt);
  void KeepNeeded(Places& places) const;
  bool Prove(const Doubt& doubt, std::uint32_t bucket, const Rows& candidates);
  void Adopt(const Rows& rows, bool snapshots_are_whole);
  bool IsSeen(const ChunkKey& chunk, Version before = kLatest) const;
  Task<Status> RebaseLaterImages(const Doubt& settled, const Rebase& rebase);
  Task<Result<RootPointer>> Store();

  PageStore& pages_;
  const std::size_t page_rows_;
  const ShardRoot root_;
  const std::vector<ReadableView> views_;
  Places rows_;
  std::optional<std::pair<ChunkKey, ChunkKey>> lost_;  // Spans all the pages that are lost.
  std::vector<ListedPack> packs_;
};

Task<Result<std::string>> Rebuild::Run(Version through, const Rebase& rebase) {
  const Result<RootPointer> old = DecodePointer(root_.pointer);
  UPWELL_CO_TRY(old);
  UPWELL_CO_TRY(co_await pages_.archive().Put(RebuildMarkName(root_.shard, root_.revision), {}));
  UPWELL_CO_TRY(co_await Gather({.last = LastKey(), .page = old->images}));
  auto packs = co_await ListPacks(pages_, root_.shard, {{}, root_.revision});
  UPWELL_CO_TRY(packs);
  packs_ = *std::move(packs);

  std::optional<Doubt> doubt = lost_ ? DoubtAbout(*old, through) : old->doubt;
  if (doubt && !lost_) {
    const Result<bool> returned = co_await AdoptReturnedPages(*doubt);
    UPWELL_CO_TRY(returned);
    if (*returned) {
      UPWELL_CO_TRY(co_await RebaseLaterImages(*doubt, rebase));
      doubt.reset();
    }
  }
  if (doubt) {
    const Result<Places> candidates = co_await Candidates(*doubt);
    UPWELL_CO_TRY(candidates);
    Doubt settled = *doubt;
    std::array<Rows, Census::kBuckets> buckets;
    for (const ImageRow& row : RowsOf(*candidates))
      buckets[Census::BucketOf(row.key)].push_back(row);
    for (std::uint32_t bucket = 0; bucket < Census::kBuckets; ++bucket) {
      const std::uint64_t bit = std::uint64_t{1} << bucket;
      if ((doubt->buckets & bit) != 0 && Prove(*doubt, bucket, buckets[bucket]))
        doubt->buckets &= ~bit;
      co_await Yield();
    }
    settled.buckets &= ~doubt->buckets;
    UPWELL_CO_TRY(co_await RebaseLaterImages(settled, rebase));
  }
  Result<RootPointer> next = co_await Store();
  UPWELL_CO_TRY(next);
  if (doubt && doubt->buckets != 0) next->doubt = doubt;
  co_return EncodePointer(*next);
}

// NOLINTNEXTLINE(misc-no-recursion): as deep as the tree is high.
Task<Status> Rebuild::Gather(PageLink<ImageRow> link) {
  const IndexTree<ImageRow> tree(pages_, root_.shard, link.page);
  const Result<Bytes> page = co_await tree.Load(link.page, Caching::kOnce);
  if (page.code() == Code::kDataLoss) {
    const auto [first, last] = lost_.value_or(std::pair(link.first, link.last));
    lost_ = {std::min(first, link.first), std::max(last, link.last)};
    co_return Status();
  }
  UPWELL_CO_TRY(page);
  if (link.page.height == 0) {
    for (const ImageRow& row : PageRecords<ImageRow>(*page))
      rows_[{row.key, row.version}] = row.place;
    co_return Status();
  }
  const auto links = PageRecords<PageLink<ImageRow>>(*page);
  co_return co_await ForEach(links.size(), link.page.height == 1 ? kPagesInFlight : 1,
                             [&](std::size_t i) { return Gather(links[i]); });
}

// The highest id from `first` to `last` that some view has. Zero if there is none.
ArrayId LastArrayIn(const std::vector<ReadableView>& views, ArrayId first, ArrayId last) {
  ArrayId found{};
  for (const ReadableView& view : views) {
    if (!view.list) continue;
    view.list(first, last, [&found](ArrayId array, auto&&...) { found = std::max(found, array); });
  }
  return found;
}

Doubt Rebuild::DoubtAbout(const RootPointer& old, Version through) const {
  Doubt doubt{.census = old.census.value_or(Census()),
              .first = lost_->first,
              .last = lost_->second,
              .through = through,
              .revision = root_.revision,
              .buckets = (std::uint64_t{1} << Census::kBuckets) - 1,
              .images = old.doubt ? PageRef() : old.images};
  // The census says nothing of a root that has none, or of what an earlier loss left in doubt.
  std::uint64_t unprovable = 0;
  if (!old.census) {
    unprovable = doubt.buckets;
    doubt.census.last_step = UINT32_MAX;
    doubt.census.last_array =
        std::max(doubt.census.last_array, LastArrayIn(views_, ArrayId{}, ArrayId{UINT64_MAX}));
  } else if (old.doubt) {
    unprovable = old.doubt->buckets;
    doubt.first = std::min(doubt.first, old.doubt->first);
    doubt.last = std::max(doubt.last, old.doubt->last);
    doubt.census.last_array = std::max(doubt.census.last_array, old.doubt->census.last_array);
    doubt.census.last_step = std::max(doubt.census.last_step, old.doubt->census.last_step);
  }
  Rows outside = RowsOf(rows_);
  std::erase_if(outside, [&](const ImageRow& row) {
    return doubt.first <= row.key && row.key <= doubt.last;
  });
  doubt.census.Remove(outside);
  for (std::uint32_t bucket = 0; bucket < Census::kBuckets; ++bucket) {
    if ((unprovable >> bucket & 1U) != 0) doubt.census.newest[bucket] = pages_.runtime().Random();
  }
  return doubt;
}

// The damaged root's own rows need no proof. The census could not give one for images of fill
// without a tombstone, which 0.1.0 stored, or for older images once the snapshots have changed.
Task<Result<bool>> Rebuild::AdoptReturnedPages(const Doubt& doubt) {
  if (doubt.images.count == 0) co_return false;
  // Where only a chunk's newest image was proved, a stand-in has the place of the older ones.
  const auto is_wanted = [&](const ChunkKey& chunk) {
    return doubt.Covers(chunk) || rows_.contains({chunk, kUnknownVersion});
  };
  Rows rows;
  const IndexTree<ImageRow> tree(pages_, root_.shard, doubt.images);
  const Status walked = co_await tree.Walk([](const PageLink<ImageRow>&) { return true; },
                                           [&](const ImageRow& row) {
                                             if (is_wanted(row.key)) rows.push_back(row);
                                           });
  if (walked.code() == Code::kDataLoss) co_return false;
  UPWELL_CO_TRY(walked);
  for (const ImageRow& row : rows) rows_.erase({row.key, kUnknownVersion});
  for (const auto& [chunk, version, place] : rows) {
    BlockPlace& known = rows_.try_emplace({chunk, version}, place).first->second;
    if (known == kNowhere) known = place;
  }
  co_return true;
}

// What the lost root would have had for the chunks in doubt, if no pack is missing.
Task<Result<Places>> Rebuild::Candidates(const Doubt& doubt) {
  const auto wanted = [&doubt](const ImageName& name) {
    return doubt.Covers(name.chunk) && name.version <= doubt.through;
  };
  Places places;
  for (const auto& [name, place] : rows_) {
    if (wanted(name)) places.emplace(name, place);
  }
  for (const ListedPack& pack : packs_) {
    for (const ImageName& name : pack.images) {
      if (wanted(name)) places.try_emplace(name, kNowhere);
    }
    co_await Yield();
  }
  KeepNeeded(places);
  const auto is_unplaced = [&places](const ImageName& name) {
    const auto found = places.find(name);
    return found != places.end() && found->second == kNowhere;
  };
  // Newest first, since an image that was mended keeps its version.
  for (const ListedPack& pack : packs_) {
    if (std::ranges::none_of(pack.images, is_unplaced)) continue;
    const Result<Places> located = co_await LocateImages(pages_, root_.shard, pack);
    UPWELL_CO_TRY(located);
    for (const auto& [name, place] : *located) {
      if (is_unplaced(name)) places[name] = place;
    }
  }
  co_return places;
}

// Each chunk's newest image, and the older ones that a snapshot needs.
void Rebuild::KeepNeeded(Places& places) const {
  const Retention retention(views_);
  const Rows rows = RowsOf(places);
  for (std::size_t i = 0; i + 1 < rows.size(); ++i) {
    if (rows[i + 1].key == rows[i].key && !retention.Needs(rows, i))
      places.erase({rows[i].key, rows[i].version});
  }
}

// Packs also have images of steps that were dropped. The lost root had those that were dropped
// after its own checkpoint, and only the census can tell which they are.
bool Rebuild::Prove(const Doubt& doubt, std::uint32_t bucket, const Rows& candidates) {
  Rows seen;
  std::map<ChunkKey, Rows> dropped;  // By step, or for an array that is gone, by array.
  for (const ImageRow& row : candidates) {
    const bool exists = LastArrayIn(views_, row.key.array, row.key.array) != ArrayId{};
    (IsSeen(row.key) ? seen : dropped[{row.key.array, exists ? row.key.step : 0}]).push_back(row);
  }
  const auto sum_of = [bucket](const Rows& rows) {
    Census census;
    census.Add(rows);
    return census.newest[bucket];
  };
  std::vector<std::pair<const Rows*, std::uint64_t>> tried;
  for (auto step = dropped.rbegin(); step != dropped.rend() && tried.size() < kMaxDroppedStepsTried;
       ++step) {
    tried.emplace_back(&step->second, sum_of(step->second));
  }
  const std::uint64_t lacking = doubt.census.newest[bucket] - sum_of(seen);
  for (std::uint32_t choice = 0; choice < 1U << tried.size(); ++choice) {
    std::uint64_t sum = 0;
    for (std::size_t i = 0; i < tried.size(); ++i) sum += (choice >> i & 1U) * tried[i].second;
    if (sum != lacking) continue;
    for (std::size_t i = 0; i < tried.size(); ++i) {
      if ((choice >> i & 1U) != 0) std::ranges::copy(*tried[i].first, std::back_inserter(seen));
    }
    Census census;
    census.Add(seen);
    Adopt(seen, census.kept[bucket] == doubt.census.kept[bucket]);
    return true;
  }
  return false;
}

// Unless the older rows are proved too, a snapshot from before a chunk's newest finds it lost.
void Rebuild::Adopt(const Rows& rows, bool snapshots_are_whole) {
  for (std::size_t i = 0; i < rows.size(); ++i) {
    const auto& [chunk, version, place] = rows[i];
    const bool newest = i + 1 == rows.size() || rows[i + 1].key != chunk;
    if (newest || snapshots_are_whole) rows_[{chunk, version}] = place;
    if (newest && !snapshots_are_whole && IsSeen(chunk, version))
      rows_[{chunk, kUnknownVersion}] = kNowhere;
  }
}

bool Rebuild::IsSeen(const ChunkKey& chunk, Version before) const {
  return std::ranges::any_of(views_, [&](const ReadableView& view) {
    return (before == kLatest || view.version < before) && view.Sees(chunk);
  });
}

Task<Status> Rebuild::RebaseLaterImages(const Doubt& settled, const Rebase& rebase) {
  ImageRow base;
  for (auto& [name, place] : rows_) {
    const ImageRow row{name.chunk, name.version, place};
    if (row.key != base.key) base = {row.key};
    if (row.version <= settled.through) base = {row.key, row.version, row.cells()};
    if (row.version <= settled.through || !settled.Covers(row.key) || row.cells() == BlockPlace())
      continue;
    const Result<Bytes> block = co_await rebase(row, base);
    UPWELL_CO_TRY(block);
    if (block->empty()) continue;
    ObjectWriter pack(pages_, root_.shard, root_.revision);
    place = pack.Append(*block);
    const PageRef listing = pack.AppendPage<ImageName>({&name, 1}, 0, /*twin=*/nullptr);
    pack.Append(Bytes::Copy(BytesOf(listing)));
    packs_.push_back({listing, {name}});
    UPWELL_CO_TRY(co_await pack.Flush());
  }
  co_return Status();
}

Task<Result<RootPointer>> Rebuild::Store() {
  const Rows rows = RowsOf(rows_);
  std::map<ObjectId, PackRow> used;
  for (const ImageRow& row : rows) {
    if (row.place.size_bytes == 0 || row.place == kNowhere) continue;
    PackRow& pack = used.try_emplace(row.place.object, PackRow{row.place.object}).first->second;
    pack.full_bytes = pack.live_bytes += row.place.size_bytes;
  }
  for (const ListedPack& listed : packs_) {
    const auto pack = used.find(listed.id());
    if (pack == used.end()) continue;
    pack->second.listing = listed.listing;
    pack->second.full_bytes = listed.listing.place.offset;
  }
  PackEdits edits;
  for (const auto& [id, pack] : used) edits.For(id).created = pack;

  PageObjects out(pages_, root_.shard, root_.revision);
  PlainEditor image_editor;
  TreeRewrite images({pages_, root_.shard, {}}, image_editor, out, page_rows_);
  UPWELL_CO_TRY(co_await images.Apply(rows, {}));
  PackEditor pack_editor;
  TreeRewrite packs({pages_, root_.shard, {}}, pack_editor, out, page_rows_);
  UPWELL_CO_TRY(co_await packs.Apply(edits.InOrder(), {}));
  RootPointer next{images.AppendTop(), packs.AppendTop()};
  next.census->Add(rows);
  UPWELL_CO_TRY(co_await out.Flush());
  co_return next;
}

template <typename Row>
Task<Status> ReadAll(PageStore& pages, ShardId shard, PageRef top) {
  const IndexTree<Row> tree(pages, shard, top);
  co_return co_await tree.Walk([](const PageLink<Row>&) { return true; }, [](const Row&) {});
}

}  // namespace

Task<Result<std::string>> RebuildIndex(ArchiveIndex& index, ShardRoot root, Version through,
                                       std::vector<ReadableView> views, Rebase rebase) {
  Rebuild rebuild(index, std::move(root), std::move(views));
  co_return co_await rebuild.Run(through, rebase);
}

Task<Result<std::string>> WithCensus(ArchiveIndex& index, ShardRoot root) {
  Result<RootPointer> pointer = DecodePointer(root.pointer);
  UPWELL_CO_TRY(pointer);
  const IndexTree<ImageRow> tree(index.pages(), root.shard, pointer->images);
  Census census;
  for (ChunkKey after;;) {
    const Result<Rows> rows = co_await tree.After(after);
    UPWELL_CO_TRY(rows);
    if (rows->empty()) break;
    census.Add(*rows);
    after = rows->back().key;
  }
  pointer->census = census;
  co_return EncodePointer(*pointer);
}

Task<Status> CheckIndex(ArchiveIndex& index, ShardRoot root) {
  const Result<RootPointer> pointer = DecodePointer(root.pointer);
  UPWELL_CO_TRY(pointer);
  UPWELL_CO_TRY(co_await ReadAll<PackRow>(index.pages(), root.shard, pointer->packs));
  co_return co_await ReadAll<ImageRow>(index.pages(), root.shard, pointer->images);
}

}  // namespace upwell
