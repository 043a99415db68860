// What a backup and a recovery have to do, and to say, about attached arrays.
#pragma once

#include <string>
#include <vector>

#include "log/state.h"
#include "recovery/backup.h"

namespace upwell {

// "NAME, from PATH" for each, in the present or in a snapshot.
std::vector<std::string> ListAttached(const Catalog& catalog);
// Lines for the operator, after "It does not hold" or the like. Empty if there are none.
std::string DescribeAttached(std::string_view lead, std::span<const std::string> attached);

// Copies the manifests that the catalog needs. Adds their objects, and any damage, to `backup`.
Task<Status> CopyManifests(Runtime& runtime, Archive& source, Archive& destination,
                           const Catalog& catalog, const BackupOptions& options, Backup& backup);
// Deletes those of the arrays that were gone by this point.
Task<Status> PruneManifests(Archive& archive, const LogState& point);

Task<Status> NoteMissingManifests(Runtime& runtime, Archive& archive, const Catalog& catalog,
                                  std::vector<std::string>& damage);

}  // namespace upwell
