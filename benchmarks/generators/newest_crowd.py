"""Writes a workload in which a crowd arrives over seconds for maps and cut-outs of each new step,
beside ordinary sweeps. The array is partitioned by time, so each step has one owner.

    python benchmarks/generators/newest_crowd.py > crowd.jsonl
    taskset -c 0-7 upwell bench crowd.jsonl
"""

import argparse
import json
import random
from collections.abc import Iterator
from typing import Any

VARIABLES, DEPTHS, LAT, LON, TILE = 2, 4, 256, 512, 64
OLD_STEPS, STEP_MS, ARRIVAL_MS = 128, 5_000, 4_000

Line = dict[str, Any]


def cut_out(rng: random.Random) -> list[list[int]]:
    starts = rng.randrange(LAT - TILE), rng.randrange(LON - TILE)
    return [[0, DEPTHS], *([at, at + rng.randint(TILE // 4, TILE)] for at in starts)]


def read(variable: int, step: int, place: list[list[int]], **timing: int) -> Line:
    return {"read": [[variable, variable + 1], [step, step + 1], *place], **timing}


def clients(rng: random.Random, options: argparse.Namespace) -> Iterator[tuple[str, list[Line]]]:
    due_ms = {OLD_STEPS + i: STEP_MS * (i + 1) for i in range(options.steps)}
    for y in range(0, LAT, TILE):
        box = [[0, DEPTHS], [y, y + TILE], [0, LON]]
        writes = [
            {"write": [[0, VARIABLES], [step, step + 1], *box], "at_ms": at_ms}
            for step, at_ms in due_ms.items()
        ]
        yield "rank", writes
    places = [cut_out(rng) for _ in range(100)]
    popularity = [1 / rank**0.8 for rank in range(1, len(places) + 1)]
    for _ in range(options.readers):
        variable, is_map = rng.randrange(VARIABLES), rng.random() < options.maps
        place = [[0, 1], [0, LAT], [0, LON]] if is_map else rng.choices(places, popularity)[0]
        ops: list[Line] = []
        for step, at_ms in due_ms.items():
            arrival_ms = at_ms + rng.randrange(200, ARRIVAL_MS)
            ops += {"await_step": step}, read(variable, step, place, at_ms=arrival_ms, think_ms=100)
        yield "map" if is_map else "cut-out", ops
    for _ in range(options.sweeps):
        variable, place, first = rng.randrange(VARIABLES), cut_out(rng), rng.randrange(OLD_STEPS)
        pace_ms = rng.randint(150, 450)
        steps = range(first, first + STEP_MS * (options.steps + 1) // pace_ms)
        yield "sweep", [read(variable, step % OLD_STEPS, place, think_ms=pace_ms) for step in steps]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"seed": 1, "nodes": 64, "readers": 1500, "maps": 0.3, "sweeps": 60, "steps": 6}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    options = parser.parse_args()
    array = {
        "dims": ["variable", "time", "depth", "lat", "lon"],
        "shape": [VARIABLES, OLD_STEPS + options.steps, DEPTHS, LAT, LON],
        "chunks": [1, 1, DEPTHS, TILE, TILE],
        "dtype": "float32",
        "order": "time",
        "partition": ["time"],
    }
    cluster = {"nodes": options.nodes, "memory_mib": 64, "disk_mib": 256}
    cluster |= {"archive_mib_s": 400, "archive_latency_ms": 20}
    start = {"preloaded_steps": OLD_STEPS, "start_tier": "disk", "warmup_ms": STEP_MS}
    print(json.dumps({"name": "newest-crowd", "array": array, "cluster": cluster, **start}))
    for number, (kind, ops) in enumerate(clients(random.Random(options.seed), options)):
        print(json.dumps({"client": f"{kind}-{number}", "kind": kind, "start_ms": 0, "ops": ops}))


if __name__ == "__main__":
    main()
