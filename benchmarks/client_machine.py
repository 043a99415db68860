#!/usr/bin/env python3
"""One client machine's part of a run on separate machines. Prints one line of JSON.

Give each machine its own --name and workload seed, so that the load grows with their number. Run
`preload` on all, then `upwell flush` and `upwell evict --tier disk` once, then any other phase on
all with one --start. Machines can also share one array and one workload: preload it once, and give
each its own --part of the same --parts. UPWELL_CLUSTER names the cluster.
"""

import argparse
import collections
import json
import os
import random
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast

import numpy as np
from archive import Archive
from clients import Plan, Steps
from command import Json
from figures import report, spread, whole_steps
from replay import CORES, SPAWN, STOP_FACTOR, ideal_seconds, start_processes
from store import Handle, Store
from values import count_wrong, values

import upwell

THROUGHPUT_S = 10
WARM_STEPS = 32


class Remote(Store):
    """An array on a cluster that is already running."""

    def __init__(self, header: Json, name: str) -> None:
        nowhere = cast(Archive, SimpleNamespace(backing=None, mount=None))
        super().__init__(header, Path(), Path(), nowhere)
        self.name = name

    def connect(self, processes: int) -> None:
        self.connection = upwell.connect(os.environ["UPWELL_CLUSTER"])

    def open(self) -> Handle:
        array: Any = self.connection[self.name]
        return Handle(array.__getitem__, array.__setitem__)


def preload(store: Remote) -> Json:
    store.connect(1)
    store.connection.create_array(store.name, **store.array, fill_value=np.nan)
    store.preload(store.open().write)
    return {}


def part_of(clients: list[Json], part: int, parts: int) -> list[Json]:
    """The first machine gets the ranks and those who wait for them, and the others the rest."""
    if parts == 1:
        return clients
    sweeps = [client for client in clients if all("read" in op for op in client["ops"])]
    if part > 0:
        return sweeps[part - 1 :: parts - 1]
    return [client for client in clients if not all("read" in op for op in client["ops"])]


def replay(store: Remote, clients: list[Json], start: float) -> Json:
    ops = [op for client in clients for op in client["ops"]]
    writes = collections.Counter(op["write"][store.order][0] for op in ops if "write" in op)
    stop_s = STOP_FACTOR * ideal_seconds(clients, store.order)
    pipes = start_processes(Plan(store, len(CORES), Steps(SPAWN, writes), False, stop_s), clients)
    for pipe in pipes:
        pipe.send(time.monotonic() + start - time.time())
    calls = [call for pipe in pipes for call in pipe.recv()]
    steps = whole_steps(calls, writes)
    for index, pipe in enumerate(pipes):
        pipe.send(list(steps)[index :: len(pipes)])
    figures = report(calls, steps, store.header["warmup_ms"] / 1000)
    del figures["kinds"]
    timed = [c for c in calls if c.step is None and c.begin >= store.header["warmup_ms"] / 1000]
    return {
        **figures,
        "wait_s": sum(call.end - call.begin for call in timed),  # To add up over the machines.
        "think_s": sum(call.think for call in timed),
        "write_ms": spread([call.end - call.begin for call in calls if call.step is not None]),
        "lost_cells": sum(pipe.recv() for pipe in pipes),
    }


def read_steps(store: Remote, start: float) -> tuple[int, int]:
    """Reads whole warm steps, flat out. Gives the bytes, and how many reads were wrong."""
    store.connect(1)
    handle = store.open()
    box = store.steps_box(step := random.randrange(WARM_STEPS), step + 1)
    wrong = int(count_wrong(store.shape, box, handle.read(box)) > 0)
    expected, total = values(store.shape, box), 0
    time.sleep(max(0, start - time.time()))
    while time.time() < start + THROUGHPUT_S:
        wrong += not np.array_equal(handle.read(box), expected)
        total += expected.nbytes
    return total, wrong


def throughput(store: Remote, start: float) -> Json:
    count = 2 * len(CORES)
    with ProcessPoolExecutor(count, SPAWN) as pool:
        totals, wrong = zip(*pool.map(read_steps, [store] * count, [start] * count), strict=True)
    return {"mib_s": round(sum(totals) / THROUGHPUT_S / 2**20), "wrong_reads": sum(wrong)}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phase", choices=["preload", "replay", "throughput"])
    parser.add_argument("workload", type=Path)
    parser.add_argument("--name", required=True, help="of this machine's array")
    parser.add_argument("--start", type=float, default=time.time() + 10, help="as a Unix time")
    parser.add_argument("--part", type=int, default=0, help="this machine's number, from 0")
    parser.add_argument("--parts", type=int, default=1, help="how many share the workload")
    args = parser.parse_args()
    header, *clients = map(json.loads, args.workload.read_text().splitlines())
    store = Remote(header, args.name)
    if args.phase == "preload":
        figures = preload(store)
    elif args.phase == "replay":
        figures = replay(store, part_of(clients, args.part, args.parts), args.start)
    else:
        figures = throughput(store, args.start)
    print(json.dumps(figures))


if __name__ == "__main__":
    main()
