#include "grid/spec.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <boost/locale/utf.hpp>
#include <ranges>

#include "base/limits.h"
#include "base/status.h"
#include "grid/attribute_numbers.h"
#include "grid/defaults.h"
#include "grid/dtype.h"
#include "grid/land.h"
#include "grid/packed_fill.h"
#include "grid/reference.h"
#include "grid/rounding.h"

namespace upwell {
namespace {

// Notes beyond this count like other attributes, since a client may set them too.
constexpr std::int64_t kRoomForNotesBytes = 64 * kKiB;

template <typename... Args>
Status Invalid(fmt::format_string<Args...> format, Args&&... args) {
  return Error(Code::kInvalidArgument, format, std::forward<Args>(args)...);
}

bool IsUtf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (const auto* at = text.begin(); at != text.end();) {
    if (!utf::is_valid_codepoint(utf::utf_traits<char>::decode(at, text.end()))) return false;
  }
  return true;
}

Status CheckShape(const ArraySpec& spec) {
  if (spec.shape.empty()) return Invalid("the shape needs at least one dimension");
  if (spec.shape.size() > kMaxRank) {
    return Error(Code::kLimitExceeded, "the shape has {} dimensions, and the limit is {}",
                 spec.shape.size(), kMaxRank);
  }
  if (std::ranges::min(spec.shape) < 0) return Invalid("the shape {} is negative", spec.shape);
  if (std::ranges::max(spec.shape) > kMaxExtent) {
    return Error(Code::kLimitExceeded, "the shape {} is past the limit of {} along one dimension",
                 spec.shape, kMaxExtent);
  }
  if (spec.scalar && spec.shape != std::vector<std::int64_t>{1}) {
    return Invalid("a scalar has the shape [1], not {}", spec.shape);
  }
  return {};
}

Status CheckChunks(const ArraySpec& spec, std::int64_t cell_bytes) {
  if (spec.chunks.size() != spec.shape.size() || std::ranges::min(spec.chunks) < 1) {
    return Invalid("the chunks {} need one positive length for each dimension of the shape {}",
                   spec.chunks, spec.shape);
  }
  std::int64_t bytes = cell_bytes;
  for (std::size_t dim = 0; dim < spec.shape.size(); ++dim) {
    if (__builtin_mul_overflow(bytes, spec.chunks[dim], &bytes) || bytes > kMaxChunkBytes) {
      return Error(Code::kLimitExceeded,
                   "chunks of {} {} cells are past the limit of {} MiB: choose smaller ones",
                   spec.chunks, spec.dtype, kMaxChunkBytes / kMiB);
    }
    if (Range{0, spec.shape[dim], spec.chunks[dim]}.count() > kMaxChunksPerDim) {
      return Error(Code::kLimitExceeded,
                   "dimension {} would have over {} chunks: choose longer chunks along it", dim,
                   kMaxChunksPerDim);
    }
  }
  return {};
}

Status CheckDims(const ArraySpec& spec) {
  if (spec.dims.size() != spec.shape.size()) {
    return Invalid("dims has {} names, but the shape has {} dimensions", spec.dims.size(),
                   spec.shape.size());
  }
  for (const std::string& dim : spec.dims) {
    UPWELL_TRY(CheckLabel("dimension name", dim));
    if (std::ranges::count(spec.dims, dim) > 1) return Invalid("dims names '{}' twice", dim);
  }
  return {};
}

Status CheckOrder(const ArraySpec& spec) {
  if (std::ranges::count(spec.dims, spec.order) > 0) return {};
  return Invalid("the order '{:.64}' is not one of the dimensions {}", spec.order, spec.dims);
}

Status CheckPartition(const ArraySpec& spec) {
  if (spec.partition.empty()) return Invalid("the partition needs at least one dimension");
  for (const std::string& dim : spec.partition) {
    if (std::ranges::count(spec.dims, dim) == 0) {
      return Invalid("the partition's '{:.64}' is not one of the dimensions {}", dim, spec.dims);
    }
    if (std::ranges::count(spec.partition, dim) > 1) {
      return Invalid("the partition names '{}' twice", dim);
    }
  }
  return {};
}

Status Complete(ArraySpec& spec) {
  UPWELL_TRY(CheckShape(spec));
  UPWELL_LET(fill, DefaultFillOf(spec.dtype));
  if (spec.fill_value.empty() && IsHandMade(spec) && IsBarePacking(spec.attributes, spec.dtype)) {
    UPWELL_LET(marker, FillOfBarePacking(spec));
    spec.fill_value = std::move(marker);
  }
  if (spec.fill_value.empty()) {
    const std::vector<std::string> markers = MarkersOf(spec.attributes, spec.dtype);
    spec.fill_value = markers.empty() || spec.dtype == "bool" ? fill : markers.front();
  }
  if (spec.codec.empty()) spec.codec = "packed";
  if (spec.dims.empty()) spec.dims = DefaultDims(spec);
  UPWELL_TRY(CheckDims(spec));
  if (spec.order.empty()) spec.order = DefaultOrder(spec);
  UPWELL_TRY(CheckOrder(spec));
  if (spec.chunks.empty()) spec.chunks = DefaultChunks(spec, std::ssize(fill));
  UPWELL_TRY(CheckChunks(spec, std::ssize(fill)));
  if (spec.partition.empty()) spec.partition = DefaultPartition(spec);
  if (spec.keep_bits && spec.attached)
    return Invalid("the cells of attached files cannot be rounded");
  if (spec.keep_bits && HoldsTimesOrLabels(spec))
    return Invalid("times, and the labels of a dimension, cannot be rounded");
  return {};
}

Status CheckFields(const ArraySpec& spec) {
  UPWELL_TRY(CheckShape(spec));
  UPWELL_LET(cell_bytes, CellBytesOf(spec.dtype));
  UPWELL_TRY(CheckChunks(spec, cell_bytes));
  UPWELL_TRY(CheckDims(spec));
  UPWELL_TRY(CheckOrder(spec));
  UPWELL_TRY(CheckPartition(spec));
  if (std::ssize(spec.fill_value) != cell_bytes) {
    return Invalid("the fill value has {} bytes, but a cell of {} has {}", spec.fill_value.size(),
                   spec.dtype, cell_bytes);
  }
  UPWELL_TRY(CodecNamed(spec.codec));
  return CheckKeptBits(spec);
}

// Whether the log may set it unasked. See log/records/declarations.h.
bool IsNoteOfLog(std::string_view key) {
  static constexpr auto kNotes = std::to_array<std::string_view>(
      {"cycle_members", "due_cycles", "finished", "id", "inferred_members", "kept", "made_steps",
       "members", "order", "shared_window"});
  constexpr std::string_view kPrefix = "upwell:";
  if (!key.starts_with(kPrefix)) return false;
  key.remove_prefix(kPrefix.size());
  return key.starts_with("own_steps:") || std::ranges::count(kNotes, key) > 0;
}

Status AboutArray(const ArraySpec& spec, const Status& status) {
  return status.ok() ? status : Error(status.code(), "array '{}': {}", spec.name, status.message());
}

}  // namespace

