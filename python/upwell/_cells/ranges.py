"""Decides which valid limits mask cells. Every reader and every conversion goes by this.

A limit masks only the cells that it was written for: those of its own variable, in that variable's
type and packing. It never masks a label. See "Valid ranges" in docs/files.md.
"""

from collections.abc import Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell._fills import counts_time

FACTORS = ("scale_factor", "add_offset")
LIMITS = ("valid_min", "valid_max", "valid_range")

Attrs = Mapping[str, Any]


def counting_type(attrs: Attrs, dtype: np.dtype[Any]) -> np.dtype[Any]:
    """The cells' type, with the sign that it is meant to have."""
    is_unsigned = dtype.kind == "i" and str(attrs.get("_Unsigned")).lower() == "true"
    return np.dtype(dtype.str.replace("i", "u")) if is_unsigned else dtype


def is_physical(attrs: Attrs, key: str, dtype: np.dtype[Any]) -> bool:
    """CF counts a limit as the cells are counted. But reanalyses often give those of packed
    integers as floats, in physical units, and the rounding of the packing may pass them."""
    is_packed = dtype.kind in "iu" and bool(attrs.keys() & FACTORS)
    return is_packed and np.asarray(attrs.get(key, "")).dtype.kind == "f"


def is_leftover(attrs: Attrs, key: str, dtype: np.dtype[Any]) -> bool:
    """Short integers that limit plain floats are left from the counts that those once were."""
    is_plain = dtype.kind == "f" and not attrs.keys() & FACTORS
    return is_plain and np.asarray(attrs.get(key, "")).dtype.char in "bBhH"


def ends(limits: Mapping[str, NDArray[Any]]) -> tuple[list[Any], list[Any]]:
    """The least valid count and the greatest. Each list has one or none."""
    least, most, both = ([*limits.get(key, ())] for key in LIMITS)
    return both[:1] or least[:1], both[1:2] or most[:1]


def masking(attrs: Attrs, dtype: np.dtype[Any]) -> dict[str, NDArray[Any]]:
    """The limits that mask cells, in the `counting_type`. As in netCDF4, one that the type cannot
    hold masks none. Nor does a range that ends before it begins, which is a placeholder."""
    found = {}
    for key in filter(attrs.__contains__, LIMITS):
        declared = np.ravel(attrs[key])
        is_idle = is_physical(attrs, key, dtype) or is_leftover(attrs, key, dtype)
        if {declared.dtype.kind, dtype.kind} <= set("iuf") and not is_idle:
            with np.errstate(all="ignore"):
                if ((cells := declared.astype(dtype)) == declared).all():
                    found[key] = cells.view(counting_type(attrs, dtype))
    low, high = ends(found)
    return {} if low and high and low > high else found


def spares(attrs: Attrs, *, is_label: bool) -> bool:
    """Whether a variable counts wherever it lies. Files often state the limits of their times and
    coordinates in a coarser type than the values have, or keep those of another file."""
    return is_label or counts_time(attrs)


def carried(
    attrs: Attrs, dtype: np.dtype[Any], to: Attrs, to_dtype: np.dtype[Any]
) -> dict[str, Any]:
    """The limits that mask nothing, for cells of another type or packing, so that they still mask
    nothing. One in physical units takes the name that NCEP gives it, and any other is left out."""
    idle = {key: attrs[key] for key in LIMITS if key in attrs and key not in masking(attrs, dtype)}
    woken = masking({k: v for k, v in to.items() if k not in LIMITS} | idle, to_dtype)
    return {
        f"unpacked_{key}" if key in woken else key: limit
        for key, limit in idle.items()
        if key not in woken or is_physical(attrs, key, dtype)
    }


def for_floats(
    attrs: Attrs, dtype: np.dtype[Any], to: Attrs, floats: np.dtype[Any]
) -> dict[str, Any]:
    """`to`, with limits that mask the same cells once the counts are held as those floats."""
    own = {k: v.reshape(np.shape(attrs[k]))[()] for k, v in masking(attrs, dtype).items()}
    limits = own | carried(attrs, dtype, to, floats)
    return {k: v for k, v in to.items() if k not in LIMITS or k in limits} | limits
