"""Finds the stored times that given ones stand for, since floats count one time in many ways."""

import contextlib
from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import xarray as xr
from numpy.typing import NDArray

from upwell import _attributes, _native
from upwell._array import Array
from upwell._commit import Draft
from upwell._exact_times import has_all_notes, note_rough, stored_times
from upwell._files.packing import FACTORS
from upwell._fills import NOT_A_TIME, is_hand_made, markers
from upwell._session import Session
from upwell._spec import stand_for
from upwell._views.clocks import (
    EXACT_NOTE,
    MICROSECOND_NS,
    ROUGH_NOTE,
    SECOND_NS,
    Clock,
    Singles,
    Ticks,
)
from upwell._xarray.times import roughness

ROUND_NS = 300 * SECOND_NS  # Finer round times never lie halfway between two floats.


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
    clock: Clock | None  # None if each time has only one cell.
    given_rough: Singles | None = None  # New times do not get the slack of the stored ones.

    @classmethod
    def of(cls, spec: _native.ArraySpec, attrs: Mapping[str, Any], given: xr.Variable) -> "Matcher":
        """`attrs` are the array's, with any that it inherits."""
        dtype, note = np.dtype(spec.dtype), _attributes.note(spec.attributes, ROUGH_NOTE)
        is_plain = dtype.kind in "iuf" and not attrs.keys() & FACTORS
        if not (is_plain and (clock := Clock.of(attrs, dtype))):
            return cls(np.empty(0), None)
        clock = clock.noted(note, _attributes.note(spec.attributes, EXACT_NOTE))
        rough = roughness(given)
        clock = clock.roughened(rough and () if has_all_notes(spec) else rough)
        if clock.rough and note is None and dtype.kind == "f" and not is_hand_made(spec):
            own = clock.origin_ns // MICROSECOND_NS  # 0.5.0 noted nothing of its first file.
            clock = clock.roughened(tuple((own, unit) for _, unit in clock.rough))
        may_differ = dtype.kind == "f" or clock.rough is not None
        return cls(markers(attrs, dtype), clock if may_differ else None, rough)

    def note_roughness(self, session: Session, draft: Draft, info: _native.ArrayInfo) -> bool:
        """Notes the floats that the array's new times were. Returns whether that is news."""
        if not self.clock:
            return False
        clock = self.clock.noted(_attributes.note(info.spec.attributes, ROUGH_NOTE))
        return note_rough(session, draft.edits, info, clock, self.given_rough)

    def _ticks(self, stored: NDArray[Any], given: NDArray[Any]) -> list[Ticks]:
        """Those of both, or nothing."""
        if self.clock:
            theirs = replace(self.clock, rough=self.given_rough, exact=())
            both = (self.clock, stored), (theirs, given)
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
