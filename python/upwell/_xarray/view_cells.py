"""Answers xarray's indexers from a variable of a view."""

import asyncio
import weakref
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from upwell._views.ahead import Selection
from upwell._views.joined import Joined
from upwell._views.source import Source
from upwell._views.view import Fixed
from upwell._xarray.cells import Key, _squeezed


def _rising(indices: NDArray[Any]) -> range | tuple[int, ...]:
    """They are sorted and distinct."""
    if not len(indices) or len(gaps := np.unique(np.diff(indices))) > 1:
        return tuple(indices.tolist())
    return range(indices[0], indices[-1] + 1, gaps[0] if len(gaps) else 1)


def _outer(items: tuple[Any, ...], shape: tuple[int, ...]) -> tuple[Selection, Callable[..., Any]]:
    taken, cuts, takes = list[Any](), list[Any](), dict[int, Any]()
    for axis, (item, length) in enumerate(zip(items, shape, strict=True)):
        if isinstance(item, np.ndarray):
            distinct, places = np.unique(item + length * (item < 0), return_inverse=True)
            if len(distinct) and not 0 <= distinct[0] <= distinct[-1] < length:
                raise IndexError(f"an index is out of bounds for axis {axis} with size {length}")
            takes |= {} if np.array_equal(distinct, item) else {axis: places}
            taken.append(_rising(distinct))
            cuts.append(slice(None))
        elif isinstance(own := range(length)[item], range):
            cuts.append(slice(None, None, 1 if own.step > 0 else -1))
            taken.append(own[cuts[-1]])
        else:
            taken.append(range(own, own + 1))
            cuts.append(0)

    def arrange(cells: NDArray[Any]) -> Any:
        for axis, places in takes.items():
            cells = cells.take(places, axis)
        return cells[(*cuts, ...)]

    return (tuple(taken), ()), arrange


def _vectorized(
    items: tuple[Any, ...], shape: tuple[int, ...], inner: list[int]
) -> tuple[Selection, Callable[..., Any]]:
    """Stored dimensions whose indices go together are read as points. Others are read in all
    combinations."""
    slices = [axis for axis, item in enumerate(items) if isinstance(item, slice)]
    rank = max((item.ndim for item in items if not isinstance(item, slice)), default=0)
    spelled = dict(zip(slices, np.ix_(*(range(shape[a])[items[a]] for a in slices)), strict=True))
    lists = [
        spelled[axis][(None,) * rank] if axis in spelled else item[(..., *[None] * len(slices))]
        for axis, item in enumerate(items)
    ]
    result = np.broadcast_shapes(*(own.shape for own in lists))
    if not all(result):
        return ((range(0),) * len(shape), ()), lambda cells: cells.reshape(result)
    lists = [own + n * (own < 0) for own, n in zip(map(_squeezed, lists), shape, strict=True)]
    if not all(0 <= own.min() <= own.max() < n for own, n in zip(lists, shape, strict=True)):
        raise IndexError(f"an index is out of bounds for the shape {shape}")
    is_shared = np.sum([np.greater(lists[axis].shape, 1) for axis in inner], axis=0) > 1
    points = tuple(axis for axis in inner if (np.greater(lists[axis].shape, 1) & is_shared).any())
    distinct = [np.unique(own, return_inverse=True) for own in lists]
    taken: list[Any] = [_rising(indices) for indices, _ in distinct]
    picks: list[Any] = [at.reshape(own.shape) for (_, at), own in zip(distinct, lists, strict=True)]
    if points:
        columns = np.stack(np.broadcast_arrays(*(lists[axis] for axis in points)))
        found, places = np.unique(columns.reshape(len(points), -1), axis=1, return_inverse=True)
        for axis, indices in zip(points, found.tolist(), strict=True):
            taken[axis], picks[axis] = tuple(indices), 0
        picks[points[0]] = places.reshape(columns.shape[1:])

    def arrange(cells: NDArray[Any]) -> Any:
        cells = cells[tuple(picks)]
        return cells if cells.shape == result else np.broadcast_to(cells, result).copy()

    return (tuple(taken), points), arrange


class ViewCells(BackendArray):
    def __init__(self, source: Source, variable: Joined | Fixed, dtype: np.dtype[Any]) -> None:
        self.handle, self.variable, self.shape, self.dtype = source, variable, variable.shape, dtype

    def request(self, key: Key) -> tuple[Selection, Callable[..., Any]]:
        """What to read, and what makes xarray's result of its cells."""
        if not isinstance(key, indexing.VectorizedIndexer):
            return _outer(key.tuple, self.shape)
        inner = self.variable.inner if isinstance(self.variable, Joined) else []
        return _vectorized(key.tuple, self.shape, inner)

    def __getitem__(self, key: Key) -> NDArray[Any]:
        (taken, points), arrange = self.request(key)
        own = self.variable
        cells = own.read(taken, points) if isinstance(own, Joined) else own.read(taken)
        return np.asarray(arrange(cells), self.dtype)

    async def async_getitem(self, key: Key) -> NDArray[Any]:
        return await asyncio.to_thread(self.__getitem__, key)


def _withdraw(joined: Joined, selections: set[Selection]) -> None:
    for selection in selections:
        joined.withdraw(*selection)


class ViewDelivery:
    """Fetches a variable's reads into this process, for as long as this lives."""

    def __init__(self, joined: Joined) -> None:
        self._joined, self._added = joined, set[Selection]()
        weakref.finalize(self, _withdraw, joined, self._added)

    def add(self, selection: Selection) -> None:
        self._added.add(selection)
        self._joined.declare(*selection)
