"""Lets dask read only the cells that were selected. It would read whole blocks, and cut those."""

import functools
from collections.abc import Callable
from typing import Any

import numpy as np
from dask.base import is_dask_collection, tokenize
from xarray.core import indexing

from upwell._persisting import NAME_PREFIX
from upwell._xarray.guards import only_for_speed
from upwell._xarray.layers import source_of


@only_for_speed
def _from_source(adapter: Any, key: Any, usual: Any) -> Any:
    """What `usual` holds, in the same blocks."""
    source, is_lazy = source_of(adapter.array), any(map(is_dask_collection, key.tuple))
    if source is None or is_lazy or usual is adapter.array or not usual.size:
        return None
    if isinstance(key, indexing.VectorizedIndexer) and usual.dtype.kind in "SUO":
        return None  # xarray's layer that joins characters fails on points, once they are read.
    import dask.array as da

    cells = type(source)(indexing.apply_indexer(source.array, key), source.indexer_cls)
    name = NAME_PREFIX + tokenize(adapter.array.name, type(key).__name__, key.tuple)
    return da.from_array(cells, usual.chunks, name, meta=np.empty((0,) * usual.ndim, usual.dtype))


def _at_source(select: Callable[..., Any]) -> Callable[..., Any]:
    def selected(adapter: Any, key: Any, *others: Any, **more: Any) -> Any:
        usual = select(adapter, key, *others, **more)
        direct = None if others or more else _from_source(adapter, key, usual)
        return usual if direct is None else direct

    return selected


@functools.cache
def install() -> None:
    for method in ("__getitem__", "_oindex_get", "_vindex_get"):
        if usual := getattr(indexing.DaskIndexingAdapter, method, None):
            setattr(indexing.DaskIndexingAdapter, method, _at_source(usual))
