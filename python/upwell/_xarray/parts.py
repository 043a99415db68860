"""Stages dask arrays straight from dask's workers, as parts of one commit."""

import uuid
from typing import Any

import dask.array as da
import numpy as np
from dask.delayed import delayed

from upwell import _native
from upwell._array import Array
from upwell._blocks import Box
from upwell._indexing import Grid, plan_numpy
from upwell._transaction import holding_parts

Write = tuple[Array, Box, Any]

# Blocks are joined beyond this, which keeps a commit well below its limit of tickets.
MAX_PARTS = 10_000


def is_lazy(cells: Any) -> bool:
    """A scalar is not worth a part."""
    return isinstance(cells, da.Array) and cells.ndim > 0 and cells.size > 0


class _Target:
    """Where one dask array goes. Dask would take a plain tuple for a task."""

    def __init__(self, array: Array, box: Box) -> None:
        self._array, self._starts = array, [span.start or 0 for span in box]

    def __dask_tokenize__(self) -> str:
        return uuid.uuid4().hex  # A ticket commits only once.

    def __call__(self, cells: Any, offsets: tuple[int, ...]) -> bytes:
        cells, array = np.asarray(cells), self._array
        spans = zip(self._starts, offsets, cells.shape, strict=True)
        box = tuple(slice(at + offset, at + offset + length) for at, offset, length in spans)
        # An append's steps do not exist yet, so the shape is left for the commit to check.
        plan = plan_numpy(box, Grid(tuple(span.stop for span in box), array.dtype.itemsize))
        edits = _native.Transaction()
        edits.awaits_growth = True
        edits.write(array._native.info().id, plan.boxes, plan.buffer(cells, array.dtype))
        return array._session.writer().prepare(edits)


def check_block(cells: Any, shape: tuple[int, ...]) -> None:
    if np.shape(cells) != shape:
        raise ValueError(f"dask promised a block of shape {shape}, but made {np.shape(cells)}")


def _stage(target: _Target, cells: Any, offsets: tuple[int, ...], shape: tuple[int, ...]) -> bytes:
    check_block(cells, shape)
    return target(cells, offsets)


def delayed_tickets(writes: list[Write]) -> list[Any]:
    """One for each block of the lazy cells."""
    lazy = [write for write in writes if is_lazy(write[2])]
    are_many = sum(cells.npartitions for *_, cells in lazy) > MAX_PARTS
    tickets = []
    for array, box, given in lazy:
        cells, target = given.rechunk("auto") if are_many else given, _Target(array, box)
        # Blocks that several variables share are computed once only if the graph stays as it is.
        blocks = cells.to_delayed(optimize_graph=False).ravel()
        for block, spans in zip(blocks, da.core.slices_from_chunks(cells.chunks), strict=True):
            offsets, shape = zip(
                *((int(s.start), int(s.stop - s.start)) for s in spans), strict=True
            )
            tickets.append(delayed(_stage)(target, block, offsets, shape))
    return tickets


def tickets_for(writes: list[Write]) -> list[bytes]:
    """Computes and stages the lazy cells, however long that takes."""
    if not (pending := delayed_tickets(writes)):
        return []
    with holding_parts(writes[0][0]._session):
        return list(da.compute(*pending))
