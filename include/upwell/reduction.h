// Statistics of a box's cells, which the nodes work out where the cells lie.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace upwell {

// The numbers travel on the wire. `kStd` divides by the count, as NumPy does by default.
enum class Statistic : std::uint8_t {
  kSum = 0,
  kMean = 1,
  kMin = 2,
  kMax = 3,
  kCount = 4,
  kStd = 5
};

struct Reduction {
  Statistic statistic = Statistic::kMean;
  std::vector<int> over;  // The dimensions to reduce. The result keeps the others.

  // Dense and in C order over `weight_dims`, which ascend, with the box's counts along them. A cell
  // whose weight is zero or NaN is left out. That is all they do to a count, minimum or maximum.
  std::span<const double> weights = {};
  std::vector<int> weight_dims = {};

  // Whether to do as xarray does with the array's fill value and attributes: to leave out the cells
  // that they call missing, and to unpack the others. The fields below then add to or overrule
  // them.
  bool decode = true;

  // These cells are left out, as NaN is. Each is the bytes of one cell.
  std::vector<std::string> missing = {};
  bool fill_is_missing = true;  // A fill value of zero never is.

  // A cell stands for `cell * scale + offset`.
  double scale = 1;
  double offset = 0;
  std::string dtype = {};  // Reads the cells as another type of the same size, if not empty.
};

// Dense and in C order over the dimensions that were kept.
struct Reduced {
  // Where every cell was left out, a sum or count is zero, and the others are NaN.
  std::vector<double> values;
  // The same exactly, for a count, and for the minimum, maximum or unweighted sum of integers that
  // are not scaled. Otherwise empty. Unsigned cells give the bits of a uint64. It is also empty if
  // a sum does not fit in 64 bits.
  std::vector<std::int64_t> integers = {};
  // The type that the cells were read as, or empty if they were unpacked.
  std::string dtype;
  bool may_be_missing = false;  // Whether any cell but NaN would have been left out.
};

}  // namespace upwell
