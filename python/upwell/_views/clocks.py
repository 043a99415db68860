"""Counts the dates and durations of all parts in one way, whatever units each has."""

import functools
import warnings
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from datetime import timedelta
from typing import Any

import cftime
import numpy as np
from numpy.typing import NDArray

from upwell import _native
from upwell._files import times
from upwell._fills import NOT_A_TIME, has_time_units

Ticks = NDArray[np.int64]
Singles = tuple[tuple[int, int], ...]  # Origins and units of float32 counts, in microseconds.

USUAL_CALENDAR = "proleptic_gregorian"
SECOND_NS = 10**9
MICROSECOND_NS = 1000
UNITS = {3600 * SECOND_NS: "hours", SECOND_NS: "seconds", 1000: "microseconds", 1: "nanoseconds"}
ROUGH_NOTE = "rough"
EXACT_NOTE = "exact"
ROUGH_ENCODING = "upwell_rough"  # Has `Clock.rough` in an opened variable.
EXACT_ENCODING = "upwell_exact"  # Has `Clock.exact` there, in seconds from 1970.
MAX_SINGLES = 128  # Beyond that, the earliest are forgotten.


def _nanoseconds(moment: Any) -> int:
    """Since 1970, or of a duration. Python's integers hold any of them."""
    if isinstance(moment, np.datetime64 | np.timedelta64):
        unit, count = np.datetime_data(moment.dtype)
        tick = np.array(count, f"m8[{unit}]").astype("m8[ns]")
        return int(moment.astype(np.int64)) * int(tick.astype(np.int64))
    since = cftime.date2num(moment, "microseconds since 1970-01-01", moment.calendar)
    return int(since) * MICROSECOND_NS


