#include "tiers/source/cell_values.h"

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cmath>
#include <cstring>
#include <functional>
#include <limits>
#include <numeric>

#include "tiers/common/stored.h"

namespace upwell {
namespace {

using Unpacking = pb::SourceEncoding::Unpacking;

// Calls `visit` with a zero of the C++ type. Requires a number.
template <typename Visit>
auto WithType(const CellType& type, Visit visit) {
  if (type.kind == CellType::Kind::kFloat) return type.bytes == 4 ? visit(0.0F) : visit(0.0);
  const auto with_sign = [&]<typename Signed>(Signed zero) {
    return type.kind == CellType::Kind::kSigned ? visit(zero)
                                                : visit(std::make_unsigned_t<Signed>{});
  };
  if (type.bytes == 1) return with_sign(std::int8_t{});
  if (type.bytes == 2) return with_sign(std::int16_t{});
  return type.bytes == 4 ? with_sign(std::int32_t{}) : with_sign(std::int64_t{});
}

template <typename T>
std::span<T> NumbersIn(std::span<std::byte> cells) {
  return {reinterpret_cast<T*>(cells.data()), cells.size() / sizeof(T)};
}

template <typename T>
T NumberIn(const std::string& cell) {
  T number{};
  std::memcpy(&number, cell.data(), sizeof number);
  return number;
}

Bytes Cast(const Bytes& cells, const CellType& from, const CellType& to) {
  Bytes out = Bytes::Allocate(cells.size() / from.bytes * to.bytes);
  WithType(from, [&]<typename From>(From) {
    WithType(to, [&]<typename To>(To) {
      std::ranges::transform(NumbersIn<From>(Writable(cells)), NumbersIn<To>(Writable(out)).begin(),
                             [](From number) { return static_cast<To>(number); });
    });
  });
  return out;
}

// Each step is a pass of its own, so that no compiler fuses them and rounds only once.
template <typename Via, typename Step>
void Apply(std::span<Via> numbers, Step step, double operand, bool wide) {
  if (wide) {
    for (Via& number : numbers) number = static_cast<Via>(step(double{number}, operand));
  } else {
    for (Via& number : numbers) number = step(number, static_cast<Via>(operand));
  }
}

template <typename From, typename To>
void Mask(std::span<const From> packed, const Unpacking& unpacking, std::span<To> numbers) {
  const auto mask = [&](auto is_missing) {
    for (std::size_t i = 0; i < packed.size(); ++i)
      numbers[i] = is_missing(i) ? std::numeric_limits<To>::quiet_NaN() : numbers[i];
  };
  mask([&](std::size_t i) { return std::isnan(numbers[i]); });
  for (const std::string& cell : unpacking.missing())
    mask([&, marker = NumberIn<From>(cell)](std::size_t i) { return packed[i] == marker; });
  if (const std::string& cell = unpacking.valid_min(); !cell.empty())
    mask([&, least = NumberIn<From>(cell)](std::size_t i) { return packed[i] < least; });
  if (const std::string& cell = unpacking.valid_max(); !cell.empty())
    mask([&, most = NumberIn<From>(cell)](std::size_t i) { return packed[i] > most; });
}

Bytes Unpack(const Bytes& cells, const CellType& from, const Unpacking& unpacking,
             const CellType& to) {
  const CellType via = *CellType::Named(unpacking.via());
  Bytes out = Cast(cells, from, via);
  const auto scale = [&]<typename Via>(std::span<Via> numbers) {
    if (unpacking.has_scale())
      Apply(numbers, std::multiplies<>(), unpacking.scale(), unpacking.wide_scale());
    if (unpacking.has_offset())
      Apply(numbers, std::plus<>(), unpacking.offset(), unpacking.wide_offset());
  };
  via.bytes == 4 ? scale(NumbersIn<float>(Writable(out))) : scale(NumbersIn<double>(Writable(out)));
  if (via.bytes != to.bytes) out = Cast(out, via, to);
  WithType(from, [&]<typename From>(From) {
    const std::span<const From> packed = NumbersIn<From>(Writable(cells));
    to.bytes == 4 ? Mask(packed, unpacking, NumbersIn<float>(Writable(out)))
                  : Mask(packed, unpacking, NumbersIn<double>(Writable(out)));
  });
  return out;
}

}  // namespace

void SwapBytes(std::span<std::byte> cells, std::int64_t word_bytes) {
  const auto swap = [](auto words) {
    for (auto& word : words) boost::endian::endian_reverse_inplace(word);
  };
  if (word_bytes == 2) swap(NumbersIn<std::uint16_t>(cells));
  if (word_bytes == 4) swap(NumbersIn<std::uint32_t>(cells));
  if (word_bytes == 8) swap(NumbersIn<std::uint64_t>(cells));
}

void SumCells(std::span<std::byte> cells, const CellType& type) {
  CellType wrapping = type;
  if (type.kind == CellType::Kind::kSigned) wrapping.kind = CellType::Kind::kUnsigned;
  WithType(wrapping, [&]<typename T>(T) {
    const std::span<T> numbers = NumbersIn<T>(cells);
    std::partial_sum(numbers.begin(), numbers.end(), numbers.begin());
  });
}

Bytes ConvertCells(const Bytes& cells, const pb::SourceEncoding& encoding,
                   const std::string& dtype) {
  if (encoding.dtype() == dtype && !encoding.has_unpacking()) return cells;
  const CellType from = *CellType::Named(encoding.dtype());
  const CellType to = *CellType::Named(dtype);
  return encoding.has_unpacking() ? Unpack(cells, from, encoding.unpacking(), to)
                                  : Cast(cells, from, to);
}

}  // namespace upwell
