"""Cases that open datasets and trees, or start a program."""

import subprocess
import sys
from collections.abc import Callable
from typing import Any

import netCDF4
import xarray as xr
import zarrs  # noqa: F401

from scorecard.interfaces.cases import ALL, TREES, Job, Place, case, nothing, same
from scorecard.interfaces.data import DIMS, SMALL, cells, dataset, tree
from scorecard.interfaces.processes import in_child, together
from scorecard.interfaces.stores import load, path_of, save, save_everywhere, source_of


def catalog() -> None:
    def fill() -> None:
        for name, count in {"first": 1, "few": 5, "many": 500}.items():
            save_everywhere(name, dataset(count, SMALL), SMALL)

    in_child(fill)


def trees() -> None:
    def fill(store: str) -> None:
        save(store, "first", dataset(1, SMALL), SMALL)
        if store != "netcdf":
            return save(store, "tree", tree(1000), (4, 8, 16))
        with netCDF4.Dataset(path_of(store, "tree"), "w") as file:  # xarray takes minutes.
            groups = [file.createGroup(leaf.path) for leaf in tree(1000).leaves]
            for group in groups:
                for dim, length in zip(DIMS, (4, 8, 16), strict=True):
                    group.createDimension(dim, length)
                group.createVariable("time", "i8", "time").units = "days since 2020-01-01"
                group.createVariable("v0", "f4", DIMS)
            for group in groups:
                group["time"][:], group["v0"][:] = range(4), cells(range(4), 0, 8, 16)
        return None

    in_child(lambda: together(len(TREES), lambda i: lambda: fill(TREES[i]))())


@case("open-5", catalog, TREES, "few", 5, None)
@case("open-500", catalog, TREES, "many", 500, None)
@case("open-500-dask", catalog, TREES, "many", 500, {})
def opening(store: str, name: str, count: int, chunks: Any) -> Job:
    load(store, "first", chunks)

    def run() -> xr.Dataset:
        with load(store, name, chunks) as data:
            return data

    return Job(run, lambda data: same(data[f"v{count - 1}"], cells(range(4), count - 1, 45, 90)))


@case("open-tree-1000", trees, TREES)
def opening_a_tree(store: str) -> Job:
    load(store, "first")

    def run() -> xr.DataTree:
        source, options = source_of(store, "tree")
        return xr.open_datatree(source, **options)

    return Job(run, lambda got: same(got["m9/r99/v0"], cells(range(4), 0, 8, 16)), repeat=False)


@case("step-of-500", catalog, ALL)
def one_step_of_all(store: str) -> Job:
    data, wanted = load(store, "many"), dataset(500, SMALL).isel(time=2)
    return Job(lambda: data.isel(time=2).load(), lambda got: xr.testing.assert_equal(got, wanted))


def python(code: str) -> Callable[[], str]:
    words = [sys.executable, "-W", "ignore", "-c", code]
    return lambda: subprocess.check_output(words, text=True, stderr=subprocess.DEVNULL)


@case("import-package", catalog, ("upwell", "zarr", "icechunk", "tensorstore", "netCDF4"))
def importing_the_package(store: str) -> Job:
    return Job(python(f"import {store}"), str)


@case("first-answer", catalog, ("upwell", "zarr", "tensorstore", "netCDF4"))
def first_answer(store: str) -> Job:
    files, spec = path_of("zarrs", "few"), {"driver": "zarr3"}
    code = {
        "upwell": f"connect({Place.address!r})['few/v0'][1, 2, 80]",
        "zarr": f"open_array('{files}/v0')[1, 2, 80]",
        "tensorstore": f"open({spec | {'kvstore': f'file://{files}/v0/'}}).result()[1, 2, 80]"
        ".read().result()",
        "netCDF4": f"Dataset('{path_of('netcdf', 'few')}')['v0'][1, 2, 80]",
    }[store]
    run = python(f"import {store}; print(float({store}.{code}))")
    return Job(run, lambda got: same(float(got), cells(1, 0, 45, 90)[0, 2, 80]))


@case("first-answer-xarray", catalog, ("upwell", "zarrs", "netcdf"))
def first_answer_of_xarray(store: str) -> Job:
    source = source_of(store, "few")[0]
    run = python(f"import xarray; print(float(xarray.open_dataset('{source}').v0[1, 2, 80]))")
    return Job(run, lambda got: same(float(got), cells(1, 0, 45, 90)[0, 2, 80]))


@case("up-write-read", nothing, ("upwell", "zarr"))
def from_nothing(store: str) -> Job:
    out, use = Place.root() / "out", "a[0] = 7; print(a[0, 0])"
    code = {
        "upwell": f"with upwell.local_cluster(directory='{out}', tls='on') as c: "
        f"a = c.create_array('a', (9, 9), 'f4'); {use}",
        "zarr": f"a = zarr.create_array('{out}', shape=(9, 9), dtype='f4'); {use}",
    }[store]
    return Job(python(f"import {store}\n{code}"), lambda got: same(float(got), 7), repeat=False)
