"""Processor time for each of the user's bytes on the bulk paths, with TLS and three copies."""

import time
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from os import getpid
from pathlib import Path
from typing import Any

import numpy as np
from driver import ensemble
from numpy.typing import NDArray
from support import command

import upwell
from scorecard.rig import FORK
from scorecard.row import Figure, Results, Row, Trial

VARIABLES, STEPS, LEVELS, SIDE = 5, 4, 75, 512
SHAPE, CHUNKS = (VARIABLES, STEPS, LEVELS, SIDE, SIDE), (1, 1, 8, 256, 256)
DIMS = ("variable", "time", "depth", "lat", "lon")
FIELDS = ensemble.Sizes(members=1, ranks=6, fields=24)
RANKS_ALONG, READERS = 7, 3  # A rank's tile has a real model's size, and is not aligned.
ALL = slice(None)
Key = tuple[Any, ...]


@cache
def land() -> NDArray[np.bool_]:
    """30% of the cells, behind ragged coasts that move out with depth."""
    waves = np.hypot(*np.meshgrid(*[np.fft.fftfreq(SIDE)] * 2)) + 4 / SIDE
    white = np.random.default_rng(1).normal(size=(SIDE, SIDE))
    floor = np.fft.ifft2(np.fft.fft2(white) / waves**2).real
    return np.asarray(floor > np.quantile(floor, np.linspace(0.8, 0.6, LEVELS))[:, None, None])


def ocean(seed: int, variable: int, step: int, *box: slice) -> NDArray[np.float32]:
    """Of a smooth cell, only the last 13 bits or so are noise."""
    z, y, x = (np.arange(n, dtype="u4")[part] for n, part in zip(SHAPE[2:], box, strict=True))
    bits = (z[:, None, None] * SIDE + y[:, None]) * SIDE + x
    bits += ((seed * VARIABLES + variable) * STEPS + step) * LEVELS * SIDE**2 % 2**32
    for factor in (0x9E3779B1, 0x85EBCA6B):
        bits *= factor
        bits ^= bits >> 15
    wave = np.sin(np.arange(SIDE + 100) / 37 + variable + step / 9).astype("f4")
    cells = (bits >> 8).astype("f4") * (0.01 / 2**24) + 6 * wave[y, None] * wave[x + 100]
    cells += 15 - z[:, None, None].astype("f4") / 10
    return np.where(land()[box], np.float32("nan"), cells)


