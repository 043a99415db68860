// Cells and attributes as people read them.
#pragma once

#include <string>

#include "upwell/array_spec.h"

namespace upwell {

// Such as "1e+20", "nan" or "NaT".
std::string FormatFill(const ArraySpec& spec);

// Takes a stored value. A typed number is shown as "[-2, 40.1] (float32)", and other JSON as it is.
std::string FormatAttribute(const std::string& stored);

}  // namespace upwell
