"""A weighted reduction sees half a transaction if its two handles came by different addresses.

Each commit rewrites a tracer and the layers' thickness, and keeps their weighted sum at 8. With the
tracer opened through node 1 and the thickness through node 2, `reduce` also gives 16 or 4.

Promises: N6 (stored weights are read at the cells' version), W4, and W16 (any one node will do).

Cause: `_at_one_version` in python/upwell/_weighing.py compares the addresses' text, takes the two
for different clusters, and leaves the snapshot out in silence. The control uses one address.
"""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import lib

import upwell


def shows_bug() -> bool:
    with lib.cluster() as (cluster, _), ThreadPoolExecutor() as pool:
        arrays = [cluster.create_array(f"run/{name}", 8, "f8", dims="z") for name in ("salt", "dz")]

        def write(count: int) -> None:
            for number in range(count):
                with cluster.transaction() as change:
                    change.write(arrays[0], ..., 2.0 ** (number % 2))
                    change.write(arrays[1], ..., 0.5 ** (number % 2))
                time.sleep(0.02)

        write(1)
        nodes, sums = os.environ["UPWELL_CLUSTER"].split(","), Counter()
        salt = upwell.connect(nodes[0])["run/salt"]
        thickness = upwell.connect(nodes[0 if lib.CONTROL else 1])["run/dz"]
        writing = pool.submit(write, 100)
        while not writing.done():
            sums[float(salt.reduce("sum", weights=thickness))] += 1
        writing.result()
    print("the sums were", dict(sums))
    return set(sums) != {8}


lib.main(shows_bug)
