"""Workloads of short jobs, shuffled queues and slow crowds."""

import itertools
from collections.abc import Iterator

from generators.tools import END_MS, Box, Builder, Line, Place


def popular(b: Builder, count: int, low: int = 32, high: int = 96) -> Iterator[Place]:
    """Draws from a fixed list of places, the first of which are the most wanted."""
    places = [b.place(low, high) for _ in range(count)]
    weights = [1 / (rank + 1) for rank in range(count)]
    while True:
        yield b.rng.choices(places, weights)[0]


def large_chunks(b: Builder) -> None:
    b.shape, b.chunks = [2, 160, 8, 512, 1024], [1, 1, 8, 256, 256]
    b.memory_mib, b.archive_mib_s = 256, 400


def tasks(b: Builder, kind: str, now: float, queue: list[list[Box]], workers: int) -> float:
    """Each task, a list of reads, goes to the worker that is free first."""
    free = [now + b.rng.uniform(0, 500) for _ in range(workers)]
    starts = list(free)
    ops: list[list[Line]] = [[] for _ in range(workers)]
    for task in queue:
        worker = free.index(min(free))
        reads = [b.read(box, 100) for box in task]
        ops[worker] += reads
        free[worker] += sum(read["think_ms"] for read in reads)
    return max(b.add(kind, start, reads) for start, reads in zip(starts, ops, strict=True))


def queue(b: Builder) -> None:
    """Pools take tasks of a few steps over one region from a shuffled queue."""
    b.warmup_ms = 5_000

    def start(now: float, steps: int) -> float:
        places, period = [b.place() for _ in range(4)], b.span("time", 200, 300)
        work = [
            [b.box(place, t) for t in range(first, first + steps)]
            for place in places
            for first in range(period[0], period[1] - steps, steps)
        ]
        b.rng.shuffle(work)
        return tasks(b, f"tasks-of-{steps}", now, work, 6)

    b.keep_busy(1, lambda now: start(now, 4))
    b.keep_busy(1, lambda now: start(now, 12))


def training(b: Builder) -> None:
    """Data loaders draw every step of a few regions once in each epoch, in a new order."""
    b.warmup_ms = 5_000

    def start(now: float) -> float:
        places, period = [b.place() for _ in range(3)], b.span("time", 200, 380)
        samples = [[b.box(place, t)] for place in places for t in range(*period)]
        epochs = [b.rng.sample(samples, len(samples)) for _ in range(2)]
        return tasks(b, "loader", now, list(itertools.chain(*epochs)), 6)

    b.keep_busy(2, start)


def shorts(b: Builder) -> None:
    """Jobs of 10 to 40 reads, over popular regions and mostly late steps."""
    b.warmup_ms = 10_000
    places = popular(b, 60)

    def draw() -> list[Box]:
        place, length = next(places), b.rng.randint(10, 40)
        stop = max(length, b.shape[1] - int(b.rng.expovariate(1 / 100)))
        boxes = [b.box(place, t) for t in range(stop - length, stop)]
        return boxes if b.rng.random() < 0.8 else boxes[::-1]

    b.jobs("short", 24, 100, draw)


def vast(b: Builder) -> None:
    """Jobs seldom meet in an array far larger than the disks, so filling those is in vain."""
    b.shape = [4, 100_000, 8, 1024, 2048]
    b.jobs("sweep", 12, 80, lambda: b.sweep(b.place(), 20, 120))


def stampede(b: Builder) -> None:
    """A batch of fast cold sweeps fills the archive every 10 s, beside short jobs."""
    large_chunks(b)
    b.shape[1] = 256
    b.jobs("short", 6, 400, lambda: b.sweep(b.place(32, 128), 5, 20))
    for start_ms, _ in itertools.product(range(1_000, END_MS, 10_000), range(12)):
        b.job("batch", start_ms + b.rng.uniform(0, 200), b.sweep(b.place(128, 384), 30, 50), 60)


