#include "grid/meaning.h"

#include <algorithm>
#include <array>

namespace upwell {
namespace {

constexpr auto kDecodingKeys =
    std::to_array<std::string_view>({"calendar", "scale_factor", "add_offset", "_Unsigned", "dtype",
                                     "_Encoding", "_FillValue", "missing_value"});
// A reader that lacks one of these says nothing wrong.
constexpr auto kDescribingKeys = std::to_array<std::string_view>(
    {"units", "positive", "flag_values", "flag_masks", "flag_meanings"});

}  // namespace

Attributes MeaningOf(Attributes attributes) {
  const bool is_projection =
      attributes.contains("grid_mapping_name") || attributes.contains("crs_wkt");
  std::erase_if(attributes, [&](const auto& item) {
    const std::string& key = item.first;
    if (is_projection) return key.starts_with("upwell:");
    return std::ranges::count(kDecodingKeys, key) + std::ranges::count(kDescribingKeys, key) == 0;
  });
  return attributes;
}

std::string ChangedMeaning(const Attributes& before, const Attributes& after) {
  for (const auto& [key, value] : MeaningOf(before)) {
    if (!after.contains(key) || after.at(key) != value) return key;
  }
  for (const auto& [key, value] : MeaningOf(after)) {
    if (!before.contains(key) && std::ranges::count(kDescribingKeys, key) == 0) return key;
  }
  return "";
}

}  // namespace upwell
