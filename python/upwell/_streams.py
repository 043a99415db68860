"""Reads that are declared ahead."""

import contextlib
import functools
import itertools
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from upwell import _native
from upwell._indexing import Plan, plan_numpy
from upwell._keys import frozen_keys
from upwell._native import FreshShape
from upwell._reading import grid_of
from upwell.errors import Dropped, OutOfRange

# Owners hear of this many blocks ahead. The client fetches only as many as its byte limit allows.
MAX_DECLARED_BLOCKS = 512
DECLARE_BATCH_BLOCKS = 128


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

    def plan(key: Any) -> Plan | None:
        with contextlib.suppress(IndexError, TypeError, ValueError):
            if len((planned := plan_numpy(key, grid_of(array.info()))).boxes):
                return planned
        return None

    def declare(count: int) -> bool:
        given = list(itertools.islice(rest, count))
        indices = [array.resolve(key) or plan(key) for key in given]
        if None in indices:  # It may lie in steps that are new.
            array.refresh()
            indices = [array.resolve(key) or plan(key) for key in given]
        source.declare([index for index in indices if isinstance(index, _native.PlainIndex)])
        for index in indices:
            if isinstance(index, Plan):
                others().declare_boxes(index.boxes)
                announced().declare_boxes(index.boxes)
        waiting.extend(zip(given, indices, strict=True))
        return len(given) == count

    def take(key: Any, index: _native.PlainIndex | Plan | None) -> Any:
        """None if the key now means other cells than were declared."""
        if isinstance(index, _native.PlainIndex):
            block = source.take(dtype)
            return block if frozen or array.still_means(key, index) else None
        if index is None:
            return None
        follows = index.key.follows_shape
        fresh = FreshShape.ALL if array.info().order_dim in follows else FreshShape.ALL_BUT_STEPS
        cells = others().take_boxes(
            index.boxes, dtype, index.buffer_shape, fresh if follows else FreshShape.NONE
        )
        now = plan(key) if follows and not frozen else index
        return now.result(cells) if now and np.array_equal(now.boxes, index.boxes) else None

    def blocks(more: bool) -> Iterator[Any]:
        while waiting:
            key, index = waiting.popleft()
            if more and len(waiting) <= MAX_DECLARED_BLOCKS - DECLARE_BATCH_BLOCKS:
                more = declare(DECLARE_BATCH_BLOCKS)
            try:
                block = take(key, index)
            except (Dropped, OutOfRange):  # The key may mean other cells by now.
                block = None
            yield read(key) if block is None else block

    # The first block is on its way while the other keys are resolved.
    return blocks(declare(1) and declare(MAX_DECLARED_BLOCKS - 1))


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
