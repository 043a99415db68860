"""Turns values into stored cells by the CF conventions, and refuses any that would change.

A *coding* is the attributes that say how cells stand for values: packing, markers of missing cells,
and units of time. Values in memory and in dask take the same path.
"""

import warnings
from collections.abc import Callable, Mapping
from functools import lru_cache, partial
from typing import Any

import cftime
import dask.array as da
import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import NDArray
from xarray import conventions

from upwell._casting import cast_exactly
from upwell._files.packing import PACKING, SCALING, unpacked
from upwell._fills import MARKER_KEYS, NOT_A_TIME, counts_time, markers

SCALE_KEYS = ("scale_factor", "add_offset")
CODING_KEYS = (*SCALE_KEYS, *MARKER_KEYS, "_Unsigned", "_Encoding", "units", "calendar", "dtype")
# Times that came from floats were never exact.
FLOAT_TIME_ERROR = np.timedelta64(10, "us")
# Cells are encoded in runs, so that the copies on the way stay small.
RUN_CELLS = 1 << 18
MAX_REMEMBERED_AXES = 32
MAX_REMEMBERED_AXIS_BYTES = 64 << 10
# Calendars with years of one length have them. xarray reads them, but cannot write them.
_LONG_UNITS = ("month", "common_year")


def is_time(values: Any) -> bool:
    """Whether prepared values are dates or spans. Of Python objects, only dates stay objects."""
    return bool(values.dtype.kind in "MmO")


def _unfit(label: str, dtype: np.dtype[Any], coding: Mapping[str, Any], value: Any) -> ValueError:
    return ValueError(
        f"{label!r} is stored as {dtype} with {dict(coding)}, which cannot keep its value "
        f"{value!r}; a new dataset can be given another `encoding`, or none with drop_encoding()"
    )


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


def _same_times(back: NDArray[Any], values: NDArray[Any], exact: bool) -> Any:
    error = FLOAT_TIME_ERROR * (not exact)
    if values.dtype == object:
        return abs(back - values) <= error.item()
    # NumPy's times wrap around when they are compared in finer units. Floats do not.
    return (abs(back - values) <= error) & (abs(_seconds(back) - _seconds(values)) <= 1)


def _counted(
    values: NDArray[Any], dtype: np.dtype[Any], coding: Mapping[str, Any], exact: bool
) -> tuple[NDArray[Any], NDArray[np.bool_]]:
    """Values as packed numbers or counts of time, and which of those read back as the value."""
    keys = (*SCALE_KEYS, "units", "calendar") if is_time(values) else SCALE_KEYS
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
    if is_time(values):
        return counts, _same_times(back, values, exact)
    share = max(1e-6, np.finfo(dtype).eps if dtype.kind in "fc" else 0)
    step = 0 if exact else np.abs(coding.get("scale_factor", 1))
    kept = np.isclose(back, values, share, step + share * np.abs(coding.get("add_offset", 0)), True)
    if given.dtype.kind in "iu":
        kept &= np.rint(back).astype(given.dtype) == given
    return counts, kept


@lru_cache(MAX_REMEMBERED_AXES)
def _counted_axis(
    times: bytes, like: np.dtype[Any], dtype: np.dtype[Any], exact: bool, **coding: str
) -> tuple[NDArray[Any], NDArray[np.bool_]]:
    return _counted(np.frombuffer(times, like), dtype, coding, exact)


def _counted_once(
    values: NDArray[Any], dtype: np.dtype[Any], coding: Mapping[str, Any], exact: bool
) -> tuple[NDArray[Any], NDArray[np.bool_]]:
    """xarray takes milliseconds for the shortest axis. It is counted to choose its units, then to
    store it, and again for each group of a tree."""
    is_axis = values.dtype.kind in "Mm" and values.nbytes <= MAX_REMEMBERED_AXIS_BYTES
    if not is_axis or coding.keys() & SCALE_KEYS:
        return _counted(values, dtype, coding, exact)
    units = {key: coding[key] for key in ("units", "calendar") if key in coding}
    counts, kept = _counted_axis(values.tobytes(), values.dtype, dtype, exact, **units)
    return counts.copy(), kept.copy()


