"""Quotas where they meet windows, cycles, history, renames and the other clients."""

import contextlib
import ctypes
import re

import numpy as np
import pytest
import xarray as xr
from stateful.c_client import CClient, Refused

import upwell

CELLS = 12_500
STEP_BYTES = 8 * CELLS


def noise(step):
    return np.random.default_rng(step).random(CELLS)


def new_run(parent, name, steps):
    run = parent.create_group(name)
    run.create_array("time", 0, "i8", dims="time", attrs={"units": "hours since 2027-01-06"})
    run.create_array("sst", (0, CELLS), "f8", dims=("time", "x"), chunks=(1, CELLS), codec="none")
    for step in range(steps):
        add(run, step)
    return run


def add(run, step):
    run.append({"time": step, "sst": noise(step)})


def steps_in(size_bytes):
    return round(size_bytes / STEP_BYTES)


@pytest.fixture
def home(store, name):
    yield (group := store.create_group(name))
    group.set_quota(None)


def test_nothing_that_only_takes_away_is_refused(store, home):
    run = new_run(home, "run", 8)
    run.snapshot(kept := f"{home.name}-kept")
    home.set_quota(0)
    with pytest.raises(upwell.QuotaExceeded):
        add(run, 8)
    run.unpublish(7)
    run.drop(time=slice(None, "2027-01-06T01"))
    run.retain(steps=3)
    run.attrs["title"] = "full"
    assert (run["sst"].dropped, run.sizes["time"]) == ([range(4)], 8)
    np.testing.assert_array_equal(run["sst"][6], noise(6))
    home.keep_history(None)
    store.rename(run.name, f"{home.name}/old")
    store.delete(f"{home.name}/old")
    store.flush()
    assert steps_in(home.usage().snapshot_bytes) == 8
    store.delete_snapshot(kept)
    assert home.usage().stored_bytes == 0


def test_a_window_runs_for_ever_under_a_quota_that_has_room_for_it(store, home):
    run = new_run(home, "run", 0)
    run.retain(steps=3)
    home.set_quota(int(4.5 * STEP_BYTES))
    for step in range(12):
        add(run, step)
        store.flush()
    assert steps_in(run.usage().stored_bytes) == 3


def test_expired_cycles_count_until_they_are_purged(store, home):
    home.set_cycles("run%n", steps=2)
    home.retain_cycles(1)
    for cycle in ("run1", "run2"):
        new_run(home, cycle, 2)
    store.flush()
    room = home.usage()
    assert (steps_in(room.live_bytes), steps_in(room.history_bytes)) == (2, 2)
    home.set_quota(int(4.5 * STEP_BYTES))
    with pytest.raises(upwell.QuotaExceeded):
        new_run(home, "run3", 1)
    assert home.cycles == ["run2", "run3"]
    store.purge(home.name)
    add(home["run3"], 0)


def test_a_revert_needs_room_only_for_the_cells_that_it_writes_back(store, home):
    run = new_run(home, "run", 4)
    run["sst"][:2] = 0
    store.delete(run.name)
    store.flush()
    deleted, overwritten = store.history(run.name)[:2]
    home.set_quota(0)
    store.revert(f"{home.name}/run", at=deleted)
    with pytest.raises(upwell.QuotaExceeded):
        store.revert(f"{home.name}/run", at=overwritten)
    assert not home["run/sst"][:2].any()
    assert home.usage().quota_bytes == 0
    home.set_quota(9 * STEP_BYTES)
    store.revert(f"{home.name}/run", at=overwritten)
    np.testing.assert_array_equal(home["run/sst"][1], noise(1))


def test_room_follows_a_rename_and_a_quota_stays(store, home):
    small = home.create_group("small")
    run = new_run(small, "run", 2)
    small.set_quota(int(2.5 * STEP_BYTES))
    try:
        with pytest.raises(upwell.QuotaExceeded, match=small.name):
            add(run, 2)
        store.rename(run.name, f"{home.name}/free")
        add(run, 2)
        assert small.usage().stored_bytes == 0
        add(new_run(small, "other", 1), 1)
        store.rename(f"{home.name}/free", f"{small.name}/back")
        assert steps_in(small.usage().charged_bytes) == 5
        with pytest.raises(upwell.QuotaExceeded):
            add(run, 3)
    finally:
        small.set_quota(None)


def test_a_refused_import_says_what_holds_its_room_and_goes_on_later(store, home, tmp_path):
    cells = np.random.default_rng(0).random((2, CELLS))
    xr.Dataset({"v": (("time", "x"), cells)}).to_netcdf(tmp_path / "a.nc")

    def refused_import():
        with pytest.raises(upwell.QuotaExceeded) as raised:
            upwell.import_files(tmp_path / "a.nc", store, f"{home.name}/a", workers=1)
        return re.search("delete the group '(.*)'", str(raised.value))[1]

    home.set_quota(STEP_BYTES // 2)
    store.delete(refused_import())
    assert home.usage().charged_bytes == 0
    refused_import()
    home.set_quota(None)
    upwell.import_files(tmp_path / "a.nc", store, f"{home.name}/a", workers=1)
    np.testing.assert_array_equal(home["a/v"][:], cells)


def test_c_is_told_of_the_room_and_of_a_refusal(store, home):
    run = new_run(home, "run", 1)
    with contextlib.closing(CClient(store.address)) as client, contextlib.ExitStack() as cleanup:
        group = client.open_group(run.name, cleanup)
        rows = [(client.open_array(f"{run.name}/sst", cleanup), noise(1))]
        charged, quota = ctypes.c_int64(), ctypes.c_int64()
        client.call("usage", client.cluster, home.name, ctypes.byref(charged), ctypes.byref(quota))
        assert (steps_in(charged.value), quota.value) == (1, -1)
        home.set_quota(STEP_BYTES)
        with pytest.raises(Refused, match="of its quota of 100 kB"):
            client.append(group, 1, 1, rows)
        home.set_quota("1MB")
        client.append(group, 1, 1, rows)
    assert run.latest() == 1
