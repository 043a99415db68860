"""Finds the steps that an attached Zarr store has gained."""

import functools
import re
from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import Executor
from dataclasses import replace
from typing import Any

import numpy as np

from upwell import _native
from upwell._blocks import Box, all_fill, boxes
from upwell._files import series
from upwell._files.remote import Entry, entries
from upwell._files.source import Cells, Part, Source
from upwell._files.stored import Keys
from upwell._session import Session
from upwell._spec import stored_dtype

Infos = Mapping[str, _native.ArrayInfo]  # By their paths in the dataset.


def last_stores(infos: Infos) -> dict[str, tuple[str, int]]:
    """The stores with which a dataset ends, and the dimension and index at which each begins."""
    ends = [(path, info, info.source) for path, info in infos.items() if info.source]
    # What lacks the dimension of a series stays with its first store.
    start = max((source.last_start for _, _, source in ends), default=0)
    return {
        source.last_path.removesuffix(f"/{path}"): (info.spec.dims[source.axis], start)
        for path, info, source in ends
        if source.last_start == start
    }


def _read_from(read: Callable[[Box], Any], axis: int, start: int, box: Box) -> Any:
    span = slice(box[axis].start + start, box[axis].stop + start)
    return read((*box[:axis], span, *box[axis + 1 :]))


def _steps_of(source: Source, dim: str, start: int, stop: int) -> Source:
    """Only the variables that lie along `dim`, and only those steps."""
    result = Source(source.file, replace(source.schema, variables={}))
    for path, own in source.schema.variables.items():
        if dim in own.dims:
            axis, (part,) = own.dims.index(dim), source.cells[path].parts
            shape = (*own.shape[:axis], stop - start, *own.shape[axis + 1 :])
            reader = functools.partial(_read_from, part.reader, axis, start)
            stored = part.stored and replace(part.stored, skipped_steps=start)
            result.schema.variables[path] = replace(own, shape=shape)
            result.cells[path] = Cells([part.but(reader=reader, stored=stored)])
    return result


def _is_newer(file: Entry, pin: str) -> bool:
    """Whether it was written after the file that has `pin`. A bucket's pins do not tell."""
    times = [int(found[1]) for text in (file.pin, pin) if (found := re.search(r"-(\d+)@", text))]
    return len(times) == 2 and times[0] >= times[1] + (times[1] % 10**9 == 0)


def _unwritten_step(
    session: Session, part: Part, shape: Sequence[int], axis: int, known: int
) -> int | None:
    """A new step that its writer may not have reached. Zarr leaves out chunks of fill, so that is
    a guess: one with a chunk of fill where other steps have cells, unless its file is fresh."""
    if (stored := part.stored) is None or not isinstance(keys := stored.where, Keys):
        return None
    fill, length = (
        np.frombuffer(stored.absent_cell, stored_dtype(stored.dtype)),
        stored.chunks[axis],
    )
    steps = sorted({*range(known + ~known % length, shape[axis], length), shape[axis] - 1})
    tiles = list(boxes([*shape[:axis], 1, *shape[axis + 1 :]], stored.chunks))

    def blank_tiles(step: int) -> list[bool]:
        cells = part.read((*[slice(None)] * axis, slice(step, step + 1)))
        return [all_fill(np.ascontiguousarray(cells[tile], fill.dtype), fill[0]) for tile in tiles]

    blank = np.array([blank_tiles(step) for step in [known - 1] * (known > 0) + steps])
    if not blank.all() or (known and not any(stored.absent_cell)):  # Zeros are ordinary values.
        blank &= ~blank.all(0)
    for row, tile in np.argwhere(blank[known > 0 :]):
        corner = [steps[row] if dim == axis else s.start for dim, s in enumerate(tiles[tile])]
        key = keys.separator.join(map(str, np.array(corner) // (keys.shards or stored.chunks)))
        (file,) = entries(session, [f"{stored.path}/{keys.key_prefix}{key}"])
        if not _is_newer(file, stored.pin):
            return int(steps[row])
    return None


def check_written(session: Session, store: Source, gained: Source, dim: str) -> None:
    """A writer lengthens an array first, and its new steps are fill until it gets to them."""
    for path, new in gained.schema.variables.items():
        shape, axis = store.schema.variables[path].shape, new.dims.index(dim)
        known, (part,) = shape[axis] - new.shape[axis], store.cells[path].parts
        if (step := _unwritten_step(session, part, shape, axis, known)) is not None:
            raise ValueError(
                f"step {step} of {path or dim!r} in {store.file} has a chunk of nothing but fill, "
                "so an append may be under way; try again, or add --finished if it has ended"
            )


def new_steps(
    pool: Executor, dataset: Source, infos: Infos, store: Source
) -> tuple[Source, str] | None:
    """What one of the `last_stores` has gained, and along which dimension. Names the dimensions
    that have none, in both sources. Raises ValueError if the store has changed in another way."""
    series_dim, first = last_stores(infos)[store.file]
    held = dataset.schema.variables
    shared = {path: own for path, own in store.schema.variables.items() if path in held}
    store = replace(store, schema=replace(store.schema, variables=shared))
    spans = set()  # A dimension, where the store begins in it, and its steps before and now.
    for path, own in shared.items():
        if None in own.dims and own.dims == held[path].dims:
            dims = tuple(infos[path].spec.dims)
            shared[path], held[path] = replace(own, dims=dims), replace(held[path], dims=dims)
        lengths = dict(zip(held[path].dims, held[path].shape, strict=True))
        for dim, length in zip(shared[path].dims, own.shape, strict=True):
            start = first if dim == series_dim else 0
            spans.add((str(dim), start, lengths.get(dim, 0) - start, length))
    if not (grown := {dim for dim, _, known, length in spans if length != known}):
        return None
    (dim, start, known, length), *others = (span for span in spans if span[0] in grown)
    changed = f"{dataset.file} is no longer how {store.file} begins"
    if others or length < known:
        raise ValueError(f"{changed}, or an append to it is under way; try again, or use --replace")
    for path in (path for path, own in shared.items() if own.dims == (dim,)):
        kept = max([0, *(run.stop - start for run in infos[path].dropped)])
        old = (
            _steps_of(dataset, dim, start + kept, start + known),
            _steps_of(store, dim, kept, known),
        )
        if path.rpartition("/")[2] == dim and series.first_to_differ(pool, old, path):
            raise ValueError(f"{changed}, since {path!r} differs; use --replace")
    return _steps_of(store, dim, known, length), dim
