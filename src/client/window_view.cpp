#include "client/window_view.h"

#include <absl/container/inlined_vector.h>

#include "base/units.h"
#include "client/message_buffers.h"
#include "grid/copy.h"

namespace upwell {
namespace {

// Each span costs the kernel about as much as copying this many bytes, so shorter gaps are copied.
constexpr std::int64_t kGapBytes = 4 * kKiB;
// Past this much besides the cells, the node does better to cut them itself.
constexpr std::int64_t kWasteFactor = 3;
constexpr std::int64_t kFreeWasteBytes = 256 * kKiB;

// A box around a cut that lies in its image as a few long runs.
struct Cover {
  Cover(const Box& cut, const Box& whole, std::int64_t cell_bytes)
      : box(cut), outer_dims(cut.rank()), run_bytes(cell_bytes) {
    int outermost =
        0;  // There are no gaps to bridge beyond the first dimension with several indices.
    while (outermost + 1 < cut.rank() && cut[outermost].count() == 1) ++outermost;
    while (outer_dims > outermost + 1 &&
           (run_bytes * whole[outer_dims - 1].count() <= kGapBytes ||
            cut[outer_dims - 1].count() == whole[outer_dims - 1].count())) {
      --outer_dims;
      box[outer_dims] = whole[outer_dims];
      run_bytes *= box[outer_dims].count();
    }
    if (cut[outer_dims - 1].step <= 1 + kGapBytes / run_bytes) {
      Range& range = box[--outer_dims];
      range = {range.start, range.start + (range.count() - 1) * range.step + 1};
      run_bytes *= range.count();
    }
  }

  Box box;
  int outer_dims;  // Each of their indices has a run of its own.
  std::int64_t run_bytes;
};

using Spans = absl::InlinedVector<ForeignMemory::Span, 32>;

// `pitch_bytes` is the size of the part of the image that lies within `dim` and those after it.
void AddRuns(const Cover& cover, const Box& whole, int dim, std::uint64_t address,
             std::int64_t pitch_bytes, Spans& spans) {
  if (dim == whole.rank()) {
    spans.emplace_back(address, cover.run_bytes);
    return;
  }
  const Range& range = cover.box[dim];
  pitch_bytes /= whole[dim].count();
  for (std::int64_t i = 0; i < (dim < cover.outer_dims ? range.count() : 1); ++i) {
    const std::int64_t index = range.start + i * range.step - whole[dim].start;
    AddRuns(cover, whole, dim + 1, address + index * pitch_bytes, pitch_bytes, spans);
  }
}

// The cells of a share, as they lie in the node's images.
class CoveredCells {
 public:
  CoveredCells(const Holding& holding, const Share& share)
      : holding_(holding), room_bytes_((1 + kWasteFactor) * share.parcel.bytes + kFreeWasteBytes) {}

  // Gives false if it would take too many bytes or spans.
  bool Add(const PieceRef& piece, const Cut& cut, std::uint64_t image_address) {
    const Layout& layout = holding_.layout;
    const Box whole = layout.BoxOf(cut.chunk);
    const Cover cover(cut.box, whole, layout.cell_bytes());
    const bool fill = image_address == 0;
    const Box& box = fill ? cut.box : cover.box;
    const std::int64_t bytes = box.cell_count() * layout.cell_bytes();
    parts_.push_back({piece.box, cut.box, box, fill, fill ? fill_bytes_ : copied_bytes_});
    (fill ? fill_bytes_ : copied_bytes_) += bytes;
    if (fill) return true;
    if (copied_bytes_ > room_bytes_ ||
        spans_.size() + bytes / cover.run_bytes > ForeignMemory::kMaxSpans) {
      return false;
    }
    AddRuns(cover, whole, 0, image_address, layout.chunk_bytes(), spans_);
    return true;
  }

  bool Copy(const ForeignMemory& memory) {
    buffer_ = AllocateMessageBuffer(copied_bytes_ + fill_bytes_);
    FillCells({buffer_.mutable_data() + copied_bytes_, static_cast<std::size_t>(fill_bytes_)},
              holding_.layout.fill_value);
    return memory.Copy(spans_, buffer_.mutable_data());
  }

  void Place() const {
    for (const Part& part : parts_) {
      const std::byte* cells = buffer_.data() + (part.fill ? copied_bytes_ : 0) + part.offset;
      CopyCells(part.cut, part.cover, cells, holding_.boxes[part.box], holding_.outs[part.box],
                holding_.layout.cell_bytes());
    }
  }

 private:
  struct Part {
    std::uint32_t box = 0;
    Box cut;
    Box cover;
    bool fill = false;
    std::int64_t offset = 0;  // Among the copied bytes, or the fill that follows them.
  };

  const Holding& holding_;
  const std::int64_t room_bytes_;
  absl::InlinedVector<Part, 4> parts_;
  Spans spans_;
  std::int64_t copied_bytes_ = 0;
  std::int64_t fill_bytes_ = 0;
  Bytes buffer_;
};

}  // namespace

WindowView::WindowView(std::unique_ptr<ForeignMemory> memory)
    : memory_(std::move(memory)), window_(memory_->pages.board), notes_(memory_->pages.inbox) {}

bool WindowView::Read(const Holding& holding, Share& share, Version shape_version) const {
  const Layout& layout = holding.layout;
  const auto shown = window_.FindArray(layout.array);
  if (!shown) return false;
  const ShownArray array = shown->AsArray();
  if (shape_version != Version{} && shape_version != array.shape_version) return false;

  absl::InlinedVector<WindowReader::Sighting, 4> images;
  CoveredCells cells(holding, share);
  Version lo{};
  for (const PieceRef& piece : share.parcel.pieces) {
    const Box& box = holding.boxes[piece.box];
    const Cut cut = Cuts(layout, box)[piece.ordinal];
    const auto image = window_.FindImage(cut.chunk);
    if (!image || box[layout.order_dim].start < array.dropped_below ||
        !cells.Add(piece, cut, image->value)) {
      return false;
    }
    images.push_back(*image);
    lo = std::max(lo, image->version);
  }

  const bool unchanged = share.history.held && share.history.lo == lo;
  if (!unchanged && !cells.Copy(*memory_)) return false;
  const std::optional<Version> hi = window_.Confirm(*shown, images, memory_->Now());
  if (!hi) return false;
  if (!unchanged) cells.Place();
  share.history.held = true;
  share.history.lo = lo;
  share.history.hi = *hi;
  return true;
}

void OpenWindow(Client& client, const ClusterMap::Node& node, const std::string& ticket) {
  if (client.view().WindowOf(node)) return;
  std::shared_ptr<const WindowView> window;
  if (!ticket.empty()) {
    auto memory = client.runtime().memory_sharing().Open(ticket);
    if (memory.ok()) window = std::make_shared<const WindowView>(*std::move(memory));
  }
  client.view().SetWindow(node, std::move(window));
}

}  // namespace upwell
