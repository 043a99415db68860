"""Processor time for each of the user's bytes on the bulk paths, with TLS."""

import time
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from os import getpid
from typing import Any

import numpy as np
from numpy.typing import NDArray
from support import command

import upwell
from scorecard.rig import FORK
from scorecard.row import Figure, Results, Row, Trial

VARIABLES, STEPS, LEVELS, SIDE = 5, 4, 75, 512
SHAPE, CHUNKS = (VARIABLES, STEPS, LEVELS, SIDE, SIDE), (1, 1, 8, 256, 256)
DIMS = ("variable", "time", "depth", "lat", "lon")
STEP_BYTES = 4 * VARIABLES * LEVELS * SIDE**2
RANKS_ALONG, READERS = 7, 3  # A rank's tile has a real model's size, and is not aligned.
ALL = slice(None)


@cache
def land() -> NDArray[np.bool_]:
    """30% of the cells, behind ragged coasts that move out with depth."""
    waves = np.hypot(*np.meshgrid(*[np.fft.fftfreq(SIDE)] * 2)) + 4 / SIDE
    white = np.random.default_rng(1).normal(size=(SIDE, SIDE))
    floor = np.fft.ifft2(np.fft.fft2(white) / waves**2).real
    return np.asarray(floor > np.quantile(floor, np.linspace(0.8, 0.6, LEVELS))[:, None, None])


def field(smooth: bool, seed: int, variable: int, step: int, *box: slice) -> NDArray[np.float32]:
    """Of a smooth cell, only the last 13 bits or so are noise."""
    z, y, x = (np.arange(n, dtype="u4")[part] for n, part in zip(SHAPE[2:], box, strict=True))
    bits = (z[:, None, None] * SIDE + y[:, None]) * SIDE + x
    bits += ((seed * VARIABLES + variable) * STEPS + step) * LEVELS * SIDE**2 % 2**32
    for factor in (0x9E3779B1, 0x85EBCA6B):
        bits *= factor
        bits ^= bits >> 15
    cells = (bits & 0xBFFFFFFF).view("f4")
    if smooth:
        wave = np.sin(np.arange(SIDE + 100) / 37 + variable + step / 9).astype("f4")
        cells = (bits >> 8).astype("f4") * (0.01 / 2**24) + 6 * wave[y, None] * wave[x + 100]
        cells += 15 - z[:, None, None].astype("f4") / 10
    return np.where(land()[box], np.float32("nan"), cells)


