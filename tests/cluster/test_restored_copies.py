"""A restored copy has all that guarded its original."""

import netCDF4
import numpy as np
import pytest
import xarray as xr
from test_access import add

import upwell

QUIETLY = {"workers": 1, "progress": False}


@pytest.fixture
def files(tmp_path):
    (tmp_path / "files").mkdir()
    return tmp_path / "files"


@pytest.fixture
def cluster(make_cluster, files):
    return make_cluster(sources=files)


@pytest.fixture
def copy_sea(cluster, tmp_path):
    def copy(meanwhile=lambda: None):
        cluster.run("backup", tmp_path / "backup")
        meanwhile()
        cluster.run("restore", tmp_path / "backup", "sea", "--as", "copy")
        return cluster.connect()["copy/v"]

    return copy


def days(steps, width=2):
    return xr.Dataset({"v": (("time", "x"), np.outer(steps, np.ones(width)).astype("f4"))})


def test_it_has_the_checksums_that_were_taken_after_attaching(cluster, files, copy_sea):
    # So many chunks are too costly to read while the manifest is made.
    with netCDF4.Dataset(path := files / "a.nc", "w") as file:
        file.createDimension("x", 80_000)
        file.createVariable("v", "i4", "x", chunksizes=[1], zlib=True)[:] = np.arange(80_000)
    upwell.attach_files(path, cluster.connect(), "sea", **QUIETLY)
    assert copy_sea(lambda: path.chmod(0o440))[10] == 10


def test_it_has_the_checksums_of_long_chunks(cluster, files, copy_sea):
    for last, steps in (("a.nc", range(5)), ("b.nc", range(5, 20))):
        encoding = {"v": {"chunksizes": (4, 100_000)}}
        days(steps, 100_000).to_netcdf(files / last, unlimited_dims="time", encoding=encoding)
    db, chunks = cluster.connect(), {"time": 64, "x": 100_000}
    upwell.import_files(files / "a.nc", db, "sea", chunks=chunks, **QUIETLY)
    upwell.attach_files(files / "b.nc", db, "sea", append=True, **QUIETLY)
    assert copy_sea(lambda: (files / "b.nc").chmod(0o440))[10, 0] == 10


def test_it_knows_which_steps_are_not_those_of_its_store(cluster, files, copy_sea):
    db, store = cluster.connect(), files / "a.zarr"
    days(range(4)).to_zarr(store, zarr_format=2, encoding={"v": {"chunks": (1, 2)}})
    upwell.attach_files(store, db, "sea", **QUIETLY).append({"v": -np.ones((2, 2))})
    assert copy_sea()[:, 0].tolist() == [0, 1, 2, 3, -1, -1]
    days(range(4, 8)).to_zarr(store, append_dim="time")
    with pytest.raises(ValueError, match="no longer how"):
        upwell.attach_files(store, db, "copy", append=True, **QUIETLY)


def test_a_user_restores_nothing_under_labels_that_it_cannot_see(cluster, tmp_path):
    db, ana = cluster.connect(), add(cluster, "ana", "--write=run/waves", "--read=run/waves")
    for path in ("run/time", "run/waves/height"):
        db.create_array(path, 2, "f8", dims="time")[:] = [0, 1]
    cluster.run("backup", tmp_path / "backup")
    db.delete("run/waves")
    db["run/time"][:] = [10, 11]
    done = cluster.run(
        "restore", tmp_path / "backup", "run/waves", "--credentials", ana, check=False
    )
    assert "may not read 'run/time'" in done.stderr and "run/waves" not in db