Result<std::int64_t> CellBytesOf(std::string_view dtype) {
  UPWELL_LET(fill, DefaultFillOf(dtype));
  return std::ssize(fill);
}

Result<Codec> CodecNamed(std::string_view name) {
  if (name == "none") return Codec::kNone;
  if (name == "zstd" || name == "packed") return Codec::kZstd;
  if (name == "lz4") return Codec::kLz4;
  return Invalid("unknown codec '{:.64}': use packed, zstd, lz4 or none", name);
}

Status CheckLabel(std::string_view what, std::string_view text) {
  if (text.empty()) return Invalid("a {} must not be empty", what);
  if (std::ssize(text) > kMaxNameBytes) {
    return Error(Code::kLimitExceeded, "a {} has {} bytes, and the limit is {}", what, text.size(),
                 kMaxNameBytes);
  }
  const auto is_control = [](unsigned char c) { return c < 0x20 || c == 0x7f; };
  if (!IsUtf8(text) || std::ranges::any_of(text, is_control)) {
    return Invalid("the {} {:?} must be UTF-8 without control characters", what, text);
  }
  return {};
}

Status CheckName(std::string_view name) {
  UPWELL_TRY(CheckLabel("name", name));
  for (const auto range : std::views::split(name, '/')) {
    const std::string_view part(range.begin(), range.end());
    if (part.empty() || part == "." || part == "..") {
      return Invalid("the name '{}' has a part that is empty, '.' or '..': write 'group/array'",
                     name);
    }
  }
  return {};
}

