"""Gives one type and one meaning to the cells of a variable that each part stores its own way."""

import functools
import itertools
import json
import re
from collections.abc import Callable, Hashable, Iterable, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _attributes, _meanings, _native
from upwell._cells import coding as cells_coding
from upwell._cells import ranges
from upwell._cells.converting import common_text, convert
from upwell._cells.limits import widest
from upwell._files import packing
from upwell._fills import MARKER_KEYS, NOT_A_TIME, cf_attrs, counts_time
from upwell._views import clocks
from upwell._views.clocks import Clock
from upwell._views.parts import LEAVE_OUT, Field, Part
from upwell.errors import InvalidArgument

_MEANING = ("_FillValue", "missing_value", "_Unsigned", "units", "calendar", "dtype", "_Encoding")
_ROUGH = f"upwell:{clocks.ROUGH_NOTE}"
_EXACT = f"upwell:{clocks.EXACT_NOTE}"
_KEYS = (*packing.FACTORS, *_MEANING, _ROUGH, _EXACT)
_ALL_KEYS = (*_KEYS, *packing.LIMITS)
_NOTE = "upwell:attributes"  # Only a hand-made array lacks it.
_FLOAT = re.compile(r"-?\d+(\.\d+(e[-+]\d+)?|e[-+]\d+)")  # As JSON has it.


@dataclass(frozen=True)
class Coding:
    """All that tells what one array's cells mean."""

    dtype: str
    fill: bytes
    is_hand_made: bool
    texts: tuple[str | None, ...]  # The stored attributes of `_ALL_KEYS`.

    @classmethod
    def of(cls, field: Field) -> "Coding":
        known: Coding | None = field.coding
        if known is None:
            texts = tuple(map(field.attributes.get, _ALL_KEYS))
            is_hand_made = _NOTE not in field.attributes
            field.coding = known = _coding(field.dtype, field.fill, is_hand_made, texts)
        return known

    def __reduce__(self) -> tuple[Any, ...]:
        return _coding, (self.dtype, self.fill, self.is_hand_made, self.texts)

    @functools.cached_property
    def attrs(self) -> dict[str, Any]:
        spec = _native.ArraySpec()
        pairs = zip(_ALL_KEYS, self.texts, strict=True)
        stored = {key: text for key, text in pairs if text is not None}
        spec.dtype, spec.fill_value = self.dtype, self.fill
        spec.attributes = stored | ({} if self.is_hand_made else {_NOTE: "[]"})
        return cf_attrs(spec)

    @functools.cached_property
    def cell_bytes(self) -> int:
        return np.dtype(self.dtype).itemsize

    @property
    def family(self) -> Hashable:
        """Equal for those that differ only in the values of their factors."""
        scale, offset, *rest = self.texts
        kinds = _FLOAT.sub("float", f"{scale} {offset}")
        return self.dtype, self.fill, self.is_hand_made, kinds, *rest

    @functools.cached_property
    def clock(self) -> Clock | None:
        clock = Clock.of(self.attrs, np.dtype(self.dtype))
        notes = (json.loads(self.texts[_KEYS.index(key)] or "null") for key in (_ROUGH, _EXACT))
        return clock.noted(*notes) if clock else None

    @property
    def holds_times(self) -> bool:
        """Numbers whose units are seconds, as a wave's period has, stay numbers."""
        return (counts_time(self.attrs) or np.dtype(self.dtype).kind in "Mm") and bool(self.clock)

    @property
    def meaning(self) -> str:
        if self.holds_times and self.clock:
            # These two count the same days, though they name those before 1582 otherwise.
            calendar = (self.clock.calendar or "").replace(clocks.USUAL_CALENDAR, "standard")
            return f"dates of the calendar {calendar!r}" if calendar else "durations"
        if (kind := np.dtype(self.dtype).kind) in "SU":
            encoding = self.attrs.get("_Encoding")
            return "text" if kind == "U" else f"text in {encoding}" if encoding else "bytes"
        units = " ".join(str(self.attrs.get("units", "")).split())
        calendar = (
            f" of the calendar {self.attrs['calendar']!r}" if "calendar" in self.attrs else ""
        )
        return f"the units {units!r}{calendar}" if units else "no units"

    @functools.cached_property
    def cells(self) -> cells_coding.Coding:
        return cells_coding.Coding(np.dtype(self.dtype), self.attrs).as_read(is_label=False)

    def missing_cell(self) -> Any:
        """One that all readers take for "no value", or None."""
        is_declared = self.cells.dtype.kind not in "iu" or self.cells.markers.size
        return self.cells.marker if is_declared else None

    def ticks(self, cells: NDArray[Any], tick_ns: int) -> clocks.Ticks:
        assert self.clock
        return self.clock.ticks(self.cells.numbers(cells), self.cells.marked(cells), tick_ns)

    @property
    def limits(self) -> dict[str, Any]:
        return self.cells.masking_limits

    def masks_otherwise(self, cells: NDArray[Any], limits: Sequence[str | None]) -> bool:
        """Whether those stored attributes of `LIMITS` would change a value."""
        other = _coding(
            self.dtype, self.fill, self.is_hand_made, (*self.texts[: len(_KEYS)], *limits)
        )
        return bool((self.cells.missing(cells) != other.cells.missing(cells)).any())

    @functools.cached_property
    def plain(self) -> cells_coding.Coding:
        """That of its values, in the type that xarray gives them."""
        dtype = self.cells.dtype
        if dtype.kind not in "SU":
            dtype = packing.unpacked(self.attrs, np.empty(0, dtype)).dtype
            dtype = np.result_type(dtype, np.float32) if self.limits else dtype
        return cells_coding.Coding(dtype, {})

    def values(self, cells: NDArray[Any]) -> NDArray[Any]:
        return convert("a label", cells, self.cells.as_read(is_label=True), self.plain)


