"""Workloads that are modelled on xarray, dask and particle trackers."""

import datetime
import heapq
import itertools
import random
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import Any

Box = list[list[int]]
Line = dict[str, Any]
Place = tuple[int, list[int], list[int]]

DIMS = ["variable", "time", "depth", "lat", "lon"]
END_MS = 30_000


@dataclass
class Builder:
    """One array on eight nodes, and its readers. Workloads change the fields that they need to."""

    rng: random.Random
    shape: list[int] = field(default_factory=lambda: [4, 384, 8, 256, 512])
    chunks: list[int] = field(default_factory=lambda: [1, 1, 8, 64, 64])
    partition: list[str] = field(default_factory=lambda: ["variable", "lat", "lon"])
    memory_mib: int = 128
    archive_mib_s: int = 200
    preloaded_steps: int | None = None  # All of them, if none.
    start_tier: str = "archive"
    warmup_ms: int = 0
    clients: list[Line] = field(default_factory=list)

    def span(self, dim: str, low: int, high: int) -> list[int]:
        width = self.rng.randint(low, high)
        start = self.rng.randint(0, self.shape[DIMS.index(dim)] - width)
        return [start, start + width]

    def place(self, low: int = 32, high: int = 96) -> Place:
        variable = self.rng.randrange(self.shape[0])
        return variable, self.span("lat", low, high), self.span("lon", low, high)

    def box(self, place: Place, step: int, steps: int = 1) -> Box:
        variable, lat, lon = place
        return [[variable, variable + 1], [step, step + steps], [0, self.shape[2]], lat, lon]

    def sweep(self, place: Place, low: int, high: int) -> list[Box]:
        return [self.box(place, t) for t in range(*self.span("time", low, high))]

    def read(self, box: Box, think_ms: float) -> Line:
        return {"read": box, "think_ms": round(think_ms * self.rng.uniform(0.7, 1.3))}

    def add(self, kind: str, start_ms: float, ops: Iterable[Line]) -> float:
        """Add a client, cut off at the run's end. Returns when it ends if it never waits."""
        kept, now = [], start_ms
        for op in ops:
            if now >= END_MS:
                break
            kept.append(op)
            now += op["think_ms"] + 0.5
        name = f"{kind}-{len(self.clients)}"
        self.clients.append({"client": name, "kind": kind, "start_ms": int(start_ms), "ops": kept})
        return now

    def job(self, kind: str, start_ms: float, boxes: Iterable[Box], think_ms: float) -> float:
        return self.add(kind, start_ms, (self.read(box, think_ms) for box in boxes))

    def keep_busy(self, count: int, start: Callable[[float], float]) -> None:
        """Keep `count` jobs running. `start` adds one at a given time, and returns its end."""
        for _ in range(count):
            now = self.rng.uniform(0, 2_000)
            while now < END_MS:
                now = start(now)

    def jobs(
        self, kind: str, count: int, think_ms: float, draw: Callable[[], Iterable[Box]]
    ) -> None:
        self.keep_busy(count, lambda now: self.job(kind, now, draw(), think_ms))

    def pool(self, kind: str, now: float, boxes: list[Box], workers: int, think_ms: float) -> float:
        """Each box goes to the worker that is free first."""
        free = [(now + self.rng.uniform(0, think_ms), worker) for worker in range(workers)]
        starts = list(free)
        heapq.heapify(free)
        ops: list[list[Line]] = [[] for _ in range(workers)]
        for box in boxes:
            at, worker = heapq.heappop(free)
            ops[worker].append(self.read(box, think_ms) | {"at_ms": int(at)})
            heapq.heappush(free, (at + ops[worker][-1]["think_ms"] + 1, worker))
        return max(self.add(kind, at, ops[worker]) for at, worker in starts)

    def header(self, name: str) -> Line:
        array = {"dims": DIMS, "shape": self.shape, "chunks": self.chunks, "dtype": "float32"}
        cluster = {"nodes": 8, "memory_mib": self.memory_mib, "disk_mib": 1024}
        return {
            "name": name,
            "array": array | {"order": "time", "partition": self.partition},
            "cluster": cluster | {"archive_mib_s": self.archive_mib_s, "archive_latency_ms": 20},
            "preloaded_steps": self.preloaded_steps or self.shape[1],
            "start_tier": self.start_tier,
            "warmup_ms": self.warmup_ms,
        }


def daily(b: Builder) -> None:
    """Twenty years of days, on a small grid."""
    b.shape, b.chunks = [2, 7305, 1, 128, 256], [1, 1, 1, 128, 128]


