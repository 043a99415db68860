// Folds cells into partial statistics, and merges those.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "upwell/box.h"
#include "upwell/reduction.h"
#include "upwell/result.h"

namespace upwell {

// Bit `d` stands for dimension `d`.
using DimMask = std::uint32_t;

// The same box, with one cell along each dimension that is not in `dims`.
Box Along(const Box& box, DimMask dims);

// Some dense values and the box that they belong to.
template <typename Value>
struct Dense {
  Box box;
  Value* values = nullptr;
};

// The partials of a box are a few 8-byte numbers for each of its cells along the kept dimensions.
// Every step has a fixed order, so the same calls give the same bits on any machine. A constant.
class Folder {
 public:
  static constexpr std::size_t kMaxMissing = 8;

  struct Rule {
    Statistic statistic = Statistic::kSum;
    std::string dtype;
    DimMask kept = 0;
    bool weighted = false;
    DimMask weight_dims = 0;
    bool exact = false;  // Works in integers. Only where `Reduced::integers` says so.
    std::vector<std::string> missing = {};
  };

  // Fails unless the rule suits cells of that size.
  static Result<Folder> Of(Rule rule, std::int64_t cell_bytes);
  static bool IsInteger(std::string_view dtype);

  const Rule& rule() const { return rule_; }
  std::int64_t PartialBytes(const Box& box) const;

  // Sets `out` to the partials of `part`, which must lie in the cells' box. Weights are over
  // `Along(weights.box, weight_dims)`, and must be finite.
  void Fold(const Box& part, Dense<const std::byte> cells, Dense<const double> weights,
            std::byte* out) const;
  // Adds the partials of a box to those of one that holds it. All zeros are those of no cells.
  void Merge(Dense<const std::byte> from, Dense<std::byte> into) const;
  Reduced Finish(std::span<const std::byte> partials, double scale, double offset) const;

 private:
  explicit Folder(Rule rule) : rule_(std::move(rule)) {}

  Rule rule_;
};

}  // namespace upwell
