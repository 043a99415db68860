// The one place that reads a name for a sign of steps.
#pragma once

#include <cstdint>
#include <string>

#include "upwell/array_spec.h"

namespace upwell {

// Only `kTime` ever declares steps. The weaker signs decide whether a call on data that has
// declared none is refused.
enum class StepSign : std::uint8_t {
  kNone,
  kPeriod,  // As "month" and "dim_0", which static fields have too.
  kSteps,   // As "step" and "record".
  kTime,    // As "t" and "ocean_time".
};

StepSign SignInName(const std::string& dim);

// Whether a new array says that steps run along its ordering dimension: it is empty along it, as
// along netCDF's unlimited one, or that is a time by its name or by this coordinate's dates. The
// log asks it from level 7 on, so another answer needs another level. Requires a whole spec.
bool IsMadeWithSteps(const ArraySpec& spec);

// Whether a variable seems to date the steps along `dim`, by its name and attributes, as WRF's
// `Times` does. It only guards readers. The log asks it from level 7 on too.
bool SeemsToBeClock(const ArraySpec& spec, const std::string& dim);

}  // namespace upwell