def pool(b: Builder) -> None:
    """dask.distributed: workers with a handle each share a sweep, by the step or by the block."""

    def start(now: float, kind: str, steps: int, workers: int, think_ms: int) -> float:
        place, times = b.place(), b.span("time", 200, 380)
        boxes = [b.box(place, t, steps) for t in range(times[0], times[1] - steps, steps)]
        return b.pool(kind, now, boxes, workers, think_ms)

    b.keep_busy(1, lambda now: start(now, "steps-by-4", 1, 4, 80))
    b.keep_busy(1, lambda now: start(now, "steps-by-16", 1, 16, 300))
    b.keep_busy(1, lambda now: start(now, "blocks-by-4", 5, 4, 400))


def threads(b: Builder) -> None:
    """No handle sees the sweep in order: threads share one, or each read opens its own."""

    def shuffled() -> list[Box]:
        boxes = b.sweep(b.place(), 100, 300)
        return sorted(boxes, key=lambda box: box[1][0] + b.rng.uniform(0, 8))

    def reopened(now: float) -> float:
        for box in b.sweep(b.place(), 60, 200):
            now = b.job("reopened", now, [box], 60)
        return now

    b.jobs("shuffled", 3, 40, shuffled)
    b.keep_busy(4, reopened)


def calendar(b: Builder) -> None:
    """xarray on daily data: one day of each month, monthly means, and a daily climatology."""
    daily(b)

    def day(year: int, month: int, number: int = 1) -> int:
        date = datetime.date(2000 + year + month // 12, month % 12 + 1, number)
        return (date - datetime.date(2000, 1, 1)).days

    def monthly() -> list[Box]:
        place, year, number = b.place(), b.rng.randrange(10), b.rng.randint(1, 28)
        return [b.box(place, day(year, month, number)) for month in range(120)]

    def means() -> list[Box]:
        place, year = b.place(), b.rng.randrange(15)
        edges = [day(year, month) for month in range(61)]
        return [b.box(place, start, stop - start) for start, stop in itertools.pairwise(edges)]

    def climatology() -> list[Box]:
        place, month = b.place(), b.rng.randrange(12)
        return [b.box(place, day(y, month, n)) for n in range(1, 11) for y in range(20)]

    b.jobs("monthly", 8, 50, monthly)
    b.jobs("means", 3, 200, means)
    b.jobs("climatology", 8, 50, climatology)


def particles(b: Builder) -> None:
    """Trackers read both components of the current around particles that drift and spread."""

    def track(substeps: int) -> Iterator[Line]:
        centre = [b.rng.uniform(0, extent) for extent in b.shape[3:]]
        speed, radius = [b.rng.gauss(0, 2), b.rng.gauss(0, 2)], b.rng.uniform(4, 16)
        times = list(range(*b.span("time", 60, 200)))
        for t in times if b.rng.random() < 0.7 else reversed(times):
            for _ in range(substeps):
                speed = [0.95 * v + b.rng.gauss(0, 0.6) for v in speed]
                radius += b.rng.uniform(0, 0.3) / substeps
                around = []
                for axis, extent in enumerate(b.shape[3:]):
                    centre[axis] = min(max(centre[axis] + speed[axis] / substeps, 0), extent - 1)
                    low, high = int(centre[axis] - radius), int(centre[axis] + radius) + 1
                    around.append([max(low, 0), min(high, extent)])
                yield b.read(b.box((0, around[0], around[1]), t), 0)
                yield b.read(b.box((1, around[0], around[1]), t), 100 / substeps)

    b.keep_busy(6, lambda now: b.add("stepwise", now, track(1)))
    b.keep_busy(4, lambda now: b.add("substeps", now, track(3)))


def series(b: Builder) -> None:
    """Chunks cut for time series: whole series, point by point, and sweeps step by step."""
    b.shape, b.chunks = [2, 2048, 1, 256, 512], [1, 128, 1, 16, 16]

    def raster() -> list[Box]:
        variable, lat, lon = b.place(64, 128)
        points = itertools.product(range(lat[0], lat[1], 8), range(lon[0], lon[1], 8))
        return [b.box((variable, [y, y + 1], [x, x + 1]), 0, b.shape[1]) for y, x in points]

    b.jobs("points", 3, 60, raster)
    b.jobs("steps", 8, 5, lambda: b.sweep(b.place(), 600, 2000))


def maps(b: Builder) -> None:
    """Chunks of 2 MiB, partitioned by time: animations of whole maps, and a loop over levels."""
    b.shape, b.chunks, b.partition = [2, 384, 4, 512, 1024], [1, 1, 1, 512, 1024], ["time"]

    def levels(depths: range) -> list[Box]:
        boxes = b.sweep((b.rng.randrange(2), [0, 512, 4], [0, 1024, 4]), 30, 100)
        return [[*box[:2], [z, z + 1], *box[3:]] for box in boxes for z in depths]

    b.jobs("surface", 3, 120, lambda: levels(range(1)))
    b.jobs("levels", 2, 120, lambda: levels(range(4)))


def stations(b: Builder) -> None:
    """Each step is sampled at scattered moorings, or for several variables, then thought about."""

    def rounds(places: list[Place], think_ms: int) -> Iterator[Line]:
        for t in range(*b.span("time", 40, 120)):
            yield from (b.read(b.box(place, t), 0) for place in places[:-1])
            yield b.read(b.box(places[-1], t), think_ms)

    def moorings(count: int) -> list[Place]:
        return [b.place(1, 2) for _ in range(count)]

    def variables() -> list[Place]:
        _, lat, lon = b.place()
        return [(variable, lat, lon) for variable in b.rng.sample(range(4), 3)]

    b.keep_busy(3, lambda now: b.add("7-moorings", now, rounds(moorings(7), 150)))
    b.keep_busy(2, lambda now: b.add("40-moorings", now, rounds(moorings(40), 400)))
    b.keep_busy(3, lambda now: b.add("variables", now, rounds(variables(), 200)))


def hurried(b: Builder) -> None:
    """Readers that hardly think, so that loads must run dozens of reads ahead."""
    b.jobs("hurried", 2, 2, lambda: b.sweep(b.place(8, 16), 200, 380))


def glances(b: Builder) -> None:
    """Someone browsing: a few steps here, a few there. Most of what lies ahead is never read."""

    def browse() -> Iterator[Box]:
        for _ in range(20):
            yield from b.sweep(b.place(), 1, 6)

    b.jobs("one-handle", 6, 80, browse)
    b.jobs("new-handles", 6, 80, lambda: b.sweep(b.place(), 1, 6))


def extracts(b: Builder) -> None:
    """xarray's `load` of a period, in one large read that nothing follows, beside sweeps."""
    b.shape[1] = 1024
    b.jobs("sweep", 6, 80, lambda: b.sweep(b.place(), 30, 120))
    for start_ms in range(1_000, END_MS, 2_000):
        first, stop = b.span("time", 10, 60)
        b.job("extract", start_ms, [b.box(b.place(64, 192), first, stop - first)], 1_000)


def swamped(b: Builder) -> None:
    """Cold sweeps that ask for twice the archive's bandwidth, where any waste is a loss."""
    b.jobs("sweep", 64, 80, lambda: b.sweep(b.place(), 30, 120))


def skims(b: Builder) -> None:
    """Short cold sweeps by jobs that never think, so that only the archive's bandwidth counts."""
    b.shape[1] = 4096

    def skim() -> Iterator[Box]:
        for _ in range(80):
            yield from b.sweep(b.place(), 1, 9)

    for _ in range(32):
        b.job("skim", b.rng.uniform(0, 100), skim(), 1)


def scan(b: Builder) -> None:
    """Random reads of a set that fits in memory, and later moves, beside scans of everything."""
    b.start_tier, b.warmup_ms = "disk", 5_000

    def hot() -> Iterator[Box]:
        for count in itertools.count():
            first = 0 if count * 20 < END_MS / 2 else 200
            yield b.box(b.place(), b.rng.randrange(first, first + 40))

    b.jobs("hot", 48, 20, hot)
    for variable in range(4):
        whole = (variable, [0, 256], [0, 512])
        b.job("scan", 5_000, (b.box(whole, t) for t in range(b.shape[1])), 60)


def epochs(b: Builder) -> None:
    """Jobs go round several sweeps of unequal length. Together they are 1.3 times memory."""
    b.start_tier, b.warmup_ms = "disk", 10_000
    tiles = itertools.product(range(4), range(0, 256, 64), range(0, 512, 128), range(0, 384, 96))
    runs = b.rng.sample(list(tiles), 32 * 3)
    for job in range(32):
        lap = [
            b.box((variable, [y, y + 64], [x, x + 128]), t)
            for variable, y, x, first in runs[3 * job : 3 * job + 3]
            for t in range(first, first + b.rng.randint(30, 80))
        ]
        b.job("epochs", b.rng.uniform(0, 1_000), itertools.cycle(lap), 20)


PATTERNS = (pool, threads, calendar, particles, series, maps, stations)
PRESSURES = (hurried, glances, extracts, swamped, skims, scan, epochs)
