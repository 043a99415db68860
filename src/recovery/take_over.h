// Makes a standby the archive of a new life of the cluster, at a second site.
#pragma once

#include "recovery/recovery.h"

namespace upwell {

struct TakeOver {
  Recovery recovery;
  std::int64_t moment_unix_us = 0;  // By the first site's clock.
  Duration age{};                   // By that clock and this one.
  std::size_t user_count = 0;
};

// Fences the first site, which may still run, and seeds an empty log from the standby's moment. It
// reads no index, so its time does not depend on how much is stored. Users keep their access. It
// may be run again after a failure. With `kGoOn`, it takes an earlier life's moment if the life
// that feeds the standby has stored none yet.
Task<Result<TakeOver>> TakeStandbyOver(Runtime& runtime, LogStore& log, Archive& store,
                                       IfDamaged if_damaged = IfDamaged::kFail);

// Lines for the operator.
std::string ToString(const TakeOver& take_over);

}  // namespace upwell
