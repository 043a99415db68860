"""Answers xarray's indexers from an array."""

import asyncio
import contextlib
import contextvars
import functools
import traceback
import weakref
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from upwell import _native, _reading
from upwell._array import Array
from upwell._casting import cast_exactly
from upwell._cells import ranges
from upwell._files.packing import FACTORS, unpacked
from upwell._fills import fill_means_missing
from upwell._guarding import MAX_LIVE_READS, Guard, one_version, tick
from upwell._indexing import Plan, Planner, plan_numpy, plan_outer, plan_points
from upwell._steps import kept_runs
from upwell.errors import Dropped, LimitExceeded, OutOfRange

Key = indexing.ExplicitIndexer  # xarray's guide for backends documents it, and its subclasses.
Arrange = Callable[[Any], NDArray[Any]]
_FRESH = _native.FreshShape.ALL_BUT_STEPS


def _pinned(item: Any, extent: int) -> Any:
    """Counts from the end that the dataset was opened with, though the array may have grown."""
    if not isinstance(item, slice):
        return item + extent * (item < 0)
    taken = range(extent)[item]
    if not taken:
        return slice(0, 0)
    return slice(taken.start, taken.stop if taken.stop >= 0 else None, taken.step)


def _squeezed(indices: NDArray[Any]) -> NDArray[Any]:
    """Undoes broadcasting."""
    for axis in range(indices.ndim):
        first = indices.take([0], axis)
        if (indices == first).all():
            indices = first
    return indices


def _as_points(key: tuple[Any, ...]) -> tuple[tuple[Any, ...], Arrange]:
    """xarray spells out slices as lists, so a series at a few points would be a box a cell. Gives
    the key with slices again, and what makes xarray's result of its cells."""
    if any(isinstance(item, slice) or not item.size for item in key):
        return key, np.asarray
    shape = np.broadcast_shapes(*(item.shape for item in key))
    lists = [_squeezed(item) for item in key]
    items: list[Any] = list(lists)
    sliced = []  # Axes of the result.
    for dim, indices in enumerate(lists):
        axis, steps = int(np.argmax(indices.shape)), np.diff(indices.ravel())
        alone = sum(other.shape[axis] > 1 for other in lists) == 1
        if alone and indices.size == shape[axis] > 1 and 0 < steps.min() == steps.max():
            items[dim] = slice(indices.min(), indices.max() + 1, steps[0])
            sliced.append(axis)
    key = tuple(i if isinstance(i, slice) else i.squeeze(tuple(sliced)) for i in items)
    return key, functools.partial(_arrange_points, shape, sliced, len(sliced) == len(key))


def _arrange_points(
    shape: tuple[int, ...], sliced: list[int], only_slices: bool, cells: Any
) -> NDArray[Any]:
    if only_slices:
        cells = cells.reshape((1,) * (len(shape) - len(sliced)) + cells.shape)
    cells = np.moveaxis(cells, range(-len(sliced), 0), sliced)
    return np.asarray(cells if cells.shape == shape else np.broadcast_to(cells, shape).copy())


def _label(key: Key) -> tuple[Any, ...]:
    parts = [(i.shape, i.tobytes()) if isinstance(i, np.ndarray) else str(i) for i in key.tuple]
    return isinstance(key, indexing.VectorizedIndexer), *parts


class Read(NamedTuple):
    """One that is worked out before it is made, perhaps by another process."""

    token: str  # Of the handle.
    label: tuple[Any, ...]  # Equal for xarray's keys that are equal.
    plan: Plan
    arrange: Arrange


class Delivery:
    """Fetches a handle's reads into this process, where they may be made in any order."""

    def __init__(self, handle: Array) -> None:
        self.handle, self._stream = handle, _native.Stream(handle._native)
        self._waiting: dict[tuple[Any, ...], list[Read]] = {}
        deliveries[id(self)] = self

    def add(self, read: Read) -> None:
        with contextlib.suppress(LimitExceeded):  # The earlier ones were never made.
            self._stream.declare_boxes(read.plan.boxes)
            self._waiting.setdefault(read.label, []).append(read)

    def claim(self, label: tuple[Any, ...]) -> Read | None:
        """None if no such read was added."""
        if not (reads := self._waiting.pop(label, None)):
            return None
        read = reads.pop()
        if reads:
            self._waiting[label] = reads
        return read

    def take(self, read: Read) -> NDArray[Any]:
        """As fresh as any read, and sees restarts."""
        plan = read.plan
        cells = self._stream.take_boxes(plan.boxes, self.handle.dtype, plan.buffer_shape, _FRESH)
        return read.arrange(plan.result(cells))

    @staticmethod
    def take_each(claims: Sequence[tuple["Delivery", Read]]) -> list[NDArray[Any] | None]:
        """The same for several at once, since a busy archive loads nothing ahead. None stands for
        one that has failed."""
        results = _native.take_each(
            [(d._stream, r.plan.boxes, d.handle.dtype, r.plan.buffer_shape) for d, r in claims],
            _FRESH,
        )
        return [
            None if cells is None else read.arrange(read.plan.result(cells))
            for (_, read), cells in zip(claims, results, strict=True)
        ]


