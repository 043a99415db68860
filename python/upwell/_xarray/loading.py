"""Reads the variables of a dataset at once, where xarray would wait for one after another."""

import contextlib
from collections.abc import Iterable, Iterator

import xarray as xr

from upwell._xarray import cells
from upwell._xarray.layers import Layers, lazy_data


@contextlib.contextmanager
def read_together(variables: Iterable[xr.Variable]) -> Iterator[None]:
    """Within the block, loading these gives cells that were read at its start."""
    found = [layers for variable in variables if (layers := Layers.of(lazy_data(variable)))]
    reads = [(layers.cells, layers.key) for layers in found] if len(found) > 1 else []
    token = cells.early.set(cells.read_each(reads))
    try:
        yield
    finally:
        cells.early.reset(token)