def trickle(b: Builder) -> None:
    """Partitioned by time. Each new step's readers arrive over four seconds."""
    b.shape, b.partition, b.preloaded_steps = [2, 16, 2, 256, 512], ["time"], 8
    b.chunks[2] = 2
    steps = range(8, 16)
    whole = [[0, extent] for extent in b.shape]
    writes = [
        {"write": [whole[0], [t, t + 1], *whole[2:]], "at_ms": 5_000 * (t - 8)} for t in steps
    ]
    b.clients.append({"client": "model", "kind": "rank", "start_ms": 0, "ops": writes})
    for place in itertools.islice(popular(b, 30, 16, 48), 400):
        delay_ms = b.rng.uniform(200, 4_200)
        ops: list[Line] = []
        for t in steps:
            at_ms = int(5_000 * (t - 8) + delay_ms + b.rng.uniform(0, 400))
            ops += [{"await_step": t}, {"read": b.box(place, t), "at_ms": at_ms, "think_ms": 100}]
        name = f"late-{len(b.clients)}"
        b.clients.append({"client": name, "kind": "newest", "start_ms": 0, "ops": ops})


def composites(b: Builder) -> None:
    """Jobs average the days around each of a shared list of storms, over regions of their own."""
    b.shape[1], b.warmup_ms = 512, 8_000
    storms = b.rng.sample(range(8, b.shape[1] - 8), 30)

    def draw() -> list[Box]:
        place, days = b.place(), b.rng.randint(3, 7)
        chosen = sorted(b.rng.sample(storms, 12))
        return [b.box(place, t) for storm in chosen for t in range(storm - days, storm + days)]

    b.jobs("composite", 14, 120, draw)


def floats(b: Builder) -> None:
    """Observations are matched with the model in order of time, at random points of a basin."""
    b.warmup_ms = 8_000

    def draw() -> Iterator[Box]:
        variable, lat, lon = b.place(96, 160)
        for t in range(*b.span("time", 60, 150)):
            for _ in range(b.rng.randint(0, 3)):
                y, x = b.rng.randrange(*lat), b.rng.randrange(*lon)
                yield b.box((variable, [y, y + 1], [x, x + 1]), t)

    b.jobs("matchup", 16, 90, draw)


def mosaic(b: Builder) -> None:
    """Chunks of 2 MiB. A pool works through tiles and steps, shuffled within a moving window."""
    large_chunks(b)
    b.warmup_ms = 5_000

    def start(now: float) -> float:
        variable = b.rng.randrange(2)
        tiles = itertools.product(range(0, 512, 256), range(0, 1024, 256))
        places = [(variable, [y, y + 256, 2], [x, x + 256, 2]) for y, x in tiles]
        boxes = [b.box(place, t) for t in range(*b.span("time", 60, 120)) for place in places]
        boxes.sort(key=lambda box: box[1][0] + b.rng.uniform(0, 16))
        return b.pool("worker", now, boxes, 16, 300)

    b.keep_busy(1, start)


def viewers(b: Builder) -> None:
    """People play an animation, go back, pause, and pan to the side."""
    b.warmup_ms = 10_000
    places = popular(b, 20, 48, 128)

    def draw() -> Iterator[Box]:
        place, t = next(places), b.rng.randrange(150, b.shape[1] - 30)
        for _ in range(6):
            direction = b.rng.choice([1, 1, -1])
            for _ in range(b.rng.randint(3, 25)):
                t = min(max(t + direction, 0), b.shape[1] - 1)
                yield b.box(place, t)
            variable, lat, (west, east) = place
            shift = min(max(b.rng.choice([0, -40, 40]), -west), b.shape[4] - east)
            place = (variable, lat, [west + shift, east + shift])

    b.jobs("viewer", 16, 150, draw)


def lagged(b: Builder) -> None:
    """Short jobs correlate one region with another some steps later, all from the archive."""

    def draw() -> Iterator[Box]:
        here, there, lag = b.place(), b.place(), b.rng.randint(5, 60)
        first = b.rng.randrange(b.shape[1] - 100)
        for t in range(first, first + b.rng.randint(10, 40)):
            yield from (b.box(here, t), b.box(there, t + lag))

    b.jobs("lagged", 14, 120, draw)


def backlog(b: Builder) -> None:
    """Reprocessing keeps the archive full throughout, while others look up a few steps each."""
    b.shape[:2] = [2, 1024]
    b.jobs("reprocess", 10, 15, lambda: b.sweep(b.place(64, 128), 200, 400))
    b.jobs("lookup", 10, 200, lambda: b.sweep(b.place(8, 32), 2, 12))


