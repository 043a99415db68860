"""Reads counts of time as dates, with the missing ones missing in every calendar.

xarray alone turns a missing date of cftime's into the reference date, or fails to open the dataset.
So it is given only the cells that hold dates.
"""

import contextlib
from collections.abc import Mapping
from typing import Any

import cftime
import numpy as np
import xarray as xr
from numpy.typing import NDArray
from xarray.backends import BackendArray
from xarray.core import indexing

from upwell._casting import cast_exactly
from upwell._fills import NOT_A_TIME
from upwell._xarray.cells import KeptLabels, LazyCells, is_probe
from upwell.errors import Dropped

# The opening looks at all dates of a variable this small, and otherwise at its first and last.
MAX_SAMPLED_DATES = 1024
_EXACT_IN_FLOATS = 2**53
_PACKING = {"scale_factor", "add_offset", "_Unsigned"}


def _known(plain: xr.Variable) -> NDArray[np.bool_]:
    counts = plain.values
    return np.asarray(~np.isnan(counts) & (counts != NOT_A_TIME))


def _dated(variable: xr.Variable, plain: xr.Variable, dates: Any) -> xr.Variable:
    encoding = variable.encoding | plain.encoding
    encoding |= {key: plain.attrs.pop(key) for key in ("units", "calendar") if key in plain.attrs}
    return xr.Variable(variable.dims, dates, plain.attrs, encoding)


class _LazyDates(BackendArray):
    def __init__(
        self, name: str, cells: LazyCells, attrs: dict[str, Any], options: dict[str, Any]
    ) -> None:
        self._name, self._cells, self._attrs, self._options = name, cells, attrs, options
        self.shape, self.dtype = cells.shape, np.dtype(object)

    def decoded(self, counts: NDArray[Any], attrs: dict[str, Any], **options: Any) -> xr.Variable:
        stored = xr.Dataset({self._name: (f"cells of {self._name}", counts, attrs)})
        options = self._options | options | {"decode_coords": False}
        return xr.decode_cf(stored, **options).variables[self._name]

    def plain(self, counts: NDArray[Any]) -> xr.Variable:
        return self.decoded(counts, self._attrs, decode_times=False, decode_timedelta=False)

    def dates(self, counts: NDArray[Any], known: NDArray[np.bool_]) -> NDArray[Any]:
        dates = self.decoded(counts[known], self._attrs).values if known.any() else None
        dtype = self.dtype if dates is None else dates.dtype
        cells = np.full(counts.shape, np.nan if dtype.kind == "O" else "NaT", dtype)
        if dates is not None:
            cells[known] = dates
        if dtype.kind == "O" and counts.dtype.kind in "iu" and not self._attrs.keys() & _PACKING:
            far = known & (np.abs(counts.astype(float)) >= _EXACT_IN_FLOATS)
            if far.any():  # xarray gives cftime floats.
                calendar = cells[far][0].calendar
                cells[far] = cftime.num2date(counts[far], self._attrs["units"], calendar)
        return cells

    def __getitem__(self, key: indexing.ExplicitIndexer) -> NDArray[Any]:
        try:
            counts = self._cells[key]
        except Dropped:
            if not is_probe(key, self.dtype):
                raise
            return np.array(np.nan, object)
        known = _known(self.plain(counts.ravel())).reshape(counts.shape)
        return self._as_announced(self.dates(counts, known), known)

    def _as_announced(self, dates: NDArray[Any], known: NDArray[np.bool_]) -> NDArray[Any]:
        """xarray chooses a type for each block by its dates, and dask casts them with no check."""
        if dates.dtype == self.dtype:
            return dates
        if dates.dtype.kind == self.dtype.kind:
            return cast_exactly(dates, self.dtype, self._name)
        if self.dtype.kind == "M":
            raise ValueError(
                f"{self._name!r} has dates from {dates[known].min()} to {dates[known].max()}, "
                f"which {self.dtype} cannot hold; open it with "
                "decode_times=xarray.coders.CFDatetimeCoder(use_cftime=True)"
            )
        cells = np.full(dates.shape, np.nan, object)
        cells[known] = cftime.num2date(
            dates[known].astype("M8[us]").astype(np.int64),
            "microseconds since 1970-01-01",
            str(self._attrs.get("calendar", "standard")),
        )
        return cells

    async_getitem = LazyCells.async_getitem


def as_dates(
    name: str,
    variable: xr.Variable,
    cells: LazyCells,
    attrs: dict[str, Any],
    options: Mapping[str, Any],
) -> xr.Variable:
    """`variable` decoded, or as it is if the `options` of `open_dataset` leave its times alone."""
    wanted, skipped = options.get("decode_times", True), options.get("drop_variables") or ()
    wanted = wanted.get(name, True) if isinstance(wanted, Mapping) else wanted
    if not wanted or name in ([skipped] if isinstance(skipped, str) else skipped):
        return variable
    dates = _LazyDates(name, cells, attrs, {**options, "drop_variables": None})
    if isinstance(cells, KeptLabels):
        plain = dates.plain(counts := variable.values)
        if (known := _known(plain)).any():
            return _dated(variable, plain, dates.dates(counts, known))
    ends = np.empty(0, cells.dtype)
    for end in (0, -1) if variable.size else ():
        with contextlib.suppress(Dropped):
            ends = np.append(ends, cells[indexing.BasicIndexer((end,) * variable.ndim)])
    if 2 < variable.size <= MAX_SAMPLED_DATES:
        with contextlib.suppress(Dropped):
            ends = cells[indexing.BasicIndexer((slice(None),) * variable.ndim)].ravel()
    ends = np.sort(ends[_known(dates.plain(ends))])
    # The least and greatest choose between NumPy's and cftime's. Without any, the calendar does.
    sample = ends if ends.size else np.zeros(1, cells.dtype)
    modern = {"units": "days since 2000-01-01"} | {k: attrs[k] for k in ["calendar"] if k in attrs}
    dates.dtype = dates.decoded(sample, attrs if ends.size else modern).dtype
    return _dated(variable, dates.plain(sample), indexing.LazilyIndexedArray(dates))
