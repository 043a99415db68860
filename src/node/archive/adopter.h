// Keeps a cluster from moving to a copy of its archive that is not whole.
#pragma once

#include <set>

#include "base/scope.h"
#include "node/replica/log_view.h"
#include "runtime/archive.h"
#include "runtime/runtime.h"

namespace upwell {

// The first pulse in a copy makes the original the older one, for good. A copy that is still being
// made looks like an archive that has lost objects, which must go on. So an archive has an object
// for each identity by which nodes know the place where it was last used, and any other place must
// first be found whole.
class Adopter {
 public:
  Adopter(const LogView& log, Runtime& runtime, Archive& archive)
      : log_(log), runtime_(runtime), archive_(archive) {}

  // Succeeds if pulses may go to the place with that identity. Zero stands for any. The check goes
  // on if the call is cancelled.
  Task<Status> Adopt(std::uint64_t identity);

  // Whether that needs no check.
  Task<Result<bool>> Knows(std::uint64_t identity);
  // Makes it so. Requires that the identity is of the place to which the pulses go.
  Task<Status> Note(std::uint64_t identity);

  // An object that the log counts on and the archive lacks, or "".
  Task<Result<std::string>> FindMissing();

 private:
  Task<Status> TryToAdopt(std::uint64_t identity);
  Task<Result<bool>> Has(std::string name);

  const LogView& log_;
  Runtime& runtime_;
  Archive& archive_;
  std::uint64_t adopted_ = 0;
  std::set<ShardId> whole_;  // So far, since a check is repeated until the copy is whole.
  Status refusal_;
  Scope adopting_;
};

}  // namespace upwell
