// Writes cells into simulated files, in a format that the dice choose.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "sim/cluster/array_model.h"
#include "sim/runtime/sources.h"

namespace upwell::sim {

struct MadeSource {
  SourcePart part;
  std::vector<Box> absent;  // Cells that were left out, and so read as fill.
};

// `cells` are those of the array's `steps`. `name` must be new.
MadeSource MakeSource(SimSources& sources, Dice& dice, const std::string& name,
                      const ArrayModel& array, Range steps, std::span<const std::byte> cells,
                      double absent_chance);

}  // namespace upwell::sim
