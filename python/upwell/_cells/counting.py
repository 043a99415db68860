"""Packs numbers and counts times as xarray does, and reads them back to see what has changed."""

import warnings
from collections.abc import Mapping
from functools import lru_cache
from typing import Any

import cftime
import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray import conventions

from upwell._files.packing import FACTORS

Counted = tuple[NDArray[Any], NDArray[Any], NDArray[np.bool_]]

# Times that came from floats were never exact.
FLOAT_TIME_ERROR = np.timedelta64(10, "us")
MAX_REMEMBERED_AXES = 32
MAX_REMEMBERED_AXIS_BYTES = 64 << 10
# Calendars with years of one length have them. xarray reads them, but cannot write them.
_LONG_UNITS = ("month", "common_year")


def _decoded(counts: NDArray[Any], coding: Mapping[str, Any], like: np.dtype[Any]) -> NDArray[Any]:
    options: dict[str, Any] = {
        "decode_times": like.kind in "MO",
        "decode_timedelta": like.kind == "m",
    }
    unit: Any = np.datetime_data(like)[0] if like.kind in "Mm" else "ns"
    if not hasattr(xr, "coders") or not hasattr(xr.coders, "CFTimedeltaCoder"):
        options["use_cftime"] = like.kind == "O" or None  # Before 2025.1.2, all is in nanoseconds.
    elif like.kind in "MO":
        options["decode_times"] = xr.coders.CFDatetimeCoder(like.kind == "O" or None, unit)
    elif like.kind == "m":
        options["decode_timedelta"] = xr.coders.CFTimedeltaCoder(unit)
        options["decode_timedelta"].decode_via_units = True
    variable = xr.Variable("cell", counts.copy(), coding)  # xarray may scale it in place.
    return conventions.decode_cf_variable("", variable, **options).values


def _seconds(times: NDArray[Any]) -> NDArray[np.float64]:
    unit, count = np.datetime_data(times.dtype)
    seconds: float = np.array(count, f"m8[{unit}]") / np.timedelta64(1, "s")
    return times.astype(np.int64) * np.float64(seconds)


def same_times(back: NDArray[Any], values: NDArray[Any], exact: bool) -> Any:
    error = FLOAT_TIME_ERROR * (not exact)
    if values.dtype == object:
        return abs(back - values) <= error.item()
    # NumPy's times wrap around when they are compared in finer units. Floats do not.
    return (abs(back - values) <= error) & (abs(_seconds(back) - _seconds(values)) <= 1)


def _counted(
    values: NDArray[Any], dtype: np.dtype[Any], coding: Mapping[str, Any], exact: bool
) -> Counted:
    is_time = values.dtype.kind in "MmO"
    keys = (*FACTORS, "units", "calendar") if is_time else FACTORS
    coding = {key: coding[key] for key in keys if key in coding}
    encoding = coding | {"dtype": dtype, "_FillValue": None}
    given = values
    if values.dtype.kind in "MO":
        encoding.setdefault("calendar", "standard")
    elif values.dtype.kind in "biu" or (values.dtype.kind == "f" and dtype.itemsize > 2):
        values = values.astype(np.float64)  # float32 would lose more than the packing does.
    if values.dtype == object and str(coding.get("units")).lower().lstrip().startswith(_LONG_UNITS):
        counts = np.asarray(cftime.date2num(values, coding["units"], str(encoding["calendar"])))
    else:
        counts = conventions.encode_cf_variable(xr.Variable("cell", values, {}, encoding)).values
    counts = counts.astype(dtype, copy=False)
    back = _decoded(counts, coding, values.dtype)
    if is_time:
        return counts, back, same_times(back, values, exact)
    # Unpacking rounds twice: as it scales, and as it adds the offset.
    kinds = [dtype, back.dtype, np.promote_types(given.dtype, "f4" if given.dtype == "f2" else "?")]
    share = max((np.finfo(kind).eps for kind in kinds if kind.kind in "fc"), default=0)
    scaled = np.nan_to_num(np.abs(values - np.float64(np.ravel(coding.get("add_offset", 0))[0])))
    step = 0 if exact else np.abs(coding.get("scale_factor", 1))
    kept = np.isclose(back, values, share, step + share * scaled, True)
    if given.dtype.kind in "iu":
        kept &= np.rint(back).astype(given.dtype) == given
    return counts, back, kept


@lru_cache(MAX_REMEMBERED_AXES)
def _counted_axis(
    times: bytes, like: np.dtype[Any], dtype: np.dtype[Any], exact: bool, **coding: str
) -> Counted:
    return _counted(np.frombuffer(times, like), dtype, coding, exact)


def counted(
    values: NDArray[Any], dtype: np.dtype[Any], coding: Mapping[str, Any], exact: bool
) -> Counted:
    """Their counts, what those read back as, and which of them do so closely enough."""
    is_axis = values.dtype.kind in "Mm" and values.nbytes <= MAX_REMEMBERED_AXIS_BYTES
    with warnings.catch_warnings(action="ignore"):  # Of changes, which the caller refuses.
        if not is_axis or coding.keys() & FACTORS:
            return _counted(values, dtype, coding, exact)
        # xarray takes milliseconds for the shortest axis. It is counted to choose its units, then
        # to store it, and again for each group of a tree.
        units = {key: coding[key] for key in ("units", "calendar") if key in coding}
        return _counted_axis(values.tobytes(), values.dtype, dtype, exact, **units)
