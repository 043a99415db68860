"""The sizes at which the reference workloads come."""

import os
from dataclasses import dataclass, replace

VARIABLES, DEPTHS = 4, 8


@dataclass(frozen=True)
class Ensemble:
    """An ensemble forecast, which has an array and caps of its own. A field is one chunk."""

    members: int
    writers: int  # For each member. Each writes one field of every step.
    side: int  # A field is this many cells square.
    products: int
    sweeps: int
    steps: int  # New ones. Half as many exist before the run.
    every_ms: int
    memory_mib: int


@dataclass(frozen=True)
class Size:
    """A scaled-down Brinewater. Like the real one, its array is about three times its memory."""

    nodes: int
    memory_mib: int
    archive_mib_s: int
    lat: int
    lon: int
    steps: int
    readers: int
    rank_grid: tuple[int, int]
    think_ms: int
    tile: int = 64  # A chunk's side. Regions grow with it.
    forecast_ms: int = 90_000
    on_disk: bool = False  # Whether the disks hold the whole array, as Brinewater's do.
    ensemble: Ensemble | None = None

    @property
    def chunks(self) -> list[int]:
        return [1, 1, DEPTHS, self.tile, self.tile]

    @property
    def chunk_mib(self) -> float:
        return DEPTHS * self.tile**2 * 4 / 2**20

    @property
    def memory_chunks(self) -> float:
        return self.nodes * self.memory_mib / self.chunk_mib

    @property
    def columns(self) -> int:
        return VARIABLES * (self.lat // self.tile) * (self.lon // self.tile)

    def with_readers(self, readers: int) -> "Size":
        """The archive's rate follows, so that it does not become the limit."""
        rate = max(1, round(self.archive_mib_s * readers / self.readers))
        return replace(self, readers=readers, archive_mib_s=rate)


def demo(cores: int) -> Size:
    """Half a minute, at a load that suits the machine."""
    nodes = min(8, max(3, cores // 2))
    readers, ranks = min(192, max(30, 6 * cores)), (2 * nodes, 3 * nodes)
    return Size(nodes, 128, 200, 256, 256, 48 * nodes, readers, ranks, 80, forecast_ms=30_000)


SIZES = {
    "demo": demo(len(os.sched_getaffinity(0))),
    "small": Size(8, 256, 200, 256, 512, 384, 192, (16, 24), 80,
                  ensemble=Ensemble(100, 24, 72, 180, 24, 18, 2_500, 40)),
    "full": Size(64, 64, 400, 512, 1024, 192, 1500, (50, 60), 250,
                 ensemble=Ensemble(155, 48, 32, 2_640, 240, 10, 20_000, 32)),
    # Chunks of 2 MiB, as Brinewater's are.
    "real": Size(8, 512, 400, 512, 1024, 192, 96, (16, 24), 320, tile=256,
                 ensemble=Ensemble(16, 10, 512, 90, 12, 15, 3_000, 112)),
    "huge": Size(256, 64, 800, 512, 1024, 192, 6000, (100, 120), 1000),
    # For separate machines: Brinewater's counts and its chunks together, and an eighth of that.
    "brinewater": Size(64, 512, 1600, 2048, 2048, 192, 1500, (50, 60), 2000, 256, 150_000, True),
    "eighth": Size(8, 512, 200, 512, 1024, 192, 188, (15, 25), 1000, 256, 150_000, True),
}  # fmt: skip
