#include "api/step_clocks.h"

#include "api/step_labels.h"
#include "grid/labels.h"
#include "grid/step_signs.h"

namespace upwell {

std::set<std::string> UndeclaredClocks(const std::vector<ArrayInfo>& arrays,
                                       const std::string& dim) {
  std::set<std::string> clocks;
  for (const ArrayInfo& array : arrays) {
    if (IsCoordinate(array.spec, dim) && HoldsTimes(array.spec)) return {};
    if (!IsCoordinate(array.spec, dim) && SeemsToBeClock(array.spec, dim))
      clocks.insert(array.spec.name);
  }
  if (!clocks.empty() && !OtherTimes(arrays, dim).empty()) return {};
  return clocks;
}

}  // namespace upwell
