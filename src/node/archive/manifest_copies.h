// Keeps the manifests of attached arrays in a copy of the archive.
#pragma once

#include "log/state/state.h"
#include "tiers/archive/shard_copier.h"

namespace upwell {

// Copies the manifests that the catalog needs. Adds their objects, and any damage, to `copied`.
Task<Status> CopyManifests(Runtime& runtime, Archive& source, Archive& destination,
                           const Catalog& catalog, bool quick, Copied& copied);
// Deletes those of the arrays that were gone by every one of these points. After a cluster was put
// back to a copy, an older point may have higher ids.
Task<Status> PruneManifests(Archive& archive, std::span<const LogState> points);

Task<Status> NoteMissingManifests(Runtime& runtime, Archive& archive, const Catalog& catalog,
                                  std::vector<std::string>& damage);

}  // namespace upwell
