"""Write-back to a slow archive, and sweeps from it, beside the rate that it could give."""

import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial

import numpy as np
from numpy.typing import NDArray
from support import command
from support.s3_server import running_s3

import upwell
from scorecard.row import Figure, Results, Row, Trial

MIB = 2**20
NODES, MEMORY_MIB, RATE_MIB_S, TILES = 2, 1024, 100, 16
SIDES = {"128k": (128, 256), "2m": (512, 1024)}
SECONDS = 8  # What the array takes at the archive's rate.
FULL_RATE_MIB_S, FULL_SECONDS = 25, 60


@dataclass(frozen=True)
class Case:
    latency_ms: int
    chunk: str
    on_s3: bool = False


def cells_of(seed: int, sides: tuple[int, int]) -> NDArray[np.int32]:
    """They do not compress."""
    return np.random.default_rng(seed).integers(-(2**31), 2**31, (TILES, *sides), dtype="int32")


def rate_between(times_and_bytes: list[tuple[float, int]], total: int) -> float:
    """In MiB/s, from the first fifth of the bytes to the last, so that no start or end counts."""
    times, done = np.array(times_and_bytes).T
    began, ended = np.interp([0.2 * total, 0.9 * total], done, times)
    return float(0.7 * total / MIB / (ended - began))


def measure(case: Case, trial: Trial, *flags: str) -> Results:
    step = cells_of(trial.seed, SIDES[case.chunk])
    steps = round(RATE_MIB_S * MIB * (SECONDS + 4 * case.latency_ms / 1000) / step.nbytes)
    flags += (f"--nodes={NODES}", f"--memory={MEMORY_MIB}MiB", "--disk=8GiB", "--tls=on")
    flags += (f"--archive-rate={RATE_MIB_S}MiB/s", f"--archive-latency={case.latency_ms}ms")
    place = trial.work / "cluster"
    with command.running_cluster(place, *flags, "--checkpoint-interval=1h") as address:
        cluster = upwell.connect(address, timeout=300)
        dims, shape = ("time", "tile", "y", "x"), (steps, *step.shape)
        array = cluster.create_array(
            "a", shape, "int32", chunks=(1, 1, *shape[2:]), dims=dims, partition=("tile",)
        )
        for t in range(steps):
            array[t] = step ^ t
        total, began, written = steps * step.nbytes, time.time(), []
        with ThreadPoolExecutor(1) as pool:
            flush = pool.submit(cluster.flush)
            while not flush.done():
                done = command.status(address)["totals"]["archive_written_bytes"]
                written.append((time.time(), done))
                time.sleep(0.2)
            flush.result()
        flush_s = time.time() - began
        cluster.evict("disk")
        read: list[tuple[float, int]] = []

        def sweep(tile: int) -> None:
            own = cluster.open("a")
            for t in range(steps):
                if not np.array_equal(own[t, tile], step[tile] ^ t):
                    raise AssertionError(f"step {t} of tile {tile} is wrong")
                read.append((time.time(), len(read) * step[tile].nbytes))

        with ThreadPoolExecutor(TILES) as pool:
            list(pool.map(sweep, range(TILES)))
    return {
        "write-back": rate_between([*written, (began + flush_s, total)], total),
        "whole flush": total / MIB / flush_s,
        "cold sweeps": rate_between(sorted(read), total),
    }


def rates(case: Case, trial: Trial) -> Results:
    """A flush to a capped archive with this latency and chunk size, and then 16 sweeps from it."""
    if not case.on_s3:
        return measure(case, trial)
    with running_s3(trial.work / "s3") as location:
        return measure(case, trial, f"--archive={location}")


def full_disks(latency_ms: int, trial: Trial) -> Results:
    """64 ranks write as fast as they can, to disks that hold 25 s of the archive's work."""
    tiles = np.random.default_rng(trial.seed).integers(-(2**31), 2**31, (64, 256, 256), "int32")
    flags = ["--nodes=4", f"--memory={MEMORY_MIB}MiB", "--disk=512MiB", "--tls=on"]
    flags += (f"--archive-rate={FULL_RATE_MIB_S}MiB/s", f"--archive-latency={latency_ms}ms")
    with (
        command.running_cluster(trial.work / "cluster", *flags) as address,
        ThreadPoolExecutor(8) as pool,
    ):
        array = upwell.connect(address, timeout=300).create_array(
            "a", (1000, *tiles.shape), "int32", chunks=(1, 1, 256, 256), dims=("time", *"ryx")
        )
        ended = [time.time()]
        written: list[int] = []
        while ended[-1] < ended[0] + FULL_SECONDS:
            t = len(written)
            list(pool.map(array.__setitem__, [(t, r) for r in range(64)], tiles ^ t))
            written.append(command.status(address)["totals"]["archive_written_bytes"])
            ended.append(time.time())
        if not all(np.array_equal(array[at], tiles ^ at) for at in (0, t // 2, t)):
            raise AssertionError("a step is wrong")
    later = written[-1] - np.interp(ended[0] + FULL_SECONDS / 4, ended[1:], written)
    return {
        "write-back": float(later / MIB / (ended[-1] - ended[0] - FULL_SECONDS / 4)),
        "longest step": float(np.diff(ended).max()),
    }


FULL_DISKS = (
    Figure("write-back", "MiB/s", limit=FULL_RATE_MIB_S, at_least=0.9 * FULL_RATE_MIB_S),
    Figure("longest step", "s", limit=16 / FULL_RATE_MIB_S),
)
RATES = (
    Figure("write-back", "MiB/s", limit=RATE_MIB_S, at_least=0.9 * RATE_MIB_S),
    Figure("whole flush", "MiB/s", limit=RATE_MIB_S),
    Figure("cold sweeps", "MiB/s", limit=RATE_MIB_S, at_least=0.9 * RATE_MIB_S),
)
ROWS = [
    Row(
        f"{'s3' if on_s3 else 'archive'}/{latency_ms}ms-{chunk}",
        partial(rates, Case(latency_ms, chunk, on_s3)),
        RATES,
        light=True,
        on_request=on_s3 and latency_ms != 200,
    )
    for on_s3 in (False, True)
    for latency_ms in (2, 20, 200, 2000)
    for chunk in SIDES
] + [
    Row(
        f"archive/full-disks-{ms}ms",
        partial(full_disks, ms),
        FULL_DISKS,
        light=True,
        on_request=ms != 50,
    )
    for ms in (50, 200)
]
