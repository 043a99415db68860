#include "api/coding.h"

#include <cmath>

#include "base/status.h"
#include "grid/attribute_numbers.h"
#include "grid/attribute_text.h"

namespace upwell {
namespace {

std::string CountedAs(const ArraySpec& spec) {
  const std::string is_unsigned = TextOf(spec.attributes, "_Unsigned");
  if (is_unsigned == "true" && spec.dtype.starts_with("int")) return "u" + spec.dtype;
  if (is_unsigned == "false" && spec.dtype.starts_with("uint")) return spec.dtype.substr(1);
  return spec.dtype;
}

}  // namespace

Result<Reduction> WithCoding(Reduction reduction, const ArraySpec& spec) {
  const Attributes& attributes = spec.attributes;
  const Statistic statistic = reduction.statistic;
  const bool is_time = spec.dtype.starts_with("datetime64") || spec.dtype.starts_with("timedelta");
  if (reduction.dtype.empty()) {
    const bool compares = statistic == Statistic::kMin || statistic == Statistic::kMax ||
                          statistic == Statistic::kCount;
    reduction.dtype = is_time && compares ? "int64" : CountedAs(spec);
  }
  const auto leave_out = [&](const std::optional<std::string>& cell) {
    if (cell && std::ranges::count(reduction.missing, *cell) == 0) {
      reduction.missing.push_back(*cell);
    }
  };
  // In an array from a file or a dataset, the attributes alone say what is missing.
  const bool hand_made = !attributes.contains("upwell:attributes");
  if (hand_made && reduction.fill_is_missing && spec.dtype != "bool" &&
      spec.fill_value.find_first_not_of('\0') != std::string::npos) {
    leave_out(spec.fill_value);
  }
  for (const long double number : NumbersOf(attributes, "_FillValue")) {
    leave_out(CellEqualTo(number, spec.dtype, /*rounds=*/true));
    leave_out(CellEqualTo(number, reduction.dtype, /*rounds=*/true));
  }
  for (const long double number : NumbersOf(attributes, "missing_value")) {
    const auto cell = CellEqualTo(number, reduction.dtype, /*rounds=*/true);
    const auto infinity = CellEqualTo(std::copysign(HUGE_VALL, number), reduction.dtype, false);
    // To xarray, a marker that is too large for the type is not an infinity.
    if (hand_made || std::isinf(number) || cell != infinity) leave_out(cell);
  }
  if (is_time || TextOf(attributes, "units").find(" since ") != std::string::npos ||
      TextOf(attributes, "dtype").starts_with("timedelta64")) {
    if (reduction.dtype == "int64") leave_out(CellEqualTo(INT64_MIN, "int64", false));  // NaT.
  }
  if (reduction.scale != 1 || reduction.offset != 0) return reduction;
  for (const auto& [key, factor] :
       {std::pair{"scale_factor", &reduction.scale}, {"add_offset", &reduction.offset}}) {
    if (!attributes.contains(key)) continue;
    const AttributeNumbers numbers = NumbersOf(attributes, key);
    if (numbers.size() != 1) {
      return Error(Code::kInvalidArgument, "the {} of '{}' is not one number", key, spec.name);
    }
    *factor = static_cast<double>(numbers[0]);
  }
  return reduction;
}

}  // namespace upwell
