// Commits a change: stages its pieces, then has the log decide.
#pragma once

#include "client/cluster/client.h"
#include "client/write/change.h"
#include "upwell/transaction.h"

namespace upwell {

// Gives the commit's version, or `Version{}` if there was nothing to do. Fails with
// kOutcomeUnknown if it may have committed; after any other failure it never will. A caller that
// may cancel it passes `in_doubt`, which tells at every moment whether it may commit.
Task<Result<Version>> Commit(Client& client, const Transaction& transaction,
                             bool* in_doubt = nullptr);

// The same for one edit that a `Transaction` cannot express.
Task<Result<Version>> CommitEdit(Client& client, pb::Edit edit, bool* in_doubt = nullptr);

// The same for cells of a second layout, while the claim of that key holds.
Task<Result<Version>> CommitUnderClaim(Client& client, const Transaction& transaction,
                                       std::uint64_t key);

// Stages the transaction's cells, commits nothing, and gives a ticket. See `Cluster::Prepare`.
Task<Result<std::string>> Prepare(Client& client, const Transaction& transaction);

// Stages a change that a node has combined, and fills in what its commit needs.
Task<Status> StageForOthers(Client& client, PlannedChange& change);

}  // namespace upwell
