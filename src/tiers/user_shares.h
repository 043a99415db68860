// Tells which users must ask less of a disk or the archive, so that another gets its share.
#pragma once

#include <cstdint>
#include <map>

#include "base/requester.h"
#include "base/time.h"

namespace upwell {

// Turns in a queue are fair only among users who always have a request in it. One who asks for a
// single thing at a time gets its share only if its reads are quick. So a user who has lately had
// more than the mean of those who keep waiting gets only its part of the window. If their reads
// still queue, it pauses. Reads no clock. Not thread-safe.
class UserShares {
 public:
  // `queued` says that other reads made this one much slower.
  void OnRead(const Requester& requester, std::int64_t bytes, Duration took, bool queued);
  // Call every few tens of milliseconds, for as long as it gives true.
  bool Update(Duration passed);

  std::int64_t LimitOf(const Requester& requester, std::int64_t window_bytes) const;
  bool pausing() const { return pausing_; }

 private:
  struct Account {
    // These two fade with time.
    double bytes = 0;
    double waited_s = 0;
    double queued_share = 0;  // Of its last few reads.
    double part = 1;          // Of the window.
  };

  std::map<std::uint64_t, Account> accounts_;  // By `Requester::UserKey`.
  bool pausing_ = false;
};

}  // namespace upwell
