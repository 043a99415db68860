// Checks what users say about arrays and boxes, and chooses what they leave out.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "base/release.h"
#include "grid/layout.h"
#include "upwell/array_spec.h"
#include "upwell/result.h"

namespace upwell {

Result<std::int64_t> CellBytesOf(std::string_view dtype);
Result<Codec> CodecNamed(std::string_view name);

// Labels are UTF-8 without control characters. `what` is the noun for messages.
Status CheckLabel(std::string_view what, std::string_view text);
// A name is a label in which "/" separates non-empty parts.
Status CheckName(std::string_view name);
// The log adds notes to attributes that may be full already. So from level 8 on, those have a room
// of their own, and whatever has got some can still be edited and copied.
Status CheckAttributes(const Attributes& attributes, Level level = kNewestLevel);

// Fills every empty field, then checks the whole. Chunks default to 1 to 4 MiB, floats fill with
// NaN, the order is the time dimension or else the first, and the default partition is never the
// ordering dimension alone unless the array has no other.
Result<ArraySpec> CompleteSpec(ArraySpec spec);

// Checks a complete spec against base/limits.h. Every node runs this on log records, so it must
// give the same answer for a level in every release.
Status CheckSpec(const ArraySpec& spec, Level level = kNewestLevel);
// The same without the attributes. This is what it takes to name the array and address its cells.
Status CheckForm(const ArraySpec& spec);

// Requires a spec that passes `CheckForm`. Leaves the shard fields for the caller.
Layout LayoutOf(const ArraySpec& spec, ArrayId id);

// kInvalidArgument for a wrong rank or step, kOutOfRange unless 0 <= start <= stop <= extent.
Status CheckBox(const Box& box, std::span<const std::int64_t> shape);
// The same, for the largest shape that such an array could grow to.
Status CheckWithinLargestShape(const Layout& layout, const Box& box);

// Whether the steps can be numbered in the layout's chunks, which may be slices of the spec's.
Status CheckLength(const ArraySpec& spec, const Layout& layout);

}  // namespace upwell
