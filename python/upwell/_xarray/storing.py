"""Writes cells block by block, from memory or straight from dask's workers."""

import gc
import hashlib
import itertools
import sys
import uuid
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

import dask.array as da
import numpy as np
from dask.delayed import delayed

from upwell import _native
from upwell._array import Array
from upwell._blocks import BLOCK_BYTES, Box, boxes, grown, in_order
from upwell._cluster import URL_SCHEME, Cluster
from upwell._commit import Draft, check_write_size, commit
from upwell._group import Group
from upwell._interrupts import threads
from upwell._xarray.once import Once

WRITE_THREADS = 8
# Code that reads only what it is given, and the parts of it that open things by name.
PLAIN_CODE = (
    "builtins", "_abc", "_functools", "_operator", "_thread", "cftime", "collections", "cytoolz",
    "dask", "datetime", "enum", "functools", "inspect", "numpy", "operator", "pandas", "toolz",
    "upwell._xarray", "weakref", "xarray",
)  # fmt: skip
OPENING_CODE = (
    "pandas.io", "upwell._xarray.backend", "xarray.backends.api", "xarray.backends.file_manager",
    "xarray.backends.zarr",
)  # fmt: skip


def _inside(box: Box, part: Box) -> Box:
    spans = zip(box, part, strict=True)
    return tuple(slice(b.start + p.start, b.start + p.stop) for b, p in spans)


class Label:
    """Stored cells that say where a write's blocks lie, as they are now."""

    def __init__(self, array: Array, box: Box) -> None:
        self.array, self._box = array, box
        self._shape_version = array._native.refresh().shape_version
        self._digest = self._read()

    def _read(self) -> bytes:
        array, digest = self.array, hashlib.sha256()
        shape = tuple(len(range(span.start, span.stop)) for span in self._box)
        unit = array.chunks if shape else ()
        for part in boxes(shape, grown(unit, shape, array.dtype.itemsize, BLOCK_BYTES)):
            digest.update(array[(*_inside(self._box, part), ...)].tobytes())
        return digest.digest()

    def guard(self, draft: Draft) -> None:
        """Whatever changes a label gives its array another shape version."""
        info = draft.info(self.array._native)
        draft.expect_labels(info)
        if info.shape_version != self._shape_version and self._read() != self._digest:
            raise ValueError(f"{info.spec.name!r} has changed meanwhile; no more is written")
        self._shape_version = info.shape_version


class _Window:
    """A region of an array, as a target for dask. Writes need no lock, however they line up."""

    def __init__(self, array: Array, box: Box, labels: Sequence[Label], once: Once) -> None:
        self._array, self._box, self._labels, self._once = array, box, labels, once

    def __dask_tokenize__(self) -> str:
        return uuid.uuid4().hex  # Dask must not skip a write because it has seen the same before.

    def __setitem__(self, key: Box, cells: Any) -> None:
        if self._once.is_done():
            return
        cells, box = np.asarray(cells), _inside(self._box, key)
        # Dask's chunks may be larger than a node's memory.
        block = grown(self._array.chunks, cells.shape, cells.itemsize, 4 * BLOCK_BYTES)
        for part in boxes(cells.shape, block):
            commit(self._array._session, partial(self._write, _inside(box, part), cells[part]))

    def _write(self, box: Box, cells: Any, draft: Draft) -> None:
        for label in self._labels:
            label.guard(draft)
        draft.write(draft.info(self._array._native), box, cells)


def write_in_blocks(
    writes: list[tuple[Array, Box, Any]],
    labels: Sequence[Label] = (),
    last: Callable[[], object] | None = None,
) -> Any:
    """Writes NumPy cells now, and returns a `Delayed` that writes the dask arrays and then calls
    `last`. Each block commits only under the same `labels`."""
    once = Once()
    lazy = [write for write in writes if isinstance(write[2], da.Array)]
    tasks = (
        (_Window(array, box, labels, once), part, cells[(*part, ...)])
        for array, box, cells in writes
        if not isinstance(cells, da.Array)
        for part in boxes(
            cells.shape, grown(array.chunks, cells.shape, cells.itemsize, BLOCK_BYTES)
        )
    )
    with threads(WRITE_THREADS) as pool:
        for _ in in_order(pool, _Window.__setitem__, tasks, 2 * WRITE_THREADS):
            pass
    windows: list[Any] = [_Window(array, box, labels, once) for array, box, _ in lazy]
    sources = [cells for *_, cells in lazy]
    stored = da.store(sources, windows, lock=False, compute=False) if lazy else ()
    return delayed(_finished)(once, last, stored)


