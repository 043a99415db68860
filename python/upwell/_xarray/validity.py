"""Changes an array's valid range and marker with a write, so that no cell changes sides."""

import contextlib
import uuid
from collections.abc import Iterator
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _attributes, _native
from upwell._array import Array
from upwell._blocks import BLOCK_BYTES, Box, boxes, grown
from upwell._cells import limits
from upwell._cells.coding import Coding
from upwell._commit import Draft
from upwell._files.packing import LIMITS
from upwell._fills import NOT_A_TIME, cf_attrs, fill_of
from upwell._spec import shape_of
from upwell._steps import kept_runs
from upwell._xarray.coding import each_block
from upwell.errors import Dropped


def _coding_of(info: _native.ArrayInfo) -> Coding:
    return Coding(np.dtype(info.spec.dtype), cf_attrs(info.spec))


def _limits_of(info: _native.ArrayInfo) -> dict[str, str]:
    return {key: info.spec.attributes.get(key, "") for key in LIMITS}


def _is_label(info: _native.ArrayInfo) -> bool:
    return info.spec.name.rpartition("/")[2] in info.spec.dims


def _staying(array: Array, info: _native.ArrayInfo, written: Box | None) -> Iterator[NDArray[Any]]:
    """In blocks, the cells that a write to that box leaves."""
    shape, axis = shape_of(info.spec), info.order_dim
    for run in kept_runs(info) if shape else ():
        own = (*shape[:axis], run.stop - run.start, *shape[axis + 1 :])
        for part in boxes(own, grown(array.chunks, own, array.dtype.itemsize, BLOCK_BYTES)):
            box = [np.arange(span.start, span.stop) for span in part]
            box[axis] += run.start
            stays = np.full(tuple(map(len, box)), written is None)
            for at, span in zip(np.ix_(*box), written or (), strict=False):
                stays |= (at < span.start) | (at >= span.stop)
            with contextlib.suppress(Dropped):
                if stays.any():
                    yield array[tuple(slice(at[0], at[-1] + 1) for at in box)][stays]


def _checked(name: str, own: Coding, shared: Coding, cells: Any) -> Any:
    limits.check_validity(name, np.asarray(cells), own, shared)
    return cells


class Validity:
    """For cells that were converted from `source`. They go to `box`, or else are appended.
    `is_spared` says that the stored range masks none of the stored cells, as those of a label.
    `watch` is a key that the array has already, and must keep."""

    def __init__(
        self,
        array: Array,
        info: _native.ArrayInfo,
        source: Coding,
        cells: Any,
        box: Box | None,
        *,
        is_spared: bool = False,
        watch: int | None = None,
    ) -> None:
        self._is_watched = watch is not None
        self._is_spared = is_spared or _is_label(info)
        self._array, self._box, self._key = array, box, watch or uuid.uuid4().int >> 64 | 1
        stored, seen = _coding_of(info), None if hasattr(cells, "dask") else np.asarray(cells)
        wider = limits.widened(stored, source, seen)
        self._widens, self._planned = bool(wider), stored.with_limits(stored.limits | wider)
        self._own = own = limits.in_force(source, stored) or self._planned
        # Cells that must stay invalid. Of dask's, any may be.
        self._outside = None if seen is None and own.limits else np.empty(0, stored.dtype)
        if seen is not None and own.limits:
            self._outside = limits.nearest_outside(own, seen)
        self.marker: dict[str, str] = {}  # The attribute that its missing times need.
        is_time = stored.is_timelike or fill_of(info.spec) == NOT_A_TIME
        is_label = _is_label(info)
        is_bare = stored.dtype == np.int64 and is_time and not (stored.markers.size or is_label)
        if is_bare and (source.markers.size if seen is None else (seen == NOT_A_TIME).any()):
            self.marker = _attributes.encode({"_FillValue": NOT_A_TIME})

    def checked(self, name: str, cells: Any) -> Any:
        """Raises ValueError if one would change sides, or returns dask's cells that will."""
        if self._own.has_same_range(self._planned):
            return cells
        check = partial(_checked, name, self._own, self._planned)
        return each_block(cells, check, self._planned.dtype)

    def _check_stored(self, draft: Draft, info: _native.ArrayInfo, shared: Coding) -> bool:
        """Whether it could. The commit is then tried again if anybody changes the array meanwhile.
        A condition on the attributes would count as such a change."""
        if self._is_watched:
            self._is_watched = False  # If the commit fails, that key may have gone for good.
        else:
            self._key = uuid.uuid4().int >> 64 | 1
            watch = _native.Transaction()
            watch.watch(info.id, self._key)
            self._array._session.writer().commit(watch)
        watched = self._array._native.refresh()
        if _limits_of(watched) != _limits_of(info):
            return False
        draft.edits.expect_unwritten(info.id, self._key)
        for cells in _staying(self._array, watched, self._box):
            limits.check_validity(info.spec.name, cells, _coding_of(info), shared)
        return True

    def guard(self, draft: Draft, info: _native.ArrayInfo) -> None:
        """By the range as it is now, which other writes may have widened."""
        name, attributes = info.spec.name, info.spec.attributes
        needed = {} if "_FillValue" in attributes else dict(self.marker)
        if self._widens or self._outside is None or self._outside.size:
            stored = _coding_of(info)
            wider = limits.widened(stored, self._planned, None) if self._widens else {}
            shared = stored.with_limits(stored.limits | wider)
            if self._outside is not None:
                limits.check_validity(name, self._outside, self._own, shared)
            elif not shared.has_same_range(self._planned):
                raise ValueError(
                    f"the valid range of {name!r} has changed meanwhile; write the data again"
                )
            masks = stored.as_read(is_label=self._is_spared).masking_limits
            may_unmask = wider and all(info.spec.shape) and masks
            if not (may_unmask and self._check_stored(draft, info, shared)):
                draft.edits.expect_attributes(info.id, "", _limits_of(info))
            needed |= _attributes.encode(wider)
        if needed:
            draft.edits.set_attributes(info.id, "", needed, [])
