"""Exports and mirrors in a real S3 server. Starting it takes seconds, so each test does much."""

import contextlib
import functools
import itertools
import os
import re
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import netCDF4
import numpy as np
import pytest
import xarray as xr
from harness import ROOT
from mirrored import (
    Killed,
    new_run,
    of_copy,
    of_source,
    on_other_machines,
    play,
    s3_store,
    store_of,
    survives,
    watched,
)
from obstore.store import S3Store

import upwell
from upwell._files.bucket import Bucket

sys.path.insert(0, str(ROOT / "benchmarks"))
from support.s3_server import WEED, running_s3, warm_up

pytestmark = pytest.mark.filterwarnings("ignore:Object at")  # The server lists empty folders too.


@pytest.fixture(scope="module")
def bucket(tmp_path_factory):
    if not WEED.exists():
        pytest.skip("needs weed")
    folder = tmp_path_factory.mktemp("s3")
    with mock.patch.dict(os.environ), running_s3(folder / "server"):
        warm_up(folder)
        yield "s3://archive"


def keys(url):
    return sorted(entry["path"] for entry in s3_store(url).list().collect())


@pytest.mark.parametrize("icechunk", [False, True], ids=["zarr", "icechunk"])
def test_a_mirror_follows_any_changes_and_kills(store, name, bucket, icechunk):
    root = play(store, name, f"{bucket}/{name}/copy", 20 + icechunk, icechunk, rounds=15)
    with watched(kill_at=0), pytest.raises(FileExistsError, match="neither empty nor a mirror"):
        upwell.mirror_files(root, f"{bucket}/{name}", icechunk=icechunk)
    if icechunk:
        back = upwell.import_files(f"{bucket}/{name}/copy", store, f"{name}/back", skip=root.cycles)
        np.testing.assert_equal(back["depth"][:], root["depth"][:])
    else:
        with pytest.raises(ValueError, match="is in S3; attach it"):
            upwell.import_files(f"{bucket}/{name}/copy", store, f"{name}/back")
    root.create_array("é 50%25 #?*/a[0]", 2, "i2")[:] = 1
    for _ in range(2):
        upwell.mirror_files(root, target := f"{bucket}/{name}/co/", icechunk=icechunk)
        np.testing.assert_equal(of_copy(store_of(target[:-1], icechunk)), of_source(root))
        with contextlib.suppress(upwell.NotFound):
            store.delete(f"{name}/é 50%25 #?*")
    assert not any("é" in key or "%" in key for key in keys(target))
    with mock.patch.dict(os.environ, AWS_SECRET_ACCESS_KEY="wrong"), pytest.raises(PermissionError):
        upwell.mirror_files(root, target, icechunk=icechunk)


def amid_a_put(monkeypatch, rival):
    """Holds up the next chunk's request until `rival` has returned."""
    put, waiting = S3Store.put, [rival]

    def held_up(s3, path, *arguments, **options):
        if waiting and "/c/" in path:
            waiting.pop()()
        return put(s3, path, *arguments, **options)

    monkeypatch.setattr(S3Store, "put", held_up)


@pytest.mark.parametrize("write", [upwell.export_files, upwell.mirror_files])
def test_a_second_writer_is_refused_while_the_first_runs(store, name, bucket, monkeypatch, write):
    run, target = new_run(store, name, 0), f"{bucket}/{name}.zarr"

    def rival():
        with pytest.raises(FileExistsError, match=r"another \w+ is writing"):
            write(run, target)

    amid_a_put(monkeypatch, rival)
    write(run, target)
    np.testing.assert_equal(of_copy(store_of(target)), of_source(run))


@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("is_changed_back", [False, True])
def test_a_mirror_that_was_overtaken_has_its_old_cells_mended(
    store, name, bucket, monkeypatch, is_killed, is_changed_back
):
    run, target = new_run(store, name, 0, chunks=(1, 3, 3)), f"{bucket}/{name}"

    def rival():
        run["sst"][0] = first if is_changed_back else 2
        upwell.mirror_files(run, target)
        if is_killed:  # Its put still lands, but it can tell nobody.
            monkeypatch.setattr(
                "upwell._mirror.ledger.Book.give_way", lambda _: FileExistsError("another mirror")
            )

    upwell.mirror_files(run, target)
    first, run["sst"][0] = run["sst"][0], 1
    on_other_machines(monkeypatch, silent=True)
    amid_a_put(monkeypatch, rival)
    with pytest.raises(OSError, match=r"claim .* lost"):
        upwell.mirror_files(run, target)
    np.testing.assert_equal(of_copy(store_of(target)), of_source(run))
    upwell.mirror_files(run, target)
    np.testing.assert_equal(of_copy(store_of(target)), of_source(run))


