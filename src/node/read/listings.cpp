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

}  // namespace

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
    const bool is_moved_away = snapshot && rights.MayRead(entry.name) &&
                               !rights.MayRead(catalog->LatestName(id, entry.name));
    const bool may_read = rights.MayRead(entry.name) && !is_moved_away;
    page.lacks_moved |= is_moved_away;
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
