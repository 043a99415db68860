#include "log/records/ticket_basis.h"

#include <algorithm>

namespace upwell {

std::string KeyOfBasis(pb::TicketBasis basis) {
  basis.clear_starts();
  basis.clear_stops();
  return basis.SerializeAsString();
}

void JoinBases(const pb::TicketBasis& other, pb::TicketBasis& basis) {
  for (int axis = 0; axis < std::min(other.starts_size(), other.stops_size()); ++axis) {
    if (axis == basis.starts_size()) basis.add_starts(other.starts(axis));
    if (axis == basis.stops_size()) basis.add_stops(other.stops(axis));
    basis.set_starts(axis, std::min(basis.starts(axis), other.starts(axis)));
    basis.set_stops(axis, std::max(basis.stops(axis), other.stops(axis)));
  }
}

}  // namespace upwell
