"""Reductions on the nodes, in NumPy's terms."""

import operator
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _native, _reading
from upwell._fills import NOT_A_TIME, cf_attrs, markers
from upwell._keys import parse
from upwell._spec import dims_of, shape_of

STATISTICS = ("sum", "mean", "min", "max", "count", "std")  # In the order of upwell/reduction.h.

Dims = str | int | Iterable[str | int] | None


@dataclass(frozen=True)
class NamedWeights:
    """`values` have these dimensions, each as long as the selection or as the whole array."""

    values: Any
    dims: Sequence[str]


def _axes(over: Dims, dims: Sequence[str], sliced: Sequence[int]) -> list[int]:
    """The array's dimensions that `over` names. A number counts among those of the selection."""
    if over is None:
        return list(sliced)
    axes = []
    for dim in over if isinstance(over, Iterable) and not isinstance(over, str) else [over]:
        if not isinstance(dim, str):
            axes.append(
                sliced[np.lib.array_utils.normalize_axis_index(operator.index(dim), len(sliced))]
            )
        elif dim in dims:
            axes.append(dims.index(dim))
        else:
            raise ValueError(f"there is no dimension {dim!r}; the array has {tuple(dims)}")
    return axes


def _weights(
    weights: Any,
    spec: _native.ArraySpec,
    taken: Sequence[range],
    sliced: list[int],
    over: list[int],
) -> tuple[NDArray[np.float64], list[int]]:
    """The weights of the box, and the dimensions along which they vary."""
    dims, shape = dims_of(spec), shape_of(spec)
    named = isinstance(weights, NamedWeights)
    values = np.ma.filled(np.ma.asarray(weights.values if named else weights, np.float64), 0)

    def fits(axes: Sequence[int]) -> bool:
        lengths = zip(values.shape, axes, strict=False)
        return len(axes) == values.ndim and all(
            n in (1, len(taken[d]), shape[d]) for n, d in lengths
        )

    if named:
        choices = [_axes(weights.dims, dims, sliced)]
    else:
        choices = [over, sliced[len(sliced) - values.ndim :], list(range(len(dims)))]
    if (axes := next(filter(fits, choices), None)) is None:
        selected = {dims[d]: len(taken[d]) for d in sliced}
        raise ValueError(
            f"weights of shape {values.shape} fit neither the reduced dimensions nor the last ones "
            f"of the selection, {selected}"
        )
    for axis, dim in enumerate(axes):
        if values.shape[axis] not in (1, len(taken[dim])):
            values = values.take(np.array(taken[dim], np.int64), axis)
        if taken[dim].step < 0:
            values = np.flip(values, axis)
    varying = sorted(dim for dim, n in zip(axes, values.shape, strict=True) if n != 1)
    return np.ascontiguousarray(values.transpose(np.argsort(axes))), varying


def _counted_as(dtype: np.dtype[Any], attrs: Mapping[str, Any]) -> np.dtype[Any]:
    if dtype.kind not in "iu" or "_Unsigned" not in attrs:
        return dtype
    kind = "u" if str(attrs["_Unsigned"]).lower() == "true" else "i"
    return np.dtype(f"{kind}{dtype.itemsize}")


def _coding(spec: _native.ArraySpec, attrs: Mapping[str, Any], statistic: str) -> dict[str, Any]:
    """How the cells stand for values, as xarray decodes them."""
    dtype = np.dtype(spec.dtype)
    missing = [cell.tobytes() for cell in markers(attrs, dtype) if cell == cell]
    if dtype.kind in "mM" and statistic in ("min", "max", "count"):
        dtype, missing = np.dtype(np.int64), [NOT_A_TIME.tobytes()]
    dtype = _counted_as(dtype, attrs)
    return {
        "dtype": dtype.name if dtype.kind in "biuf" else spec.dtype,
        "missing": missing,
        "scale": float(np.ravel(attrs.get("scale_factor", 1))[0]),
        "offset": float(np.ravel(attrs.get("add_offset", 0))[0]),
    }


def decoded(cells: NDArray[Any], attrs: Mapping[str, Any]) -> NDArray[Any]:
    """Stored weights as numbers. Missing ones count for nothing."""
    counts = cells.view(_counted_as(cells.dtype, attrs))
    values = counts * np.float64(attrs.get("scale_factor", 1)) + attrs.get("add_offset", 0)
    return np.where(np.isin(cells, markers(attrs, cells.dtype)), 0, values)


def _typed(
    values: NDArray[np.float64],
    integers: NDArray[np.int64],
    statistic: str,
    stored: np.dtype[Any],
    coding: Mapping[str, Any],
    weighted: bool,
) -> NDArray[Any]:
    """The type never depends on the cells: it is a float wherever a result could be missing."""
    dtype = np.dtype(coding["dtype"])
    if statistic == "count":
        return integers
    if stored.kind in "mM":
        return np.where(np.isnan(values), NOT_A_TIME, integers).view(stored)
    if statistic in ("mean", "std") or (coding["scale"], coding["offset"]) != (1, 0):
        return values
    if dtype.kind == "f":
        return values if statistic == "sum" else values.astype(dtype)
    if statistic == "sum":
        return values if weighted else integers.view(np.uint64 if dtype.kind == "u" else np.int64)
    return values if weighted or coding["missing"] else integers.astype(dtype)


def reduce(
    array: _native.Array,
    statistic: str,
    over: Dims,
    index: Any,
    weights: Any,
    attrs: Mapping[str, Any] | None = None,
) -> Any:
    """`attrs` say how the cells are packed and which are missing, if not the array's own."""
    if statistic not in STATISTICS:
        raise ValueError(
            f"there is no statistic {statistic!r}; choose from {', '.join(STATISTICS)}"
        )

    def attempt(info: _native.ArrayInfo, number: int) -> Any:
        spec = info.spec
        key = parse(index, shape_of(spec))
        items = [item for item in key.inner if item is not Ellipsis]
        if key.lists or key.flags or None in items:
            raise IndexError("a reduction takes an index of integers and slices")
        ranges = [key.ranges[dim] for dim in sorted(key.ranges)]
        whole = [slice(None)] * (len(ranges) - len(items))
        at = key.inner.index(Ellipsis) if Ellipsis in key.inner else len(items)
        items[at:at] = whole
        sliced = [dim for dim, item in enumerate(items) if isinstance(item, slice)]
        taken = [r[items[dim]] if dim in sliced else r for dim, r in enumerate(ranges)]
        axes = _axes(over, dims_of(spec), sliced)
        if statistic in ("min", "max") and not all(ranges[dim] for dim in axes):
            raise ValueError(f"an empty selection has no {statistic}")
        given, weight_dims = (
            (np.empty(0), []) if weights is None else _weights(weights, spec, taken, sliced, axes)
        )
        coding = _coding(spec, cf_attrs(spec) if attrs is None else attrs, statistic)
        box = [
            (r[0], r[-1] + 1, r.step if len(r) > 1 else 1) if r else (0, 0, 1) for r in ranges
        ] or [(0, 1, 1)]
        values, integers = array.reduce(
            np.array([box], np.int64),
            STATISTICS.index(statistic),
            axes,
            given,
            weight_dims,
            shape_version=_reading.shape_check(info, key, number),
            **coding,
        )
        result = _typed(
            values, integers, statistic, np.dtype(spec.dtype), coding, weights is not None
        )
        kept = [dim for dim in sliced if dim not in axes]
        return result.reshape([len(ranges[dim]) for dim in kept])[tuple(items[dim] for dim in kept)]

    return _reading.at_newest_shape(array, attempt, refresh=True)
