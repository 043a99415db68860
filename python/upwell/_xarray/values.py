"""Brings a variable's values to a form that can be encoded: NumPy or dask, of a plain type."""

from collections.abc import Mapping
from typing import Any

import dask.array as da
import numpy as np
import pandas as pd
import xarray as xr
from numpy.typing import NDArray

from upwell._casting import cast_exactly
from upwell._fills import MARKER_KEYS, has_time_units

# A larger variable that is still in its file is read in blocks.
MAX_LOADED_BYTES = 64 << 20


def _plain(name: str, objects: NDArray[Any]) -> NDArray[Any]:
    """Python objects as text, numbers or times. cftime's dates stay, and missing text is empty."""
    missing = np.asarray(pd.isnull(objects))
    known = objects[~missing]
    kind = pd.api.types.infer_dtype(known) if known.size else "string"
    if not known.size and {*map(type, objects.flat)} == {float}:  # As xarray takes them.
        return objects.astype(float)
    if kind in ("string", "bytes"):
        texts = np.where(missing, "" if kind == "string" else b"", objects)
        return cast_exactly(texts, texts.astype("U" if kind == "string" else "S").dtype, name)
    if all(hasattr(cell, "calendar") for cell in known):
        return objects
    if kind in ("datetime", "datetime64", "date", "timedelta", "timedelta64"):
        times = pd.TimedeltaIndex(known) if "delta" in kind else pd.DatetimeIndex(known)
        if getattr(times, "tz", None):
            raise TypeError(f"{name!r} has a time zone, which CF has not; convert it to plain UTC")
        cells = np.full(objects.shape, "NaT", times.dtype)
        cells[~missing] = times.values
        return cells
    numbers = np.array(known.tolist()) if kind != "mixed" else known
    if numbers.dtype.kind not in "biufc" or numbers.shape != known.shape:
        kinds = sorted({type(cell).__name__ for cell in known})
        raise TypeError(f"{name!r} holds {kinds}; give it only text, only numbers or only times")
    cells = np.zeros(objects.shape, np.result_type(numbers, float if missing.any() else bool))
    cells[~missing] = cast_exactly(known, cells.dtype, name)
    return np.where(missing, np.nan, cells) if missing.any() else cells


def _marked(name: str, variable: xr.Variable, marker: str | bytes) -> xr.Variable:
    cells = np.asarray(variable.compute().values, object)
    missing = np.asarray(pd.isnull(cells))
    if marker in cells[~missing].tolist():
        raise ValueError(f"{name!r} holds {marker!r}, which it also uses for missing text")
    return variable.copy(data=np.where(missing, marker, cells)) if missing.any() else variable


def prepared(name: str, variable: xr.Variable, coding: Mapping[str, Any]) -> xr.Variable:
    """A copy that is a dask array if the variable was one, or is large and still in its file.
    Missing text becomes the marker that `coding` has for it."""
    variable = variable.to_base_variable()
    marker = coding.get("_FillValue", coding.get("missing_value"))
    is_raw = variable.attrs.keys() & MARKER_KEYS
    if isinstance(marker, str | bytes) and marker and not is_raw:
        variable = _marked(name, variable, marker)
    if not isinstance(variable.dtype, np.dtype) or variable.dtype.kind in "OT":
        # Only the objects themselves tell their type and width.
        data = variable.data if variable.chunks is None else variable.compute().values
        objects = np.asarray(data.astype(object), object)
        if has_time_units(variable.encoding) and pd.isnull(objects).all():
            cells = np.full(variable.shape, "NaT", "M8[ns]")
        else:
            cells = _plain(name, objects)
        lazy = cells if variable.chunks is None else da.from_array(cells, variable.chunks)
        return xr.Variable(variable.dims, lazy, variable.attrs, variable.encoding)
    is_loaded = getattr(variable, "_in_memory", False)  # Without it, this only takes longer.
    if not is_loaded and variable.chunks is None and variable.nbytes > MAX_LOADED_BYTES:
        return variable.chunk("auto")
    return variable.copy(deep=False)
