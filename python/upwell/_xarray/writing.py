"""`to_upwell`: stores an xarray dataset."""

import uuid
from collections.abc import Mapping
from typing import Any

import dask.array as da
import numpy as np
import xarray as xr
from dask.delayed import delayed

from upwell._array import Array
from upwell._blocks import BLOCK_BYTES, Box, boxes, grown, in_order
from upwell._catalog import Contents, exists
from upwell._cluster import locate
from upwell._interrupts import threads
from upwell._schema import array_specs, group_attributes
from upwell._session import Session
from upwell._staging import Staging
from upwell._xarray.encoding import encode_new
from upwell._xarray.updating import Update, write_atomically
from upwell.errors import AlreadyExists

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


def _write_in_blocks(writes: list[tuple[Array, Box, Any]]) -> Any:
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


def _create(
    session: Session, name: str, dataset: xr.Dataset, *, replace: bool, compute: bool, **layout: Any
) -> Any:
    staging = Staging(session, name, replace=replace, remedy="pass mode='w' to replace it")
    schema, cells = encode_new(dataset, layout.pop("encoding") or {})
    specs = array_specs(schema, **layout)
    with staging.attempt(resumable=False):
        staging.create(group_attributes(schema), specs)
        arrays = staging.arrays(cells)
        writes = [(arrays[p], tuple(slice(0, n) for n in c.shape), c) for p, c in cells.items()]
        pending = _write_in_blocks(writes)
        if compute:
            pending.compute()
        staging.finish(publish=compute)
    for array in [] if compute else arrays.values():
        array._native.refresh()  # A handle is pickled by its name, which has just changed.
    return None if compute else pending


def _as_dataset(data: xr.Dataset | xr.DataArray, name: str) -> xr.Dataset:
    if isinstance(data, xr.DataArray):
        return data.to_dataset(name=name.rpartition("/")[2] if data.name is None else data.name)
    if not isinstance(data, xr.Dataset):
        raise TypeError(f"expected an xarray Dataset or DataArray, not a {type(data).__name__}")
    return data


def to_upwell(
    dataset: xr.Dataset | xr.DataArray,
    target: Any,
    *,
    mode: str | None = None,
    append_dim: str | None = None,
    region: str | Mapping[str, slice | str] | None = None,
    chunks: Mapping[str, int] | None = None,
    order: str | None = None,
    encoding: Mapping[str, Mapping[str, Any]] | None = None,
    compute: bool = True,
    atomic: bool = True,
) -> Any:
    """Stores a dataset at upwell://HOST:PORT/NAME, or in an open group or array.

    A new dataset appears whole or not at all, and replaces another only with `mode="w"`. `chunks`
    (lengths by dimension), `order` and `encoding` (by variable, as in xarray) shape it.

    `append_dim` adds steps in one commit and returns their indices; the first append makes the
    dataset. `region` (slices by dimension, or "auto") overwrites cells in one commit, or with
    `atomic=False` in one for each block, straight from dask's workers. Both keep the stored units
    and packing, and refuse values that those cannot hold, and coordinates that differ.

    With `compute=False`, dask arrays are left to the returned `Delayed`. A new dataset then appears
    at once, with fill in their place, as a frame for regions.
    """
    updates = append_dim is not None or region is not None
    if append_dim is not None and (region is not None or not compute or not atomic):
        raise ValueError("append_dim= cannot be combined with region=, compute= or atomic=")
    if region is not None and (chunks or order or encoding):
        raise ValueError(
            "a region keeps the stored layout; leave out chunks=, order= and encoding="
        )
    if mode not in ((None, "a", "r+") if updates else (None, "w", "w-")):
        raise ValueError(
            f"mode={mode!r} does not apply: use 'w' to replace a dataset, "
            "and no mode with append_dim= or region="
        )
    session, name = locate(target)
    dataset = _as_dataset(dataset, name)
    layout: dict[str, Any] = {"chunks": chunks, "order": order or append_dim, "encoding": encoding}
    if not updates:
        return _create(session, name, dataset, replace=mode == "w", compute=compute, **layout)
    if append_dim is not None and not exists(session, name):
        try:
            _create(session, name, dataset, replace=False, compute=True, **layout)
            return range(dataset.sizes[append_dim])
        except AlreadyExists:
            pass  # Another client's first append came sooner.
    update = Update(session, Contents.fetch(session, name), dataset)
    if region is None:
        return update.append(str(append_dim))
    writes = update.regions(region)
    if not atomic:
        pending = _write_in_blocks(writes)
        return pending.compute() if compute else pending
    return write_atomically(writes) if compute else delayed(write_atomically)(writes)
