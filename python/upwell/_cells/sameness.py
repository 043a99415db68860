"""Tells whether cells of two codings read alike. It converts none, so it can check a conversion."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell._cells.coding import Coding
from upwell._files import times
from upwell._fills import has_time_units


def _same_dates(old: Coding, ours: NDArray[Any], new: Coding, theirs: NDArray[Any]) -> Any:
    from upwell._cells.counting import same_times  # It brings in xarray, as decoding does.

    pairs = (old.attrs, ours), (new.attrs, theirs)
    dates = [times.decode(*pair, use_cftime=False) for pair in pairs]
    if dates[0].dtype.kind != dates[1].dtype.kind:  # Some are beyond NumPy's years.
        dates = [times.decode(*pair, use_cftime=True) for pair in pairs]
    return same_times(dates[0], dates[1], exact=ours.dtype.kind != "f")


def _same_values(old: Coding, ours: NDArray[Any], new: Coding, theirs: NDArray[Any]) -> Any:
    if has_time_units(old.attrs) and old.attrs["units"] != new.attrs.get("units"):
        return _same_dates(old, ours, new, theirs)
    units = [times.duration_units(own.attrs) for own in (old, new)]
    if all(units) and units[0] != units[1]:
        ns = [times.ratio(str(own), "nanoseconds") for own in units]
        return np.isclose(ours.astype(float) * ns[0], theirs.astype(float) * ns[1], 1e-15, 1)
    return ours == theirs


def changed(
    old: Coding, ours: NDArray[Any], new: Coding, theirs: NDArray[Any]
) -> NDArray[np.bool_]:
    """The numbers that have another value, or are no longer as valid or as missing as they were."""
    pairs = (old, ours), (new, theirs)
    values = [own.numbers(cells) for own, cells in pairs]
    gaps = [own.with_limits({}).missing(cells) for own, cells in pairs]
    gaps = [gap | (own != own) for gap, own in zip(gaps, values, strict=True)]
    result = (gaps[0] != gaps[1]) | ((old.missing(ours) != new.missing(theirs)) & ~gaps[0])
    if (known := ~(gaps[0] | gaps[1])).any():
        result[known] |= ~_same_values(old, values[0][known], new, values[1][known])
    return np.asarray(result)
