#include "tiers/archive/archive_index.h"

#include <absl/container/btree_map.h>

#include "tiers/common/remove_each.h"

namespace upwell {
namespace {

constexpr std::size_t kPreloadedPagesPerLevel = 16;

Result<std::vector<ArchivedImage>> Describe(ShardId shard,
                                            const Result<std::vector<ImageRow>>& rows) {
  UPWELL_TRY(rows);
  std::vector<ArchivedImage> images;
  images.reserve(rows->size());
  for (const ImageRow& row : *rows) {
    const BlockPlace place = row.cells();
    images.push_back({.chunk = row.key,
                      .version = row.version,
                      .object = place.size_bytes == 0 ? "" : ObjectName(shard, place.object),
                      .offset = place.offset,
                      .size_bytes = place.size_bytes});
  }
  return images;
}

std::int64_t BytesListed(std::span<const ObjectEntry> entries) {
  std::int64_t bytes = 0;
  for (const ObjectEntry& entry : entries) bytes += entry.size_bytes;
  return bytes;
}

struct Need {
  std::int64_t size_bytes = 0;  // The least that the object has.
  bool is_pack = false;
  ObjectId twin = {};  // Of an object of pages. It has the same ones.
};
using Needs = absl::btree_map<ObjectId, Need>;

// The tree of packs stands for the images, so their leaves, nearly all of the index, stay unread.
Task<Result<Needs>> NeededObjects(PageStore& pages, ShardRoot root) {
  if (root.pointer.empty()) co_return Needs();
  UPWELL_CO_LET(tops, DecodePointer(root.pointer));
  Needs needed;
  auto need = [&](const PageRef& page) {
    for (const BlockPlace& place : {page.place, page.twin}) {
      if (place.size_bytes == 0) continue;
      Need& known = needed[place.object];
      known.size_bytes = std::max(known.size_bytes, std::int64_t{place.offset} + place.size_bytes);
      known.twin = (place == page.place ? page.twin : page.place).object;
    }
  };
  need(tops.images);
  need(tops.packs);
  const IndexTree<ImageRow> images(pages, root.shard, tops.images);
  UPWELL_CO_TRY(co_await images.Walk(
      [&](const PageLink<ImageRow>& link) {
        need(link.page);
        return link.page.height > 0;
      },
      [](const ImageRow&) {}));
  const IndexTree<PackRow> packs(pages, root.shard, tops.packs);
  UPWELL_CO_TRY(co_await packs.Walk(
      [&](const PageLink<PackRow>& link) {
        need(link.page);
        return true;
      },
      [&](const PackRow& pack) {
        needed[pack.key].is_pack = true;
        need(pack.listing);
      }));
  co_return needed;
}

Task<Result<Needs>> UnmetNeeds(PageStore& pages, ShardRoot root) {
  UPWELL_CO_LET(needed, co_await NeededObjects(pages, root));
  UPWELL_CO_LET(present, co_await pages.archive().List(ShardFolder(root.shard)));
  for (const ObjectEntry& entry : present) {
    const std::optional<ObjectId> object = ParseObjectName(root.shard, entry.name);
    const auto need = object ? needed.find(*object) : needed.end();
    if (need != needed.end() && entry.size_bytes >= need->second.size_bytes) needed.erase(need);
  }
  co_return std::move(needed);
}

}  // namespace

ArchiveIndex::ArchiveIndex(Runtime& runtime, Archive& archive, std::int64_t cache_bytes,
                           Counters& counters, std::size_t page_rows)
    : pages_(runtime, archive, cache_bytes, counters),
      page_rows_(page_rows),
      collected_bytes_(counters["archive_collected_bytes"]) {}

Task<Result<std::vector<ArchivedImage>>> ArchiveIndex::Find(ShardRoot root, ChunkKey chunk) {
  UPWELL_CO_LET(pointer, DecodePointer(root.pointer));
  const IndexTree<ImageRow> tree(pages_, root.shard, pointer.images);
  Result<std::vector<ImageRow>> rows = co_await tree.Find(chunk);
  if (rows.ok() && pointer.Doubts(chunk))
    rows->insert(rows->begin(), {chunk, kUnknownVersion, kNowhere});
  co_return Describe(root.shard, rows);
}

Task<Result<std::vector<ArchivedImage>>> ArchiveIndex::ImagesAfter(ShardRoot root, ChunkKey after) {
  UPWELL_CO_LET(pointer, DecodePointer(root.pointer));
  const IndexTree<ImageRow> tree(pages_, root.shard, pointer.images);
  co_return Describe(root.shard, co_await tree.After(after));
}

Task<Status> ArchiveIndex::FindNewer(ShardRoot root, Version since, NewerSearch search) {
  UPWELL_CO_LET(pointer, DecodePointer(root.pointer));
  for (const Doubt& doubt : pointer.doubts) {
    if (doubt.through > since && doubt.buckets != 0 && doubt.first <= doubt.last)
      search.on_doubt(doubt.first.array, doubt.last.array);
  }
  const IndexTree<ImageRow> tree(pages_, root.shard, pointer.images);
  co_return co_await tree.Walk(
      [&](const PageLink<ImageRow>& link) {
        return link.summary.newest > since && search.wants(link.first.array, link.last.array);
      },
      [&](const ImageRow& row) {
        if (row.version > since) search.on_chunk(row.key);
      });
}

Task<Result<std::int64_t>> ArchiveIndex::ScrubNext(ShardRoot root, IndexScrub& scrub) {
  const Result<RootPointer> tops = DecodePointer(root.pointer);
  scrub.packs.done |= !tops.ok();
  scrub.images.done |= !tops.ok();
  UPWELL_CO_TRY(tops);
  const IndexTree<ImageRow> images(pages_, root.shard, tops->images);
  const IndexTree<PackRow> packs(pages_, root.shard, tops->packs);
  if (scrub.images.done) co_return co_await packs.ScrubNext(scrub.packs);
  co_return co_await images.ScrubNext(scrub.images);
}

Task<Status> ArchiveIndex::Preload(ShardRoot root) {
  UPWELL_CO_LET(pointer, DecodePointer(root.pointer));
  const IndexTree<ImageRow> tree(pages_, root.shard, pointer.images);
  for (std::vector<PageLink<ImageRow>> level{{.page = tree.top()}}; !level.empty();) {
    std::vector<PageLink<ImageRow>> below;
    UPWELL_CO_TRY(
        co_await ForEach(level.size(), kPagesInFlight, [&](std::size_t i) -> Task<Status> {
          const PageRef ref = level[i].page;
          // Leaves stop early, so that the upper pages of the node's other shards fit too.
          if (ref.height == 0 && !pages_.half_empty()) co_return Status();
          const Result<Bytes> page = co_await tree.Load(ref, Caching::kKeep);
          if (page.ok() && ref.height > 0) {
            std::ranges::copy(PageRecords<PageLink<ImageRow>>(*page), std::back_inserter(below));
          }
          co_return page.status();
        }));
    std::ranges::sort(below, std::greater(), [](const PageLink<ImageRow>& link) {
      return std::pair(link.summary.newest, link.last);
    });
    below.resize(pages_.half_empty() ? std::min(below.size(), kPreloadedPagesPerLevel) : 0);
    level = std::move(below);
  }
  co_return Status();
}

Task<Status> ArchiveIndex::TidyCopies(ShardRoot root) {
  UPWELL_CO_LET(pointer, DecodePointer(root.pointer));
  std::set<ChunkKey> wanted;
  for (std::vector<PageRef> left{pointer.images}; !left.empty();) {
    const PageRef ref = left.back();
    left.pop_back();
    if (ref.count == 0) continue;
    wanted.insert(PageCopies::KeyOf(root.shard, ref));
    const std::int64_t record_bytes = IndexTree<ImageRow>::RecordBytes(ref);
    pages_.RestoreCopy(root.shard, ref, record_bytes);
    if (ref.height == 0) continue;
    UPWELL_CO_LET(page, co_await pages_.LoadNear(root.shard, ref, record_bytes));
    for (const auto& link : PageRecords<PageLink<ImageRow>>(page)) left.push_back(link.page);
    co_await Yield();
  }
  co_await pages_.copies()->DropAllBut(root.shard, root.revision, std::move(wanted));
  co_return Status();
}

Task<Result<std::vector<std::string>>> ArchiveIndex::MissingObjects(ShardRoot root) {
  UPWELL_CO_LET(unmet, co_await UnmetNeeds(pages_, root));
  std::vector<std::string> missing;
  for (const auto& [object, need] : unmet) missing.push_back(ObjectName(root.shard, object));
  co_return missing;
}

Task<Result<std::vector<std::string>>> ArchiveIndex::MissingWithoutTwins(ShardRoot root) {
  UPWELL_CO_LET(unmet, co_await UnmetNeeds(pages_, root));
  std::vector<std::string> missing;
  for (const auto& [object, need] : unmet) {
    if (need.is_pack || unmet.contains(need.twin))
      missing.push_back(ObjectName(root.shard, object));
  }
  co_return missing;
}

Task<Result<ArchiveIndex::Survey>> ArchiveIndex::FindGarbage(ShardRoot root, Version spare_before,
                                                             std::vector<ShardRoot> earlier,
                                                             Freeing freeing,
                                                             WantedObjects wanted) {
  std::vector<ShardRoot> roots = std::move(earlier);
  roots.push_back(root);
  const bool is_empty =
      wanted.empty() && std::ranges::all_of(roots, &std::string::empty, &ShardRoot::pointer);
  Needs needed;
  std::vector<Revisions> holds{{root.revision, kLatest}, {Version{}, spare_before}};
  std::set<Version> doubted;
  std::set<Version> lightened;
  for (const ShardRoot& kept : roots) {
    if (kept.revision < root.revision) lightened.insert(LightenedRevision(kept.revision));
    UPWELL_CO_LET(more, co_await NeededObjects(pages_, kept));
    needed.swap(more);
    needed.merge(more);
    holds.insert(holds.end(), kept.holds.begin(), kept.holds.end());
    const Result<RootPointer> pointer = DecodePointer(kept.pointer);
    for (const Doubt& doubt : pointer->doubts) {
      holds.push_back({{}, doubt.revision});
      doubted.insert(doubt.revision);
    }
  }
  for (const auto& [object, is_pack] : wanted) needed[object].is_pack |= is_pack;
  UPWELL_CO_LET(garbage, co_await pages_.archive().List(ShardFolder(root.shard)));
  const std::int64_t listed = std::ssize(garbage);
  const std::int64_t listed_bytes = BytesListed(garbage);
  // A remnant's hold is on one revision, and an empty shard has no remnant left.
  const auto is_spent = [&](Revisions hold) {
    return is_empty && hold.stop <= root.revision && hold.first >= spare_before &&
           Raw(hold.stop) == Raw(hold.first) + 1;
  };
  bool met_rebuild = false;
  for (const ObjectEntry& entry : garbage) {
    met_rebuild |= ParseRebuildMarkName(root.shard, entry.name) >= root.revision;
    const auto hold = ParseHoldName(root.shard, entry.name);
    if (hold && !is_spent(*hold)) holds.push_back(*hold);
  }
  const auto is_held = [&](Version revision) {
    return std::ranges::any_of(holds, [&](Revisions hold) { return hold.Covers({revision}); });
  };
  std::set<ObjectId> packs;
  for (const auto& [object, need] : needed) {
    if (need.is_pack) packs.insert(packs.end(), object);
  }
  SetPlan sets = PlanSets(root.shard, garbage, packs, is_held, parity_, freeing);
  // Should only its parity return, the other packs of its update are what it takes to rebuild it.
  for (const ObjectId& pack : sets.out_of_sight) {
    if (!wanted.contains(pack)) holds.push_back(HoldOn(pack));
  }
  if (met_rebuild) co_return Survey{{listed, met_rebuild, std::move(sets.work)}};
  std::set<ObjectId> of_points;
  std::erase_if(garbage, [&](const ObjectEntry& entry) {
    // A deposed owner may yet collect by an old root, so a mark stays while it can protect
    // anything.
    if (ParseRebuildMarkName(root.shard, entry.name)) return !is_empty;
    if (const auto revision = ParseDoubtCatalogName(root.shard, entry.name))
      return *revision >= root.revision || doubted.contains(*revision);
    if (const auto hold = ParseHoldName(root.shard, entry.name)) return !is_spent(*hold);
    if (ParseParityName(root.shard, entry.name)) return sets.parity.contains(entry.name);
    const std::optional<ObjectId> object = ParseObjectName(root.shard, entry.name);
    if (!object) return true;
    if (lightened.contains(object->revision)) {
      if (!needed.contains(*object) && !pages_of_points_[root.shard].contains(*object)) return true;
      of_points.insert(*object);
    }
    return needed.contains(*object) || sets.members.contains(object->nonce) ||
           is_held(object->revision);
  });
  co_return Survey{
      {listed - std::ssize(garbage), met_rebuild, std::move(sets.work), BytesListed(garbage),
       listed_bytes - BytesListed(garbage), sets.successor_bytes},
      std::move(garbage),
      std::move(of_points)};
}

Task<Result<ParityWork>> ArchiveIndex::PlanParity(ShardRoot root, std::vector<ShardRoot> earlier,
                                                  Freeing freeing) {
  UPWELL_CO_LET(survey, co_await FindGarbage(std::move(root), {}, std::move(earlier), freeing));
  co_return std::move(survey.collection.parity);
}

Task<Result<Collection>> ArchiveIndex::CollectGarbage(ShardRoot root, Version spare_before,
                                                      std::vector<ShardRoot> earlier,
                                                      Freeing freeing, WantedObjects wanted) {
  UPWELL_CO_LET(survey, co_await FindGarbage(root, spare_before, std::move(earlier), freeing,
                                             std::move(wanted)));
  pages_of_points_[root.shard] = survey.of_points;
  const std::vector<ObjectEntry>& garbage = survey.garbage;
  const auto remove = [&](std::size_t i) -> Task<Status> {
    UPWELL_CO_TRY(co_await pages_.archive().Remove(garbage[i].name));
    collected_bytes_ += garbage[i].size_bytes;
    co_return Status();
  };
  UPWELL_CO_TRY(co_await RemoveEach(garbage.size(), remove));
  co_return std::move(survey.collection);
}

}  // namespace upwell
