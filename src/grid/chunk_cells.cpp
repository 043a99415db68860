#include "grid/chunk_cells.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/check.h"
#include "grid/copy.h"
#include "grid/points.h"
#include "grid/rows.h"

namespace upwell {
namespace {

static_assert(std::endian::native == std::endian::little, "masks travel as they lie in memory");

using Word = std::uint64_t;
constexpr std::int64_t kWordBytes = sizeof(Word);
constexpr std::int64_t kWordBits = 64;
constexpr std::size_t kLineBytes = 64;
constexpr std::size_t kStretchesAhead = 8;
constexpr std::size_t kMostFetchedBytes = 1024;  // From there on, the processor sees the pattern.
constexpr std::int64_t kSamples = 256;
// A mask must save this part of the bytes, since its cells take longer to copy.
constexpr std::int64_t kLeastSavingDivisor = 16;
// Each run of land or of ocean costs a copy about as much as this many bytes do.
constexpr std::int64_t kLeastMeanRunBytes = 64;

Word LoadWord(const std::byte* from, std::int64_t bytes = kWordBytes) {
  Word word = 0;
  std::memcpy(&word, from, bytes);
  return word;
}

// Requires 1 to 64.
Word LowBits(std::int64_t count) { return ~Word{0} >> (kWordBits - count); }
std::int64_t WordsFor(std::int64_t cells) { return (cells + kWordBits - 1) / kWordBits; }
// The land's value takes a word, however small a cell is.
std::int64_t HeadBytes(std::int64_t cells) { return (1 + WordsFor(cells)) * kWordBytes; }
bool Saves(std::int64_t bytes, std::int64_t plain_bytes) {
  return bytes < plain_bytes - plain_bytes / kLeastSavingDivisor;
}

bool CanMask(std::int64_t cell_bytes) {
  return cell_bytes <= kWordBytes && std::has_single_bit(static_cast<Word>(cell_bytes));
}

// Calls `visit` with an integer of a cell's size. Requires `CanMask`.
template <typename Visit>
auto WithCell(std::int64_t cell_bytes, Visit visit) {
  if (cell_bytes == 1) return visit(std::uint8_t{});
  if (cell_bytes == 2) return visit(std::uint16_t{});
  if (cell_bytes == 4) return visit(std::uint32_t{});
  return visit(std::uint64_t{});
}

// An allocator may round a size up by a quarter, which is about what land saves, and take pages
// that are still resident for that.
Bytes AllocateTightly(std::size_t size) {
  Bytes bytes = Bytes::Allocate(size);
  const std::size_t page = getpagesize();
  void* spare = bytes.mutable_data() + size;
  std::size_t spare_bytes = malloc_usable_size(bytes.mutable_data()) - size;
  if (std::align(page, page, spare, spare_bytes) != nullptr)
    madvise(spare, spare_bytes / page * page, MADV_DONTNEED);
  return bytes;
}

// The commonest value among sampled cells that equal the next, if enough of them have it.
std::optional<Word> GuessLand(const Bytes& plain, std::int64_t cell_bytes) {
  const std::int64_t pairs = std::ssize(plain) / cell_bytes - 1;
  if (!CanMask(cell_bytes) || pairs < 1) return std::nullopt;
  std::array<Word, kSamples> repeated{};
  auto end = repeated.begin();
  for (std::uint32_t i = 0; i < kSamples; ++i) {
    // Steps of the golden ratio fall in step with no length of row.
    const std::uint32_t fraction = i * 0x9e3779b9U;
    const std::byte* cell = plain.data() + (fraction * pairs >> 32) * cell_bytes;
    const Word value = LoadWord(cell, cell_bytes);
    if (value == LoadWord(cell + cell_bytes, cell_bytes)) *end++ = value;
  }
  std::sort(repeated.begin(), end);
  std::optional<Word> land;
  std::int64_t most = kSamples / kLeastSavingDivisor;
  for (auto first = repeated.begin(), last = first; first != end; first = last) {
    last = std::upper_bound(first, end, *first);
    if (last - first <= most) continue;
    most = last - first;
    land = *first;
  }
  return land;
}

// A bit for each of up to 64 cells that is not land. Compilers vectorize the comparisons, and a
// multiplication gathers eight of them.
template <typename Cell>
[[gnu::always_inline]] inline Word OceanBits(const std::byte* cells, std::int64_t count,
                                             Cell land) {
  std::array<std::byte, kWordBits> differs{};
  for (std::int64_t i = 0; i < count; ++i) {
    Cell cell;
    std::memcpy(&cell, cells + i * sizeof cell, sizeof cell);
    differs[i] = static_cast<std::byte>(cell != land);
  }
  Word bits = 0;
  for (int i = 0; i < kWordBits; i += kWordBytes)
    bits |= (LoadWord(&differs[i]) * 0x0102040810204080 >> 56) << i;
  return bits;
}

std::vector<Word> MaskOf(const Bytes& plain, std::int64_t cell_bytes, Word land) {
  const std::int64_t cells = std::ssize(plain) / cell_bytes;
  std::vector<Word> mask(WordsFor(cells));
  WithCell(cell_bytes, [&]<typename Cell>(Cell) {
    for (std::int64_t at = 0; at < cells; at += kWordBits) {
      const std::byte* first = plain.data() + at * sizeof(Cell);
      mask[at / kWordBits] = cells - at >= kWordBits
                                 ? OceanBits(first, kWordBits, static_cast<Cell>(land))
                                 : OceanBits(first, cells - at, static_cast<Cell>(land));
    }
  });
  return mask;
}

// Calls `visit(first, count, is_ocean)` for the runs of equal bits from `begin` to `end`, in order.
template <typename Visit>
void ForEachRun(const std::byte* mask, std::int64_t begin, std::int64_t end, Visit visit) {
  std::int64_t index = begin / kWordBits;
  Word word = LoadWord(mask + index * kWordBytes);
  bool is_ocean = (word >> (begin % kWordBits) & 1U) != 0;
  Word edges = (word ^ (word << 1)) & (~Word{1} << (begin % kWordBits));
  for (;;) {
    for (; edges != 0; edges &= edges - 1, is_ocean = !is_ocean) {
      const std::int64_t edge = index * kWordBits + std::countr_zero(edges);
      if (edge >= end) break;
      visit(begin, edge - begin, is_ocean);
      begin = edge;
    }
    if (++index * kWordBits >= end) return visit(begin, end - begin, is_ocean);
    const Word carry = word >> (kWordBits - 1);
    word = LoadWord(mask + index * kWordBytes);
    edges = word ^ (word << 1 | carry);
  }
}

bool HasUnbrokenRows(const Box& part, const Placement& placement) {
  return placement.strides[RowDim(part)] == 1;
}

// Calls `visit(from, to, count)` for each row of `part`, or each set of rows that follow each other
// in both placements. Requires unbroken rows in both.
template <typename Visit>
void ForEachStretch(const Box& part, const std::array<Placement, 2>& placements, Visit visit) {
  const std::int64_t row = part[RowDim(part)].count();
  std::array first{placements[0].first, placements[1].first};
  std::int64_t count = 0;
  ForEachRow(part, placements, [&](const auto& starts) {
    if (starts[0] != first[0] + count || starts[1] != first[1] + count) {
      visit(first[0], first[1], std::exchange(count, 0));
      first = starts;
    }
    count += row;
  });
  visit(first[0], first[1], count);
}

}  // namespace

// Finds cells in the masked form.
class ChunkCells::View {
 public:
  explicit View(const ChunkCells& cells)
      : land_(cells.bytes_.data()),
        mask_(land_ + kWordBytes),
        ocean_(land_ + HeadBytes(cells.index_->cell_count)),
        cell_bytes_(cells.index_->cell_bytes),
        kept_before_(cells.index_->kept_before.data()) {}

