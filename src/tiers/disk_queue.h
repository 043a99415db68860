// Shares a node's disk among the users who load chunks from it.
#pragma once

#include <array>

#include "base/scope.h"
#include "base/semaphore.h"
#include "tiers/user_shares.h"

namespace upwell {

// A disk serves reads as they come, so the user with most under way would get nearly all of it. A
// read waits here only if its user is ahead of another whose reads are being held up.
class DiskQueue {
 public:
  DiskQueue();

  // Hold it while chunks of that many bytes are loaded.
  Task<Semaphore::Permit> Turn(std::int64_t bytes) { return turns_.Acquire(bytes); }
  void OnRead(std::int64_t bytes, Duration took);

 private:
  Task<> Watch();

  UserShares shares_;
  Semaphore turns_;
  std::array<Duration, 64> least_{};  // What a read takes, by the logarithm of its size.
  Scope watching_;
};

}  // namespace upwell
