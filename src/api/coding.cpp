#include "api/coding.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <cmath>
#include <cstring>

#include "api/attribute_text.h"
#include "base/status.h"
#include "grid/cell_types.h"

namespace upwell {
namespace {

using Numbers = std::vector<long double>;  // Holds any 64-bit integer exactly.

// From JSON as python/upwell/_attributes.py writes it. Whatever is no number is left out.
void CollectNumbers(const nlohmann::json& value, Numbers& numbers) {
  if (value.is_number_unsigned()) {
    numbers.push_back(value.get<std::uint64_t>());
  } else if (value.is_number_integer()) {
    numbers.push_back(value.get<std::int64_t>());
  } else if (value.is_number_float()) {
    numbers.push_back(value.get<double>());
  } else if (value.is_array()) {
    for (const auto& item : value) CollectNumbers(item, numbers);
  } else if (value.contains("value")) {
    CollectNumbers(value["value"], numbers);
  } else if (value.contains("hex") && value["hex"].is_string() && value.contains("dtype")) {
    const std::string bytes = absl::HexStringToBytes(value["hex"].get<std::string>());
    const auto add = [&]<typename Float>(Float number) {
      for (std::size_t at = 0; at + sizeof number <= bytes.size(); at += sizeof number) {
        std::memcpy(&number, &bytes[at], sizeof number);
        numbers.push_back(number);
      }
    };
    if (value["dtype"] == "<f4") add(float{});
    if (value["dtype"] == "<f8") add(double{});
  }
}

Numbers NumbersOf(const Attributes& attributes, const std::string& key) {
  Numbers numbers;
  const auto found = attributes.find(key);
  if (found == attributes.end()) return numbers;
  const auto value = nlohmann::json::parse(found->second, nullptr, /*allow_exceptions=*/false);
  if (!value.is_discarded()) {
    CollectNumbers(value, numbers);
    return numbers;
  }
  // Python writes NaN and Infinity, which JSON lacks.
  for (const auto word : absl::StrSplit(found->second, absl::ByAnyChar("[], "))) {
    if (double number = 0; absl::SimpleAtod(word, &number)) numbers.push_back(number);
  }
  return numbers;
}

std::string CountedAs(const ArraySpec& spec) {
  const std::string is_unsigned = TextOf(spec.attributes, "_Unsigned");
  if (is_unsigned == "true" && spec.dtype.starts_with("int")) return "u" + spec.dtype;
  if (is_unsigned == "false" && spec.dtype.starts_with("uint")) return spec.dtype.substr(1);
  return spec.dtype;
}

}  // namespace

std::optional<std::string> CellEqualTo(long double number, std::string_view dtype, bool rounds) {
  std::optional<std::string> bytes;
  WithCellType(dtype, [&]<typename Cell>(Cell cell) {
    if constexpr (std::is_integral_v<Cell>) {
      using Limits = std::numeric_limits<Cell>;
      if (!(number >= Limits::min() && number <= Limits::max())) return;
      rounds = false;
    }
    cell = static_cast<Cell>(number);
    if (static_cast<long double>(cell) == number || (rounds && !std::isnan(number))) {
      bytes.emplace(reinterpret_cast<const char*>(&cell), sizeof cell);
    }
  });
  return bytes;
}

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
    leave_out(CellEqualTo(number, reduction.dtype, /*rounds=*/hand_made));
  }
  if (is_time || TextOf(attributes, "units").find(" since ") != std::string::npos ||
      TextOf(attributes, "dtype").starts_with("timedelta64")) {
    if (reduction.dtype == "int64") leave_out(CellEqualTo(INT64_MIN, "int64", false));  // NaT.
  }
  if (reduction.scale != 1 || reduction.offset != 0) return reduction;
  for (const auto& [key, factor] :
       {std::pair{"scale_factor", &reduction.scale}, {"add_offset", &reduction.offset}}) {
    if (!attributes.contains(key)) continue;
    const Numbers numbers = NumbersOf(attributes, key);
    if (numbers.size() != 1) {
      return Error(Code::kInvalidArgument, "the {} of '{}' is not one number", key, spec.name);
    }
    *factor = static_cast<double>(numbers[0]);
  }
  return reduction;
}

}  // namespace upwell
