"""Finds the steps that an attached Zarr store has gained."""

import functools
from collections.abc import Callable, Mapping
from concurrent.futures import Executor
from dataclasses import replace
from typing import Any

from upwell import _native
from upwell._blocks import Box
from upwell._files import series
from upwell._files.source import Cells, Source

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
