// Keeps two backups from writing to one destination at once.
#pragma once

#include <functional>
#include <string>

#include "base/scope.h"
#include "runtime/archive.h"
#include "runtime/runtime.h"

namespace upwell {

// The lock is an empty object in the destination, so it works alike on a directory and on S3. Its
// holder keeps replacing a second object, its beat. A lock without new beats is broken, since its
// backup has died or is paused.
class BackupLock {
 public:
  BackupLock(Runtime& runtime, Archive& destination);

  // Fails with kAlreadyExists if another backup is at work. Waits for one that gives no sign of
  // life, calling `on_wait`, and then breaks its lock.
  Task<Status> Acquire(std::function<void()> on_wait);
  // Fails with kAlreadyExists if another backup has broken this lock.
  Task<Status> Check();
  Task<> Release();

  const std::string& name() const { return name_; }

 private:
  Task<Result<std::vector<std::string>>> ListLocks(bool own);
  Task<Status> Remove(std::vector<std::string> names);
  Task<> Beat();

  Runtime& runtime_;
  Archive& destination_;
  const std::string name_;
  Scope beating_;
};

}  // namespace upwell
