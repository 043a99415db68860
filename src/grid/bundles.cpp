// Highway compiles this file once for each set of vector instructions.
#include "grid/bundles.h"

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>
#include <vector>

#include "grid/land.h"

// The code needs vectors of a known size, which NEON gives where there is SVE, and of 16 bytes or
// more, which are emulated on a processor without any.
#define HWY_BROKEN_EMU128 0
#define HWY_DISABLED_TARGETS (HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#define HWY_TARGET_INCLUDE "grid/bundles.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace upwell::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;

constexpr std::size_t kGroupCells = 16;
constexpr std::size_t kMaskBytes = sizeof(BundleMask);
constexpr std::size_t kHasMask = 255;  // In place of a number of edges.
constexpr int kPlainOcean = 255;       // In place of a shift.
constexpr std::size_t kAheadBytes = 2048;
constexpr std::size_t kLineBytes = 64;
constexpr std::size_t kMostRowsFetched = 512;
constexpr std::size_t kRowsAhead = 16;
constexpr std::size_t kMostRowBytes = 1024;  // From there on, the processor sees the pattern.
constexpr std::size_t kShuffleBytes = 16;    // A shuffle moves bytes only within so many.

template <typename T>
HWY_INLINE T LoadValue(const void* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

template <typename T>
HWY_INLINE void StoreValue(void* to, T value) {
  std::memcpy(to, &value, sizeof value);
}

HWY_INLINE std::size_t GroupsOf(std::size_t cells) {
  return (cells + kGroupCells - 1) / kGroupCells;
}

HWY_INLINE std::size_t CountBits(const BundleMask& mask) {
  std::size_t count = 0;
  for (const std::uint64_t word : mask) count += __builtin_popcountll(word);
  return count;
}

HWY_INLINE void ClearFrom(std::size_t first, BundleMask& mask) {
  for (; first < kBundleCells; first = (first / 64 + 1) * 64)
    mask[first / 64] &= (std::uint64_t{1} << first % 64) - 1;
}

// Lists the cells at which land begins or ends, unless the mask itself is shorter.
HWY_INLINE std::byte* PutMask(const BundleMask& mask, std::size_t count, std::byte* to) {
  BundleMask edges;
  for (std::size_t i = 0; i < mask.size(); ++i)
    edges[i] = mask[i] ^ (mask[i] << 1 | (i == 0 ? 1 : mask[i - 1] >> 63));
  ClearFrom(count, edges);
  const std::size_t edge_count = CountBits(edges);
  if (edge_count >= kMaskBytes) {
    *to++ = std::byte{kHasMask};
    StoreValue(to, mask);
    return to + kMaskBytes;
  }
  *to++ = static_cast<std::byte>(edge_count);
  for (std::size_t i = 0; i < edges.size(); ++i) {
    for (std::uint64_t word = edges[i]; word != 0; word &= word - 1)
      *to++ = static_cast<std::byte>(64 * i + std::countr_zero(word));
  }
  return to;
}

// For each edge, the bits that it flips.
constexpr auto kFlipped = [] {
  std::array<BundleMask, kBundleCells> flipped{};
  for (std::size_t edge = 0; edge < flipped.size(); ++edge) {
    for (std::size_t i = edge / 64; i < flipped[edge].size(); ++i)
      flipped[edge][i] = ~std::uint64_t{0} << (i == edge / 64 ? edge % 64 : 0);
  }
  return flipped;
}();

// For each byte of a mask: how many bits are set below each of its bits, and where the set ones
// are.
using LaneOrder = std::array<std::uint8_t, 8>;
struct LaneOrders {
  std::array<LaneOrder, 256> ranks, places;
};
constexpr auto kOrders = [] {
  LaneOrders orders{};
  for (unsigned bits = 0; bits < 256; ++bits) {
    for (unsigned i = 0, rank = 0; i < 8; rank += bits >> i++ & 1) {
      orders.ranks[bits][i] = rank;
      if ((bits >> i & 1) != 0) orders.places[bits][rank] = i;
    }
  }
  return orders;
}();

// How to find the fields of a group: which bytes go to each lane, and by how many bits it is then
// shifted. The lanes of one shuffle count from the byte in which the first of them starts.
template <typename Lane>
struct alignas(64) FieldPlaces {
  std::array<Lane, kGroupCells> bytes;
  std::array<Lane, kGroupCells> shifts;
  Lane low_bits;
};

// For each width.
template <typename Lane>
constexpr auto kFieldPlaces = [] {
  constexpr std::size_t kShuffleLanes = kShuffleBytes / sizeof(Lane);
  std::array<FieldPlaces<Lane>, 8 * sizeof(Lane) + 1> places{};
  for (std::size_t width = 0; width < places.size(); ++width) {
    places[width].low_bits = width == 0 ? 0 : ~Lane{0} >> (8 * sizeof(Lane) - width);
    for (std::size_t i = 0; i < kGroupCells; ++i) {
      const std::uint64_t first = i * width / 8 - (i - i % kShuffleLanes) * width / 8;
      places[width].bytes[i] = static_cast<Lane>(first * 0x0101010101010101 + 0x0706050403020100);
      places[width].shifts[i] = i * width % 8;
    }
  }
  return places;
}();

// Requires 1 to 64.
HWY_INLINE std::uint64_t BitsAt(const std::byte* mask, std::size_t first, std::size_t count) {
  const std::size_t shift = first % 64;
  const std::uint64_t low = LoadValue<std::uint64_t>(mask + first / 64 * 8);
  const std::uint64_t high = LoadValue<std::uint64_t>(mask + (first + count - 1) / 64 * 8);
  return (low >> shift | high << 1 << (63 - shift)) & ~std::uint64_t{0} >> (64 - count);
}

std::size_t IndexMask(std::span<const std::byte> mask, std::uint32_t* kept_before) {
  std::size_t coasts = 0;
  std::uint32_t kept = *kept_before = 0;
  for (std::uint64_t carry = 0, at = 0; at < mask.size(); at += 8) {
    const auto word = LoadValue<std::uint64_t>(&mask[at]);
    *++kept_before = kept += __builtin_popcountll(word);
    coasts += __builtin_popcountll(word ^ (word << 1 | std::exchange(carry, word >> 63)));
  }
  return coasts;
}

// The set bits before a row, and before its end.
HWY_INLINE std::pair<std::size_t, std::size_t> OceanOfRow(const MaskRows& rows, std::size_t row) {
  const auto from = [&](std::size_t cell) {
    return LoadValue<std::uint64_t>(rows.mask + cell / 64 * 8) >> cell % 64;
  };
  const std::size_t first = rows.first + row * rows.pitch;
  const std::size_t last = first + rows.count - 1;
  return {rows.kept_before[first / 64 + 1] - __builtin_popcountll(from(first)),
          rows.kept_before[last / 64 + 1] - __builtin_popcountll(from(last) >> 1)};
}

// Masks are too short for the processor to see a pattern in time, so all of one is asked for first.
HWY_INLINE void FetchMask(const MaskRows& rows) {
  constexpr std::size_t kLineCells = 8 * kLineBytes;
  const std::size_t end = rows.first + std::min(rows.rows, kMostRowsFetched) * rows.pitch;
  for (std::size_t cell = rows.first; cell + rows.pitch < end;
       cell += std::max(rows.pitch, kLineCells)) {
    __builtin_prefetch(rows.mask + cell / 8);
    __builtin_prefetch(rows.kept_before + cell / 64);
  }
}

std::size_t CountOcean(const MaskRows& rows) {
  FetchMask(rows);
  std::size_t count = 0;
  for (std::size_t row = 0; row < rows.rows; ++row) {
    const auto [begin, end] = OceanOfRow(rows, row);
    count += end - begin;
  }
  return count;
}

void CutMask(const MaskRows& of, BitSink& sink) {
  const MaskRows rows = of;  // Nothing that is written can change a copy.
  FetchMask(rows);
  auto [to, word, filled] = sink;
  for (std::size_t row = 0; row < rows.rows; ++row) {
    std::size_t first = rows.first + row * rows.pitch;
    for (std::size_t left = rows.count, some = 0; left > 0; first += some, left -= some) {
      some = std::min<std::size_t>(left, 64);
      const std::uint64_t bits = BitsAt(rows.mask, first, some);
      word |= bits << filled;
      StoreValue(to, word);
      // A branch here would often be mispredicted.
      const std::size_t full = (filled + some) / 64;
      word = (word & (full - 1)) | (bits >> 1 >> (63 - filled));
      to += 8 * full;
      filled = (filled + some) % 64;
    }
  }
  sink = {to, word, filled};
}

// For rows, where a call of `memcpy` would take longer than the copy.
HWY_INLINE void CopyRow(const std::byte* from, std::size_t size, std::byte* to) {
  if (size < kLineBytes || size > kMostRowBytes) {
    std::memcpy(to, from, size);
    return;
  }
  const hn::CappedTag<std::uint8_t, kLineBytes> d;
  const auto copy = [&](std::size_t at) HWY_ATTR {
    hn::StoreU(hn::LoadU(d, reinterpret_cast<const std::uint8_t*>(from + at)), d,
               reinterpret_cast<std::uint8_t*>(to + at));
  };
  HWY_UNROLL(1)
  for (std::size_t at = 0; at + hn::Lanes(d) < size; at += hn::Lanes(d)) copy(at);
  copy(size - hn::Lanes(d));
}

// Only whole lines can pass the caches.
void Stream(std::span<const std::byte> from, std::byte* to) {
  const hn::CappedTag<std::uint8_t, kLineBytes> d;
  std::size_t at = std::min(from.size(), -reinterpret_cast<std::uintptr_t>(to) % kLineBytes);
  std::memcpy(to, from.data(), at);
  for (const std::size_t end = from.size() - (from.size() - at) % kLineBytes; at < end;
       at += hn::Lanes(d)) {
    hn::Stream(hn::LoadU(d, reinterpret_cast<const std::uint8_t*>(from.data() + at)), d,
               reinterpret_cast<std::uint8_t*>(to + at));
  }
  std::memcpy(to + at, from.data() + at, from.size() - at);
}

void EndStreams() { hwy::FlushStream(); }

// A cell of one or two bytes lies in the top of a lane of four, where differences wrap as its own
// do.
template <typename Cell>
struct Coder {
  using Lane = std::conditional_t<sizeof(Cell) == 8, std::uint64_t, std::uint32_t>;
  using Wide = hn::CappedTag<Lane, kGroupCells>;
  using Narrow = hn::CappedTag<Lane, 8>;  // For at most one byte of a mask.
  using Vector = hn::Vec<Wide>;
  static constexpr std::size_t kLanes = hn::MaxLanes(Wide());
  static constexpr std::size_t kNarrowLanes = hn::MaxLanes(Narrow());
  static constexpr int kCellBits = 8 * sizeof(Cell);
  static constexpr int kLaneBits = 8 * sizeof(Lane);
  static constexpr int kSpareBits = kLaneBits - kCellBits;
  // A wider field might not fit a lane beside the bits before it, so it takes the whole cell.
  static constexpr int kWidestField = sizeof(Cell) == 8 ? 56 : std::min(kCellBits, 26);

  template <typename Tag>
  static HWY_INLINE hn::Vec<Tag> LoadCells(Tag d, const std::byte* from) {
    const hn::Rebind<Cell, Tag> cells;
    const auto loaded =
        hn::BitCast(cells, hn::LoadU(hn::Repartition<std::uint8_t, decltype(cells)>(),
                                     reinterpret_cast<const std::uint8_t*>(from)));
    if constexpr (kSpareBits == 0) {
      return loaded;
    } else {
      return hn::ShiftLeft<kSpareBits>(hn::PromoteTo(d, loaded));
    }
  }

  template <typename Tag>
  static HWY_INLINE void StoreCells(hn::Vec<Tag> lanes, Tag /*d*/, std::byte* to) {
    const hn::Rebind<Cell, Tag> cells;
    const hn::Repartition<std::uint8_t, decltype(cells)> bytes;
    auto* const out = reinterpret_cast<std::uint8_t*>(to);
    if constexpr (kSpareBits == 0) {
      hn::StoreU(hn::BitCast(bytes, lanes), bytes, out);
    } else {
      hn::StoreU(hn::BitCast(bytes, hn::TruncateTo(cells, hn::ShiftRight<kSpareBits>(lanes))),
                 bytes, out);
    }
  }

  // Highway's own `Compress` is several times slower with GCC, and its older releases lack
  // `Expand`.
  static HWY_INLINE hn::Vec<Narrow> Reorder(hn::Vec<Narrow> lanes, const LaneOrder& order) {
    const Narrow d;
    const auto from = hn::PromoteTo(hn::Rebind<std::uint32_t, Narrow>(),
                                    hn::LoadU(hn::Rebind<std::uint8_t, Narrow>(), order.data()));
    if constexpr (sizeof(Lane) == 8) {
      return hn::TableLookupLanes(lanes, hn::IndicesFromVec(d, hn::PromoteTo(d, from)));
    } else {
      return hn::TableLookupLanes(lanes, hn::IndicesFromVec(d, from));
    }
  }

  // Takes the ocean out of a whole bundle, and gives its number of cells.
  static HWY_INLINE std::size_t Squeeze(const std::byte* cells, Cell land, BundleMask& mask,
                                        Lane* ocean) {
    const Narrow d;
    const auto lands = hn::Set(d, static_cast<Lane>(land) << kSpareBits);
    std::size_t kept = 0;
    for (std::uint64_t& word : mask) {
      std::uint64_t gathered = 0;
      HWY_UNROLL(8)
      for (std::size_t i = 0; i < 64; i += kNarrowLanes) {
        const auto some = LoadCells(d, cells + i * sizeof(Cell));
        const auto is_ocean = hn::Ne(some, lands);
        std::array<std::uint8_t, 8> bits{};
        hn::StoreMaskBits(d, is_ocean, bits.data());
        hn::StoreU(Reorder(some, kOrders.places[bits[0]]), d, ocean + kept);
        kept += __builtin_popcount(bits[0]);
        gathered |= std::uint64_t{bits[0]} << i;
      }
      word = gathered;
      cells += 64 * sizeof(Cell);
    }
    return kept;
  }

  // Gives how many zeros end all of them, as rounding leaves.
  static HWY_INLINE int TakeDifferences(const Lane* ocean, std::size_t groups, Lane* fields) {
    const Wide d;
    Vector any = hn::Set(d, Lane{1} << (kLaneBits - 1));
    for (std::size_t i = 0; i < groups * kGroupCells; i += kLanes) {
      const Vector difference = hn::Sub(hn::Load(d, ocean + i), hn::LoadU(d, ocean + i - 1));
      hn::Store(difference, d, fields + i);
      any = hn::Or(any, difference);
    }
    const Vector lowest_bits = hn::And(any, hn::Sub(hn::Zero(d), any));
    return std::countr_zero(hn::GetLane(hn::MinOfLanes(d, lowest_bits)));
  }

  // Moves the sign of each difference of a group to its lowest bit, and gives the group's width.
  static HWY_INLINE int FoldSigns(Lane* fields, int shift) {
    const Wide d;
    const hn::RebindToSigned<Wide> with_sign;
    Vector any = hn::Zero(d);
    for (std::size_t i = 0; i < kGroupCells; i += kLanes) {
      const auto small = hn::ShiftRightSame(hn::BitCast(with_sign, hn::Load(d, fields + i)), shift);
      const Vector folded =
          hn::BitCast(d, hn::Xor(hn::Add(small, small), hn::BroadcastSignBit(small)));
      hn::Store(folded, d, fields + i);
      any = hn::Or(any, folded);
    }
    const int width = std::bit_width(hn::GetLane(hn::MaxOfLanes(d, any)));
    return width > kWidestField ? kCellBits : width;
  }

  // Moves the two fields in each word together.
  static HWY_INLINE void JoinPairs(Lane* fields, int width) {
    const hn::Repartition<std::uint64_t, Wide> d;
    for (std::size_t i = 0; i < kGroupCells; i += kLanes) {
      const auto pairs = hn::BitCast(d, hn::Load(Wide(), fields + i));
      const auto joined = hn::Or(hn::And(pairs, hn::Set(d, UINT32_MAX)),
                                 hn::ShiftLeftSame(hn::ShiftRight<32>(pairs), width));
      hn::Store(hn::BitCast(Wide(), joined), Wide(), fields + i);
    }
  }

  static HWY_INLINE void PutFields(const Lane* fields, int width, std::byte* to) {
    if (width == kLaneBits) {
      std::memcpy(to, fields, kGroupCells * sizeof(Lane));
      return;
    }
    constexpr std::size_t kInWord = 8 / sizeof(Lane);
    // Each half of a group fills whole bytes, so the processor can work on both at once.
    HWY_UNROLL(2)
    for (std::size_t half = 0; half < 2; ++half, fields += kGroupCells / 2, to += width) {
      std::uint64_t pending = 0;
      unsigned bits = 0;
      std::size_t at = 0;
      HWY_UNROLL(8)
      for (std::size_t i = 0; i < kGroupCells / 2; i += kInWord) {
        pending |= LoadValue<std::uint64_t>(fields + i) << bits;
        StoreValue(to + at, pending);
        bits += kInWord * width;
        at += bits / 8;
        pending >>= bits & ~7U;
        bits %= 8;
      }
    }
  }

  // `ocean` has room for one lane before it, and for a group after it.
  static HWY_INLINE std::byte* PutOcean(Lane* ocean, std::size_t count, std::byte* to) {
    const Wide d;
    const std::size_t groups = GroupsOf(count);
    ocean[-1] = ocean[0];
    const Vector last = hn::Set(d, ocean[count - 1]);
    for (std::size_t i = 0; i < kGroupCells; i += kLanes) hn::StoreU(last, d, ocean + count + i);
    alignas(64) std::array<Lane, kBundleCells> fields;
    const int shift = TakeDifferences(ocean, groups, fields.data());
    std::byte* const widths = to + 1 + sizeof(Cell);
    std::size_t bytes = sizeof(Cell) + groups;
    for (std::size_t group = 0; group < groups; ++group) {
      const int width = FoldSigns(&fields[group * kGroupCells], shift);
      widths[group] = static_cast<std::byte>(width);
      bytes += 2 * width;
    }
    if (bytes >= count * sizeof(Cell)) {
      *to++ = std::byte{kPlainOcean};
      for (std::size_t i = 0; i < count; i += kLanes)
        StoreCells(hn::Load(d, ocean + i), d, to + i * sizeof(Cell));
      return to + count * sizeof(Cell);
    }
    *to = static_cast<std::byte>(shift - kSpareBits);
    StoreValue(to + 1, static_cast<Cell>(ocean[0] >> kSpareBits));
    to = widths + groups;
    for (std::size_t group = 0; sizeof(Lane) == 4 && group < groups; ++group)
      JoinPairs(&fields[group * kGroupCells], static_cast<int>(widths[group]));
    for (std::size_t group = 0; group < groups; ++group) {
      const auto width = static_cast<int>(widths[group]);
      PutFields(&fields[group * kGroupCells], width, to);
      to += 2 * width;
    }
    return to;
  }

  static std::byte* Pack(const std::byte* cells, std::size_t count,
                         std::optional<std::uint64_t> land, std::byte* to) {
    BundleRoom filled_up;
    if (count < kBundleCells) {
      for (std::size_t i = count; i < kBundleCells; ++i)
        StoreValue(&filled_up[i * sizeof(Cell)], static_cast<Cell>(land.value_or(0)));
      std::memcpy(filled_up.data(), cells, count * sizeof(Cell));
      cells = filled_up.data();
    }
    alignas(64) std::array<Lane, kBundleCells + 2 * kGroupCells> room;
    Lane* const ocean = &room[kGroupCells];
    if (!land) {
      for (std::size_t i = 0; i < kBundleCells; i += kLanes)
        hn::Store(LoadCells(Wide(), cells + i * sizeof(Cell)), Wide(), ocean + i);
      *to = std::byte{0};
      return PutOcean(ocean, count, to + 1);
    }
    BundleMask mask;
    const std::size_t kept = Squeeze(cells, static_cast<Cell>(*land), mask, ocean);
    to = PutMask(mask, count, to);
    return kept == 0 ? to : PutOcean(ocean, kept, to);
  }

  static BundleCoder::Parts Scan(const std::byte* from, const std::byte* limit, std::size_t count,
                                 BundleMask& mask) {
    const std::size_t room = limit - from;
    const auto edge_count = static_cast<std::size_t>(from[0]);
    std::size_t size = 1 + (edge_count == kHasMask ? kMaskBytes : edge_count);
    if (size > room) return {};
    if (edge_count == kHasMask) {
      mask = LoadValue<BundleMask>(from + 1);
    } else {
      const hn::CappedTag<std::uint64_t, kMaskBytes / 8> d;
      for (std::size_t i = 0; i < mask.size(); i += hn::Lanes(d)) {
        auto bits = hn::Set(d, ~std::uint64_t{0});
        for (std::size_t at = 1; at < size; ++at)
          bits = hn::Xor(bits, hn::LoadU(d, &kFlipped[static_cast<std::size_t>(from[at])][i]));
        hn::StoreU(bits, d, &mask[i]);
      }
    }
    ClearFrom(count, mask);
    const std::byte* const ocean = from + size;
    const std::size_t kept = CountBits(mask);
    const auto mask_bytes = static_cast<std::uint16_t>(size);
    if (kept == 0) return {mask_bytes, mask_bytes};
    if (const auto shift = static_cast<int>(ocean[0]); shift == kPlainOcean) {
      size += 1 + kept * sizeof(Cell);
    } else {
      size += 1 + sizeof(Cell) + GroupsOf(kept);
      if (shift >= kCellBits || size > room) return {};
      const hn::FixedTag<std::uint8_t, kBundleCells / kGroupCells> d;
      const auto widths = hn::IfThenElseZero(
          hn::FirstN(d, GroupsOf(kept)),
          hn::LoadU(d, reinterpret_cast<const std::uint8_t*>(ocean + 1 + sizeof(Cell))));
      const auto allowed = hn::Or(hn::Lt(widths, hn::Set(d, kWidestField + 1)),
                                  hn::Eq(widths, hn::Set(d, kCellBits)));
      if (!hn::AllTrue(d, allowed)) return {};
      size +=
          2 * hn::GetLane(hn::SumOfLanes(hn::FixedTag<std::uint64_t, 2>(), hn::SumsOf8(widths)));
    }
    if (size > room) return {};
    return {static_cast<std::uint16_t>(size), mask_bytes, static_cast<std::uint16_t>(kept)};
  }

  // The bytes of a group that hold its fields from `first` on.
  template <typename Tag>
  static HWY_INLINE hn::Vec<Tag> LoadFields(Tag d, const std::byte* group, std::size_t first,
                                            std::size_t width) {
    if constexpr (hn::MaxLanes(Tag()) * sizeof(Lane) == kShuffleBytes) {
      const auto* const from = reinterpret_cast<const std::uint8_t*>(group + first * width / 8);
      return hn::BitCast(d, hn::LoadU(hn::Repartition<std::uint8_t, Tag>(), from));
    } else {
      const hn::Half<Tag> half;
      return hn::Combine(d, LoadFields(half, group, first + hn::Lanes(half), width),
                         LoadFields(half, group, first, width));
    }
  }

  // Adds to each lane all those before it.
  template <std::size_t kDistance = 1>
  static HWY_INLINE Vector RunningSums(Vector lanes) {
    if constexpr (kDistance >= kLanes) {
      return lanes;
    } else {
      const Wide d;
      // GCC would build an `Iota` anew each time.
      static constexpr std::array<Lane, kGroupCells> kIota{0, 1, 2,  3,  4,  5,  6,  7,
                                                           8, 9, 10, 11, 12, 13, 14, 15};
      const Vector places = hn::Sub(hn::LoadU(d, kIota.data()), hn::Set(d, kDistance));
      const Vector within = hn::And(places, hn::Set(d, kLanes - 1));
      const Vector before = hn::TableLookupLanes(lanes, hn::IndicesFromVec(d, within));
      return RunningSums<2 * kDistance>(
          hn::Add(lanes, hn::IfThenElseZero(hn::Eq(places, within), before)));
    }
  }

  static void Unpack(const std::byte* ocean, std::size_t count, std::byte* to) {
    const auto shift = static_cast<int>(ocean[0]);
    if (shift == kPlainOcean) {
      std::memcpy(to, ocean + 1, count * sizeof(Cell));
      return;
    }
    const Wide d;
    const auto last_lane = hn::IndicesFromVec(d, hn::Set(d, kLanes - 1));
    Vector last = hn::Set(d, static_cast<Lane>(LoadValue<Cell>(ocean + 1)) << kSpareBits);
    const std::byte* const widths = ocean + 1 + sizeof(Cell);
    const std::byte* from = widths + GroupsOf(count);
    for (std::size_t group = 0; group < GroupsOf(count); ++group) {
      const auto width = static_cast<std::size_t>(widths[group]);
      const FieldPlaces<Lane>& places = kFieldPlaces<Lane>[width];
      const Vector low_bits = hn::Set(d, places.low_bits);
      HWY_UNROLL(8)
      for (std::size_t i = 0; i < kGroupCells; i += kLanes) {
        const Vector bytes =
            hn::TableLookupBytes(LoadFields(d, from, i, width), hn::Load(d, &places.bytes[i]));
        const Vector fields = hn::And(hn::Shr(bytes, hn::Load(d, &places.shifts[i])), low_bits);
        const Vector signs = hn::Sub(hn::Zero(d), hn::And(fields, hn::Set(d, 1)));
        const Vector sums = RunningSums(
            hn::ShiftLeftSame(hn::Xor(hn::ShiftRight<1>(fields), signs), shift + kSpareBits));
        StoreCells(hn::Add(last, sums), d, to + i * sizeof(Cell));
        last = hn::Add(last, hn::TableLookupLanes(sums, last_lane));
      }
      from += 2 * width;
      to += kGroupCells * sizeof(Cell);
    }
  }

  // Fills one vector's cells by the lowest bits, and gives the ocean's next cell.
  static HWY_INLINE const std::byte* Spread(const std::byte* from, std::uint64_t word,
                                            hn::Vec<Narrow> lands, std::byte* to) {
    const Narrow d;
    const std::array<std::uint8_t, 8> bits{
        static_cast<std::uint8_t>(word & ((1U << kNarrowLanes) - 1))};
    // The processor's own foresight stops at the end of each page.
    __builtin_prefetch(std::bit_cast<void*>(std::bit_cast<std::uintptr_t>(from) + kAheadBytes));
    const auto spread = Reorder(LoadCells(d, from), kOrders.ranks[bits[0]]);
    StoreCells(hn::IfThenElse(hn::LoadMaskBits(d, bits.data()), spread, lands), d, to);
    return from + __builtin_popcount(bits[0]) * sizeof(Cell);
  }

  // No branch depends on the mask, so a ragged coast costs no more than the open sea.
  static std::size_t Expand(const MaskedRun& run, std::byte* to) {
    const auto [mask, first, count, ocean, land] = run;
    const auto lands = hn::Set(Narrow(), static_cast<Lane>(land) << kSpareBits);
    const std::byte* from = ocean.data();
    const auto may_read = [end = from + ocean.size(), &from](std::size_t cells) {
      return static_cast<std::size_t>(end - from) >= cells * sizeof(Cell);
    };
    std::size_t at = 0;
    for (; at + 64 <= count && may_read(64); at += 64) {
      const std::uint64_t word = BitsAt(mask, first + at, 64);
      HWY_UNROLL(8)
      for (std::size_t i = 0; i < 64; i += kNarrowLanes)
        from = Spread(from, word >> i, lands, to + (at + i) * sizeof(Cell));
    }
    for (; at + kNarrowLanes <= count && may_read(kNarrowLanes); at += kNarrowLanes)
      from = Spread(from, BitsAt(mask, first + at, kNarrowLanes), lands, to + at * sizeof(Cell));
    if (at != 0 && at < count && may_read(kNarrowLanes)) {
      // The last vector ends with the run, and so writes a few cells again.
      const std::size_t last = count - kNarrowLanes;
      from -= __builtin_popcountll(BitsAt(mask, first + last, at - last)) * sizeof(Cell);
      from =
          Spread(from, BitsAt(mask, first + last, kNarrowLanes), lands, to + last * sizeof(Cell));
      at = count;
    }
    for (; at < count; ++at) {
      const bool is_ocean = BitsAt(mask, first + at, 1) != 0;
      StoreValue(to + at * sizeof(Cell),
                 is_ocean ? LoadValue<Cell>(from) : static_cast<Cell>(land));
      from += is_ocean ? sizeof(Cell) : 0;
    }
    return from - ocean.data();
  }

  // The processor does not foresee the gaps between rows, so each is asked for some turns early.
  static std::byte* CutOcean(const MaskRows& of, const std::byte* ocean, std::byte* to) {
    const MaskRows rows = of;
    std::array<std::span<const std::byte>, kRowsAhead> ahead;
    for (std::size_t row = 0; row < rows.rows + kRowsAhead; ++row) {
      std::span<const std::byte>& cells = ahead[row % kRowsAhead];
      if (!cells.empty()) CopyRow(cells.data(), cells.size(), std::exchange(to, to + cells.size()));
      if (row >= rows.rows) continue;
      const auto [begin, end] = OceanOfRow(rows, row);
      cells = {ocean + begin * sizeof(Cell), ocean + end * sizeof(Cell)};
      for (std::size_t at = 0; at < std::min(cells.size(), kMostRowBytes); at += kLineBytes)
        __builtin_prefetch(&cells[at]);
      if (!cells.empty()) __builtin_prefetch(&cells.back());
    }
    return to;
  }

  static constexpr BundleCoder kCalls{Pack,       Scan,    Unpack,   Expand, IndexMask,
                                      CountOcean, CutMask, CutOcean, Stream, EndStreams};
};

[[maybe_unused]] const BundleCoder* CoderFor(std::int64_t cell_bytes) {
  return WithCell(cell_bytes, []<typename Cell>(Cell) { return &Coder<Cell>::kCalls; });
}

}  // namespace
}  // namespace upwell::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace upwell {
namespace {

using CoderSource = const BundleCoder* (*)(std::int64_t);

// The widest first. Highway's own choice needs its shared library, which in conda-forge's build
// needs a newer libgcc than the wheel may.
std::vector<CoderSource> UsableCoders() {
  std::vector<CoderSource> usable;
#if HWY_ARCH_X86
  if (__builtin_cpu_supports("avx512vl") && __builtin_cpu_supports("avx512bw") &&
      __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512cd"))
    usable.push_back(HWY_CHOOSE_AVX3(CoderFor));
  if (__builtin_cpu_supports("avx2") && __builtin_cpu_supports("bmi2") &&
      __builtin_cpu_supports("fma"))
    usable.push_back(HWY_CHOOSE_AVX2(CoderFor));
  if (__builtin_cpu_supports("sse4.2") && __builtin_cpu_supports("popcnt"))
    usable.push_back(HWY_CHOOSE_SSE4(CoderFor));
#endif
  usable.push_back(&HWY_STATIC_DISPATCH(CoderFor));
  std::erase(usable, nullptr);  // Those that were not compiled.
  return usable;
}

std::size_t vector_set_in_use = 0;

}  // namespace

const BundleCoder& BundleCoder::For(std::int64_t cell_bytes) {
  // Never destroyed, since other threads may read while the process exits.
  static const auto& usable = *new auto(UsableCoders());
  return *usable[vector_set_in_use](cell_bytes);
}

std::size_t BundleCoder::VectorSets() { return UsableCoders().size(); }
void BundleCoder::UseVectorSet(std::size_t number) { vector_set_in_use = number; }

}  // namespace upwell
#endif
