"""Turns any NumPy index into boxes, and arranges their cells as NumPy would."""

import itertools
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell._keys import Indices, ParsedKey, check_list, parse
from upwell._point_limits import MIN_RUN, count_points

# Asking for one more box costs about as much as moving this many unwanted bytes.
BOX_COST_BYTES = 1024


@dataclass(frozen=True)
class Grid:
    """What a plan needs to know of an array. With `chunks`, a plan may take cells that lie
    between the wanted ones, if that loads no further chunk. Writes must leave it out."""

    shape: tuple[int, ...]
    cell_bytes: int
    chunks: Sequence[int] | None = None
    check_points: Callable[[dict[int, range], dict[int, Indices]], None] | None = None

    def check(self, key: ParsedKey, points: dict[int, Indices]) -> None:
        """Raises if the points, which broadcast together, are too many."""
        if self.check_points and points and all(key.flags) and all(key.ranges.values()):
            self.check_points(key.ranges, points)


@dataclass
class Plan:
    """The boxes' cells, one box after another, fill a buffer. Transposed by `axes` it has the
    array's dimensions; `takes` and then `inner` make the result of it."""

    key: ParsedKey
    boxes: Indices  # Shaped (boxes, rank, 3): start, stop and step.
    buffer_shape: tuple[int, ...]
    axes: Sequence[int] | None = None
    takes: dict[int, Indices] = field(default_factory=dict)

    def _arranged(self, buffer: NDArray[Any]) -> NDArray[Any]:
        return buffer if self.axes is None else buffer.transpose(self.axes)

    def fits(self, cells: Any, dtype: np.dtype[Any]) -> bool:
        """Whether `cells` can serve as both the buffer and the result."""
        return (
            isinstance(cells, np.ndarray)
            and not (self.key.lists or self.key.flags or self.key.reverses)
            and cells.dtype == dtype
            and cells.flags.c_contiguous
            and cells.size == math.prod(self.buffer_shape)
            and cells.shape == np.shape(self.result(np.asarray(cells).reshape(self.buffer_shape)))
        )

    def result(self, buffer: NDArray[Any]) -> Any:
        cells = self._arranged(buffer)
        for axis, indices in self.takes.items():
            cells = cells.take(indices, axis)
        return cells[tuple(self.key.inner)]

    def selected_axes(self, shape: Sequence[int]) -> list[dict[int, range | Indices | None]]:
        """For each axis of the result, the array's dimensions that vary along it, and their indices
        unless those vary along other axes too."""
        key, dims = self.key, iter(range(len(shape)))
        lists = {dim: at % max(shape[dim], 1) for dim, at in key.lists.items()}
        taken = sum(not (i is None or i is ... or isinstance(i, bool)) for i in key.inner)
        axes: list[dict[int, range | Indices | None]] = []
        picks: dict[int, int] = {}  # For the items that make no axis, how many come before.
        for slot, item in enumerate(key.inner):
            if item is None:
                axes.append({})
            elif item is ...:
                axes += [{d: key.ranges[d]} for d in itertools.islice(dims, len(shape) - taken)]
            elif isinstance(item, slice):
                dim = next(dims)
                axes.append({dim: lists[dim] if dim in lists else key.ranges[dim][item]})
            else:
                picks[slot] = len(axes)
                if not isinstance(item, bool):
                    next(dims)
        axes += [{dim: key.ranges[dim]} for dim in dims]
        ranks = [np.ndim(i) or 1 for i in key.inner if isinstance(i, bool | np.ndarray)]
        # NumPy puts the points where their indices stand, if those stand together.
        first = picks[min(picks)] if ranks and max(picks) - min(picks) < len(picks) else 0
        for back in range(1, max(ranks, default=0) + 1):
            along = {d: at for d, at in lists.items() if at.ndim >= back}
            along = {d: at for d, at in along.items() if at.shape[-back] > 1 or at.size == 1}
            alone = {d: at.ravel() for d, at in along.items() if at.size == at.shape[-back]}
            axes.insert(first, {dim: alone.get(dim) for dim in along})
        return axes

    def buffer(self, value: Any, dtype: np.dtype[Any]) -> NDArray[Any]:
        """The cells to write, with `value` cast and broadcast as by NumPy's assignment."""
        if self.fits(value, dtype):
            return np.asarray(value)
        buffer = np.empty(self.buffer_shape, dtype)
        target = self._arranged(buffer)
        if not self.takes:
            target[tuple(self.key.inner)] = value
            return buffer
        lengths = [len(self.takes[d]) if d in self.takes else n for d, n in enumerate(target.shape)]
        cells = np.empty(lengths, dtype)
        cells[tuple(self.key.inner)] = value
        for axis, indices in self.takes.items():
            last_use = np.empty(target.shape[axis], np.int64)
            last_use[indices] = np.arange(len(indices))
            cells = cells.take(last_use, axis)
        target[...] = cells
        return buffer


