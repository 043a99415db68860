"""Keeps a valid range true of cells that are packed anew, or unpacked."""

from collections.abc import Mapping
from typing import Any

import numpy as np

from upwell._files.packing import FACTORS, LIMITS, SCALING, in_counts, unpacked

_OPPOSITE = {"valid_min": "valid_max", "valid_max": "valid_min", "valid_range": "valid_range"}


def _factors(coding: Mapping[str, Any]) -> tuple[float, float]:
    scale, offset = coding.get("scale_factor", 1), coding.get("add_offset", 0)
    return float(np.ravel(scale)[0]), float(np.ravel(offset)[0])


def with_limits_for(
    attrs: Mapping[str, Any],
    old_type: np.dtype[Any],
    old: Mapping[str, Any],
    new_type: np.dtype[Any],
    new: Mapping[str, Any],
) -> dict[str, Any]:
    """`attrs`, whose limits count cells of the `old` coding, with limits for those of the `new`."""
    are_numbers = {old_type.kind, new_type.kind} <= set("iuf")
    is_same = _factors(old) == _factors(new) and old_type == new_type
    if not (are_numbers and old.keys() & FACTORS) or is_same:
        return dict(attrs)
    (scale, offset), result = _factors(new), {}
    is_unsigned = new_type.kind == "i" and str(new.get("_Unsigned")).lower() == "true"
    counting = np.dtype(f"u{new_type.itemsize}") if is_unsigned else new_type
    for key, value in attrs.items():
        if key not in LIMITS or not in_counts({**old, key: value}, key, old_type):
            result[key] = value
            continue
        given = np.ravel(value)
        if (given.astype(old_type) == given).all():  # Then they unpack just as the cells did.
            given = given.astype(old_type)
        values = unpacked({k: old[k] for k in SCALING if k in old}, given)
        cells = np.sort((values.astype(float) - offset) / scale)
        if counting.kind != "f":
            ends = np.iinfo(counting)
            most = ends.max if counting.itemsize < 8 else np.nextafter(ends.max, 0)
            cells = cells.round().clip(ends.min, most)
        limit = cells.astype(counting).view(new_type).reshape(np.shape(value))[()]
        result[_OPPOSITE[key] if scale * _factors(old)[0] < 0 else key] = limit
    return result
