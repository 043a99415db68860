"""A forecast's life: its steps are published, withdrawn, waited for and expired."""

import datetime
import threading

import cftime
import numpy as np
import pandas as pd
import pytest
import xarray as xr

import upwell


def make_run(parent, name, steps=8, **time_attrs):
    run = parent.create_group(name)
    time_attrs = {"units": "hours since 2027-01-01"} | time_attrs
    run.create_array("time", steps, "f8", dims="time", attrs=time_attrs)[:] = 12 * np.arange(steps)
    for field in ("sst", "ice"):
        array = run.create_array(field, (steps, 2, 3), "f4", dims=("time", "y", "x"))
        array[...] = np.arange(steps)[:, None, None]
    run.create_array("mask", (2, 3), "i1", dims=("y", "x"))[...] = 1
    run.create_array("y", 2, "f4", dims="y")[:] = [5, 6]
    return run


@pytest.fixture
def run(store, name):
    return make_run(store, name)


def shown(run):
    return xr.open_dataset(run, published=True).sst.values[:, 0, 0].tolist()


def test_a_step_counts_once_every_array_has_published_it(run):
    assert (run.latest(), shown(run)) == (None, [])
    run["sst"].publish(0)
    with pytest.raises(upwell.TimedOut):
        run.wait(0, timeout=0.05)
    run["ice"].publish(0)
    run.wait(0, timeout=5)
    run.publish(2)
    assert (run.latest(), run["ice"].latest(), run["mask"].latest()) == (2, 2, None)
    assert shown(run) == [0, 2]
    assert xr.open_dataset(run, published=True).mask.shape == (2, 3)
    with pytest.raises(upwell.OutOfRange):
        run.publish(8)


def test_unpublish_withdraws_a_step_and_all_later_ones(run):
    for step in range(6):
        run.publish(step)
    with run.snapshot() as before:
        run.unpublish(3)
        before.wait(5)
        assert (before.latest(), run.latest(), shown(run)) == (5, 2, [0, 1, 2])
    with pytest.raises(upwell.TimedOut):
        run["sst"].wait(3, timeout=0.05)
    threading.Timer(0.1, run.publish, [3]).start()
    run.wait(3, timeout=30)
    run["ice"].unpublish(0)
    assert run.latest() is None


def test_retain_keeps_a_moving_window_and_the_labels(run):
    for step in range(5):
        run.publish(step)
    run.retain(steps=3)
    assert (shown(run), run["sst"].retained_steps) == ([2, 3, 4], 3)
    run.publish(5)
    assert run["ice"].dropped == [range(3)] and run["time"].dropped == []
    with pytest.raises(upwell.Dropped):
        run["sst"][2]
    run.retain(None)
    run.publish(6)
    assert shown(run) == [3, 4, 5, 6]
    for bad in (0, -1, True):
        with pytest.raises(ValueError, match="positive"):
            run.retain(bad)


def test_appends_move_the_window(store, name):
    array = store.create_array(name, (0, 2), "i4", dims=("time", "x"))
    array.retain(steps=2)
    for step in range(5):
        array.append([step, step])
    assert xr.open_dataarray(array, published=True).values[:, 0].tolist() == [3, 4]


def test_an_ensemble_waits_for_its_slowest_member(store, name):
    ensemble = store.create_group(name)
    fast, slow = make_run(ensemble, "fast"), make_run(ensemble, "slow", steps=2)
    for member, steps in ((fast, 4), (slow, 1)):
        for step in range(steps):
            member.publish(step)
    assert ensemble.latest() == 0
    tree = xr.open_datatree(ensemble, published=True)
    assert [tree[member].sizes["time"] for member in ("fast", "slow")] == [4, 1]


def test_a_follower_waits_for_a_cycle_that_does_not_exist_yet(store, name):
    with pytest.raises(upwell.TimedOut, match=name):
        store.wait(name, timeout=0.05)
    threading.Timer(0.1, lambda: make_run(store, name).publish(0)).start()
    store.wait(name, timeout=30).wait(0, timeout=30)
    assert shown(store[name]) == [0]


@pytest.mark.parametrize(
    ("dates", "dropped"),
    [
        (slice(None, "2027-01-02"), range(4)),
        (slice("2027-01-02T00:01", "2027-01-03T00"), range(3, 5)),
        ("2027-01-03", range(4, 6)),
        (slice("2027-01-04", None), range(6, 8)),
        (slice("2027", "2027-01"), range(8)),
        (slice(None, np.datetime64("2027-01-02")), range(3)),
        (slice(None, pd.Timestamp("2027-01-01 13:00+02:00")), range(1)),
        (datetime.datetime(2027, 1, 1, 12), range(1, 2)),
        (slice(None, "2026"), None),
    ],
)
def test_drop_takes_dates(run, dates, dropped):
    run["ice"].drop(time=dates)
    run.drop(time=dates)
    assert run["sst"].dropped == run["ice"].dropped == ([dropped] if dropped else [])


@pytest.mark.parametrize(
    "calendar", ["standard", "proleptic_gregorian", "julian", "noleap", "all_leap", "360_day"]
)
def test_dates_agree_with_cftime(store, name, calendar):
    units, days = "days since 0001-1-1 0:0:0", np.arange(0, 800_000, 7919) + 1 / 24
    run = store.create_group(name)
    time = run.create_array("t", len(days), "f8", dims="t", attrs={"units": units})
    time[:], time.attrs["calendar"] = days, calendar
    for index, date in enumerate(cftime.num2date(days, units, calendar)):
        text = (date + datetime.timedelta(seconds=0.5)).strftime("%Y-%m-%dT%H:%M:%S")
        found = store._session.client.find_dates(name, "t", text, text, None)
        assert (found.start, found.stop) == (index, index + 1), text


def test_dates_that_are_wrong_or_unclear_drop_nothing(run):
    for dates in ("2027-02-30", "tomorrow", "2030-01-01"):
        with pytest.raises(ValueError, match=dates):
            run.drop(time=dates)
    with pytest.raises(TypeError):
        run.drop(time=slice(1, "2027-01-03"))
    run["time"][-1] = 0
    with pytest.raises(ValueError, match="out of order"):
        run.drop(time=slice(None, "2027-01-01"))
    assert run["sst"].dropped == []
