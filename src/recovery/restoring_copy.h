// Marks an archive as the copy of a backup that no recovery has finished with.
#pragma once

#include "runtime/archive.h"

namespace upwell {

// Call before `backup` is copied to `destination`. That must be unused, or be left by an earlier
// try, whose recovery points this removes. Otherwise it fails with kAlreadyExists.
Task<Status> BeginRestoringCopy(Archive& backup, Archive& destination);

// Call before a recovery makes the place a cluster's archive, whose nodes would delete all that
// only earlier moments need. Fails with kInvalidArgument if it is a backup, and no such copy of
// one.
Task<Status> CheckIsNoBackup(Archive& archive);

// Call once a recovery has made it a cluster's archive.
Task<Status> EndRestoringCopy(Archive& destination);

}  // namespace upwell
