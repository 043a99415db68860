// From level 8 on: a part that was made ahead of its commit lands only in the steps that it was
// made for, along whichever axis they lie.
#pragma once

#include <span>

#include "log/records/attempts.pb.h"
#include "log/state/commit_rules.h"

namespace upwell {

// An array keeps a few turns. Beyond them, an old ticket may be refused that none has touched.
void NoteTurn(const Turn& turn, ArrayEntry& array);

// What a ticket must say of the array as it sees it, and of the `boxes` that it writes.
void DescribeTicket(const ArrayEntry& array, std::span<const Box> boxes, pb::TicketBasis& basis);

// Refuses it if its steps have since been withdrawn or relabelled, or added and published.
Status CheckTicketBasis(const Catalog& catalog, const std::shared_ptr<const ArrayEntry>& array,
                        const pb::TicketBasis& basis);

// Refuses a ticket that adds a step, if another commit has added it since and written where the
// ticket does. A job's own tickets in several commits have tiles that lie apart.
Status CheckTicketsSpareCells(const LogState& state, const pb::Change& change,
                              const CommittedWrite& write);

// Whether steps of the box that do not lie along the array's order have been withdrawn after
// `since`, and written or published again.
bool IsRedoneAcross(const Catalog& catalog, const std::shared_ptr<const ArrayEntry>& array,
                    const Box& box, Version since);

}  // namespace upwell
