// Commits a change: stages its pieces, then has the log decide.
#pragma once

#include <atomic>

#include "client/cluster/client.h"
#include "client/write/change.h"
#include "client/write/run_keys.h"
#include "upwell/transaction.h"

namespace upwell {

// What a rank knows of its run. The ranks meet in an empty collective write, whose id follows from
// their key. Its version names the run, and goes into the ids of all the run's writes.
struct RankRun {
  static constexpr std::uint64_t kNone = -1;

  WriteId id;  // Of this rank's part in a meeting, so that it can ask again.
  Circle circle;
  std::atomic<Version> met_at{};
  // Two processes have claimed one rank, so those who met may be of two jobs. It writes no more.
  std::atomic<bool> disputed = false;
  // A write whose ranks do not meet fails on all of them, and the next tries a new meeting.
  std::atomic<std::uint64_t> missed_meetings = 0;
  std::atomic<std::uint64_t> last_missed_write = kNone;
  std::atomic<std::uint64_t> unsettled_meeting = kNone;  // One that may have taken place.
};

// Waits for the other ranks at the first meeting. If it fails, the first write waits again. `part`
// has that write's number. While it is in doubt it keeps asking, as long as others hold the run.
Task<Status> MeetRanks(Client& client, const RankPart& part);

// Gives the commit's version, or `Version{}` if there was nothing to do. Fails with
// kOutcomeUnknown if it may have committed; after any other failure it never will. A caller that
// may cancel it passes `in_doubt`, which tells at every moment whether it may commit.
Task<Result<Version>> Commit(Client& client, const Transaction& transaction,
                             bool* in_doubt = nullptr);

// The same for an edit that makes an array or a group. Gives its id.
Task<Result<std::uint64_t>> Create(Client& client, Edit edit, bool* in_doubt);

// The same for one edit that a `Transaction` cannot express.
Task<Result<Version>> CommitEdit(Client& client, pb::Edit edit, bool* in_doubt = nullptr);

// The same for cells of a second layout, while the claim of that key holds.
Task<Result<Version>> CommitUnderClaim(Client& client, const Transaction& transaction,
                                       std::uint64_t key);

// Stages the transaction's cells, commits nothing, and gives a ticket. See `Cluster::Prepare`.
Task<Result<std::string>> Prepare(Client& client, const Transaction& transaction);

// Commits or only stages a change that the caller has planned itself.
Task<Result<Version>> CarryOut(Client& client, PlannedChange& change, Goal goal,
                               bool* in_doubt = nullptr);

// Stages a change that a node has combined, and fills in what its commit needs.
Task<Status> StageForOthers(Client& client, PlannedChange& change);

}  // namespace upwell
