#include "base/sizes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include <charconv>
#include <cmath>
#include <map>

#include "base/status.h"

namespace upwell {
namespace typed {

std::optional<Quantity> Split(std::string_view typed) {
  std::string text = absl::StrReplaceAll(std::string(typed), {{"\u00a0", " "}, {"\u202f", " "}});
  absl::StripAsciiWhitespace(&text);
  Quantity quantity;
  const char* last = text.data() + text.size();
  const auto [end, error] = std::from_chars(text.data(), last, quantity.number);
  if (error != std::errc() || !std::isfinite(quantity.number) || quantity.number < 0) return {};
  quantity.unit = absl::StrReplaceAll(std::string(end, last), {{" ", ""}});
  return quantity;
}

std::optional<double> BytesIn(const std::string& unit) {
  if (unit.empty() || unit == "b" || unit == "byte" || unit == "bytes") return 1;
  const std::size_t prefix = std::string_view("kmgtp").find(unit.front());
  if (prefix == std::string_view::npos) return {};
  const std::string rest = unit.substr(1);
  if (rest == "b" || rest == "byte" || rest == "bytes") return std::pow(1000, prefix + 1);
  if (rest.empty() || rest == "i" || rest == "ib") return std::pow(1024, prefix + 1);
  return {};
}

Status NotA(std::string_view text, std::string_view kind, std::string_view examples) {
  return Error(Code::kInvalidArgument, "{:?} is not {}; write it as in {}", text, kind, examples);
}

Result<std::int64_t> Whole(std::string_view text, double value) {
  if (value >= 0x1p62) return Error(Code::kInvalidArgument, "{:?} is too large", text);
  return static_cast<std::int64_t>(value > 0 ? std::max(1.0, std::round(value)) : 0);
}

}  // namespace typed

Result<Duration> ParseDuration(std::string_view text) {
  static const auto& kUnits = *new std::map<std::string, Duration>{
      {"us", 1us},       {"µs", 1us},    {"ms", 1ms},     {"msec", 1ms}, {"s", 1s},
      {"sec", 1s},       {"second", 1s}, {"seconds", 1s}, {"m", 1min},   {"min", 1min},
      {"h", 1h},         {"d", 24h},     {"day", 24h},    {"days", 24h}, {"minute", 1min},
      {"minutes", 1min}, {"hour", 1h},   {"hours", 1h}};
  const auto quantity = typed::Split(text);
  if (quantity && quantity->number == 0 && quantity->unit.empty()) return Duration(0);
  if (quantity && quantity->unit == "M") {
    return Error(Code::kInvalidArgument, "{:?} could mean minutes or months; write min, or days",
                 text);
  }
  const auto unit = quantity ? kUnits.find(absl::AsciiStrToLower(quantity->unit)) : kUnits.end();
  if (unit == kUnits.end()) return typed::NotA(text, "a duration", "20ms, 1.5s or 2min");
  UPWELL_LET(nanoseconds, typed::Whole(text, quantity->number * unit->second.count()));
  return Duration(nanoseconds);
}

Result<std::int64_t> ParseSize(std::string_view text) {
  const auto quantity = typed::Split(text);
  const auto scale =
      quantity ? typed::BytesIn(absl::AsciiStrToLower(quantity->unit)) : std::nullopt;
  if (!scale) return typed::NotA(text, "a size", "512MiB, 256GB or 1.5 TiB");
  return typed::Whole(text, quantity->number * *scale);
}

}  // namespace upwell
