"""What a variable or a group that joins a dataset counts for, and what a window frees of it."""

import numpy as np
import pytest
import xarray as xr
from plain_runs import add, add_diagnostic, new_run

import upwell

HOURS = np.arange(10) * 6
TIMES = np.datetime64("2027-01-06", "s") + HOURS.astype("m8[h]")
AHEAD = {
    "lead": xr.Dataset(coords={"time": TIMES, "lead": ("time", HOURS)}),
    "nest": xr.Dataset(coords={"time": TIMES, "lon": (("time", "x"), np.ones((10, 4)))}),
}


@pytest.mark.parametrize("window_first", [False, True])
@pytest.mark.parametrize("coordinates", AHEAD)
def test_coordinates_stored_ahead_publish_no_step(store, name, url, coordinates, window_first):
    upwell.to_upwell(AHEAD[coordinates], url)
    run = store[name]
    if window_first:
        run.retain(steps=3)
    sst = run.create_array("sst", (10, 4), "f4", dims=("time", "x"))
    sst[0] = 1
    run.publish(0)
    run.retain(steps=3)
    assert run.latest() == 0
    assert xr.open_dataset(run, published=True).sst.values.tolist() == [[1] * 4]
    for step in range(1, 4):
        run.publish(step)
    assert sst.dropped == [range(1)]


def test_a_diagnostic_is_late_beside_bounds_that_came_first(store, name):
    run = store.create_group(name)
    units = {"units": "hours since 2027-01-06", "bounds": "edges"}
    run.create_array("time", 3, "i8", dims="time", attrs=units)
    run.create_array("edges", (3, 2), "i8", dims=("time", "side"))
    for step in range(3):
        run.publish(step)
    run.create_array("sst", (3, 4), "f4", dims=("time", "x"))[0] = 1
    run.publish(0)
    run.create_array("ice", (3, 4), "f4", dims=("time", "x"))
    assert run.latest() == 0


def test_a_strided_write_counts_only_for_its_own_steps(store, name):
    run = new_run(store, name)
    kelvin = add_diagnostic(run)
    ice = run.create_array("ice", (4, 4), "f4", dims=("time", "x"))
    ice[0:4:3] = 1
    run.publish(2)
    assert ice.latest() is None
    run.unpublish(1)
    kelvin[1:4:2] = 7
    add(run, 6, 12, 18)
    np.testing.assert_array_equal(kelvin[:, 0], [273, 7, np.nan, 7])


def normals(hours):
    times = np.datetime64("2027-01-06", "s") + np.array(hours, "m8[h]")
    return xr.Dataset({"sst": (("time", "x"), np.ones((len(hours), 4)))}, {"time": times})


def store_at_once(store, name, hours):
    upwell.to_upwell(normals(hours), store.url(name))


def append_at_once(store, name, hours):
    add(new_run(store, name, ()), *hours)


