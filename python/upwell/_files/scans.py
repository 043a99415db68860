"""Scans the sources of an attach in parallel, and keeps the results until it has succeeded."""

import contextlib
import fcntl
import hashlib
import os
import pickle
import time
from collections.abc import Collection, Sequence
from concurrent.futures import Executor
from pathlib import Path
from typing import IO, Any

from upwell._blocks import in_order
from upwell._files.remote import RemotePath
from upwell._files.source import Source

FORMAT_VERSION = 1
MAX_FILES_PER_TASK = 32
SAVE_AFTER_S = 1.0  # A shorter scan is not worth a file.
KEEP_S = 7 * 24 * 3600

Key = tuple[str, str]  # A file's path and pin.


def _key(file: RemotePath) -> Key:
    return file.path, file.entry.pin


class SavedScans:
    """Batches of results, in a file in the user's cache folder. Without one, nothing is kept."""

    def __init__(self, *identity: object) -> None:
        home = os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache")
        digest = hashlib.sha256(repr((FORMAT_VERSION, identity)).encode()).hexdigest()
        self._path = Path(home, "upwell", "scans", digest[:32])
        self._file: IO[bytes] | None = None
        self._unsaved: list[bytes] = []
        self._save_at = time.monotonic() + SAVE_AFTER_S

    def _open(self) -> IO[bytes]:
        if self._file is None:
            self._path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
            if self._path.parent.stat().st_uid != os.geteuid():  # Unpickling runs code.
                raise PermissionError
            for other in self._path.parent.iterdir():
                if other.stat().st_mtime < time.time() - KEEP_S:
                    other.unlink()
            with contextlib.ExitStack() as stack:
                file = stack.enter_context(self._path.open("a+b"))
                fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                self._file, _ = file, stack.pop_all()
        return self._file

    def load(self) -> dict[Key, Source]:
        found: dict[Key, Source] = {}
        with contextlib.suppress(OSError):
            if self._path.exists():
                (file := self._open()).seek(end := 0)
                with contextlib.suppress(Exception):  # It ends, or a crash has torn its last batch.
                    while True:
                        found |= pickle.load(file)
                        end = file.tell()
                file.truncate(end)
        return found

    def add(self, batch: bytes) -> None:
        self._unsaved.append(batch)
        if time.monotonic() >= self._save_at:
            with contextlib.suppress(OSError):
                self._open().writelines(self._unsaved)
                self._open().flush()
            self._unsaved.clear()

    def __enter__(self) -> "SavedScans":
        return self

    def __exit__(self, kind: object, *_: object) -> None:
        with contextlib.suppress(OSError):
            if self._file:
                self._file.close()
                if kind is None:
                    self._path.unlink()


def _scan(file: RemotePath, skip: Collection[str], dim: str | None, in_series: bool) -> Source:
    # Each format's libraries take a good part of a second to load.
    if file.is_dir():
        from upwell._files import zarr_stored

        return zarr_stored.scan(file, skip)
    from upwell._files import netcdf_stored

    return netcdf_stored.scan(file, skip, dim, in_series)


def _scan_batch(files: Sequence[RemotePath], *settings: Any) -> bytes:
    """Files that describe their variables alike share that description, which saves a series most
    of its work."""
    found, shared = {_key(file): _scan(file, *settings) for file in files}, dict[bytes, Any]()
    for schema in (source.schema for source in found.values()):
        schema.variables = shared.setdefault(pickle.dumps(schema.variables), schema.variables)
    return pickle.dumps(found)


def scan_all(
    workers: tuple[Executor, int],
    files: Sequence[RemotePath],
    skip: Collection[str],
    dim: str | None,
    saved: SavedScans,
    bar: Any,
) -> list[Source]:
    """`workers` are a pool and its size."""
    found = saved.load()
    # A store's folder does not show whether the store has changed.
    waiting = [file for file in files if file.is_dir() or _key(file) not in found]
    bar.update(len(files) - len(waiting))
    pool, count = workers
    size = min(MAX_FILES_PER_TASK, 1 + len(waiting) // (8 * count))
    tasks = (
        (waiting[at : at + size], skip, dim, len(files) > 1) for at in range(0, len(waiting), size)
    )
    for batch in in_order(pool, _scan_batch, tasks, 2 * count):
        saved.add(batch)
        found |= (scanned := pickle.loads(batch))
        bar.update(len(scanned))
    return [found[_key(file)] for file in files]
