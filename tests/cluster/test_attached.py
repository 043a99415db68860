"""Attached files on a running cluster: what works on top of them, and what happens when they
change, vanish or lie where they may not."""

import functools
import hashlib
import os
import shutil
import subprocess
import sys
import tempfile
import time
import zlib
from pathlib import Path
from unittest import mock

import h5py
import netCDF4
import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr
from harness import ROOT, LocalCluster, bytes_in, wait_until
from harness import upwell as command
from test_losses import losses

import upwell

sys.path.insert(0, str(ROOT / "benchmarks"))
from support.s3_server import WEED, running_s3, send

CELLS = np.random.default_rng(0).integers(1, 99, (24, 40, 60)).astype("f4")
STEPS_IN_CHUNK = 2
KINDS = ["zarr2", "zarr3", "sharded", "netcdf3", "netcdf4"]

pytestmark = pytest.mark.filterwarnings("ignore")


def dataset(cells=CELLS):
    time = "time", np.arange(len(cells), dtype="f8"), {"units": "days since 2000-01-01"}
    return xr.Dataset({"v": (("time", "y", "x"), cells)}, {"time": time})


def save(kind, folder, cells=CELLS):
    """Gives a file that holds step 9, and not step 23."""
    chunks = (STEPS_IN_CHUNK, *(length // 2 for length in cells.shape[1:]))
    if kind.startswith("netcdf"):
        folder.mkdir(exist_ok=True)
        deflated = {"encoding": {"v": {"zlib": True, "chunksizes": chunks}}}
        for start in range(0, len(cells), 8):
            options = deflated if kind == "netcdf4" else {"format": "NETCDF3_64BIT"}
            part = dataset(cells).isel(time=slice(start, start + 8))
            part.to_netcdf(folder / f"{start}.nc", **options)
        return folder / "8.nc"
    encoding = {"chunks": chunks} | ({"shards": (8, *cells.shape[1:])} if kind == "sharded" else {})
    version = 2 if kind == "zarr2" else 3
    dataset(cells).to_zarr(folder, mode="w", zarr_format=version, encoding={"v": encoding})
    return folder / {"zarr2": "v/4.0.0", "zarr3": "v/c/4/0/0", "sharded": "v/c/1/0/0"}[kind]


def contents(folder):
    return {
        path: (path.stat().st_mtime_ns, path.is_file() and hashlib.md5(path.read_bytes()).digest())
        for path in folder.rglob("*")
    }


def attach(db, source, name, **options):
    return upwell.attach_files(source, db, name, workers=2, **options)


@pytest.fixture(scope="module")
def allowed(tmp_path_factory):
    return tmp_path_factory.mktemp("allowed")


@pytest.fixture(scope="module")
def shared(tmp_path_factory, allowed):
    cluster = LocalCluster(tmp_path_factory.mktemp("cluster"))
    try:
        cluster.up(nodes=3, memory="128MiB", disk="512MiB", sources=allowed)
        yield cluster
    finally:
        cluster.destroy()


@pytest.fixture
def db(shared):
    db = shared.connect(read_ahead=0)
    yield db
    for name in db:
        db.delete(name)
    shared.run("purge", "--all")


@pytest.fixture
def folder(allowed, tmp_path):
    (folder := allowed / tmp_path.name).mkdir()
    return folder


@pytest.mark.parametrize("kind", KINDS)
def test_writes_go_on_top_and_outlive_restarts_and_the_source_is_untouched(
    make_cluster, folder, kind
):
    cluster = make_cluster(sources=folder)
    save(kind, folder / "in")
    before, db, want = contents(folder), cluster.connect(), CELLS.copy()
    group = attach(db, folder / "in", "d")
    group.snapshot("before")
    np.testing.assert_array_equal(group["v"][:], CELLS)
    db.flush()
    # Copied cells would need about a byte each.
    assert bytes_in(cluster.dir / "archive") < CELLS.size // 2

    for box, value in [(np.s_[3:11, 5:25, 7], -1), (np.s_[12:14], np.nan), (np.s_[9, 6, 7], -2)]:
        group["v"][box] = want[box] = value
    group.append({"time": [24.0], "v": CELLS[0]})
    want = np.concatenate([want, CELLS[:1]])
    np.testing.assert_array_equal(group["v"][:], want)
    cluster.kill("node-1")
    np.testing.assert_array_equal(group["v"][:], want)
    cluster.up()
    db.flush()
    group["v"][20, 0, 0] = want[20, 0, 0] = -3
    cluster.down()
    cluster.up()
    db = cluster.connect()
    db.evict("disk")
    np.testing.assert_array_equal(db["d/v"][:], want)
    np.testing.assert_array_equal(db.open("d/v", snapshot="before")[:], CELLS)

    db["d"].drop(time=slice(0, 4))
    with pytest.raises(upwell.Dropped):
        db["d/v"][0]
    db.delete_snapshot("before")
    db.delete("d")
    db.flush()
    assert contents(folder) == before


@pytest.mark.parametrize("kind", KINDS)
def test_layouts_reductions_and_xarray(db, folder, kind):
    save(kind, folder / "in")
    group, want = attach(db, folder / "in", "d"), CELLS.copy()
    xr.testing.assert_identical(xr.load_dataset(group), xr.decode_cf(dataset()))
    array = group["v"]
    array[5, 3, 4] = want[5, 3, 4] = 500
    np.testing.assert_array_equal(array.reduce("max", over=("y", "x")), want.max((1, 2)))
    np.testing.assert_array_equal(array.reduce("sum", over="time"), want.sum(0))
    array.add_layout(chunks={"time": 24, "y": 4, "x": 4})
    db.flush()
    shutil.rmtree(folder / "in")  # So that only the layout can answer.
    db.evict("disk")
    np.testing.assert_array_equal(array[:, 3, 4], want[:, 3, 4])


@pytest.mark.parametrize("kind", ["zarr3", "netcdf4"])
def test_tiers_prefetch_and_read_ahead(shared, db, folder, kind):
    save(kind, folder / "in", cells := np.tile(CELLS, (4, 1, 1)))
    array = attach(db, folder / "in", "d")["v"]

    def reads_in_a_sweep(array):
        for step, want in enumerate(cells):
            np.testing.assert_array_equal(array[step], want)
            time.sleep(0.01)
        return array.stats()

    def most_were_prefetched():
        db.evict("disk")
        return reads_in_a_sweep(db["d/v"]).reads["archive"] < len(cells) / STEPS_IN_CHUNK / 2

    wait_until(most_were_prefetched)
    wait_until(lambda: reads_in_a_sweep(shared.connect()["d/v"]).already_there)
    db.evict("disk")
    shared.run("warm", "d/v", "--time=:", "--tier=disk")
    db.evict("memory")
    (folder / "in").rename(folder / "away")
    np.testing.assert_array_equal(array[:], cells)


def remove(kind, folder, file):
    file.unlink()


def remove_all(kind, folder, file):
    shutil.rmtree(folder)


def leave_a_bare_mount_point(kind, folder, file):
    shutil.rmtree(folder)
    folder.mkdir()


def write_again(kind, folder, file):
    save(kind, folder, CELLS + 1)


def replace_by_an_older_file(kind, folder, file):
    other = save(kind, folder.with_name("other"), CELLS + 1)
    os.utime(other, (1e9, 1e9))
    other.replace(file)


def overwrite_and_keep_the_time(kind, folder, file):
    old = file.stat()
    file.write_bytes(save(kind, folder.with_name("other"), CELLS[:, ::-1]).read_bytes())
    os.utime(file, ns=(old.st_atime_ns, old.st_mtime_ns))


def cut_short(kind, folder, file):
    os.truncate(file, file.stat().st_size // 8)


@pytest.mark.parametrize("kind", KINDS)
@pytest.mark.parametrize(
    "change",
    [
        remove,
        remove_all,
        leave_a_bare_mount_point,
        write_again,
        replace_by_an_older_file,
        overwrite_and_keep_the_time,
        cut_short,
    ],
)
def test_a_source_that_has_changed_or_gone_gives_an_error(db, folder, kind, change):
    file = save(kind, source := folder / "in")
    array = attach(db, source, "d")["v"]
    np.testing.assert_array_equal(array[:2], CELLS[:2])
    change(kind, source, file)
    db.evict("disk")
    for read in (lambda: array[9], lambda: array[:], lambda: array.reduce("max", over="time")):
        with pytest.raises(upwell.DataLoss, match=str(source)):
            read()
    save(kind, source, CELLS + 2)
    np.testing.assert_array_equal(attach(db, source, "d", replace=True)["v"][:], CELLS + 2)


@pytest.mark.parametrize("kind", ["zarr3", "netcdf4"])
def test_a_write_over_a_source_that_has_gone_holds_nothing_else_up(db, folder, kind):
    file = save(kind, folder / "in")
    array = attach(db, folder / "in", "d")["v"]
    file.unlink()
    array[9, 0, 0] = -1
    array[10:12] = -2
    db.create_array("other", 4, "i4")[:] = 7
    db.flush()
    db.evict("disk")
    with pytest.raises(upwell.DataLoss):
        array[9]
    assert (array[10:12] == -2).all() and (db["other"][:] == 7).all()
    np.testing.assert_array_equal(array[23], CELLS[23])


def run_attach(cluster, *words):
    program = [Path(sys.executable).with_name("upwell"), "attach", "--cluster", cluster.address]
    return subprocess.run([*program, "--name=d", *words], capture_output=True, text=True)


def many_chunks(store):
    """Its last three steps do not fill a chunk."""
    cells = np.random.default_rng(0).random((47, 10, 10), "f4")
    whole = dataset(cells).assign(mask=(("y", "x"), cells[0]))
    chunks = {"v": {"chunks": (4, 1, 1)}, "mask": {"chunks": (1, 1)}}
    whole.isel(time=slice(43)).to_zarr(store, encoding=chunks)
    return whole


HARMLESS = {
    "chmod": "chmod -R go-rwx in",
    "links": "cp -al in backup",
    "cp -a": "mv in old && cp -a old in",
    "tar": "tar cf in.tar in && rm -r in && tar xf in.tar",
    "strays": "find in -type d -exec touch {}/.DS_Store {}/0.0.0.partial ';'",
}


@pytest.mark.parametrize("kind", KINDS)
def test_a_change_that_leaves_the_cells_alone_is_no_error(db, folder, kind):
    save(kind, folder / "in")
    array = attach(db, folder / "in", "d")["v"]
    for change in [*HARMLESS.values(), "rm -r old && mv in old && cp -r old in"]:
        subprocess.run(change, shell=True, cwd=folder, check=True)
        upwell.refresh_files(array)
        db.evict("disk")
        np.testing.assert_array_equal(array[:], CELLS, change)


def too_large_to_checksum(path, kind):
    """An array of 5 GiB, of which only the first steps take any room. Gives the file of step 1."""
    shape, first = (1280, 1024, 1024), np.arange(1, 5, dtype="f4")[:, None, None]
    if kind == "zarr":
        array = zarr.create_group(path).create_array(
            "v", shape=shape, chunks=(1, *shape[1:]), dtype="f4", compressors=None
        )
        array[:4] = np.broadcast_to(first, (4, *shape[1:]))
        return path / "v/c/1/0/0"
    with netCDF4.Dataset(path, "w") as file:
        dims = [file.createDimension(*pair) for pair in zip("tyx", shape, strict=True)]
        file.createVariable("v", "f4", dims, chunksizes=(1, *shape[1:]))[:4] = first
    return path


def attach_interrupted(db, source, name):
    """As 0.5.0 left it, after Ctrl-C while it waited for the checksums."""
    with mock.patch("upwell._files.attaching._take_checksums"):
        attach(db, source, name)
    return db[name]


def test_a_change_that_keeps_a_files_size_and_times_is_noticed(make_cluster):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
        cluster = make_cluster(sources=folder, scrub_rate="10KiB/s")
        mapped = np.memmap(too_large_to_checksum(Path(folder, "in"), "zarr"), "f4")
        mapped[0] = 2  # In a tmpfs, further writes to this page leave the file's times alone.
        with pytest.raises(TypeError):
            attach(cluster.connect(), Path(folder, "in"), "d", checksum_later=True)
        array = attach(cluster.connect(), Path(folder, "in"), "d")["v"]
        mapped[0] = 9
        with pytest.raises(upwell.DataLoss):
            array[1, 0, 0]


def turn_twos_into_nines(file):
    old, cells = file.stat(), [np.full(1024, value, "f4").tobytes() for value in (2, 9)]
    file.write_bytes(file.read_bytes().replace(*cells))
    os.utime(file, ns=(old.st_atime_ns, old.st_mtime_ns))


@pytest.mark.parametrize("kind", ["zarr", "netcdf"])
def test_a_file_that_is_touched_before_it_has_a_checksum_needs_a_users_word(
    make_cluster, folder, kind
):
    cluster = make_cluster(sources=folder, scrub_rate="10KiB/s")
    file = too_large_to_checksum(folder / "in", kind)
    array = attach_interrupted(cluster.connect(), folder / "in", "d")["v"]
    array[2, 0, 0] = -1
    file.chmod(0o400)
    for call in (lambda: array[1], lambda: upwell.refresh_files(array)):
        with pytest.raises(upwell.DataLoss, match="--trust-times"):
            call()
    assert run_attach(cluster, "--refresh", "--trust-times").returncode == 0
    assert array[:3, 0, 0].tolist() == [1, 2, -1]


@pytest.mark.parametrize("kind", ["zarr", "netcdf"])
@pytest.mark.parametrize("how", ["refresh", "wait"])
def test_a_large_source_gets_checksums_that_last(make_cluster, folder, kind, how, tmp_path):
    cluster = make_cluster(sources=folder, scrub_rate="10KiB/s" if how == "refresh" else "100GiB/s")
    file = too_large_to_checksum(folder / "in", kind)
    group = attach_interrupted(cluster.connect(), folder / "in", "d")
    if how == "refresh":
        upwell.refresh_files(group)
    wait_until(lambda: list(cluster.dir.glob("archive/manifests/*-0000000000000000")), 60)
    cluster.run("backup", tmp_path / "backup")
    assert list(tmp_path.glob("backup/manifests/*-0000000000000000"))
    cluster.down()
    cluster.up()
    db = cluster.connect(read_ahead=0)
    for change in [*HARMLESS.values(), "rm -r old && mv in old && cp -r old in"]:
        subprocess.run(change, shell=True, cwd=folder, check=True)
        db.evict("disk")
        assert db["d/v"][:4, 5, 5].tolist() == [1, 2, 3, 4], change
        assert not losses(cluster), change
    turn_twos_into_nines(file)
    db.evict("disk")
    with pytest.raises(upwell.DataLoss, match="has changed"):
        db["d/v"][1]


def test_the_checksums_of_an_undone_append_do_not_judge_the_next(make_cluster, folder, tmp_path):
    def append(name, days, value):
        with netCDF4.Dataset(folder / name, "w") as file:
            dims = [file.createDimension("time", len(days)), file.createDimension("x", 2**20)]
            file.createVariable("time", "f8", dims[:1])[:] = days
            file["time"].units = "days since 2000-01-01"
            file.createVariable("v", "f4", dims, chunksizes=(1, 2**20))[0] = value
        return attach(cluster.connect(), folder / name, "d", append=True)["v"]

    cluster = make_cluster(sources=folder)
    append("first.nc", range(1), 1)
    report = cluster.run("backup", tmp_path / "backup").stdout
    append("wrong.nc", range(1, 1280), 2)
    cluster.run("backup", tmp_path / "backup")
    cluster.down()
    shutil.rmtree(cluster.dir / "archive")
    source = ["--from", tmp_path / "backup", "--at", report.split("version ")[1].split(":")[0]]
    command("recover", "--dir", cluster.dir, "--discard-etcd", *source)
    cluster.up()
    assert append("right.nc", range(1, 1280), 3)[1, 0] == 3


@pytest.mark.parametrize("kind", ["zarr", "netcdf"])
def test_a_large_file_that_is_rewritten_under_its_old_time_gives_an_error(db, folder, kind):
    file = too_large_to_checksum(folder / "in", kind)
    array = attach_interrupted(db, folder / "in", "d")["v"]
    turn_twos_into_nines(file)
    for call in (lambda: array[1], lambda: upwell.refresh_files(array), lambda: array[1]):
        with pytest.raises(upwell.DataLoss, match="has changed"):
            call()


def test_a_store_of_many_chunks_tells_harmless_changes_from_others(shared, db, folder):
    want = many_chunks(folder / "in")["v"].values[:43]
    array = attach(db, folder / "in", "d")["v"]
    upwell.refresh_files(array)  # On a busy machine, attaching may not have had the time.
    for row, change in enumerate(HARMLESS.values()):
        subprocess.run(change, shell=True, cwd=folder, check=True)
        np.testing.assert_array_equal(array[:, row], want[:, row], change)
    assert run_attach(shared, "--refresh").returncode == 0
    (folder / "in/v/c/0/9/9").unlink()
    shutil.copy(folder / "in/v/c/2/9/9", folder / "in/v/c/1/9/9")
    os.utime(folder / "in/v/c/1/9/9", (1e9, 1e9))
    refreshed = run_attach(shared, "--refresh")
    assert refreshed.returncode == 1 and "/9/9 has" in refreshed.stderr
    for step, complaint in [(0, "c/0/9/9 has gone"), (4, "c/1/9/9 has changed")]:
        with pytest.raises(upwell.DataLoss, match=complaint):
            array[step, 9, 9]


def test_a_file_of_100_mib_outlasts_a_new_mode_but_not_new_cells(db, folder):
    cells = np.arange(100, dtype="f4").repeat(1 << 18).reshape(100, 512, 512)
    dataset(cells).to_netcdf(file := folder / "in.nc")
    array = attach(db, file, "d")["v"]
    file.chmod(0o600)
    assert array[50, 0, 0] == 50
    turn_twos_into_nines(file)
    with pytest.raises(upwell.DataLoss, match="has changed"):
        array[2]


@pytest.mark.parametrize("steps", [2, 80])
def test_a_writer_that_has_the_file_mapped_is_noticed(db, folder, steps):
    dataset(np.zeros((steps, 512, 512), "f4")).drop_vars("time").to_netcdf(
        file := folder / "in.nc", format="NETCDF3_64BIT"
    )
    last_cell = np.memmap(file, ">f4", "r+", offset=file.stat().st_size - 4)
    last_cell[0] = 1
    array = attach(db, file, "d")["v"]
    last_cell[0] = 2
    with pytest.raises(upwell.DataLoss, match="has changed"):
        array[-1]


def test_a_large_store_outlasts_an_append_and_is_followed(shared, db, folder):
    whole = many_chunks(folder / "in")
    group = attach(db, folder / "in", "d")
    whole.isel(time=slice(43, None)).to_zarr(folder / "in", append_dim="time")
    xr.testing.assert_equal(xr.load_dataset(group), xr.decode_cf(whole.isel(time=slice(43))))
    assert run_attach(shared, "--append").returncode == 0
    xr.testing.assert_equal(xr.load_dataset(group), xr.decode_cf(whole))


@pytest.mark.parametrize("kind", KINDS[:3])
@pytest.mark.parametrize("first", [0, 3])
def test_a_store_that_grows_is_followed_with_writes_and_open_handles_intact(
    db, folder, kind, first
):
    """With `first`, it is the second of a series."""
    whole, want, stop = dataset(), CELLS.copy(), 7
    encoding = {"chunks": (2, 20, 30)} | ({"shards": (8, 40, 60)} if kind == "sharded" else {})
    options = {"zarr_format": 2 if kind == "zarr2" else 3, "encoding": {"v": encoding}}
    for store, steps in [("0.zarr", slice(first)), ("1.zarr", slice(first, stop))][not first :]:
        whole.isel(time=steps).to_zarr(folder / store, **options)
    array = attach(db, f"{folder}/*.zarr", "d")["v"]
    array[6, 0, 0] = want[6, 0, 0] = -1
    for more in (1, 0, 1, 5, 2, 8):
        if more:
            whole.isel(time=slice(stop, stop + more)).to_zarr(folder / "1.zarr", append_dim="time")
        db.evict("disk")
        np.testing.assert_array_equal(array[:], want[:stop])
        attach(db, folder / "1.zarr" if more == 5 else [], "d", append=True)
        np.testing.assert_array_equal(array[:], want[: (stop := stop + more)])
    assert array.latest() == 23 and db["d/time"][:].tolist() == list(range(24))


def test_a_store_is_followed_under_a_moving_window_but_not_in_the_middle_of_an_append(db, folder):
    dataset().isel(time=slice(9)).to_zarr(store := folder / "in")
    (group := attach(db, store, "d")).retain(4)
    zarr.open_array(store / "v").resize((12, *CELLS.shape[1:]))
    with pytest.raises(ValueError, match="under way"):
        attach(db, [], "d", append=True)
    dataset().isel(time=slice(9)).to_zarr(store, mode="w")
    dataset().isel(time=slice(9, None)).to_zarr(store, append_dim="time")
    attach(db, [], "d", append=True)
    assert group["v"].dropped == [range(20)]
    np.testing.assert_array_equal(group["v"][20:], CELLS[20:])


@pytest.mark.parametrize("kind", KINDS[:3])
@pytest.mark.parametrize(("known", "stop"), [(4, 12), (5, 6), (5, 12)])
def test_steps_that_their_writer_has_not_reached_are_not_followed(db, folder, kind, known, stop):
    cells, store = CELLS.copy(), folder / "in"
    cells[:, :20, :30] = np.nan  # Land, of which the store has no chunks.
    encoding = {"chunks": (2, 20, 30)} | ({"shards": (4, 20, 60)} if kind == "sharded" else {})
    options = {"zarr_format": 2 if kind == "zarr2" else 3, "encoding": {"v": encoding}}
    dataset(cells[:known]).to_zarr(store, **options)
    array = attach(db, store, "d")["v"]
    new = dataset(cells).isel(time=slice(known, stop)).chunk(time=-1)
    new.to_zarr(store, append_dim="time", compute=False)
    written = zarr.open_array(store / "v")
    for box in (np.s_[known:stop, 20:], np.s_[known:stop, :20]):
        with pytest.raises(ValueError, match="under way"):
            attach(db, [], "d", append=True)
        written[box] = cells[box]
    with pytest.raises(ValueError, match="--finished"):  # The land may yet get cells.
        attach(db, [], "d", append=True)
    attach(db, [], "d", append=True, finished=True)
    np.testing.assert_array_equal(array[:], cells[:stop])


@pytest.mark.parametrize(
    "coding",
    [
        {"dtype": "f4"},
        {"dtype": "f4", "_FillValue": -9.0},
        {"dtype": "i2", "_FillValue": -9, "scale_factor": 0.5},
    ],
)
@pytest.mark.parametrize("version", [2, 3])
@pytest.mark.parametrize("is_template", [False, True])
def test_one_cell_that_is_still_to_come_holds_its_steps_back(
    db, folder, coding, version, is_template
):
    """Its chunk exists. A template is written whole, with every cell missing."""
    store, encoding = folder / "in", {"v": coding | {"chunks": (10, 20, 30)}}
    dataset(CELLS[:3]).to_zarr(store, zarr_format=version, encoding=encoding)
    group = attach(db, store, "d")
    new = dataset(CELLS * np.nan).isel(time=slice(3, None)).chunk(time=(7, 10, 4))
    new.to_zarr(store, append_dim="time", compute=is_template)
    written = zarr.open_array(store / "v")
    counts, untouched = CELLS / coding.get("scale_factor", 1), written[14, 33, 7]
    written[3:] = counts[3:]
    written[14, 33, 7] = untouched
    with pytest.raises(ValueError, match="step 14 of 'v'"):
        attach(db, [], "d", append=True)
    written[14] = counts[14]
    attach(db, [], "d", append=True)
    np.testing.assert_array_equal(xr.load_dataset(group).v, CELLS)


def test_new_steps_of_fill_are_followed_once_they_are_known_to_be_written(shared, db, folder):
    whole = dataset(CELLS.copy()).assign(flag=("time", [1, 0] * 12), zero=("time", [0] * 24))
    whole["v"][6:8] = np.nan
    whole.isel(time=slice(3)).to_zarr(folder / "in", encoding={"v": {"chunks": (2, 40, 60)}})
    group = attach(db, folder / "in", "d")
    whole.isel(time=slice(3, 6)).to_zarr(folder / "in", append_dim="time")
    assert "'flag'" in run_attach(shared, "--append").stderr  # Its zeros are the store's fill.
    whole.isel(time=slice(6, None)).to_zarr(folder / "in", append_dim="time")
    assert "--finished" in run_attach(shared, "--append").stderr
    assert run_attach(shared, "--append", "--finished").returncode == 0
    xr.testing.assert_equal(xr.load_dataset(group), xr.decode_cf(whole))


@pytest.mark.parametrize("kind", KINDS[:3])
@pytest.mark.parametrize("follows_another", [False, True])
def test_a_store_is_not_first_attached_in_the_middle_of_an_append(
    db, folder, kind, follows_another
):
    cells, store, start = CELLS.copy(), folder / "in", 4 * follows_another
    cells[:, :20, :30] = np.nan  # Land, of which the store has no chunks.
    encoding = {"chunks": (2, 20, 30)} | ({"shards": (4, 20, 60)} if kind == "sharded" else {})
    options = {"zarr_format": 2 if kind == "zarr2" else 3, "encoding": {"v": encoding}}
    if follows_another:
        dataset(cells[:start]).to_zarr(folder / "earlier", **options)
        attach(db, folder / "earlier", "d")
    dataset(cells).isel(time=slice(start, 8)).to_zarr(store, **options)
    new = dataset(cells).isel(time=slice(8, None)).chunk(time=-1)
    new.to_zarr(store, append_dim="time", compute=False)
    assert attach(db, store, "vouched", finished=True)["v"].shape[0] == len(cells) - start
    for rows in (np.s_[20:], np.s_[:20]):
        with pytest.raises(ValueError, match="under way"):
            attach(db, store, "d", append=follows_another)
        zarr.open_array(store / "v")[8 - start :, rows] = cells[8:, rows]
    np.testing.assert_array_equal(attach(db, store, "d", append=follows_another)["v"][:], cells)


def test_a_store_that_was_empty_is_followed(db, folder):
    whole = xr.Dataset({"v": (("time", "x"), np.ones((9, 4), "i2"))}, {"time": np.arange(9)})
    whole.isel(time=slice(0)).to_zarr(folder / "in", encoding={"v": {"chunks": (8, 2)}})
    group = attach(db, folder / "in", "d")
    whole.to_zarr(folder / "in", append_dim="time")
    attach(db, folder / "in", "d", append=True)
    xr.testing.assert_equal(xr.load_dataset(group), whole)


def test_an_array_without_names_for_its_dimensions_is_followed(db, folder):
    store = zarr.create_array(folder / "in", data=CELLS[:5], chunks=(2, 40, 60))
    array = attach(db, folder / "in", "d")
    store.append(CELLS[5:])
    attach(db, [], "d", append=True)
    np.testing.assert_array_equal(array[:], CELLS)


@pytest.mark.parametrize("steps", [slice(1, 9), slice(0, 3)])
def test_a_store_that_was_written_anew_is_not_followed(db, folder, steps):
    dataset().isel(time=slice(4)).to_zarr(folder / "in")
    attach(db, folder / "in", "d")["time"][:]
    dataset().isel(time=steps).to_zarr(folder / "in", mode="w")
    with pytest.raises(ValueError, match="no longer how"):
        attach(db, [], "d", append=True)
    assert db["d/v"].shape[0] == 4


@pytest.mark.parametrize("kind", KINDS[:3])
@pytest.mark.parametrize("stop", [14, 20])
@pytest.mark.parametrize("revised", ["first", "followed", "copied", "y", "height", None])
def test_a_store_that_was_rebuilt_is_followed_only_if_it_is_the_same(
    db, folder, kind, stop, revised
):
    whole, store = dataset(CELLS.copy()).assign_coords(y=np.arange(40.0), height=2.0), folder / "in"
    encoding = {"chunks": (4, 20, 30)} | ({"shards": (8, 40, 60)} if kind == "sharded" else {})
    encodings = {"v": encoding, "time": {"chunks": (6,)}}
    options = {"zarr_format": 2 if kind == "zarr2" else 3, "encoding": encodings}
    whole.isel(time=slice(3)).to_zarr(store, **options)
    group = attach(db, store, "d")
    for steps in (slice(3, 5), slice(5, 13), slice(13, 14)):
        whole.isel(time=steps).to_zarr(store, append_dim="time")
        attach(db, [], "d", append=True)
    xr.load_dataset(group)  # The nodes now have the old cells.
    if step := {"first": 1, "followed": 4, "copied": 13}.get(revised):
        whole["v"][step, 30, 40] += 1
    elif revised:
        whole = whole.assign_coords({revised: whole[revised] + 1})
    whole.isel(time=slice(stop)).to_zarr(store, mode="w", **options)
    if revised:
        with pytest.raises((ValueError, upwell.DataLoss), match="--replace"):
            attach(db, [], "d", append=True)
    else:
        attach(db, [], "d", append=True)
    np.testing.assert_array_equal(group["v"][:], CELLS[: 14 if revised else stop])


@pytest.mark.parametrize(
    "edit",
    [
        lambda group: group["v"].__setitem__((0, 0, 0), -1),
        lambda group: group["v"].attrs.update(note="mine"),
        lambda group: group.attrs.update(note="mine"),
        lambda group: group["v"].add_layout(chunks={"time": 24, "y": 4, "x": 4}),
        lambda group: group.retain(99),
        lambda group: group.create_array("mine", 4, "i4", dims=["other"]),
    ],
)
def test_replacing_discards_nothing_unless_it_is_told_to(db, folder, edit):
    save("netcdf4", folder / "in")
    attach(db, folder / "in/0.nc", "d")
    edit(attach(db, folder / "in/0.nc", "d", replace=True))
    attach(db, folder / "in/8.nc", "d", append=True)
    with pytest.raises(ValueError, match="--discard-writes"):
        attach(db, folder / "in", "d", replace=True)
    assert db["d/v"].shape[0] == 16
    group = attach(db, folder / "in", "d", replace=True, discard_writes=True)
    np.testing.assert_array_equal(group["v"][:], CELLS)


def test_a_chunk_that_a_store_never_had_is_fill_until_one_appears(db, folder):
    file = save("zarr3", folder / "in")
    file.rename(folder / "kept")
    array = attach(db, folder / "in", "d")["v"]
    assert np.isnan(array[9, :20, :30]).all()
    shutil.copy(folder / "kept", file)
    db.evict("disk")
    with pytest.raises(upwell.DataLoss):
        array[9]


def peak_bytes(cluster):
    statuses = (Path(f"/proc/{cluster.pid(f'node-{n}')}/status").read_text() for n in (1, 2, 3))
    return max(int(status.partition("VmHWM:")[2].split()[0]) << 10 for status in statuses)


@functools.cache
def zeros_deflated():
    """512 MiB of them."""
    packer = zlib.compressobj(1)
    return b"".join(packer.compress(bytes(1 << 20)) for _ in range(512)) + packer.flush()


@pytest.mark.parametrize("kind", ["zarr", "netcdf"])
@pytest.mark.parametrize("damage", ["noise", "cut", "too few cells", "too many cells", "huge file"])
def test_a_damaged_chunk_gives_an_error_in_bounded_memory(shared, db, folder, kind, damage):
    chunk = {
        "noise": lambda: np.random.default_rng(0).bytes(999),
        "cut": lambda: zlib.compress(CELLS[0].tobytes())[:-99],
        "too few cells": lambda: zlib.compress(CELLS[0, 1:].tobytes()),
        "too many cells": zeros_deflated,
        "huge file": lambda: bytes(1 << 20),
    }[damage]()
    source = folder / "in"
    if kind == "zarr":
        encoding = {"v": {"chunks": (1, 40, 60), "compressors": numcodecs.Zlib()}}
        dataset().to_zarr(source, zarr_format=2, encoding=encoding)
        (source / "v/9.0.0").write_bytes(chunk)
        os.truncate(source / "v/9.0.0", 8 << 30 if damage == "huge file" else len(chunk))
    else:
        dataset().to_netcdf(source, encoding={"v": {"zlib": True, "chunksizes": (1, 40, 60)}})
        with h5py.File(source, "a") as file:
            file["v"].id.write_direct_chunk((9, 0, 0), chunk)
    array, before = attach(db, source, "d")["v"], peak_bytes(shared)
    with pytest.raises(upwell.DataLoss, match=str(source)):
        array[9]
    assert peak_bytes(shared) < before + (128 << 20)
    np.testing.assert_array_equal(array[10:], CELLS[10:])


@pytest.mark.parametrize("kind", ["zarr3", "netcdf4"])
def test_only_listed_places_can_be_attached(db, allowed, folder, tmp_path, kind):
    outside, lookalike = tmp_path / "in", allowed.with_name(f"{allowed.name}-{kind}")
    save(kind, outside)
    save(kind, lookalike)
    (folder / "link").symlink_to(outside)
    (folder / "up").symlink_to(tmp_path / "in")
    climbing = f"{folder}/{os.path.relpath(outside, folder)}"
    for source in (outside, lookalike, folder / "link", climbing, f"{folder}/up/../in"):
        with pytest.raises(upwell.PermissionDenied, match="sources"):
            attach(db, source, "d")
    assert db.list(hidden=True) == []

    save(kind, folder / "in")
    (folder / "alias").symlink_to("in")
    for source in (folder / "alias", f"{folder}/in/../in/"):
        np.testing.assert_array_equal(attach(db, source, "d", replace=True)["v"][:], CELLS)


@pytest.mark.parametrize("kind", ["zarr3", "netcdf4"])
@pytest.mark.parametrize("when", ["before", "after"])
def test_a_link_that_leads_out_of_a_source_is_not_followed(db, folder, tmp_path, kind, when):
    file, outside = save(kind, folder / "in"), save(kind, tmp_path / "in")
    if when == "after":
        attach(db, folder / "in", "d")
    file.unlink()
    file.symlink_to(outside)
    with pytest.raises((upwell.PermissionDenied, upwell.DataLoss), match=str(file)):
        (attach(db, folder / "in", "d") if when == "before" else db["d"])["v"][9]


def test_nothing_can_be_attached_unless_the_operator_lists_a_place(cluster, folder):
    save("zarr3", folder / "in")
    with pytest.raises(upwell.PermissionDenied, match="sources"):
        attach(cluster.connect(), folder / "in", "d")


def test_a_backup_says_what_it_does_not_hold(shared, db, folder, tmp_path):
    save("netcdf4", folder / "in")
    attach(db, folder / "in", "ocean")
    done = shared.run("backup", tmp_path / "backup")
    assert "ocean/v" in done.stdout + done.stderr and str(folder) in done.stdout + done.stderr


def test_a_restored_backup_reads_the_sources_again(make_cluster, folder, tmp_path):
    cluster, want = make_cluster(sources=folder), CELLS.copy()
    save("netcdf4", folder / "in")
    attach(cluster.connect(), folder / "in", "d")["v"][9, 1] = want[9, 1] = -1
    cluster.run("backup", tmp_path / "backup")
    cluster.down()
    for path in [cluster.dir / "archive", *cluster.dir.glob("node-*"), *cluster.dir.glob("etcd-*")]:
        shutil.rmtree(path)
    command("recover", "--dir", cluster.dir, "--from", tmp_path / "backup")
    cluster.up()
    np.testing.assert_array_equal(cluster.connect()["d/v"][:], want)


@pytest.mark.parametrize("kind", KINDS)
def test_an_attached_dataset_is_restored_with_its_writes(shared, db, folder, kind, tmp_path):
    file, want = save(kind, folder / "in"), np.concatenate([CELLS, CELLS[:1]])
    group = attach(db, folder / "in", "d")
    group["v"][3, 1] = want[3, 1] = -1
    group["v"][12:14] = want[12:14] = group["v"].fill_value
    group.append({"time": [24.0], "v": CELLS[0]})
    db.create_array(".staging/unfinished", 4, "i4")
    shared.run("backup", tmp_path / "backup")
    db.delete(".staging")
    assert ".staging" not in command("backup", "--list", tmp_path / "backup").stdout
    db.delete("d")
    file.chmod(0o400)
    shared.run("restore", tmp_path / "backup", "d", "--as=again")
    np.testing.assert_array_equal(db["again/v"][:], want)
    write_again(kind, folder / "in", file)
    db.evict("disk")
    with pytest.raises(upwell.DataLoss, match="has changed"):
        db["again/v"][9]


def test_sources_in_s3(make_cluster, tmp_path):
    if not WEED.exists():
        pytest.skip("needs weed")
    with mock.patch.dict(os.environ), running_s3(tmp_path / "s3"):
        root, local = "s3://archive/in", tmp_path / "in"
        local.mkdir()
        big = np.random.default_rng(0).random((24, 200, 300), "f4")  # Not fetched whole to scan it.
        files = {kind: save(kind, local / kind, big) for kind in KINDS}
        for path in filter(Path.is_file, local.rglob("*")):
            send("PUT", f"{root}/{path.relative_to(local)}", path)
        db = make_cluster(sources=root).connect(read_ahead=0)
        with pytest.raises(upwell.PermissionDenied):
            attach(db, f"{root}side/zarr3", "d")
        with pytest.raises(FileNotFoundError):
            attach(db, f"{root}/nothing", "d")
        attach(db, f"{root}/netcdf4/[08].nc", "grown")
        attach(db, f"{root}/netcdf4/16.nc", "grown", append=True)
        np.testing.assert_array_equal(db["grown/v"][:], big)
        for kind in KINDS:
            group = attach(db, f"{root}/{kind}/", kind)
            xr.testing.assert_identical(xr.load_dataset(group), xr.decode_cf(dataset(big)))
        for kind, file in files.items():
            url = f"{root}/{file.relative_to(local)}"
            save(kind, local / kind, big + 1)
            for request in [("PUT", url, file), ("DELETE", url)]:
                send(*request)
                db.evict("disk")
                with pytest.raises(upwell.DataLoss, match=f"{root}/{kind}"):
                    db[kind]["v"][9]
