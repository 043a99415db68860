#include "grid/partials.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <limits>
#include <type_traits>

#include "base/status.h"
#include "grid/cell_types.h"
#include "grid/rows.h"

namespace upwell {
namespace {

// A row is decoded this many cells at a time, which stay in the first-level cache.
constexpr std::int64_t kStripCells = 512;
// A strip is summed in this many interleaved parts, which the processor adds side by side.
constexpr std::int64_t kLanes = 8;

// Calls `use` with a value of the type that is added and compared.
template <typename Use>
void WithNumber(const Folder::Rule& rule, Use use) {
  if (!rule.exact) return use(double{});
  rule.dtype.starts_with("int") ? use(std::int64_t{}) : use(std::uint64_t{});
}

// Partials are up to three planes: how much was counted, its sum or extreme, and the sum of its
// squared distances from its own mean. An exact sum needs no count, and keeps in its place the
// same sum in floating point, which shows whether it has wrapped.
std::int64_t PlanesOf(Statistic statistic) {
  if (statistic == Statistic::kCount) return 1;
  return statistic == Statistic::kStd ? 3 : 2;
}

template <typename Number>
struct Planes {
  // Requires partials that are aligned for a double.
  Planes(const std::byte* partials, std::int64_t cells, Statistic statistic) {
    auto* first = const_cast<std::byte*>(partials);  // NOLINT: constant partials are only read.
    const auto plane = [&](std::int64_t i) {
      return first + std::min(i, PlanesOf(statistic) - 1) * cells * sizeof(double);
    };
    weight = reinterpret_cast<double*>(plane(0));
    value = reinterpret_cast<Number*>(plane(1));
    squares = reinterpret_cast<double*>(plane(2));
  }

  double* weight;
  Number* value;
  double* squares;
};

template <typename Number>
Number Plus(Number a, Number b) {
  if constexpr (std::is_integral_v<Number>) {
    return static_cast<Number>(static_cast<std::uint64_t>(a) + static_cast<std::uint64_t>(b));
  } else {
    return a + b;
  }
}

template <typename Number>
void KeepExtreme(Statistic statistic, double weight, Number value, double& seen, Number& best) {
  if (weight == 0) return;
  if (seen == 0 || (statistic == Statistic::kMin ? value < best : value > best)) best = value;
  seen = 1;
}

// Adds `term(i)` to `out[i * stride]` for each `i` below `count`.
template <typename Number, typename Term>
void AddTerms(Number* out, std::int64_t stride, std::int64_t count, Term term) {
  if (stride != 0) {  // Then it is one: the row's dimension is the last that has several cells.
    for (std::int64_t i = 0; i < count; ++i) out[i] = Plus<Number>(out[i], term(i));
    return;
  }
  std::array<Number, kLanes> lanes{};
  std::int64_t i = 0;
  for (; i + kLanes <= count; i += kLanes) {
    for (std::int64_t k = 0; k < kLanes; ++k) lanes[k] = Plus<Number>(lanes[k], term(i + k));
  }
  for (; i < count; ++i) lanes[0] = Plus<Number>(lanes[0], term(i));
  Number total{};
  for (const Number lane : lanes) total = Plus(total, lane);
  *out = Plus(*out, total);
}

// Some cells of one row. One that is left out has a value and a weight of zero.
template <typename Number>
struct Strip {
  std::int64_t count = 0;
  std::array<Number, kStripCells> values;
  std::array<double, kStripCells> weights;
};

template <typename Cell>
class Decoder {
 public:
  explicit Decoder(const Folder::Rule& rule) {
    for (const std::string& bytes : rule.missing) {
      std::memcpy(&missing_.emplace_back(), bytes.data(), sizeof(Cell));
    }
  }

  // Requires the strip's count and weights.
  template <typename Number>
  void Decode(const std::byte* first, std::int64_t stride, Strip<Number>& strip) const {
    const std::int64_t count = strip.count;
    std::array<Cell, kStripCells> cells;  // NOLINT: as many as are used are set below.
    if (stride == 1) std::memcpy(cells.data(), first, count * sizeof(Cell));
    for (std::int64_t i = 0; stride != 1 && i < count; ++i) {
      std::memcpy(&cells[i], first + i * stride * sizeof(Cell), sizeof(Cell));
    }
    for (const Cell missing : missing_) {
      for (std::int64_t i = 0; i < count; ++i) {
        strip.weights[i] = cells[i] == missing ? 0 : strip.weights[i];
      }
    }
    for (std::int64_t i = 0; i < count; ++i) {
      const auto value = static_cast<Number>(cells[i]);  // NOLINT: an int8 is no character.
      const double given = strip.weights[i];
      const double weight = value == value ? given : 0;  // NOLINT: this finds NaN.
      strip.weights[i] = weight;
      strip.values[i] = weight != 0 ? value : 0;
    }
  }

