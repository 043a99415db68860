"""Cases that import, export, attach, back up, restore, and read an archive."""

import os
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
import xarray as xr
import zarrs  # noqa: F401
from support.command import upwell as command

import upwell
from scorecard.interfaces.cases import Job, Place, case, same
from scorecard.interfaces.data import FIELD, FIELD_CHUNKS, field
from scorecard.interfaces.processes import in_child
from scorecard.interfaces.selecting import scheduler, time_mean
from scorecard.interfaces.stores import handle, ice, load, path_of, repository, save
from upwell import attach_files, export_files, import_files


def files() -> None:
    """One variable of 379 MB: in each store, and as monthly deflated files. Also 365 daily ones."""

    def fill() -> None:
        data, deflate = field()[["v0"]], {"zlib": True, "complevel": 1, "shuffle": True}
        for store in ("upwell", "zarrs"):
            save(store, "field", data, FIELD_CHUNKS)
        how: dict[str, Any] = {"v0": deflate | {"chunksizes": (1, 180, 360)}}
        how |= {"time": {"units": "days since 2020-01-01"}}
        days = [data.isel(time=[t]) for t in range(365)]
        months = [month for _, month in data.resample(time="MS")]
        for name, parts in {"daily": days, "monthly": months}.items():
            (directory := Place.root() / name).mkdir()
            for i, part in enumerate(parts):
                part.to_netcdf(directory / f"{i:03}.nc", encoding=how, unlimited_dims="time")
        command("backup", Place.root() / "backup")

    field()
    in_child(fill)


def copying(store: str, run: Callable[[], Any], steps: int = FIELD[0]) -> Job:
    wanted, _ = field().v0.values[:steps], ice()
    return Job(run, lambda _: same(handle(store, "out", "v0", 0)(...), wanted), repeat=False)


def joined(name: str, **options: Any) -> xr.Dataset:
    options |= {"data_vars": "minimal", "coords": "minimal", "compat": "override"}
    paths = sorted((Place.root() / name).iterdir())
    return xr.open_mfdataset(paths, combine="nested", concat_dim="time", **options)


@case("import-netcdf", files, ("upwell", "zarrs", "icechunk"), "monthly", 1461)
@case("import-365-files", files, ("upwell", "zarrs", "icechunk"), "daily", 365)
def importing_netcdf(store: str, name: str, steps: int) -> Job:
    scheduler(store, workers=store != "upwell")

    def run() -> None:
        if store == "upwell":
            import_files(Place.root() / name, upwell.connect(), "out")
        else:
            data = joined(name, parallel=True, chunks={"time": -1}).drop_encoding()
            save(store, "out", data.chunk(time=30), FIELD_CHUNKS)

    return copying(store, run, steps)


def copy_zarr(store: str) -> None:
    save(store, "out", load(store, "field", {"time": 20}).drop_encoding(), FIELD_CHUNKS)


@case("import-zarr", files, ("upwell", "zarrs", "tensorstore"))
def importing_zarr(store: str) -> Job:
    if store != "upwell":
        return copying(store, lambda: copy_zarr(store))
    return copying(store, lambda: import_files(path_of("zarrs", "field"), upwell.connect(), "out"))


@case("export-zarr", files, ("upwell", "zarrs", "tensorstore"))
def exporting_zarr(store: str) -> Job:
    if store != "upwell":
        return copying(store, lambda: copy_zarr(store))
    target = path_of("zarrs", "out")
    return copying("zarrs", lambda: export_files(upwell.connect()["field"], target))


@case("export-netcdf", files, ("upwell", "zarrs"))
def exporting_netcdf(store: str) -> Job:
    def run() -> None:
        if store == "upwell":
            return export_files(upwell.connect()["field"], path_of("netcdf", "out"))
        how = {"zlib": True, "complevel": 1, "shuffle": True, "chunksizes": FIELD_CHUNKS}
        load(store, "field", {}).to_netcdf(path_of("netcdf", "out"), encoding={"v0": how})
        return None

    return copying("netcdf", run)


