#include "node/read/listings.h"

#include "log/catalog_rules.h"
#include "log/catalog_writer.h"
#include "log/references.h"

namespace upwell {

std::optional<pb::Catalog> ListingJob::Run(std::int64_t max_bytes) const {
  pb::Catalog listing;
  std::optional<CatalogWriter> writer(&listing);
  Version reused_at = snapshot_reused_at;
  const bool whole =
      catalog->ForEachBelow(name, snapshot.get(), levels, [&](const NamedEntry& entry) {
        if (entry.array && entry.array->original != ArrayId{}) return true;
        max_bytes -= entry.array ? ChargeFor(*entry.array) : ChargeFor(entry.name, *entry.group);
        if (entry.array) {
          // Rights go by the present name, if the array still has one.
          const auto now = snapshot ? catalog->Find(entry.array->id()) : nullptr;
          if (rights.MayRead(now ? now->spec.name : entry.name)) {
            writer->Add(*entry.array);
            if (!snapshot) reused_at = std::max(reused_at, ReusedAt(*catalog, *entry.array));
          }
        } else if (rights.MayRead(entry.name)) {
          writer->Add(entry.name, *entry.group);
        } else if (rights.MaySee(entry.name)) {
          writer->Add(entry.name, {{kGroupIdKey, std::to_string(GroupIdIn(*entry.group))}});
        }
        return max_bytes >= 0;
      });
  writer.reset();
  if (listing.ByteSizeLong() > 0) listing.set_reused_at(Raw(reused_at));
  return whole ? std::optional(std::move(listing)) : std::nullopt;
}

}  // namespace upwell
