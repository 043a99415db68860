// Chooses the parts of an array's spec that its user left out.
//
// Each function requires a valid shape, and valid results for the functions above it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "upwell/array_spec.h"

namespace upwell {

// "dim_0", "dim_1" and so on.
std::vector<std::string> DefaultDims(const ArraySpec& spec);

std::string DefaultOrder(const ArraySpec& spec);
int OrderDimOf(const ArraySpec& spec);

// Chunks of 1 to 4 MiB, one step long if a step is that large. A smaller array is one chunk, with
// some room to grow.
std::vector<std::int64_t> DefaultChunks(const ArraySpec& spec, std::int64_t cell_bytes);

std::vector<std::string> DefaultPartition(const ArraySpec& spec);

// How many steps of a chunk are stored together. A stored chunk is uploaded and loaded whole, so
// one that is filled a step at a time must be short. Requires a whole, valid spec.
std::int64_t SliceSteps(const ArraySpec& spec, std::int64_t cell_bytes);

}  // namespace upwell
