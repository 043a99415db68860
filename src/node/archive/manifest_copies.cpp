#include "node/archive/manifest_copies.h"

#include "base/scope.h"
#include "tiers/common/loss.h"
#include "tiers/source/manifests.h"

namespace upwell {
namespace {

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

Task<Status> CopyManifests(Runtime& runtime, Archive& source, Archive& destination,
                           const Catalog& catalog, bool quick, Copied& copied) {
  auto objects = co_await ObjectsNeeded(runtime, source, catalog, copied.damage);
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
    ++copied.object_count;
    if (copies.contains(name) && (quick || (co_await ReadManifestObject(destination, name)).ok())) {
      copied.size_bytes += copies.at(name);
      co_return Status();
    }
    auto object = co_await ReadManifestObject(source, name);
    if (IsLoss(object.code())) object = co_await ReadManifestObject(source, TwinOfManifest(name));
    if (IsLoss(object.code())) {
      if (!HoldsChecksums(name)) copied.damage.push_back(Lacks(name));
      co_return Status();
    }
    UPWELL_CO_TRY(object);
    copied.size_bytes += std::ssize(*object);
    copied.copied_bytes += std::ssize(*object);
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