@functools.lru_cache(1024)
def _coding(*fields: Any) -> Coding:
    """Equal ones then share what they have worked out."""
    return Coding(*fields)


@dataclass(frozen=True)
class Form:
    """How a view holds a variable's cells."""

    name: str
    dtype: np.dtype[Any]
    attrs: dict[str, Any]
    missing: Any  # None if no cell can be.
    is_as_stored: bool = False
    unit_ns: int = 0  # Of times that are counted anew.

    def convert(self, coding: Coding, cells: NDArray[Any]) -> NDArray[Any]:
        if self.is_as_stored:
            return cells
        if self.unit_ns:
            tick_ns = min(self.unit_ns, clocks.MICROSECOND_NS)
            return clocks.in_unit(coding.ticks(cells, tick_ns), tick_ns, self.unit_ns)
        marks = {key: self.attrs[key] for key in MARKER_KEYS if key in self.attrs}
        return convert(self.name, cells, coding.cells, cells_coding.Coding(self.dtype, marks))


def check_same(fields: Iterable[Field], describe: Callable[[Field], str]) -> None:
    """Refuses fields that `describe` tells apart, and names two of them."""
    kinds = {describe(field): field for field in fields}
    if len(kinds) > 1:
        (one, first), (other, second), *_ = kinds.items()
        raise InvalidArgument(
            f"{first.name!r} has {one}, but {second.name!r} has {other}; {LEAVE_OUT}"
        )


def _check_meanings(fields: Sequence[Field], is_mapping: bool) -> None:
    def said(field: Field) -> tuple[tuple[str, str], ...]:
        keys = _meanings.compared(field.attributes, is_mapping=is_mapping)
        return tuple((key, field.attributes[key]) for key in sorted(keys))

    kinds = {said(field): field for field in fields}
    meanings = [(_attributes.decode(dict(texts)), field) for texts, field in kinds.items()]
    for (ours, one), (theirs, other) in itertools.permutations(meanings, 2):
        if key := _meanings.contradiction(ours, theirs, is_mapping=is_mapping):
            raise InvalidArgument(
                f"{one.name!r} has the {key} {one.text(key)}, but {other.name!r} has the {key} "
                f"{other.text(key)}; {LEAVE_OUT}"
            )


def share_mapping(parts: Sequence[Part | None], fields: Sequence[Field | None]) -> None:
    """Gives all the name of the last one's grid mapping, if theirs differ only in their names."""
    key = "grid_mapping"
    mapped = [(p, f) for p, f in zip(parts, fields, strict=True) if p and f and key in f.attributes]
    if len({field.attributes[key] for _, field in mapped}) > 1:
        found = [part.find(str(field.text(key))) for part, field in mapped]
        if all(found):
            _check_meanings([*filter(None, found)], is_mapping=True)
            for _, field in mapped:
                field.attributes = field.attributes | {key: mapped[-1][1].attributes[key]}


