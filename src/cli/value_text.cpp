#include "cli/value_text.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include <map>

#include "grid/spec.h"
#include "report/json.h"

namespace upwell {
namespace {

template <typename Number>
Number As(std::string_view cell) {
  Number number{};
  cell.copy(reinterpret_cast<char*>(&number), sizeof number);
  return number;
}

// Requires a cell of at least one byte.
std::string FormatCell(std::string_view dtype, std::string_view cell) {
  if (dtype == "bool") return cell[0] != 0 ? "True" : "False";
  if (dtype == "float16") return fmt::to_string(static_cast<float>(As<_Float16>(cell)));
  if (dtype == "float32") return fmt::to_string(As<float>(cell));
  if (dtype == "float64") return fmt::to_string(As<double>(cell));
  if (dtype.starts_with("complex")) {
    const std::size_t half = cell.size() / 2;
    const std::string_view part = half == sizeof(float) ? "float32" : "float64";
    const std::string imaginary = FormatCell(part, cell.substr(half));
    return FormatCell(part, cell) + (imaginary.starts_with('-') ? "" : "+") + imaginary + "j";
  }
  if (dtype.starts_with("uint")) return fmt::to_string(As<std::uint64_t>(cell));
  if (dtype.starts_with('S')) return fmt::format("{:?}", cell.substr(0, cell.find('\0')));
  if (dtype.starts_with('U')) {
    std::string text;
    for (; As<char32_t>(cell) != 0; cell.remove_prefix(sizeof(char32_t))) {
      const auto letter = As<std::uint32_t>(cell);
      text += letter < 128 ? std::string(1, static_cast<char>(letter))
                           : fmt::format("<U+{:04X}>", letter);
    }
    return fmt::format("{:?}", text);
  }
  const auto unused_bits = static_cast<int>(64 - 8 * std::min<std::size_t>(cell.size(), 8));
  const std::int64_t number = As<std::int64_t>(cell) << unused_bits >> unused_bits;
  return number == INT64_MIN && !dtype.starts_with("int") ? "NaT" : fmt::to_string(number);
}

// From NumPy's short form, such as "<f4". Empty if it is no number or time.
std::string DtypeName(const std::string& code) {
  static const std::map<char, std::string> kKinds{{'i', "int"},        {'u', "uint"},
                                                  {'f', "float"},      {'c', "complex"},
                                                  {'M', "datetime64"}, {'m', "timedelta64"}};
  if (code.size() < 3 || code[0] == '>' || !kKinds.contains(code[1])) return "";
  int bytes = 0;
  const bool sized = absl::SimpleAtoi(code.substr(2), &bytes) && bytes > 0 && bytes <= 16;
  return kKinds.at(code[1]) + (sized ? fmt::to_string(8 * bytes) : code.substr(3));
}

// What python/upwell/_attributes.py writes for NumPy's values.
std::optional<std::string> FormatTyped(const Json& packed) {
  const std::string kind = packed.value("$type", "");
  if (kind != "scalar" && kind != "array") return std::nullopt;
  const std::string dtype = DtypeName(packed.at("dtype"));
  const Result<std::int64_t> size = CellBytesOf(dtype);
  if (!size.ok())
    return packed.contains("value") ? std::optional(Dump(packed["value"])) : std::nullopt;
  std::vector<std::string> cells;
  if (packed.contains("hex")) {
    const std::string bytes = absl::HexStringToBytes(packed["hex"].get<std::string>());
    for (std::string_view rest = bytes; std::ssize(rest) >= *size; rest.remove_prefix(*size)) {
      cells.push_back(FormatCell(dtype, rest.substr(0, *size)));
    }
  } else {
    for (const Json& number : packed.at("value")) {
      const bool is_short = dtype == "float32" && number.is_number();
      cells.push_back(is_short ? fmt::to_string(number.get<float>()) : Dump(number));
    }
  }
  const std::string text = fmt::to_string(fmt::join(cells, ", "));
  return fmt::format("{} ({})", kind == "array" ? "[" + text + "]" : text, dtype);
}

}  // namespace

std::string FormatFill(const ArraySpec& spec) {
  return FormatCell(spec.dtype, spec.fill_value.empty() ? std::string(16, '\0') : spec.fill_value);
}

std::string FormatAttribute(const std::string& stored) {
  if (!stored.starts_with('{')) return stored;
  try {
    return FormatTyped(Json::parse(stored)).value_or(stored);
  } catch (const Json::exception&) {  // Any client may store any text.
    return stored;
  }
}

}  // namespace upwell
