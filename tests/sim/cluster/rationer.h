// Sets and ends quotas under the workload, and checks what `usage` says once it is over.
#pragma once

#include "sim/cluster/testbed.h"
#include "upwell/usage.h"

namespace upwell::sim {

// In some runs only. The witness then checks that the refused writes have changed nothing.
Task<> Ration(Testbed& testbed);
// These two ask again until they are done, so give them a deadline. `news` says why they are not.
Task<> EndQuotas(Testbed& testbed, std::string& news);
Task<> AwaitRightUsage(Testbed& testbed, std::string& news);

// The room of each array, by a walk over every image of the newest recovery point.
Task<Result<std::map<std::string, RoomUsage>>> WalkArchive(World& world, const SimArchive& archive);

}  // namespace upwell::sim