deliveries = weakref.WeakValueDictionary[int, Delivery]()

# While a dataset is being loaded, the cells that were read for it.
Early = dict[tuple[Any, ...], NDArray[Any]]
early = contextvars.ContextVar[Early | None]("early", default=None)


def _deliveries() -> list[Delivery]:
    return [delivery for ref in deliveries.valuerefs() if (delivery := ref())]


def is_probe(key: Key, dtype: np.dtype[Any]) -> bool:
    """xarray looks at the first of any Python objects, even to open them. If that cell was dropped,
    it must read as missing, or nothing else could be read. A user who asks for that cell sends the
    same key, so only the caller tells them apart."""
    if dtype.kind != "O" or not all(isinstance(item, int) and item == 0 for item in key.tuple):
        return False
    frames = (frame for frame, _ in traceback.walk_stack(None))
    names = [
        f.f_code.co_name for f in frames if str(f.f_globals.get("__name__")).startswith("xarray")
    ]
    return any("cftime" in name or name.startswith("open_") for name in names)


class LazyCells(BackendArray):
    def __init__(
        self,
        array: Array,
        shape: tuple[int, ...],
        dtype: np.dtype[Any],
        guard: Guard | None = None,
        root: str = "",
    ) -> None:
        """`root` is the group that was opened, which holds all that the guard looks at."""
        self.handle, self.shape, self.dtype = array, shape, dtype
        self.guard, self.root = guard, root

    def pinned(self, items: tuple[Any, ...]) -> tuple[Any, ...]:
        return tuple(map(_pinned, items, self.shape))

    def _request(self, key: Key) -> tuple[Any, Planner, Arrange]:
        items = self.pinned(key.tuple)
        if isinstance(key, indexing.VectorizedIndexer):
            items, arrange = _as_points(items)
            return items, plan_points, arrange
        has_lists = any(isinstance(item, np.ndarray) for item in items)
        return items, plan_outer if has_lists else plan_numpy, np.asarray

    def plan(self, key: Key) -> Read:
        items, planner, arrange = self._request(key)
        plan = planner(items, _reading.grid_of(self.handle._native.info()))
        return Read(self.handle._token, _label(key), plan, arrange)

    def _read(self, key: Key) -> Any:
        native, guarded = self.handle._native, self.guard is not None
        for delivery in _deliveries():
            if delivery.handle is self.handle and (read := delivery.claim(_label(key))):
                # Its boxes may span steps that were not asked for, and that have gone since.
                with contextlib.suppress(Dropped, OutOfRange):
                    return delivery.take(read)
                break
        items, planner, arrange = self._request(key)
        cells = (
            native.read_plain(items, self.handle.dtype, guarded) if planner is plan_numpy else None
        )
        if cells is not None:
            return cells
        return arrange(_reading.read(native, items, planner, sees_restarts=guarded))

    def _selection(self, items: tuple[Any, ...]) -> dict[str, Any]:
        return dict(zip(self.handle.dims, items, strict=True))

    def holds(self, items: tuple[Any, ...], began: int) -> bool:
        """As `Guard.holds`, once the handle has heard of every restart before the cells."""
        restarts = self.handle._native.info().restarts
        return not self.guard or self.guard.holds(self._selection(items), began, restarts)

    def _guarded(self, key: Key, guard: Guard) -> Any:
        pinned = self.pinned(key.tuple)
        for _ in range(MAX_LIVE_READS):
            began = tick()
            try:
                cells = self._read(key)
            except IndexError:
                guard.check_in(guard.session, self._selection(pinned))  # It may have shrunk.
                raise
            if self.holds(pinned, began):
                return cells
        with one_version(guard.session, self.root, guard.array) as frozen:
            guard.check_in(frozen, self._selection(pinned))
            items, planner, arrange = self._request(key)
            return arrange(_reading.read(frozen.open_array(guard.array), items, planner))

    def __getitem__(self, key: Key) -> NDArray[Any]:
        if (waiting := early.get()) and (self, _label(key)) in waiting:
            return np.asarray(waiting.pop((self, _label(key))), self.dtype)
        try:
            cells = self._guarded(key, self.guard) if self.guard else self._read(key)
        except Dropped:
            if not is_probe(key, self.dtype):
                raise
            cells = self.handle.fill_value
        return np.asarray(cells, self.dtype)

    async def async_getitem(self, key: Key) -> NDArray[Any]:
        return await asyncio.to_thread(self.__getitem__, key)


