#include "log/state/catalog.h"

#include "base/sabotage.h"
#include "base/status.h"
#include "grid/spec.h"
#include "log/records/declarations.h"
#include "log/records/records.pb.h"
#include "log/state/catalog_rules.h"
#include "log/state/encoding.h"
#include "log/state/references.h"
#include "log/state/users.h"

namespace upwell {

namespace {

Box Inside(const Layout& layout, std::span<const std::int64_t> shape, const ChunkKey& chunk) {
  Box box = layout.BoxOf(chunk);
  for (int dim = 0; dim < box.rank(); ++dim) box[dim].stop = std::min(box[dim].stop, shape[dim]);
  return box;
}

template <typename Key>
void AddTo(PersistentMap<Key, std::int64_t>& counts, Key key, std::int64_t change) {
  const std::int64_t* before = counts.Get(key);
  const std::int64_t count = (before == nullptr ? 0 : *before) + change;
  count == 0 ? counts.Erase(key) : counts.Set(std::move(key), count);
}

bool HasOldRetention(const Attributes& group) {
  return (group.contains(kRetainedCyclesKey) && !group.contains(kCyclesKey)) ||
         (group.contains(kSharedWindowKey) && group.contains(kInferredMembersKey));
}

int DepthOf(const std::string& name) {
  return name.empty() ? 0 : 1 + static_cast<int>(std::ranges::count(name, '/'));
}

std::string_view NameIn(const std::string& key) { return key; }
std::string_view NameIn(const std::pair<std::string, Version>& key) { return key.first; }

// Visits the first entry of `top` and of each name below it, leaping over those that lie too deep.
template <typename Map, typename Visit>
bool Walk(const Map& entries, const std::string& top, std::optional<int> levels, Visit visit) {
  const auto seek = [&entries](const std::string& name) {
    if constexpr (std::is_same_v<typename Map::value_type::first_type, std::string>) {
      return entries.lower_bound(name);
    } else {
      return entries.lower_bound({name, Version{}});
    }
  };
  if (const auto own = seek(top); own != entries.end() && NameIn(own->first) == top && !visit(*own))
    return false;
  if (levels == 0) return true;
  const std::string prefix = top.empty() ? "" : top + "/";
  for (auto entry = seek(prefix);
       entry != entries.end() && NameIn(entry->first).starts_with(prefix);) {
    const std::string_view name = NameIn(entry->first);
    std::size_t slash = levels ? name.find('/', prefix.size()) : std::string::npos;
    for (int level = 1; level < levels && slash != std::string::npos; ++level) {
      slash = name.find('/', slash + 1);
    }
    if (slash != std::string::npos) {
      entry = seek(std::string(name.substr(0, slash)) + char{'/' + 1});
    } else if (visit(*entry)) {
      ++entry;
      if (entry != entries.end() && NameIn(entry->first) == name)
        entry = seek(std::string(name) + '\0');
    } else {
      return false;
    }
  }
  return true;
}

}  // namespace

Box Geometry::InsideOf(const ChunkKey& chunk) const { return Inside(*layout, shape, chunk); }

Version ArrayEntry::generation() const {
  return Version{relabellings ? relabellings->writes().rbegin()->generation() : 0};
}

Geometry ArrayEntry::geometry() const {
  Geometry geometry{.layout = layout, .source = source};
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

Status ArrayEntry::Admits(const Box& box, bool even_dropped) const {
  if (const Status status = CheckBox(box, spec.shape); !status.ok()) {
    return Error(status.code(), "array '{}': {}", spec.name, status.message());
  }
  if (AwaitsSource()) {
    return Error(Code::kInvalidArgument, "array '{}' is still being attached", spec.name);
  }
  if (!even_dropped && dropped.Touches(box[layout->order_dim])) {
    return Error(Code::kDropped, "array '{}': {} includes steps of '{}' that were dropped",
                 spec.name, ToString(box), spec.order);
  }
  return {};
}

bool IsVariableOfGroup(const ArrayEntry& array) {
  const std::size_t slash = array.spec.name.rfind('/');
  return slash != std::string::npos && !array.spec.scalar && array.original == ArrayId{} &&
         std::string_view(array.spec.name).substr(slash + 1) != array.spec.order;
}

bool SnapshotEntry::Sees(const std::string& name) const {
  return IsWithin(name, subject) && !(moment && LeavesOut(*moment, name));
}

std::shared_ptr<const ArrayEntry> Catalog::Find(ArrayId id) const {
  const auto* found = arrays.Get(id);
  return found == nullptr ? nullptr : *found;
}

std::shared_ptr<const ArrayEntry> Catalog::Find(ArrayId id, const SnapshotEntry& snapshot) const {
  if (snapshot.copy) return snapshot.copy->Find(id);
  const FormerEntry* former = history_.At(id, snapshot.version);
  auto array = former != nullptr ? former->array : Find(id);
  // It may have been made since, or renamed into the subject.
  const bool seen = array && snapshot.Sees(array->spec.name) &&
                    history_.At(array->spec.name, snapshot.version) == former;
  return seen ? array : nullptr;
}

std::shared_ptr<const ArrayEntry> Catalog::FindSeenAt(ArrayId id, Version version) const {
  auto array = Find(id, {.version = version});
  if (array && history_.NewestViewer(array->spec.name, Version{Raw(version) + 1}) == version)
    return array;
  if (copies_ == 0) return nullptr;
  for (const auto& [name, snapshot] : snapshots) {
    if (snapshot->version == version && Find(id, *snapshot)) return Find(id, *snapshot);
  }
  return nullptr;
}

std::shared_ptr<const ArrayEntry> Catalog::FindLatest(ArrayId id) const {
  if (auto array = Find(id)) return array;
  const FormerEntry* last = history_.Before(id, kLatest);
  return last != nullptr ? last->array : nullptr;
}

std::shared_ptr<const ArrayEntry> Catalog::FindReadable(const ChunkKey& chunk) const {
  const auto keeps = [&chunk](const auto& array) { return array && array->HasCellsIn(chunk); };
  if (auto array = Find(chunk.array); keeps(array)) return array;
  std::shared_ptr<const ArrayEntry> widest;
  const auto consider = [&](const std::shared_ptr<const ArrayEntry>& array) {
    if (keeps(array) &&
        (!widest || array->InsideOf(chunk).cell_count() > widest->InsideOf(chunk).cell_count()))
      widest = array;
  };
  // Between two reverts an array only grows and drops, so most of its entries need no look.
  for (const FormerEntry* former = history_.Before(chunk.array, kLatest); former != nullptr;) {
    consider(former->array);
    const Box inside = former->array->InsideOf(chunk);
    const Range& steps = inside[former->array->layout->order_dim];
    const bool is_widest = keeps(former->array) || inside.cell_count() == 0;
    former = history_.LastUnlike(*former, [&](const ArrayEntry& earlier) {
      return earlier.reverted_at == former->array->reverted_at &&
             (is_widest || earlier.dropped.Covers(steps.start, steps.stop));
    });
  }
  if (copies_ == 0) return widest;
  for (const auto& [name, snapshot] : snapshots) {
    if (snapshot->copy) consider(Find(chunk.array, *snapshot));
  }
  return widest;
}

Version Catalog::NextVersionWith(const ChunkKey& chunk, Version version) const {
  if (copies_ > 0) return version;
  const FormerEntry* former = history_.At(chunk.array, version);
  const auto array = former != nullptr ? former->array : Find(chunk.array);
  if (!array) return kLatest;
  if (!array->IsFreed(chunk)) {
    return std::min(history_.NextSnapshotOver(array->spec.name, version),
                    former != nullptr ? former->until : kLatest);
  }
  Version next = kLatest;  // Only a revert can have brought it back.
  for (auto later = FindLatest(chunk.array); later->reverted_at > array->reverted_at;) {
    next = later->reverted_at;
    const FormerEntry* before = history_.Before(chunk.array, Version{Raw(next) + 1});
    if (before == nullptr || before->array->reverted_at >= next) return version;
    later = before->array;
  }
  return next;
}

const std::string& Catalog::LatestName(std::uint64_t id, const std::string& seen) const {
  if (const auto* array = arrays.Get(ArrayId{id})) return (*array)->spec.name;
  if (const std::string* group = group_names_.Get(id)) return *group;
  const std::string* last = history_.LastNameOf(id);
  return last != nullptr ? *last : seen;  // NOLINT(bugprone-return-const-ref-from-parameter)
}

void Catalog::Preserve(const std::string& name, Version version) {
  PreserveFrom(*this, name, version);
}

void Catalog::PreserveFrom(const Catalog& before, const std::string& name, Version version) {
  // A snapshot that this very change takes sees the change.
  if (!history_.NewestViewer(name, version) || history_.by_name().contains({name, version})) return;
  const ArrayId* id = before.names.Get(name);
  const auto* group = before.groups.Get(name);
  history_.Add({name, version, id != nullptr ? before.Find(*id) : nullptr,
                group != nullptr ? *group : nullptr});
}

void Catalog::PreserveSince(const Catalog& before, Version version) {
  const auto of_array = [&](ArrayId /*id*/, const auto& array) {
    PreserveFrom(before, array->spec.name, version);
  };
  const auto of_group = [&](const std::string& name, const auto& /*attributes*/) {
    PreserveFrom(before, name, version);
  };
  before.arrays.ForEachNotIn(arrays, of_array);
  arrays.ForEachNotIn(before.arrays, of_array);
  before.groups.ForEachNotIn(groups, of_group);
  groups.ForEachNotIn(before.groups, of_group);
}

void Catalog::Put(std::shared_ptr<const ArrayEntry> entry) {
  const ArrayId id = entry->id();
  Remove(id);
  charge_bytes_ += ChargeFor(*entry);
  digest_ += DigestOf(*entry);
  CountDims(*entry, 1);
  names.Set(entry->spec.name, id);
  if (!entry->layouts.empty()) with_layouts_.Set(id, true);
  arrays.Set(id, std::move(entry));
}

void Catalog::PutLayout(const std::shared_ptr<const Layout>& layout) {
  const auto with_layout = [&layout](const ArrayEntry& old) {
    auto entry = std::make_shared<ArrayEntry>(old);
    entry->layout = layout;
    return entry;
  };
  Put(with_layout(*Find(layout->array)));
  if (!Sabotaged("epoch-only-in-present")) history_.Revise(layout->array, with_layout);
}

void Catalog::Remove(ArrayId id) {
  const auto entry = Find(id);
  if (!entry) return;
  charge_bytes_ -= ChargeFor(*entry);
  digest_ -= DigestOf(*entry);
  CountDims(*entry, -1);
  names.Erase(entry->spec.name);
  if (!entry->layouts.empty()) with_layouts_.Erase(id);
  arrays.Erase(id);
}

void Catalog::PutGroup(const std::string& name, std::shared_ptr<const Attributes> attributes) {
  if (const auto* old = groups.Get(name)) {
    charge_bytes_ -= ChargeFor(name, **old);
    digest_ -= DigestOf(name, **old);
    if (const std::uint64_t id = GroupIdIn(**old); id != 0) group_names_.Erase(id);
    if (HasOldRetention(**old)) with_old_retention_.Erase(name);
  }
  if (!attributes) return groups.Erase(name);
  charge_bytes_ += ChargeFor(name, *attributes);
  digest_ += DigestOf(name, *attributes);
  if (const std::uint64_t id = GroupIdIn(*attributes); id != 0) group_names_.Set(id, name);
  if (HasOldRetention(*attributes)) with_old_retention_.Set(name, true);
  groups.Set(name, std::move(attributes));
}

void Catalog::PutSnapshot(const std::string& name, std::shared_ptr<const SnapshotEntry> snapshot) {
  const auto charge = [&](const SnapshotEntry& entry, std::int64_t sign) {
    (entry.moment ? moment_bytes_ : snapshot_bytes_[entry.lasting ? 1 : 0]) +=
        sign * ChargeFor(name, entry);
    digest_ += sign * DigestOf(name, entry);
    if (!entry.lasting) AddTo(unnamed_snapshots_, entry.owner, sign);
    if (entry.copy) {
      copies_ += sign;
    } else if (sign > 0) {
      history_.AddSnapshot(entry.subject, entry.version, entry.moment);
      if (entry.moment) moments_.Set({entry.version, entry.subject}, snapshot);
    } else if (!entry.moment || !snapshot) {  // A moment that is revised keeps what it sees.
      history_.RemoveSnapshot(entry.subject, entry.version, entry.moment != nullptr);
      if (entry.moment) moments_.Erase({entry.version, entry.subject});
    }
  };
  if (const auto* old = snapshots.Get(name)) charge(**old, -1);
  if (!snapshot) return snapshots.Erase(name);
  charge(*snapshot, 1);
  snapshots.Set(name, std::move(snapshot));
}

bool Catalog::ForEachBelow(const std::string& name, const SnapshotEntry* snapshot,
                           std::optional<int> levels,
                           const std::function<bool(const NamedEntry&)>& visit) const {
  const Catalog& source = snapshot != nullptr && snapshot->copy ? *snapshot->copy : *this;
  const bool looks_back = snapshot != nullptr && !snapshot->copy;
  std::string top = name;
  if (looks_back && !IsWithin(name, snapshot->subject)) {
    if (!IsWithin(snapshot->subject, name)) return true;
    top = snapshot->subject;
    if (levels) *levels -= DepthOf(top) - DepthOf(name);
    if (levels.value_or(0) < 0) return true;
  }
  const auto former_of = [&](const std::string& edited) {
    return looks_back ? history_.At(edited, snapshot->version) : nullptr;
  };
  const auto visit_seen = [&](const NamedEntry& entry) {
    return (looks_back && !snapshot->Sees(entry.name)) || visit(entry);
  };
  const auto group = [&](const auto& entry) {
    return former_of(entry.first) != nullptr || visit_seen({entry.first, nullptr, entry.second});
  };
  const auto array = [&](const auto& entry) {
    return former_of(entry.first) != nullptr ||
           visit_seen({entry.first, source.arrays.at(entry.second), nullptr});
  };
  const auto former = [&](const auto& entry) {
    const FormerEntry* then = former_of(entry.second->name);
    return then == nullptr || (!then->array && !then->group) ||
           visit_seen({then->name, then->array, then->group});
  };
  return Walk(source.groups, top, levels, group) && Walk(source.names, top, levels, array) &&
         (!looks_back || Walk(history_.by_name(), top, levels, former));
}

std::size_t Catalog::CountVisibleArrays() const {
  std::size_t count = arrays.size();
  for (const auto& [id, unused] : with_layouts_) count -= arrays.at(id)->layouts.size();
  return count;
}

std::int64_t Catalog::UnnamedSnapshotsOf(const std::string& owner) const {
  const std::int64_t* count = unnamed_snapshots_.Get(owner);
  return count == nullptr ? 0 : *count;
}

void Catalog::CountDims(const ArrayEntry& array, std::int64_t change) {
  const ArraySpec& spec = array.spec;
  if ((array.withdrawn_from || !array.published.runs().empty()) && IsVariableOfGroup(array)) {
    const std::int64_t length = spec.shape[array.layout->order_dim];
    AddTo(running_, std::tuple(ParentOf(spec.name), spec.order, length), change);
  }
  for (const std::size_t dim : SharedDimsOf(spec)) {
    AddTo(dim_lengths_, std::tuple(ParentOf(spec.name), spec.dims[dim], spec.shape[dim]), change);
  }
}

std::optional<std::int64_t> Catalog::LengthIn(const std::string& group,
                                              const std::string& dim) const {
  const auto first = dim_lengths_.lower_bound({group, dim, 0});
  if (first == dim_lengths_.lower_bound({group, dim, INT64_MAX})) return std::nullopt;
  return std::get<2>(first->first);
}

bool Catalog::DisagreesWithGroup(const ArraySpec& spec) const {
  const std::string group = ParentOf(spec.name);
  return std::ranges::any_of(SharedDimsOf(spec), [&](std::size_t dim) {
    const auto first = dim_lengths_.lower_bound({group, spec.dims[dim], 0});
    return std::next(first) != dim_lengths_.lower_bound({group, spec.dims[dim], INT64_MAX});
  });
}

}  // namespace upwell
