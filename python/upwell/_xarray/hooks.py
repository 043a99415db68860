"""Joins Upwell to xarray and dask where they give a backend no say."""

import functools
import importlib
import sys
import uuid
from collections.abc import Callable
from typing import Any

import xarray as xr

from upwell import _persisting
from upwell._dask_graphs import holds_handle
from upwell._xarray.guards import only_for_speed
from upwell._xarray.loading import read_together


@only_for_speed
def _foresee_local_schedulers() -> None:
    from upwell._xarray import graphs

    graphs.watch_local_schedulers()


@only_for_speed
def _select_at_source() -> None:
    from upwell._xarray import selecting

    selecting.install()


@only_for_speed
def _foresee_distributed() -> None:
    from upwell._xarray import dask_plugins

    dask_plugins.install()


def join_dask() -> None:
    """Wherever cells meet dask, also in its scheduler and workers."""
    _persisting.install()
    _foresee_local_schedulers()
    _select_at_source()
    if "distributed" in sys.modules:
        _foresee_distributed()


def _named_apart(usual: Callable[..., Any], place: int) -> Callable[..., Any]:
    """`usual` makes a dask array of its argument at `place`."""

    @functools.wraps(usual)
    def from_array(*args: Any, **options: Any) -> Any:
        if place < len(args) <= place + 2 and holds_handle(args[place]):
            join_dask()
            label = str(options.get("name") or "").rpartition("-")[0] or "cells"
            options["name"] = f"{_persisting.NAME_PREFIX}{label}-{uuid.uuid4().hex}"
        return usual(*args, **options)

    return from_array


@only_for_speed
def _chunk_manager() -> Any:
    """Hooking this spares a plain opening the slow import of `dask.array`."""
    from xarray.namedarray.parallelcompat import list_chunkmanagers

    return type(list_chunkmanagers()["dask"])


@functools.cache
def watch_chunking() -> None:
    """xarray names dask's tasks after the path and its time of change, which it cannot tell for a
    URL. Dask would then answer a new opening with the cells, or the shape, of an old one."""
    manager = _chunk_manager()
    owner: Any = manager or importlib.import_module("dask.array")
    owner.from_array = _named_apart(owner.from_array, 1 if manager else 0)


def _reading_together(usual: Callable[..., Any]) -> Any:
    @functools.wraps(usual)
    def load(data: xr.Dataset | xr.DataTree, **options: Any) -> Any:
        groups = data.subtree if isinstance(data, xr.DataTree) else [data]
        with read_together({id(v): v for g in groups for v in g.variables.values()}.values()):
            return usual(data, **options)

    return load


@functools.cache
def watch_loading() -> None:
    """xarray asks for a variable only once it has the one before."""
    for kind in (xr.Dataset, xr.DataTree):
        kind.load = _reading_together(kind.load)  # type: ignore[method-assign]
