#include "log/catalog.h"

#include "base/status.h"
#include "grid/spec.h"
#include "log/catalog_rules.h"

namespace upwell {

namespace {

Box Inside(const Layout& layout, std::span<const std::int64_t> shape, const ChunkKey& chunk) {
  Box box = layout.BoxOf(chunk);
  for (int dim = 0; dim < box.rank(); ++dim) box[dim].stop = std::min(box[dim].stop, shape[dim]);
  return box;
}

}  // namespace

Box Geometry::InsideOf(const ChunkKey& chunk) const { return Inside(*layout, shape, chunk); }

Geometry ArrayEntry::geometry() const {
  Geometry geometry{layout};
  std::ranges::copy(spec.shape, geometry.shape.begin());
  return geometry;
}

bool ArrayEntry::HasCellsIn(const ChunkKey& chunk) const {
  const Box box = InsideOf(chunk);
  const Range& steps = box[layout->order_dim];
  return box.cell_count() > 0 && !dropped.Covers(steps.start, steps.stop);
}

bool ArrayEntry::IsFreed(const ChunkKey& chunk) const {
  const Range steps = layout->BoxOf(chunk)[layout->order_dim];
  return dropped.Covers(steps.start, steps.stop);
}

RangeSet ArrayEntry::FreedChunkSteps() const {
  const std::int64_t length = layout->chunk_shape[layout->order_dim];
  RangeSet freed;
  for (const auto& [start, stop] : dropped.runs())
    freed.Add((start + length - 1) / length, stop / length);
  return freed;
}

Box ArrayEntry::InsideOf(const ChunkKey& chunk) const { return Inside(*layout, spec.shape, chunk); }

Status ArrayEntry::Admits(const Box& box) const {
  if (const Status status = CheckBox(box, spec.shape); !status.ok()) {
    return Error(status.code(), "array '{}': {}", spec.name, status.message());
  }
  if (dropped.Touches(box[layout->order_dim])) {
    return Error(Code::kDropped, "array '{}': {} includes steps of '{}' that were dropped",
                 spec.name, ToString(box), spec.order);
  }
  return {};
}

std::shared_ptr<const ArrayEntry> Catalog::Find(ArrayId id) const {
  const auto* found = arrays.Get(id);
  return found == nullptr ? nullptr : *found;
}

std::shared_ptr<const ArrayEntry> Catalog::FindReadable(const ChunkKey& chunk) const {
  const auto in = [&chunk](const Catalog& view) {
    auto array = view.Find(chunk.array);
    return array && array->HasCellsIn(chunk) ? array : nullptr;
  };
  if (auto array = in(*this)) return array;
  for (const auto& [name, snapshot] : snapshots) {
    if (auto array = in(snapshot->catalog)) return array;
  }
  return nullptr;
}

void Catalog::Put(std::shared_ptr<const ArrayEntry> entry) {
  const ArrayId id = entry->id();
  Remove(id);
  charge_bytes_ += ChargeFor(*entry);
  CountDims(entry->spec, 1);
  names.Set(entry->spec.name, id);
  arrays.Set(id, std::move(entry));
}

void Catalog::Remove(ArrayId id) {
  const auto entry = Find(id);
  if (!entry) return;
  charge_bytes_ -= ChargeFor(*entry);
  CountDims(entry->spec, -1);
  names.Erase(entry->spec.name);
  arrays.Erase(id);
}

void Catalog::PutGroup(const std::string& name, std::shared_ptr<const Attributes> attributes) {
  if (const auto* old = groups.Get(name)) charge_bytes_ -= ChargeFor(name, **old);
  if (!attributes) return groups.Erase(name);
  charge_bytes_ += ChargeFor(name, *attributes);
  groups.Set(name, std::move(attributes));
}

void Catalog::PutSnapshot(const std::string& name, std::shared_ptr<const SnapshotEntry> snapshot) {
  const auto charge = [&](const SnapshotEntry& entry, std::int64_t sign) {
    snapshot_bytes_[entry.lasting ? 1 : 0] += sign * ChargeFor(name, entry);
  };
  if (const auto* old = snapshots.Get(name)) charge(**old, -1);
  if (!snapshot) return snapshots.Erase(name);
  charge(*snapshot, 1);
  snapshots.Set(name, std::move(snapshot));
}

Catalog Catalog::Below(const std::string& name) const {
  Catalog part;
  if (name.empty()) {
    part = *this;
    part.snapshots = {};
    part.snapshot_bytes_ = {};
    return part;
  }
  const auto visit = [&name](const auto& by_name, const auto& take) {
    if (const auto exact = by_name.find(name); exact != by_name.end()) take(*exact);
    const std::string prefix = name + "/";
    for (auto it = by_name.lower_bound(prefix);
         it != by_name.end() && it->first.starts_with(prefix); ++it) {
      take(*it);
    }
  };
  visit(names, [&](const auto& named) { part.Put(arrays.at(named.second)); });
  visit(groups, [&](const auto& group) { part.PutGroup(group.first, group.second); });
  return part;
}

void Catalog::CountDims(const ArraySpec& spec, std::int64_t change) {
  for (const std::size_t dim : SharedDimsOf(spec)) {
    std::tuple key(ParentOf(spec.name), spec.dims[dim], spec.shape[dim]);
    const std::int64_t* before = dim_lengths_.Get(key);
    const std::int64_t count = (before == nullptr ? 0 : *before) + change;
    count == 0 ? dim_lengths_.Erase(key) : dim_lengths_.Set(std::move(key), count);
  }
}

bool Catalog::DisagreesWithGroup(const ArraySpec& spec) const {
  const std::string group = ParentOf(spec.name);
  return std::ranges::any_of(SharedDimsOf(spec), [&](std::size_t dim) {
    const auto first = dim_lengths_.lower_bound({group, spec.dims[dim], 0});
    return std::next(first) != dim_lengths_.lower_bound({group, spec.dims[dim], INT64_MAX});
  });
}

}  // namespace upwell
