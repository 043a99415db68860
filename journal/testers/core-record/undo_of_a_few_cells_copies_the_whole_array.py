"""An overwrite of eight cells cannot be reverted, since the revert rewrites all between them.

The array has 300 MiB and each node a disk of 128 MiB, as any real array exceeds the disks. One
strided write changes eight cells. Its revert tries to stage the whole array, and fails.

Promises: U1 (what is overwritten can be put back). docs/history.md only asks that the "cells that
were overwritten" fit the journals.

Cause: `AppendBounds` in src/log/written_regions.cpp forgets strides, and `AddRegion` joins more
than 32 boxes into their hulls. `PlanRevert` copies all of those. The control overwrites eight
neighbouring cells.
"""

import time

import lib
import numpy as np

import upwell


def shows_bug() -> bool:
    step = np.random.default_rng(1).integers(1, 2**32, (1024, 1024), "u4")
    with lib.cluster(disk="128MiB") as (cluster, _):
        array = cluster.create_array("sst", (75, 1024, 1024), "u4", chunks=(1, 256, 1024))
        for t in range(75):
            array[t] = step
        array[np.s_[:2, :2, :2] if lib.CONTROL else np.s_[::74, ::1000, ::1000]] = 0
        cluster.flush()
        began = time.monotonic()
        try:
            cluster.revert("sst", at=cluster.history("sst")[0])
        except upwell.Error as error:
            print(f"after {time.monotonic() - began:.0f} s: {error!r}")
        return array[0, 0, 0] != step[0, 0]


lib.main(shows_bug)
