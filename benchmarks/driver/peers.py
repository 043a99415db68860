"""The stores that Upwell is compared with. Each imports its package only when it is used."""

import collections
import ctypes
import functools
import hashlib
import itertools
import json
import math
import mmap
import os
import shutil
import threading
from typing import Any

import numpy as np
from support.values import Box, Cells

from driver.store import Handle, Store

READS_AHEAD = 8


class Memory(Store):
    """The driver's own floor: one NumPy array, whole, in shared memory."""

    def prepare(self) -> None:
        fd = ctypes.CDLL(None).memfd_create(b"array", 0)  # Not every Python build has it.
        os.posix_fallocate(fd, 0, 4 * math.prod(self.shape))
        self.path = f"/proc/{os.getpid()}/fd/{fd}"
        self.preload(np.memmap(self.path, np.float32, shape=self.shape).__setitem__)

    def connect(self, processes: int) -> None:
        pages = mmap.mmap(os.open(self.path, os.O_RDWR), 0, mmap.MAP_SHARED | mmap.MAP_POPULATE)
        self.cells: Cells = np.ndarray(self.shape, np.float32, pages)

    def open(self) -> Handle:
        return Handle(lambda box: self.cells[box].copy(), self.cells.__setitem__)


class FileStore(Store):
    """A library over plain files. Preloads once for each work directory, then links the files."""

    format: str

    def create(self, path: str) -> None:
        raise NotImplementedError

    def prepare(self) -> None:
        key = json.dumps(
            [self.shape, self.chunks, self.order, self.header["preloaded_steps"], self.land]
        )
        original = self.work / f"{self.format}-{hashlib.sha256(key.encode()).hexdigest()[:8]}"
        if not original.exists():
            self.create(str(self.run / "new"))
            (self.run / "new").rename(original)
        shutil.copytree(original, self.backing / "array", copy_function=os.link)

    @property
    def path(self) -> str:
        return str(self.mount / "array")


class Zarr(FileStore):
    format = "zarr"

    def create(self, path: str) -> None:
        import zarr

        options: dict[str, Any] = {"dtype": "float32", "fill_value": np.nan, "compressors": None}
        options["dimension_names"] = self.array["dims"]
        array = zarr.create_array(path, shape=self.shape, chunks=self.chunks, **options)
        self.preload(array.__setitem__)

    def connect(self, processes: int) -> None:
        import zarr
        from zarr.experimental.cache_store import CacheStore
        from zarr.storage import LocalStore, MemoryStore

        threads = {"async.concurrency": 64, "threading.max_workers": 256}
        zarr.config.set({**threads, "array.write_empty_chunks": True})
        files, size = LocalStore(self.path), self.memory_bytes // processes
        cached: Any = zarr.open_array(CacheStore(files, cache_store=MemoryStore(), max_size=size))
        # Writers bypass the cache: a stale chunk would erase the cells of other ranks.
        self.handle = Handle(cached.__getitem__, zarr.open_array(files).__setitem__)

    def open(self) -> Handle:
        return self.handle


class TensorStore(Zarr):
    """The cache is never rechecked. That is right only because all writers share one process, where
    their writes to a chunk also merge, and because no cell is read before its last write."""

    processes, one_writer = 5, True

    def connect(self, processes: int) -> None:
        import tensorstore

        context = {
            "cache_pool": {"total_bytes_limit": self.memory_bytes // max(1, processes - 1)},
            "file_io_concurrency": {"limit": 256},
            "data_copy_concurrency": {"limit": len(os.sched_getaffinity(0))},
            "file_io_sync": False,
        }
        files = {"driver": "file", "path": self.path}
        spec = {"driver": "zarr3", "kvstore": files, "context": context}
        self.cells: Any = tensorstore.open(spec, recheck_cached=False).result()
        self.handle = Handle(lambda box: self.cells[box].read().result(), self.write)

    def write(self, box: Box, data: Cells) -> None:
        self.cells[box].write(data, can_reference_source_data_indefinitely=True).result()

    def open_declared(self, boxes: list[Box]) -> Handle:
        coming = (self.cells[box].read() for box in boxes)
        pending: collections.deque[Any] = collections.deque()
        return Handle(
            lambda _: (pending.popleft() if pending else next(coming)).result(),
            self.write,
            lambda: pending.extend(itertools.islice(coming, READS_AHEAD - len(pending))),
        )


class TileDB(FileStore):
    """Each new step is written at a timestamp of its own, so that a reader opens only that step's
    fragments, once for each process. A read may not span both old and new steps."""

    format = "tiledb"

    def create(self, path: str) -> None:
        import tiledb

        axes = zip(self.array["dims"], self.shape, self.chunks, strict=True)
        dims = [tiledb.Dim(name, (0, n - 1), tile, dtype=np.int32) for name, n, tile in axes]
        attr = tiledb.Attr(dtype=np.float32, fill=np.nan, filters=tiledb.FilterList())
        tiledb.Array.create(path, tiledb.ArraySchema(tiledb.Domain(*dims), [attr]))

        def write(box: Box, data: Cells) -> None:
            with tiledb.open(path, "w", timestamp=1) as array:
                array[box] = data

        self.preload(write, steps_at_once=32)

    def connect(self, processes: int) -> None:
        import tiledb

        config = {
            "sm.io_concurrency_level": 32,
            "sm.compute_concurrency_level": 4,
            "vfs.min_batch_size": 1,  # The defaults read the gaps between tiles too.
            "vfs.min_batch_gap": 0,
        }
        self.open_array = functools.partial(tiledb.open, self.path, ctx=tiledb.Ctx(config))
        self.old = self.open_array(timestamp=1)
        self.new: dict[tuple[int, int], Any] = {}
        self.lock = threading.Lock()
        for step in range(0, self.header["preloaded_steps"], 32):  # Loads the tile offsets.
            self.old[tuple(step if d == self.order else 0 for d in range(len(self.shape)))]

    def open(self) -> Handle:
        return Handle(self.read, self.write)

    def read(self, box: Box) -> Cells:
        span = box[self.order]
        if span.stop <= self.header["preloaded_steps"]:
            return np.asarray(self.old[box])
        times = (span.start + 2, span.stop + 1)
        with self.lock:
            if times not in self.new:
                self.new[times] = self.open_array(timestamp=times)
        return np.asarray(self.new[times][box])

    def write(self, box: Box, data: Cells) -> None:
        with self.open_array("w", timestamp=box[self.order].start + 2) as array:
            array[box] = data
