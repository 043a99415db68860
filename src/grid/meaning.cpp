#include "grid/meaning.h"

#include <algorithm>
#include <array>

namespace upwell {

Attributes MeaningOf(Attributes attributes) {
  static constexpr auto kKeys = std::to_array<std::string_view>(
      {"units", "calendar", "positive", "scale_factor", "add_offset", "_Unsigned", "dtype",
       "_Encoding", "_FillValue", "missing_value", "flag_values", "flag_masks", "flag_meanings"});
  const bool is_projection =
      attributes.contains("grid_mapping_name") || attributes.contains("crs_wkt");
  std::erase_if(attributes, [&](const auto& item) {
    return is_projection ? item.first.starts_with("upwell:")
                         : std::ranges::count(kKeys, item.first) == 0;
  });
  return attributes;
}

}  // namespace upwell
