#include "node/read/listings.h"

#include "log/datasets/write_marks.h"
#include "log/state/catalog_rules.h"
#include "log/state/catalog_writer.h"
#include "log/state/encoding.h"
#include "log/state/references.h"

namespace upwell {
namespace {

// Each costs only what has been edited since.
constexpr std::size_t kMaxListedCatalogs = 64;
constexpr Duration kLongestPauseInListing = 1min;

// Whether `one` has an array or a group in that listing which `other` lacks, or has otherwise.
bool ListsMore(const Catalog& one, const Catalog& other, const std::string& top,
               std::optional<std::uint32_t> levels) {
  bool found = false;
  const auto look_at = [&](const std::string& name) {
    if (found || !IsWithin(name, top)) return;
    const auto depth = std::ranges::count(name.substr(top.size()), '/') + (top.empty() ? 1 : 0);
    found = !levels || depth <= *levels;
  };
  one.arrays.ForEachNotIn(other.arrays,
                          [&](ArrayId, const auto& entry) { look_at(entry->spec.name); });
  one.groups.ForEachNotIn(other.groups,
                          [&](const std::string& name, const auto&) { look_at(name); });
  return found;
}

}  // namespace

bool ListingsDiffer(const Catalog& one, const Catalog& other, const std::string& top,
                    std::optional<std::uint32_t> levels) {
  return ListsMore(one, other, top, levels) || ListsMore(other, one, top, levels);
}

std::optional<ListingPage> ListingJob::Run(std::int64_t max_bytes) const {
  ListingPage page;
  std::uint64_t count = 0;
  std::int64_t room_bytes = page_bytes;
  // Call for each entry that the caller may see. Gives whether it belongs on this page.
  const auto takes = [&](std::int64_t bytes) {
    if (room_bytes <= 0) page.next = count;
    if (page.next || count++ < entries_before) return false;
    room_bytes -= bytes;
    return true;
  };
  if (of_snapshots) {
    for (const auto& [called, entry] : catalog->snapshots) {
      if (entry->moment) continue;
      const SnapshotEntry shown{.version = entry->version,
                                .lasting = entry->lasting,
                                .owner = entry->owner,
                                .time_us = entry->time_us};
      const std::int64_t bytes = ChargeFor(called, shown);
      if (takes(bytes)) EncodeWithoutCopy(called, shown, page.entries.add_snapshots());
      max_bytes -= bytes;
      if (max_bytes < 0) return std::nullopt;
      if (page.next) break;
    }
    return page;
  }
  std::optional<CatalogWriter> writer(&page.entries);
  Version reused_at = snapshot_reused_at;
  catalog->ForEachBelow(name, snapshot.get(), levels, [&](const NamedEntry& entry) {
    if (entry.array && entry.array->original != ArrayId{}) return true;
    const std::int64_t bytes =
        entry.array ? ChargeFor(*entry.array) : ChargeFor(entry.name, *entry.group);
    max_bytes -= bytes;
    const std::uint64_t id = entry.array ? Raw(entry.array->id()) : GroupIdIn(*entry.group);
    const bool may_read =
        rights.MayRead(snapshot ? catalog->LatestName(id, entry.name) : entry.name);
    if (snapshot && !may_read && rights.MayRead(entry.name)) page.lacks_moved = true;
    if (entry.array) {
      if (may_read && takes(bytes)) {
        writer->Add(*entry.array);
        if (write_marks)
          page.write_marks.Add(MarksToSend(WriteMarksOf(*write_marks, *entry.array)));
        if (!snapshot) reused_at = std::max(reused_at, ReusedAt(*catalog, *entry.array));
      }
    } else if ((may_read || rights.MaySee(entry.name)) && takes(bytes)) {
      if (may_read) {
        writer->Add(entry.name, *entry.group);
      } else {
        writer->Add(entry.name, {{kGroupIdKey, std::to_string(id)}});
      }
    }
    return max_bytes >= 0 && !page.next;
  });
  writer.reset();
  if (page.entries.ByteSizeLong() > 0) page.entries.set_reused_at(Raw(reused_at));
  return max_bytes >= 0 ? std::optional(std::move(page)) : std::nullopt;
}

void ListedCatalogs::Keep(std::shared_ptr<const Catalog> catalog, MonotonicTime now) {
  std::erase_if(kept_, [&](const Kept& kept) { return kept.catalog == catalog; });
  kept_.push_back({std::move(catalog), now});
  if (kept_.size() > kMaxListedCatalogs) kept_.pop_front();
}

std::shared_ptr<const Catalog> ListedCatalogs::Find(std::uint64_t digest) const {
  for (const Kept& kept : kept_) {
    if (kept.catalog->digest() == digest) return kept.catalog;
  }
  return nullptr;
}

void ListedCatalogs::Expire(MonotonicTime now) {
  while (!kept_.empty() && now - kept_.front().used_at > kLongestPauseInListing) kept_.pop_front();
}

}  // namespace upwell
