"""A series of 1.2 kB at one point makes an earlier overwrite impossible to revert.

The array has 4,000 chunks in a step. The series is the first write to 299 steps, and touches 299
chunks. `revert` is refused: "more than 1000000 chunks have been added".

Promises: U1 (what is overwritten can be put back) and U11 (the limit is for a revert that takes
away over 1,000,000 chunks).

Cause: `WriteTracker::Record` in src/log/written_regions.cpp notes the whole of each step that a
write begins, and all steps between those of a strided one. `PlanRevert` in src/log/revert_plan.cpp
would clear, and so counts, all their chunks. The control writes 300 chunks of a single step.
"""

import lib
import numpy as np

import upwell


def shows_bug() -> bool:
    with lib.cluster() as (cluster, _):
        dims = ("time", "depth", "lat", "lon")
        array = cluster.create_array(
            "ocean", (300, 50, 4000, 5000), "f4", dims=dims, chunks=(1, 1, 500, 500)
        )
        array[0, 0, 0, 0] = 1
        array[0, 0, 0, 0] = 2
        array[np.s_[1, :, :3000:500, 0] if lib.CONTROL else np.s_[1:, 0, 0, 0]] = 3
        try:
            cluster.revert("ocean", at=cluster.history("ocean")[0])
        except upwell.LimitExceeded as error:
            print(error)
        return array[0, 0, 0, 0] != 1


lib.main(shows_bug)
