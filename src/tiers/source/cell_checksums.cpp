#include "tiers/source/cell_checksums.h"

#include "base/units.h"
#include "grid/copy.h"
#include "tiers/common/stored.h"
#include "tiers/source/zarr_keys.h"

namespace upwell {
namespace {

// Attaching reads at most this much of a whole array, or of what an append will write again.
constexpr double kMostWholeBytes = 64 * kMiB;
constexpr double kMostRewrittenBytes = kGiB;
constexpr double kMostRewrittenBytesIfLive = 16 * kGiB;
// One more read takes as long as this many more bytes.
constexpr double kBytesPerRead = 64 * kKiB;

// What it costs to read the part from index `first` along the axis.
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
  return reads * std::max(bytes, kBytesPerRead);
}

std::uint64_t NameOfBox(const Box& box, std::uint64_t name = 0) {
  for (const Range& range : box)
    name = Checksum(BytesOf(std::array{range.start, range.stop}), name);
  return name;
}

std::uint64_t NameOfBox(ArrayId array, const pb::SourcePart& part, const Box& box) {
  return NameOfBox(box, Checksum(BytesOf(part.start()), Raw(array)));
}

}  // namespace

std::uint64_t ChecksumOfCells(const Bytes& cells, std::string_view fill_value) {
  return cells.empty() || AllCellsAre(cells.span(), fill_value) ? 0 : Checksum(cells.span());
}

std::int64_t FirstStepToChecksum(std::span<const pb::SourcePart> parts, const Layout& layout,
                                 int axis) {
  double whole_bytes = 0;
  for (const pb::SourcePart& part : parts) whole_bytes += CostBytes(part, layout, axis, 0);
  if (whole_bytes <= kMostWholeBytes) return 0;
  const pb::SourcePart& last = parts.back();
  if (!last.has_zarr()) return INT64_MAX;
  const std::int64_t steps = last.shape(axis);
  const std::int64_t first = last.zarr().rewritten_whole()
                                 ? 0
                                 : last.start() + steps - steps % ZarrKeys::FileShape(last)[axis];
  const double most_bytes = last.zarr().live() ? kMostRewrittenBytesIfLive : kMostRewrittenBytes;
  return CostBytes(last, layout, axis, first) <= most_bytes ? first : INT64_MAX;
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

std::optional<std::uint64_t> FirstChecksums::Find(ArrayId array, const pb::SourcePart& part,
                                                  const Box& box) const {
  const std::uint64_t name = NameOfBox(array, part, box);
  if (slots_.empty() || slots_[name % slot_count_].name != name) return {};
  return slots_[name % slot_count_].checksum;
}

void FirstChecksums::Add(ArrayId array, const pb::SourcePart& part, const Box& box,
                         std::uint64_t checksum) {
  const std::uint64_t name = NameOfBox(array, part, box);
  slots_.resize(slot_count_);
  slots_[name % slot_count_] = {name, checksum};
}

}  // namespace upwell
