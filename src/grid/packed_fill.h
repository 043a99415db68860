// Keeps the unwritten cells of packed integers from reading as values, such as the offset.
#pragma once

#include <string>

#include "base/status.h"
#include "upwell/array_spec.h"

namespace upwell {

// Whether integers of that type, with those attributes, are packed and have no marker.
bool IsBarePacking(const Attributes& attributes, std::string_view dtype);

// Whether a program created it. Its fill then counts as a marker, unless that is zero. Of an array
// from a file or a dataset, the attributes alone say what is missing.
bool IsHandMade(const ArraySpec& spec);

// netCDF's default fill, for a bare packing that is made by hand. Bytes have no count to spare.
Result<std::string> FillOfBarePacking(const ArraySpec& spec);

// Whether it is packed, and readers would unpack its fill to a value. Such an array must have no
// cell that nobody wrote. The log judges by this.
bool UnpacksItsFill(const ArraySpec& spec);

// For an array that is to grow by cells that nobody writes. A packing may use every count, so
// none can be taken for a marker unasked.
Status CheckMayBeUnwritten(const ArraySpec& spec);

}  // namespace upwell
