#include "log/state/catalog_rules.h"

#include <map>

#include "base/limits.h"
#include "base/status.h"

namespace upwell {
namespace {

constexpr std::int64_t kEntryOverheadBytes = 200;
constexpr std::int64_t kLevel1CatalogBytes = 16 * kMiB;
// Besides its charge: its entry, its layout, and its places in the maps.
constexpr std::int64_t kResidentBytesPerArray = kKiB;
// Half of what a node may take beyond its `memory`.
constexpr std::int64_t kHarmlessResidentBytes = 32 * kMiB;

std::int64_t BytesThatUsersSee(const CatalogHistory& history) {
  return history.charge_bytes() - history.ledger().total().former_bytes;
}

}  // namespace

std::string ParentOf(const std::string& name) {
  const std::size_t slash = name.rfind('/');
  return slash == std::string::npos ? "" : name.substr(0, slash);
}

std::int64_t ChargeFor(const ArrayEntry& array) {
  const ArraySpec& spec = array.spec;
  std::int64_t bytes = kEntryOverheadBytes + std::ssize(spec.name) + std::ssize(spec.fill_value) +
                       array.attributes.charge_bytes() +
                       16 * (std::ssize(array.dropped.runs()) + std::ssize(array.published.runs()));
  for (const RangeSet* marks :
       {&array.steps.passed_over, &array.steps.unwritten, &array.steps.rewritten})
    bytes += 16 * std::ssize(marks->runs());
  for (const auto& [axis, marks] : array.steps.reruns) {
    bytes += 16 * (std::ssize(marks.superseded.runs()) + std::ssize(marks.mixed.runs()) +
                   std::ssize(marks.tallies) + std::ssize(marks.blank.runs()) +
                   (marks.asked ? std::ssize(marks.asked->runs()) : 0));
  }
  bytes += 32 * std::ssize(array.steps.turns);
  for (const std::string& dim : spec.dims) bytes += 2 * std::ssize(dim);
  if (array.source) bytes += static_cast<std::int64_t>(array.source->ByteSizeLong());
  for (const SecondLayout& layout : array.layouts) {
    bytes += kEntryOverheadBytes + 16 * std::ssize(layout.covered.runs());
  }
  return bytes;
}

std::int64_t ChargeFor(const std::string& group, const Attributes& attributes) {
  return kEntryOverheadBytes + std::ssize(group) + ChargeFor(attributes);
}

std::int64_t ChargeFor(const std::string& name, const SnapshotEntry& snapshot) {
  return kEntryOverheadBytes + std::ssize(name) + std::ssize(snapshot.subject) +
         (snapshot.copy ? snapshot.copy->charge_bytes() : 0) +
         (snapshot.moment ? static_cast<std::int64_t>(snapshot.moment->ByteSizeLong()) : 0);
}

std::int64_t ChargeFor(const FormerEntry& former) {
  if (former.array) return ChargeFor(*former.array) + std::ssize(former.last_name);
  return ChargeFor(former.name, former.group ? *former.group : Attributes()) +
         std::ssize(former.last_name);
}

std::int64_t CountBelow(const Catalog& catalog, const std::string& group) {
  const auto count = [&group](const auto& entries) {
    return entries.CountBefore(group + char{'/' + 1}) - entries.CountBefore(group + '/');
  };
  return count(catalog.names) + count(catalog.groups);
}

std::int64_t LeastChargeBelow(const Catalog& catalog, const std::string& group) {
  return kEntryOverheadBytes * CountBelow(catalog, group);
}

Status CheckLastingSize(const Catalog& catalog, Level level, std::int64_t grace_bytes) {
  const std::int64_t limit_bytes =
      level >= Level::kRelease02 ? kMaxCatalogBytes : kLevel1CatalogBytes;
  if (catalog.charge_bytes() + catalog.snapshot_bytes(true) <= limit_bytes + grace_bytes) return {};
  return Error(Code::kLimitExceeded,
               "names and attributes would pass {} MiB in all; delete arrays or snapshots",
               limit_bytes / kMiB);
}

Status CheckSnapshotRoom(const Catalog& catalog, Level level, const std::string& owner,
                         bool lasting) {
  if (level < Level::kRelease02) {
    if (lasting || catalog.snapshot_bytes(false) <= kLevel1CatalogBytes) return {};
    return {Code::kLimitExceeded, "open snapshots would hold too many names and attributes"};
  }
  if (!lasting && catalog.UnnamedSnapshotsOf(owner) > kMaxUnnamedSnapshots) {
    return Error(Code::kLimitExceeded, "'{}' has {} snapshots open; close some, or share one",
                 owner, kMaxUnnamedSnapshots);
  }
  // The last quarter is kept for those who may write.
  const std::int64_t limit_bytes = lasting ? kMaxHistoryBytes : kMaxHistoryBytes / 4 * 3;
  const std::int64_t held_bytes = level >= Level::kRelease07 ? BytesThatUsersSee(catalog.history())
                                                             : catalog.history().charge_bytes();
  if (held_bytes <= limit_bytes) return {};
  return Error(Code::kLimitExceeded,
               "snapshots already hold {} MiB of old names and attributes; release some",
               limit_bytes / kMiB);
}

std::vector<std::string> CatalogWarnings(const Catalog& catalog, std::int64_t memory_bytes) {
  std::vector<std::string> warnings;
  const std::int64_t used_bytes = catalog.charge_bytes() + catalog.snapshot_bytes(true);
  if (used_bytes > kMaxCatalogBytes / 3 * 2) {
    warnings.push_back(fmt::format(
        "the catalog is filling: names and attributes take {} of {} MiB; delete old arrays",
        used_bytes / kMiB, kMaxCatalogBytes / kMiB));
  }
  const CatalogHistory& history = catalog.history();
  if (BytesThatUsersSee(history) > kMaxHistoryBytes / 2) {
    warnings.push_back(fmt::format(
        "snapshots hold {} of {} MiB of old names and attributes in the catalog; release some",
        BytesThatUsersSee(history) / kMiB, kMaxHistoryBytes / kMiB));
  }
  const std::int64_t arrays = std::ssize(catalog.arrays) + std::ssize(history.by_id());
  const std::int64_t resident_bytes =
      used_bytes + history.charge_bytes() + arrays * kResidentBytesPerArray;
  if (resident_bytes > std::max(memory_bytes / 2, kHarmlessResidentBytes)) {
    warnings.push_back(fmt::format(
        "the catalog may take {} MiB of its {} MiB of memory; raise `memory`, or delete old arrays",
        resident_bytes / kMiB, memory_bytes / kMiB));
  }
  return warnings;
}

std::vector<std::size_t> SharedDimsOf(const ArraySpec& spec) {
  std::vector<std::size_t> shared;
  if (spec.scalar || spec.name.find('/') == std::string::npos) return shared;
  for (std::size_t dim = 0; dim < spec.dims.size(); ++dim) {
    if (!spec.dims[dim].starts_with("dim_") || spec.dims[dim] != fmt::format("dim_{}", dim))
      shared.push_back(dim);
  }
  return shared;
}

// Only a refusal walks the group, to name two arrays that disagree.
Status CheckSharedDims(const Catalog& catalog, const ArraySpec& changed, const Rights& rights) {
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
      if (length != spec.shape[dim] && !(rights.MayRead(holder) && rights.MayRead(spec.name))) {
        return Error(Code::kInvalidArgument,
                     "'{}' would give a dimension another length than the other arrays of its "
                     "group do; they must agree, so name the dimension differently",
                     changed.name);
      }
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

Status NoSuchArray(ArrayId id) {
  return Error(Code::kNotFound, "the array (id {}) has been deleted", Raw(id));
}

}  // namespace upwell
