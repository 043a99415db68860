"""Reads by any index, at the array's newest shape."""

import itertools
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _native
from upwell._indexing import Grid, Planner
from upwell._keys import CHECKED_ATTEMPTS, ParsedKey
from upwell._point_limits import check_read
from upwell._spec import shape_of
from upwell.errors import Dropped, LimitExceeded, OutOfRange, ShapeChanged


def shape_check(info: _native.ArrayInfo, key: ParsedKey, attempt: int) -> int:
    """The shape version that the nodes must still have, or zero if any will do."""
    return info.shape_version if key.follows_shape and attempt < CHECKED_ATTEMPTS else 0


def grid_of(info: _native.ArrayInfo) -> Grid:
    spec = info.spec
    # A second layout may hold the same points in fewer chunks.
    check = (
        None if info.layouts else partial(check_read, chunks=spec.chunks, order_dim=info.order_dim)
    )
    chunks = None if info.dropped else spec.chunks
    return Grid(shape_of(spec), np.dtype(spec.dtype).itemsize, chunks, check)


def _read_at(
    array: _native.Array,
    info: _native.ArrayInfo,
    attempt: int,
    key: Any,
    planner: Planner,
    out: NDArray[Any] | None,
    sees_restarts: bool,
) -> Any:
    dtype = np.dtype(info.spec.dtype)
    try:
        plan = planner(key, grid_of(info))
    except LimitExceeded:
        if attempt or not array.refresh().layouts:
            raise
        raise ShapeChanged from None  # The layout is new, and may make it fit.
    direct = out is not None and plan.fits(out, dtype)
    buffer = out if direct and out is not None else np.empty(plan.buffer_shape, dtype)
    if len(plan.boxes):
        any_steps = info.order_dim not in plan.key.follows_shape
        version = shape_check(info, plan.key, attempt)
        if sees_restarts and attempt < CHECKED_ATTEMPTS:
            version = info.shape_version
        array.read(plan.boxes, buffer, version, any_steps=any_steps)
        if sees_restarts and not version:
            array.refresh()
    elif not attempt:
        raise ShapeChanged  # No node is asked, so none would tell of growth.
    if direct:
        return out
    result = plan.result(buffer)
    if out is None:
        return result
    if out.shape != np.shape(result):
        raise ValueError(f"out has shape {out.shape}, but the selection has {np.shape(result)}")
    np.copyto(out, result)
    return out


def read(
    array: _native.Array,
    key: Any,
    planner: Planner,
    out: NDArray[Any] | None = None,
    *,
    sees_restarts: bool = False,
) -> Any:
    """With `sees_restarts`, the array's `info` then has every restart before the cells."""
    if out is not None and not isinstance(out, np.ndarray):
        raise TypeError(f"out must be a NumPy array, not a {type(out).__name__}")
    if out is not None and not out.flags.writeable:
        raise ValueError("out is read-only")
    return at_newest_shape(
        array,
        lambda info, attempt: _read_at(array, info, attempt, key, planner, out, sees_restarts),
    )


def at_newest_shape(array: _native.Array, use: Callable[[_native.ArrayInfo, int], Any]) -> Any:
    """Calls `use(info, attempt)` until the shape holds."""
    attempts = itertools.count()
    while True:
        attempt = next(attempts)
        info = array.refresh() if attempt else array.info()
        try:
            return use(info, attempt)
        except ShapeChanged:
            pass
        except OutOfRange:  # A revert may have shrunk the array.
            if attempt and array.refresh().shape_version == info.shape_version:
                raise
        except (IndexError, ValueError, Dropped):
            if attempt:  # Until then, an old shape or list of dropped steps may be at fault.
                raise
