#include "config/quantity.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <array>

#include "base/status.h"

namespace upwell {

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

Result<std::int64_t> ParseRate(std::string_view text) {
  const Status malformed = typed::NotA(text, "a rate", "200MB/s, 1.5 GiB/s or 10Gbit/s");
  const auto quantity = typed::Split(text);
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
  const auto scale = typed::BytesIn(bits ? unit + "b" : unit);
  if (!scale) return malformed;
  return typed::Whole(text, quantity->number * *scale / (bits ? 8 : 1));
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
