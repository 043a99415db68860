"""Answers xarray's indexers from an array."""

from typing import Any

import numpy as np
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from upwell import _native
from upwell._array import Array
from upwell._casting import cast_exactly
from upwell._fills import fill_means_missing
from upwell._growing import kept_runs
from upwell.errors import Dropped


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


def _read_points(array: Array, key: tuple[Any, ...]) -> NDArray[Any]:
    """xarray spells out slices as lists, so a series at a few points would be a box a cell."""
    if any(isinstance(item, slice) or not item.size for item in key):
        return np.asarray(array.vindex[key])
    shape = np.broadcast_shapes(*(item.shape for item in key))
    lists = [_squeezed(item) for item in key]
    items: list[Any] = list(lists)
    sliced = []  # Axes of the result.
    for dim, indices in enumerate(lists):
        axis, steps = int(np.argmax(indices.shape)), np.unique(np.diff(indices.ravel()))
        alone = sum(other.shape[axis] > 1 for other in lists) == 1
        if alone and indices.size == shape[axis] and len(steps) == 1 and steps[0] > 0:
            items[dim] = slice(indices.min(), indices.max() + 1, steps[0])
            sliced.append(axis)
    cells = array.vindex[
        tuple(i if isinstance(i, slice) else i.squeeze(tuple(sliced)) for i in items)
    ]
    if len(sliced) == len(key):
        cells = cells.reshape((1,) * (len(shape) - len(sliced)) + cells.shape)
    cells = np.moveaxis(cells, range(-len(sliced), 0), sliced)
    return np.asarray(cells if cells.shape == shape else np.broadcast_to(cells, shape).copy())


def is_probe(key: indexing.ExplicitIndexer, dtype: np.dtype[Any]) -> bool:
    """xarray looks at the first of any Python objects, even to open them. If that cell was dropped,
    it must read as missing, or nothing else could be read."""
    return dtype.kind == "O" and all(isinstance(item, int) and item == 0 for item in key.tuple)


class LazyCells(BackendArray):
    def __init__(self, array: Array, shape: tuple[int, ...], dtype: np.dtype[Any]) -> None:
        self.array, self.shape, self.dtype = array, shape, dtype

    def pinned(self, items: tuple[Any, ...]) -> tuple[Any, ...]:
        return tuple(map(_pinned, items, self.shape))

    def __getitem__(self, key: indexing.ExplicitIndexer) -> NDArray[Any]:
        items = self.pinned(key.tuple)
        try:
            if isinstance(key, indexing.VectorizedIndexer):
                cells = _read_points(self.array, items)
            elif any(isinstance(item, np.ndarray) for item in items):
                cells = self.array.oindex[items]
            else:
                cells = self.array[items]
        except Dropped:
            if not is_probe(key, self.dtype):
                raise
            cells = self.array.fill_value
        return np.asarray(cells, self.dtype)


class KeptLabels(LazyCells):
    """A coordinate whose dropped steps read as missing: xarray needs all of it to open."""

    def __init__(self, array: Array, info: _native.ArrayInfo, dtype: np.dtype[Any]) -> None:
        can_say_so = fill_means_missing(info.spec)
        super().__init__(
            array, tuple(info.spec.shape), dtype if can_say_so else np.result_type(dtype, float)
        )
        self._labels = np.full(self.shape, array.fill_value if can_say_so else np.nan, self.dtype)
        for run in kept_runs(info):
            self._labels[run] = cast_exactly(array[run], self.dtype, array.name)

    def __getitem__(self, key: indexing.ExplicitIndexer) -> NDArray[Any]:
        return np.asarray(self._labels[key.tuple], self.dtype)
