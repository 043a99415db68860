// Words the list of what cannot be read, with the remedy for each part of it.
#pragma once

#include <span>
#include <string>

#include "upwell/info.h"

namespace upwell {

// As `upwell lost` prints it: by array and cause, with the first few chunks of each.
std::string FormatLosses(std::span<const Loss> losses);

// Every chunk, on one line.
std::string LossesJson(std::span<const Loss> losses);

}  // namespace upwell