def attach(store: str, name: str) -> None:
    if store == "upwell":
        attach_files(Place.root() / name, upwell.connect(), "out")
        return
    import virtualizarr
    from obspec_utils.registry import ObjectStoreRegistry
    from obstore.store import LocalStore

    source, registry = Place.root() / name, ObjectStoreRegistry({"file:///": LocalStore()})
    if source.suffix == ".zarr":
        parser = virtualizarr.parsers.ZarrParser()
        data = virtualizarr.open_virtual_dataset(f"file://{source}", registry, parser)
    else:
        data = virtualizarr.open_virtual_mfdataset(
            [f"file://{path}" for path in sorted(source.iterdir())], registry,
            virtualizarr.parsers.HDFParser(), combine="nested", concat_dim="time",
            coords="minimal", compat="override",
        )  # fmt: skip
    data.vz.to_icechunk(
        (session := repository(path_of(store, "out")).writable_session("main")).store
    )
    session.commit("references")


@case("attach-netcdf", files, ("upwell", "icechunk"), "monthly", 1461)
@case("attach-365-files", files, ("upwell", "icechunk"), "daily", 365)
@case("attach-zarr", files, ("upwell", "icechunk"), "field.zarr", 1461)
def attaching(store: str, name: str, steps: int) -> Job:
    import virtualizarr.parsers  # noqa: F401

    return copying(store, lambda: attach(store, name), steps)


@case("attached-mean", files, ("upwell", "icechunk", "netcdf"))
def mean_of_attached_files(store: str) -> Job:
    if store != "netcdf":
        attach(store, "monthly")
    data = joined("monthly") if store == "netcdf" else load(store, "out", {})
    wanted = field().v0.mean("time", dtype="f8")
    return Job(lambda: data.v0.mean("time").values, lambda got: same(got, wanted, 1e-5))


def sync(path: Path) -> None:
    def one(file: Path) -> None:
        os.fsync(descriptor := os.open(file, os.O_RDONLY))
        os.close(descriptor)

    with ThreadPoolExecutor(16) as pool:
        list(pool.map(one, [path, *path.rglob("*")]))


def copy_and_sync(target: Path) -> None:
    subprocess.run(["cp", "-r", "--reflink=never", path_of("zarrs", "field"), target], check=True)
    sync(target)


@case("backup", files, ("upwell", "cp+fsync"))
def backing_up(store: str) -> Job:
    out = path_of("zarrs", "out")
    if store != "upwell":
        return copying("zarrs", lambda: copy_and_sync(out))
    return Job(
        lambda: command("backup", out),
        lambda _: same(upwell.open_archive(out)["field/v0"][...], field().v0.values),
        repeat=False,
    )


@case("restore", files, ("upwell", "cp+fsync"))
def restoring(store: str) -> Job:
    if store != "upwell":
        return backing_up(store)
    return copying(store, lambda: command("restore", Place.root() / "backup", "field", "--as=out"))


@case("archive-first-map", files, ("upwell", "zarrs"), lambda v: v[700], None)
@case("archive-series", files, ("upwell", "zarrs", "tensorstore"), lambda v: v[:, 20, 300], None)
@case("archive-mean", files, ("upwell", "zarrs", "tensorstore"), time_mean, {})
def reading_an_archive(store: str, select: Callable[..., Any], chunks: Any) -> Job:
    """Opens a backup with no cluster, and reads from it."""
    scheduler(store, workers=False)
    wanted = select(field().v0.astype("f8"))

    def run() -> np.ndarray:
        if store != "upwell":
            return np.asarray(select(load(store, "field", chunks).v0))
        archive = upwell.open_archive(Place.root() / "backup")
        return np.asarray(select(xr.open_dataset(archive["field"], chunks=chunks).v0))

    return Job(run, lambda got: same(got, wanted, 1e-5))
