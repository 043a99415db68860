"""Writes dask arrays of any size to arrays that others can see.

Nobody can tell what a task reads, or stop one that has begun. So blocks go to a hidden copy, and
the last task, which runs only if they all succeeded, copies them in.
"""

import contextlib
import posixpath
import uuid
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import Any

import dask.array as da
import numpy as np
from dask.delayed import delayed

from upwell import _attributes, _native
from upwell._array import Array
from upwell._blocks import Box, shape_of_box
from upwell._session import Session
from upwell._staging import Gate, Staging, clean_up, remove_attempts
from upwell._xarray.once import Once
from upwell._xarray.parts import Write, check_block
from upwell._xarray.storing import Guard, Window, in_threads, write_from_memory
from upwell.errors import Error, NotFound

Copy = tuple[Staging, Gate]


class _Target:
    """Where one dask array goes. Dask would look into a tuple."""

    def __init__(self, number: int, array: Array, box: Box, cells: da.Array) -> None:
        self.path = f"{number}/cells"  # In its own group, where its dimensions meet no others.
        self.array, self.box, self._chunks = array, box, cells.chunks

    def spec(self) -> _native.ArraySpec:
        """A copy of the array's."""
        return _native.complete_spec(self.array._native.refresh().spec)

    def blocks(self) -> list[Box]:
        boxes = da.core.slices_from_chunks(self._chunks)
        return [tuple(slice(int(span.start), int(span.stop)) for span in box) for box in boxes]


def _stage(copy: Copy, path: str, box: Box, block: Box, cells: Any) -> Staging:
    """Says which copy has the block, since dask may make several, and mix their tasks."""
    staging, gate = copy
    check_block(cells, shape_of_box(block))
    with contextlib.suppress(NotFound):  # Either the copy is whole already, or nobody can use it.
        Window(staging.array(path), box, [gate])[block] = cells
    return staging


class _CopiedWrite:
    """Its methods are tasks, so it holds no cells."""

    def __init__(
        self,
        session: Session,
        name: str,
        writes: list[Write],
        labels: Sequence[Guard],
        last: Callable[[], object] | None,
    ) -> None:
        self._session, self._name, self._labels, self._last = session, name, labels, last
        self._targets = [_Target(number, *write) for number, write in enumerate(writes)]
        self._id, self._once = uuid.uuid4().hex, Once()

    def later(self, sources: list[da.Array]) -> Any:
        if not sources:
            return delayed(self._once.finish, pure=False)(self._last)
        copy, staged = delayed(self._begin, pure=False)(), []
        stage = delayed(_stage, pure=False)
        for target, cells in zip(self._targets, sources, strict=True):
            # Blocks that variables share are computed once only if the graph stays as it is.
            blocks = zip(target.blocks(), cells.to_delayed(optimize_graph=False).flat, strict=True)
            staged.append([stage(copy, target.path, target.box, *block) for block in blocks])
        return delayed(self._end, pure=False)(staged)

    def _begin(self) -> Copy:
        staging = Staging(self._session, self._name, replace=True, remedy="")
        specs = {target.path: target.spec() for target in self._targets}
        staging.create({}, specs, _attributes.encode({}, {"write": self._id}))
        return staging, staging.open_gate()

    def _end(self, staged: list[list[Staging]]) -> None:
        try:
            self._once.finish(partial(self._copy_in, staged))
        finally:
            self.give_up()

    def give_up(self) -> None:
        """Removes the copies of every run, which also stops a task that is copying them in."""
        with contextlib.suppress(Error):
            remove_attempts(self._session, "write", self._id)

    def _copy_in(self, staged: list[list[Staging]]) -> None:
        for staging in {one.hidden_name: one for own in staged for one in own}.values():
            try:
                staging.close_gate()
            except NotFound:
                raise NotFound(
                    f"the hidden copy of this write to {self._name!r} is gone; write again"
                ) from None
        in_threads(_copy_part, self._parts(staged))
        if self._last:
            self._last()

    def _parts(self, staged: list[list[Staging]]) -> Iterator[tuple[Array, Window, Box]]:
        for target, stagings in zip(self._targets, staged, strict=True):
            opened: dict[str, tuple[Array, Window]] = {}
            for block, staging in zip(target.blocks(), stagings, strict=True):
                if staging.hidden_name not in opened:
                    source = staging.array(target.path)
                    guards = [*self._labels, staging.guard_of(source)]
                    opened[staging.hidden_name] = source, Window(target.array, target.box, guards)
                source, window = opened[staging.hidden_name]
                yield from ((source, window, part) for part in window.parts(block))


def _copy_part(source: Array, window: Window, part: Box) -> None:
    window[part] = source[(*window.place(part), ...)]


def _as_lazy(cells: Any) -> Any:
    """The caller may fill its buffer again before it is used."""
    if isinstance(cells, da.Array):
        return cells
    cells = np.array(cells)
    return da.from_array(cells, -1 if cells.dtype.hasobject else "auto", name=False)


def write_through_copy(
    session: Session,
    name: str,
    writes: list[Write],
    labels: Sequence[Guard],
    last: Callable[[], object],
) -> Any:
    """A `Delayed` that writes dask arrays below `name`, and then calls `last`. Each block commits
    only under the same `labels`."""
    return _CopiedWrite(session, name, writes, labels, last).later([c for *_, c in writes])


def write_region_in_blocks(
    session: Session, writes: list[Write], labels: Sequence[Guard], *, compute: bool
) -> Any:
    """Cells in memory wait for the dask arrays, which may read what they overwrite."""
    if not any(isinstance(cells, da.Array) for *_, cells in writes):
        write_from_memory(writes, labels)
        return None if compute else delayed(None)
    writes = [(array, box, _as_lazy(cells)) for array, box, cells in writes]
    name = posixpath.commonpath([array.name for array, *_ in writes])
    write = _CopiedWrite(session, name, writes, labels, None)
    pending = write.later([cells for *_, cells in writes])
    try:
        return pending.compute() if compute else pending
    except BaseException:
        clean_up(write.give_up)
        raise
