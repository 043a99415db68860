// Reads numbers, sizes, rates and durations as people type them, and writes them for people.
#include "config/quantity.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>

#include <array>
#include <charconv>
#include <cmath>
#include <map>
#include <optional>

#include "base/status.h"

namespace upwell {
namespace {

struct Quantity {
  double number = 0;
  std::string unit;  // Without spaces, in the case that was typed.
};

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

// Zero often means "no limit", so nothing else may round to it.
Result<std::int64_t> Whole(std::string_view text, double value) {
  if (value >= 0x1p62) return Error(Code::kInvalidArgument, "{:?} is too large", text);
  return static_cast<std::int64_t>(value > 0 ? std::max(1.0, std::round(value)) : 0);
}

}  // namespace

Result<std::int64_t> ParseInteger(std::string_view text, std::int64_t least, std::int64_t most) {
  std::int64_t value = 0;
  if (absl::SimpleAtoi(std::string(text), &value) && value >= least && value <= most) return value;
  return Error(Code::kInvalidArgument, "{:?} is not a whole number from {} to {}", text, least,
               most);
}

Result<bool> ParseSwitch(std::string_view text) {
  const std::string word = absl::AsciiStrToLower(std::string(text));
  if (word == "on" || word == "true" || word == "yes") return true;
  if (word == "off" || word == "false" || word == "no") return false;
  return Error(Code::kInvalidArgument, "{:?} is neither on nor off", text);
}

Result<Tier> ParseCacheTier(std::string_view text) {
  const std::string word = absl::AsciiStrToLower(std::string(text));
  if (word == "memory") return Tier::kMemory;
  if (word == "disk") return Tier::kDisk;
  return Error(Code::kInvalidArgument, "{:?} is neither memory nor disk", text);
}

Result<std::int64_t> ParseSize(std::string_view text) {
  const auto quantity = Split(text);
  const auto scale = quantity ? BytesIn(absl::AsciiStrToLower(quantity->unit)) : std::nullopt;
  if (!scale) return NotA(text, "a size", "512MiB, 256GB or 1.5 TiB");
  return Whole(text, quantity->number * *scale);
}

Result<std::int64_t> ParseRate(std::string_view text) {
  const Status malformed = NotA(text, "a rate", "200MB/s, 1.5 GiB/s or 10Gbit/s");
  const auto quantity = Split(text);
  if (!quantity) return malformed;
  const std::string& typed = quantity->unit;
  if (typed.size() > 1 && absl::ascii_isupper(typed.front()) && typed.substr(1) == "b/s") {
    return Error(Code::kInvalidArgument, "{0:?} could mean bits or bytes; write {1}bit/s or {1}B/s",
                 text, typed.front());
  }
  std::string unit = absl::AsciiStrToLower(typed);
  if (!CutSuffix(unit, "/s")) CutSuffix(unit, "/sec");
  const bool bits = CutSuffix(unit, "bit") || CutSuffix(unit, "bits") ||
                    (!typed.ends_with("Bps") && CutSuffix(unit, "bps"));
  if (!bits) CutSuffix(unit, "ps");
  const auto scale = BytesIn(bits ? unit + "b" : unit);
  if (!scale) return malformed;
  return Whole(text, quantity->number * *scale / (bits ? 8 : 1));
}

Result<Duration> ParseDuration(std::string_view text) {
  static const std::map<std::string, Duration> kUnits = {
      {"us", 1us},       {"µs", 1us},    {"ms", 1ms},     {"msec", 1ms}, {"s", 1s},
      {"sec", 1s},       {"second", 1s}, {"seconds", 1s}, {"m", 1min},   {"min", 1min},
      {"h", 1h},         {"d", 24h},     {"day", 24h},    {"days", 24h}, {"minute", 1min},
      {"minutes", 1min}, {"hour", 1h},   {"hours", 1h}};
  const auto quantity = Split(text);
  if (quantity && quantity->number == 0 && quantity->unit.empty()) return Duration(0);
  const auto unit = quantity ? kUnits.find(absl::AsciiStrToLower(quantity->unit)) : kUnits.end();
  if (unit == kUnits.end()) return NotA(text, "a duration", "20ms, 1.5s or 2min");
  const auto nanoseconds = Whole(text, quantity->number * unit->second.count());
  UPWELL_TRY(nanoseconds);
  return Duration(*nanoseconds);
}

std::string FormatSize(double bytes) {
  constexpr std::array kUnits = {"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  std::size_t unit = 0;
  for (; bytes >= 1024 && unit + 1 < kUnits.size(); ++unit) bytes /= 1024;
  return fmt::format("{:.{}f} {}", bytes, unit > 0 && bytes < 10 ? 1 : 0, kUnits[unit]);
}

bool CutSuffix(std::string& text, std::string_view suffix) {
  if (!text.ends_with(suffix)) return false;
  text.resize(text.size() - suffix.size());
  return true;
}

std::string Count(std::int64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace upwell
