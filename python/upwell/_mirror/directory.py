"""A directory with the calls of a `Bucket`. A file appears whole, and lasts once it has settled."""

import asyncio
import contextlib
import hashlib
import shutil
import uuid
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from zarr.abc.buffer import Buffer
from zarr.storage import LocalStore, StorePath

from upwell._files import placing
from upwell._files.claiming import Fence, FolderSlot


class _Cells(LocalStore):
    """zarr's own writes are not synced, and a kill leaves their temporary files behind."""

    def __init__(self, directory: "Directory") -> None:
        super().__init__(directory.path)
        self._directory = directory

    async def set(self, key: str, value: Buffer) -> None:
        await asyncio.to_thread(self._directory.put, key, value.as_numpy_array().data)

    async def delete(self, key: str) -> None:
        await asyncio.to_thread(self._directory.delete, [key])


class Directory:
    """Each file moves from a folder in `scratch` to its place, and back there to be deleted."""

    def __init__(self, path: Path, scratch: str) -> None:
        self.path, self._scratch = path, path / scratch
        self._unsettled, self._desk = {path}, self._scratch
        self.root = StorePath(_Cells(self))
        self.fence: Fence = contextlib.nullcontext

    def __str__(self) -> str:
        return str(self.path)

    def create(self) -> None:
        if not self.path.parent.is_dir():
            raise FileNotFoundError(f"there is no directory {self.path.parent}")
        self.path.mkdir(exist_ok=True)
        placing.sync(self.path.parent)

    def slot(self, key: str) -> FolderSlot:
        return FolderSlot(self.path / key)

    @contextlib.contextmanager
    def shutting_out(self) -> Iterator[None]:
        """Gives it a folder of its own, and removes those of earlier holders of the claim. So no
        write of theirs can land any more, however long it has been held up."""
        for old in [*self._scratch.glob("*.desk")]:
            shutil.rmtree(old.rename(self._new_desk()), ignore_errors=True)
        (desk := self._new_desk()).mkdir()
        self._desk = desk
        try:
            yield
        finally:
            self._desk = self._scratch
            shutil.rmtree(desk, ignore_errors=True)

    def _new_desk(self) -> Path:
        return self._scratch / f"{uuid.uuid4().hex}.desk"

    def _new_partial(self) -> Path:
        return self._desk / f"{uuid.uuid4().hex}.partial"

    @contextlib.contextmanager
    def _changing(self) -> Iterator[None]:
        try:
            with self.fence():
                yield
        except FileNotFoundError:
            with self.fence():  # If a rival has removed the folder, this says so.
                raise

    def _leftovers(self) -> set[Path]:
        return {*self._scratch.glob("*.partial"), *self._scratch.glob("*.desk/*")}

    def listed(self, folder: str = "") -> Iterator[str]:
        leftovers = self._leftovers()
        below = placing.walk(self.path / folder)
        for path in (Path(at, name) for at, folders, files in below for name in (*folders, *files)):
            if (path.is_symlink() or not path.is_dir()) and path not in leftovers:
                yield str(path.relative_to(self.path))

    def get(self, key: str) -> tuple[bytes, str] | None:
        with contextlib.suppress(FileNotFoundError):
            return (data := (self.path / key).read_bytes()), hashlib.sha256(data).hexdigest()
        return None

    def put(self, key: str, data: Any) -> None:
        path, partial = self.path / key, self._new_partial()
        self._scratch.mkdir(exist_ok=True)  # Fails if the directory has gone.
        try:
            with self._changing():
                partial.write_bytes(data)
                placing.sync(partial)
                path.parent.mkdir(parents=True, exist_ok=True)
                partial.replace(path)
        finally:
            partial.unlink(missing_ok=True)
        self._unsettled.add(path.parent)

    def swap(self, key: str, tag: str | None, data: bytes) -> str | None:
        if (self.get(key) or (b"", None))[1] != tag:
            return None
        self.put(key, data)
        self.settle()
        return hashlib.sha256(data).hexdigest()

    def delete(self, keys: Iterable[str]) -> None:
        for path in [self.path / key for key in keys]:
            if path.is_symlink() or path.is_file():
                with self._changing():
                    path.rename(self._new_partial()).unlink()
            self._unsettled.add(path.parent)

    def delete_all(self, key: str) -> None:
        if (self.path / key).is_dir():
            self.delete(self.listed(key))
            with self._changing():
                shutil.rmtree((self.path / key).rename(self._new_partial()))
        self.delete([key])

    def settle(self) -> None:
        """Also removes the folders that have become empty. No other call may be under way."""
        for path in self._scratch.glob("*.partial"):
            path.unlink(missing_ok=True)
        folders = {f for own in self._unsettled for f in (own, *own.parents)} - {*self.path.parents}
        for folder in sorted(folders, reverse=True):
            with contextlib.suppress(OSError):
                if folder != self.path:
                    folder.rmdir()
            with contextlib.suppress(FileNotFoundError, NotADirectoryError):
                placing.sync(folder)
        self._unsettled.clear()
