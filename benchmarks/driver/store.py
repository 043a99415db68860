"""What replay.py needs from a store."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from support.archive import Archive
from support.command import Json
from support.values import Box, Cells, values


@dataclass
class Handle:
    """One client's way to the array."""

    read: Callable[[Box], Cells]
    write: Callable[[Box, Cells], None]
    after_read: Callable[[], None] | None = None  # Untimed, in the think time.


class Store:
    """The driver calls prepare, stats and close. Each client process gets a pickled copy, on which
    it calls connect once and open for each client."""

    processes: int | None = None  # Client processes by default. None: one for each core.
    one_writer = False  # Whether all writers need to be in one process.

    def __init__(self, header: Json, work: Path, run: Path, archive: Archive) -> None:
        self.header, self.array, self.cluster = header, header["array"], header["cluster"]
        self.shape, self.chunks = tuple(self.array["shape"]), tuple(self.array["chunks"])
        self.order: int = self.array["dims"].index(self.array["order"])
        self.land: float = header["land"]
        self.memory_bytes = self.cluster["nodes"] * self.cluster["memory_mib"] << 20
        self.work, self.run, self.backing, self.mount = work, run, archive.backing, archive.mount

    def prepare(self) -> None:
        """Create the array, preload it and leave it in the start tier, unthrottled."""
        raise NotImplementedError

    def connect(self, processes: int) -> None:
        """Set up what the clients of one process share."""
        raise NotImplementedError

    def open(self) -> Handle:
        raise NotImplementedError

    def open_declared(self, boxes: list[Box]) -> Handle:
        """For a client that says which boxes it will read, in order. All are preloaded."""
        raise NotImplementedError(f"{type(self).__name__} takes no declared reads")

    def end_warm_up(self) -> None:
        pass

    def stats(self) -> Json:
        return {}

    def close(self) -> None:
        pass

    def steps_box(self, start: int, stop: int) -> Box:
        box = [slice(0, extent) for extent in self.shape]
        box[self.order] = slice(start, stop)
        return tuple(box)

    def preload(self, write: Callable[[Box, Cells], None], steps_at_once: int = 1) -> None:
        steps, stride = self.header["preloaded_steps"], steps_at_once * self.chunks[self.order]
        boxes = [self.steps_box(t, min(t + stride, steps)) for t in range(0, steps, stride)]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda box: write(box, values(self.shape, box, self.land)), boxes))
