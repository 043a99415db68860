"""Opens the clusters that earlier releases stored. See stored_cluster.py."""

import os
import shutil
import subprocess

import numpy as np
import pytest
import stored_attached
import xarray as xr
from harness import ROOT, upwell, wait_until
from stored_cluster import (
    ATTRIBUTES,
    COAST,
    CODECS,
    DROPPED,
    KEEP_BITS,
    NODES,
    SETTINGS,
    cells_at,
    unpack,
)

import upwell as package

KEPT = slice(DROPPED.stop, None)


@pytest.fixture(params=sorted(path.name for path in (ROOT / "tests/stored").glob("*[0-9].tar.xz")))
def stored(request, make_cluster):
    cluster = make_cluster(**SETTINGS)
    unpack(ROOT / "tests/stored" / request.param, cluster)
    with (cluster.dir / "upwell.toml").open("a") as settings:
        settings.write("direct_reads = 'off'\n")  # As `upwell up` of 0.1.0 saved that flag.
    cluster.has_coast = request.param not in ("0.1.0.tar.xz", "0.2.0.tar.xz")
    cluster.has_run = cluster.has_coast and request.param != "0.3.0.tar.xz"
    return cluster


def assert_holds_run(run):
    sst = run["sst"]
    assert (sst.keep_bits, sst.retained_steps) == (KEEP_BITS, 4)
    assert (sst.latest(), sst.dropped) == (3, [range(1)])
    shown = xr.open_dataset(run, published=True, decode_times=False)
    assert shown.time.values.tolist() == [6, 18]
    np.testing.assert_array_equal(shown.sst, [COAST + 6, COAST + 18])


def assert_holds(cluster, stage):
    connection = cluster.connect()
    assert dict(connection["sea"].attrs) == ATTRIBUTES
    assert connection.snapshots() == ["before"]
    if cluster.has_coast and stage == "crash":
        np.testing.assert_array_equal(connection["coast"][:], COAST)
    if cluster.has_run:
        assert_holds_run(connection["run"])
    for codec in CODECS:
        array = connection[f"sea/{codec}"]
        assert (array.latest(), array.dropped) == (5, [DROPPED])
        np.testing.assert_array_equal(array[KEPT], cells_at(stage)[KEPT])
        with pytest.raises(package.Dropped):
            array[0]
        frozen = connection.open(f"sea/{codec}", snapshot="before")
        np.testing.assert_array_equal(frozen[:], cells_at("snapshot"))


def test_a_crashed_cluster_comes_back_with_every_write_and_its_disk_cache(stored):
    stored.up()
    before = stored.status()["totals"]["disk_read_bytes"]
    stored.connect()["sea/none"][5]  # No journal has any of this step.
    assert stored.status()["totals"]["disk_read_bytes"] > before
    assert_holds(stored, "crash")
    assert stored.status()["totals"]["damaged_blocks"] == 0
    stored.run("flush")  # Merges the old journals into the old archive.
    stored.run("evict", "--tier=disk")
    assert_holds(stored, "crash")


def test_its_archive_alone_recovers_all_that_was_flushed(stored):
    for name in [*NODES, "etcd-1", "etcd-2", "etcd-3"]:
        shutil.rmtree(stored.dir / name)
    upwell("recover", "--dir", stored.dir)
    stored.up()
    assert_holds(stored, "flush")


def url_with_id(archive):
    store = package.open_archive(archive)
    wait_until(lambda: "//@" in store.url(store["sea"]))
    return store.url(store["sea"])


def test_a_group_of_its_archive_is_the_same_in_another_process(tmp_path):
    bundle = ROOT / "tests/stored/0.3.0.tar.xz"
    subprocess.run(["tar", "-xf", bundle, "--no-same-owner", "-C", tmp_path], check=True)
    # Each opening starts a viewer of its own, as another process would.
    assert url_with_id(tmp_path / "archive") == url_with_id(tmp_path / "archive")


@pytest.fixture
def sources(release, tmp_path):
    bundle = ROOT / f"tests/stored/{release}-attached.tar.xz"
    subprocess.run(["tar", "-xf", bundle, "--no-same-owner", "-C", tmp_path], check=True)
    with stored_attached.sources_in(tmp_path / "sources") as folder:
        yield folder


@pytest.fixture
def cluster(make_cluster, sources):
    cluster = make_cluster(**stored_attached.SETTINGS, sources=sources)
    cluster.down()
    for name in ["archive", *NODES, "etcd-1", "etcd-2", "etcd-3"]:
        shutil.rmtree(cluster.dir / name)
    upwell("recover", "--dir", cluster.dir, "--from", sources.parent / "archive")
    cluster.up()
    return cluster


