"""Cuts a large copy into blocks, and runs a bounded number of them at once."""

import itertools
import math
import mmap
import os
import tempfile
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor, Future
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

T = TypeVar("T")
Box = tuple[slice, ...]

BLOCK_BYTES = 8 << 20


def grown(unit: Sequence[int], shape: Sequence[int], cell_bytes: int, goal_bytes: int) -> list[int]:
    """Whole multiples of `unit`, last dimensions first, up to `goal_bytes` or the whole shape."""
    lengths = [max(1, min(length, extent)) for length, extent in zip(unit, shape, strict=True)]
    for dim in reversed(range(len(lengths))):
        times = max(1, goal_bytes // (math.prod(lengths) * cell_bytes))
        lengths[dim] = max(1, min(lengths[dim] * times, shape[dim]))
    return lengths


def boxes(shape: Sequence[int], block: Sequence[int]) -> Iterator[Box]:
    """Tiles `shape`, in C order."""
    cuts = [
        [slice(start, min(start + length, extent)) for start in range(0, extent, length)]
        for extent, length in zip(shape, block, strict=True)
    ]
    return itertools.product(*cuts)


def shape_of_box(box: Box) -> tuple[int, ...]:
    return tuple(span.stop - span.start for span in box)


def all_fill(cells: NDArray[Any], fill: Any) -> bool:
    """Whether every cell has the very bits of `fill`."""
    bits = f"u{cells.itemsize}" if cells.itemsize in (1, 2, 4, 8) else f"V{cells.itemsize}"
    flat, wanted = cells.reshape(-1).view(bits), np.array([fill], cells.dtype).view(bits)
    return bool((flat[:1] == wanted).all() and (flat == wanted).all())


def spool(shape: tuple[int, ...], dtype: np.dtype[Any]) -> NDArray[Any]:
    """An array in a temporary file, for cells that wait for one commit and may exceed memory."""
    with tempfile.TemporaryFile(prefix="upwell-") as file:
        size = math.prod(shape) * dtype.itemsize
        os.posix_fallocate(file.fileno(), 0, size or 1)  # Else a full disk is a SIGBUS.
        return np.ndarray(shape, dtype, mmap.mmap(file.fileno(), 0))


def in_order(
    pool: Executor, work: Callable[..., T], tasks: Iterable[tuple[Any, ...]], window: int
) -> Iterator[T]:
    """Like `pool.map`, but never more than `window` tasks ahead of its caller."""
    running: deque[Future[T]] = deque()
    try:
        for task in tasks:
            running.append(pool.submit(work, *task))
            if len(running) >= window:
                yield running.popleft().result()
        while running:
            yield running.popleft().result()
    finally:
        for future in running:
            future.cancel()
