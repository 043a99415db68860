#include "tiers/source/cell_checksums.h"

#include "grid/copy.h"
#include "grid/cuts.h"
#include "tiers/common/stored.h"
#include "tiers/source/zarr_keys.h"

namespace upwell {
namespace {

std::uint64_t NameOfBox(const Box& box, std::uint64_t name = 0) {
  for (const Range& range : box)
    name = Checksum(BytesOf(std::array{range.start, range.stop}), name);
  return name;
}

}  // namespace

std::uint64_t ChecksumOfCells(const Bytes& cells, std::string_view fill_value) {
  return cells.empty() || AllCellsAre(cells.span(), fill_value) ? 0 : Checksum(cells.span());
}

std::int64_t FirstRewrittenStep(const pb::SourcePart& part, int axis) {
  if (part.zarr().rewritten_whole()) return 0;
  const std::int64_t steps = part.shape(axis);
  return part.start() + steps - (part.has_zarr() ? steps % ZarrKeys::FileShape(part)[axis] : 0);
}

double CostBytes(const pb::SourcePart& part, const Layout& layout, int axis, std::int64_t first) {
  double reads = 1;
  auto bytes = static_cast<double>(layout.cell_bytes());
  for (int dim = 0; dim < layout.rank; ++dim) {
    const std::int64_t stored = part.has_plain() ? 1 : part.encoding().chunks(dim);
    const std::int64_t cut =
        std::min(part.has_plain() ? INT64_MAX : stored, layout.chunk_shape[dim]);
    const std::int64_t start = dim == axis ? std::max(first, part.first()) - part.start() : 0;
    reads *= static_cast<double>(Range{start, part.shape(dim), cut}.count());
    bytes *= static_cast<double>(std::max(std::min(stored, part.shape(dim)), cut));
  }
  return reads * std::max<double>(bytes, kBytesPerRead);
}

std::optional<std::uint64_t> RecordedChecksum(const pb::SourcePart& part, const Box& box) {
  const std::uint64_t name = NameOfBox(box);
  for (int i = 0; i < part.checksums_size(); i += 2) {
    if (part.checksums(i) == name) return part.checksums(i + 1);
  }
  return {};
}

void RecordChecksum(pb::SourcePart& part, const Box& box, std::uint64_t checksum) {
  part.add_checksums(NameOfBox(box));
  part.add_checksums(checksum);
}

// A recovery leaves the checksums of the parts that it has undone, and others take their place.
std::uint64_t NameOfCells(const pb::SourcePart& part, const Box& box) {
  return NameOfBox(box, Checksum(BytesOf(part.start())) ^ part.life());
}

ChunkNumbers::ChunkNumbers(const Layout& layout, int axis, Lengths shape)
    : layout_(layout), axis_(axis), grid_(GridOf(shape, layout.chunk_shape)) {
  for (int dim = 0; dim < layout.rank; ++dim) per_step_ *= dim == axis ? 1 : grid_[dim];
}

std::int64_t ChunkNumbers::Of(const ChunkKey& chunk) const {
  const Box box = layout_.BoxOf(chunk);
  const auto place = [&](int dim) { return box[dim].start / layout_.chunk_shape[dim]; };
  std::int64_t number = place(axis_);
  for (int dim = 0; dim < layout_.rank; ++dim)
    number = dim == axis_ ? number : number * grid_[dim] + place(dim);
  return number;
}

ChunkKey ChunkNumbers::At(std::int64_t number) const {
  Box box;
  for (int dim = 0; dim < layout_.rank; ++dim)
    box.push_back({0, grid_[dim] * layout_.chunk_shape[dim], layout_.chunk_shape[dim]});
  const std::int64_t step = number / per_step_ * layout_.chunk_shape[axis_];
  box[axis_] = {step, step + 1};
  return Cuts(layout_, box).ChunkAt(number % per_step_);
}

std::optional<std::uint64_t> FirstChecksums::Find(ArrayId array, std::uint64_t name) const {
  name += Raw(array);
  if (slots_.empty() || slots_[name % slot_count_].name != name) return {};
  return slots_[name % slot_count_].checksum;
}

void FirstChecksums::Add(ArrayId array, std::uint64_t name, std::uint64_t checksum) {
  name += Raw(array);
  slots_.resize(slot_count_);
  slots_[name % slot_count_] = {name, checksum};
}

}  // namespace upwell
