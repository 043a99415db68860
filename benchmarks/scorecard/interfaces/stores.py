"""Opens and saves a dataset in each store, with the same chunks and the same codec."""

import functools
import os
import warnings
from collections.abc import Callable
from pathlib import Path
from typing import Any

import dask.array as da
import netCDF4
import tensorstore as ts
import xarray as xr
import zarr
import zarrs  # noqa: F401
from xarray.core import indexing

import upwell
from scorecard.interfaces.cases import TREES, Place
from scorecard.interfaces.data import DIMS
from upwell import to_upwell

BLOSC = zarr.codecs.BloscCodec(cname="zstd", clevel=1, shuffle="shuffle", blocksize=256 << 10)


def url(name: str) -> str:
    return f"upwell://{Place.address}/{name}"


def path_of(store: str, name: str) -> Path:
    return Place.root() / (name + {"icechunk": ".ice", "netcdf": ".nc"}.get(store, ".zarr"))


def configure(store: str, cold: bool) -> None:
    threads = 64 if cold else None
    settings: dict[str, Any] = {"async.concurrency": 64, "threading.max_workers": threads}
    if store == "zarrs":
        settings["codec_pipeline.path"] = "zarrs.ZarrsCodecPipeline"
        settings["codec_pipeline.chunk_concurrent_maximum"] = threads
        if cold:
            os.environ["RAYON_NUM_THREADS"] = "64"
    zarr.config.set(settings)
    warnings.simplefilter("ignore")


@functools.cache
def ice() -> Any:
    """Icechunk hangs in a fork of a process that has imported it."""
    import icechunk.xarray

    icechunk.set_logs_filter("error")
    return icechunk


def repository(path: Path) -> Any:
    icechunk, prefix = ice(), f"file://{Place.run}/"
    config = icechunk.RepositoryConfig.default()
    files = icechunk.local_filesystem_store(str(Place.run))
    config.set_virtual_chunk_container(icechunk.VirtualChunkContainer(prefix, files))
    storage = icechunk.local_filesystem_storage(str(path))
    begin = icechunk.Repository.open if path.exists() else icechunk.Repository.create
    return begin(storage, config, authorize_virtual_chunk_access={prefix: None})


@functools.cache
def tensor_context(cache_bytes: int) -> ts.Context:
    settings = {"file_io_concurrency": {"limit": 64}, "file_io_sync": False}
    return ts.Context(settings | {"cache_pool": {"total_bytes_limit": cache_bytes}})


@functools.cache
def tensor(path: str, cache_bytes: int = 0) -> ts.TensorStore:
    """Its cache is checked at every read, so it is as fresh as the others."""
    spec = {"driver": "zarr3", "kvstore": f"file://{path}/"}
    return ts.open(spec, context=tensor_context(cache_bytes)).result()


class TensorCells(xr.backends.BackendArray):
    def __init__(self, path: Path, like: Any, cache_bytes: int = 0) -> None:
        self.args, self.shape, self.dtype = (str(path), cache_bytes), like.shape, like.dtype

    def __getitem__(self, key: Any) -> Any:
        array = tensor(*self.args)
        view = array.vindex if isinstance(key, indexing.VectorizedIndexer) else array.oindex
        spans = zip(key.tuple, self.shape, strict=True)
        items = (slice(*i.indices(n)) if isinstance(i, slice) else i for i, n in spans)
        return view[tuple(items)].read().result()

    def __setitem__(self, key: Any, value: Any) -> None:
        tensor(*self.args)[key].write(value, can_reference_source_data_indefinitely=True).result()


def source_of(store: str, name: str) -> tuple[Any, dict[str, Any]]:
    if store == "upwell":
        return url(name), {"engine": "upwell"}
    if store == "icechunk":
        session = repository(path_of(store, name)).readonly_session("main")
        return session.store, {"engine": "zarr", "consolidated": False, "zarr_format": 3}
    if store == "netcdf":
        return path_of(store, name), {"engine": "netcdf4"}
    return path_of(store, name), {"engine": "zarr", "zarr_format": 3}


def load(store: str, name: str, chunks: Any = None, cache_bytes: int = 0) -> xr.Dataset:
    source, options = source_of(store, name)
    if store != "tensorstore":
        return xr.open_dataset(source, chunks=chunks, cache=False, **options)
    data = xr.open_dataset(source, cache=False, **options)
    for key, array in data.items():
        cells: Any = indexing.LazilyIndexedArray(TensorCells(source / key, array, cache_bytes))
        array.variable._data = cells
    return data if chunks is None else data.chunk(chunks or data.v0.encoding["preferred_chunks"])


def handle(
    store: str, name: str, variable: str, cache_bytes: int = 768 << 20
) -> Callable[..., Any]:
    """Reads through the store's own interface. TensorStore's cache is the nodes' total memory."""
    if store == "upwell":
        ours: upwell.Array = upwell.connect(Place.address)[f"{name}/{variable}"]
        return ours.__getitem__
    if store == "tensorstore":
        array = tensor(str(path_of(store, name) / variable), cache_bytes)
        return lambda key: array[key].read().result()
    if store == "netcdf":
        (file := netCDF4.Dataset(path_of(store, name))).set_auto_mask(False)
        file[variable].set_var_chunk_cache(cache_bytes, 4001)
        return lambda key: file[variable][key]
    return zarr.open_array(source_of(store, name)[0], path=variable, mode="r").__getitem__


def encoding(store: str, data: Any, chunks: Any) -> dict[str, Any]:
    if isinstance(data, xr.DataTree):
        return {node.path: encoding(store, node.dataset, chunks) for node in data.subtree}
    if store == "netcdf":
        own = {"compression": "blosc_zstd", "complevel": 1, "blosc_shuffle": 1}
        return {k: own | {"chunksizes": chunks} for k, v in data.items() if v.nbytes > 4096}
    return {key: {"compressors": [BLOSC], "chunks": chunks} for key in data}


def save(store: str, name: str, data: Any, chunks: Any, own_chunks: bool = True) -> None:
    """Upwell chooses `chunks` by itself, if `own_chunks`."""
    path, is_tree = path_of(store, name), isinstance(data, xr.DataTree)
    how = {"encoding": encoding(store, data, chunks)}
    if store == "upwell":
        to_upwell(
            data, url(name), chunks=None if own_chunks else dict(zip(DIMS, chunks, strict=True))
        )
    elif store == "netcdf":
        data.to_netcdf(path, engine="netcdf4", **how)
    elif store == "zarrs":
        data.to_zarr(path, consolidated=False, **how)  # Or a tree does it for each group.
        zarr.consolidate_metadata(path)
    elif store == "tensorstore":
        data.to_zarr(path, compute=False, **how)
        targets = [TensorCells(path / key, array) for key, array in data.items()]
        da.store([array.data for array in data.values()], targets, lock=False)
    else:
        session = repository(path).writable_session("main")
        if is_tree:
            data.to_zarr(session.store, consolidated=False, **how)
        else:
            ice().xarray.to_icechunk(data, session, **how)
        session.commit("all")


def save_everywhere(name: str, data: Any, chunks: Any) -> None:
    for store in TREES:
        save(store, name, data, chunks)
