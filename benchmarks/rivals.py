"""Clients that compete with a benchmark's jobs: greedy scans, and readers that are stopped."""

import contextlib
import functools
import itertools
import multiprocessing
import os
import signal
import threading
import time
from collections.abc import Iterator
from multiprocessing.sharedctypes import Synchronized

import numpy as np
from numpy.typing import NDArray
from support.command import Json
from support.values import LAND, LAND_SIDE, Box

import upwell

SCANNERS = 4
THREADS_PER_SCANNER = 8
STOPPED_READERS = 24
STEPS_PER_SCAN = 4
STOP_AFTER_S = 10  # By then they are all in the middle of their reads.


def extend(keys: NDArray[np.uint64], indices: slice) -> NDArray[np.uint64]:
    counts = np.arange(indices.start + 1, indices.stop + 1, dtype=np.uint64)
    bits = np.add.outer(keys, counts * 0x9E3779B97F4A7C15)
    bits = (bits ^ (bits >> 30)) * 0xBF58476D1CE4E5B9
    bits = (bits ^ (bits >> 27)) * 0x94D049BB133111EB
    return np.asarray(bits ^ (bits >> 31))


def bits_of(box: Box) -> NDArray[np.uint32]:
    """What `upwell bench` writes to cells of four bytes. See src/bench/values.cpp."""
    zero = np.zeros((), np.uint64)
    rows, columns = functools.reduce(extend, box[:-1], zero), extend(zero, box[-1])
    bits = np.add.outer(rows.astype(np.uint32), columns.astype(np.uint32))
    cells = np.asarray((bits ^ (bits >> 15)) * 0x85EBCA6B & 0xBFFFFFFF)
    squares = (np.arange(side.start, side.stop) // LAND_SIDE for side in box[-2:])
    row_keys, column_keys = (
        extend(np.full((), seed, np.uint64), slice(0, int(places[-1]) + 1))[places]
        for seed, places in zip((1, 0), squares, strict=True)
    )
    land = np.bitwise_xor.outer(row_keys, column_keys).astype(np.uint32) < int(LAND * (2**32 - 1))
    np.copyto(cells, np.float32("nan").view(np.uint32), where=land)
    return cells


def scan(address: str, header: Json, first: int, counts: "dict[str, Synchronized[int]]") -> None:
    """Reads whole steps of the preloaded history, without a pause, until it is killed."""
    array = upwell.connect(address, timeout=60)[header["name"]]
    shape = tuple(header["array"]["shape"])
    order = header["array"]["dims"].index(header["array"]["order"])
    for step in itertools.count(first, STEPS_PER_SCAN):
        start = step % (header["preloaded_steps"] - STEPS_PER_SCAN)
        box = [slice(0, extent) for extent in shape]
        box[order] = slice(start, start + STEPS_PER_SCAN)
        with contextlib.suppress(upwell.Unavailable):
            cells = np.asarray(array[tuple(box)])
            wrong = not np.array_equal(cells.view(np.uint32), bits_of(tuple(box)))
            for name, amount in (("rival_bytes", cells.nbytes), ("rival_wrong_reads", wrong)):
                with counts[name].get_lock():
                    counts[name].value += amount


def scan_in_threads(
    address: str, header: Json, seed: int, threads: int, counts: "dict[str, Synchronized[int]]"
) -> None:
    for first in np.random.default_rng(seed).integers(header["preloaded_steps"], size=threads):
        threading.Thread(target=scan, args=(address, header, int(first), counts)).start()


@contextlib.contextmanager
def rivals(address: str, header: Json) -> Iterator[Json]:
    """They have normal priority. The figures that it gives are filled in when it ends."""
    context = multiprocessing.get_context("spawn")
    counts = {name: context.Value("q", 0) for name in ("rival_bytes", "rival_wrong_reads")}
    # A process that is stopped may hold the lock of its counts.
    unread = {name: context.Value("q", 0) for name in counts}
    plans = [(THREADS_PER_SCANNER, counts)] * SCANNERS + [(1, unread)] * STOPPED_READERS
    processes = [
        context.Process(target=scan_in_threads, args=(address, header, seed, *plan))
        for seed, plan in enumerate(plans)
    ]
    figures: Json = {}
    try:
        for process in processes:
            process.start()
        time.sleep(STOP_AFTER_S)
        for process in processes[SCANNERS:]:
            assert process.pid
            os.kill(process.pid, signal.SIGSTOP)
        yield figures
        figures.update({name: count.value for name, count in counts.items()})
    finally:
        for process in filter(lambda process: process.pid, processes):
            process.kill()
            process.join()
