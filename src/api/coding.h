// How an array's cells stand for values, by the CF conventions and as xarray applies them.
#pragma once

#include "upwell/array_spec.h"
#include "upwell/reduction.h"
#include "upwell/result.h"

namespace upwell {

// `reduction`, with what the array's type, fill value and attributes say about its cells added.
// Fails if its packing is not a pair of numbers.
Result<Reduction> WithCoding(Reduction reduction, const ArraySpec& spec);

}  // namespace upwell
