// The attributes that tell a reader what an array's cells stand for.
#pragma once

#include <string>

#include "upwell/array_spec.h"

namespace upwell {

// Units, calendar, packing, markers and flags. Of a map projection, all but Upwell's own notes.
Attributes MeaningOf(Attributes attributes);

// One for which a reader that has kept `before` would misread the cells. Empty if there is none.
std::string ChangedMeaning(const Attributes& before, const Attributes& after);

}  // namespace upwell
