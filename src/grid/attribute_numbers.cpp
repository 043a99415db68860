#include "grid/attribute_numbers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <cstring>
#include <nlohmann/json.hpp>

#include "grid/cell_types.h"

namespace upwell {
namespace {

// A client's text may be nested more deeply than a node's stack could follow.
constexpr int kMaxNumberDepth = 16;

// From JSON as python/upwell/_attributes.py writes it.
void CollectNumbers(const nlohmann::json& value, Level level, AttributeNumbers& numbers,
                    int depth = 0) {
  if (depth > kMaxNumberDepth) return;
  if (value.is_number_unsigned()) {
    numbers.push_back(value.get<std::uint64_t>());
  } else if (value.is_number_integer()) {
    numbers.push_back(value.get<std::int64_t>());
  } else if (value.is_number_float()) {
    numbers.push_back(value.get<double>());
  } else if (value.is_array()) {
    for (const auto& item : value) CollectNumbers(item, level, numbers, depth + 1);
  } else if (value.contains("value")) {
    CollectNumbers(value["value"], level, numbers, depth + 1);
  } else if (value.contains("hex") && value["hex"].is_string() && value.contains("dtype")) {
    const std::string hex = value["hex"].get<std::string>();
    if (!std::ranges::all_of(hex, absl::ascii_isxdigit)) return;
    std::string bytes = absl::HexStringToBytes(hex);
    const auto add = [&]<typename Float>(const std::string& type, Float number) {
      const bool is_big = level >= Level::kRelease06 && value["dtype"] == ">" + type;
      if (!is_big && value["dtype"] != "<" + type) return;
      for (std::size_t at = 0; at + sizeof number <= bytes.size(); at += sizeof number) {
        if (is_big) std::reverse(&bytes[at], &bytes[at] + sizeof number);
        std::memcpy(&number, &bytes[at], sizeof number);
        numbers.push_back(number);
      }
    };
    add("f2", _Float16{});
    add("f4", float{});
    add("f8", double{});
  }
}

// Python writes NaN and Infinity, which JSON lacks.
std::string AsStrictJson(const std::string& text) {
  return absl::StrReplaceAll(text, {{"NaN", R"({"dtype":"<f2","hex":"007e"})"},
                                    {"-Infinity", R"({"dtype":"<f2","hex":"00fc"})"},
                                    {"Infinity", R"({"dtype":"<f2","hex":"007c"})"}});
}

}  // namespace

AttributeNumbers NumbersOf(const Attributes& attributes, const std::string& key, Level level) {
  AttributeNumbers numbers;
  const auto found = attributes.find(key);
  if (found == attributes.end()) return numbers;
  auto value = nlohmann::json::parse(found->second, nullptr, /*allow_exceptions=*/false);
  if (value.is_discarded() && level >= Level::kRelease06)
    value = nlohmann::json::parse(AsStrictJson(found->second), nullptr, /*allow_exceptions=*/false);
  if (!value.is_discarded()) {
    CollectNumbers(value, level, numbers);
    return numbers;
  }
  // Another language's client may write text that is not JSON.
  for (const auto word : absl::StrSplit(found->second, absl::ByAnyChar("[], "))) {
    if (double number = 0; absl::SimpleAtod(word, &number)) numbers.push_back(number);
  }
  return numbers;
}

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

std::vector<std::string> MarkersOf(const Attributes& attributes, std::string_view dtype,
                                   Level level) {
  std::vector<std::string> markers;
  for (const char* key : {"_FillValue", "missing_value"}) {
    for (const long double number : NumbersOf(attributes, key, level)) {
      if (auto cell = CellEqualTo(number, dtype, /*rounds=*/true)) markers.push_back(*cell);
    }
  }
  return markers;
}

}  // namespace upwell