def _marker(dtype: np.dtype[Any], coding: Mapping[str, Any], values: NDArray[Any]) -> Any:
    """The cell for a missing value, or None if there is none."""
    if (declared := markers(coding, dtype)).size:
        return declared[0]
    if dtype.kind in "fc":
        return np.nan
    if dtype.kind in "SUMm":
        return "" if dtype.kind in "SU" else "NaT"
    return NOT_A_TIME if dtype == np.int64 and is_time(values) else None


def _encode_run(
    values: NDArray[Any], label: str, dtype: np.dtype[Any], coding: Mapping[str, Any], exact: bool
) -> NDArray[Any]:
    missing, marker = pd.isnull(values), _marker(dtype, coding, values)
    if has_missing := missing.any():
        if marker is None:
            raise _unfit(label, dtype, coding, values[missing][0])
        if missing.all():
            return np.full(values.shape, marker, dtype)
        if is_time(values) or dtype.kind not in "fc":
            values = np.where(missing, values[[missing.argmin()]], values)
    sign = {"true": "u", "false": "i"}.get(str(coding.get("_Unsigned")))
    counting = np.dtype(f"{sign}{dtype.itemsize}") if sign and dtype.kind in "iu" else dtype
    if is_time(values) or coding.keys() & SCALE_KEYS:
        try:
            with warnings.catch_warnings(action="ignore"):  # Of changes, which are refused below.
                counts, kept = _counted_once(values, counting, coding, exact)
        except (TypeError, ValueError, OverflowError) as error:  # As for dates of two calendars.
            raise _unfit(label, dtype, coding, values[0]) from error
    else:
        plain = cast_exactly(values, bool, label) if coding.get("dtype") == "bool" else values
        counts, kept = cast_exactly(plain, counting, label), np.ones(values.shape, bool)
        if counting.kind in "iu" and counting.itemsize == 8 and markers(coding, dtype).size:
            with np.errstate(invalid="ignore"):  # xarray makes floats of integers that it masks.
                kept = counts.astype(np.float64).astype(counting) == counts
    cells = counts.view(dtype)
    for taken in markers(coding, dtype):
        kept &= cells != taken
    if not kept.all():
        raise _unfit(label, dtype, coding, values[~kept][0])
    return np.where(missing, np.array(marker, dtype), cells) if has_missing else cells


def _around_mask(
    block: Any,
    label: str,
    dtype: np.dtype[Any],
    coding: Mapping[str, Any],
    convert: Callable[[NDArray[Any]], NDArray[Any]],
) -> NDArray[Any]:
    """Dask's blocks may be masked arrays, whose masked cells xarray takes for missing values."""
    if not np.ma.is_masked(block):
        return convert(np.asarray(block))
    known = np.ma.compressed(block)
    if (marker := _marker(dtype, coding, known)) is None:
        raise _unfit(label, dtype, coding, np.ma.masked)
    cells = np.full(block.shape, marker, dtype)
    cells[~np.ma.getmaskarray(block)] = convert(known)
    return cells


def _encode_block(
    block: Any, label: str, stored: np.dtype[Any], coding: Mapping[str, Any], exact: bool
) -> NDArray[Any]:
    convert = partial(_encode_cells, label=label, stored=stored, coding=coding, exact=exact)
    return _around_mask(block, label, stored, coding, convert)


def _encode_cells(
    values: NDArray[Any], label: str, stored: np.dtype[Any], coding: Mapping[str, Any], exact: bool
) -> NDArray[Any]:
    if stored.kind == "S" and values.dtype.kind == "U":
        values = np.char.encode(values, coding.get("_Encoding", "utf-8"))
    if stored.kind in "SUMm":
        return cast_exactly(values, stored, label)
    flat = np.ravel(values)
    cells = np.empty(flat.size, stored)
    for start in range(0, flat.size, RUN_CELLS):
        run = slice(start, start + RUN_CELLS)
        cells[run] = _encode_run(flat[run], label, stored, coding, exact)
    return cells.reshape(np.shape(values))


def as_announced(name: str, variable: xr.Variable, attrs: Mapping[str, Any]) -> Any:
    """Its cells. Dask's blocks need not have the type that it announced, and must not be cut."""
    data, dtype = variable.data, variable.dtype
    meta = np.empty((0,) * variable.ndim, dtype)
    if variable.chunks is None:
        return data
    coding = {key: attrs[key] for key in MARKER_KEYS if key in attrs}
    return data.map_blocks(_cast, label=name, stored=dtype, coding=coding, meta=meta)


