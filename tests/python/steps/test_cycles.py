"""A forecast's life: its steps are published, withdrawn, waited for and expired."""

import datetime
import threading
from concurrent.futures import ThreadPoolExecutor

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
    ensemble.set_members("fast", "slow")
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


def empty_run(parent, name, origin="2027-01-06"):
    run = parent.create_group(name)
    run.create_array("time", 0, "i8", dims="time", attrs={"units": f"hours since {origin}"})
    run.create_array("sst", (0, 2), "f4", dims=("time", "x"))
    return run


def add(run, *hours):
    return run.append({"time": list(hours), "sst": np.outer(hours, [1, 1])})


def test_indices_that_would_free_everything_by_a_slip_are_refused(run):
    for target in (run, run["sst"]):
        for slip in (slice(None), None, slice(None, 2016), 8):
            with pytest.raises((TypeError, IndexError)):
                target.drop(time=slip)
    assert run["sst"].dropped == []


def test_a_window_along_members_must_be_asked_for_by_name(store, name):
    group = store.create_group(name)
    array = group.create_array("v", (0, 3), "f4", dims=("member", "step"))
    array.append(np.ones((5, 3)))
    for target, remedy in ((group, "steps="), (array, "'member'")):
        with pytest.raises(ValueError, match=remedy):
            target.retain(2)
    assert array.dropped == []
    group.retain(2, dim="member")
    assert array.dropped == [range(3)]


def test_members_are_dropped_by_their_own_dates(store, name):
    outer = empty_run(store, name)
    inner = empty_run(outer, "later", origin="2027-01-07")
    outer.set_members("later")
    outer.append({key: cells for path in ("", "later/") for key, cells in (
        (path + "time", [0, 24, 48]), (path + "sst", np.ones((3, 2))))})  # fmt: skip
    outer.drop(time=slice(None, "2027-01-07"))
    assert (outer["sst"].dropped, inner["sst"].dropped) == ([range(2)], [range(1)])


def test_an_ensembles_window_follows_its_slowest_member(store, name):
    fast, slow = (empty_run(store, f"{name}/m{number}") for number in range(2))
    store[name].set_members("m*")
    store[name].retain(2)
    add(fast, *range(6))
    add(slow, 0)
    assert fast["sst"].dropped == []
    add(slow, 1, 2, 3)
    assert fast["sst"].dropped == slow["sst"].dropped == [range(2)]
    assert slow["sst"][2:, 0].tolist() == [2, 3]


def test_more_steps_than_the_window_can_be_appended_at_once(store, name):
    array = store.create_array(name, (0, 2), "i4", dims=("time", "x"), chunks=(1, 2))
    array.retain(2)
    assert array.append(np.arange(10).reshape(5, 2)) == range(5)
    store.flush()
    assert (array.dropped, array[3:, 0].tolist()) == ([range(3)], [6, 8])


def test_a_group_keeps_its_newest_cycles(store, name):
    cycles = store.create_group(name)
    for hour, child in enumerate(("static", "run8", "run9", "run10"), 7):
        add(empty_run(cycles, child), hour)
    cycles.set_cycles("run%n", steps=1)
    cycles.retain_cycles(2)
    assert set(cycles) == {"static", "run9", "run10"}
    newest = empty_run(cycles, "run11")
    assert "run9" in cycles
    add(newest, 11)
    add(empty_run(cycles, ".run12"), 12)
    assert set(cycles) == {"static", "run10", "run11"}
    cycles.rename(".run12", "run12")
    assert set(cycles) == {"static", "run11", "run12"}
    cycles.retain_cycles(None)
    add(empty_run(cycles, "run13"), 13)
    assert set(cycles) == {"static", "run11", "run12", "run13"}


@pytest.mark.parametrize(
    "children", [("31-01-2027", "01-02-2027"), ("gfs1", "ifs2"), ("mon", "tue"), ("2027", "2028")]
)
def test_children_are_no_cycles_until_they_are_declared(store, name, children):
    for child in children:
        add(empty_run(store, f"{name}/{child}"), 0)
    with pytest.raises(ValueError, match="set_cycles"):
        store[name].retain_cycles(1)
    assert set(store[name]) == set(children)


def test_a_restarted_model_appends_over_the_withdrawn_steps(store, name):
    run = empty_run(store, name)
    add(run, *range(6))
    run.unpublish(2)
    assert (add(run, 2), run.latest()) == (range(2, 3), 2)
    with pytest.raises(ValueError, match="twice"):
        add(run, 2)
    run.resize(time={"time": [3]})
    run.publish(3)
    assert (add(run, 4, 5, 6), add(run, 7)) == (range(4, 7), range(7, 8))
    run.unpublish(7)
    assert add(run, 8) == range(8, 9)  # A later label overwrites nothing.
    assert run["time"][:].tolist() == run["sst"][:, 0].tolist() == list(range(9))


def test_racing_appends_each_take_one_withdrawn_step(store, name):
    array = store.create_array(name, 0, "i4", dims="time")
    array.append(np.zeros(8))
    array.unpublish(2)
    with ThreadPoolExecutor(4) as pool:
        taken = [steps.start for steps in pool.map(array.append, range(1, 9))]
    assert array.oindex[taken].tolist() == list(range(1, 9))
    assert sorted(taken) == list(range(2, 10))
