"""A reduction matches weights to old labels, and applies them to new cells.

One transaction turns a group's latitudes and its cells round together. A mask selects the cell at
60 degrees, which is 60 in every version, yet a `reduce` that runs meanwhile gives -60.

Promises: N1 (one version), N5 (weights go by label), and W4.

Cause: `matched` in python/upwell/_weighing.py reads the labels first, outside any snapshot. The
control reduces in a snapshot of the group.
"""

import contextlib
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import lib
import numpy as np
import xarray as xr


def shows_bug() -> bool:
    degrees, means = np.array([-60.0, 0, 60]), Counter()
    north = xr.DataArray([0, 0, 1], {"lat": degrees})
    with lib.cluster() as (cluster, connect), ThreadPoolExecutor() as pool:
        arrays = [cluster.create_array(f"run/{name}", 3, "f8", dims="lat") for name in ("lat", "v")]

        def turn(count: int) -> None:
            for number in range(count):
                with cluster.transaction() as change:
                    for array in arrays:
                        change.write(array, ..., degrees[:: (-1) ** number])
                time.sleep(0.02)

        turn(1)
        run, writing = connect()["run"], pool.submit(turn, 200)
        while not writing.done():
            with run.snapshot() if lib.CONTROL else contextlib.nullcontext(run) as group:
                means[float(group["v"].reduce("mean", weights=north))] += 1
        writing.result()
    print("the means were", dict(means))
    return set(means) != {60}


lib.main(shows_bug)
