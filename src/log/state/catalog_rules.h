// What must hold of a catalog as a whole: its size, and its groups' dimensions.
#pragma once

#include "base/release.h"
#include "log/state/catalog.h"
#include "log/state/users.h"

namespace upwell {

// The group that holds an array or a group. Empty at the top level.
std::string ParentOf(const std::string& name);

// What each counts against `kMaxCatalogBytes`.
std::int64_t ChargeFor(const ArrayEntry& array);
std::int64_t ChargeFor(const std::string& group, const Attributes& attributes);
std::int64_t ChargeFor(const std::string& name, const SnapshotEntry& snapshot);
std::int64_t ChargeFor(const FormerEntry& former);
// Of arrays and groups, at any depth. Takes logarithmic time.
std::int64_t CountBelow(const Catalog& catalog, const std::string& group);
// All that lies below the group counts at least so much, under any name. Takes logarithmic time.
std::int64_t LeastChargeBelow(const Catalog& catalog, const std::string& group);

// Of arrays, groups and lasting snapshots, which may pass the limit by `grace_bytes`.
Status CheckLastingSize(const Catalog& catalog, Level level, std::int64_t grace_bytes);
// After `owner` has taken a snapshot. Readers may take those that are not lasting, so what
// snapshots hold never stops an edit, but only further snapshots.
Status CheckSnapshotRoom(const Catalog& catalog, Level level, const std::string& owner,
                         bool lasting);

// In plain words, each limit that the catalog nears on a node with that much memory.
std::vector<std::string> CatalogWarnings(const Catalog& catalog, std::int64_t memory_bytes);

// Arrays at the top level are unrelated. Those of a group share the dimensions that have names.
std::vector<std::size_t> SharedDimsOf(const ArraySpec& spec);
// Requires one of the catalog's arrays.
Status CheckSharedDims(const Catalog& catalog, const ArraySpec& changed,
                       const Rights& rights = Rights::ToRead());

Status NoSuchArray(ArrayId id);

}  // namespace upwell