 private:
  std::vector<Cell> missing_;
};

template <typename Number>
void FoldStrip(Statistic statistic, const Strip<Number>& strip, const Planes<Number>& out,
               std::int64_t at, std::int64_t stride) {
  const auto& [count, values, weights] = strip;
  if (statistic == Statistic::kMin || statistic == Statistic::kMax) {
    for (std::int64_t i = 0, k = at; i < count; ++i, k += stride) {
      KeepExtreme(statistic, weights[i], values[i], out.weight[k], out.value[k]);
    }
  } else if (statistic == Statistic::kCount) {
    AddTerms(out.weight + at, stride, count, [&](auto i) { return weights[i] != 0 ? 1.0 : 0.0; });
  } else {
    AddTerms(out.weight + at, stride, count, [&](auto i) {
      return std::is_integral_v<Number> ? static_cast<double>(values[i]) : weights[i];
    });
    AddTerms(out.value + at, stride, count, [&](auto i) {
      return std::is_integral_v<Number> ? values[i] : static_cast<Number>(weights[i] * values[i]);
    });
  }
}

// A second pass, once the means are known, since a sum of plain squares loses a small spread.
template <typename Number>
void FoldSquares(const Strip<Number>& strip, const Planes<Number>& out, std::int64_t at,
                 std::int64_t stride) {
  const auto mean = [&](std::int64_t k) {
    return out.weight[k] != 0 ? static_cast<double>(out.value[k]) / out.weight[k] : 0;
  };
  const double shared = mean(at);
  AddTerms(out.squares + at, stride, strip.count, [&](auto i) {
    const double off = static_cast<double>(strip.values[i]) - (stride == 0 ? shared : mean(at + i));
    return strip.weights[i] * off * off;
  });
}

template <typename Cell, typename Number>
void FoldAs(const Folder::Rule& rule, const Box& part, const Dense<const std::byte>& cells,
            const Dense<const double>& weights, std::byte* partials) {
  const std::array placements{
      Placement(part, cells.box), Placement(part, part, rule.kept),
      Placement(part, rule.weighted ? weights.box : part, rule.weight_dims)};
  const int dim = RowDim(part);
  const std::int64_t length = part[dim].count();
  const std::int64_t cell_stride = placements[0].strides[dim];
  const std::int64_t out_stride = placements[1].strides[dim];
  const std::int64_t weight_stride = placements[2].strides[dim];
  const Planes<Number> out(partials, Along(part, rule.kept).cell_count(), rule.statistic);
  const Decoder<Cell> decoder(rule);
  Strip<Number> strip;  // NOLINT: as much as is used is set below.
  const auto pass = [&](auto fold) {
    ForEachRow(part, placements, [&](const auto& starts) {
      for (std::int64_t done = 0; done < length; done += kStripCells) {
        strip.count = std::min(kStripCells, length - done);
        if (weight_stride == 0) {
          std::fill_n(strip.weights.begin(), strip.count,
                      rule.weighted ? weights.values[starts[2]] : 1);
        } else {
          for (std::int64_t i = 0; i < strip.count; ++i)
            strip.weights[i] = weights.values[starts[2] + (done + i) * weight_stride];
        }
        decoder.Decode(cells.values + (starts[0] + done * cell_stride) * sizeof(Cell), cell_stride,
                       strip);
        fold(starts[1] + done * out_stride);
      }
    });
  };
  pass([&](std::int64_t at) { FoldStrip(rule.statistic, strip, out, at, out_stride); });
  if (rule.statistic == Statistic::kStd)
    pass([&](std::int64_t at) { FoldSquares(strip, out, at, out_stride); });
}

template <typename Number>
void MergeRow(Statistic statistic, const Planes<Number>& from, std::int64_t source,
              const Planes<Number>& into, std::int64_t target, std::int64_t stride,
              std::int64_t count) {
  const auto each = [&](auto merge) {
    for (std::int64_t i = 0; i < count; ++i) merge(source + i, target + i * stride);
  };
  if (statistic == Statistic::kMin || statistic == Statistic::kMax) {
    return each([&](auto f, auto t) {
      KeepExtreme(statistic, from.weight[f], from.value[f], into.weight[t], into.value[t]);
    });
  }
  if (statistic == Statistic::kStd) {
    each([&](auto f, auto t) {
      const double a = into.weight[t];
      const double b = from.weight[f];
      into.squares[t] += from.squares[f];
      if (a == 0 || b == 0) return;
      const double gap =
          static_cast<double>(from.value[f]) / b - static_cast<double>(into.value[t]) / a;
      into.squares[t] += gap * gap * (a * b / (a + b));
    });
  }
  each([&](auto f, auto t) { into.weight[t] += from.weight[f]; });
  if (statistic != Statistic::kCount)
    each([&](auto f, auto t) { into.value[t] = Plus(into.value[t], from.value[f]); });
}

double ValueOf(Statistic statistic, double weight, double value, double squares, double scale,
               double offset) {
  if (statistic == Statistic::kCount) return weight;
  if (statistic == Statistic::kSum) return value * scale + (offset != 0 ? weight * offset : 0);
  if (weight == 0) return std::numeric_limits<double>::quiet_NaN();
  if (statistic == Statistic::kStd) return std::sqrt(squares / weight) * std::abs(scale);
  return (statistic == Statistic::kMean ? value / weight : value) * scale + offset;
}

}  // namespace

Box Along(const Box& box, DimMask dims) {
  Box along = box;
  for (int d = 0; d < box.rank(); ++d) {
    if ((dims >> d & 1U) == 0) along[d] = {0, 1};
  }
  return along;
}

bool Folder::IsInteger(std::string_view dtype) {
  bool integer = false;
  WithCellType(dtype, [&]<typename Cell>(Cell) { integer = std::is_integral_v<Cell>; });
  return integer;
}

Result<Folder> Folder::Of(Rule rule, std::int64_t cell_bytes) {
  std::int64_t size = 0;
  WithCellType(rule.dtype, [&](auto cell) { size = sizeof(cell); });
  if (size != cell_bytes) {
    return Error(
        Code::kInvalidArgument,
        "only integers, floats and booleans can be reduced, not {}-byte cells of type '{}'",
        cell_bytes, rule.dtype);
  }
  const auto is_cell = [&](const std::string& bytes) { return std::ssize(bytes) == size; };
  if (rule.missing.size() > kMaxMissing || !std::ranges::all_of(rule.missing, is_cell)) {
    return Error(Code::kInvalidArgument,
                 "up to {} values may stand for missing cells, each of {} bytes", kMaxMissing,
                 size);
  }
  if (rule.statistic > Statistic::kStd || (rule.exact && !IsInteger(rule.dtype)) ||
      (!rule.weighted && rule.weight_dims != 0)) {
    return Error(Code::kInvalidArgument, "there is no such statistic");
  }
  return Folder(std::move(rule));
}

std::int64_t Folder::PartialBytes(const Box& box) const {
  return Along(box, rule_.kept).cell_count() * PlanesOf(rule_.statistic) *
         std::int64_t{sizeof(double)};
}

void Folder::Fold(const Box& part, Dense<const std::byte> cells, Dense<const double> weights,
                  std::byte* out) const {
  std::memset(out, 0, PartialBytes(part));
  WithCellType(rule_.dtype, [&]<typename Cell>(Cell) {
    if constexpr (std::is_integral_v<Cell>) {
      using Whole = std::conditional_t<std::is_signed_v<Cell>, std::int64_t, std::uint64_t>;
      if (rule_.exact) return FoldAs<Cell, Whole>(rule_, part, cells, weights, out);
    }
    FoldAs<Cell, double>(rule_, part, cells, weights, out);
  });
}

void Folder::Merge(Dense<const std::byte> from, Dense<std::byte> into) const {
  const Box part = Along(from.box, rule_.kept);
  const Box whole = Along(into.box, rule_.kept);
  const std::array placements{Placement(part, part), Placement(part, whole)};
  const int dim = RowDim(part);
  WithNumber(rule_, [&]<typename Number>(Number) {
    const Planes<Number> source(from.values, part.cell_count(), rule_.statistic);
    const Planes<Number> target(into.values, whole.cell_count(), rule_.statistic);
    ForEachRow(part, placements, [&](const auto& starts) {
      MergeRow(rule_.statistic, source, starts[0], target, starts[1], placements[1].strides[dim],
               part[dim].count());
    });
  });
}

Reduced Folder::Finish(std::span<const std::byte> partials, double scale, double offset) const {
  const Statistic statistic = rule_.statistic;
  const std::int64_t cells =
      std::ssize(partials) / PlanesOf(statistic) / std::int64_t{sizeof(double)};
  Reduced reduced{.values = std::vector<double>(cells),
                  .dtype = scale == 1 && offset == 0 ? rule_.dtype : "",
                  .may_be_missing = !rule_.missing.empty()};
  WithNumber(rule_, [&]<typename Number>(Number) {
    const Planes<Number> planes(partials.data(), cells, statistic);
    for (std::int64_t i = 0; i < cells; ++i) {
      reduced.values[i] = ValueOf(statistic, planes.weight[i], static_cast<double>(planes.value[i]),
                                  planes.squares[i], scale, offset);
    }
    if (statistic == Statistic::kCount) {
      reduced.integers.assign(planes.weight, planes.weight + cells);
    } else if (rule_.exact) {
      reduced.integers.assign(planes.value, planes.value + cells);
    }
    for (std::int64_t i = 0; rule_.exact && statistic == Statistic::kSum && i < cells; ++i) {
      if (std::abs(planes.weight[i] - reduced.values[i]) < 0x1.fp63) continue;
      reduced.values[i] = planes.weight[i];
      reduced.integers.clear();
    }
  });
  return reduced;
}

}  // namespace upwell
