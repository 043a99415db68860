#include "log/state/backlog.h"

#include <algorithm>
#include <map>

#include "base/status.h"
#include "log/records/backlog.pb.h"
#include "log/state/encoding.h"

namespace upwell {
namespace {

void EncodeGeometry(const Geometry& array, pb::Backlog::Geometry* out) {
  const Layout& layout = *array.layout;
  out->set_array(Raw(layout.array));
  out->set_order_dim(layout.order_dim);
  out->set_fill_value(layout.fill_value);
  out->set_codec(Raw(layout.codec));
  out->set_packs(layout.packs);
  out->set_shard_offset(layout.shard_offset);
  out->set_shard_count(layout.shard_count);
  out->set_slices(layout.slices);
  Encode(layout, out->mutable_epochs());
  if (array.source) *out->mutable_source() = *array.source;
  for (int dim = 0; dim < layout.rank; ++dim) {
    out->add_chunk_shape(layout.chunk_shape[dim]);
    out->add_shard_strides(layout.shard_strides[dim]);
    out->add_shape(array.shape[dim]);
  }
}

Coords CoordsOf(const Numbers& numbers) {
  Coords coords{};
  std::copy_n(numbers.begin(), std::min(numbers.size(), kMaxRank), coords.begin());
  return coords;
}

Result<Geometry> DecodeGeometry(const pb::Backlog::Geometry& array) {
  const Layout first{.array = ArrayId{array.array()},
                     .rank = array.shape_size(),
                     .order_dim = array.order_dim(),
                     .chunk_shape = CoordsOf(array.chunk_shape()),
                     .fill_value = array.fill_value(),
                     .codec = static_cast<Codec>(array.codec()),
                     .packs = array.packs(),
                     .shard_strides = CoordsOf(array.shard_strides()),
                     .shard_offset = array.shard_offset(),
                     .shard_count = array.shard_count(),
                     .slices = std::max<std::int64_t>(array.slices(), 1)};
  if (first.rank > kMaxRank) return Status(Code::kDataLoss, "");
  UPWELL_LET(layout, WithEpochs(first, array.epochs()));
  return Geometry{layout, CoordsOf(array.shape()),
                  array.has_source() ? std::make_shared<pb::Source>(array.source()) : nullptr};
}

Status Damaged() {
  return {Code::kDataLoss, "the log's snapshot in etcd is damaged; run `upwell recover`"};
}

}  // namespace

std::string EncodeBacklog(const Unarchived& unarchived) {
  pb::Backlog backlog;
  std::map<std::tuple<ArrayId, Coords, std::int64_t, Version>, int> places;
  unarchived.ForEach([&](const CommittedWrite& write) {
    pb::Backlog::Commit& commit = *backlog.add_commits();
    commit.set_version(Raw(write.version));
    for (const ShardId shard : write.shards) commit.add_shards(Raw(shard));
    for (const CommittedWrite::Part& part : write.parts) {
      const std::int64_t attached = part.array->source ? part.array->source->stop() : -1;
      const auto [place, is_new] = places.try_emplace(
          {part.array->id(), part.array->shape, attached, part.array->layout->last_epoch()},
          backlog.geometries_size());
      if (is_new) EncodeGeometry(*part.array, backlog.add_geometries());
      pb::Backlog::Part* out = commit.add_parts();
      out->set_geometry(place->second);
      Encode(part.box, out->mutable_box());
      SetId(part.id, out);
      out->set_number(part.number);
    }
  });
  return backlog.SerializeAsString();
}

Result<Unarchived> DecodeBacklog(const std::string& snapshot) {
  pb::Backlog backlog;
  if (!backlog.ParseFromString(snapshot)) return Damaged();
  std::vector<std::shared_ptr<const Geometry>> arrays;
  for (const pb::Backlog::Geometry& array : backlog.geometries()) {
    const Result<Geometry> geometry = DecodeGeometry(array);
    if (!geometry.ok()) return Damaged();
    arrays.push_back(std::make_shared<const Geometry>(*geometry));
  }
  Unarchived unarchived;
  for (const pb::Backlog::Commit& commit : backlog.commits()) {
    CommittedWrite write{.version = Version{commit.version()}};
    for (const std::uint32_t shard : commit.shards()) write.shards.push_back(ShardId{shard});
    for (const pb::Backlog::Part& part : commit.parts()) {
      const Result<Box> box = DecodeBox(part.box());
      if (!box.ok() || part.geometry() >= arrays.size()) return Damaged();
      write.parts.push_back({arrays[part.geometry()], *box, IdOf(part), part.number()});
    }
    unarchived.Add(write);
  }
  return unarchived;
}

}  // namespace upwell
