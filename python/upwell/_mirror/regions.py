"""Sets of indices, and the sets of cells that are their products."""

import bisect
import itertools
import operator
from collections.abc import Callable, Iterable, Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

Runs = list[int]  # The start and the stop of each run. They rise strictly.
Region = list[Runs]  # The cells whose indices are in these, along each dimension.


def span(start: int, stop: int) -> Runs:
    return [start, stop] if start < stop else []


def runs_of(ranges: Iterable[Any]) -> Runs:
    """Of ranges that rise and do not overlap."""
    edges: Runs = []
    for run in ranges:
        edges += span(edges.pop() if edges[-1:] == [run.start] else run.start, run.stop)
    return edges


def _combined(keeps: Callable[[int, int], Any]) -> Callable[[Runs, Runs], Runs]:
    def combine(a: Runs, b: Runs) -> Runs:
        if not b or a == b:  # As nearly always.
            return a if keeps(1, bool(b)) else []
        edges: Runs = []
        for edge in sorted({*a, *b}):
            if keeps(bisect.bisect(a, edge) % 2, bisect.bisect(b, edge) % 2) != len(edges) % 2:
                edges.append(edge)
        return edges

    return combine


both, either, without = map(_combined, (operator.and_, operator.or_, operator.gt))


def pairs(runs: Runs) -> list[list[int]]:
    return [runs[at : at + 2] for at in range(0, len(runs), 2)]


def indices(runs: Runs) -> Sequence[int]:
    ranges = [*itertools.starmap(range, pairs(runs))]
    return ranges[0] if len(ranges) == 1 else [*itertools.chain(*ranges)]


def overlap(a: Region, b: Region) -> Region:
    return [*map(both, a, b)]


def outside(whole: Region, part: Region) -> list[Region]:
    """Regions that together hold the cells of `whole` which `part` lacks. None of them is empty."""
    slabs = (
        [*whole[:dim], without(whole[dim], runs), *whole[dim + 1 :]]
        for dim, runs in enumerate(part)
        if runs != whole[dim]
    )
    return [*filter(all, slabs)]


def chunks_in(regions: Iterable[Region], chunks: Sequence[int]) -> NDArray[np.intp]:
    """A row for each chunk that has cells of the regions, in C order. Each region has cells."""
    rows = [np.empty((0, len(chunks)), np.intp)]
    for region in regions:
        axes = (
            np.concatenate([np.arange(start // n, -(-stop // n)) for start, stop in pairs(runs)])
            for runs, n in zip(region, chunks, strict=True)
        )
        rows.append(np.stack(np.meshgrid(*axes, indexing="ij"), -1).reshape(-1, len(chunks)))
    return np.unique(np.concatenate(rows), axis=0)
