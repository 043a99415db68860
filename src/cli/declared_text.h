// What `upwell info` shows of a group's declarations.
#pragma once

#include "report/json.h"
#include "report/table.h"
#include "upwell/info.h"

namespace upwell {

// Adds each declaration of the listed group, with what it covers.
void AddDeclarations(const Listing& listing, Json& json, Table& table);

}  // namespace upwell