@pytest.mark.parametrize("join", [store_at_once, append_at_once, new_run])
@pytest.mark.parametrize("hours", [HOURS, HOURS - 2400, HOURS // 6])
@pytest.mark.parametrize("is_member", [False, True])
def test_a_window_covers_only_members_whatever_their_dates(store, name, join, hours, is_member):
    member, other = new_run(store, f"{name}/m0", HOURS), "m1" if is_member else "other"
    store[name].set_members("m*")
    store[name].retain(steps=3)
    join(store, f"{name}/{other}", hours.tolist())
    add(member, 60)
    assert store[f"{name}/{other}/sst"].dropped == [range(7)] * is_member
    assert member["sst"].dropped == [range(7 if is_member else 8)]


def test_a_cycle_that_restarts_later_does_not_push_a_newer_one_out(store, name):
    old = new_run(store, f"{name}/2027-01-06", (0, 6))
    new_run(store, f"{name}/2027-01-07", (24, 30))
    store[name].set_cycles("%Y-%m-%d", steps=1)
    store[name].retain_cycles(2)
    old.unpublish(0)
    add(old, 36)
    assert list(store[name]) == ["2027-01-06", "2027-01-07"]
    new_run(store, f"{name}/2027-01-08", (48,))
    assert list(store[name]) == ["2027-01-07", "2027-01-08"]


def as_a_tree(store, name, hours):
    top, _, last = name.rpartition("/")
    upwell.to_upwell(xr.DataTree.from_dict({last: normals(hours)}), store[top], mode="a")


def into_a_group(store, name, hours):
    upwell.to_upwell(normals(hours), store.create_group(name), mode="a")


def times_first(store, name, hours):
    upwell.to_upwell(normals(hours).drop_vars("sst"), store.url(name))
    upwell.to_upwell(normals(hours), store.url(name), mode="a")


def by_ticket(store, name, hours):
    group = new_run(store, name, ())
    with store.prepare() as part:
        for array, cells in ((group["time"], hours), (group["sst"], 1)):
            part.resize(array, time=len(hours))
            part.write(array, np.s_[:], cells)
    with store.transaction() as change:
        change.add_tickets([part.ticket])
        for step in range(len(hours)):
            change.publish(group, step)


def newest_first(store, name, hours):
    group = new_run(store, name, ())
    group.resize(time={"time": hours})
    group["sst"][:] = 1
    for step in reversed(range(len(hours))):
        group.publish(step)


def without_an_index(store, name, hours):
    data = normals(hours).rename_vars(time="valid").reset_index("valid")
    upwell.to_upwell(data, store.url(name))


def dates_last(store, name, hours):
    group = store.create_group(name)
    time = group.create_array("time", len(hours), "i8", dims="time")
    group.create_array("sst", (len(hours), 4), "f4", dims=("time", "x"))[:] = 1
    for step in range(len(hours)):
        group.publish(step)
    time[:] = hours


def during_a_restart(store, name, hours):
    top = store[name.rpartition("/")[0]]
    top.unpublish(2)
    store_at_once(store, name, hours)
    for member in ("m0", "m1"):
        add(top[member], 12, 18)


JOINS = [as_a_tree, into_a_group, times_first, by_ticket, newest_first, without_an_index]


@pytest.mark.parametrize("join", [*JOINS, dates_last, during_a_restart])
@pytest.mark.parametrize("interval", [6, 720])
@pytest.mark.parametrize("other", ["m2", "normals"])
def test_a_window_goes_by_the_name_however_a_group_joins(store, name, join, interval, other):
    members = [new_run(store, f"{name}/m{number}") for number in range(2)]
    store[name].set_members("m*")
    store[name].retain(2)
    join(store, f"{name}/{other}", [interval * step for step in range(6)])
    for member in members:
        add(member, 24)
    assert store[f"{name}/{other}/sst"].dropped == ([range(3)] if other == "m2" else [])
    assert members[0]["sst"].dropped == [range(3)]


def test_a_climatology_that_is_moved_into_a_run_of_its_length_keeps_its_steps(store, name):
    run = new_run(store, name)
    run.retain(2)
    store_at_once(store, f"{name}-normals", [720 * step for step in range(4)])
    store.rename(f"{name}-normals/time", f"{name}/normals/time")
    run.create_array("normals/sst", (4, 4), "f4", dims=("time", "x"))[:] = 1
    add(run, 24)
    assert (run["normals/sst"].shape[0], run["normals/sst"].dropped) == (4, [])


@pytest.mark.parametrize("grid_first", [False, True])
def test_steps_that_are_added_to_a_grid_are_the_groups_steps(store, name, url, grid_first):
    grid = xr.Dataset({"mask": (("y", "x"), np.ones((9, 4)))})
    leads = np.array([0, 6], "m8[h]").astype("m8[s]")
    fields = xr.Dataset({"sst": (("step", "y", "x"), np.ones((2, 9, 4)))}, {"step": leads})
    if grid_first:
        upwell.to_upwell(grid, url)
    upwell.to_upwell(fields if grid_first else fields.merge(grid), url, mode="a", order="step")
    run = store[name]
    latest = run.latest()
    run.unpublish(1)
    assert (latest, xr.open_dataset(run, published=True).sst.shape) == (1, (1, 9, 4))