Planner = Callable[[Any, Grid], Plan]


def _boxes(ranges: dict[int, range], points: dict[int, Indices]) -> Indices:
    """One box for each point, or one in all without points. The points are sorted and distinct."""
    rank = len(ranges) + len(points)
    count = len(next(iter(points.values()))) if points else 1
    if not all(ranges.values()) or not count:
        return np.empty((0, rank, 3), np.int64)
    if not rank:
        return np.array([[(0, 1, 1)]], np.int64)  # A scalar is stored as one cell.
    box = [
        (r[0], r[-1] + 1, r.step if len(r) > 1 else 1) if (r := ranges.get(dim)) else (0, 0, 1)
        for dim in range(rank)
    ]
    boxes = np.array([box], np.int64)
    if not points:
        return boxes
    *leading, last = points
    starts_run = np.ones(count, bool)
    if all(len(r) == 1 for dim, r in ranges.items() if dim < last):  # Else runs change the layout.
        starts_run[1:] = np.diff(points[last]) != 1
        for dim in leading:
            starts_run[1:] |= np.diff(points[dim]) != 0
    if np.count_nonzero(starts_run) * MIN_RUN > count:
        starts_run[:] = True
    first = np.flatnonzero(starts_run)
    boxes = boxes.repeat(len(first), axis=0)
    for dim, indices in points.items():
        boxes[:, dim, 0] = indices[first]
        boxes[:, dim, 1] = indices[np.append(first[1:], count) - 1] + 1
    return boxes


def _plan(key: ParsedKey, points: dict[int, Indices], point_shape: Sequence[int]) -> Plan:
    """The buffer has the points' dimensions first."""
    sliced = sorted(key.ranges)
    shape = (*point_shape, *(len(key.ranges[dim]) for dim in sliced))
    axes = np.argsort([*points, *sliced]).tolist() if points else None
    boxes = _boxes(key.ranges, points)
    return Plan(key, boxes if all(key.flags) else boxes[:0], shape, axes)


def _distinct(columns: list[Indices]) -> tuple[list[Indices], Indices]:
    """The distinct points in order, and where each given point stands among them."""
    ends = [int(column.max(initial=0)) + 1 for column in columns]
    if math.prod(ends) <= np.iinfo(np.intp).max:
        order = np.argsort(np.ravel_multi_index(columns, ends))
    else:
        order = np.lexsort(columns[::-1])  # It takes ten times as long.
    ordered = [column[order] for column in columns]
    is_new = np.ones(len(order), bool)
    is_new[1:] = np.any([np.diff(column) != 0 for column in ordered], axis=0)
    places = np.empty(len(order), np.int64)
    places[order] = np.cumsum(is_new) - 1
    return [column[is_new] for column in ordered], places


