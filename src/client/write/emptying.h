// Writes fill over withdrawn steps, before a commit gives them to an append.
#pragma once

#include "client/cluster/client.h"
#include "upwell/transaction.h"

namespace upwell {

// Carries out `Transaction::emptied`, in as many commits as it takes. They change only steps that
// are not published, and are harmless to repeat.
Task<Status> EmptyBoxes(Client& client, const Transaction& transaction);

}  // namespace upwell
