// What must hold of a catalog as a whole: its size, and its groups' dimensions.
#pragma once

#include "log/catalog.h"

namespace upwell {

// The group that holds an array or a group. Empty at the top level.
std::string ParentOf(const std::string& name);

// What each counts against `kMaxCatalogBytes`.
std::int64_t ChargeFor(const ArrayEntry& array);
std::int64_t ChargeFor(const std::string& group, const Attributes& attributes);
std::int64_t ChargeFor(const std::string& name, const SnapshotEntry& snapshot);

// Of arrays, groups and lasting snapshots, which may pass the limit by `grace_bytes`.
Status CheckLastingSize(const Catalog& catalog, std::int64_t grace_bytes);
// Of the other snapshots. Readers may take these, so they must not crowd out a writer.
Status CheckPassingSize(const Catalog& catalog);

// Arrays at the top level are unrelated. Those of a group share the dimensions that have names.
std::vector<std::size_t> SharedDimsOf(const ArraySpec& spec);
// Requires one of the catalog's arrays.
Status CheckSharedDims(const Catalog& catalog, const ArraySpec& changed);

}  // namespace upwell