def seasons(b: Builder) -> None:
    """Chunks of 512 KiB. A pool takes a month of one basin at a time from a shuffled queue."""
    b.shape, b.chunks = [2, 360, 8, 384, 768], [1, 1, 8, 128, 128]
    b.archive_mib_s, b.warmup_ms = 300, 6_000

    def start(now: float) -> float:
        basins = [b.place(64, 160) for _ in range(5)]
        work = [
            [b.box(basin, t) for t in range(first, first + b.rng.randint(6, 15))]
            for basin in basins
            for first in range(120, 345, 15)
        ]
        b.rng.shuffle(work)
        return tasks(b, "basin-months", now, work, 8)

    b.keep_busy(1, start)
    b.jobs("sweep", 6, 140, lambda: b.sweep(b.place(64, 160), 30, 90))


def lookups(b: Builder) -> None:
    """Chunks of four steps. Jobs of 4 to 16 reads, at popular places and at any time."""
    b.shape[1], b.chunks, b.warmup_ms = 256, [1, 4, 8, 32, 64], 10_000
    places = popular(b, 40, 16, 64)
    b.jobs("lookup", 40, 200, lambda: b.sweep(next(places), 4, 16)[:: b.rng.choice([1, 1, 2, -1])])


def latecomers(b: Builder) -> None:
    """Partitioned by time. Each new step brings jobs, over seconds, that read the last twelve."""
    b.shape, b.partition, b.preloaded_steps = [2, 80, 8, 256, 512], ["time"], 72
    whole = [[0, extent] for extent in b.shape]
    steps = {t: 4_000 * (t - 72) for t in range(72, 79)}
    writes = [{"write": [whole[0], [t, t + 1], *whole[2:]], "at_ms": at} for t, at in steps.items()]
    b.clients.append({"client": "model", "kind": "rank", "start_ms": 0, "ops": writes})
    places = popular(b, 30)
    for (newest, at_ms), _ in itertools.product(steps.items(), range(60)):
        place = next(places)
        boxes = [b.box(place, t) for t in range(newest - 11, newest + 1)]
        b.job("late", at_ms + b.rng.uniform(0, 3_000), boxes[:: b.rng.choice([1, -1])], 80)
        b.clients[-1]["ops"].insert(0, {"await_step": newest})


def eddies(b: Builder) -> None:
    """Each job follows an eddy with a window that is centred on it, beside plain sweeps."""
    b.warmup_ms = 5_000

    def follow() -> Iterator[Box]:
        variable, (south, north), (west, east) = b.place(24, 72)
        for t in range(*b.span("time", 40, 140)):
            up = min(max(b.rng.randint(-3, 3), -south), b.shape[3] - north)
            right = min(max(b.rng.randint(-4, 1), -west), b.shape[4] - east)
            south, north, west, east = south + up, north + up, west + right, east + right
            yield b.box((variable, [south, north], [west, east]), t)

    b.jobs("eddy", 12, 70, follow)
    b.jobs("sweep", 6, 70, lambda: b.sweep(b.place(), 40, 140))


def budgets(b: Builder) -> None:
    """Chunks of 2 MiB, from cold. Each job reads two variables at once, and then computes."""
    large_chunks(b)

    def start(now: float) -> float:
        _, lat, lon = b.place(96, 256)
        reads = (
            b.read(b.box((variable, lat, lon), t), 500 * variable)
            for t in range(*b.span("time", 15, 45))
            for variable in range(2)
        )
        return b.add("budget", now, reads)

    b.keep_busy(8, start)


def batches(b: Builder) -> None:
    """Pools of 3 to 8 workers take single steps from a queue that is shuffled 24 at a time."""
    b.warmup_ms = 5_000

    def start(now: float) -> float:
        boxes = b.sweep(b.place(), 150, 300)
        starts = range(0, len(boxes), 24)
        work = [box for i in starts for box in b.rng.sample(boxes[i : i + 24], len(boxes[i:][:24]))]
        return b.pool("worker", now, work, b.rng.randint(3, 8), 150)

    b.keep_busy(4, start)


ANALYSES = (
    queue, training, shorts, vast, stampede, trickle, composites, floats, mosaic, viewers, lagged,
    backlog, seasons, lookups, latecomers, eddies, budgets, batches,
)  # fmt: skip
