"""Lets the netCDF library, which takes only a path, open a file that lies elsewhere."""

import io
import os
import tempfile
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import h5py
import numpy as np

from upwell._files import classic, hdf5, netcdf_source, workers
from upwell._files.labels import MAX_HELD_BYTES
from upwell._files.remote import RemotePath

PAGE_BYTES = 64 << 10
HEAD_BYTES = 512 << 10  # Most files have all their metadata here.
MAX_REQUESTS = 16
MAX_READ_BYTES = 4 << 20


class SparseCopy(io.RawIOBase):
    """A temporary file of the same size. Its pages are holes until they are fetched, which reading
    through this object does."""

    def __init__(self, file: RemotePath) -> None:
        self._file, self._size, self._position = file, file.entry.size_bytes, 0
        self._copy = tempfile.NamedTemporaryFile(prefix="upwell-")  # noqa: SIM115
        self._copy.truncate(self._size)
        self._has_page = np.zeros(-(-self._size // PAGE_BYTES), bool)
        self.name = self._copy.name

    def close(self) -> None:
        self._copy.close()
        super().close()

    def _fetch_pages(self, pages: range) -> None:
        start = pages.start * PAGE_BYTES
        data = self._file.read(start, pages.stop * PAGE_BYTES)
        if os.pwrite(self._copy.fileno(), data, start) < len(data):
            raise OSError(f"there is no room in {tempfile.gettempdir()} for {self._file}")
        self._has_page[pages.start : pages.stop] = True

    def fetch(self, spans: Iterable[tuple[int, int]]) -> None:
        wanted = np.zeros_like(self._has_page)
        for start, stop in spans:
            wanted[start // PAGE_BYTES : -(-stop // PAGE_BYTES)] |= start < stop
        edges = np.flatnonzero(np.diff(wanted & ~self._has_page, prepend=False, append=False))
        most = MAX_READ_BYTES // PAGE_BYTES
        runs = [
            range(first, min(first + most, stop))
            for start, stop in edges.reshape(-1, 2).tolist()
            for first in range(start, stop, most)
        ]
        with ThreadPoolExecutor(MAX_REQUESTS) as pool:
            list((pool.map if len(runs) > 1 else map)(self._fetch_pages, runs))

    def read_range(self, start: int, stop: int) -> bytes:
        if not self._has_page[start // PAGE_BYTES : -(-stop // PAGE_BYTES)].all():
            self.fetch([(start, stop)])
        return os.pread(self._copy.fileno(), stop - start, start)

    def readinto(self, buffer: Any) -> int:
        data = self.read_range(self._position, self._position + len(buffer))
        buffer[: len(data)] = data
        self._position += len(data)
        return len(data)

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._position = offset + (0, self._position, self._size)[whence]
        return self._position

    def _classic_spans(self, header: classic.Header, kept: str) -> list[tuple[int, int]]:
        return [
            (start, start + slabs.size_bytes)
            for name, slabs in header.variables.items()
            if name == kept or slabs.size_bytes * len(slabs.starts) <= MAX_HELD_BYTES
            for start in slabs.starts
        ]

    def _hdf5_spans(self, kept: str) -> list[tuple[int, int]]:
        """All that is not known to hold cells, since the netCDF library reads more than h5py."""
        cells: list[list[int]] = []

        def note(path: str, member: Any) -> None:
            if not isinstance(member, h5py.Dataset) or member.nbytes <= MAX_HELD_BYTES:
                return
            is_text = member.dtype.kind in "OS" and member.dtype != "S1"  # A scan reads it.
            if is_text or path.replace(hdf5.RENAMED, "") == kept:
                return
            if member.chunks:
                cells.extend(hdf5.chunks_of(member.id)[:, :2].tolist())
            elif member.id.get_storage_size() and (offset := member.id.get_offset()):
                cells.append([offset, member.id.get_storage_size()])

        with h5py.File(self, "r") as raw:
            raw.visititems(note)
        edges = [0, *(at + end for at, size in sorted(cells) for end in (0, size)), self._size]
        return list(zip(edges[::2], edges[1::2], strict=True))

    def fetch_metadata(self, with_cells_of: str = "") -> None:
        """Fetches all but the cells of large variables."""
        workers.note_file(self._file.path)
        self.fetch([(0, HEAD_BYTES)])
        if self._has_page.all():
            return
        try:
            header = classic.read_header(self)
            spans = (
                self._classic_spans(header, with_cells_of)
                if header
                else self._hdf5_spans(with_cells_of)
            )
        except (OSError, RuntimeError, LookupError, OverflowError) as error:
            raise netcdf_source.unreadable(self._file.path, self.name, error) from error
        self.fetch(spans)
