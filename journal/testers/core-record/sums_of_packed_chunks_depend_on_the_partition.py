"""The same cells in the same default chunks give sums with other last bits in another partition.

Promise: N4 (a result has the same bits on any number of nodes and with any partition).

Cause: `FoldBlock` in src/node/read/projector.cpp cuts a packed or masked image of over 2 MiB into
parts, and adds each part straight to its block's total. If the block's chunks lie in several
shards, `ReduceBatch::MergeInto` adds the totals of whole chunks instead. The control uses zstd,
whose images of cells with no land are plain.
"""

import lib
import numpy as np


def shows_bug() -> bool:
    results = []
    with lib.cluster() as (cluster, _):
        for dim in ("y", "time"):
            codec = "zstd" if lib.CONTROL else "packed"
            array = cluster.create_array(
                dim, (8, 1000, 1000), "f4", dims=("time", "y", "x"), partition=[dim], codec=codec
            )
            array[:] = np.random.default_rng(1).normal(285, 0.1, array.shape)
            area = np.cos(np.linspace(-1.5, 1.5, 1000))[:, None]
            kinds = ("sum", "mean", "std")
            asked = [(how, np.s_[:stop]) for how in kinds for stop in range(2, 9)]
            results.append([float(array.reduce(how, index=i, weights=area)) for how, i in asked])
    differing = [(a, b) for a, b in zip(*results, strict=True) if a != b]
    print(f"{len(differing)} of {len(asked)} results differ: {differing[:2]}")
    return bool(differing)


lib.main(shows_bug)
