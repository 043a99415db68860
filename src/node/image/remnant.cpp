#include "node/image/remnant.h"

#include "base/status.h"
#include "grid/copy.h"
#include "tiers/common/block.h"
#include "tiers/common/stored.h"

namespace upwell {
namespace {

constexpr std::uint64_t kFormat = 1;

// The cells follow it, and then their kinds.
struct Header {
  std::uint64_t format = kFormat;
  Remnant::Base base;
};

Bytes Repeat(Remnant::Cell kind, std::int64_t count) {
  const Bytes kinds = Bytes::Allocate(count);
  std::ranges::fill(Writable(kinds), std::byte{Raw(kind)});
  return kinds;
}

}  // namespace

Remnant::Remnant(std::shared_ptr<const Layout> layout, const ChunkKey& chunk, const Bytes& cells)
    : layout_(std::move(layout)),
      chunk_(chunk),
      kinds_(Repeat(Cell::kKnown, layout_->BoxOf(chunk).cell_count())),
      cells_(cells.empty() ? Bytes::Allocate(layout_->chunk_bytes()) : Bytes::Copy(cells.span())) {
  if (cells.empty()) FillCells(Writable(cells_), layout_->fill_value);
}

Result<Remnant> Remnant::Decode(std::shared_ptr<const Layout> layout, const ChunkKey& chunk,
                                Version version, const Bytes& block) {
  Remnant remnant(std::move(layout), chunk, {});
  const std::size_t cell_bytes = remnant.cells_.size();
  const std::size_t kind_bytes = remnant.kinds_.size();
  UPWELL_LET(bytes,
             DecodeBlock(block, static_cast<std::int64_t>(sizeof(Header) + cell_bytes + kind_bytes),
                         ImageSeal(chunk, version)));
  const auto header = RecordAt<Header>(bytes.span());
  if (header.format != kFormat || header.base.version >= version) {
    return Error(Code::kDataLoss, "a remnant has format {}; use a newer Upwell", header.format);
  }
  remnant.base_ = header.base;
  remnant.cells_ = bytes.Slice(sizeof(Header), cell_bytes);
  remnant.kinds_ = bytes.Slice(sizeof(Header) + cell_bytes, kind_bytes);
  return remnant;
}

Bytes Remnant::Encode(Version version) const {
  if (whole()) return EncodeImage(*layout_, chunk_, version, cells_);
  const std::array parts{Bytes::Copy(BytesOf(Header{.base = base_})), cells_, kinds_};
  return EncodeBlock(Bytes::Join(parts), Codec::kZstd, 1, ImageSeal(chunk_, version));
}

void Remnant::Write(const Box& box, const Bytes& cells) {
  CopyCells(box, box, cells.data(), layout_->BoxOf(chunk_), cells_.mutable_data(),
            layout_->cell_bytes());
  Mark(box, Cell::kKnown);
}

bool Remnant::Forget(const Box& box) {
  const bool lacked = Lacks(box);
  Mark(box, Cell::kKnown);
  return lacked;
}

void Remnant::LeaveIn(const Base& base, const Box& box) {
  base_ = base;
  Mark(box, Cell::kInBase);
}

bool Remnant::Take(Cell kind, const Remnant& other) {
  const auto size = static_cast<std::size_t>(layout_->cell_bytes());
  bool changed = false;
  for (std::size_t i = 0; i < kinds_.size(); ++i) {
    if (kinds_.data()[i] != std::byte{Raw(kind)}) continue;
    changed |= kinds_.data()[i] != other.kinds_.data()[i];
    kinds_.mutable_data()[i] = other.kinds_.data()[i];
    std::copy_n(other.cells_.data() + i * size, size, cells_.mutable_data() + i * size);
  }
  if (kind == Cell::kInBase) base_ = other.base_;
  return changed;
}

bool Remnant::Lacks(const Box& box) const {
  const Bytes kinds = Bytes::Allocate(box.cell_count());
  CopyCells(box, layout_->BoxOf(chunk_), kinds_.data(), box, kinds.mutable_data(), 1);
  return kinds.text().find_first_not_of(static_cast<char>(Cell::kKnown)) != std::string_view::npos;
}

std::string Remnant::MissingObject() const {
  if (!Has(Cell::kInBase) || base_.place == kNowhere || base_.version == Version{}) return "";
  return ObjectName(layout_->ShardOf(chunk_), base_.place.object);
}

bool Remnant::Has(Cell kind) const {
  return kinds_.text().find(static_cast<char>(kind)) != std::string_view::npos;
}

void Remnant::Mark(const Box& box, Cell kind) {
  CopyCells(box, box, Repeat(kind, box.cell_count()).data(), layout_->BoxOf(chunk_),
            kinds_.mutable_data(), 1);
}

}  // namespace upwell
