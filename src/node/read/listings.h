// Encodes the arrays and groups below a name, as far as the caller may see them.
#pragma once

#include <memory>
#include <optional>

#include "log/state.h"
#include "wire/messages.pb.h"

namespace upwell {

// It owns all that it reads, so another thread may run it.
struct ListingJob {
  std::shared_ptr<const Catalog> catalog;
  std::shared_ptr<const SnapshotEntry> snapshot;  // Null: the present.
  Version snapshot_reused_at{};                   // When its name last meant another.
  std::string name;
  std::optional<int> levels;
  Users users;  // Keeps `rights` valid.
  Rights rights;

  // Gives nothing if its entries are charged more than `max_bytes`.
  std::optional<pb::Catalog> Run(std::int64_t max_bytes = INT64_MAX) const;
};

}  // namespace upwell
