"""Says what cells stand for: which are missing, and which number or time each of the others is."""

import functools
from collections.abc import Mapping
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell._cells import ranges
from upwell._files import times
from upwell._files.packing import FACTORS, LIMITS, SCALING, Mask, unpacked
from upwell._fills import BOUNDS_KEYS, MARKER_KEYS, NOT_A_TIME, counts_time, has_time_units, markers

CODING_KEYS = (*FACTORS, *MARKER_KEYS, "_Unsigned", "_Encoding", "units", "calendar", "dtype")
_USUAL_FACTORS = {float, np.float32, np.float64, type(None)}

_unpacked_types: dict[object, np.dtype[Any]] = {}  # There are few.


@dataclass(frozen=True, eq=False)
class Coding:
    """A type, and the attributes that CF gives a meaning to. Without any, cells are values."""

    dtype: np.dtype[Any]
    attrs: Mapping[str, Any]
    default_fill: Any = None  # What netCDF masks, though no attribute says so.

    @classmethod
    def of_variable(cls, variable: Any) -> "Coding":
        """That which the limits of xarray's variable speak of: the one that it was decoded from."""
        said = {key: own for key, own in variable.encoding.items() if key in CODING_KEYS}
        dtype = np.dtype(said.pop("dtype", None) or object)
        if dtype.kind not in "iuf" or variable.attrs.keys() & FACTORS:
            dtype = variable.dtype if isinstance(variable.dtype, np.dtype) else np.dtype(object)
        own = cls(dtype, said | variable.attrs)
        return own.with_limits({}) if variable.dtype.kind in "Mm" and not own.is_timelike else own

    @property
    def factors(self) -> tuple[float, float]:
        scale, offset = self.attrs.get("scale_factor", 1), self.attrs.get("add_offset", 0)
        return float(np.ravel(scale)[0]), float(np.ravel(offset)[0])

    @property
    def is_packed(self) -> bool:
        return bool(self.attrs.keys() & FACTORS)

    @property
    def is_timelike(self) -> bool:
        return has_time_units(self.attrs) or bool(times.duration_units(self.attrs))

    @property
    def limits(self) -> dict[str, Any]:
        return {key: self.attrs[key] for key in LIMITS if key in self.attrs}

    def with_limits(self, limits: Mapping[str, Any]) -> "Coding":
        """In place of its own."""
        kept = {k: v for k, v in self.attrs.items() if k not in LIMITS or k in limits}
        return replace(self, attrs=kept | dict(limits))

    @property
    def masking_limits(self) -> dict[str, Any]:
        return {key: self.attrs[key] for key in ranges.masking(self.attrs, self.dtype)}

    def as_read(self, *, is_label: bool) -> "Coding":
        """Without the limits, if they do not apply to such a variable."""
        return self.with_limits({}) if ranges.spares(self.attrs, is_label=is_label) else self

    @functools.cached_property
    def markers(self) -> NDArray[Any]:
        return markers(self.attrs, self.dtype)

    @functools.cached_property
    def mask(self) -> Mask:
        with np.errstate(all="ignore"):
            return Mask.of(self.attrs, self.default_fill, self.dtype)

    def has_same_range(self, other: "Coding") -> bool:
        return (self.mask.low, self.mask.high) == (other.mask.low, other.mask.high)

    @property
    def marker(self) -> Any:
        """The cell for a missing value, or None if there is none."""
        if self.markers.size and "_Unsigned" in self.attrs and self.dtype.kind in "iu":
            # xarray gives a `_FillValue` the other sign, but compares a `missing_value` as it is.
            counts = unpacked({"_Unsigned": self.attrs["_Unsigned"]}, self.markers)
            is_known = np.isin(counts, self.attrs.get("missing_value", []))
            return next(iter(self.markers[is_known | ("_FillValue" in self.attrs)]), None)
        if self.markers.size:
            return self.markers[0]
        blank = {"f": np.nan, "c": np.nan, "M": "NaT", "m": "NaT", "S": b"", "U": ""}
        if self.dtype.kind in blank:
            return np.array(blank[self.dtype.kind], self.dtype)[()]
        return NOT_A_TIME if self.dtype == np.int64 and counts_time(self.attrs) else None

    def marked(self, cells: NDArray[Any]) -> NDArray[np.bool_]:
        """The cells that xarray takes for missing."""
        if cells.dtype == object:
            import pandas as pd  # It is slow to load.

            marked = np.asarray(pd.isnull(cells))
        else:
            marked = np.asarray(cells != cells)
        for marker in self.markers[self.markers == self.markers]:
            marked |= cells == marker
        if cells.dtype.kind == "i" and cells.itemsize == 8 and self.is_timelike:
            marked |= cells == NOT_A_TIME  # xarray uses it without declaring it.
        return marked

    def missing(self, cells: NDArray[Any]) -> NDArray[np.bool_]:
        """Those, and the cells that only netCDF4 masks, such as those outside the valid range."""
        missing = self.marked(cells)
        if self.default_fill is not None or self.limits:
            missing |= self.mask.apply(cells.astype(self.dtype, copy=False))
        return missing

    def outside(self, cells: NDArray[Any]) -> NDArray[np.bool_]:
        """The cells that only the limits mask."""
        return self.missing(cells) & ~self.with_limits({}).missing(cells)

    def numbers(self, cells: NDArray[Any]) -> NDArray[Any]:
        """Physical values, in the type that xarray gives them, except that integers which are not
        packed stay whole. Those of missing cells mean nothing."""
        if cells.dtype.kind not in "iufc":
            return cells
        keys = (*SCALING, *MARKER_KEYS) if self.is_packed else SCALING
        packing = {key: self.attrs[key] for key in keys if key in self.attrs}
        kinds = tuple(type(packing.get(key)) for key in SCALING)
        is_short = cells.dtype.kind in "iu" and cells.itemsize <= 2
        with np.errstate(all="ignore"):
            if not (is_short and self.is_packed and {*kinds} <= _USUAL_FACTORS):
                return unpacked(packing, cells)
            # xarray's own steps. Asking it takes longer than reading a small piece.
            if (family := (cells.dtype, *kinds, *packing)) not in _unpacked_types:
                _unpacked_types[family] = unpacked(packing, np.empty(0, cells.dtype)).dtype
            values = np.array(cells, _unpacked_types[family])
            if "scale_factor" in packing:
                values *= packing["scale_factor"]
            if "add_offset" in packing:
                values += packing["add_offset"]
            return values


def bounds_attrs(bounds: Mapping[str, Any], label: Mapping[str, Any]) -> dict[str, Any]:
    """The attributes of bounds, with what they take from the dates or durations that they bound.
    Bounds in plain "days", as FMS writes them, count from the date of their time."""
    if not (has_time_units(label) or times.duration_units(label)):
        return dict(bounds)
    attrs = {key: label[key] for key in ("units", "calendar") if key in label} | dict(bounds)
    if has_time_units(label) and (unit := times.duration_units(bounds)):
        own, _, origin = str(label["units"]).partition(" since ")
        is_same = times.duration_units({"units": own}) == unit
        attrs["units"] = label["units"] if is_same else f"{unit} since {origin}"
        attrs.pop("dtype", None)
    return attrs


def with_bounds(attrs: Mapping[str, Mapping[str, Any]]) -> dict[str, dict[str, Any]]:
    """Attributes by variable, where bounds have their `bounds_attrs`."""
    result = {name: dict(own) for name, own in attrs.items()}
    for name, own in attrs.items():
        for bounds in attrs.keys() & {str(own.get(key)) for key in BOUNDS_KEYS} - {name}:
            result[bounds] = bounds_attrs(attrs[bounds], own)
    return result
