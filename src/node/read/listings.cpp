#include "node/read/listings.h"

#include "log/catalog_rules.h"
#include "log/catalog_writer.h"

namespace upwell {

std::optional<pb::Catalog> ListingJob::Run(std::int64_t max_bytes) const {
  pb::Catalog listing;
  std::optional<CatalogWriter> writer(&listing);
  const bool whole =
      catalog->ForEachBelow(name, snapshot.get(), levels, [&](const NamedEntry& entry) {
        if (entry.array && entry.array->original != ArrayId{}) return true;
        max_bytes -= entry.array ? ChargeFor(*entry.array) : ChargeFor(entry.name, *entry.group);
        if (entry.array) {
          // Rights go by the present name, if the array still has one.
          const auto now = snapshot ? catalog->Find(entry.array->id()) : nullptr;
          if (rights.MayRead(now ? now->spec.name : entry.name)) writer->Add(*entry.array);
        } else if (rights.MayRead(entry.name)) {
          writer->Add(entry.name, *entry.group);
        } else if (rights.MaySee(entry.name)) {
          writer->Add(entry.name, Attributes());
        }
        return max_bytes >= 0;
      });
  writer.reset();
  return whole ? std::optional(std::move(listing)) : std::nullopt;
}

}  // namespace upwell
