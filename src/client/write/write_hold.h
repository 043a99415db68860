// Keeps a write from expiring for as long as its writer works on it.
#pragma once

#include <functional>

#include "client/cluster/client.h"

namespace upwell {

// A write that ends sooner than this sends no hold.
Duration HoldPeriod(Client& client);

// Tells the committer what `describe` gives, once in each period, until it is cancelled. Silence
// costs at worst a write that starts again. See node/committer/horizons.h.
Task<> KeepHolding(Client& client, std::function<pb::HoldRequest()> describe);

}  // namespace upwell
