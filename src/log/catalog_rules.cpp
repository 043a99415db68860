#include "log/catalog_rules.h"

#include <map>

#include "base/limits.h"
#include "base/status.h"

namespace upwell {
namespace {

constexpr std::int64_t kEntryOverheadBytes = 200;

std::int64_t AttributeBytes(const Attributes& attributes) {
  std::int64_t bytes = 0;
  for (const auto& [key, value] : attributes) bytes += std::ssize(key) + std::ssize(value) + 8;
  return bytes;
}

}  // namespace

std::string ParentOf(const std::string& name) {
  const std::size_t slash = name.rfind('/');
  return slash == std::string::npos ? "" : name.substr(0, slash);
}

std::int64_t ChargeFor(const ArrayEntry& array) {
  const ArraySpec& spec = array.spec;
  std::int64_t bytes = kEntryOverheadBytes + std::ssize(spec.name) + std::ssize(spec.fill_value) +
                       AttributeBytes(spec.attributes) +
                       16 * (std::ssize(array.dropped.runs()) + std::ssize(array.published.runs()));
  for (const std::string& dim : spec.dims) bytes += 2 * std::ssize(dim);
  return bytes;
}

std::int64_t ChargeFor(const std::string& group, const Attributes& attributes) {
  return kEntryOverheadBytes + std::ssize(group) + AttributeBytes(attributes);
}

std::int64_t ChargeFor(const std::string& name, const SnapshotEntry& snapshot) {
  return kEntryOverheadBytes + std::ssize(name) + snapshot.catalog.charge_bytes();
}

Status CheckLastingSize(const Catalog& catalog, std::int64_t grace_bytes) {
  if (catalog.charge_bytes() + catalog.snapshot_bytes(true) <= kMaxCatalogBytes + grace_bytes)
    return {};
  return Error(Code::kLimitExceeded,
               "names and attributes would pass {} MiB in all; delete arrays or snapshots",
               kMaxCatalogBytes / kMiB);
}

Status CheckPassingSize(const Catalog& catalog) {
  if (catalog.snapshot_bytes(false) <= kMaxCatalogBytes) return {};
  return Error(Code::kLimitExceeded,
               "open snapshots would hold {} MiB of names and attributes; close some, or share one",
               kMaxCatalogBytes / kMiB);
}

std::vector<std::size_t> SharedDimsOf(const ArraySpec& spec) {
  std::vector<std::size_t> shared;
  if (spec.scalar || spec.name.find('/') == std::string::npos) return shared;
  for (std::size_t dim = 0; dim < spec.dims.size(); ++dim) {
    if (spec.dims[dim] != fmt::format("dim_{}", dim)) shared.push_back(dim);
  }
  return shared;
}

// Only a refusal walks the group, to name two arrays that disagree.
Status CheckSharedDims(const Catalog& catalog, const ArraySpec& changed) {
  if (!catalog.DisagreesWithGroup(changed)) return {};
  const std::string prefix = ParentOf(changed.name) + "/";
  std::map<std::string_view, std::pair<std::int64_t, std::string_view>> seen;
  for (auto named = catalog.names.lower_bound(prefix);
       named != catalog.names.end() && named->first.starts_with(prefix); ++named) {
    if (named->first.find('/', prefix.size()) != std::string::npos) continue;
    const ArraySpec& spec = catalog.arrays.at(named->second)->spec;
    for (const std::size_t dim : SharedDimsOf(spec)) {
      const auto [length, holder] =
          seen.try_emplace(spec.dims[dim], spec.shape[dim], spec.name).first->second;
      if (length != spec.shape[dim]) {
        return Error(Code::kInvalidArgument,
                     "dimension '{}' would be {} long in '{}' but {} in '{}'; a group's arrays "
                     "must agree, so change them together",
                     spec.dims[dim], length, holder, spec.shape[dim], spec.name);
      }
    }
  }
  return {};
}

}  // namespace upwell
