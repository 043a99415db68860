// What `upwell etcd` does on a machine that has no place in etcd.
#pragma once

#include "etcd/own_place.h"

namespace upwell {

// Waits until the roster gives this machine a place. It takes one whose member is dead.
Task<int> StandBy(OwnPlace& place);

}  // namespace upwell
