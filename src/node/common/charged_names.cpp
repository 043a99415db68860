#include "node/common/charged_names.h"

#include "log/state/users.h"

namespace upwell {

std::string ChargedName(const Catalog& catalog, ArrayId id) {
  auto array = catalog.FindLatest(id);
  // A snapshot of level 1 keeps its arrays to itself.
  if (!array && catalog.has_copies()) {
    for (const auto& [name, snapshot] : catalog.snapshots) {
      if (!array && snapshot->copy) array = snapshot->copy->Find(id);
    }
  }
  if (!array) return {};
  if (array->original != ArrayId{}) return ChargedName(catalog, array->original);
  return TargetOf(catalog.LatestName(Raw(id), array->spec.name));
}

}  // namespace upwell
