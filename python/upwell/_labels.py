"""The labels of a handle's dimensions, for values that bring labels of their own."""

import contextlib
import posixpath
from typing import Any

import numpy as np

from upwell.errors import NotFound, PermissionDenied


def _coordinate(array: Any, dim: str) -> Any:
    """As in netCDF, it is in the array's group or one above."""
    session, group = array._session, array.name
    while group:
        group = posixpath.dirname(group)
        with contextlib.suppress(NotFound, PermissionDenied):
            coordinate = type(array)(session, session.open_array(posixpath.join(group, dim)))
            if coordinate.dims == (dim,):
                return coordinate
    return None


def _decoded(coordinate: Any) -> Any:
    import xarray as xr  # It takes over a second to load.

    return xr.open_dataset(coordinate, engine="upwell").indexes[coordinate.dims[0]]


def labels_of(array: Any, dim: str) -> Any:
    """Those of a handle's dimension, or None."""
    coordinate = _coordinate(array, dim)
    return None if coordinate is None else _decoded(coordinate)


def _places(array: Any, key: Any) -> dict[str, Any]:
    """The indices that `key` selects along each dimension that it indexes by itself."""
    keys = [k for k in (key if isinstance(key, tuple) else (key,)) if k is not None]
    if any(k is not ... and not isinstance(k, slice) and np.ndim(k) > 1 for k in keys):
        return {}
    rest = next((at for at, k in enumerate(keys) if k is ...), len(keys))
    keys[rest : rest + 1] = [slice(None)] * (array.ndim - len(keys) + (rest < len(keys)))
    places = {}
    for dim, length, k in zip(array.dims, array.shape, keys, strict=False):
        with contextlib.suppress(IndexError):  # The write says so itself.
            places[dim] = np.arange(length)[k if isinstance(k, slice) else np.asarray(k)]
    return places


def check_labels(array: Any, key: Any, value: Any) -> None:
    """Refuses an xarray value whose cells `array[key]` would put under other labels."""
    if not hasattr(value, "xindexes") or "/" not in array.name:
        return
    for dim, places in _places(array, key).items():
        if dim not in value.indexes or places.shape != value[dim].shape:
            continue
        coordinate = _coordinate(array, dim)
        if coordinate is None or coordinate.name == array.name or "/" not in coordinate.name:
            continue
        info, stored = coordinate._native.refresh(), _decoded(coordinate)
        known = places < len(stored)
        for run in info.unwritten + info.dropped:
            known &= (places < run.start) | (places >= run.stop)
        ours, theirs = stored[places[known]], value.indexes[dim][known]
        if ours.dtype.kind == theirs.dtype.kind == "f":
            ours, theirs = ours.astype("f4"), theirs.astype("f4")  # Either may have been stored so.
        if (differ := np.flatnonzero((ours != theirs) & ours.notna())).size:
            raise ValueError(
                f"these values have {theirs[differ[0]]} for {dim!r} where {array.name!r} has "
                f"{ours[differ[0]]}; reorder them, or assign their .values to ignore the labels"
            )
