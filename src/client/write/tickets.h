// Tickets stand for parts that are staged, and that a later commit will show.
#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/cluster/client.h"
#include "client/cluster/retry.h"

namespace upwell {

// Requires a change that is staged and attested, unless it has no cells.
std::string MakeTicket(Client& client, const pb::Change& staged);

// Cuts apart tickets that lie end to end. Damage shows when they are added to a change.
std::vector<std::string> SplitTickets(std::string_view bytes);

// By array, the largest extents that the tickets resize it to, or -1. Skips a damaged ticket.
using TicketShapes = std::map<std::uint64_t, std::vector<std::int64_t>>;
TicketShapes ShapesIn(std::span<const std::string> tickets);

// The boxes that the tickets write in that array. Skips a damaged ticket.
std::vector<Box> BoxesIn(std::span<const std::string> tickets, std::uint64_t array);

// The labels that the tickets write or assume. Damaged tickets are passed over.
std::vector<pb::Edit::ExpectShape> LabelListsIn(std::span<const std::string> tickets);

// Adds the tickets' parts to `change`, as `AddParts` does. Refuses a ticket that is damaged, or
// from another cluster or user.
Status AddTickets(Client& client, std::span<const std::string> tickets, pb::Change& change);

// Has the members that joined a write set since a part was staged copy its pieces from the others,
// until the map says that the log would accept them all. Lowers the change's `began` to theirs.
Task<Status> CompletePrepared(Client& client, pb::Change& change, Retry& retry);

// kTimedOut, for a part that the horizon has passed.
Status StaleTicket();

// Asks the nodes to keep, for another write window, the parts that were staged up to `age` ago.
// Gives how soon to ask again.
Task<Result<Duration>> HoldParts(Client& client, Duration age);

}  // namespace upwell
