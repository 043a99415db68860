"""How packed numbers become physical values: here as xarray has it, and in the same steps on the
nodes."""

import warnings
from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from typing import Any, Protocol

import numpy as np
from numpy.typing import NDArray

from upwell._cells import ranges
from upwell._cells.ranges import FACTORS as FACTORS
from upwell._cells.ranges import LIMITS as LIMITS
from upwell._files.stored import Stored, Unpacking, cell_bytes, in_byte_order
from upwell._fills import markers

SCALING = (*FACTORS, "_Unsigned")
PACKING = ("_FillValue", "missing_value", *SCALING)


class Variable(Protocol):
    """What is needed here of a schema's variable."""

    attrs: dict[str, Any]
    dtype: np.dtype[Any]


@dataclass(frozen=True)
class Mask:
    """What netCDF4 masks, which is more than xarray does: the default fill too, and cells outside
    the valid range. Once cells are unpacked, neither could be told any more."""

    counts: np.dtype[Any]  # The cells' type, with the sign that it is meant to have.
    missing: list[Any]
    low: list[Any]  # Each has one value or none.
    high: list[Any]

    @classmethod
    def of(cls, attrs: Mapping[str, Any], default_fill: Any, dtype: np.dtype[Any]) -> "Mask":
        counts = ranges.counting_type(attrs, dtype)
        if dtype.kind not in "iuf":
            return cls(counts, [], [], [])
        missing = list(markers(attrs, dtype).view(counts))  # They may have the other sign.
        missing += [] if default_fill is None or counts != dtype else [default_fill]
        return cls(counts, missing, *ranges.ends(ranges.masking(attrs, dtype)))

    def apply(self, cells: NDArray[Any]) -> Any:
        counts = cells.view(self.counts)
        invalid = np.isin(counts, self.missing) if self.missing else np.zeros(cells.shape, bool)
        for low in self.low:
            invalid |= counts < low
        for high in self.high:
            invalid |= counts > high
        return invalid


def unpacked(attrs: Mapping[str, Any], cells: NDArray[Any]) -> NDArray[Any]:
    """Physical values, with NaN for the missing ones, in the type that xarray gives them."""
    packing = {key: attrs[key] for key in PACKING if key in attrs}
    if cells.itemsize < 8 and np.asarray(packing.get("scale_factor", 1.0)).dtype.kind in "iu":
        # xarray would make integers, which wrap and cannot be missing.
        packing["scale_factor"] = np.float64(_factors(attrs)[0])
    is_nan = cells.dtype.kind == "f" and all(str(value) == "nan" for value in packing.values())
    if not packing or (is_nan and not packing.keys() & set(SCALING)):
        return cells.astype(cells.dtype.newbyteorder("="), copy=False)
    import xarray as xr  # It takes over a second to load, and most series do not need it.

    packed = xr.Variable("cell", cells.ravel(), packing)
    with warnings.catch_warnings(action="ignore"):
        decoded = xr.conventions.decode_cf_variable("", packed, decode_times=False)
        return np.asarray(decoded.values).reshape(cells.shape)


def _factors(attrs: Mapping[str, Any]) -> list[Any]:
    """As xarray takes them."""
    factors: list[Any] = [attrs.get(key) for key in FACTORS]
    return [np.asarray(f).item() if isinstance(f, np.ndarray | list) else f for f in factors]


class Packing:
    """A variable's packing without the values of its factors. A series has few of these."""

    def __init__(self, variable: Variable, default_fill: Any) -> None:
        self._attrs, self._dtype = variable.attrs, variable.dtype.newbyteorder("=")
        with np.errstate(all="ignore"):
            self._mask = Mask.of(self._attrs, default_fill, self._dtype)
        self.unpacked_dtype = unpacked(self._attrs, np.empty(0, self._dtype)).dtype

    @staticmethod
    def key(variable: Variable, default_fill: Any) -> tuple[object, ...]:
        """Equal for variables that have the same `Packing`."""
        factors = [(type(f), getattr(f, "dtype", 0)) for f in map(variable.attrs.get, FACTORS)]
        rest = [variable.attrs.get(key) for key in (*PACKING, *LIMITS) if key not in FACTORS]
        return (
            variable.dtype,
            *factors,
            *(v if v is None else repr(v) for v in (default_fill, *rest)),
        )

    def _is_exact_on_nodes(self, target: np.dtype[Any]) -> bool:
        own, via = self._dtype, self.unpacked_dtype
        if not all(t.kind in "iu" or t.char in "fd" for t in (own, target)):
            return False
        if own.kind == "u" and str(self._attrs.get("_Unsigned")).lower() == "false":
            return False
        if via.kind != "f" and self._attrs.keys() & FACTORS:
            return False
        if own.kind == "f" or target.kind != "f":
            return True
        # xarray compares after it has made floats, so it would mask large markers' neighbours too.
        exact = 2 ** (np.finfo(via if via.kind == "f" else target).nmant + 1)
        return own.itemsize < 8 and all(abs(int(m)) < exact for m in markers(self._attrs, own))

    def on_nodes(self, target: np.dtype[Any]) -> Callable[[Stored, Variable], Stored] | None:
        """What makes the nodes give one file's physical values as `target`, if they can."""
        if not self._is_exact_on_nodes(target):
            return None
        mask, via = self._mask, self.unpacked_dtype if self.unpacked_dtype.kind == "f" else target
        missing = tuple(cell_bytes(cell, mask.counts) for cell in mask.missing)
        limits = cell_bytes(mask.low, mask.counts), cell_bytes(mask.high, mask.counts)
        wide = [f is not None and np.result_type(via, f) != via for f in _factors(self._attrs)]
        steps = Unpacking(missing, *limits, via.name, None, None, *wide)

        def unpack(stored: Stored, variable: Variable) -> Stored:
            scale, offset = (None if f is None else float(f) for f in _factors(variable.attrs))
            own = replace(steps, scale=scale, offset=offset) if target.kind == "f" else None
            return replace(stored, dtype=in_byte_order(mask.counts, stored.dtype), unpacking=own)

        return unpack
