"""Time a weighted area mean of each step on the nodes, beside only reading the same cells.

    cd benchmarks && python -m analysis.area_mean HOST:PORT

Run it on a machine other than the nodes'. The array must fit in their memory.
"""

import argparse
import json
import time
from collections.abc import Callable
from typing import Any

import numpy as np

import upwell


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster")
    parser.add_argument("--steps", type=int, default=256)
    parser.add_argument("--side", type=int, default=1448, help="cells along lat and lon")
    parser.add_argument("--repeats", type=int, default=3)
    options = parser.parse_args()
    steps, side, rng = options.steps, options.side, np.random.default_rng()
    cluster = upwell.connect(options.cluster)
    chunks = (1, side // 2, side // 2)
    array = cluster.create_array(
        "area-mean",
        (steps, side, side),
        "f4",
        dims=("time", "lat", "lon"),
        chunks=chunks,
        partition=("time", "lat", "lon"),
    )
    area, sea = rng.random((side, side)), rng.random((side, side)) < 0.7
    expected = np.empty(steps)
    for step in range(steps):
        array[step] = cells = np.where(sea, rng.random((side, side), "f4"), np.nan)
        expected[step] = np.average(cells[sea], weights=area[sea])
    cluster.flush()
    out = np.zeros(array.shape, "f4")
    ways: dict[str, Callable[[], Any]] = {
        "read": lambda: array.read(out=out),
        "reduce": lambda: array.reduce("mean", ("lat", "lon"), weights=area),
        "reduce_each_step": lambda: [
            array.reduce("mean", index=t, weights=area) for t in range(steps)
        ],
    }
    seconds: dict[str, list[float]] = {way: [] for way in ways}
    for way in [*ways] * options.repeats:
        began = time.perf_counter()
        result = ways[way]()
        seconds[way].append(round(time.perf_counter() - began, 3))
        if way != "read":
            np.testing.assert_allclose(result, expected, rtol=1e-12)
    cluster.delete("area-mean")
    print(json.dumps({"bytes": out.nbytes, "seconds": seconds}))


if __name__ == "__main__":
    main()
