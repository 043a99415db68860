"""Finds the stored times that given ones stand for, since floats count one time in many ways."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _attributes, _native
from upwell._array import Array
from upwell._fills import NOT_A_TIME, cf_attrs, markers
from upwell._steps import kept_runs, steps_in
from upwell._views.clocks import SECOND_NS, Clock, Ticks
from upwell._xarray.coding import SCALE_KEYS

# Up to this far from its own date, float32 holds a time to a quarter of a second.
_OWN_SPAN_S = 1 << 21


def _ticks(clock: Clock, cells: NDArray[Any], missing: NDArray[Any], are_rough: bool) -> Ticks:
    """Rough times have passed through float32, and have its slack, unless that would join two."""
    absent = np.isin(cells, missing)
    ticks = clock.ticks(cells, absent, clock.tick_ns)
    if not are_rough:
        return ticks
    second = SECOND_NS // clock.tick_ns
    whole = (ticks + second // 2) // second * second
    # They may have been counted from an earlier date than the stored ones.
    span = np.abs(cells.astype(float)) * clock.unit_ns / clock.tick_ns + _OWN_SPAN_S * second
    is_near = (ticks != NOT_A_TIME) & (np.abs(whole - ticks) <= span * np.finfo(np.float32).eps)
    rough = np.where(is_near, whole, ticks)
    return rough if len(np.unique(rough)) == len(np.unique(ticks)) else ticks


def as_stored(labels: Array, info: _native.ArrayInfo, given: Any, are_rough: bool) -> Any:
    """The `given` cells of a coordinate, with the stored cell for each time that it has already."""
    attrs, dtype = cf_attrs(info.spec), labels.dtype
    are_rough = are_rough or _attributes.note(info.spec.attributes, "rough", False)
    may_differ = dtype.kind == "f" or (are_rough and dtype.kind in "iu")
    if labels.ndim != 1 or not may_differ or attrs.keys() & SCALE_KEYS:
        return given
    if (clock := Clock.of(attrs, dtype)) is None:
        return given
    given, missing, unwritten = np.array(given), markers(attrs, dtype), [*steps_in(info.unwritten)]
    for span in kept_runs(info):
        stored = labels[span][~np.isin(np.arange(span.start, span.stop), unwritten)]
        try:
            ours, theirs = (_ticks(clock, cells, missing, are_rough) for cells in (stored, given))
        except ValueError:  # A float of so distant a time cannot tell seconds apart.
            continue
        found = np.isin(theirs, ours) & (theirs != NOT_A_TIME) & ~np.isin(given, stored)
        order = np.argsort(ours, kind="stable")
        given[found] = stored[order[np.searchsorted(ours, theirs[found], sorter=order)]]
    return given
