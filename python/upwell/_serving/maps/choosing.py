"""Selects from a dataset by the words of a query, and bounds what that may cost."""

import math
from collections.abc import Collection, Iterable
from typing import Any
from urllib.parse import parse_qsl

import numpy as np
import xarray as xr

from upwell.errors import InvalidArgument, LimitExceeded, OutOfRange

MAX_PARAMETERS = 32
MAX_LOADED_BYTES = 4 << 30  # Of the chunks that one request touches.


def parameters(constraint: str) -> dict[str, str]:
    pairs = parse_qsl(constraint, keep_blank_values=True, max_num_fields=MAX_PARAMETERS)
    if len(found := dict(pairs)) < len(pairs):
        raise InvalidArgument("a parameter is given twice")
    return found


def holds_dates(index: Any) -> bool:
    return index.dtype.kind == "M" or isinstance(index, xr.CFTimeIndex)


def numbers(dataset: xr.Dataset, name: str) -> xr.DataArray:
    if name not in dataset.data_vars or dataset[name].dtype.kind not in "biuf":
        raise InvalidArgument(f"{name!r} is no variable of numbers; there are {[*dataset]}")
    return dataset[name]


def _places(index: Any, text: str) -> Any:
    if holds_dates(index):
        first, slash, last = (part.removesuffix("Z") for part in text.partition("/"))
        ends = [
            None if slash and end in ("", "..") else end
            for end in (first, last if slash else first)
        ]
        order = np.argsort(index)
        return np.sort(order[index[order].slice_indexer(*ends)])
    if index.dtype.kind in "fiu":
        return np.flatnonzero(np.asarray(index) == float(text))
    return np.flatnonzero((index if index.dtype.kind == "m" else index.astype(str)) == text)


def chosen(data: Any, asked: dict[str, str], place_dims: Collection[str]) -> dict[str, Any]:
    """Indices by dimension. Each parameter names a dimension and one of its labels, or its index if
    it has none. Dates may be a period, and `datetime` stands for the last dimension with dates."""
    free = [dim for dim in data.dims if dim not in place_dims]
    dated = [dim for dim in free if dim in data.indexes and holds_dates(data.indexes[dim])]
    found = {}
    for key, text in asked.items():
        if (dim := dated[-1] if key == "datetime" and dated else key) not in free:
            raise InvalidArgument(
                f"{key!r} is neither a parameter nor one of the dimensions {free}"
            )
        try:
            found[dim] = _places(data.get_index(dim), text)
        except (KeyError, TypeError, ValueError, OverflowError):
            raise InvalidArgument(f"{text!r} is no label of {dim!r}") from None
        if not len(found[dim]):
            raise OutOfRange(f"{dim!r} has nothing at {text!r}")
    return found


def check_load(arrays: Iterable[xr.DataArray], places: dict[str, Any]) -> None:
    """A node loads a whole chunk to give one cell. `places` has the indices that are read."""
    size_bytes = 0
    for array in arrays:
        chunks, lengths = array.encoding["preferred_chunks"], dict(array.sizes)
        for dim, at in places.items():
            lengths[dim] = min(lengths[dim], chunks[dim] * len(np.unique(at // chunks[dim])))
        size_bytes += math.prod(lengths.values()) * array.dtype.itemsize
    if size_bytes > MAX_LOADED_BYTES:
        raise LimitExceeded(
            f"those cells lie in {size_bytes >> 20} MiB of chunks, and one request may touch "
            f"{MAX_LOADED_BYTES >> 20}; ask for fewer times, members or variables, or zoom in"
        )
