// The small process that stays beside a member once `upwell etcd` has become etcd.
#pragma once

#include "etcd/own_place.h"
#include "host/posix.h"

namespace upwell {

// It keeps the roster on the member's disk, reports the members that are dead, and tells those that
// wait how far this one's log reaches. It stops a member whose successor votes, that does no work,
// or whose own stop hangs, and ends with it. It takes the lead from a member that has damaged data.
class Watcher {
 public:
  // Call it before this process has any thread, runtime or lock of its own.
  static Result<Watcher> Fork(const MemberOptions& options);

  // Until then it does nothing.
  Status Begin() const;

 private:
  explicit Watcher(Fd start) : start_(std::move(start)) {}

  Fd start_;
};

}  // namespace upwell
