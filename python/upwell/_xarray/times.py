"""Chooses the units in which a new dataset counts time, so that later steps fit them too."""

import re
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any

import cftime
import numpy as np
import pandas as pd
import xarray as xr

from upwell._files.packing import FACTORS
from upwell._fills import MARKER_KEYS
from upwell._views.clocks import EXACT_ENCODING, ROUGH_ENCODING, Clock, Singles
from upwell._xarray.coding import encode
from upwell._xarray.values import MAX_LOADED_BYTES

_FINE_UNITS = {"s": "seconds", "ms": "milliseconds", "us": "microseconds", "ns": "nanoseconds"}
_COARSE_UNIT = re.compile(r"^\s*(day|hour|minute)s?\b", re.IGNORECASE)
_INT64, _FLOAT64 = np.dtype(np.int64), np.dtype(np.float64)


def roughness(time: xr.Variable) -> Singles | None:
    """As `Clock.rough`, by the file or the array that it came from."""
    coding = time.attrs | {"dtype": time.dtype} | time.encoding
    dtype, known = np.dtype(coding["dtype"]), coding.get(ROUGH_ENCODING)
    clock = Clock.of(coding, dtype) if dtype.kind == "f" else None
    return clock.roughened(known).as_source(dtype) if clock else known


def as_given(clock: Clock, time: xr.Variable) -> Clock:
    """For its times, once they are counted so. It has the notes of the array that held them."""
    exact = clock.moved(time.encoding.get(EXACT_ENCODING, ()), -1)
    return replace(clock, rough=roughness(time), exact=exact)


def _calendar(variable: xr.Variable, given: str | None, asked: bool) -> str:
    """The given one, unless the dates have been converted to another since they were read."""
    own = "proleptic_gregorian"
    if variable.dtype == object:
        cells = variable.values
        own = cells[~pd.isnull(cells)][0].calendar
    if given is None or asked or not variable.size:
        return given or own
    named = cftime.datetime(2000, 1, 1, calendar=given.lower()).calendar
    return given if named == own or (named == "standard" and variable.dtype != object) else own


def _fits(variables: Sequence[xr.Variable], encoding: Mapping[str, Any]) -> bool:
    coding = {key: value for key, value in encoding.items() if key != "dtype"}
    try:
        for variable in variables:
            encode("", variable, np.dtype(encoding["dtype"]), coding)
    except ValueError:
        return False
    return True


def _suits_only_these(variable: xr.Variable, encoding: Mapping[str, Any]) -> bool:
    """Left to itself, xarray counts from a file's first time, in the coarsest units that fit."""
    if not (coarse := _COARSE_UNIT.match(encoding["units"])) or encoding.keys() & FACTORS:
        return False
    whole: bool = np.dtype(encoding["dtype"]).kind != "f"
    if variable.dtype.kind == "m" or not variable.size or (whole and coarse[1].lower() == "day"):
        return whole
    first = variable[(slice(0, 1),) * variable.ndim].compute()
    return _fits([first], encoding) and not encode("", first, _FLOAT64, encoding).any()


def _candidates(
    variable: xr.Variable, given: dict[str, Any], asked: bool, seen: bool
) -> Iterator[dict[str, Any]]:
    """Encodings, the best first. Unless the values can be `seen`, the first is taken."""
    if "units" in given:
        coarse = _COARSE_UNIT.match(given["units"])
        wide = _FLOAT64 if coarse else _INT64
        own = {"dtype": wide} | given
        if not asked and seen and _suits_only_these(variable, own):
            is_float = np.dtype(own["dtype"]).kind == "f"
            units = _COARSE_UNIT.sub("seconds", given["units"])
            bare = {key: value for key, value in own.items() if key not in MARKER_KEYS}
            yield bare | {"units": units, "dtype": _FLOAT64 if is_float else _INT64}
        if (
            not asked and np.dtype(own["dtype"]) == np.float32
        ):  # It cannot tell seconds apart for long.
            yield own | {"dtype": _FLOAT64}
        yield own
        yield {"dtype": _INT64} | given
        if asked:
            return
    kept = {k: v for k, v in given.items() if asked or k == "calendar"}
    finest = "us" if variable.dtype == object else np.datetime_data(variable.dtype)[0]
    for unit in ("s", "ms", "us", finest) if seen else [finest]:
        epoch = "" if variable.dtype.kind == "m" else " since 1970-01-01"
        yield {"dtype": _INT64} | kept | {"units": _FINE_UNITS.get(unit, "seconds") + epoch}


def time_encoding(
    variables: Sequence[xr.Variable], given: Mapping[str, Any], *, asked: bool, compute: bool
) -> dict[str, Any]:
    """One encoding for a time and its bounds, with units and a type.

    What the caller `asked` for stays as it is. What was `given` by the values' file stays if it
    keeps them and leaves room. Dask arrays are looked at only if small and to be computed anyway.
    """
    time, start = variables[0], dict(given)
    if time.dtype.kind != "m":
        start["calendar"] = _calendar(time, start.get("calendar"), asked)
    seen = all(v.chunks is None or (compute and v.nbytes <= MAX_LOADED_BYTES) for v in variables)
    loaded = [variable.compute() for variable in variables] if seen else []
    candidates = list(_candidates(loaded[0] if seen else time, start, asked, seen))
    return next((one for one in candidates if _fits(loaded, one)), candidates[0])