class Client:
    """A rank or a reader."""

    of_process: "Client"

    def __init__(self, address: str, cells_of: Callable[..., NDArray[Any]], number: int) -> None:
        Client.of_process, self.cells_of, self.number = self, cells_of, number
        self.cluster = upwell.connect(address, timeout=120)
        self.array: Any = self.cluster["ocean"]
        depths = [slice(z, z + CHUNKS[2]) for z in range(0, LEVELS, CHUNKS[2])]
        slabs = [(*at, z) for at in np.ndindex(VARIABLES, STEPS) for z in depths]
        order = np.random.default_rng(0).permutation(len(slabs))  # No prefetch can foresee it.
        self.slabs = [slabs[i] for i in order[number::READERS]]

    def join(self, key: str) -> None:
        self.steps = self.cluster.collective(key=key, rank=self.number, ranks=RANKS_ALONG**2)
        places = divmod(self.number, RANKS_ALONG)
        self.tile = [slice(SIDE * i // RANKS_ALONG, SIDE * (i + 1) // RANKS_ALONG) for i in places]

    def compute(self, step: int) -> None:
        self.cells = np.stack([self.cells_of(v, step, ALL, *self.tile) for v in range(VARIABLES)])

    def write(self, step: int) -> None:
        with self.steps.part() as part:
            part.write(self.array, (ALL, step, ALL, *self.tile), self.cells)
        self.steps.wait()

    def read(self, check: bool) -> None:
        for slab in self.slabs:
            cells = self.array[slab]
            if check and cells.tobytes() != self.cells_of(*slab, ALL, ALL).tobytes():
                raise AssertionError(f"{slab} has wrong cells")


def act(method: Callable[..., None], *args: Any) -> None:
    method(Client.of_process, *args)


class Crowd:
    """A process for each client."""

    def __init__(self, count: int, make: Callable[[int], Client]) -> None:
        self.pools = [ProcessPoolExecutor(1, FORK, make, (i,)) for i in range(count)]
        self.pids = [pool.submit(getpid).result() for pool in self.pools]

    def __call__(self, method: Callable[..., None], *args: Any) -> None:
        for call in [pool.submit(act, method, *args) for pool in self.pools]:
            call.result()

    def close(self) -> None:
        for pool in self.pools:
            pool.shutdown()


def processor_ns(pids: Iterable[int]) -> int:
    return sum(time.clock_gettime_ns(~pid << 3 | 2) for pid in pids)  # Linux's clock of a process.


class Meter:
    """Leaves out what the nodes spend when they are idle."""

    def __init__(self, address: str) -> None:
        self.nodes = {node["pid"] for node in command.status(address)["nodes"]}
        time.sleep(1)
        self.idle_cores = self.cores_over(2)

    def cores_over(self, seconds: float) -> float:
        before = processor_ns(self.nodes)
        time.sleep(seconds)
        return (processor_ns(self.nodes) - before) / seconds / 1e9

    def settle(self) -> None:
        while any(self.cores_over(0.2) > 2 * self.idle_cores + 0.015 for _ in range(3)):
            pass

    def spent_ns(self, crowd: Crowd) -> NDArray[np.float64]:
        """By the clients, and by the nodes."""
        idle_ns = self.idle_cores * time.monotonic_ns()
        return np.array([processor_ns(crowd.pids), processor_ns(self.nodes) - idle_ns])


def bulk(smooth: bool, trial: Trial) -> Results:
    flags = "--nodes=3", "--memory=1GiB", "--tls=on"
    with command.running_cluster(trial.work / "cluster", *flags) as address:
        cluster = upwell.connect(address, timeout=120)
        partition = ("variable", "lat", "lon")
        cluster.create_array("ocean", SHAPE, "f4", chunks=CHUNKS, dims=DIMS, partition=partition)
        make, meter = partial(Client, address, partial(field, smooth, trial.seed)), Meter(address)
        land()

        ranks, steps = Crowd(RANKS_ALONG**2, make), []
        ranks(Client.join, getattr(cluster, "new_key", lambda: "bulk")())  # 0.4.0 takes any key.
        for step in range(STEPS):
            ranks(Client.compute, step)
            before = meter.spent_ns(ranks)
            ranks(Client.write, step)
            meter.settle()
            cluster.flush()
            meter.settle()
            steps.append((meter.spent_ns(ranks) - before) / STEP_BYTES)
        ranks.close()
        totals = command.status(address)["totals"]
        later_client, later_nodes = np.mean(steps[1:], axis=0)
        results = {
            "write, client, first step": steps[0][0],
            "write, client": later_client,
            "write, nodes": later_nodes,
            "sent over written": totals["received_bytes"] / (STEPS * STEP_BYTES),
            "archived over written": totals["archive_written_bytes"] / (STEPS * STEP_BYTES),
        }

        readers = Crowd(READERS, make)
        for tier in "memory", "disk", "archive":
            for check in True, False:  # The second pass is the one that counts.
                if tier != "memory":
                    cluster.evict("memory" if tier == "disk" else "disk")
                meter.settle()
                before = meter.spent_ns(readers)
                readers(Client.read, check)
                meter.settle()
            spent = (meter.spent_ns(readers) - before) / (STEPS * STEP_BYTES)
            results[f"{tier}, client"], results[f"{tier}, nodes"] = spent
        readers.close()
    return {name: float(value) for name, value in results.items()}


FIGURES = (
    Figure("write, client, first step", "ns/B", limit=0.57, at_most=1.0),
    Figure("write, client", "ns/B", limit=0.57, at_most=1.0),
    Figure("write, nodes", "ns/B", limit=1.1, at_most=2.2),
    Figure("sent over written", ""),
    Figure("archived over written", ""),
    Figure("memory, client", "ns/B", limit=0.34),
    Figure("memory, nodes", "ns/B", limit=0.29),
    Figure("disk, nodes", "ns/B", limit=0.32, at_most=0.6),
    Figure("archive, nodes", "ns/B", limit=0.33, at_most=0.9),
)

ROWS = [
    Row("bulk", partial(bulk, True), FIGURES),
    Row(
        "bulk/noise",
        partial(bulk, False),
        tuple(Figure(f.name, f.unit, f.limit) for f in FIGURES),
        on_request=True,
    ),
]
