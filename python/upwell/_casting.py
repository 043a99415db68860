"""Casts values to an array's type, and refuses those that the cast would change."""

from datetime import timedelta
from typing import Any

import numpy as np
from numpy.typing import DTypeLike, NDArray


def _kept(cells: NDArray[Any], cast: NDArray[Any]) -> Any:
    given, stored = cells.dtype.kind, cast.dtype.kind
    if stored in "fc" and given in "fc":
        return (np.isinf(cast) == np.isinf(cells)) & ((stored == "c") | (cells.imag == 0))
    if stored in "fc" and given == "O":  # Python's integers have any size.
        pairs = zip(cells.flat, cast.flat, strict=True)
        kept = [
            _kept(np.asarray(a), b) if np.asarray(a).dtype != object else a is None or a == b.item()
            for a, b in pairs
        ]
        return np.reshape(kept, cells.shape).astype(bool)
    if stored in "fc" and given in "SU":
        return ~np.isinf(cast) | (np.char.find(np.char.lower(cells.astype("U")), "inf") >= 0)
    if stored in "fc" and given not in "iu":
        return np.ones(cells.shape, bool)
    if given in "iu" and stored in "iu":
        return cast == cells
    same = (cast.real if stored == "c" else cast).astype(cells.dtype) == cells
    if stored in "fc":  # Infinity may be cast back to the least integer.
        return same & np.isfinite(cast)
    return same | np.isnat(cells) if given in "Mm" else same


def _times(cells: NDArray[Any], dtype: np.dtype[Any], name: str) -> NDArray[Any]:
    """Objects or text, in the finest units that any of them shows. NumPy lets those wrap around."""
    given = [getattr(cell, "asm8", cell) for cell in cells.flat]  # pandas has nanoseconds.
    times = np.array(given, f"{dtype.kind}8")
    if np.datetime_data(times.dtype)[0] in ("ms", "us", "ns", "ps", "fs", "as"):
        has_units = [dtype.kind == "M" or isinstance(t, timedelta | np.timedelta64) for t in given]
        seconds = np.array(given, f"{dtype.kind}8[s]")
        wrapped = (times.astype(seconds.dtype) != seconds) & ~np.isnat(seconds) & has_units
        if wrapped.any():
            raise ValueError(
                f"{name!r} holds {dtype}, and {given[wrapped.argmax()]!r} is out of range for "
                f"{times.dtype}, which these values need"
            )
    return times.reshape(cells.shape)


def cast_exactly(cells: NDArray[Any], dtype: DTypeLike, name: str) -> NDArray[Any]:
    """Floats may round, but not overflow, and no label may be cut short or shifted."""
    dtype = np.dtype(dtype)
    if cells.dtype == dtype:
        return cells
    if dtype.kind in "Mm" and cells.dtype.kind in "OSU":
        cells = _times(cells, dtype, name)
    kinds = {cells.dtype.kind, dtype.kind}
    if cells.size and len(kinds) > 1 and ("M" in kinds or cells.dtype.kind == "m"):
        raise TypeError(
            f"{name!r} holds {dtype}, and a cast from {cells.dtype} would have to guess the units "
            "of time; convert the values first, or write them with to_upwell"
        )
    real = cells.real if cells.dtype.kind == "c" and dtype.kind != "c" else cells
    with np.errstate(invalid="ignore", over="ignore"):
        cast = real.astype(dtype)
        kept = np.asarray(_kept(cells, cast))
    if not kept.all():
        raise ValueError(f"{name!r} holds {dtype}, which cannot keep {cells[~kept][0]!r} exactly")
    return cast
