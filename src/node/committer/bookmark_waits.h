// Lets the commits of one batch wait for its bookmarks together.
#pragma once

#include "base/single_flight.h"
#include "node/replica/log_bookmark.h"

namespace upwell {

// A wait looks through all members whenever it wakes, and a batch may have thousands of commits.
class BookmarkWaits {
 public:
  BookmarkWaits(const LogView& log, LogBookmark& bookmark) : log_(log), bookmark_(bookmark) {}

  // See `LogBookmark`.
  Task<> AwaitSynced(Duration patience) {
    co_await waits_.Run(log_.state().last_batch, [this, patience] { return Await(patience); });
  }

 private:
  Task<bool> Await(Duration patience) {
    co_await bookmark_.AwaitSynced(patience);
    co_return true;
  }

  const LogView& log_;
  LogBookmark& bookmark_;
  SingleFlight<std::uint64_t, bool> waits_;
};

}  // namespace upwell
