"""Reductions on the nodes, in NumPy's terms."""

import operator
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from upwell import _native, _reading
from upwell._fills import NOT_A_TIME
from upwell._keys import parse
from upwell._spec import dims_of, shape_of
from upwell.errors import Dropped

STATISTICS = ("sum", "mean", "min", "max", "count", "std")  # In the order of upwell/reduction.h.

Dims = str | int | Iterable[str | int] | None


@dataclass(frozen=True)
class NamedWeights:
    """`values` have these dimensions, each as long as the selection or as the whole array. Where
    `places` has a dimension, it gives the place in `values` of each index of the array, or -1.
    `dropped` broadcasts to `values`, and marks those that may not be selected."""

    values: Any
    dims: Sequence[str]
    places: Mapping[str, NDArray[np.intp]] = field(default_factory=dict)
    dropped: NDArray[np.bool_] | None = None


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
    for dim, places in weights.places.items() if named else ():
        steps = taken[_axes(dim, dims, sliced)[0]]
        if max(steps, default=-1) >= len(places) or (places[steps] < 0).any():
            raise ValueError(f"the weights lack some of the selected labels of {dim!r}")
        values = values.take(places[steps], weights.dims.index(dim))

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


def _typed(reduced: Any, statistic: str, stored: np.dtype[Any], weighted: bool) -> Any:
    """The type never depends on the cells: it is a float wherever a result could be missing."""
    values, integers, counted_as, may_be_missing = reduced
    if statistic == "count":
        return integers
    if stored.kind in "mM":
        return np.where(np.isnan(values), NOT_A_TIME, integers).view(stored)
    if statistic in ("mean", "std") or not counted_as:
        return values
    dtype = np.dtype(counted_as)
    if dtype.kind == "f":
        return values if statistic == "sum" else values.astype(dtype)
    if weighted or (may_be_missing and statistic != "sum"):
        return values
    if integers.size != values.size:
        raise OverflowError("a sum does not fit in 64 bits; with weights=1 it is made in floats")
    whole = np.uint64 if dtype.kind == "u" else np.int64
    return integers.astype(whole if statistic == "sum" else dtype)


def reduce(
    array: _native.Array,
    statistic: str,
    over: Dims,
    index: Any,
    weights: Any,
    coding: Mapping[str, Any],
) -> Any:
    """`coding` has options of upwell/reduction.h. Without any, the array's attributes decide."""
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
        if isinstance(weights, NamedWeights) and weights.dropped is not None:
            marks = replace(weights, values=np.broadcast_to(weights.dropped, weights.values.shape))
            if _weights(marks, spec, taken, sliced, axes)[0].any():
                raise Dropped("the selection includes steps that were dropped from the weights")
        given, weight_dims = (
            (np.empty(0), []) if weights is None else _weights(weights, spec, taken, sliced, axes)
        )
        box = [
            (r[0], r[-1] + 1, r.step if len(r) > 1 else 1) if r else (0, 0, 1) for r in ranges
        ] or [(0, 1, 1)]
        reduced = array.reduce(
            np.array([box], np.int64),
            STATISTICS.index(statistic),
            axes,
            given,
            weight_dims,
            shape_version=_reading.shape_check(info, key, number),
            **coding,
        )
        result = _typed(reduced, statistic, np.dtype(spec.dtype), weights is not None)
        kept = [dim for dim in sliced if dim not in axes]
        return result.reshape([len(ranges[dim]) for dim in kept])[tuple(items[dim] for dim in kept)]

    return _reading.at_newest_shape(array, attempt)
