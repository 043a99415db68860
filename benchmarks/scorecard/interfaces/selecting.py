"""Cases that read points, maps and series, or compute with dask."""

import functools
import logging
from collections.abc import Callable
from typing import Any

import dask
import distributed
import numpy as np
import xarray as xr
import zarrs  # noqa: F401

import upwell
from scorecard.interfaces.cases import ALL, CORES, TREES, ZARRS, Job, Place, case, same
from scorecard.interfaces.data import (
    DIMS,
    FIELD,
    FIELD_CHUNKS,
    SAMPLES,
    SERIES_CHUNKS,
    dataset,
    field,
    patterns,
)
from scorecard.interfaces.processes import in_child
from scorecard.interfaces.stores import configure, handle, load, save, save_everywhere


def fields() -> None:
    def fill() -> None:
        save_everywhere("field", dataset(2, FIELD, 5), FIELD_CHUNKS)
        array = upwell.connect()["field/v1"]
        assert array.chunks == FIELD_CHUNKS
        array.add_layout(dict(zip(DIMS, SERIES_CHUNKS, strict=True)))
        for store in TREES[1:]:
            save(store, "series", field()[["v1"]], SERIES_CHUNKS)

    field()
    in_child(fill)


def scattered(count: int) -> tuple[np.ndarray, ...]:
    random = np.random.default_rng([Place.seed, 1])
    return tuple(random.integers(length, size=count) for length in FIELD)


def reads(read: Callable[..., Any], keys: list[Any], variable: str = "v0") -> Job:
    wanted = [field()[variable].values[key] for key in keys]
    return Job(lambda: [read(key) for key in keys], lambda got: same(got, wanted), len(keys))


@case("point", fields, ALL, 3)
@case("map", fields, ALL, 1)
def random_reads(store: str, rank: int) -> Job:
    keys = zip(*(at.tolist() for at in scattered(30 if Place.cold else 100)[:rank]), strict=True)
    return reads(handle(store, "field", "v0"), list(keys))


@case("point-xarray", fields, ALL, 3)
@case("map-xarray", fields, ALL, 1)
def random_reads_of_xarray(store: str, rank: int) -> Job:
    array = load(store, "field", cache_bytes=768 << 20).v0
    keys = zip(*(at.tolist() for at in scattered(100)[:rank]), strict=True)
    return reads(lambda key: array[key].values, list(keys))


@case("map-sweep", fields, ALL)
def maps_in_order(store: str) -> Job:
    return reads(handle(store, "field", "v0"), list(range(400)))


@case("series", fields, ALL)
def series(store: str) -> Job:
    return reads(handle(store, "field", "v0"), [np.s_[:, 20, 300]])


@case("series-layout", fields, ALL)
def series_from_a_second_copy(store: str) -> Job:
    read = handle(store, "field" if store == "upwell" else "series", "v1")
    return reads(read, [np.s_[:, y, x] for _, y, x in zip(*scattered(30), strict=True)], "v1")


@case("whole-variable", fields, ALL)
def whole_variable(store: str) -> Job:
    read = handle(store, "field", "v0", 0)
    return Job(lambda: read(...), lambda got: same(got, field().v0.values))


@case("observations-10000", fields, ZARRS, DIMS, 10_000)
@case("stations-1000", fields, ZARRS, DIMS[1:], 1_000)
def vectorized(store: str, dims: tuple[str, ...], count: int) -> Job:
    array = load(store, "field", cache_bytes=768 << 20).v0
    places = dict(zip(DIMS, scattered(count), strict=True))
    picks = {dim: xr.DataArray(places[dim], dims="obs") for dim in dims}
    wanted = field().v0.isel(picks).values
    return Job(lambda: array.isel(picks).values, lambda got: same(got, wanted))


def scheduler(store: str, workers: bool) -> None:
    if workers:
        client = distributed.Client(
            n_workers=CORES, threads_per_worker=4 if Place.cold else 1, memory_limit=0,
            dashboard_address=None, host="127.0.0.1", silence_logs=logging.ERROR,
            local_directory=str(Place.run / "dask"),
        )  # fmt: skip
        client.run(configure, store, Place.cold)
        client.run(setattr, Place, "seed", Place.seed)
        client.run(patterns, *SAMPLES[1:])
    elif Place.cold and store != "upwell":  # Without read-ahead, only threads hide the latency.
        dask.config.set(num_workers=32)


def monthly(data: xr.Dataset) -> xr.Dataset:
    return data.groupby("time.month").mean()


def time_mean(data: xr.Dataset) -> xr.Dataset:
    return data.mean("time")


@case("dask-mean", fields, ALL, time_mean, False)
@case("dask-mean-workers", fields, ALL, time_mean, True)
@case("dask-climatology", fields, ALL, monthly, False)
def analysis(store: str, reduce: Callable[..., Any], workers: bool) -> Job:
    scheduler(store, workers)
    data = load(store, "field", {})

    def check(got: xr.Dataset) -> None:
        wanted = reduce(field().isel(lat=slice(None, None, 30)).astype("f8"))
        same(got[list(wanted)].to_array()[..., ::30, :], wanted.to_array(), 1e-5)

    return Job(lambda: reduce(data).compute(), check)


@case("node-mean", fields, ("upwell", "zarrs", "tensorstore"))
def mean_on_the_nodes(store: str) -> Job:
    job = analysis(store, time_mean, False)
    if store == "upwell":
        job.run = functools.partial(load(store, "field").upwell.mean, "time")
    return job


@case("dask-rechunk", fields, ZARRS)
def rechunk(store: str) -> Job:
    data, chunks = load(store, "field", {})[["v0"]].drop_encoding(), (1461, 18, 20)
    return Job(
        lambda: save(
            store, "out", data.chunk(dict(zip(DIMS, chunks, strict=True))), chunks, own_chunks=False
        ),
        lambda _: same(handle(store, "out", "v0", 0)(...), field().v0.values),
        repeat=False,
    )
