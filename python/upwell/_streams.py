"""Reads that are declared ahead."""

import contextlib
import functools
import itertools
import math
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from upwell import _native
from upwell._indexing import BOX_COST_BYTES, Plan, plan_numpy
from upwell._keys import Indices, frozen_keys
from upwell._native import FreshShape
from upwell._reading import grid_of
from upwell.errors import Dropped, OutOfRange

# Owners hear of this many blocks ahead. The client fetches only as many as its byte limit allows.
MAX_DECLARED_BLOCKS = 512
DECLARE_BATCH_BLOCKS = 128
# Scattered points take a box each. No further key is taken ahead beyond this many.
MAX_DECLARED_BOXES = 100_000
# A box that is fetched ahead takes 9 µs, and one of a plain read 0.3. So this many cost the round
# trip that fetching them ahead would save.
MAX_SMALL_BOXES_AHEAD = 100


def is_worth_fetching_ahead(plan: Plan, dtype: np.dtype[Any]) -> bool:
    """If not, the nodes are told to load its chunks, and it is read in its turn."""
    count, size_bytes = len(plan.boxes), math.prod(plan.buffer_shape) * dtype.itemsize
    return count <= MAX_SMALL_BOXES_AHEAD or size_bytes >= count * BOX_COST_BYTES


def one_for_each_chunk(array: _native.Array, boxes: Indices) -> Indices:
    """Enough of the boxes for an announcement, which tells the nodes only of chunks."""
    if len(boxes) < 2:
        return boxes
    ends = (boxes[:, :, :2] - (0, 1)) // np.array(array.info().spec.chunks)[:, None]
    order = np.lexsort((rows := ends.reshape(len(boxes), -1)).T)
    is_first = np.append(True, np.diff(rows[order], axis=0).any(axis=1))
    return boxes.take(np.sort(order[is_first]), axis=0)


def stream(
    array: _native.Array,
    dtype: np.dtype[Any],
    read: Callable[[Any], Any],
    keys: Iterable[Any],
    *,
    frozen: bool,
) -> Iterator[Any]:
    """Declares the first keys at once. Any that cannot be declared go to `read` in their turn."""
    source, rest = _native.Stream(array), frozen_keys(keys)
    others = functools.cache(lambda: _native.Stream(array))
    # A stream tells the nodes of its next few dozen boxes, which is too few for lists.
    announced = functools.cache(lambda: _native.Announcement(array))
    waiting: deque[tuple[Any, _native.PlainIndex | Plan | None]] = deque()
    waiting_boxes, told_counts = 0, deque[int]()  # Of the plans among those.

    def plan(key: Any) -> Plan | None:
        with contextlib.suppress(IndexError, TypeError, ValueError):
            if len((planned := plan_numpy(key, grid_of(array.info()))).boxes):
                return planned
        return None

    def declare(count: int) -> bool:
        """Gives whether there may be more keys."""
        nonlocal waiting_boxes
        plain, refreshed, wanted = list[_native.PlainIndex](), False, len(waiting) + count
        for key in itertools.islice(rest, count):
            if (index := array.resolve(key) or plan(key)) is None and not refreshed:
                array.refresh()  # It may lie in steps that are new.
                index, refreshed = array.resolve(key) or plan(key), True
            if isinstance(index, Plan):
                if is_worth_fetching_ahead(index, dtype):
                    others().declare_boxes(index.boxes)
                announced().declare_boxes(told := one_for_each_chunk(array, index.boxes))
                told_counts.append(len(told))
                waiting_boxes += len(index.boxes)
            elif index is not None:
                plain.append(index)
            waiting.append((key, index))
            if waiting_boxes >= MAX_DECLARED_BOXES:
                break
        source.declare(plain)
        return len(waiting) == wanted or waiting_boxes >= MAX_DECLARED_BOXES

    def take(key: Any, index: _native.PlainIndex | Plan | None) -> Any:
        """None unless it was declared, and the key still means the same cells."""
        if isinstance(index, _native.PlainIndex):
            block = source.take(dtype)
            return block if frozen or array.still_means(key, index) else None
        if index is None or not is_worth_fetching_ahead(index, dtype):
            return None
        follows = index.key.follows_shape
        fresh = FreshShape.ALL if array.info().order_dim in follows else FreshShape.ALL_BUT_STEPS
        cells = others().take_boxes(
            index.boxes, dtype, index.buffer_shape, fresh if follows else FreshShape.NONE
        )
        now = plan(key) if follows and not frozen else index
        return now.result(cells) if now and np.array_equal(now.boxes, index.boxes) else None

    def has_room(blocks: int) -> bool:
        return len(waiting) + blocks <= MAX_DECLARED_BLOCKS and waiting_boxes < MAX_DECLARED_BOXES

    def blocks(more: bool) -> Iterator[Any]:
        nonlocal waiting_boxes
        while waiting:
            key, index = waiting.popleft()
            waiting_boxes -= len(index.boxes) if isinstance(index, Plan) else 0
            if more and has_room(DECLARE_BATCH_BLOCKS):
                more = declare(DECLARE_BATCH_BLOCKS)
            try:
                block = take(key, index)
            except (Dropped, OutOfRange):  # The key may mean other cells by now.
                block = None
            block = read(key) if block is None else block
            if isinstance(index, Plan):
                announced().pass_boxes(told_counts.popleft())
            yield block

    # The first block is on its way while the other keys are resolved.
    return blocks(declare(1) and (not has_room(1) or declare(MAX_DECLARED_BLOCKS - 1)))


def _product(axes: Sequence[Iterable[Any]]) -> Iterator[tuple[Any, ...]]:
    """Unlike itertools.product, takes the outermost axis lazily."""
    inner = [list(frozen_keys(axis)) for axis in axes[1:]]
    return (
        (first, *others) for first in frozen_keys(axes[0]) for others in itertools.product(*inner)
    )


def sweep_keys(
    info: _native.ArrayInfo, selection: Mapping[str, Any]
) -> Iterator[tuple[Any, tuple[Any, ...]]]:
    """The label and key of each block. Iterables are swept, or else the ordering dimension."""
    spec = info.spec
    dims, order = spec.dims, spec.order
    if unknown := [dim for dim in selection if dim not in dims]:
        raise ValueError(f"{spec.name!r} has no dimension {unknown[0]!r}, only {tuple(dims)}")
    swept = {dim: steps for dim, steps in selection.items() if np.iterable(steps)}
    if not swept:
        steps = range(spec.shape[info.order_dim])[selection.get(order, slice(None))]
        swept = {order: steps if isinstance(steps, range) else [steps]}
    key = [selection.get(dim, slice(None)) for dim in dims]
    axes = [dims.index(dim) for dim in swept]

    def block(steps: tuple[Any, ...]) -> tuple[Any, tuple[Any, ...]]:
        for axis, step in zip(axes, steps, strict=True):
            if isinstance(step, bool | np.bool_):  # As an index, it would select every step.
                raise TypeError("sweep takes steps, not a mask; give np.flatnonzero(mask)")
            key[axis] = step
        return steps if len(steps) > 1 else steps[0], tuple(key)

    return map(block, _product(list(swept.values())))
