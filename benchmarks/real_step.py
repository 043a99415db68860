#!/usr/bin/env python3
"""One client machine's ranks of Brinewater's real step: 23 GB from 3,000. Prints one line of JSON.

Run `create` once. Then run `write` on every machine, with one --start and each with its own --part,
and at last `check` in the same way. The step takes as long as the slowest machine says, so their
clocks must agree. UPWELL_CLUSTER names the cluster.
"""

import argparse
import itertools
import json
import os
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from typing import Any

import numpy as np
from replay import CORES, SPAWN
from values import Box, count_wrong, values

import upwell

NAME = "ocean"
SHAPE = (5, 8, 75, 3606, 4322)  # Five variables on the eORCA12 grid.
CHUNKS = (1, 1, 8, 256, 256)
RANK_GRID = (50, 60)


def connect() -> Any:
    return upwell.connect(os.environ["UPWELL_CLUSTER"])


def rank_boxes(step: int) -> list[Box]:
    lats, lons = (
        [slice(extent * i // count, extent * (i + 1) // count) for i in range(count)]
        for extent, count in zip(SHAPE[-2:], RANK_GRID, strict=True)
    )
    column = slice(0, SHAPE[0]), slice(step, step + 1), slice(0, SHAPE[2])
    return [(*column, lat, lon) for lat, lon in itertools.product(lats, lons)]


def write(boxes: list[Box], start: float) -> float:
    """Each rank is a thread. Gives the seconds from the start until the last has committed."""
    array = connect()[NAME]

    def rank(box: Box, cells: Any) -> float:
        time.sleep(start - time.time())  # Raises if the cells were not ready in time.
        array[box] = cells
        return time.time() - start

    with ThreadPoolExecutor(len(boxes)) as ranks:
        return max(ranks.map(rank, boxes, [values(SHAPE, box) for box in boxes]))


def check(boxes: list[Box]) -> int:
    array = connect()[NAME]
    return sum(count_wrong(SHAPE, box, array[box]) for box in boxes)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phase", choices=["create", "write", "check"])
    parser.add_argument("--step", type=int, default=0)
    parser.add_argument("--part", type=int, default=0, help="this machine's number, from 0")
    parser.add_argument("--parts", type=int, default=1, help="how many machines there are")
    parser.add_argument("--start", type=float, default=time.time() + 20, help="as a Unix time")
    args = parser.parse_args()
    if args.phase == "create":
        dims = ["variable", "time", "depth", "lat", "lon"]
        layout = {"dims": dims, "order": "time", "partition": ["variable", "lat", "lon"]}
        connect().create_array(NAME, SHAPE, "float32", chunks=CHUNKS, fill_value=np.nan, **layout)
        return
    boxes = rank_boxes(args.step)[args.part :: args.parts]
    shares = [boxes[i :: len(CORES)] for i in range(min(len(CORES), len(boxes)))]
    with ProcessPoolExecutor(len(shares), SPAWN) as pool:
        if args.phase == "write":
            figures = {"step_s": round(max(pool.map(write, shares, [args.start] * len(shares))), 3)}
        else:
            figures = {"wrong_cells": sum(pool.map(check, shares))}
    print(json.dumps({"ranks": len(boxes), **figures}))


if __name__ == "__main__":
    main()
