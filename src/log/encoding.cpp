#include "log/encoding.h"

#include "base/status.h"
#include "grid/spec.h"

namespace upwell {
namespace {

void EncodeRuns(const RangeSet& set, Numbers* out) {
  for (const auto& [start, stop] : set.runs()) {
    out->Add(start);
    out->Add(stop);
  }
}

RangeSet DecodeRuns(const Numbers& numbers) {
  RangeSet set;
  for (int i = 0; i + 1 < numbers.size(); i += 2) set.Add(numbers[i], numbers[i + 1]);
  return set;
}

void EncodeEntry(const ArrayEntry& entry, pb::ArrayEntry* out) {
  const Layout& layout = *entry.layout;
  out->set_id(Raw(entry.id()));
  Encode(entry.spec, out->mutable_spec());
  for (int dim = 0; dim < layout.rank; ++dim) out->add_shard_strides(layout.shard_strides[dim]);
  out->set_shard_offset(layout.shard_offset);
  out->set_shard_count(layout.shard_count);
  out->set_shape_version(Raw(entry.shape_version));
  EncodeRuns(entry.dropped, out->mutable_dropped());
  EncodeRuns(entry.published, out->mutable_published());
  out->set_watch_key(entry.watch_key);
  out->set_retained_steps(entry.retained_steps);
}

}  // namespace

void Encode(const Box& box, Numbers* out) {
  out->Reserve(3 * box.rank());
  for (const Range& range : box) {
    out->Add(range.start);
    out->Add(range.stop);
    out->Add(range.step);
  }
}

Result<Box> DecodeBox(const Numbers& numbers) {
  if (numbers.empty() || numbers.size() % 3 != 0 || numbers.size() > 3 * kMaxRank) {
    return Error(Code::kInvalidArgument, "a box needs 3 numbers for each of 1 to {} dimensions",
                 kMaxRank);
  }
  Box box;
  for (int i = 0; i < numbers.size(); i += 3) {
    box.push_back({numbers[i], numbers[i + 1], numbers[i + 2]});
  }
  return box;
}

void Encode(const Attributes& attributes, AttributeList* out) {
  for (const auto& [key, value] : attributes) {
    pb::Attribute* attribute = out->Add();
    attribute->set_key(key);
    attribute->set_value(value);
  }
}

Attributes Decode(const AttributeList& list) {
  Attributes attributes;
  for (const pb::Attribute& attribute : list) attributes[attribute.key()] = attribute.value();
  return attributes;
}

void Encode(const ArraySpec& spec, pb::Spec* out) {
  out->set_name(spec.name);
  out->mutable_shape()->Assign(spec.shape.begin(), spec.shape.end());
  out->set_dtype(spec.dtype);
  out->mutable_chunks()->Assign(spec.chunks.begin(), spec.chunks.end());
  out->mutable_dims()->Assign(spec.dims.begin(), spec.dims.end());
  out->set_order(spec.order);
  out->mutable_partition()->Assign(spec.partition.begin(), spec.partition.end());
  out->set_fill_value(spec.fill_value);
  out->set_codec(spec.codec);
  out->set_scalar(spec.scalar);
  Encode(spec.attributes, out->mutable_attributes());
}

ArraySpec Decode(const pb::Spec& spec) {
  return {.name = spec.name(),
          .shape = {spec.shape().begin(), spec.shape().end()},
          .dtype = spec.dtype(),
          .chunks = {spec.chunks().begin(), spec.chunks().end()},
          .dims = {spec.dims().begin(), spec.dims().end()},
          .order = spec.order(),
          .partition = {spec.partition().begin(), spec.partition().end()},
          .fill_value = spec.fill_value(),
          .codec = spec.codec(),
          .scalar = spec.scalar(),
          .attributes = Decode(spec.attributes())};
}

Result<ArrayEntry> Decode(const pb::ArrayEntry& entry) {
  ArraySpec spec = Decode(entry.spec());
  UPWELL_TRY(CheckSpec(spec));
  Layout layout = LayoutOf(spec, ArrayId{entry.id()});
  const auto is_shard = [&entry](std::int64_t n) { return n >= 0 && n < entry.shard_count(); };
  if (entry.shard_strides_size() != layout.rank || entry.shard_count() > INT32_MAX ||
      !is_shard(entry.shard_offset()) || !std::ranges::all_of(entry.shard_strides(), is_shard)) {
    return Error(Code::kInvalidArgument, "array '{}' has a malformed placement", spec.name);
  }
  std::ranges::copy(entry.shard_strides(), layout.shard_strides.begin());
  layout.shard_offset = entry.shard_offset();
  layout.shard_count = entry.shard_count();
  return ArrayEntry{.spec = std::move(spec),
                    .layout = std::make_shared<const Layout>(std::move(layout)),
                    .shape_version = Version{entry.shape_version()},
                    .dropped = DecodeRuns(entry.dropped()),
                    .published = DecodeRuns(entry.published()),
                    .retained_steps = entry.retained_steps(),
                    .watch_key = entry.watch_key()};
}

void Encode(const Catalog& catalog, pb::Catalog* out) {
  for (const auto& [id, entry] : catalog.arrays) EncodeEntry(*entry, out->add_arrays());
  for (const auto& [name, attributes] : catalog.groups) {
    pb::Group* group = out->add_groups();
    group->set_name(name);
    Encode(*attributes, group->mutable_attributes());
  }
  for (const auto& [name, snapshot] : catalog.snapshots) {
    pb::Snapshot* encoded = out->add_snapshots();
    encoded->set_name(name);
    encoded->set_version(Raw(snapshot->version));
    encoded->set_lasting(snapshot->lasting);
    encoded->set_owner(snapshot->owner);
    encoded->set_release_key(snapshot->release_key);
    Encode(snapshot->catalog, encoded->mutable_catalog());
  }
}

Result<Catalog> Decode(const pb::Catalog& catalog) {
  Catalog decoded;
  for (const pb::ArrayEntry& array : catalog.arrays()) {
    auto entry = Decode(array);
    UPWELL_TRY(entry);
    decoded.Put(std::make_shared<const ArrayEntry>(*std::move(entry)));
  }
  for (const pb::Group& group : catalog.groups()) {
    decoded.PutGroup(group.name(), std::make_shared<const Attributes>(Decode(group.attributes())));
  }
  for (const pb::Snapshot& snapshot : catalog.snapshots()) {
    auto held = Decode(snapshot.catalog());
    UPWELL_TRY(held);
    decoded.PutSnapshot(snapshot.name(),
                        std::make_shared<const SnapshotEntry>(SnapshotEntry{
                            Version{snapshot.version()}, snapshot.lasting(), *std::move(held),
                            snapshot.owner(), snapshot.release_key()}));
  }
  return decoded;
}

}  // namespace upwell
