"""Refuses too many points before a box is made for each, which takes seconds and gigabytes.

The counts here are never too high. What they let pass, the client still checks exactly.
"""

import math
from collections.abc import Sequence

import numpy as np

from upwell import _native
from upwell._keys import Indices
from upwell.errors import LimitExceeded

# Neighbours become one box only if runs are this long on average.
MIN_RUN = 4


def count_points(columns: Sequence[Indices]) -> tuple[int, int]:
    """How many distinct points the columns broadcast to, and how many runs along the last."""
    if len(columns) > 1 and math.prod(at.size for at in columns) == np.broadcast(*columns).size:
        counts = [
            count_points([at]) for at in columns
        ]  # Every combination, which need not be listed.
        rows = math.prod(points for points, _ in counts[:-1])
        return rows * counts[-1][0], rows * counts[-1][1]
    numbers: Indices = np.zeros(np.broadcast(*columns).shape, np.int64)
    for at in columns:  # An overflow can only make different points look the same, or adjacent.
        numbers *= (int(at.max()) + 2) | 1
        numbers += at
    numbers = numbers.ravel()
    numbers.sort()
    gaps = np.diff(numbers).view(np.uint64)
    return 1 + int(np.count_nonzero(gaps)), 1 + int(np.count_nonzero(gaps > 1))


def _boxes(ranges: dict[int, range], points: dict[int, Indices]) -> int:
    count, runs = count_points(list(points.values()))
    joins = all(len(r) == 1 for dim, r in ranges.items() if dim < max(points))
    return runs if joins and runs * MIN_RUN <= count else count


def check_write(ranges: dict[int, range], points: dict[int, Indices]) -> None:
    """The points' indices broadcast together, and are not negative."""
    most = _native.MAX_CHANGE_BYTES // (3 * (len(ranges) + len(points)))  # A byte for each number.
    if np.broadcast(*points.values()).size > most and (boxes := _boxes(ranges, points)) > most:
        raise LimitExceeded(
            f"this write has {boxes} scattered points or runs, but one may have some 40,000; "
            "split it"
        )


def check_read(
    ranges: dict[int, range], points: dict[int, Indices], chunks: Sequence[int], order_dim: int
) -> None:
    """The same for a read, in which points share a chunk's request unless their steps differ."""
    most = _native.MAX_CHUNKS_PER_READ
    each = math.prod(
        min(len(r), r[-1] // chunks[dim] - r[0] // chunks[dim] + 1) for dim, r in ranges.items()
    )
    if np.broadcast(*points.values()).size * each <= most:
        return
    if order_dim in points and np.ptp(points[order_dim]):
        touched = each * _boxes(ranges, points)
    else:
        touched = each * count_points([at // chunks[dim] for dim, at in points.items()])[0]
    if touched > most:
        raise LimitExceeded(
            f"these points touch chunks {touched} times, but one read may touch {most}; "
            "read them in parts, from a snapshot if they must agree"
        )