def amid_a_write(patch, number, rival):
    """Holds up that request for a chunk or a document until `rival` has returned, and ends the
    process as soon as it has landed. Gives a list that is empty if there was such a request."""
    count, waiting, is_dead = itertools.count(), [rival], threading.Event()

    def held_up(real):
        def request(s3, paths, *arguments, **options):
            if is_dead.is_set():
                raise Killed
            if re.search(r"upwell-mirror|\.claim", str(paths)) or next(count) != number:
                return real(s3, paths, *arguments, **options)
            waiting.pop()()
            is_dead.set()
            return real(s3, paths, *arguments, **options)

        return request

    for call in ("put", "delete", "copy"):
        patch.setattr(S3Store, call, held_up(getattr(S3Store, call)))
    return waiting


def test_whichever_request_of_a_killed_mirror_lands_late_the_next_update_undoes_it(
    store, name, bucket, monkeypatch
):
    def rival():
        run["sst"][0], run["sst"][1], run["sst"][2] = 0, 6, np.nan
        del run["sst"].attrs["note"]
        run.delete("new")
        run.create_array("old", 1, "i4")[:] = 2
        for _ in range(2):
            upwell.mirror_files(run, target)

    on_other_machines(monkeypatch, silent=True)
    for number in itertools.count():
        run = new_run(store, f"{name}/{number}", 0, 6, 12, chunks=(1, 3, 3))
        run["sst"][2], run.create_array("old", 1, "i4")[:] = np.nan, 1
        upwell.mirror_files(run, target := f"{bucket}/{name}/{number}")
        run["sst"][0], run["sst"][1], run["sst"][2] = 1, np.nan, 1
        run["sst"].attrs["note"], run.create_array("new", 1, "i4")[:] = "soon gone", 1
        run.delete("old")
        with monkeypatch.context() as patch, contextlib.suppress(Killed, OSError):
            waiting = amid_a_write(patch, number, rival)
            upwell.mirror_files(run, target, workers=1)
        upwell.mirror_files(run, target)
        np.testing.assert_equal(of_copy(store_of(target), False), of_source(run), str(number))
        np.testing.assert_equal(of_copy(store_of(target)), of_source(run), str(number))
        assert any("/claimed/" in key for key in keys(target)) != bool(waiting)
        upwell.mirror_files(run, target, recheck=True)
        upwell.mirror_files(run, fresh := f"{target}-fresh")
        # It remembers the array that it has deleted, for the sake of open readers.
        assert [key for key in keys(target) if key != ".upwell-mirror/former.json"] == keys(fresh)
        if waiting:
            break
    assert number > 8


def test_an_export_that_was_overtaken_leaves_no_mixed_store(store, name, bucket, monkeypatch):
    group, target = store.create_group(name), f"{bucket}/{name}.zarr"

    def rival():
        group["a"][:] = 2
        upwell.export_files(group, target)

    group.create_array("a", 2, "i4")[:] = 1
    on_other_machines(monkeypatch, silent=True)
    amid_a_put(monkeypatch, rival)
    with pytest.raises(OSError, match="claim"):
        upwell.export_files(group, target)
    assert "zarr.json" not in keys(target)
    upwell.export_files(group, target)
    np.testing.assert_equal(of_copy(store_of(target)), of_source(group))


@pytest.mark.parametrize("replaces", [False, True])
def test_no_late_request_of_a_killed_export_changes_a_finished_store(
    store, name, bucket, monkeypatch, replaces
):
    def write(*values):
        for array, value in zip(arrays, values, strict=True):
            array[:] = value

    def export():
        upwell.export_files(store[name], target, replace=True, workers=1)

    def rival():
        write(2, 0)
        try:
            export()
        except FileExistsError as error:
            assert "zarr.json" not in keys(target)
            refusals.append(str(error))

    arrays, outcomes = [store.create_array(f"{name}/{own}", 1, "i4") for own in "ab"], set()
    on_other_machines(monkeypatch, silent=True)
    for number in itertools.count():
        target, refusals = f"{bucket}/{name}/{number}.zarr", []
        if replaces:
            write(3, 3)
            export()
        write(1, 1)
        with monkeypatch.context() as patch, contextlib.suppress(Killed, OSError):
            waiting = amid_a_write(patch, number, rival)
            export()
        for refusal in refusals:
            s3_store(target).delete(re.search(r"delete \S+?\.zarr/(\S+)", refusal)[1])
            export()
        np.testing.assert_equal(of_copy(store_of(target)), of_source(store[name]), str(number))
        if waiting:
            break
        outcomes.add(bool(refusals))
    assert outcomes == {False, True}


def amid_an_upload(patch, rival, *, at_its_end):
    """As `amid_a_write`, for the put of a netCDF file. One in parts is held up before the first
    of them, or after the last."""
    real, waiting, is_dead = S3Store.put, [rival], threading.Event()

    def held_up(parts):
        if at_its_end:
            yield from parts
        with ThreadPoolExecutor(1) as other:
            other.submit(waiting.pop()).result()
        if at_its_end:
            is_dead.set()
        yield from parts

    def put(s3, path, data, **options):
        if is_dead.is_set():
            raise Killed
        if waiting and path.endswith(".nc") and not rivals:
            rivals.append(rival)
            data = b"".join(held_up(iter([data]))) if isinstance(data, bytes) else held_up(data)
        return real(s3, path, data, **options)

    rivals = []
    patch.setattr(S3Store, "put", put)


