// Keeps a time that a program writes from being taken for the float32 times around it.
#pragma once

#include <optional>

#include "client/cluster/client.h"
#include "upwell/transaction.h"

namespace upwell {

// A coordinate that has taken float32 times notes between which of them all cells are such floats.
// This takes each new time that would be misread there out of that note, in the commit that stores
// it. `noted` is the transaction as it will be committed, or is empty while that needs no change.
Task<Status> NoteExactTimes(Client& client, const Transaction& transaction,
                            std::optional<Transaction>& noted);

}  // namespace upwell
