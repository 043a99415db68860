// Lets one condition serve all the tickets that saw an array alike.
#pragma once

#include <string>

#include "log/records/attempts.pb.h"

namespace upwell {

// Equal for those that can be joined.
std::string KeyOfBasis(pb::TicketBasis basis);
// Widens the hull of `basis`.
void JoinBases(const pb::TicketBasis& other, pb::TicketBasis& basis);

}  // namespace upwell
