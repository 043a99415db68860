#include "grid/packed_fill.h"

#include <algorithm>

#include "grid/attribute_numbers.h"
#include "grid/attribute_text.h"
#include "grid/dtype.h"

namespace upwell {
namespace {

bool HasFactors(const Attributes& attributes) {
  return attributes.contains("scale_factor") || attributes.contains("add_offset");
}

bool CountsInIntegers(std::string_view dtype) {
  return dtype.starts_with("int") || dtype.starts_with("uint");
}

}  // namespace

bool IsBarePacking(const Attributes& attributes, std::string_view dtype) {
  return CountsInIntegers(dtype) && HasFactors(attributes) && MarkersOf(attributes, dtype).empty();
}

bool IsHandMade(const ArraySpec& spec) { return !spec.attributes.contains("upwell:attributes"); }

Result<std::string> FillOfBarePacking(const ArraySpec& spec) {
  UPWELL_LET(zero, DefaultFillOf(spec.dtype));
  if (zero.size() == 1) {
    return Error(Code::kInvalidArgument,
                 "it is packed in bytes, so its unwritten cells would read as values; give the "
                 "fill_value that marks them, or 0 if every count is a value");
  }
  const bool is_wide = zero.size() == sizeof(std::int64_t);
  if (spec.dtype.starts_with('u') || TextOf(spec.attributes, "_Unsigned") == "true")
    return (is_wide ? "\xfe" : "\xff") + std::string(zero.size() - 1, '\xff');
  return (is_wide ? "\x02" : "\x01") + zero.substr(2) + "\x80";
}

bool UnpacksItsFill(const ArraySpec& spec) {
  const bool is_zero = spec.fill_value.find_first_not_of('\0') == std::string::npos;
  return CountsInIntegers(spec.dtype) && HasFactors(spec.attributes) &&
         (is_zero || !IsHandMade(spec)) &&
         std::ranges::count(MarkersOf(spec.attributes, spec.dtype), spec.fill_value) == 0;
}

Status CheckMayBeUnwritten(const ArraySpec& spec) {
  if (!UnpacksItsFill(spec)) return {};
  return Error(Code::kInvalidArgument,
               "'{}' is packed with no marker, so its unwritten cells would read as values; "
               "append its steps, or if no value has the count of its fill_value, first set its "
               "attribute _FillValue to that",
               spec.name);
}

}  // namespace upwell