Status CheckAttributes(const Attributes& attributes, Level level) {
  std::int64_t bytes = 0;
  std::int64_t note_bytes = 0;
  for (const auto& [key, value] : attributes) {
    bytes += std::ssize(key) + std::ssize(value);
    if (IsNoteOfLog(key)) note_bytes += std::ssize(key) + std::ssize(value);
  }
  if (level >= Level::kRelease08) bytes -= std::min(note_bytes, kRoomForNotesBytes);
  if (bytes > kMaxAttributeBytes) {
    return Error(Code::kLimitExceeded,
                 "the attributes take {} bytes, and the limit is {}: store large values as arrays",
                 bytes, kMaxAttributeBytes);
  }
  for (const auto& [key, value] : attributes) {
    if (!IsUtf8(key) || !IsUtf8(value)) return Invalid("the attribute {:.64?} is not UTF-8", key);
  }
  return {};
}

Result<ArraySpec> CompleteSpec(ArraySpec spec) {
  std::string given = std::exchange(spec.name, PlainName(spec.name));
  UPWELL_TRY(CheckName(spec.name));
  UPWELL_TRY(AboutArray(spec, Complete(spec)));
  UPWELL_TRY(CheckSpec(spec));
  spec.name = std::move(given);
  return spec;
}

Status CheckSpec(const ArraySpec& spec, Level level) {
  UPWELL_TRY(CheckForm(spec));
  return AboutArray(spec, CheckAttributes(spec.attributes, level));
}

Status CheckForm(const ArraySpec& spec) {
  UPWELL_TRY(CheckName(spec.name));
  return AboutArray(spec, CheckFields(spec));
}

Layout LayoutOf(const ArraySpec& spec, ArrayId id) {
  Layout layout{.array = id,
                .rank = static_cast<int>(spec.shape.size()),
                .order_dim = OrderDimOf(spec),
                .fill_value = spec.fill_value,
                .codec = *CodecNamed(spec.codec),
                .packs = spec.codec == "packed" && HasIntegerSize(std::ssize(spec.fill_value))};
  if (spec.keep_bits && layout.codec == Codec::kZstd) layout.codec = Codec::kZstdOfDifferences;
  std::ranges::copy(spec.chunks, layout.chunk_shape.begin());
  return layout;
}

Status CheckBox(const Box& box, std::span<const std::int64_t> shape) {
  if (box.rank() != std::ssize(shape)) {
    return Invalid("the box {} has {} dimensions, but the array has {}", ToString(box), box.rank(),
                   shape.size());
  }
  for (int dim = 0; dim < box.rank(); ++dim) {
    const Range& range = box[dim];
    if (range.step < 1) return Invalid("the box {} needs positive steps", ToString(box));
    if (range.start < 0 || range.start > range.stop || range.stop > shape[dim]) {
      return Error(Code::kOutOfRange, "the box {} does not fit the shape {} along dimension {}",
                   ToString(box), shape, dim);
    }
  }
  return {};
}

Status CheckLength(const ArraySpec& spec, const Layout& layout) {
  const std::int64_t most_steps = layout.chunk_shape[layout.order_dim] * kMaxChunksPerDim;
  if (spec.shape[layout.order_dim] <= most_steps) return {};
  return Error(Code::kLimitExceeded, "array '{}' may have {} steps", spec.name, most_steps);
}

Status CheckWithinLargestShape(const Layout& layout, const Box& box) {
  Coords largest{};
  for (int dim = 0; dim < layout.rank; ++dim) {
    largest[dim] = std::min(kMaxExtent, layout.chunk_shape[dim] * kMaxChunksPerDim);
  }
  return CheckBox(box, std::span(largest).first(layout.rank));
}

}  // namespace upwell
