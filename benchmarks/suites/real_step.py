"""One client machine's ranks of Brinewater's real step: 23 GB from 3,000. Prints one line of JSON.

Run `create` once. Then run `write` on every machine, with one --start and each with its own --part,
and at last `check` in the same way. The step takes as long as the slowest machine says, so their
clocks must agree. With `--model huge`, 12,000 ranks write the small tiles of `forecast`'s `huge`
size instead, so that the commits take the time. UPWELL_CLUSTER names the cluster.
"""

import argparse
import itertools
import json
import os
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from typing import Any, NamedTuple

import numpy as np
from replay import CORES, SPAWN
from support.values import Box, count_wrong, values

import upwell


class Model(NamedTuple):
    name: str
    shape: tuple[int, ...]
    chunks: tuple[int, ...]
    rank_grid: tuple[int, int]


MODELS = {
    # Five variables on the eORCA12 grid.
    "real": Model("ocean", (5, 64, 75, 3606, 4322), (1, 1, 8, 256, 256), (50, 60)),
    "huge": Model("tiles", (4, 64, 8, 512, 1024), (1, 1, 8, 64, 64), (100, 120)),
}


def connect() -> Any:
    return upwell.connect(os.environ["UPWELL_CLUSTER"])


def rank_boxes(model: Model, step: int) -> list[Box]:
    lats, lons = (
        [slice(extent * i // count, extent * (i + 1) // count) for i in range(count)]
        for extent, count in zip(model.shape[-2:], model.rank_grid, strict=True)
    )
    column = slice(0, model.shape[0]), slice(step, step + 1), slice(0, model.shape[2])
    return [(*column, lat, lon) for lat, lon in itertools.product(lats, lons)]


def write(model: Model, steps: list[list[Box]], starts: list[float]) -> list[float]:
    """Each rank is a thread. Gives the seconds from each start until the last has committed."""
    array = connect()[model.name]

    def rank(box: Box, cells: Any, start: float) -> float:
        time.sleep(max(0, start - time.time()))  # A late start counts against the step.
        array[box] = cells
        return time.time() - start

    def step(boxes: list[Box], start: float) -> float:
        cells = [values(model.shape, box) for box in boxes]
        return max(ranks.map(rank, boxes, cells, itertools.repeat(start)))

    with ThreadPoolExecutor(len(steps[0])) as ranks:
        return list(map(step, steps, starts))


def check(model: Model, steps: list[list[Box]]) -> int:
    array = connect()[model.name]
    return sum(count_wrong(model.shape, box, array[box]) for box in itertools.chain(*steps))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phase", choices=["create", "write", "check"])
    parser.add_argument("--model", choices=MODELS, default="real")
    parser.add_argument("--steps", type=int, nargs="+", default=[0], help="their indices")
    parser.add_argument("--period", type=float, default=90, help="seconds from step to step")
    parser.add_argument("--part", type=int, default=0, help="this machine's number, from 0")
    parser.add_argument("--parts", type=int, default=1, help="how many machines there are")
    parser.add_argument("--start", type=float, default=time.time() + 20, help="as a Unix time")
    args = parser.parse_args()
    model = MODELS[args.model]
    if args.phase == "create":
        dims = ["variable", "time", "depth", "lat", "lon"]
        layout = {"dims": dims, "order": "time", "partition": ["variable", "lat", "lon"]}
        connect().create_array(
            model.name, model.shape, "float32", chunks=model.chunks, fill_value=np.nan, **layout
        )
        return
    steps = [rank_boxes(model, step)[args.part :: args.parts] for step in args.steps]
    processes = min(len(CORES), len(steps[0]))
    shares = [[boxes[i::processes] for boxes in steps] for i in range(processes)]
    starts = [args.start + i * args.period for i in range(len(steps))]
    figures: dict[str, Any] = {"ranks": len(steps[0])}
    with ProcessPoolExecutor(processes, SPAWN) as pool:
        if args.phase == "write":
            times = pool.map(write, [model] * processes, shares, [starts] * processes)
            figures["step_s"] = [round(max(step), 3) for step in zip(*times, strict=True)]
        else:
            figures["wrong_cells"] = sum(pool.map(check, [model] * processes, shares))
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
