"""Upwell, as replay.py drives it: through the `upwell` command and the Python package."""

import threading
from pathlib import Path
from typing import Any

import numpy as np
from support import command
from support.archive import Archive
from support.command import Json
from support.values import Box

from driver import peers
from driver.store import Handle, Store


class Upwell(Store):
    settings: tuple[str, ...] = ()
    credentials: Path | None = None  # The clients'.

    def start(self, *flags: object) -> None:
        flags += (*command.shape_flags(self.cluster), *self.settings)
        self.address = command.upwell("up", "--dir", self.run / "cluster", *flags).splitlines()[-1]

    def prepare(self) -> None:
        import upwell

        self.start("--archive", self.mount)
        cluster = upwell.connect(self.address)
        self.preload(cluster.create_array("array", **self.array, fill_value=np.nan).__setitem__)
        self.move_to_start_tier()

    def move_to_start_tier(self) -> None:
        command.upwell("flush", "--cluster", self.address)
        tier = {"archive": "disk", "disk": "memory"}[self.header["start_tier"]]
        command.upwell("evict", "--tier", tier, "--cluster", self.address)
        if tier == "memory":  # A load that outruns write-back leaves the cache little of the disk.
            steps = f"--time=:{self.header['preloaded_steps']}"
            command.upwell("warm", "array", steps, "--tier=disk", "--cluster", self.address)

    def connect(self, processes: int) -> None:
        import upwell

        self.connection = upwell.connect(self.address, credentials=self.credentials)
        self.frozen: Any = None
        self.lock = threading.Lock()

    def open(self) -> Handle:
        array: Any = self.connection["array"]
        return Handle(array.__getitem__, array.__setitem__)

    def open_declared(self, boxes: list[Box]) -> Handle:
        with self.lock:
            if self.frozen is None:
                self.frozen = self.connection["array"].snapshot()
        frozen = self.frozen

        def blocks() -> Any:  # Declares within the first read, so the job gets no head start.
            yield from frozen.stream(boxes)

        stream = blocks()
        return Handle(lambda _: next(stream), frozen.__setitem__)

    def stats(self) -> Json:
        return dict(command.status(self.address)["totals"])

    def close(self) -> None:
        if (self.run / "cluster").exists():
            command.upwell("down", "--dir", self.run / "cluster")


class UpwellOverTls(Upwell):
    settings = ("--tls", "on")


class UpwellAttached(UpwellOverTls):
    """Over the very store that Zarr and TensorStore read, on the same throttled file system."""

    def __init__(self, header: Json, work: Path, run: Path, archive: Archive) -> None:
        super().__init__(header, work, run, archive)
        self.zarr = peers.Zarr(header, work, run, archive)

    def prepare(self) -> None:
        self.zarr.prepare()
        self.start("--archive", self.mount / "own", "--sources", self.zarr.path)
        command.upwell("attach", self.zarr.path, "--name=array", "--cluster", self.address)
        self.move_to_start_tier()
