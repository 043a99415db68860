"""Writes cells block by block, from memory or straight from dask's workers."""

import gc
import uuid
from types import FunctionType, ModuleType
from typing import Any

import dask.array as da
import numpy as np
from dask.delayed import delayed

from upwell._array import Array
from upwell._blocks import BLOCK_BYTES, Box, boxes, grown, in_order
from upwell._cluster import URL_SCHEME
from upwell._group import Group
from upwell._interrupts import threads

WRITE_THREADS = 8


class _Window:
    """A region of an array, as a target for dask. Writes need no lock, however they line up."""

    def __init__(self, array: Array, box: Box) -> None:
        self._array, self._box = array, box

    def __dask_tokenize__(self) -> str:
        return uuid.uuid4().hex  # Dask must not skip a write because it has seen the same before.

    def __setitem__(self, key: Box, cells: Any) -> None:
        cells, pairs = np.asarray(cells), zip(self._box, key, strict=True)
        starts = [outer.start + inner.start for outer, inner in pairs]
        # Dask's chunks may be larger than a node's memory.
        block = grown(self._array.chunks, cells.shape, cells.itemsize, 4 * BLOCK_BYTES)
        for part in boxes(cells.shape, block):
            spans = zip(starts, part, strict=True)
            self._array[tuple(slice(at + s.start, at + s.stop) for at, s in spans)] = cells[part]


def write_in_blocks(writes: list[tuple[Array, Box, Any]]) -> Any:
    """Writes NumPy cells now, and returns a `Delayed` that writes the dask arrays."""
    lazy = [write for write in writes if isinstance(write[2], da.Array)]
    tasks = (
        (_Window(array, box), part, cells[(*part, ...)])
        for array, box, cells in writes
        if not isinstance(cells, da.Array)
        for part in boxes(
            cells.shape, grown(array.chunks, cells.shape, cells.itemsize, BLOCK_BYTES)
        )
    )
    with threads(WRITE_THREADS) as pool:
        for _ in in_order(pool, _Window.__setitem__, tasks, 2 * WRITE_THREADS):
            pass
    windows: list[Any] = [_Window(array, box) for array, box, _ in lazy]
    sources = [cells for *_, cells in lazy]
    return delayed(_finished)(da.store(sources, windows, lock=False, compute=False) if lazy else ())


def _finished(writes: object) -> None:
    """Depends on every write, and holds nothing."""


def _referents(holder: Any) -> list[Any]:
    """What a part of a task holds, short of whole modules and of dask's own cluster."""
    if isinstance(holder, FunctionType):
        used = [holder.__globals__.get(name) for name in holder.__code__.co_names]
        plain = [value for value in used if isinstance(value, Array | Group | str)]
        return [holder.__closure__, holder.__defaults__, holder.__kwdefaults__, *plain]
    is_wide = isinstance(holder, type | ModuleType)
    return (
        []
        if is_wide or type(holder).__module__.startswith("distributed")
        else gc.get_referents(holder)
    )


def reads_from(arrays: list[da.Array], name: str) -> bool:
    """Whether their tasks hold a handle or a URL of something at, below or above `name`."""
    unseen: list[Any] = [array.dask for array in arrays]
    seen = {}
    while unseen:
        if id(part := unseen.pop()) in seen:
            continue
        seen[id(part)] = part
        if isinstance(part, Array | Group):
            held = part.name
        elif isinstance(part, str) and part.startswith(URL_SCHEME):
            held = part.removeprefix(URL_SCHEME).partition("/")[2].strip("/")
        else:
            unseen += _referents(part)
            continue
        if f"{held}/".startswith(f"{name}/") or name.startswith(f"{held}/"):
            return True
    return False