def _cast(block: Any, label: str, stored: np.dtype[Any], coding: Mapping[str, Any]) -> NDArray[Any]:
    convert = partial(cast_exactly, dtype=stored, name=label)
    return _around_mask(block, label, stored, coding, convert)


def _is_exact(variable: xr.Variable, coding: Mapping[str, Any]) -> bool:
    """Only floats and times that came from them may round, unless they were packed otherwise."""
    own = variable.encoding
    if is_time(variable):
        return not np.issubdtype(own.get("dtype", int), np.floating)
    return variable.dtype.kind in "biu" or any(
        key in own and not np.array_equal(own[key], coding.get(key, 0)) for key in SCALE_KEYS
    )


def encode(name: str, variable: xr.Variable, dtype: np.dtype[Any], attrs: Mapping[str, Any]) -> Any:
    """The cells of that type and those attributes that read back as the prepared `variable`.

    Floats round to the type or the packing, and nothing else changes. If a value would, this raises
    ValueError; for a dask array, computing the result does.
    """
    coding = {key: attrs[key] for key in CODING_KEYS if key in attrs}
    if "dtype" in coding:
        coding["dtype"] = str(coding["dtype"])
    declared = markers(coding, dtype)
    is_coded = coding.keys() & {*SCALE_KEYS, "_Unsigned", "dtype"} or (declared == declared).any()
    if variable.dtype == dtype and not is_coded:
        return as_announced(name, variable, variable.attrs)
    exact = _is_exact(variable, coding)
    settings = {"label": name, "stored": dtype, "coding": coding, "exact": exact}
    if variable.chunks is None:
        return _encode_block(variable.values, name, dtype, coding, exact)
    meta = np.empty((0,) * variable.ndim, dtype)
    return da.map_blocks(_encode_block, variable.data, **settings, dtype=dtype, meta=meta)


def values_of(cells: NDArray[Any], attrs: Mapping[str, Any]) -> xr.Variable:
    """What a row of cells with those attributes stands for, if none of them is missing."""
    if cells.dtype.kind in "SU":
        return xr.Variable("cell", cells)
    scaling = {key: attrs[key] for key in SCALING if key in attrs}
    rest = {key: value for key, value in attrs.items() if key not in PACKING}
    counts = xr.Variable("cell", unpacked(scaling, cells), rest)
    values = conventions.decode_cf_variable("", counts, decode_timedelta=False)
    return xr.Variable("cell", values.values, values.attrs, scaling | {"dtype": cells.dtype})


def _recode_block(
    block: Any,
    label: str,
    theirs: Mapping[str, Any],
    stored: np.dtype[Any],
    ours: Mapping[str, Any],
) -> NDArray[Any]:
    def convert(known: NDArray[Any]) -> NDArray[Any]:
        if not known.size:
            return np.empty(known.shape, stored)
        cells: NDArray[Any] = encode(label, values_of(known.ravel(), theirs), stored, ours)
        if stored.kind in "SU" and (taken := np.isin(cells, markers(ours, stored))).any():
            raise _unfit(label, stored, ours, cells[taken][0])
        return cells.reshape(known.shape)

    given = np.asarray(block)
    missing = (given != given) | np.isin(given, markers(theirs, given.dtype))
    if given.dtype == np.int64 and counts_time(theirs):
        missing |= given == NOT_A_TIME
    coding = dict(ours)
    if stored == np.int64 and counts_time(ours) and not markers(ours, stored).size:
        coding["_FillValue"] = NOT_A_TIME
    return _around_mask(np.ma.masked_array(given, missing), label, stored, coding, convert)


def recode(
    name: str,
    variable: xr.Variable,
    theirs: Mapping[str, Any],
    dtype: np.dtype[Any],
    ours: Mapping[str, Any],
) -> Any:
    """As `encode`, for cells that are still in the coding `theirs`. Missing cells are set aside,
    since xarray would make floats of the integers beside them, and dates of missing times."""
    theirs, ours = ({k: attrs[k] for k in CODING_KEYS if k in attrs} for attrs in (theirs, ours))
    convert = partial(_recode_block, label=name, theirs=theirs, stored=dtype, ours=ours)
    if variable.chunks is None:
        return convert(variable.values)
    meta = np.empty((0,) * variable.ndim, dtype)
    return da.map_blocks(convert, as_announced(name, variable, theirs), dtype=dtype, meta=meta)