  // Requires 1 to 64 cells.
  Word BitsAt(std::int64_t first, std::int64_t count) const {
    const std::int64_t shift = first % kWordBits;
    const std::byte* word = mask_ + first / kWordBits * kWordBytes;
    Word bits = LoadWord(word) >> shift;
    if (shift + count > kWordBits) bits |= LoadWord(word + kWordBytes) << (kWordBits - shift);
    return bits & LowBits(count);
  }

  std::int64_t KeptBefore(std::int64_t cell) const {
    const std::int64_t within = cell % kWordBits;
    return kept_before_[cell / kWordBits] +
           (within == 0 ? 0 : std::popcount(BitsAt(cell - within, within)));
  }

  // Where the first kept cell from this one on lies.
  const std::byte* OceanFrom(std::int64_t cell) const {
    return ocean_ + KeptBefore(cell) * cell_bytes_;
  }
  const std::byte* At(std::int64_t cell) const {
    return BitsAt(cell, 1) != 0 ? OceanFrom(cell) : land_;
  }

  // Cells that follow each other both here and where they go.
  struct Stretch {
    std::int64_t first = 0;
    std::int64_t target = 0;
    std::int64_t count = 0;
    std::span<const std::byte> ocean;
  };

  // Has the processor fetch each stretch a few turns early, since it does not foresee the gaps.
  template <typename Visit>
  void ReadStretches(const Box& part, const std::array<Placement, 2>& placements,
                     Visit visit) const {
    std::array<Stretch, kStretchesAhead> ahead;
    std::size_t found = 0;
    ForEachStretch(part, placements, [&](auto first, auto target, auto count) {
      const std::span ocean(OceanFrom(first), OceanFrom(first + count));
      for (std::size_t at = 0; at < std::min(ocean.size(), kMostFetchedBytes); at += kLineBytes)
        __builtin_prefetch(&ocean[at]);
      if (!ocean.empty()) __builtin_prefetch(&ocean.back());
      Stretch& slot = ahead[found % ahead.size()];
      if (found++ >= ahead.size()) visit(slot);
      slot = {first, target, count, ocean};
    });
    for (std::size_t i = found - std::min(found, ahead.size()); i < found; ++i)
      visit(ahead[i % ahead.size()]);
  }

