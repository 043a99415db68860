"""The datasets that the cases store and read."""

import functools
from typing import Any

import dask.array as da
import numpy as np
import xarray as xr
import zarrs  # noqa: F401

from scorecard.interfaces.cases import Place

DIMS = ("time", "lat", "lon")


@functools.cache
def patterns(ny: int, nx: int) -> np.ndarray:
    """Sea temperatures with noise, and about 35% land."""
    y, x = np.meshgrid(np.linspace(0, np.pi, ny), np.linspace(0, np.pi, nx), indexing="ij")
    noise = np.random.default_rng([Place.seed, 0]).standard_normal((11, ny, nx)) * 0.05
    sea = 275 + 25 * np.sin(y) + 3 * np.cos(x) + noise
    return np.where(np.sin(3 * x + 1) * np.cos(4 * y) > 0.2, np.nan, sea).astype("f4")


def cells(steps: Any, variable: int, ny: int, nx: int) -> np.ndarray:
    steps = np.ravel(steps)
    made = patterns(ny, nx)[(steps + variable) % 11]
    made += (np.float32(variable) + steps.astype("f4") / 128)[:, None, None]
    return np.asarray(made)


def dataset(variables: int, shape: tuple[int, int, int], lazy_steps: int = 0) -> xr.Dataset:
    nt, ny, nx = shape

    def one(v: int) -> Any:
        if not lazy_steps:
            return cells(np.arange(nt), v, ny, nx)
        steps = da.arange(nt, chunks=lazy_steps)[:, None, None]
        chunks, meta = (steps.chunks[0], ny, nx), np.empty((0, 0, 0), "f4")
        return steps.map_blocks(cells, v, ny, nx, chunks=chunks, meta=meta)

    attrs = {"units": "K", "long_name": "temperature"}
    coords = {
        "time": xr.date_range("2020-01-01", periods=nt),
        "lat": np.linspace(-89, 89, ny),
        "lon": np.linspace(0, 360, nx, endpoint=False),
    }
    return xr.Dataset({f"v{v}": (DIMS, one(v), attrs) for v in range(variables)}, coords)


def tree(groups: int) -> xr.DataTree:
    leaf = dataset(1, (4, 8, 16)).drop_vars(["lat", "lon"])
    return xr.DataTree.from_dict({f"m{g // 100}/r{g % 100}": leaf for g in range(groups)})


FIELD, FIELD_CHUNKS = (1461, 180, 360), (5, 180, 360)  # Twice 379 MB, in Upwell's own chunks.
SAMPLES, SAMPLE_CHUNKS = (64, 512, 1024), (1, 512, 1024)  # Eight times 134 MB.
SERIES_CHUNKS = (512, 16, 16)
SMALL = (4, 45, 90)


@functools.cache
def field() -> xr.Dataset:
    return dataset(2, FIELD)