@pytest.mark.parametrize("release", ["0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"])
def test_stored_checksums_accept_copies_of_the_sources_and_no_other_cells(cluster, sources):
    db, want = cluster.connect(), stored_attached.dataset()["v"].values.copy()
    want[stored_attached.WRITTEN] = -1
    for name in ["netcdf3", "netcdf4", "copied", *stored_attached.REFRESHED]:
        np.testing.assert_array_equal(db[name]["v"][:], want[: stored_attached.STORED_STEPS], name)
    file, row = sources / "netcdf3", want[5, 2].astype(">f4").tobytes()
    old = file.stat()
    file.write_bytes(file.read_bytes().replace(row, bytes(len(row))))
    os.utime(file, ns=(old.st_atime_ns, old.st_mtime_ns))
    db.evict("disk")
    with pytest.raises(package.DataLoss, match="sources/netcdf3"):
        cluster.connect(read_ahead=0)["netcdf3/v"][5]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("release", ["0.2.0"])
def test_what_an_earlier_release_attached_gives_its_cells_or_an_error(cluster, sources):
    db, whole, steps = cluster.connect(), stored_attached.dataset(), stored_attached.STORED_STEPS
    want = whole["v"].values.copy()
    want[stored_attached.WRITTEN] = -1
    for name in ["netcdf3", "netcdf4"]:  # They were unpacked, and 0.2.0 took no checksums.
        with pytest.raises(package.DataLoss, match="--trust-times"):
            package.refresh_files(db[name])
        package.refresh_files(db[name], trust_times=True)
    for name in stored_attached.REFRESHED:
        package.refresh_files(db[name])
    for name in ["netcdf3", "netcdf4", *stored_attached.REFRESHED]:
        np.testing.assert_array_equal(db[name]["v"][:], want[:steps], name)
        package.refresh_files(db[name])
    # Nothing says which chunks this store had before it was copied.
    for call in (lambda: db["copied/v"][:], lambda: package.refresh_files(db["copied"])):
        with pytest.raises(package.DataLoss, match="sources/copied"):
            call()
    with pytest.raises(ValueError, match="--discard-writes"):
        package.attach_files(f"{stored_attached.SOURCES}/copied", db, "copied", replace=True)

    for name in stored_attached.REFRESHED:
        whole.isel(time=slice(steps, None)).to_zarr(sources / name, append_dim="time")
        package.attach_files([], db, name, append=True)
    cluster.down()
    cluster.up()
    (db := cluster.connect()).evict("disk")
    for name in stored_attached.REFRESHED:
        np.testing.assert_array_equal(db[name]["v"][:], want, name)


@pytest.mark.parametrize("release", ["0.2.0"])
def test_a_chunk_that_was_rewritten_under_an_earlier_time_is_refused(sources, request):
    """As on a file server whose clock lags, before the upgrade."""
    chunk = sources / "zarr3/v/c/2/0/0"
    old = chunk.stat()
    shutil.copyfile(sources / "zarr3/v/c/3/0/0", chunk)
    os.utime(chunk, ns=(old.st_atime_ns, old.st_mtime_ns))
    db = request.getfixturevalue("cluster").connect()
    with pytest.raises(package.DataLoss, match=r"sources/zarr3/v .*--refresh"):
        db["zarr3/v"][4]


@pytest.mark.parametrize("release", ["0.2.0"])
@pytest.mark.parametrize("name", stored_attached.REFRESHED)
def test_a_store_that_is_pinned_by_time_gives_no_cells_until_it_is_refreshed(cluster, name):
    db, want = cluster.connect(), stored_attached.dataset()["v"].values[:7].copy()
    want[stored_attached.WRITTEN] = -1
    array, before = db[name]["v"], want.copy()
    frozen = array.snapshot("before")
    array[5, 0, 0] = want[5, 0, 0] = -2
    db.flush()
    db.evict("disk")
    for read in (lambda: array[5], lambda: array[6], lambda: frozen[6]):
        with pytest.raises(package.DataLoss, match="--refresh"):
            read()
    with pytest.raises(package.DataLoss, match="--refresh"):
        array.reduce("sum")
    package.refresh_files(db[name])
    np.testing.assert_array_equal(array[:], want)
    np.testing.assert_array_equal(frozen[:], before)
