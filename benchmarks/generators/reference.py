"""The reference workloads, which docs/internals/workloads.md describes."""

import itertools
import math
import random
import sys
from collections.abc import Callable, Iterable
from typing import Any

from generators.sizes import DEPTHS, VARIABLES, Size

Box = list[list[int]]
Line = dict[str, Any]
Job = tuple[str, list[Box]]  # A kind, and the boxes that it reads.
Place = tuple[int, list[int], list[int]]

DIMS = ["variable", "time", "depth", "lat", "lon"]
BY_REGION = ["variable", "lat", "lon"]


class Builder:
    def __init__(self, size: Size, seed: int, ratio: float) -> None:
        self.size, self.ratio = size, ratio
        self.rng = random.Random(seed)
        self.clients: list[Line] = []
        self.new_steps = 0
        self.places = [self.place() for _ in range(size.columns)]
        self.popularity = [1 / (i + 1) ** 0.8 for i in range(size.columns)]

    def span(self, extent: int, low: int, high: int) -> list[int]:
        width = self.rng.randint(low, high)
        start = self.rng.randint(0, extent - width)
        return [start, start + width]

    def place(self) -> Place:
        """A variable and a region that ignores chunk edges."""
        widths = self.size.tile // 2, self.size.tile * 3 // 2
        lat, lon = self.span(self.size.lat, *widths), self.span(self.size.lon, *widths)
        return self.rng.randrange(VARIABLES), lat, lon

    def popular_place(self) -> Place:
        return self.rng.choices(self.places, self.popularity)[0]

    def sweep(self, place: Place, times: Iterable[int]) -> list[Box]:
        variable, lat, lon = place
        return [[[variable, variable + 1], [t, t + 1], [0, DEPTHS], lat, lon] for t in times]

    def bands(self, times: Iterable[int]) -> list[Box]:
        """South to north across latitude bands of one basin, step after step."""
        tile, variable = self.size.tile, self.rng.randrange(VARIABLES)
        lon = self.span(self.size.lon, 2 * tile, 3 * tile)
        return [
            [[variable, variable + 1], [t, t + 1], [0, DEPTHS], [y, y + tile // 2], lon]
            for t in times
            for y in range(0, self.size.lat, tile // 2)
        ]

    def pattern(self, shape: str, place: Place, first: int, last: int) -> list[Box]:
        """About 30 to 120 reads that stay within steps first..last-1."""
        start, stop = self.span(last - first, min(30, last - first), min(120, last - first))
        times = range(first + start, first + stop)
        if shape == "backward":
            return self.sweep(place, reversed(times))
        if shape == "stride":
            return self.sweep(place, range(first + start % 3, last, self.rng.choice([2, 3]))[:120])
        if shape == "bands":
            return self.bands(times[: max(4, len(times) * (self.size.tile // 2) // self.size.lat)])
        if shape == "pair":  # two variables in turn, as for the components of a current
            other = ((place[0] + 1) % VARIABLES, *place[1:])
            half = times[: len(times) // 2 + 1]
            pairs = zip(self.sweep(place, half), self.sweep(other, half), strict=True)
            return list(itertools.chain(*pairs))
        return self.sweep(place, times)

    def shape(self) -> str:
        shapes = ["forward", "backward", "stride", "bands", "pair"]
        return self.rng.choices(shapes, [65, 5, 10, 10, 10])[0]

    def add(self, kind: str, start_ms: float, ops: list[Line]) -> None:
        name = f"{kind}-{len(self.clients)}"
        self.clients.append({"client": name, "kind": kind, "start_ms": int(start_ms), "ops": ops})

    def job(self, kind: str, start_ms: float, end_ms: int, boxes: Iterable[Box]) -> float:
        """Add a reader with a pace of its own. Returns when it ends if it never waits."""
        pace, now = self.size.think_ms * self.rng.uniform(0.5, 1.5), start_ms
        ops: list[Line] = []
        for box in boxes:
            if now >= end_ms:
                break
            ops.append({"read": box, "think_ms": round(pace * self.rng.uniform(0.7, 1.3))})
            now += ops[-1]["think_ms"]
        self.add(kind, start_ms, ops)
        return now

    def keep_busy(self, jobs: int, ramp_ms: int, end_ms: int, draw: Callable[[], Job]) -> None:
        """Keep `jobs` readers running: each one that ends is followed by a new client."""
        for _ in range(jobs):
            now = self.rng.uniform(0, ramp_ms)
            while now < end_ms:
                kind, boxes = draw()
                now = self.job(kind, now, end_ms, boxes)

    def model(self, every_ms: int, end_ms: int) -> range:
        """Ranks whose tiles ignore chunk edges. Returns the steps that they write."""
        size, (rows, cols) = self.size, self.size.rank_grid
        steps = range(size.steps, size.steps + end_ms // every_ms)
        self.new_steps = len(steps)
        for row, col in itertools.product(range(rows), range(cols)):
            lat = [size.lat * row // rows, size.lat * (row + 1) // rows]
            lon = [size.lon * col // cols, size.lon * (col + 1) // cols]
            boxes = [[[0, VARIABLES], [t, t + 1], [0, DEPTHS], lat, lon] for t in steps]
            ops = [{"write": box, "at_ms": i * every_ms} for i, box in enumerate(boxes, 1)]
            self.add("rank", 0, ops)
        return steps

    def chase(self, place: Place, steps: range) -> None:
        pairs = [({"await_step": b[1][0]}, {"read": b}) for b in self.sweep(place, steps)]
        self.add("newest", 0, list(itertools.chain(*pairs)))

    def header(self, name: str, tier: str, warmup_ms: int, partition: list[str]) -> Line:
        size = self.size
        shape = [VARIABLES, size.steps + max(32, self.new_steps), DEPTHS, size.lat, size.lon]
        # Disks that need not hold the whole array hold three quarters of it.
        disk_mib = (
            size.memory_mib * 8 if tier == "disk" or size.on_disk else size.memory_mib * 9 // 4
        )
        return {
            "name": name,
            "array": {"dims": DIMS, "shape": shape, "chunks": size.chunks, "dtype": "float32",
                      "order": "time", "partition": partition},
            "cluster": {"nodes": size.nodes, "memory_mib": size.memory_mib, "disk_mib": disk_mib,
                        "archive_mib_s": size.archive_mib_s, "archive_latency_ms": 20},
            "preloaded_steps": size.steps, "start_tier": tier, "warmup_ms": warmup_ms,
        }  # fmt: skip


def forecast(b: Builder) -> Line:
    """The main job. Recent steps make the working set; a few jobs sweep cold history."""
    size, end_ms = b.size, b.size.forecast_ms
    warmup_ms = min(30_000, end_ms // 3)
    ramp_ms = warmup_ms * 5 // 6
    recent = size.steps - min(size.steps - 32, round(b.ratio * size.memory_chunks / size.columns))
    cold_jobs, chasers = size.readers // 30, size.readers // 10
    b.keep_busy(
        size.readers - cold_jobs - chasers, ramp_ms, end_ms,
        lambda: ("recent", b.pattern(b.shape(), b.popular_place(), recent, size.steps)),
    )  # fmt: skip
    b.keep_busy(
        cold_jobs, ramp_ms, end_ms, lambda: ("history", b.pattern(b.shape(), b.place(), 0, recent))
    )
    steps = b.model(5_000, end_ms)
    for _ in range(chasers):
        b.chase(b.popular_place(), steps)
    return b.header("forecast", "archive", warmup_ms, BY_REGION)


def cold(b: Builder) -> Line:
    """Only cold sweeps, which ask for about half of the archive's bandwidth."""
    size = b.size
    jobs = round(0.5 * size.archive_mib_s / (5 * size.chunk_mib) * size.think_ms / 1000)

    def draw() -> Job:
        shape = b.shape()
        return shape, b.pattern(shape, b.place(), 0, size.steps)

    b.keep_busy(jobs, 4_000, 30_000, draw)
    return b.header("cold", "archive", 0, BY_REGION)


def thrash(b: Builder) -> Line:
    """Each job loops over blocks of its own; together they are `ratio` times memory."""
    size, tile = b.size, b.size.tile
    lap = round(b.ratio * size.memory_chunks / size.readers / 2)
    tiles = itertools.product(
        range(VARIABLES), range(0, size.lat, tile), range(0, size.lon, 2 * tile)
    )
    runs = list(itertools.product(tiles, range(0, size.steps - lap + 1, lap)))
    for (variable, y, x), t in b.rng.sample(runs, size.readers):
        place = (variable, [y + 8, y + tile - 8], [x + 24, x + 2 * tile - 24])
        laps = itertools.cycle(b.sweep(place, range(t, t + lap)))
        b.job("loop", b.rng.uniform(0, 2_000), 60_000, laps)
    b.model(5_000, 60_000)
    return b.header("thrash", "disk", 20_000, BY_REGION)


def newest(b: Builder) -> Line:
    """Every reader wants one region of each new step, and that region has one owner."""
    steps = b.model(3_000, 45_000)
    second_tile = [b.size.tile, 2 * b.size.tile]
    for _ in range(b.size.readers):
        b.chase((0, second_tile, second_tile), steps)
    return b.header("newest", "archive", 0, BY_REGION)


def newest_by_time(b: Builder) -> Line:
    """Partitioned by time, so each new step, whole, lands on one owner."""
    steps = b.model(3_000, 45_000)
    for _ in range(b.size.readers):
        b.chase(b.popular_place(), steps)
    return b.header("newest-by-time", "archive", 0, ["time"])


def rush(b: Builder) -> Line:
    """Partitioned by time. Just after each step, every reader makes a few quick, small reads."""
    size, rng, steps = b.size, b.rng, b.model(6_000, 48_000)
    for _ in range(size.readers):
        lat, lon = b.span(size.lat, 10, size.tile), b.span(size.lon, 10, size.tile)
        variables = rng.sample(range(VARIABLES), rng.randint(1, 3))
        lags, delay_ms = rng.choice([[0], [0], [0, 1, 12], [0, 60, 120]]), rng.expovariate(1 / 500)
        ops: list[Line] = []
        for i, step in enumerate(steps, 1):
            reads = [
                {"read": [[v, v + 1], [step - lag, step - lag + 1], [0, 1], lat, lon],
                 "think_ms": rng.randint(15, 45)}
                for lag in lags for v in variables
            ]  # fmt: skip
            reads[0]["at_ms"] = i * 6_000 + 1_500 + round(min(3_000, delay_ms))
            ops += [{"await_step": step}, *reads]
        b.add("product", 0, ops)
    b.keep_busy(
        size.readers // 15, 5_000, 48_000,
        lambda: ("sweep", b.pattern("forward", b.place(), 0, size.steps)),
    )  # fmt: skip
    return b.header("rush", "archive", 0, ["time"])


def scattered(b: Builder) -> Line:
    """No pattern to learn: prefetch can only do harm."""

    def draw() -> Job:
        return "random", b.sweep(b.popular_place(), b.rng.choices(range(b.size.steps), k=60))

    b.keep_busy(b.size.readers, 2_000, 30_000, draw)
    return b.header("scattered", "disk", 5_000, BY_REGION)


def ensemble(b: Builder) -> Line:
    """Staggered members outrun the archive. Products cut across all members of each whole step."""
    e, rng = b.size.ensemble, b.rng
    if e is None:
        sys.exit("ensemble has the sizes small, real and full")
    steps, whole = range(e.steps // 2, e.steps // 2 + e.steps), [0, e.side]
    lag_ms = e.steps // 3 * e.every_ms  # Of the last member behind the first.
    end_ms = lag_ms + (e.steps + 1) * e.every_ms

    def box(members: list[int], t: int, field: int, lat: list[int], lon: list[int]) -> Box:
        return [members, [t, t + 1], [field, field + 1], lat, lon]

    for member in range(e.members):
        start_ms = rng.uniform(0, lag_ms)
        for field in range(e.writers):
            first_ms = round(start_ms + e.every_ms * field / e.writers)
            ops = [
                {"write": box([member, member + 1], t, field, whole, whole),
                 "at_ms": first_ms + i * e.every_ms}
                for i, t in enumerate(steps)
            ]  # fmt: skip
            b.add("rank", 0, ops)

    widths, count = (e.side // 12, e.side // 3), 4 * e.writers
    places = [
        (rng.randrange(e.writers), b.span(e.side, *widths), b.span(e.side, *widths))
        for _ in range(count)
    ]
    popularity = [1 / (i + 1) ** 0.8 for i in range(count)]
    for _ in range(e.products):
        wanted, ops = rng.choices(places, popularity, k=rng.randint(1, 4)), []
        for t in steps:
            ops.append({"await_step": t})
            ops += [
                {"read": box([0, e.members], t, *place),
                 "think_ms": round(b.size.think_ms * rng.uniform(0.5, 3))}
                for place in wanted
            ]  # fmt: skip
        b.add("product", 0, ops)

    def draw() -> tuple[str, list[Box]]:
        members = b.span(e.members, 1, e.members // 5)
        wanted = rng.choices(places, popularity, k=4)
        return "sweep", [box(members, t, *place) for place in wanted for t in range(steps.start)]

    b.keep_busy(e.sweeps, lag_ms, end_ms, draw)
    step_mib = e.members * e.writers * e.side**2 * 4 / 2**20
    line = b.header("ensemble", "disk", lag_ms + 2 * e.every_ms, ["member", "field"])
    line["array"] |= {"dims": ["member", "time", "field", "lat", "lon"],
                      "shape": [e.members, steps.stop, e.writers, e.side, e.side],
                      "chunks": [1, 1, 1, e.side, e.side]}  # fmt: skip
    # The archive drains half of what is written, and the journals hold the rest.
    line["cluster"] |= {"memory_mib": e.memory_mib,
                        "disk_mib": max(64, round(2.4 * steps.stop * step_mib / b.size.nodes)),
                        "archive_mib_s": math.ceil(step_mib * 500 / e.every_ms)}  # fmt: skip
    return line | {"preloaded_steps": steps.start}


WORKLOADS = {
    f.__name__.replace("_", "-"): f
    for f in (forecast, cold, thrash, newest, newest_by_time, rush, scattered, ensemble)
}