def _widest_limits(fields: Iterable[Field]) -> dict[str, Any]:
    """They mask no valid cell of any part. Those of packed parts have been applied."""
    codings = [Coding.of(field) for field in fields]
    if any(own.attrs.keys() & packing.SCALING or own.holds_times for own in codings):
        return {}
    return widest(own.cells for own in codings)


def _agreed_attrs(fields: Sequence[Field], is_mapping: bool) -> dict[str, Any]:
    """Those of the last, except for any that another contradicts."""
    last = fields[-1].attributes
    others = [field for field in fields if field.attributes != last]
    _check_meanings([*others, fields[-1]], is_mapping)
    attrs = cf_attrs(fields[-1].info.spec) | Coding.of(fields[-1]).attrs
    agreed = {"units", "coordinates", *_meanings.compared(last, is_mapping=is_mapping)}
    for key in last.keys() - agreed:
        if any(field.attributes.get(key, last[key]) != last[key] for field in others):
            attrs.pop(key, None)
    limited = {tuple(map(f.attributes.get, packing.LIMITS)): f for f in (*others, fields[-1])}
    if len(limited) > 1:
        attrs = {key: value for key, value in attrs.items() if key not in packing.LIMITS}
        attrs |= _widest_limits(limited.values())
    return attrs


def _without_packing(attrs: dict[str, Any], codings: Iterable[Coding]) -> dict[str, Any]:
    kept = {k: v for k, v in attrs.items() if k not in (*packing.PACKING, "dtype")}
    if not (recounted := [c for c in codings if c.attrs.keys() & packing.SCALING or c.holds_times]):
        return kept
    kept, own = {k: v for k, v in kept.items() if k not in packing.LIMITS}, recounted[-1].cells
    agreed = own.with_limits({key: attrs[key] for key in packing.LIMITS if key in attrs})
    return kept | ranges.carried(agreed.attrs, own.dtype, kept, np.dtype(float))


def _for_times(name: str, attrs: dict[str, Any], kinds: list[Coding], unit_ns: int) -> Form:
    found = [coding.clock for coding in kinds if coding.clock]
    finest = min(clock.tick_ns for clock in found)
    are_whole = all(
        np.dtype(coding.dtype).kind != "f" and not coding.attrs.keys() & packing.FACTORS
        for coding in kinds
    ) and not any(ns % clocks.SECOND_NS for c in found for ns in (c.origin_ns, c.unit_ns))
    if finest > 1:
        finest = unit_ns or (clocks.SECOND_NS if are_whole else finest)
    attrs |= clocks.attrs_for(finest, found[0].calendar) | {"_FillValue": NOT_A_TIME}
    return Form(name, np.dtype(np.int64), attrs, NOT_A_TIME, unit_ns=finest)


def common_form(
    name: str,
    fields: Sequence[Field],
    *,
    has_gaps: bool,
    unit_ns: int = 0,
    is_mapping: bool = False,
) -> Form:
    """As the cells are stored, if all are stored alike and can mark any gaps. `unit_ns` is the unit
    that times are to have."""
    distinct = {id(coding := Coding.of(field)): (coding, field) for field in fields}
    families = {coding.family: (coding, field) for coding, field in distinct.values()}
    check_same((field for _, field in families.values()), lambda field: Coding.of(field).meaning)
    attrs, last = _agreed_attrs(fields, is_mapping), Coding.of(fields[-1])
    kinds, missing = [coding for coding, _ in families.values()], last.missing_cell()
    are_alike = all(coding == last for coding, _ in distinct.values())
    if are_alike and not (has_gaps and missing is None) and not (unit_ns and last.holds_times):
        return Form(name, np.dtype(last.dtype), attrs, missing, is_as_stored=True)
    attrs = _without_packing(attrs, kinds)
    if last.holds_times:
        return _for_times(name, attrs, kinds, unit_ns)
    dtype = np.result_type(*{coding.plain.dtype for coding in kinds})
    if dtype.kind in "SU":
        text = common_text([coding.cells for coding in kinds])
        return Form(name, dtype, attrs | {**text.attrs}, text.marker)
    dtype = np.result_type(dtype, np.float32) if has_gaps else dtype
    return Form(name, dtype, attrs, dtype.type(np.nan) if dtype.kind in "fc" else None)
