"""Reads that are declared ahead."""

import itertools
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Any

import numpy as np

from upwell import _native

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
    """Declares the first keys at once. Any but plain ones wait their turn, and go to `read`."""
    source, rest = _native.Stream(array), iter(keys)
    waiting: deque[tuple[Any, _native.PlainIndex | None]] = deque()

    def declare(count: int) -> bool:
        batch = [(key, array.resolve(key)) for key in itertools.islice(rest, count)]
        if any(index is None for _, index in batch):  # It may lie in steps that are new.
            array.refresh()
            batch = [(key, array.resolve(key)) for key, _ in batch]
        source.declare([index for _, index in batch if index is not None])
        waiting.extend(batch)
        return len(batch) == count

    def blocks(more: bool) -> Iterator[Any]:
        while waiting:
            key, index = waiting.popleft()
            if more and len(waiting) <= MAX_DECLARED_BLOCKS - DECLARE_BATCH_BLOCKS:
                more = declare(DECLARE_BATCH_BLOCKS)
            if index is None:
                yield read(key)
                continue
            block = source.take(dtype)
            yield block if frozen or array.still_means(key, index) else read(key)

    # The first block is on its way while the other keys are resolved.
    return blocks(declare(1) and declare(MAX_DECLARED_BLOCKS - 1))


def _product(axes: Sequence[Iterable[Any]]) -> Iterator[tuple[Any, ...]]:
    """Unlike itertools.product, takes the outermost axis lazily."""
    inner = [list(axis) for axis in axes[1:]]
    return ((first, *others) for first in axes[0] for others in itertools.product(*inner))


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
            key[axis] = step
        return steps if len(steps) > 1 else steps[0], tuple(key)

    return map(block, _product(list(swept.values())))
