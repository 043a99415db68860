"""Finds the steps that an attached Zarr store has gained."""

from collections.abc import Mapping
from concurrent.futures import Executor
from dataclasses import replace

import numpy as np

from upwell import _native
from upwell._blocks import BLOCK_BYTES, Box, boxes, grown, in_order
from upwell._files import series
from upwell._files.labels import grid_variables
from upwell._files.records import moved, steps_of
from upwell._files.remote import attached_files
from upwell._files.source import Part, Source
from upwell._fills import markers
from upwell._schema import Variable
from upwell._session import Session

Infos = Mapping[str, _native.ArrayInfo]  # By their paths in the dataset.


def _last_file(session: Session, info: _native.ArrayInfo) -> tuple[str, int]:
    assert info.source is not None
    noted = info.source.last_path, info.source.last_start
    # 0.2.0 did not note it, so its series look like one file.
    return noted if info.source.last_start else [noted, *attached_files(session, info)][-1]


def last_stores(session: Session, infos: Infos) -> dict[str, tuple[str, int]]:
    """The stores with which a dataset ends, and the dimension and index at which each begins."""
    ends = [
        (path, info.spec.dims[info.source.axis], *_last_file(session, info))
        for path, info in infos.items()
        if info.source
    ]
    # What lacks the dimension of a series stays with its first store.
    last = max((start for *_, start in ends), default=0)
    return {
        file.removesuffix(f"/{path}"): (dim, last)
        for path, dim, file, start in ends
        if start == last
    }


def _first_gap(part: Part, variable: Variable, axis: int, box: Box) -> int | None:
    cells = part.read(box)
    if cells.dtype.kind == "O":
        cells = cells.astype(variable.dtype)
    fill = np.zeros((), cells.dtype) if variable.fill_value is None else variable.fill_value
    gaps = (cells != cells) | (cells == fill) | np.isin(cells, markers(variable.attrs, cells.dtype))
    return box[axis].start + int(gaps.nonzero()[axis].min()) if gaps.any() else None


def check_written(pool: Executor, window: int, store: Source, gained: Source, dim: str) -> None:
    """A writer lengthens an array first, and then fills it in any order. Zarr does not say when it
    has ended, so only a cell that holds a value is known to be written."""
    for path, new in gained.schema.variables.items():
        own, axis = store.schema.variables[path], new.dims.index(dim)
        known, (part,) = own.shape[axis] - new.shape[axis], store.cells[path].parts
        block = grown(own.source_chunks or own.shape, new.shape, own.dtype.itemsize, BLOCK_BYTES)
        tasks = ((part, own, axis, moved(box, axis, known)) for box in boxes(new.shape, block))
        for step in in_order(pool, _first_gap, tasks, window):
            if step is not None:
                raise ValueError(
                    f"step {step} of {path or dim!r} in {store.file} has cells that are fill or "
                    "missing, so an append may be under way; once its writer has ended, add "
                    "--finished"
                )


def _check_begins(
    pool: Executor,
    dataset: Source,
    infos: Infos,
    store: Source,
    dim: str,
    start: int,
    is_untouched: bool,
) -> None:
    """Compares what the dataset may have copied, and so the nodes cannot: labels, and the steps
    that completed a chunk. Unless it `is_untouched`, the latter may have been written since."""
    grid = grid_variables(store.schema)
    is_labelled = any(path.rpartition("/")[2] == dim for path in store.schema.variables)
    for path, own in store.schema.variables.items():
        info, held = infos[path], dataset.schema.variables[path]
        if dim not in own.dims:
            pair = [dataset, store] * (
                not start and not info.source and (path in grid or is_untouched)
            )
        else:
            axis = own.dims.index(dim)
            length, steps = held.shape[axis], info.spec.chunks[axis]
            first = start if path.rpartition("/")[2] == dim else (length - 1) // steps * steps
            is_compared = is_untouched or path.rpartition("/")[2] == dim
            if info.source and not is_untouched and not is_labelled:
                # Nothing else tells the store's steps from those that were appended in Upwell.
                first, is_compared = info.source.stop, True
            first = max([first, start, *(run.stop for run in info.dropped)])
            pair = [
                steps_of(dataset, dim, first, length),
                steps_of(store, dim, first - start, length - start),
            ] * (first < length and is_compared)
        if pair and series.first_to_differ(pool, pair, path):
            raise ValueError(
                f"{dataset.file} is no longer how {store.file} begins, since {path!r} differs; "
                "use --replace"
            )


def new_steps(
    pool: Executor,
    dataset: Source,
    infos: Infos,
    store: Source,
    begins: tuple[str, int],
    is_untouched: bool,
) -> tuple[Source, str] | None:
    """What one of the `last_stores` has gained, and along which dimension. Names the dimensions
    that have none, in both sources. Raises ValueError if the store has changed in another way."""
    series_dim, first = begins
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
    longer = {dim for dim, _, known, length in spans if length != known}
    gained = [span for span in spans if span[0] in longer]
    if len(gained) > 1 or any(length < known for _, _, known, length in gained):
        raise ValueError(
            f"{dataset.file} is no longer how {store.file} begins, or an append to it is under "
            "way; try again, or use --replace"
        )
    if not gained:
        _check_begins(pool, dataset, infos, store, series_dim, first, is_untouched)
        return None
    ((dim, start, known, length),) = gained
    _check_begins(pool, dataset, infos, store, dim, start, is_untouched)
    return steps_of(store, dim, known, length), dim