class Client:
    """A rank or a reader. Those of this class have tiles of a smooth ocean."""

    of_process: "Client"
    ranks, step_bytes = RANKS_ALONG**2, 4 * VARIABLES * LEVELS * SIDE**2

    def __init__(self, address: str, seed: int, number: int) -> None:
        Client.of_process, self.seed, self.number = self, seed, number
        self.cluster = upwell.connect(address, timeout=120)
        self.array: Any = self.cluster["bulk"]

    @staticmethod
    def create(cluster: upwell.Cluster) -> None:
        partition = ("variable", "lat", "lon")
        cluster.create_array("bulk", SHAPE, "f4", chunks=CHUNKS, dims=DIMS, partition=partition)
        land()

    def parts_of(self, step: int) -> list[tuple[Key, NDArray[Any]]]:
        places = divmod(self.number, RANKS_ALONG)
        tile = [slice(SIDE * i // RANKS_ALONG, SIDE * (i + 1) // RANKS_ALONG) for i in places]
        cells = np.stack([ocean(self.seed, v, step, ALL, *tile) for v in range(VARIABLES)])
        return [((ALL, step, ALL, *tile), cells)]

    def slabs(self) -> list[Key]:
        depths = [slice(z, z + CHUNKS[2]) for z in range(0, LEVELS, CHUNKS[2])]
        return [(*at, z) for at in np.ndindex(VARIABLES, STEPS) for z in depths]

    def cells_of(self, slab: Key) -> NDArray[Any]:
        variable, step, depths = slab
        return ocean(self.seed, variable, step, depths, ALL, ALL)

    def join(self, key: str) -> None:
        self.steps = self.cluster.collective(key=key, rank=self.number, ranks=self.ranks)

    def compute(self, step: int) -> None:
        self.parts = self.parts_of(step)

    def write(self) -> None:
        with self.steps.part() as part:
            for key, cells in self.parts:
                part.write(self.array, key, cells)
        self.steps.wait()

    def read(self, check: bool) -> None:
        slabs = self.slabs()
        order = np.random.default_rng(0).permutation(len(slabs))  # No prefetch can foresee it.
        for slab in (slabs[i] for i in order[self.number :: READERS]):
            cells = self.array[slab]
            if check and cells.tobytes() != self.cells_of(slab).tobytes():
                raise AssertionError(f"{slab} has wrong cells")


class FieldClient(Client):
    """Has whole fields of random bits, as coded messages are. Each is one chunk."""

    ranks, step_bytes = FIELDS.ranks, FIELDS.step_bytes

    @staticmethod
    def create(cluster: upwell.Cluster) -> None:
        cells, dims = FIELDS.field_bytes // 4, ("time", "field", "cell")
        shape = STEPS, FIELDS.fields, cells
        cluster.create_array("bulk", shape, "f4", chunks=(1, 1, cells), dims=dims)
        ensemble.pool_of(cells)

    def parts_of(self, step: int) -> list[tuple[Key, NDArray[Any]]]:
        slabs = [(step, at) for at in range(self.number, FIELDS.fields, self.ranks)]
        return [(slab, self.cells_of(slab)) for slab in slabs]

    def slabs(self) -> list[Key]:
        return list(np.ndindex(STEPS, FIELDS.fields))

    def cells_of(self, slab: Key) -> NDArray[Any]:
        return ensemble.field(FIELDS, self.seed, *slab).view("f4")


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

    def nodes_ns(self) -> NDArray[np.float64]:
        """In all, and on their deciding threads."""
        loops = (Path(f"/proc/{pid}/task/{pid}/schedstat").read_text() for pid in self.nodes)
        return np.array([processor_ns(self.nodes), sum(int(loop.split()[0]) for loop in loops)])

    def cores_over(self, seconds: float) -> NDArray[np.float64]:
        before = self.nodes_ns()
        time.sleep(seconds)
        return (self.nodes_ns() - before) / seconds / 1e9

    def settle(self) -> None:
        while any(self.cores_over(0.2)[0] > 2 * self.idle_cores[0] + 0.015 for _ in range(3)):
            pass

    def spent_ns(self, crowd: Crowd) -> NDArray[np.float64]:
        """By the clients, the nodes and their deciding threads."""
        idle_ns = self.idle_cores * time.monotonic_ns()
        return np.array([processor_ns(crowd.pids), *(self.nodes_ns() - idle_ns)])


def bulk(kind: type[Client], trial: Trial) -> Results:
    """Each step is written and flushed, and all are then read from each tier."""
    flags = "--nodes=3", "--copies=3", "--memory=2GiB", "--tls=on"
    with command.running_cluster(trial.work / "cluster", *flags) as address:
        cluster = upwell.connect(address, timeout=120)
        kind.create(cluster)
        make, meter = partial(kind, address, trial.seed), Meter(address)

        ranks, steps, all_bytes = Crowd(kind.ranks, make), [], STEPS * kind.step_bytes
        ranks(Client.join, cluster.new_key())
        for step in range(STEPS):
            ranks(Client.compute, step)
            before = meter.spent_ns(ranks)
            ranks(Client.write)
            meter.settle()
            cluster.flush()
            meter.settle()
            steps.append((meter.spent_ns(ranks) - before) / kind.step_bytes)
        ranks.close()
        totals = command.status(address)["totals"]
        to_disk = totals["journal_written_bytes"] + totals["disk_cache_written_bytes"]
        later_client, later_nodes, later_loops = np.mean(steps[1:], axis=0)
        results = {
            "write, client, first step": steps[0][0],
            "write, client": later_client,
            "write, nodes": later_nodes,
            "write, deciding threads": later_loops,
            "to disk over written": to_disk / all_bytes,
            "sent over written": totals["received_bytes"] / all_bytes,
            "archived over written": totals["archive_written_bytes"] / all_bytes,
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
            spent = (meter.spent_ns(readers) - before) / all_bytes
            results[f"{tier}, client"], results[f"{tier}, nodes"], _ = spent
        readers.close()
    return {name: float(value) for name, value in results.items()}


COMMON = (
    Figure("write, client, first step", "ns/B"),
    Figure("write, deciding threads", "ns/B", at_most=0.3),
    Figure("sent over written", ""),
    Figure("archived over written", ""),
)
OF_TILES = (
    Figure("write, client", "ns/B", limit=0.9, at_most=1.8),
    Figure("write, nodes", "ns/B", limit=1.1, at_most=4.0),
    *COMMON,
    Figure("to disk over written", ""),
    Figure("memory, client", "ns/B", limit=0.34),
    Figure("memory, nodes", "ns/B", limit=0.29),
    Figure("disk, nodes", "ns/B", limit=0.32, at_most=0.6),
    Figure("archive, nodes", "ns/B", limit=0.33, at_most=0.9),
)
OF_FIELDS = (
    Figure("write, client", "ns/B", limit=1.3, at_most=2.0),
    Figure("write, nodes", "ns/B", limit=1.5, at_most=4.0),
    *COMMON,
    Figure("to disk over written", "", limit=3, at_most=3.05),
    Figure("memory, client", "ns/B", limit=0.2),
    Figure("memory, nodes", "ns/B", limit=0.4),
    Figure("disk, nodes", "ns/B", limit=0.5, at_most=0.8),
    Figure("archive, nodes", "ns/B", limit=0.8),
)

ROWS = [
    Row("bulk/tiles", partial(bulk, Client), OF_TILES),
    Row("bulk/fields", partial(bulk, FieldClient), OF_FIELDS),
]
