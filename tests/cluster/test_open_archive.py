"""Reading an archive or a backup with no cluster."""

import gc
import json
import multiprocessing
import os
import pickle
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from harness import upwell as command
from harness import wait_until
from test_archive import destination  # noqa: F401

import upwell

CELLS = np.random.default_rng(1).random((6, 40, 50), "f4")
OCEAN = xr.Dataset(
    {"sst": (("time", "y", "x"), CELLS, {"units": "K"})},
    coords={"time": xr.date_range("2027-01-01", periods=6), "y": np.arange(40.0)},
)


def store_ocean(cluster):
    db = cluster.connect()
    upwell.to_upwell(OCEAN, db.url("ocean"), chunks={"time": 1, "y": 16})
    return db


def files(folder):
    return {path: (path.stat().st_size, path.stat().st_mtime_ns) for path in folder.rglob("*")}


def children():
    lists = Path(f"/proc/{os.getpid()}/task").glob("*/children")
    return {pid for path in lists for pid in path.read_text().split()}


def test_a_stopped_clusters_archive_is_read_and_left_as_it_was(cluster):
    db, archive = store_ocean(cluster), cluster.dir / "archive"
    db["ocean/sst"].snapshot("first")
    db["ocean/sst"].add_layout(chunks={"time": 6, "y": 2})
    db["ocean/sst"][0] = 1
    db["ocean/sst"][0] = CELLS[0]
    db.flush()
    with pytest.raises(upwell.PermissionDenied, match="a cluster is running"):
        upwell.open_archive(archive)
    cluster.down()
    before = files(archive)

    store = upwell.open_archive(archive)
    sst = store["ocean/sst"]
    np.testing.assert_array_equal(sst[3, :20], CELLS[3, :20])
    np.testing.assert_array_equal(sst[:, 7, 9], CELLS[:, 7, 9])
    np.testing.assert_array_equal(store.open("ocean/sst", snapshot="first")[:], CELLS)
    assert sst.reduce("max") == CELLS.max()
    for options in ({}, {"chunks": {}}):
        xr.testing.assert_identical(xr.open_dataset(store.url("ocean"), **options).load(), OCEAN)
    with multiprocessing.get_context("spawn").Pool(1) as pool:
        np.testing.assert_array_equal(pool.apply(sst.read, (2,)), CELLS[2])
    for change in (lambda: sst.__setitem__(0, 0), lambda: store.delete("ocean"), store.flush):
        with pytest.raises(upwell.PermissionDenied, match="only for reading"):
            change()
    assert files(archive) == before


def test_each_moment_of_a_backup_opens(destination, cluster, tmp_path):  # noqa: F811
    db = store_ocean(cluster)
    cluster.run("backup", destination)
    others = children()
    first = upwell.open_archive(destination)
    (viewer,) = children() - others
    pickled, url = pickle.dumps(first["ocean/sst"]), first.url("ocean")
    version, made = first.moment.version, first.moment.backed_up
    del first
    gc.collect()
    wait_until(lambda: not Path(f"/proc/{viewer}").exists())
    db.delete("ocean")
    db.create_array("other", 3, "i2")[:] = 5
    cluster.run("backup", destination)
    cluster.down()

    newest = upwell.open_archive(destination)
    assert list(newest["other"][:]) == [5, 5, 5]
    assert "ocean" not in newest
    assert newest.moment.version > version
    assert newest.moment.backed_up >= made
    assert upwell.open_archive(destination, at=newest.moment.backed_up).moment == newest.moment
    np.testing.assert_array_equal(upwell.open_archive(destination, at=version)["ocean/sst"], CELLS)
    np.testing.assert_array_equal(pickle.loads(pickled)[:], CELLS)
    xr.testing.assert_identical(xr.open_dataset(url).load(), OCEAN)

    then = "--archive", destination, "--at", str(version)
    listed = command("ls", "--json", *then)
    assert "ocean/sst" in [array["name"] for array in json.loads(listed.stdout)["arrays"]]
    assert f"As of version {version}" in listed.stderr
    assert "float32" in command("info", "ocean/sst", *then).stdout
    export = [Path(sys.executable).with_name("upwell"), "export", "ocean", tmp_path / "out.nc"]
    subprocess.run([*export, *then], check=True)
    np.testing.assert_array_equal(xr.load_dataset(tmp_path / "out.nc").sst, CELLS)


def test_a_handle_does_not_read_another_recovery_at_the_same_path(cluster, tmp_path):
    array = cluster.connect().create_array("sst", 4, "i4")
    rehearsal, sent = tmp_path / "rehearsal", b""
    for value in (1, 2):
        array[:] = value
        cluster.run("backup", tmp_path / "backup")
        shutil.rmtree(rehearsal, ignore_errors=True)
        try:
            command("up", "--dir", rehearsal, "--from", tmp_path / "backup")
        finally:
            command("down", "--dir", rehearsal)
        os.utime(rehearsal / "archive/cluster", (0, 0))  # So that it counts as long stopped.
        sent = sent or pickle.dumps(upwell.open_archive(rehearsal / "archive")["sst"])
    gc.collect()
    with pytest.raises(upwell.NotFound):
        pickle.loads(sent)[:]


def test_attached_files_are_read_where_they_are(make_cluster, tmp_path):
    (tmp_path / "files").mkdir()
    OCEAN.to_netcdf(tmp_path / "files/ocean.nc")
    cluster = make_cluster(sources=tmp_path / "files")
    db = cluster.connect()
    upwell.attach_files([tmp_path / "files/ocean.nc"], name="ocean", cluster=db)
    db["ocean/sst"][1, 2] = 9
    expected = CELLS.copy()
    expected[1, 2] = 9
    cluster.run("backup", tmp_path / "backup")
    cluster.down()
    np.testing.assert_array_equal(upwell.open_archive(tmp_path / "backup")["ocean/sst"], expected)


def test_what_is_missing_is_an_error(cluster, tmp_path):
    with pytest.raises(upwell.NotFound, match="no finished backup"):
        upwell.open_archive(tmp_path / "typo")
    assert not (tmp_path / "typo").exists()
    store_ocean(cluster)
    cluster.run("backup", tmp_path / "backup")
    with pytest.raises(upwell.NotFound, match="keeps no moment"):
        upwell.open_archive(tmp_path / "backup", at=1)
    max(tmp_path.glob("backup/shards/*/*"), key=lambda path: path.stat().st_size).unlink()
    with pytest.raises(upwell.DataLoss):
        upwell.open_archive(tmp_path / "backup")["ocean/sst"][:]