@dataclass(frozen=True)
class Clock:
    origin_ns: int
    unit_ns: int
    calendar: str | None  # None for durations.
    # None unless some of its times were once floats of days, hours or minutes.
    rough: Singles | None = None
    # Spans of times that never were, though they look so. In seconds from its origin.
    exact: tuple[tuple[float, float], ...] = ()

    @classmethod
    def of(cls, attrs: Mapping[str, Any], dtype: np.dtype[Any]) -> "Clock | None":
        """None unless the cells are dates or durations."""
        if dtype.kind in "Mm":
            unit_ns = _nanoseconds(dtype.type(1, _unit_of(dtype)))
            return cls(0, unit_ns, USUAL_CALENDAR if dtype.kind == "M" else None)
        if dtype.kind not in "iuf" or not (has_time_units(attrs) or times.duration_units(attrs)):
            return None
        return _counting(str(attrs["units"]), str(attrs.get("calendar", "standard")).lower())

    def as_source(self, dtype: np.dtype[Any]) -> Singles | None:
        """How rough its cells of that type are, once they are counted in another way."""
        if dtype.kind != "f" or self.unit_ns <= SECOND_NS:
            return self.rough
        own = self.origin_ns // MICROSECOND_NS, self.unit_ns // MICROSECOND_NS
        return self.roughened((own,) if dtype.itemsize == 4 else ()).rough

    def roughened(self, more: Singles | None) -> "Clock":
        """Origins that lie eighths of a unit apart give the same floats, so the outer two do."""
        if more is None:
            return self
        alike: dict[tuple[int, int], list[tuple[int, int]]] = {}
        for origin, unit in sorted([*(self.rough or ()), *map(tuple, more)]):
            alike.setdefault((origin % (unit // 8), unit), []).append((origin, unit))
        outer = sorted({own[end] for own in alike.values() for end in (0, -1)})
        return replace(self, rough=tuple(outer[-MAX_SINGLES:]))

    @property
    def note(self) -> list[list[float]] | None:
        """`rough` as an array keeps it: in seconds from its own origin, which may be changed."""
        own = self.origin_ns // MICROSECOND_NS
        pairs = [[(origin - own) / 1e6, unit / 1e6] for origin, unit in self.rough or ()]
        return None if self.rough is None else pairs

    def noted(self, note: Any, exact: Any = None) -> "Clock":
        clock = replace(self, exact=tuple(map(tuple, exact))) if exact else self
        if not isinstance(note, list):
            return clock
        own = self.origin_ns // MICROSECOND_NS
        return clock.roughened(tuple((own + round(s * 1e6), round(unit * 1e6)) for s, unit in note))

    def moved(self, spans: Any, sign: int) -> tuple[tuple[float, float], ...]:
        """Spans of seconds from its origin as from 1970, or with the `sign` -1 the other way."""
        origin_s = sign * self.origin_ns / SECOND_NS
        return tuple((start + origin_s, end + origin_s) for start, end in spans)

    def seconds(self, counts: NDArray[Any]) -> NDArray[np.float64]:
        return np.asarray(counts.astype(float) * (self.unit_ns / SECOND_NS))

    def are_exact(self, counts: NDArray[Any]) -> NDArray[np.bool_]:
        edges = np.ravel(self.exact)
        return np.asarray(np.searchsorted(edges, self.seconds(counts)) % 2 == 1)

    def were_singles(self, counts: NDArray[Any]) -> NDArray[np.bool_]:
        return ~self.are_exact(counts) & bool(self.rough)

    @property
    def tick_ns(self) -> int:
        """One that is fine enough for it. Nanoseconds reach only 292 years either way."""
        is_fine = self.origin_ns % MICROSECOND_NS or self.unit_ns % MICROSECOND_NS
        return 1 if is_fine else MICROSECOND_NS

    def ticks(self, counts: NDArray[Any], missing: Any, tick_ns: int) -> Ticks:
        """A float stands for the roundest time that it may have missed. Or one time would be two,
        once two cycles had counted it from their own days."""
        counts = _regular(counts).view(np.int64) if counts.dtype.kind in "Mm" else counts
        missing = missing | ~np.isfinite(counts) | (counts == NOT_A_TIME)
        counts, unit = np.where(missing, 0, counts), self.unit_ns // tick_ns
        ends = [self.origin_ns // tick_ns + int(n) * unit for n in _ends(counts[~missing])]
        if not all(abs(end) < 2**63 - unit for end in ends):
            raise ValueError("some times lie too far from 1970 to be counted with the others")
        ticks = counts.astype(np.int64) * unit + self.origin_ns // tick_ns
        spacing_ns = np.zeros(counts.size)
        if counts.dtype.kind == "f":
            ticks += np.rint(np.modf(counts.astype(float))[0] * unit).astype(np.int64)
            spacing_ns = np.spacing(np.abs(counts.ravel())).astype(float) * self.unit_ns
        meant = ticks.flatten()
        if self.as_source(counts.dtype) is not None:
            _native.round_times(meant, tick_ns, spacing_ns, self.rough or ())
        if self.exact:
            plain = replace(self, rough=None, exact=()).ticks(counts, missing, tick_ns)
            meant = np.where(self.are_exact(counts), plain, meant.reshape(counts.shape))
        return np.where(missing, NOT_A_TIME, meant.reshape(counts.shape))


def _ends(counts: NDArray[Any]) -> tuple[Any, ...]:
    return (counts.min(), counts.max()) if counts.size else ()


def _unit_of(dtype: np.dtype[Any]) -> str:
    """Years and months differ in length."""
    unit = np.datetime_data(dtype)[0]
    return "D" if unit in ("Y", "M") else unit


def _regular(cells: NDArray[Any]) -> NDArray[Any]:
    return cells.astype(f"{cells.dtype.kind}8[{_unit_of(cells.dtype)}]", copy=False)


@functools.lru_cache(4096)
def _counting(units: str, calendar: str) -> Clock | None:
    attrs = {"units": units, "calendar": calendar}
    try:
        zero, one = map(_nanoseconds, times.decode(attrs, np.arange(2), use_cftime=False))
    except (ValueError, OverflowError):  # Such as months, in most calendars.
        return None
    if not has_time_units(attrs):
        return Clock(0, one, None)
    return Clock(zero, one - zero, cftime.datetime(1970, 1, 1, calendar=calendar).calendar)


def date_of_cycle(order: Sequence[int], calendar: str, tick_ns: int) -> int:
    """`order` is as in `CycleInfo`. Raises ValueError if the calendar has no such date."""
    year, month, day, day_of_year, hours, minutes, seconds, _ = order
    with warnings.catch_warnings(action="ignore"):
        date = cftime.datetime(year, month or 1, day or 1, calendar=calendar)
        date += timedelta(max(day_of_year - 1, 0), hours=hours, minutes=minutes, seconds=seconds)
        return _nanoseconds(date) // tick_ns


def longest_unit_ns(ticks: Ticks, tick_ns: int) -> int:
    known = ticks[ticks != NOT_A_TIME]
    return next(unit for unit in UNITS if not (known % (unit // tick_ns)).any())


def in_unit(ticks: Ticks, tick_ns: int, unit_ns: int) -> Ticks:
    counts, rest = np.divmod(ticks, unit_ns // tick_ns)
    if (rest.astype(bool) & (known := ticks != NOT_A_TIME)).any():
        raise ValueError(f"some times are no whole {UNITS[unit_ns]}, though those of the steps are")
    return np.where(known, counts, NOT_A_TIME)


def attrs_for(unit_ns: int, calendar: str | None) -> dict[str, Any]:
    if calendar is None:
        return {"units": UNITS[unit_ns], "dtype": "timedelta64[ns]"}
    return {"units": f"{UNITS[unit_ns]} since 1970-01-01", "calendar": calendar}
