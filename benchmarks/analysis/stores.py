"""The same dataset in Upwell and in its peers, all over one throttled archive."""

import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any

import icechunk
import numpy as np
import tensorstore
import xarray as xr
import zarr
from icechunk.xarray import to_icechunk
from xarray.backends import BackendArray
from xarray.core import indexing

STORES = ("Upwell", "Zarr", "TensorStore", "Icechunk")

icechunk.set_logs_filter("error")  # It warns of several writers on a file system.

Opener = Callable[..., xr.Dataset]  # Takes `chunks`.


@functools.cache
def _tensorstore(path: str) -> Any:
    context = {"file_io_concurrency": {"limit": 256}}
    return tensorstore.open({"driver": "zarr3", "kvstore": f"file://{path}/", "context": context})


class _TensorStoreCells(BackendArray):
    def __init__(self, path: Path, like: xr.Variable) -> None:
        self.path, self.shape, self.dtype = str(path), like.shape, like.dtype

    def _read(self, key: Any) -> Any:
        return np.asarray(_tensorstore(self.path).result().oindex[key].read().result())

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        outer = indexing.IndexingSupport.OUTER
        return indexing.explicit_indexing_adapter(key, self.shape, outer, self._read)


def open_zarr(archive: Path, chunks: Any) -> xr.Dataset:
    zarr.config.set({"async.concurrency": 64, "threading.max_workers": 256})
    dataset: xr.Dataset = xr.open_zarr(archive / "data.zarr", chunks=chunks)
    return dataset


def open_tensorstore(archive: Path, chunks: Any) -> xr.Dataset:
    dataset = open_zarr(archive, None)
    for name, array in dataset.items():
        cells = _TensorStoreCells(archive / "data.zarr" / str(name), array.variable)
        array.variable._data = indexing.LazilyIndexedArray(cells)  # type: ignore[assignment]
    preferred = next(iter(dataset.values())).encoding["preferred_chunks"]
    return dataset if chunks is None else dataset.chunk(preferred)


def open_icechunk(archive: Path, chunks: Any) -> xr.Dataset:
    repository = icechunk.Repository.open(icechunk.local_filesystem_storage(str(archive / "ice")))
    store = repository.readonly_session("main").store
    dataset: xr.Dataset = xr.open_zarr(store, chunks=chunks, consolidated=False)
    return dataset


def write_peers(dataset: xr.Dataset, archive: Path) -> None:
    """Requires a dataset that dask has in the chunks to be stored."""
    dataset.to_zarr(archive / "data.zarr")
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(archive / "ice")))
    session = repository.writable_session("main")
    to_icechunk(dataset, session)
    session.commit("all")


def openers(url: str, archive: Path) -> dict[str, Opener]:
    peers = (functools.partial(f, archive) for f in (open_zarr, open_tensorstore, open_icechunk))
    return dict(zip(STORES, (functools.partial(xr.open_dataset, url), *peers), strict=True))


class _MappedCells(BackendArray):
    def __init__(self, path: Path) -> None:
        cells = np.load(path, mmap_mode="r")
        self.path, self.shape, self.dtype = path, cells.shape, cells.dtype

    def __getitem__(self, key: indexing.ExplicitIndexer) -> Any:
        mapped = np.asarray(np.load(self.path, mmap_mode="r"))
        return indexing.apply_indexer(indexing.NumpyIndexingAdapter(mapped), key)


def in_memory(path: Path) -> Any:
    """The cells of a .npy file, which every process reads from the page cache without a copy."""
    return indexing.LazilyIndexedArray(_MappedCells(path))