def _cover(points: dict[int, Indices], key: ParsedKey, grid: Grid) -> dict[int, range] | None:
    """The points' bounding box, if reading it is cheaper than reading them one by one."""
    count = np.broadcast(*points.values()).size
    if grid.chunks is None or not count:
        return None
    spans = {dim: range(int(at.min()), int(at.max()) + 1) for dim, at in points.items()}
    point_bytes = grid.cell_bytes * math.prod(map(len, key.ranges.values()))
    if (math.prod(map(len, spans.values())) - count) * point_bytes > count * BOX_COST_BYTES:
        return None
    chunks = [at // grid.chunks[dim] for dim, at in points.items()]
    spanned = math.prod(int(at.max() - at.min()) + 1 for at in chunks)
    return spans if count_points(chunks)[0] == spanned else None


def plan_numpy(index: Any, grid: Grid) -> Plan:
    """Lists of indices broadcast together, and pick points."""
    key = parse(index, grid.shape)
    if not key.lists and not key.flags:
        return _plan(key, {}, ())
    shapes = [at.shape for at in key.lists.values()] + [(int(flag),) for flag in key.flags]
    try:
        shape = np.broadcast_shapes(*shapes)
    except ValueError:
        raise IndexError(
            "shape mismatch: indexing arrays could not be broadcast together with shapes "
            + " ".join(map(str, shapes))
        ) from None
    if not key.lists:
        return _plan(key, {}, ())
    points = key.lists
    if math.prod(shape):
        points = {dim: check_list(at, dim, grid.shape[dim]) for dim, at in points.items()}
        if spans := _cover(points, key, grid):
            key.ranges |= spans
            for dim, at in points.items():
                key.inner[key.slots[dim]] = np.broadcast_to(at - spans[dim].start, shape)
            return _plan(key, {}, ())
        grid.check(key, points)
    columns, places = _distinct([np.broadcast_to(at, shape).ravel() for at in points.values()])
    first, *others = points
    key.inner[key.slots[first]] = places.reshape(shape)
    for dim in others:
        key.inner[key.slots[dim]] = 0
    return _plan(
        key, dict(zip(points, columns, strict=True)), (len(columns[0]), *[1] * len(others))
    )


def plan_points(index: Any, grid: Grid) -> Plan:
    """As NumPy, but the points' dimensions always come first in the result."""
    plan = plan_numpy(index, grid)
    if plan.key.lists:
        plan.key.inner.insert(0, True)  # NumPy puts them where the first advanced index stands.
    return plan


def plan_outer(index: Any, grid: Grid) -> Plan:
    """Each list of indices selects along its own dimension."""
    key = parse(index, grid.shape)
    items = index if isinstance(index, tuple) else (index,)
    if key.flags or any(np.ndim(item) > 1 for item in items):
        raise IndexError("outer indexing takes integers, slices and one-dimensional lists")
    scattered: dict[int, Indices] = {}
    takes: dict[int, Indices] = {}
    for dim in reversed(key.lists):
        wanted = check_list(key.lists[dim], dim, grid.shape[dim])
        stored = np.unique(wanted)
        gaps = np.unique(np.diff(stored))
        if len(stored) and len(gaps) <= 1:
            key.ranges[dim] = range(stored[0], stored[-1] + 1, gaps[0] if len(gaps) else 1)
        elif spans := _cover({dim: stored}, key, grid):
            key.ranges |= spans
            stored = np.arange(spans[dim].start, spans[dim].stop)
        else:
            scattered = {dim: stored} | scattered
        if not np.array_equal(stored, wanted):
            takes[dim] = np.searchsorted(stored, wanted)
    grid.check(key, dict(zip(scattered, np.ix_(*scattered.values()), strict=True)))
    mesh = np.meshgrid(*scattered.values(), indexing="ij")
    points = {dim: at.ravel() for dim, at in zip(scattered, mesh, strict=True)}
    plan = _plan(key, points, [len(at) for at in scattered.values()])
    plan.takes = takes
    return plan
