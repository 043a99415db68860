"""Moves the chunks of one update from a snapshot into the copy."""

from collections.abc import Iterator
from concurrent.futures import Executor
from typing import TYPE_CHECKING, Any

import numpy as np
from numpy.typing import NDArray
from zarr.storage import StorePath

from upwell._array import Array
from upwell._blocks import Box, all_fill, in_order, shape_of_box
from upwell._files import zarr_target
from upwell._files.outgoing import Outgoing
from upwell._mirror.planning import Plan
from upwell._mirror.regions import chunks_in, indices, overlap, region_of
from upwell._native import RangeSet, kept_steps
from upwell._session import Session
from upwell._spec import equal_cells

if TYPE_CHECKING:
    from upwell._files.bucket import Bucket


def working_document(plan: Plan, path: str) -> dict[str, Any]:
    """It gives the array room for the cells that it gains, and for those that it loses."""
    shown, entry = plan.showing.arrays[path], plan.during.arrays[path]
    shape = [max(n, runs.stop) for n, runs in zip(shown.shape, entry.used, strict=True)]
    return shown.document(shape, shown.region, entry.chunks)


class _ArrayCopy:
    def __init__(self, session: Session, plan: Plan, path: str, root: StorePath) -> None:
        self._shown, self._chunks = plan.showing.arrays[path], plan.during.arrays[path].chunks
        self._work, self._spec = plan.work[path], self._shown.info.spec
        self._used = plan.kept[path].used if path in plan.kept else [RangeSet()]
        self._array = Array(session, session.open_array(self._shown.info))
        self._target = zarr_target.opened(root / path, working_document(plan, path))
        self._path, self._rechecks = path, plan.rechecks
        self._encode = self._shown.form.encoder(self._spec)

    def boxes(self) -> Iterator[Box]:
        """That of a scalar has no dimension."""
        for row in chunks_in(self._work, self._chunks):
            along = zip(row.tolist(), self._chunks, self._target.shape, strict=False)
            yield tuple(slice(at * n, min((at + 1) * n, end)) for at, n, end in along)

    def _cells(self, box: Box) -> NDArray[Any]:
        taken = tuple(map(indices, overlap(self._shown.region, region_of(box))))
        source = Outgoing(self._spec, self._array, taken, False, {})
        whole = (slice(None),) * len(taken)
        found = self._encode(source.read(whole) if all(taken) else np.empty(0, source.dtype))
        if found.shape == shape_of_box(box):
            return found
        cells = np.full(shape_of_box(box), self._target.fill_value, found.dtype)
        if found.size:
            cells[np.ix_(*(np.subtract(at, s.start) for at, s in zip(taken, box, strict=True)))] = (
                found
            )
        return cells

    def copy(self, box: Box, bucket: "Bucket | None") -> bool:
        """Gives whether the copy had other cells there.

        S3 cannot refuse a deletion that an overtaken mirror sends late. So there a chunk is put as
        fill, unless its steps have been dropped. A recheck deletes such chunks.
        """
        region, cells = region_of(box), self._cells(box)
        is_used = all(self._used) and all(overlap(self._used, region))
        steps = region[self._shown.info.order_dim] if box else RangeSet(0, 1)
        may_delete = not bucket or self._rechecks or not steps & kept_steps(self._shown.info)
        if zarr_target.put_cells(self._target, box, cells, is_used, may_delete=may_delete):
            return True
        if bucket and self._rechecks and is_used and all_fill(cells, self._target.fill_value):
            at = (str(span.start // n) for span, n in zip(box, self._chunks, strict=False))
            bucket.delete(filter(bucket.has, ["/".join([self._path, "c", *at])]))
        return False

    def relabelled(self) -> Iterator[tuple[tuple[str, str], int]]:
        """Its runs, each with steps that have other labels in the copy. The first is among them."""
        for box in self.boxes():
            if all(known := overlap(overlap(self._used, self._shown.region), region_of(box))):
                box = tuple(slice(runs.start, runs.stop) for runs in known)
                cells = self._cells(box)
                held = zarr_target.held_cells(self._target, box, cells.dtype)
                differs = np.ones(cells.shape, bool) if held is None else ~equal_cells(held, cells)
                for axis in self._shown.labelled if differs.any() else ():
                    yield (
                        self._shown.runs[axis],
                        box[axis].start + int(differs.nonzero()[axis].min()),
                    )


def copy_cells(
    session: Session,
    plan: Plan,
    root: StorePath,
    pool: Executor,
    window: int,
    bucket: "Bucket | None" = None,
) -> int:
    """Gives the number of chunks that it has put or deleted. `bucket` is that of a plain store."""
    arrays = (_ArrayCopy(session, plan, path, root) for path in plan.work)
    tasks = ((array, box, bucket) for array in arrays for box in array.boxes())
    return sum(in_order(pool, _ArrayCopy.copy, tasks, window))


def first_relabelled(
    session: Session, plan: Plan, root: StorePath, pool: Executor
) -> dict[tuple[str, str], int]:
    """By run, the first step of the copy that is about to get another time, as after a restart."""

    def compare(path: str) -> list[tuple[tuple[str, str], int]]:
        return [*_ArrayCopy(session, plan, path, root).relabelled()]

    labels = (
        path
        for path, entry in plan.kept.items()
        if plan.showing.arrays[path].labelled
        and any(all(overlap(entry.used, region)) for region in plan.work.get(path, ()))
    )
    return dict(sorted((pair for own in pool.map(compare, labels) for pair in own), reverse=True))