  template <typename Cell>
  void Expand(std::int64_t first, std::int64_t count, const std::byte* from, std::byte* to) const {
    std::array<Cell, kLineBytes / sizeof(Cell)> line;
    line.fill(static_cast<Cell>(LoadWord(land_)));
    const std::byte* const end = to + count * sizeof(Cell);
    ForEachRun(mask_, first, first + count, [&](std::int64_t, std::int64_t run, bool is_ocean) {
      std::byte* const stop = to + run * sizeof(Cell);
      if (is_ocean) {
        std::memcpy(to, from, stop - to);
        from += stop - to;
      } else {
        // What a whole line writes past the run, the next runs write again.
        for (; to < stop && end - to >= std::int64_t{kLineBytes}; to += sizeof line)
          std::memcpy(to, line.data(), sizeof line);
        if (to < stop) std::memcpy(to, line.data(), stop - to);
      }
      to = stop;
    });
  }

 private:
  const std::byte* land_;
  const std::byte* mask_;
  const std::byte* ocean_;
  std::int64_t cell_bytes_;
  const std::uint32_t* kept_before_;
};

bool ChunkCells::MayHaveLand(std::int64_t cell_bytes) const {
  return is_plain() && GuessLand(bytes_, cell_bytes);
}

ChunkCells ChunkCells::WithoutLand(std::int64_t cell_bytes) const {
  const std::optional<Word> land = is_plain() ? GuessLand(bytes_, cell_bytes) : std::nullopt;
  if (!land) return *this;
  const std::int64_t cells = std::ssize(bytes_) / cell_bytes;
  const std::vector<Word> mask = MaskOf(bytes_, cell_bytes, *land);
  std::int64_t kept = 0;
  std::int64_t runs = 0;
  for (Word carry = 0; const Word word : mask) {
    kept += std::popcount(word);
    runs += std::popcount(word ^ (word << 1 | std::exchange(carry, word >> (kWordBits - 1))));
  }
  const std::int64_t bytes = HeadBytes(cells) + kept * cell_bytes;
  const auto index_bytes =
      static_cast<std::int64_t>(sizeof(Index) + (mask.size() + 1) * sizeof(std::uint32_t));
  if (!Saves(bytes + index_bytes, std::ssize(bytes_)) ||
      runs * kLeastMeanRunBytes > std::ssize(bytes_)) {
    return *this;
  }
  Bytes masked = AllocateTightly(bytes);
  std::memcpy(masked.mutable_data(), &*land, kWordBytes);
  std::memcpy(masked.mutable_data() + kWordBytes, mask.data(), mask.size() * kWordBytes);
  std::byte* to = masked.mutable_data() + HeadBytes(cells);
  ForEachRun(masked.data() + kWordBytes, 0, cells,
             [&](std::int64_t first, std::int64_t count, bool is_ocean) {
               if (is_ocean)
                 to = std::copy_n(bytes_.data() + first * cell_bytes, count * cell_bytes, to);
             });
  return FromMasked(std::move(masked), cells, cell_bytes).value_or(*this);
}

std::optional<ChunkCells> ChunkCells::FromMasked(Bytes masked, std::int64_t cell_count,
                                                 std::int64_t cell_bytes) {
  if (!CanMask(cell_bytes) || cell_count < 1 || cell_count > UINT32_MAX ||
      std::ssize(masked) < HeadBytes(cell_count)) {
    return std::nullopt;
  }
  std::vector<std::uint32_t> kept_before(WordsFor(cell_count) + 1);
  Word word = 0;
  for (std::size_t i = 1; i < kept_before.size(); ++i) {
    word = LoadWord(masked.data() + i * kWordBytes);
    kept_before[i] = kept_before[i - 1] + std::popcount(word);
  }
  if ((word & ~LowBits((cell_count - 1) % kWordBits + 1)) != 0 ||
      std::ssize(masked) != HeadBytes(cell_count) + kept_before.back() * cell_bytes) {
    return std::nullopt;
  }
  ChunkCells cells(std::move(masked));
  cells.index_ = std::make_shared<Index>(Index{cell_count, cell_bytes, std::move(kept_before)});
  return cells;
}

std::size_t ChunkCells::size() const {
  return bytes_.size() +
         (is_masked() ? sizeof(Index) + index_->kept_before.size() * sizeof(std::uint32_t) : 0);
}

Bytes ChunkCells::Plain() const {
  if (!is_masked()) return bytes_;
  const View view(*this);
  Bytes plain = Bytes::Allocate(index_->cell_count * index_->cell_bytes);
  WithCell(index_->cell_bytes, [&]<typename Cell>(Cell) {
    view.Expand<Cell>(0, index_->cell_count, view.OceanFrom(0), plain.mutable_data());
  });
  return plain;
}

void ChunkCells::CopyTo(const Layout& layout, const Box& part, const Box& whole, const Box& to_box,
                        std::byte* to) const {
  if (is_plain()) return CopyCells(part, whole, bytes_.data(), to_box, to, layout.cell_bytes());
  if (empty()) {
    UPWELL_CHECK(part.cell_count() == to_box.cell_count(), "fill for a part of {}",
                 ToString(to_box));
    return FillCells(std::span(to, part.cell_count() * layout.cell_bytes()), layout.fill_value);
  }
  UPWELL_CHECK(
      whole.cell_count() == index_->cell_count && IsPartOf(part, whole) && IsPartOf(part, to_box),
      "{} from {} to {}", ToString(part), ToString(whole), ToString(to_box));
  const View view(*this);
  const std::array placements{Placement(part, whole), Placement(part, to_box)};
  WithCell(index_->cell_bytes, [&]<typename Cell>(Cell) {
    if (HasUnbrokenRows(part, placements[0]) && HasUnbrokenRows(part, placements[1])) {
      return view.ReadStretches(part, placements, [&](const View::Stretch& stretch) {
        view.Expand<Cell>(stretch.first, stretch.count, stretch.ocean.data(),
                          to + stretch.target * sizeof(Cell));
      });
    }
    const int dim = RowDim(part);
    ForEachRow(part, placements, [&, count = part[dim].count()](const auto& starts) {
      for (std::int64_t i = 0; i < count; ++i) {
        std::memcpy(to + (starts[1] + i * placements[1].strides[dim]) * sizeof(Cell),
                    view.At(starts[0] + i * placements[0].strides[dim]), sizeof(Cell));
      }
    });
  });
}

void ChunkCells::Gather(const Layout& layout, std::span<const std::int64_t> points,
                        std::span<const std::int64_t> offsets, std::byte* to) const {
  const std::int64_t cell_bytes = layout.cell_bytes();
  if (is_plain()) return GatherCells(points, offsets, bytes_.data(), to, cell_bytes);
  if (empty())
    return FillCells({to, points.size() * offsets.size() * cell_bytes}, layout.fill_value);
  const View view(*this);
  WithCell(cell_bytes, [&]<typename Cell>(Cell) {
    for (const std::int64_t point : points) {
      for (const std::int64_t offset : offsets)
        to = std::copy_n(view.At(point + offset), sizeof(Cell), to);
    }
  });
}

std::int64_t ChunkCells::MaskedBytes(const Layout& layout, const Box& part,
                                     const Box& whole) const {
  const std::int64_t cell_bytes = layout.cell_bytes();
  if (is_plain() || !CanMask(cell_bytes)) return 0;
  std::int64_t bytes = HeadBytes(part.cell_count());
  if (is_masked() && part.cell_count() == index_->cell_count) {
    bytes = std::ssize(bytes_);
  } else if (is_masked()) {
    const std::array placements{Placement(part, whole), Placement(part, part)};
    if (!HasUnbrokenRows(part, placements[0]) ||
        part[RowDim(part)].count() * cell_bytes < kLeastMeanRunBytes) {
      return 0;
    }
    const View view(*this);
    ForEachStretch(part, placements, [&](auto first, auto /*target*/, auto count) {
      bytes += view.OceanFrom(first + count) - view.OceanFrom(first);
    });
  }
  return Saves(bytes, part.cell_count() * cell_bytes) ? bytes : 0;
}

void ChunkCells::CutMasked(const Layout& layout, const Box& part, const Box& whole,
                           std::span<std::byte> out) const {
  std::byte* to = std::fill_n(out.data(), HeadBytes(part.cell_count()), std::byte{});
  std::memcpy(out.data(),
              empty() ? std::as_bytes(std::span(layout.fill_value)).data() : bytes_.data(),
              layout.cell_bytes());
  const auto set_bits = [mask = out.data() + kWordBytes](std::int64_t index, Word bits) {
    bits |= LoadWord(mask + index * kWordBytes);
    std::memcpy(mask + index * kWordBytes, &bits, kWordBytes);
  };
  if (!empty()) {
    const View view(*this);
    const std::array placements{Placement(part, whole), Placement(part, part)};
    view.ReadStretches(part, placements, [&](const View::Stretch& stretch) {
      auto [first, target, count, ocean] = stretch;
      to = std::copy_n(ocean.data(), ocean.size(), to);
      for (std::int64_t bits = 0; count > 0; first += bits, target += bits, count -= bits) {
        bits = std::min(count, kWordBits - target % kWordBits);
        set_bits(target / kWordBits, view.BitsAt(first, bits) << (target % kWordBits));
      }
    });
  }
  UPWELL_CHECK(to == out.data() + out.size(), "{} has {} bytes as a mask, not {}", ToString(part),
               to - out.data(), out.size());
}

}  // namespace upwell