@pytest.mark.parametrize(
    ("cells", "at_its_end", "is_changed_back", "is_refused"),
    [(2, True, False, False), (2, True, True, False), (2**21, False, False, False),
     (2**21, True, False, True)],
)  # fmt: skip
def test_an_overtaken_exports_late_upload_replaces_no_newer_file(
    store, name, bucket, monkeypatch, cells, at_its_end, is_changed_back, is_refused
):
    array, target = store.create_array(f"{name}/a", cells, "i4"), f"{bucket}/{name}.nc"

    def export(seed):
        array[:] = np.random.default_rng(seed).integers(2**31, size=cells)
        upwell.export_files(store[name], target, replace=True, workers=1)
        return Bucket(target).get("")[0]

    def rival():
        try:
            files.append(export(0 if is_changed_back else 2))
        except FileExistsError as error:
            refusals.append(str(error))

    files, refusals = [export(0)], []
    on_other_machines(monkeypatch, silent=True)
    with monkeypatch.context() as patch, pytest.raises((Killed, OSError)):
        amid_an_upload(patch, rival, at_its_end=at_its_end)
        export(1)
    assert (len(refusals), len(files)) == ((1, 1) if is_refused else (0, 2))
    for refusal in refusals:
        Bucket(re.search(r"delete (\S+)", refusal)[1]).delete([""])
        files.append(export(3))
    assert Bucket(target).get("")[0] == files[-1] != files[0]
    with netCDF4.Dataset(name, memory=files[-1]) as file:
        np.testing.assert_array_equal(file["a"][:], array[:])


def test_a_large_file_fits_the_parts_of_one_upload(bucket, tmp_path):
    (file := tmp_path / "holes").touch()
    os.truncate(file, size_bytes := 200 << 30)
    with mock.patch.object(place := Bucket(f"{bucket}/large.nc"), "_s3") as s3:
        place.upload("", file)
    file.unlink()
    assert 10_000 * s3.put.call_args.kwargs.get("chunk_size", 5 << 20) >= size_bytes


def test_exports(store, name, bucket, tmp_path):
    old, new = new_run(store, f"{name}/old", 0, 6), new_run(store, f"{name}/new", 3)
    folder = f"{bucket}/{name}"
    upwell.export_files(new, f"{folder}/new.zarr")
    for kill_at in itertools.count():
        upwell.export_files(old, target := f"{folder}/{kill_at}/a.zarr")
        export = functools.partial(upwell.export_files, new, target, replace=True)
        if not (is_whole := survives(kill_at, export)):
            if "zarr.json" in keys(target):
                seen = of_copy(store_of(target))
                np.testing.assert_equal(seen, of_source(old if len(seen["sst"][1]) == 2 else new))
            export()
        np.testing.assert_equal(of_copy(store_of(target)), of_source(new))
        assert keys(f"{folder}/{kill_at}") == [f"a.zarr/{k}" for k in keys(f"{folder}/new.zarr")]
        if is_whole:
            break
    assert kill_at > 10

    upwell.export_files(old, f"{folder}/other.zarr/a.nc")
    (tmp_path / "a.nc").write_bytes(s3_store(folder).get("other.zarr/a.nc").bytes())
    xr.testing.assert_identical(xr.load_dataset(tmp_path / "a.nc"), xr.load_dataset(old))
    for taken in ("new.zarr", "other.zarr/a.nc"):
        with pytest.raises(FileExistsError, match="exists already"):
            upwell.export_files(old, f"{folder}/{taken}")
    with pytest.raises(FileExistsError, match="no Zarr store"):
        upwell.export_files(old, f"{folder}/other.zarr", replace=True)
    for address in ("s3://a.zarr", f"{folder}//a.zarr", f"{folder}/../a.zarr"):
        with pytest.raises(ValueError, match=r"whole bucket|no address"):
            upwell.export_files(old, address)
    with upwell.local_cluster(nodes=1, sources=folder) as cluster:
        attached = upwell.attach_files(f"{folder}/new.zarr", cluster, "a", finished=True)
        with pytest.raises(FileExistsError, match="holds the cells of the attached array"):
            upwell.export_files(attached, f"{folder}/new.zarr", replace=True)


def test_an_export_is_refused_amid_a_mirrors_update(store, name, bucket, monkeypatch):
    run, target = new_run(store, f"{name}/a", 0), f"{bucket}/{name}.zarr"
    other = new_run(store, f"{name}/b", 3, 6)

    def rival():
        with pytest.raises(FileExistsError, match="is writing"):
            upwell.export_files(other, target, replace=True)

    upwell.mirror_files(run, target)
    run["sst"][0] = 7
    amid_a_put(monkeypatch, rival)
    upwell.mirror_files(run, target)
    np.testing.assert_equal(of_copy(store_of(target)), of_source(run))
    upwell.export_files(other, target, replace=True)
    with pytest.raises(FileExistsError, match="neither empty nor a mirror"):
        upwell.mirror_files(run, target)
    np.testing.assert_equal(of_copy(store_of(target)), of_source(other))
