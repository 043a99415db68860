// The attributes that tell a reader what an array's cells stand for.
#pragma once

#include "upwell/array_spec.h"

namespace upwell {

// Units, calendar, packing, markers and flags. Of a map projection, all but Upwell's own notes.
Attributes MeaningOf(Attributes attributes);

}  // namespace upwell
