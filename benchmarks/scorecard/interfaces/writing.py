"""Cases that write new datasets, or append to them."""

import contextlib
import itertools
import time
from typing import Any

import adios2
import netCDF4
import numpy as np
import xarray as xr
import zarrs  # noqa: F401

import upwell
from scorecard.interfaces.cases import ALL, TREES, ZARRS, Job, case, nothing, same
from scorecard.interfaces.data import DIMS, SAMPLE_CHUNKS, SAMPLES, SMALL, cells, dataset, tree
from scorecard.interfaces.selecting import scheduler
from scorecard.interfaces.stores import handle, ice, load, path_of, repository, save, url
from upwell import to_upwell


def writing(store: str, data: Any, chunks: Any, path: str, wanted: np.ndarray) -> Job:
    save("zarrs" if store == "tensorstore" else store, "out0", dataset(1, SMALL, 4), SMALL)
    return Job(
        lambda: save(store, "out", data, chunks),
        lambda _: same(handle(store, "out", path, 0)(...), wanted),
        repeat=False,
    )


@case("write-1GB", nothing, ALL, False)
@case("write-1GB-workers", nothing, ZARRS, True)
def writing_much(store: str, workers: bool) -> Job:
    scheduler(store, workers)
    wanted = cells(range(SAMPLES[0]), 7, *SAMPLES[1:])
    return writing(store, dataset(8, SAMPLES, 4), SAMPLE_CHUNKS, "v7", wanted)


@case("write-5", nothing, TREES, 5)
@case("write-500", nothing, TREES, 500)
def writing_little(store: str, count: int) -> Job:
    data = dataset(count, SMALL)
    return writing(store, data, SMALL, "v4", data.v4.values)


@case("write-tree-200", nothing, TREES)
def writing_a_tree(store: str) -> Job:
    return writing(store, tree(200), (4, 8, 16), "m1/r99/v0", cells(range(4), 0, 8, 16))


@case("append-xarray", nothing, ("upwell", "zarrs", "icechunk"))
def appending_with_xarray(store: str) -> Job:
    """200 steps of 50 variables, or as many as fit in 15 s."""
    data = dataset(50, (201, 90, 180))
    save(store, "out", data.isel(time=[0]), (1, 90, 180))
    path = path_of(store, "out")
    repo = repository(path) if store == "icechunk" else None

    def run() -> None:
        end = time.monotonic() + 15
        for job.count in itertools.takewhile(lambda _: time.monotonic() < end, range(1, 201)):
            step = data.isel(time=[job.count])
            if store == "upwell":
                to_upwell(step, url("out"), append_dim="time")
            elif repo:
                ice().xarray.to_icechunk(
                    step, session := repo.writable_session("main"), append_dim="time"
                )
                session.commit("step")
            else:
                step.to_zarr(path, append_dim="time")

    def check(_: None) -> None:
        xr.testing.assert_equal(load(store, "out").v49, data.v49[: job.count + 1])

    job = Job(run, check, repeat=False)
    return job


@case("append", nothing, ("upwell", "netcdf", "adios2"))
def appending(store: str) -> Job:
    """200 steps of 50 variables, through the store's own interface. ADIOS2 does not compress."""
    data = {str(key): array.values for key, array in dataset(50, (200, 90, 180)).items()}
    path = path_of(store, "out").with_suffix(".bp" if store == "adios2" else ".nc")

    def run() -> None:
        with contextlib.ExitStack() as stack:
            if store == "upwell":
                group = upwell.connect().create_group("out")
                for key in data:
                    group.create_array(key, (0, 90, 180), "f4", dims=DIMS)
                for t in range(200):
                    group.append({key: array[t] for key, array in data.items()})
            elif store == "netcdf":
                file = stack.enter_context(netCDF4.Dataset(path, "w"))
                for dim, length in zip(DIMS, (None, 90, 180), strict=True):
                    file.createDimension(dim, length)
                for key in data:
                    file.createVariable(key, "f4", DIMS, compression="blosc_zstd", complevel=1)
                for t in range(200):
                    for key, array in data.items():
                        file[key][t] = array[t]
                    file.sync()
            else:
                stream = stack.enter_context(adios2.Stream(str(path), "w"))
                for t, _ in enumerate(stream.steps(200)):
                    for key, array in data.items():
                        stream.write(key, array[t], (90, 180), (0, 0), (90, 180))

    def check(_: None) -> None:
        if store != "adios2":
            return same(handle(store, "out", "v49")(...), data["v49"])
        with adios2.FileReader(str(path)) as file:
            same(file.read("v49", step_selection=[0, 200]).reshape(200, 90, 180), data["v49"])
        return None

    return Job(run, check, 200, repeat=False)


@case("append-long", nothing, ("upwell", "netcdf"))
def appending_to_a_long_run(store: str) -> Job:
    """100 steps of one station, after 400,000."""
    length, path = 400_000, path_of(store, "out")
    steps = np.arange(length + 100)
    data = xr.Dataset({"v0": ("time", steps / 8)}, {"time": steps}).isel(time=slice(length))
    if store == "upwell":
        to_upwell(data, url("out"))
        target = upwell.connect()["out"]
    else:
        data.to_netcdf(path, unlimited_dims="time")
        target = netCDF4.Dataset(path, "a")

    def run() -> None:
        for t in steps[length:]:
            if store == "upwell":
                target.append({"time": t, "v0": t / 8})
            else:
                target["time"][t], target["v0"][t] = t, t / 8
                target.sync()

    return Job(run, lambda _: same(target["v0"][:], steps / 8), 100, repeat=False)
