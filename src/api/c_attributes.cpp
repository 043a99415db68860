// The C client's attributes, in the JSON that python/upwell/_attributes.py reads.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <cmath>
#include <complex>
#include <nlohmann/json.hpp>

#include "api/c_handles.h"
#include "base/limits.h"
#include "grid/attribute_numbers.h"
#include "grid/attribute_text.h"
#include "grid/cell_types.h"
#include "grid/dtype.h"

// NOLINTBEGIN(readability-identifier-naming): the names are C's.
namespace upwell {
namespace {

using Json = nlohmann::json;

// JSON has no NaN, infinity or complex number, so those go as their bytes.
template <typename Number>
Json Pack(char kind, const void* values, std::size_t count) {
  const std::span bytes(static_cast<const unsigned char*>(values), count * sizeof(Number));
  Json packed = {{"$type", count == 1 ? "scalar" : "array"},
                 {"dtype", fmt::format("<{}{}", kind, sizeof(Number))},
                 {"shape", count == 1 ? Json::array() : Json::array({count})}};
  if constexpr (std::is_arithmetic_v<Number>) {
    std::vector<Number> numbers(count);
    std::ranges::copy(bytes, reinterpret_cast<unsigned char*>(numbers.data()));
    if (std::ranges::all_of(numbers, [](Number number) { return std::isfinite(number); })) {
      packed["value"] = count == 1 ? Json(numbers[0]) : Json(numbers);
      return packed;
    }
  }
  packed["hex"] = fmt::format("{:02x}", fmt::join(bytes, ""));
  return packed;
}

Result<Json> Typed(std::string_view dtype, const void* values, std::size_t count) {
  if (values == nullptr && count > 0) return Status(Code::kInvalidArgument, "the values are null");
  if (count > kMaxAttributeBytes) {
    return Error(Code::kLimitExceeded, "attributes may take {} KiB", kMaxAttributeBytes / kKiB);
  }
  Json packed;
  WithCellType(dtype, [&]<typename Number>(Number) {
    if constexpr (!std::is_same_v<Number, _Float16>) packed = Pack<Number>(dtype[0], values, count);
  });
  if (!packed.is_null() && dtype != "bool") return packed;
  if (dtype == "complex64") return Pack<std::complex<float>>('c', values, count);
  if (dtype == "complex128") return Pack<std::complex<double>>('c', values, count);
  return Error(Code::kInvalidArgument, "an attribute holds text or numbers, not '{}'", dtype);
}

Status Set(const Cluster& cluster, edit::SetAttributes edit, const char* name,
           const Result<Json>& value) {
  UPWELL_TRY(value);
  try {
    edit.set[name] = value->dump();
  } catch (const Json::type_error&) {
    return Status(Code::kInvalidArgument, "an attribute's text must be UTF-8");
  }
  return cluster.Commit({.edits = {std::move(edit)}});
}

Status Set(const upwell_array& array, const char* name, const Result<Json>& value) {
  return Set(array.cluster, {.array = array.opened->id}, name, value);
}

Status Set(const upwell_group& group, const char* name, const Result<Json>& value) {
  return Set(group.cluster, {.group = group.name}, name, value);
}

bool HasOnlyNumbers(const Json& value) {
  if (value.is_array()) return std::ranges::all_of(value, HasOnlyNumbers);
  if (!value.contains("$type")) return value.is_number();
  if (value["$type"] == "complex" || value["$type"] == "dict") return false;
  if (value.contains("value")) return HasOnlyNumbers(value["value"]);
  return value.contains("dtype") && (value["dtype"] == "<f4" || value["dtype"] == "<f8");
}

bool IsNumeric(const std::string& stored) {
  const Json value = Json::parse(stored, nullptr, /*allow_exceptions=*/false);
  if (!value.is_discarded()) return HasOnlyNumbers(value);
  // Python writes NaN and Infinity, which JSON lacks.
  const std::vector<std::string> words =
      absl::StrSplit(stored, absl::ByAnyChar("[], "), absl::SkipEmpty());
  double unused = 0;
  return !words.empty() && std::ranges::all_of(words, [&](const std::string& word) {
    return absl::SimpleAtod(word, &unused);
  });
}

Result<std::string> CellsOf(const AttributeNumbers& numbers, const std::string& dtype) {
  const auto infinity = CellEqualTo(HUGE_VALL, dtype, /*rounds=*/false);
  std::string cells;
  for (const long double number : numbers) {
    auto cell = CellEqualTo(number, dtype, /*rounds=*/true);
    if (infinity && std::isnan(number)) cell = *DefaultFillOf(dtype);
    const bool overflows = infinity && std::isfinite(number) &&
                           CellEqualTo(std::abs(number), dtype, /*rounds=*/true) == infinity;
    if (!cell || overflows)
      return Error(Code::kInvalidArgument, "{} cannot hold the attribute's {}", dtype, number);
    cells += *cell;
  }
  return cells;
}

Status Get(const Attributes& attributes, const std::string& name, const std::string& dtype,
           void* values, std::size_t& count) {
  const auto found = attributes.find(name);
  if (found == attributes.end()) return Error(Code::kNotFound, "there is no attribute '{}'", name);
  const bool numeric = IsNumeric(found->second);
  const AttributeNumbers numbers = NumbersOf(attributes, name);
  std::string bytes = TextOf(attributes, name);
  if (bytes.empty() && found->second != R"("")") bytes = found->second;
  const std::size_t room = std::exchange(count, numeric ? numbers.size() : bytes.size());
  if (values == nullptr) return {};
  if (numeric == (dtype == "text")) {
    return Error(Code::kInvalidArgument, "the attribute '{}' holds {}, not {}", name,
                 numeric ? "numbers" : "text", dtype);
  }
  if (count > room) {
    return Error(Code::kInvalidArgument, "the attribute '{}' has a length of {}, but {} would fit",
                 name, count, room);
  }
  if (numeric) {
    UPWELL_LET(cells, CellsOf(numbers, dtype));
    bytes = std::move(cells);
  }
  std::ranges::copy(bytes, static_cast<char*>(values));
  return {};
}

}  // namespace

extern "C" {

upwell_code upwell_set_text(const upwell_array* array, const char* attribute, const char* text) {
  return Report({array, attribute, text}, [&] { return Set(*array, attribute, Json(text)); });
}

upwell_code upwell_set_number(const upwell_array* array, const char* attribute, double number) {
  return Report({array, attribute}, [&]() -> Status {
    if (!std::isfinite(number)) return {Code::kInvalidArgument, "the number must be finite"};
    return Set(*array, attribute, Json(number));
  });
}

upwell_code upwell_set_attribute(const upwell_array* array, const char* attribute,
                                 const char* dtype, const void* values, size_t count) {
  return Report({array, attribute, dtype},
                [&] { return Set(*array, attribute, Typed(dtype, values, count)); });
}

upwell_code upwell_group_set_text(const upwell_group* group, const char* attribute,
                                  const char* text) {
  return Report({group, attribute, text}, [&] { return Set(*group, attribute, Json(text)); });
}

upwell_code upwell_group_set_attribute(const upwell_group* group, const char* attribute,
                                       const char* dtype, const void* values, size_t count) {
  return Report({group, attribute, dtype},
                [&] { return Set(*group, attribute, Typed(dtype, values, count)); });
}

upwell_code upwell_get_attribute(const upwell_array* array, const char* attribute,
                                 const char* dtype, void* values, size_t* count) {
  return Report({array, attribute, dtype, count}, [&]() -> Status {
    UPWELL_LET(info, array->array.Refresh());
    return Get(info->spec.attributes, attribute, dtype, values, *count);
  });
}

upwell_code upwell_group_get_attribute(const upwell_group* group, const char* attribute,
                                       const char* dtype, void* values, size_t* count) {
  return Report({group, attribute, dtype, count}, [&]() -> Status {
    UPWELL_LET(listing, group->cluster.List(group->name, nullptr, 0));
    return Get(listing.groups[listing.name], attribute, dtype, values, *count);
  });
}

}  // extern "C"
}  // namespace upwell
// NOLINTEND(readability-identifier-naming)
