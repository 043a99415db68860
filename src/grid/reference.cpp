#include "grid/reference.h"

#include <algorithm>
#include <charconv>

#include "base/status.h"
#include "grid/spec.h"

namespace upwell {
namespace {

constexpr std::string_view kIdMark = "//@";

}  // namespace

Reference Reference::Parse(std::string_view text) {
  const std::size_t mark = text.find(kIdMark);
  if (mark == 0 || mark == std::string_view::npos) return {std::string(text)};
  const std::string_view rest = text.substr(mark + kIdMark.size());
  const std::string_view digits = rest.substr(0, rest.find('/'));
  std::uint64_t id = 0;
  const auto parsed = std::from_chars(digits.begin(), digits.end(), id);
  if (id == 0 || parsed.ptr != digits.end()) return {std::string(text)};
  return {std::string(text.substr(0, mark)), id, std::string(rest.substr(digits.size()))};
}

std::string Reference::Text() const {
  return id == 0 ? name + below : fmt::format("{}{}{}{}", name, kIdMark, id, below);
}

std::string PlainName(std::string_view name_or_reference) {
  const Reference reference = Reference::Parse(name_or_reference);
  return reference.name + reference.below;
}

Status CheckNameOrReference(std::string_view text) { return CheckName(PlainName(text)); }

}  // namespace upwell
