"""Exports to file systems that are unlike a local disk, and read from hosts that list nothing."""

import errno
import fcntl
import itertools
import os
from pathlib import Path

import numpy as np
import pytest
import xarray as xr
import zarr
from mirrored import new_run, on_other_machines
from xarray.testing import assert_equal

import upwell
from upwell._catalog import Contents
from upwell._files import outgoing, placing

pytestmark = pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")


@pytest.fixture(autouse=True)
def in_a_folder_of_its_own(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


@pytest.fixture
def nfs(monkeypatch):
    """It swaps no names, and keeps a file that is removed while it is open."""
    unlink = os.unlink

    def unlink_unless_open(path, *, dir_fd=None):
        file = os.stat(path, dir_fd=dir_fd, follow_symlinks=False)
        held = (link for link in list(Path("/proc/self/fd").iterdir()) if link.exists())
        if not any(os.path.samestat(link.stat(), file) for link in held):
            unlink(path, dir_fd=dir_fd)

    monkeypatch.setattr(os, "unlink", unlink_unless_open)
    monkeypatch.setattr(placing, "exchange", lambda *names: False)


@pytest.fixture(params=[errno.ENOSYS, errno.ENOLCK, 524])
def no_locks(request, monkeypatch):
    def refuse(*_):
        raise OSError(request.param, os.strerror(request.param))

    monkeypatch.setattr(fcntl, "flock", refuse)


def replace_and_check(array, target):
    upwell.export_files(array, target)
    array[0] = -1
    upwell.export_files(array, target, replace=True)
    read = zarr.open(target) if target.endswith("zarr") else xr.load_dataarray(target)
    assert (read[:] == array[:]).all()
    assert os.listdir() == [target]


@pytest.mark.parametrize("target", ["out.nc", "out.zarr"])
def test_an_export_to_nfs_leaves_nothing_behind(ocean, nfs, target):
    replace_and_check(ocean, target)


def test_a_refused_export_to_nfs_tells_its_own_reason(nfs):
    with pytest.raises(ValueError, match="unfit"), placing.workplace(Path("out.nc").absolute()):
        raise ValueError("unfit")
    assert not os.listdir()


def test_a_reader_of_the_old_store_does_not_fail_an_export_to_nfs(ocean, nfs):
    upwell.export_files(ocean, "out.zarr")
    ocean[0] = -1
    with Path("out.zarr/zarr.json").open(), pytest.warns(UserWarning, match="not needed"):
        upwell.export_files(ocean, "out.zarr", replace=True)
    assert (zarr.open("out.zarr")[:] == ocean[:]).all()


@pytest.mark.parametrize("target", ["out.nc", "out.zarr"])
def test_an_export_needs_no_locks(ocean, no_locks, target):
    replace_and_check(ocean, target)


def test_without_locks_a_failed_export_goes_on(ocean, no_locks, monkeypatch):
    monkeypatch.setattr(outgoing, "BLOCK_BYTES", 2 * 63 * 4)
    read = outgoing.Outgoing.read
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(
            outgoing.Outgoing, "read", lambda a, box: read(a, box) * (4 // (4 - box[0].start) > 0)
        )
        upwell.export_files(ocean, "out.zarr", workers=1)
    (kept,) = Path().glob(".*/**/c/1/0/0")
    written = kept.stat().st_mtime_ns
    upwell.export_files(ocean, "out.zarr")
    assert (zarr.open("out.zarr")[:] == ocean[:]).all()
    assert Path("out.zarr/c/1/0/0").stat().st_mtime_ns == written
    assert os.listdir() == ["out.zarr"]


def amid_export(monkeypatch, rival):
    """Calls `rival` once the next export of `ocean` has written a block."""
    monkeypatch.setattr(outgoing, "BLOCK_BYTES", 2 * 63 * 4)
    read, waiting = outgoing.Outgoing.read, [rival]

    def paused(source, box):
        if box[0].start == 2 and waiting:
            waiting.pop()()
        return read(source, box)

    monkeypatch.setattr(outgoing.Outgoing, "read", paused)


@pytest.mark.parametrize("is_elsewhere", [False, True])
def test_a_second_export_is_refused_while_the_first_runs(ocean, monkeypatch, is_elsewhere):
    def rival():
        with pytest.raises(FileExistsError, match="another export"):
            upwell.export_files(ocean, "out.zarr")

    monkeypatch.setattr(fcntl, "flock", lambda *_: None)  # As where locks are each machine's own.
    if is_elsewhere:
        on_other_machines(monkeypatch)
    amid_export(monkeypatch, rival)
    upwell.export_files(ocean, "out.zarr", workers=1)
    assert (zarr.open("out.zarr")[:] == ocean[:]).all()


def test_an_export_that_was_taken_over_changes_nothing(ocean, monkeypatch):
    def rival():
        ocean[:] = -1
        upwell.export_files(ocean, "out.zarr")

    on_other_machines(monkeypatch, silent=True)
    amid_export(monkeypatch, rival)
    with pytest.raises(OSError, match="claim"):
        upwell.export_files(ocean, "out.zarr", workers=1, replace=True)
    assert (zarr.open("out.zarr")[:] == -1).all()


def test_any_text_in_a_claim_is_waited_out(ocean, monkeypatch):
    from upwell._files import claiming

    monkeypatch.setattr(claiming, "SILENCE_S", 0)
    random = np.random.default_rng(0)
    for _ in range(20):
        text = "".join(random.choice([*"-_1é ", "self", "9" * 30], random.integers(6)))
        (claim := Path(".out.zarr.partial/claim")).mkdir(parents=True)
        (claim / f"{claiming._machine()}-{text}").touch()
        upwell.export_files(ocean, "out.zarr", replace=True)
        assert os.listdir() == ["out.zarr"]


@pytest.mark.parametrize("reserved", ["__a", "__g/a"])
def test_zarr_gets_no_reserved_name(store, name, reserved):
    store.create_array(f"{name}/{reserved}", 2, "i4")
    for write in (upwell.export_files, upwell.mirror_files):
        with pytest.raises(ValueError, match="Zarr reserves"):
            write(store[name], "out.zarr")


class Unlisted(zarr.storage.LocalStore):
    async def list_dir(self, prefix):
        for name in ():
            yield name


def test_each_group_of_a_store_opens_without_a_listing(store, name):
    sea = xr.Dataset({"sst": ("x", [1.0, 2.0])})
    tree = xr.DataTree.from_dict({"/": sea + 1, "sea": sea, "sea/deep": sea + 2})
    upwell.to_upwell(tree, store.url(name))
    upwell.export_files(store[name], "out.zarr")
    assert_equal(xr.open_datatree(Unlisted("out.zarr", read_only=True), engine="zarr"), tree)
    assert_equal(xr.open_zarr(Unlisted("out.zarr/sea", read_only=True)), sea)


@pytest.mark.parametrize("has_successor", [False, True])
@pytest.mark.parametrize("listings", range(1, 5))
def test_an_export_keeps_its_coordinates_through_a_rename(
    store, name, monkeypatch, listings, has_successor
):
    sst, count, fetch = new_run(store, f"{name}/a", 6)["sst"], itertools.count(1), Contents.fetch

    def overtaken(*arguments, **named):
        found = fetch(*arguments, **named)
        if next(count) == listings:
            store.rename(f"{name}/a", f"{name}/b")
            if has_successor:
                new_run(store, f"{name}/a", 12)
        return found

    monkeypatch.setattr(Contents, "fetch", overtaken)
    upwell.export_files(sst, "out.nc")
    assert xr.load_dataset("out.nc", decode_times=False).time.values.tolist() == [6]
