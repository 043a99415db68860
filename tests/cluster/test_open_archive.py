"""Reading an archive or a backup with no cluster."""

import gc
import json
import multiprocessing
import os
import pickle
import shutil
import signal
import subprocess
import sys
import time
from datetime import timedelta, timezone
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
from harness import upwell as command
from harness import wait_until
from test_archive import destination  # noqa: F401

# isort: split
from support.s3_server import send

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


@pytest.mark.parametrize("destination", ["s3"], indirect=True)
def test_only_cells_in_a_bucket_need_keys(destination, make_cluster, tmp_path, monkeypatch):  # noqa: F811
    buckets = [f"s3://{name}" for name in ("early", "middle", "late")]
    for number, bucket in enumerate(buckets):
        OCEAN.isel(time=slice(2 * number, 2 * number + 2)).to_netcdf(tmp_path / "file.nc")
        send("PUT", bucket)
        send("PUT", f"{bucket}/file.nc", tmp_path / "file.nc")
    time.sleep(2)  # A file is attached only once it has been still.
    cluster = make_cluster(sources=",".join(buckets))
    db = store_ocean(cluster)
    upwell.attach_files([f"{bucket}/file.nc" for bucket in buckets], db, "series")
    report = cluster.run("backup", tmp_path / "backup")
    assert "s3://early/file.nc" in str(report) and "s3://late/file.nc" in str(report)
    np.testing.assert_array_equal(upwell.open_archive(tmp_path / "backup")["series/sst"], CELLS)

    for key in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
        monkeypatch.delenv(key)
    monkeypatch.setenv("HOME", str(tmp_path))
    np.testing.assert_array_equal(upwell.open_archive(tmp_path / "backup")["ocean/sst"], CELLS)
    store = upwell.open_archive(tmp_path / "backup", timeout=5)
    with pytest.raises(upwell.Error, match="AWS_ACCESS_KEY_ID") as refusal:
        store["series/sst"][:]
    assert not isinstance(refusal.value, upwell.DataLoss)


@pytest.fixture
def backup(cluster, tmp_path):
    store_ocean(cluster)
    cluster.run("backup", tmp_path / "backup")
    return tmp_path / "backup"


def test_urls_and_pickles_outlast_their_helper(backup):
    others = children()
    store = upwell.open_archive(backup)
    (viewer,) = children() - others
    pickled = pickle.dumps(store["ocean/sst"])
    np.testing.assert_array_equal(pickle.loads(pickled)[:], CELLS)
    os.kill(int(viewer), signal.SIGKILL)
    os.waitid(os.P_PID, int(viewer), os.WEXITED | os.WNOWAIT)
    xr.testing.assert_identical(xr.load_dataset(store.url("ocean")), OCEAN)
    np.testing.assert_array_equal(pickle.loads(pickled)[:], CELLS)


def test_a_moment_is_found_by_its_time_in_any_zone(backup):
    moment = upwell.open_archive(backup).moment
    for hours in (0, 5.5, -8):
        made = moment.backed_up.astimezone(timezone(timedelta(hours=hours)))
        texts = [made.isoformat(), made.isoformat(" ", "microseconds")]
        texts += [made.isoformat(timespec="minutes"), made.strftime("%Y-%m-%d %H:%M:%S %z")]
        for text in texts:
            assert upwell.open_archive(backup, at=text).moment == moment
        with pytest.raises(upwell.NotFound, match="keeps no moment"):
            upwell.open_archive(backup, at=(made - timedelta(seconds=1)).isoformat())
    for text in ("2999-01-01T00:00+", "2999-01-01T00:00+25:00", "2999-02-30T00:00Z", "T+00", ""):
        with pytest.raises(upwell.InvalidArgument, match="not a moment"):
            upwell.open_archive(backup, at=text)


def test_a_link_is_followed_before_the_dots_after_it(backup, tmp_path):
    (tmp_path / "beside").mkdir()
    (tmp_path / "far").mkdir()
    (tmp_path / "far/link").symlink_to(tmp_path / "beside")
    assert "ocean" in upwell.open_archive(tmp_path / "far/link/../backup")


def test_a_listing_has_the_stored_sizes(backup):
    arrays = json.loads(command("ls", "--json", "--archive", backup).stdout)["arrays"]
    assert arrays and all(array["stored_bytes"] for array in arrays)


def test_what_is_missing_is_an_error(cluster, tmp_path):
    with pytest.raises(upwell.NotFound, match="no finished backup"):
        upwell.open_archive(tmp_path / "typo")
    assert not (tmp_path / "typo").exists()
    store_ocean(cluster)
    cluster.run("backup", tmp_path / "backup")
    with pytest.raises(upwell.NotFound, match="keeps no moment"):
        upwell.open_archive(tmp_path / "backup", at=1)
    for parity in tmp_path.glob("backup/shards/*/*.parity"):
        parity.unlink()
    max(tmp_path.glob("backup/shards/*/*"), key=lambda path: path.stat().st_size).unlink()
    with pytest.raises(upwell.DataLoss):
        upwell.open_archive(tmp_path / "backup")["ocean/sst"][:]
