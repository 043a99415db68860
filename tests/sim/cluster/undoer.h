// One array's life of mistakes and reverts, checked against a plain copy of each of its versions.
#pragma once

#include "sim/cluster/testbed.h"

namespace upwell::sim {

// Ends early when a call fails as faults may make it. `flush` is to hurry write-back along.
Task<> ChangeAndUndo(Testbed& testbed, Client& client, std::string name, int moves,
                     std::function<Task<>()> flush);

}  // namespace upwell::sim
