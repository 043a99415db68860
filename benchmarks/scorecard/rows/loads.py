"""Sweeps from an archive whose latency is long, changes or has a tail, and loops over memory."""

import json
import os
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import numpy as np
from support import command

import upwell
from scorecard import replays
from scorecard.row import Figure, Results, Row, Trial

MIB = 2**20
SHIM = Path(command.__file__).with_name("slow_reads.c")


class Sweeps:
    """Tiles of cells that do not compress, in an archive whose latency a preloaded library sets."""

    def __init__(self, trial: Trial, tiles: int, steps: int, sides: tuple[int, int]) -> None:
        self.work, self.tiles, self.steps = trial.work, tiles, steps
        self.cells = np.random.default_rng(trial.seed).integers(-(2**31), 2**31, sides, "int32")
        self.latency = np.memmap(self.work / "control", "f8", "w+", shape=4)
        self.address = ""

    @contextmanager
    def running(self, *flags: str) -> Iterator[None]:
        library = self.work / "slow.so"
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", SHIM, "-o", library, "-ldl"], check=True)
        os.environ.update(SLOW_READS=str(self.work / "control"), LD_PRELOAD=str(library))
        flags += ("--nodes=2", "--memory=1GiB", "--disk=4GiB", "--scrub-rate=10KiB/s")
        with command.running_cluster(self.work / "cluster", *flags) as self.address:
            cluster, sides = upwell.connect(self.address, timeout=300), self.cells.shape
            shape, dims = (self.steps, self.tiles, *sides), ("time", "tile", "y", "x")
            array = cluster.create_array(
                "a", shape, "int32", chunks=(1, 1, *sides), dims=dims, partition=("tile",)
            )
            marks = np.arange(self.steps * self.tiles, dtype="int32").reshape(*shape[:2], 1, 1)
            at_once = max(32 * MIB // (self.tiles * self.cells.nbytes), 1)
            for t in range(0, self.steps, at_once):
                array[t : t + at_once] = self.cells ^ marks[t : t + at_once]
            cluster.flush()
            cluster.evict("disk")
            yield

    def sweep(self, steps: range, think_s: float = 0) -> list[tuple[float, float]]:
        """Each tile has a job. Gives when each read ended, and how long it took."""
        reads = []

        def job(tile: int) -> None:
            array = upwell.connect(self.address, timeout=300).open("a")
            for t in steps:
                began = time.time()
                cells = array[t, tile]
                reads.append((time.time(), time.time() - began))
                if not np.array_equal(cells, self.cells ^ (t * self.tiles + tile)):
                    raise AssertionError(f"step {t} of tile {tile} is wrong")
                time.sleep(think_s)

        with ThreadPoolExecutor(self.tiles) as pool:
            list(pool.map(job, range(self.tiles)))
        return sorted(reads)

    def stall(self, steps: range, think_s: float, after_s: float) -> float:
        """In percent, from so long after the start."""
        since = time.time() + after_s
        waits = [min(wait, end - since) for end, wait in self.sweep(steps, think_s) if end > since]
        return 100 * sum(waits) / (sum(waits) + think_s * len(waits))

    def requests(self) -> int:
        return int(self.latency.view("i8")[3])


def rate(tiles: int, latency_s: float, sides: tuple[int, int], trial: Trial) -> Results:
    """Sweeps that never think, from an archive capped at 100 MiB/s, in their second half."""
    chunk_mib = sides[0] * sides[1] * 4 / MIB
    sweeps = Sweeps(trial, tiles, round(100 * (8 + 6 * latency_s) / chunk_mib / tiles), sides)
    with sweeps.running("--archive-rate=100MiB/s"):
        sweeps.latency[0] = latency_s
        before, reads = sweeps.requests(), sweeps.sweep(range(sweeps.steps))
    first, last = len(reads) * 4 // 10, len(reads) * 9 // 10
    return {
        "rate": (last - first) * chunk_mib / (reads[last][0] - reads[first][0]),
        "whole sweep": reads[-1][0] - reads[0][0] + reads[0][1],
        "requests per chunk": (sweeps.requests() - before) / len(reads),
    }


def tail(trial: Trial) -> Results:
    """Eight paced sweeps at 50 ms, and then with 1% of the requests taking 2 s."""
    sweeps = Sweeps(trial, 8, 800, (128, 256))
    with sweeps.running():
        sweeps.latency[0] = 0.05
        start, even, middle = (
            sweeps.requests(),
            sweeps.stall(range(400), 0.04, 3),
            sweeps.requests(),
        )
        sweeps.latency[1:3] = 0.01, 2
        uneven = sweeps.stall(range(400, 800), 0.04, 3)
    more = 100 * ((sweeps.requests() - middle) / (middle - start) - 1)
    return {"even stall": even, "stall": uneven, "ratio": uneven / even, "more requests": more}


def change(latency_s: float, trial: Trial) -> Results:
    """Eight paced sweeps at a steady latency, and at the same again after quick answers."""
    sweeps = Sweeps(trial, 8, 450, (128, 256))
    with sweeps.running():
        sweeps.latency[0] = latency_s
        steady = sweeps.stall(range(100), 0.2, 5)
        sweeps.latency[0] = 0.002
        sweeps.sweep(range(150, 300), 0.02)
        upwell.connect(sweeps.address).evict("disk")
        sweeps.latency[0] = latency_s
        after = sweeps.stall(range(350, 450), 0.2, 5)
    return {"steady stall": steady, "stall": after, "excess": after - steady}


def loops(ratio: float, trial: Trial) -> Results:
    """48 jobs loop over that many times the memory of four nodes."""
    lap, dims = round(ratio * 4 * 64 * 8 / 48), ["variable", "time", "depth", "lat", "lon"]
    array: dict[str, object] = {
        "dims": dims,
        "shape": [1, lap, 8, 384, 512],
        "chunks": [1, 1, 8, 64, 64],
    }
    array |= {"dtype": "float32", "order": "time", "partition": ["variable", "lat", "lon"]}
    shape = {"nodes": 4, "memory_mib": 64, "disk_mib": 512}
    shape |= {"archive_mib_s": 200, "archive_latency_ms": 20}
    head = {"name": "loops", "preloaded_steps": lap, "start_tier": "disk", "warmup_ms": 100 * lap}
    lines = [head | {"array": array, "cluster": shape}]
    for job in range(48):
        y, x = job % 6 * 64, job // 6 * 64
        box = [[0, 8], [y + 8, y + 56], [x + 8, x + 56]]
        ops = [{"read": [[0, 1], [t, t + 1], *box], "think_ms": 30} for t in range(lap)] * 9
        lines.append({"client": f"j{job}", "kind": "loop", "start_ms": 10 * job, "ops": ops})
    workload = trial.work / "loops.jsonl"
    workload.write_text("".join(json.dumps(line) + "\n" for line in lines))
    run = replays.bench(trial, workload)
    return {
        "loaded over Belady": run["loaded_over_belady"],
        "stall": 100 * run["stall_share"],
        "ready": 100 * run["ready_rate"],
    }


RATE = (
    Figure("rate", "MiB/s", limit=100, at_least=90),
    Figure("whole sweep", "s"),
    Figure("requests per chunk", ""),
)
TAIL = (
    Figure("even stall", "%"),
    Figure("stall", "%"),
    Figure("ratio", "", limit=1, at_most=2),
    Figure("more requests", "%", limit=1, at_most=5),
)
CHANGE = (Figure("steady stall", "%"), Figure("stall", "%"), Figure("excess", "%", 0, at_most=5))
LOOPS = (
    Figure("loaded over Belady", "", limit=1, at_most=1.15),
    Figure("stall", "%"),
    Figure("ready", "%"),
)
ROWS = [
    Row("loads/one-sweep", partial(rate, 1, 0.2, (128, 256)), RATE, light=True),
    Row("loads/16-sweeps", partial(rate, 16, 2, (128, 256)), RATE, light=True),
    Row("loads/16-sweeps-2m", partial(rate, 16, 2, (512, 1024)), RATE, light=True, on_request=True),
    Row("loads/tail", tail, TAIL, light=True),
    Row("loads/quick-then-200ms", partial(change, 0.2), CHANGE, light=True, on_request=True),
    Row("loads/quick-then-2s", partial(change, 2), CHANGE, light=True),
    *(
        Row(f"loops/{ratio}", partial(loops, ratio), LOOPS, light=True, on_request=ratio != 1.2)
        for ratio in (1.05, 1.2, 1.5, 3)
    ),
]
