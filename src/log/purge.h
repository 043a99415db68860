// Takes a name, with all below it, out of every moment.
#pragma once

#include "log/moment_book.h"

namespace upwell {

// What has the name now, or had it last, also goes under its former names, where `rights` may write
// those.
void Purge(const MomentBook& book, const Rights& rights, const std::string& name);

// Ends the snapshots from which servers give out anything at or below the name.
void EndServedSnapshots(const MomentBook& book, const std::string& name);

}  // namespace upwell
