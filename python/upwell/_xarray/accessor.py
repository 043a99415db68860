"""Lets xarray's users reduce on the nodes: `ds.sst.upwell.mean(["lat", "lon"], weights=area)`."""

import functools
from collections.abc import Hashable, Iterable, Sequence
from typing import Any

import numpy as np
import xarray as xr
from xarray.core import indexing

from upwell import _reducing, _weighing
from upwell._fills import MARKER_KEYS
from upwell._xarray.cells import LazyCells

_CODING_KEYS = (*MARKER_KEYS, "scale_factor", "add_offset", "_Unsigned")

Dims = Hashable | Iterable[Hashable] | None


def _selection(variable: xr.Variable) -> tuple[LazyCells, list[range | int]] | None:
    """The stored cells behind a variable that is not loaded, if they are a box of them."""
    layer: Any = variable._data
    keys = []
    while type(layer) is not LazyCells:
        if isinstance(layer, indexing.LazilyIndexedArray):
            keys.append(layer.key.tuple)
        elif isinstance(layer, indexing.LazilyVectorizedIndexedArray) or not isinstance(
            layer, indexing.ExplicitlyIndexed
        ):
            return None
        layer = getattr(layer, "array", None)
    taken: list[Any] = [range(length) for length in layer.shape]
    for key in reversed(keys):
        if any(isinstance(item, np.ndarray) for item in key):
            return None
        items = iter(key)
        taken = [cells[next(items)] if isinstance(cells, range) else cells for cells in taken]
    return layer, taken


def _as_index(cells: range | int) -> slice | int:
    if isinstance(cells, int):
        return cells
    return (
        slice(cells.start, cells.stop if cells.stop >= 0 else None, cells.step)
        if cells
        else slice(0, 0)
    )


def _coding(variable: xr.Variable) -> dict[str, Any]:
    return {k: variable.encoding[k] for k in _CODING_KEYS if variable.encoding.get(k) is not None}


def named_weights(weights: xr.DataArray | xr.Variable, dims: Sequence[str]) -> Any:
    """Weights that are still in the cluster stay there, to be read at the reduction's version."""
    variable = weights.variable if isinstance(weights, xr.DataArray) else weights
    if variable.dtype.kind not in "biuf" or (selection := _selection(variable)) is None:
        return _reducing.NamedWeights(variable.values, dims)
    array, index = selection[0].array, tuple(map(_as_index, selection[1]))
    return _weighing.StoredWeights(array._session, array._native, dims, index, _coding(variable))


def _in_xarray(
    array: xr.DataArray, statistic: str, dims: list[Hashable], weights: xr.DataArray | None
) -> Any:
    if weights is None:
        return getattr(array, statistic)(dims)
    if statistic in ("sum", "mean", "std"):
        return getattr(array.weighted(weights.fillna(0)), statistic)(dims)
    return getattr(array.where(weights.fillna(0) != 0), statistic)(dims)


def _reduce(
    array: xr.DataArray, statistic: str, dims: list[Hashable], weights: xr.DataArray | None
) -> Any:
    if weights is not None:
        weights = weights.reindex_like(array) if weights.indexes else weights
    selection = _selection(array.variable) if array.dtype.kind in "biuf" else None
    if selection is None or (weights is not None and set(weights.dims) - set(array.dims)):
        return _in_xarray(array, statistic, dims, weights)
    cells, taken = selection
    stored = [
        dim for dim, item in zip(cells.array.dims, taken, strict=True) if isinstance(item, range)
    ]
    names = dict(zip(array.dims, stored, strict=True))
    if weights is not None and any(array.sizes[dim] != n for dim, n in weights.sizes.items()):
        raise ValueError(f"weights of sizes {dict(weights.sizes)} do not fit {dict(array.sizes)}")
    values = _weighing.reduce(
        cells.array._session,
        cells.array._native,
        statistic,
        [names[dim] for dim in dims],
        tuple(map(_as_index, taken)),
        None if weights is None else named_weights(weights, [names[dim] for dim in weights.dims]),
        _coding(array.variable),
    )
    coords = {
        name: coord for name, coord in array.coords.items() if not set(coord.dims) & set(dims)
    }
    return xr.DataArray(values, coords, [dim for dim in array.dims if dim not in dims], array.name)


class Reductions:
    """What is still in the cluster, and selected by integers and slices, is reduced on the nodes.
    Anything else is left to xarray. A dataset's variables are reduced one after another."""

    def __init__(self, data: xr.DataArray | xr.Dataset) -> None:
        self._data = data

    def reduce(
        self, statistic: str, dim: Dims = None, *, weights: xr.DataArray | None = None
    ) -> Any:
        data = self._data
        if weights is not None and not isinstance(weights, xr.DataArray):
            raise TypeError("weights must be a DataArray")
        dims = list(
            data.dims
            if dim is None
            else [dim]
            if isinstance(dim, str) or not isinstance(dim, Iterable)
            else dim
        )
        if unknown := set(dims) - set(data.dims):
            raise ValueError(
                f"there is no dimension {unknown.pop()!r}; there are {tuple(data.dims)}"
            )
        if isinstance(data, xr.DataArray):
            return _reduce(data, statistic, dims, weights)

        def each(array: xr.DataArray) -> Any:
            own = [name for name in dims if name in array.dims]
            return _reduce(array, statistic, own, weights) if own else array

        return data.map(each)

    sum = functools.partialmethod(reduce, "sum")
    mean = functools.partialmethod(reduce, "mean")
    min = functools.partialmethod(reduce, "min")
    max = functools.partialmethod(reduce, "max")
    count = functools.partialmethod(reduce, "count")
    std = functools.partialmethod(reduce, "std")


def register() -> None:
    xr.register_dataarray_accessor("upwell")(Reductions)
    xr.register_dataset_accessor("upwell")(Reductions)