def _finished(once: Once, last: Callable[[], object] | None, writes: object) -> None:
    """Depends on every write, and holds nothing."""
    once.finish(last)


def _referents(holder: Any) -> list[Any]:
    """What a part of a task holds, short of whole modules and of dask's own cluster."""
    if isinstance(holder, FunctionType):
        used = [holder.__globals__.get(name) for name in holder.__code__.co_names]
        plain = [value for value in used if isinstance(value, Array | Group | Cluster | str)]
        return [holder.__closure__, holder.__defaults__, holder.__kwdefaults__, *plain]
    is_wide = isinstance(holder, type | ModuleType)
    return (
        []
        if is_wide or type(holder).__module__.startswith("distributed")
        else gc.get_referents(holder)
    )


def _parts(arrays: list[da.Array]) -> Iterator[Any]:
    """All that their tasks hold, down to the handles."""
    unseen: list[Any] = [array.dask for array in arrays]
    seen = {}
    while unseen:
        if id(part := unseen.pop()) in seen:
            continue
        seen[id(part)] = part
        yield part
        if not _is_source(part):
            unseen += _referents(part)


def _is_source(part: Any) -> bool:
    is_url = isinstance(part, str) and part.startswith(URL_SCHEME)
    return is_url or isinstance(part, Array | Group | Cluster)


def _is_plain(part: Any) -> bool:
    code = part if isinstance(part, FunctionType | BuiltinFunctionType | type) else type(part)
    name = part.__name__ if isinstance(part, ModuleType) else code.__module__ or "builtins"
    packages = set(itertools.accumulate(name.split("."), "{}.{}".format))
    return not packages.isdisjoint(PLAIN_CODE) and packages.isdisjoint(OPENING_CODE)


def _name_read(source: Array | Group | Cluster | str) -> str:
    """Empty if it may read anything, as may the URL of a handle, whatever name it shows."""
    if not isinstance(source, str):
        return "" if isinstance(source, Cluster) else source.name
    name = source.removeprefix(URL_SCHEME).partition("/")[2].strip("/")
    return name if name == _native.plain_name(name) else ""


def _overlaps(read: str, name: str) -> bool:
    return not read or f"{read}/".startswith(f"{name}/") or name.startswith(f"{read}/")


def may_read(arrays: list[da.Array], name: str) -> bool:
    """Whether their tasks may read something at, below or above `name`. Any code but that of the
    array libraries may, and so may a future."""
    return any(
        _overlaps(_name_read(part), name) if _is_source(part) else not _is_plain(part)
        for part in _parts(arrays)
    )


def _reads_own_writes(writes: list[tuple[Array, Box, Any]]) -> bool:
    """Whether a block could read cells that another has overwritten. A snapshot's never change."""
    lazy = [cells for *_, cells in writes if isinstance(cells, da.Array)]
    sources = filter(_is_source, _parts(lazy))
    live = [s for s in sources if isinstance(s, str) or s._session.snapshot is None]
    names = {array.name for array, *_ in writes}
    return any(_overlaps(read, name) for read in map(_name_read, live) for name in names)


def can_go_in_blocks(writes: list[tuple[Array, Box, Any]]) -> bool:
    """Whether each block may commit by itself. Nobody can tell what a persisted array reads, so it
    goes in one commit if it fits, and is otherwise waited for here."""
    size_bytes = sum(cells.nbytes for *_, cells in writes)
    if _reads_own_writes(writes):
        remedy = "these cells are computed from those that they replace, so read a snapshot"
        check_write_size(size_bytes, remedy)
        return False
    distributed = sys.modules.get("distributed")
    lazy = [cells for *_, cells in writes if isinstance(cells, da.Array)]
    if distributed is None or not (futures := distributed.futures_of(lazy)):
        return True
    if size_bytes <= _native.MAX_BYTES_PER_WRITE:
        return False
    with futures[0].client.as_current():
        distributed.wait(futures)
    return True
