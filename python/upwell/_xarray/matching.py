"""Finds the stored times that given ones stand for, since floats count one time in many ways."""

import contextlib
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from upwell import _attributes, _native
from upwell._array import Array
from upwell._commit import Draft
from upwell._exact_times import ROUND_NS, noted_clock, set_note, stored_times
from upwell._fills import NOT_A_TIME, markers
from upwell._spec import stand_for
from upwell._views.clocks import (
    MICROSECOND_NS,
    ROUGH_NOTE,
    Clock,
    Singles,
    Ticks,
)
from upwell._xarray.times import as_given, roughness


def _in_float32(ticks: Ticks, tick_ns: int, origin_us: int, unit_us: int) -> Ticks:
    origin, unit = (us * MICROSECOND_NS // tick_ns for us in (origin_us, unit_us))
    counts = ((ticks - origin) / unit).astype(np.float32)
    return np.asarray(origin + np.rint(counts.astype(float) * unit).astype(np.int64))


def _settle_ties(rough: Ticks, others: Ticks, tick_ns: int, singles: Singles) -> Ticks:
    """A round time halfway between two floats became one of them. That float may also have been
    meant as it is, but not if all of its series are such round times."""
    step = ROUND_NS // tick_ns
    known = rough != NOT_A_TIME
    nearest = np.where(known, (np.where(known, rough, 0) + step // 2) // step * step, rough)
    odd = nearest != rough
    for single in singles if odd.any() else ():
        if (_in_float32(nearest[odd], tick_ns, *single) == rough[odd]).all():
            return np.where(np.isin(nearest, others) & ~np.isin(rough, others), nearest, rough)
    return rough


@dataclass(frozen=True)
class Matcher:
    """For the cells of one variable, as its stored array would hold them."""

    missing: NDArray[Any]
    clock: Clock | None  # Of the stored times. None if each time has only one cell.
    given: Clock | None = None  # New times do not get the slack of the stored ones.

    @property
    def given_rough(self) -> Singles | None:
        return self.given.rough if self.given else None

    @classmethod
    def of(cls, spec: _native.ArraySpec, attrs: Mapping[str, Any], given: xr.Variable) -> "Matcher":
        """`attrs` are the array's, with any that it inherits."""
        dtype = np.dtype(spec.dtype)
        rough = roughness(given) if Clock.of(attrs, dtype) else None
        if not (clock := noted_clock(spec, attrs, rough or ())):
            return cls(np.empty(0), None)
        may_differ = dtype.kind == "f" or clock.rough is not None or rough is not None
        return cls(markers(attrs, dtype), clock if may_differ else None, as_given(clock, given))

    def note_roughness(self, draft: Draft, info: _native.ArrayInfo) -> None:
        """Notes the floats that the new times were, for a label that is no dimension's own."""
        old = _attributes.note(info.spec.attributes, ROUGH_NOTE)
        if self.clock and (new := self.clock.roughened(self.given_rough).noted(old).note) != old:
            set_note(draft.edits, info, ROUGH_NOTE, new)

    def _ticks(self, stored: NDArray[Any], given: NDArray[Any]) -> list[Ticks]:
        """Those of both, or nothing."""
        if self.clock and self.given:
            both = (self.clock, stored), (self.given, given)
            with contextlib.suppress(ValueError):  # So distant a float cannot tell seconds apart.
                return [c.ticks(own, np.isin(own, self.missing), c.tick_ns) for c, own in both]
        return []

    def same(self, spec: _native.ArraySpec, stored: NDArray[Any], given: Any) -> NDArray[np.bool_]:
        """Which of the stored cells stand for the given ones in their places."""
        same = stand_for(spec, stored, given)
        if not same.all() and (ticks := self._ticks(stored, np.asarray(given))):
            same = same | (ticks[0] == ticks[1])
        return same

    def as_stored(self, labels: Array, info: _native.ArrayInfo, given: Any) -> Any:
        """The `given` cells of a coordinate, with the stored cell for each time that it has."""
        if labels.ndim != 1 or not self.clock:
            return given
        given, stored = np.array(given), stored_times(labels._native, info)
        if ticks := self._ticks(stored, given):
            tick_ns = self.clock.tick_ns
            ours, floats = ticks[0], ~self.clock.are_exact(stored)
            ours[floats] = _settle_ties(ours[floats], ticks[1], tick_ns, self.clock.rough or ())
            theirs = _settle_ties(ticks[1], ours, tick_ns, self.given_rough or ())
            found = np.isin(theirs, ours) & (theirs != NOT_A_TIME) & ~np.isin(given, stored)
            order = np.argsort(ours, kind="stable")
            given[found] = stored[order[np.searchsorted(ours, theirs[found], sorter=order)]]
        return given
