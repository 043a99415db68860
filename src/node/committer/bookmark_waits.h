// Holds back the answer to a commit until no single old disk could make the cluster forget it.
#pragma once

#include "base/single_flight.h"
#include "node/archive/pulse_keeper.h"
#include "node/member/witness_list.h"
#include "node/replica/log_bookmark.h"

namespace upwell {

// The commits of one batch wait together, since a wait looks through all members whenever it wakes,
// and a batch may have thousands of commits.
class BookmarkWaits {
 public:
  BookmarkWaits(const LogView& log, const NodeOptions& options, LogBookmark& bookmark,
                WitnessList& witnesses, PulseKeeper& pulse)
      : log_(log), options_(options), bookmark_(bookmark), witnesses_(witnesses), pulse_(pulse) {}

  // See `LogBookmark`. Fails with kUnavailable if it needs a pulse, and the archive takes none.
  Task<Status> AwaitSynced(Version commit);

 private:
  Task<bool> Await(bool needs_backing);

  const LogView& log_;
  const NodeOptions& options_;
  LogBookmark& bookmark_;
  WitnessList& witnesses_;
  PulseKeeper& pulse_;
  SingleFlight<std::pair<std::uint64_t, bool>, bool> waits_;
};

}  // namespace upwell
