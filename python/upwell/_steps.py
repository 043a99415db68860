"""Checks the steps, windows and timeouts that callers give, and tells which steps show."""

import math
import operator
from collections.abc import Callable, Mapping, Sequence
from datetime import timedelta
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _native
from upwell._fills import fill_of
from upwell._native import RangeSet
from upwell.errors import InvalidArgument


def checked_step(step: int) -> int:
    if not 0 <= operator.index(step) < 2**63:
        raise IndexError(f"steps are counted from 0, so there is no step {step}")
    return operator.index(step)


def steps_to_drop(given: slice | range | int, length: int) -> tuple[int, int]:
    """Start and stop. Unlike in a read, a bound past the end is refused: it may be a year."""
    if isinstance(given, range):
        if given and min(given[0], given[-1]) < 0:
            raise IndexError(f"steps are counted from 0, so {given} cannot be dropped")
        ends = sorted((given[0], given[-1])) if given else (0, -1)
        given = slice(ends[0], ends[1] + 1, abs(given.step))
    if isinstance(given, bool) or given is None or given == slice(None):
        raise TypeError(f"{given} names no step to drop; give a slice, a range or one step")
    if not isinstance(given, slice):
        if (step := operator.index(given)) >= length:
            raise IndexError(f"there are {length} steps, so there is no step {step}")
        given = slice(step, step + 1)
    if any(end is not None and operator.index(end) < 0 for end in (given.start, given.stop)):
        raise IndexError(
            "steps are counted from 0, so a negative one cannot be dropped; to keep the newest "
            "steps, use retain"
        )
    if given.stop is not None and operator.index(given.stop) > length:
        raise IndexError(
            f"there are {length} steps, so {given} would free all the newest; "
            "give a date as text, as in '2016'"
        )
    taken = range(length)[given]
    if len(taken) > 1 and taken.step != 1:
        raise ValueError(f"only consecutive steps can be dropped, not {given}")
    return (taken[0], taken[-1] + 1) if taken else (0, 0)


def all_steps(info: _native.ArrayInfo) -> RangeSet:
    return RangeSet(0, info.spec.shape[info.order_dim])


def withdrawn_steps(info: _native.ArrayInfo) -> RangeSet:
    return all_steps(info) - _native.standing_steps(info)


def has_restarted(info: _native.ArrayInfo) -> bool:
    return bool(withdrawn_steps(info))


def labelled_steps(label: _native.ArrayInfo) -> RangeSet:
    """Those in which a label has cells to read."""
    return _native.kept_steps(label) & _native.written_steps(label)


def kept_runs(info: _native.ArrayInfo) -> list[slice]:
    """The runs of steps that have not been dropped."""
    return [slice(run.start, run.stop) for run in _native.kept_steps(info).spans]


def wait_limit(timeout_s: float | None) -> timedelta | None:
    if timeout_s is None or timeout_s == math.inf:
        return None
    return timedelta(seconds=max(timeout_s, 0))


def liveliest(starts: Sequence[int], count: int, infos: Sequence[_native.ArrayInfo]) -> list[int]:
    """Of runs of `count` steps that have the same labels, those that are meant. A restart leaves
    such twins in withdrawn and in dropped steps."""

    def lacks(start: int, steps_of: Callable[[_native.ArrayInfo], RangeSet]) -> bool:
        return any(RangeSet(start, start + count) & all_steps(i) - steps_of(i) for i in infos)

    faults = {
        at: (lacks(at, _native.kept_steps), lacks(at, _native.standing_steps)) for at in starts
    }
    least = min(faults.values())
    return [at for at in starts if faults[at] == least]


def blank(
    cells: NDArray[Any],
    spec: _native.ArraySpec,
    taken: Sequence[Sequence[int]],
    steps: Mapping[str, RangeSet],
) -> NDArray[Any]:
    """Puts fill in those steps. `taken` are the cells' indices along each dimension."""
    for dim, own in steps.items():
        axis = spec.dims.index(dim)
        are_blank = np.isin(taken[axis], [*own])
        if are_blank.any() and _native.unpacks_its_fill(spec):
            raise InvalidArgument(
                f"{spec.name!r} is packed with no marker, so the steps that it lacks would read as "
                "values; write them first, select others, or read it with xarray"
            )
        np.moveaxis(cells, axis, 0)[are_blank] = fill_of(spec)
    return cells
