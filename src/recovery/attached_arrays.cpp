#include "recovery/attached_arrays.h"

#include "base/scope.h"
#include "recovery/shard_copier.h"
#include "tiers/common/loss.h"
#include "tiers/source/manifests.h"

namespace upwell {
namespace {

constexpr std::size_t kMaxNamedArrays = 20;
constexpr std::size_t kObjectsAtOnce = 8;

std::string Lacks(const std::string& name) {
  return fmt::format("The archive has no sound copy of {}, which lists attached files", name);
}

// The first copy of each.
Task<Result<std::vector<std::string>>> ObjectsNeeded(Runtime& runtime, Archive& archive,
                                                     const Catalog& catalog,
                                                     std::vector<std::string>& damage) {
  Manifests manifests(runtime, archive, {});
  std::set<std::string> objects;
  std::vector<std::shared_ptr<const ArrayEntry>> arrays;
  for (const auto& [id, array] : AttachedIn(catalog)) arrays.push_back(array);
  // A snapshot may still have the manifest that a refresh has replaced.
  for (const auto& [key, former] : catalog.history().by_id()) {
    if (former->array->source) arrays.push_back(former->array);
  }
  for (const auto& array : arrays) {
    UPWELL_CO_LET(pages, co_await manifests.ListPages({array->layout, array->source}, false));
    for (const Manifests::Found& page : pages) {
      objects.insert(page.object);
      if (page.is_lost)
        damage.push_back(fmt::format("'{}': {}", array->spec.name, Lacks(page.object)));
    }
  }
  co_return std::vector(objects.begin(), objects.end());
}

}  // namespace

std::vector<std::string> ListAttached(const Catalog& catalog) {
  std::vector<std::string> lines;
  for (const auto& [id, array] : AttachedIn(catalog)) {
    const std::string& last = array->source->last_path();
    lines.push_back(fmt::format("{}, from {:?}", array->spec.name, array->source->path()));
    if (!last.empty()) lines.back() += fmt::format(" to {:?}, and all files between", last);
  }
  std::ranges::sort(lines);
  return lines;
}

std::string DescribeAttached(std::string_view lead, std::span<const std::string> attached) {
  if (attached.empty()) return "";
  std::string text = fmt::format(
      "{} the source files of {} attached array(s), only what was written on top of them. Those "
      "files must stay as and where they are:\n",
      lead, attached.size());
  for (const std::string& line : attached.first(std::min(attached.size(), kMaxNamedArrays)))
    text += fmt::format("  {}\n", line);
  if (attached.size() > kMaxNamedArrays)
    text += fmt::format("  and {} more\n", attached.size() - kMaxNamedArrays);
  return text;
}

Task<Status> CopyManifests(Runtime& runtime, Archive& source, Archive& destination,
                           const Catalog& catalog, const BackupOptions& options, Backup& backup) {
  auto objects = co_await ObjectsNeeded(runtime, source, catalog, backup.damage);
  const auto attached = AttachedIn(catalog);
  if (!objects.ok() || attached.empty()) co_return objects.status();
  UPWELL_CO_LET(originals, co_await SizesIn(source, kManifestFolder));
  UPWELL_CO_LET(copies, co_await SizesIn(destination, kManifestFolder));
  for (const auto& [name, size_bytes] : originals) {
    if (!HoldsChecksums(name) || !attached.contains(*ArrayOfManifest(name))) continue;
    if (name < TwinOfManifest(name) || !originals.contains(TwinOfManifest(name)))
      objects->push_back(name);
    if (copies.contains(name) && copies.at(name) < size_bytes) copies.erase(name);
  }
  const auto copy = [&](const std::string& name) -> Task<Status> {
    ++backup.object_count;
    if (copies.contains(name) &&
        (options.quick || (co_await ReadManifestObject(destination, name)).ok())) {
      backup.size_bytes += copies.at(name);
      co_return Status();
    }
    auto object = co_await ReadManifestObject(source, name);
    if (!object.ok()) {
      auto twin = co_await ReadManifestObject(source, TwinOfManifest(name));
      if (!IsLoss(twin.code())) object = std::move(twin);
    }
    if (IsLoss(object.code())) {
      if (!HoldsChecksums(name)) backup.damage.push_back(Lacks(name));
      co_return Status();
    }
    UPWELL_CO_TRY(object);
    backup.size_bytes += std::ssize(*object);
    backup.copied_bytes += std::ssize(*object);
    const std::vector<Bytes> contents{*object};
    co_return co_await destination.Put(name, contents);
  };
  co_return co_await ForEach(objects->size(), kObjectsAtOnce, [&](std::size_t i) -> Task<Status> {
    UPWELL_CO_TRY(co_await copy((*objects)[i]));
    co_return co_await copy(TwinOfManifest((*objects)[i]));
  });
}

Task<Status> PruneManifests(Archive& archive, std::span<const LogState> points) {
  UPWELL_CO_LET(sizes, co_await SizesIn(archive, kManifestFolder));
  for (const auto& object : sizes) {
    const auto is_gone_by = [&](const LogState& point) {
      return IsManifestOfGoneArray(object.first, *point.catalog, point.next_array);
    };
    if (std::ranges::all_of(points, is_gone_by))
      UPWELL_CO_TRY(co_await archive.Remove(object.first));
  }
  co_return Status();
}

Task<Status> NoteMissingManifests(Runtime& runtime, Archive& archive, const Catalog& catalog,
                                  std::vector<std::string>& damage) {
  const auto objects = co_await ObjectsNeeded(runtime, archive, catalog, damage);
  if (!objects.ok() || objects->empty()) co_return objects.status();
  UPWELL_CO_LET(sizes, co_await SizesIn(archive, kManifestFolder));
  for (const std::string& name : *objects) {
    if (!sizes.contains(name) && !sizes.contains(TwinOfManifest(name)))
      damage.push_back(Lacks(name));
  }
  co_return Status();
}

}  // namespace upwell