def read_each(reads: Sequence[tuple[LazyCells, Key]]) -> Early:
    """Makes those at once that are being delivered, and then the small and plain ones."""
    delivering = defaultdict[Array, list[Delivery]](list)
    for delivery in _deliveries():
        delivering[delivery.handle].append(delivery)
    claims, delivered, plain, began = [], [], [], tick()
    for lazy, key in reads:
        label = _label(key)
        own = lazy, label, lazy.pinned(key.tuple)
        if claim := next(((d, r) for d in delivering[lazy.handle] if (r := d.claim(label))), None):
            claims.append(claim)
            delivered.append(own)
        else:
            plain.append(own)
    results = Delivery.take_each(claims) + _native.read_each(
        [
            (lazy.handle._native, items, lazy.handle.dtype, bool(lazy.guard))
            for lazy, _, items in plain
        ]
    )
    found: Early = {}
    for (lazy, label, items), cells in zip(delivered + plain, results, strict=True):
        if cells is not None and lazy.holds(items, began):
            found[lazy, label] = cells
    return found


def kept_labels(
    array: Array, info: _native.ArrayInfo, dtype: np.dtype[Any], read: NDArray[Any] | None
) -> NDArray[Any]:
    """Those of dropped steps are missing: xarray needs all of a coordinate to open. `read` has its
    cells, if they were read already."""
    can_say_so = fill_means_missing(info.spec)
    dtype = dtype if can_say_so else np.result_type(dtype, float)
    labels = np.full(info.spec.shape, array.fill_value if can_say_so else np.nan, dtype)
    for run in kept_runs(info):
        labels[run] = cast_exactly(array[run] if read is None else read[run], dtype, info.spec.name)
    return labels


class KeptLabels(LazyCells):
    """The coordinate of a dimension, as it was when the dataset was opened."""

    def __init__(self, array: Array, labels: NDArray[Any]) -> None:
        super().__init__(array, labels.shape, labels.dtype)
        self._labels = labels

    def __getitem__(self, key: Key) -> NDArray[Any]:
        return np.array(self._labels[key.tuple], self.dtype)


class BlankedCells(LazyCells):
    """A late variable whose stale steps read as fill, since the model has gone on without."""

    def __init__(self, cells: LazyCells, info: _native.ArrayInfo) -> None:
        super().__init__(cells.handle, cells.shape, cells.dtype, cells.guard, cells.root)
        self._blank = self._mask(_native.stale_steps(info), info.spec.dims)

    def _mask(self, stale: dict[str, _native.RangeSet], dims: list[str]) -> NDArray[np.bool_]:
        lengths = [n if dim in stale else 1 for dim, n in zip(dims, self.shape, strict=True)]
        blank = np.zeros(lengths, bool)
        for dim, steps in stale.items():
            along = np.moveaxis(blank, dims.index(dim), 0)
            along[[step for step in steps if step < len(along)]] = True
        return blank

    def _at(self, blank: NDArray[np.bool_], key: Key) -> Any:
        everywhere = indexing.NumpyIndexingAdapter(np.broadcast_to(blank, self.shape))
        return indexing.apply_indexer(everywhere, key)

    def __getitem__(self, key: Key) -> NDArray[Any]:
        fill = np.asarray(self.handle.fill_value, self.dtype)
        return np.where(self._at(self._blank, key), fill, super().__getitem__(key))


class FloatCounts(BlankedCells):
    """A packed variable that lacks steps, and has no count to spare for them. They read as NaN."""

    def __init__(
        self, cells: LazyCells, info: _native.ArrayInfo, attrs: dict[str, Any], hides_outdated: bool
    ) -> None:
        super().__init__(cells, info)
        self._hides_outdated = hides_outdated
        self._sign = {key: attrs[key] for key in attrs.keys() & {"_Unsigned"}}
        self.dtype = np.promote_types(cells.dtype, np.float32)
        signless = {key: value for key, value in attrs.items() if key not in self._sign}
        self.attrs = ranges.for_floats(attrs, cells.dtype, signless, self.dtype)
        # xarray chooses the type of the values by those of the counts and of the factors.
        values = unpacked(attrs, np.zeros(1, cells.dtype)).dtype
        factor = values if values.kind == "f" else np.dtype(float)
        self.attrs |= {key: np.asarray(attrs[key], factor)[()] for key in attrs.keys() & FACTORS}

    def __getitem__(self, key: Key) -> NDArray[Any]:
        info = self.handle._native.refresh()  # Some may have been written since.
        gaps = {info.spec.order: _native.unmarked_gaps(info)}
        blank = self._mask(
            _native.stale_steps(info) if self._hides_outdated else gaps, info.spec.dims
        )
        counts = LazyCells(self.handle, self.shape, self.handle.dtype, self.guard, self.root)[key]
        floats = unpacked(self._sign, counts).astype(self.dtype)
        return np.where(self._at(blank, key), self.dtype.type(np.nan), floats)
