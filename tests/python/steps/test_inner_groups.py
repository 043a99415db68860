"""An inner group with a coordinate is a run of its own. One without shares the run above it."""

import numpy as np
import pytest
import xarray as xr
from plain_runs import add, new_run

import upwell

MONTHS = 4
CELLS = np.arange(MONTHS * 4.0).reshape(MONTHS, 4)
DAYS = 30 * np.arange(MONTHS)


def by_hand(run, steps=MONTHS, dated=True):
    normals = run.create_group("normals")
    if dated:
        units = {"units": "days since 2000-01-01"}
        normals.create_array("time", steps, "i8", dims="time", attrs=units)[:] = DAYS[:steps]
    normals.create_array("sst", (steps, 4), "f4", dims=("time", "x"))[:] = CELLS[:steps]
    return normals


def dated(store, run):
    return by_hand(run)


def from_xarray(store, run):
    times = np.datetime64("2000-01-01", "s") + DAYS.astype("m8[D]")
    data = xr.Dataset({"sst": (("time", "x"), CELLS)}, {"time": times})
    upwell.to_upwell(data, store.url(f"{run.name}/normals"))
    return run["normals"]


def assert_untouched(normals, latest):
    assert normals["sst"][:].tolist() == CELLS.tolist()
    assert normals["sst"].latest() == latest
    assert normals["sst"].retained_steps is None


JOINS = [(make, steps) for make in (dated, from_xarray) for steps in (0, 1, 2, MONTHS)]


@pytest.mark.parametrize(("make", "steps"), JOINS)
@pytest.mark.parametrize("grow", ["append", "resize"])
def test_a_run_passes_the_length_of_an_inner_group(store, name, make, steps, grow):
    run = new_run(store, name, range(steps))
    normals = make(store, run)
    latest = normals.latest()
    for hour in range(steps, MONTHS + 3):
        if hour == MONTHS:
            run.retain(2)
            run.unpublish(MONTHS - 1)
            assert xr.open_dataset(normals).sizes["time"] == MONTHS
            add(run, MONTHS - 1)
        if grow == "append":
            add(run, hour)
        else:
            run.resize(time={"time": [hour]})
            run["sst"][hour] = hour
            run.publish(hour)
        run.wait(hour, timeout=0)
        with pytest.raises(ValueError, match="twice"):
            add(run, hour)
    assert run["sst"].dropped == [range(MONTHS + 1)]
    assert_untouched(normals, latest)


@pytest.mark.parametrize("steps", [0, 2, MONTHS + 1])
def test_an_inner_array_with_no_coordinate_and_another_length_is_refused(store, name, steps):
    run = new_run(store, name, range(steps))
    with pytest.raises(ValueError, match="time"):
        by_hand(run, dated=False)
    assert run.list() == ["sst", "time"]


def test_a_nest_may_have_a_grid_of_its_own_without_a_coordinate(store, name):
    run = new_run(store, name, ())
    run.create_array("x", 4, "f4", dims="x")
    nest = run.create_array("nest/sst", (0, 7), "f4", dims=("time", "x"))
    run.append({"time": 0, "sst": CELLS[0], "nest/sst": np.ones(7)})
    run.resize(x=5)
    assert (nest.shape, nest.latest()) == ((1, 7), 0)


def test_a_later_coordinate_takes_no_written_steps_from_a_run(store, name):
    run = new_run(store, name, ())
    nest = by_hand(run, 0, dated=False)
    run.append({"time": 0, "sst": CELLS[0], "normals/sst": CELLS[0]})
    with pytest.raises(ValueError, match="time"):
        nest.create_array("time", 1, "i8", dims="time")
    run.unpublish(0)
    assert nest.latest() is None


def test_a_window_spares_an_inner_group_that_was_empty(store, name):
    run = new_run(store, name, ())
    normals = by_hand(run, 0)
    run.retain(2)
    normals.append({"time": DAYS, "sst": CELLS})
    for hour in range(MONTHS + 3):
        add(run, hour)
    assert run["sst"].dropped == [range(MONTHS + 1)]
    assert_untouched(normals, MONTHS - 1)


@pytest.mark.parametrize("grow", ["append", "resize"])
def test_an_empty_inner_group_with_its_own_times_does_not_stop_the_run(store, name, grow):
    run = new_run(store, name, ())
    normals = by_hand(run, 0)
    add(run, 0) if grow == "append" else run.resize(time={"time": [0]})
    assert (run["sst"].shape[0], normals["sst"].shape[0]) == (1, 0)


def test_a_first_step_is_added_and_published_at_once_beside_an_empty_inner_group(store, name):
    run = new_run(store, name, ())
    normals = by_hand(run, 0)
    with store.transaction() as change:
        change.resize(run, time={"time": [0]})
        change.publish(run, 0)
    assert (run.latest(), normals.sizes["time"]) == (0, 0)


def test_a_nest_without_times_grows_only_with_its_run_and_restarts_with_it(store, name):
    run = new_run(store, name, ())
    nest = store.create_array(f"{name}/nest/sst", (0, 4), "f4", dims=("time", "x"))

    def write(step, *arrays):
        with store.transaction() as change:
            for array in arrays:
                change.resize(array, time=step + 1)
                change.write(array, step, 6 * step)
                change.publish(array, step)

    for step in range(3):
        for apart in [(run["time"], run["sst"]), (nest,)]:
            with pytest.raises(ValueError, match="time"):
                write(step, *apart)
        write(step, run["time"], run["sst"], nest)
    run.unpublish(2)
    run.resize(time={"time": [9]})
    assert nest.latest() == 1 and np.isnan(nest[2]).all()


@pytest.mark.parametrize("is_member", [False, True])
def test_an_inner_group_with_its_runs_dates_restarts_with_it_only_as_a_member(
    store, name, url, is_member
):
    times = np.datetime64("2027-01-06", "s") + np.arange(MONTHS).astype("m8[h]")
    data = xr.Dataset({"sst": (("time", "x"), CELLS)}, {"time": times})
    upwell.to_upwell(data, url)
    upwell.to_upwell(data, store.url(f"{name}/diag"))
    store[name].set_members(*["diag"] * is_member)
    store[name].unpublish(2)
    step = data.isel(time=[2]) + 100
    tree = {"/": step, "diag": step} if is_member else {"/": step}
    upwell.to_upwell(xr.DataTree.from_dict(tree), url, append_dim="time")
    shown = {
        at: own.sst.values[:, 0].tolist() for at, own in xr.open_groups(url, published=True).items()
    }
    assert shown == {"/": [0, 4, 108], "/diag": [0, 4, 108] if is_member else [0, 4, 8, 12]}


def test_a_variable_is_late_in_a_tree_that_has_only_times_in_its_root(store, name):
    run = store.create_group(name)
    run.create_array("time", 0, "i8", dims="time")
    store.create_array(f"{name}/ocean/sst", (0, 4), "f4", dims=("time", "x"))
    run.append({"time": 0, "ocean/sst": CELLS[0]})
    store.create_array(f"{name}/post/diag", (1, 4), "f4", dims=("time", "x"))
    run.append({"time": 6, "ocean/sst": CELLS[1]})
    assert (run.latest(), run["post/diag"].shape) == (1, (2, 4))


def preallocated(parent, name):
    run = new_run(parent, name, ())
    run.resize(time={"time": range(MONTHS)})
    return run


@pytest.mark.parametrize("make", [dated, from_xarray])
def test_a_run_of_the_same_length_leaves_other_dates_alone(store, name, make):
    run = preallocated(store, name)
    run.retain(2)
    normals = make(store, run)
    latest = normals.latest()
    for step in range(MONTHS):
        run["sst"][step] = step
        run.publish(step)
    run.unpublish(MONTHS - 1)
    assert run["sst"].dropped == [range(2)]
    assert_untouched(normals, latest)


def test_an_inner_group_does_not_hold_up_an_ensemble(store, name):
    members = [new_run(store, f"{name}/m{number}", ()) for number in range(2)]
    by_hand(members[0])
    store[name].set_members("m*")
    for hour in range(MONTHS + 1):
        for member in members:
            add(member, hour)
        store[name].wait(hour, timeout=0)


def test_a_nest_that_is_a_member_is_appended_with_its_run(store, name):
    run = new_run(store, name, ())
    nest = new_run(run, "nest", ())
    run.set_members("nest")
    run.retain(2)
    for hour in range(4):
        cells = {"time": hour, "sst": np.full(4, hour)}
        run.append(cells | {f"nest/{key}": value for key, value in cells.items()})
    run.unpublish(3)
    assert (nest.latest(), nest["sst"].dropped) == (2, [range(2)])


@pytest.mark.parametrize("members", [["m0", "m1"], ["ocean"]])
def test_a_window_spares_a_neighbour_that_was_filled_before_the_members_began(store, name, members):
    runs = [new_run(store, f"{name}/{member}", ()) for member in members]
    normals = by_hand(store[name], 0)
    store[name].set_members(*members)
    store[name].retain(2)
    normals.append({"time": DAYS[:3], "sst": CELLS[:3]})
    for hour in range(6):
        for run in runs:
            add(run, hour)
    normals.append({"time": DAYS[3:], "sst": CELLS[3:]})
    assert_untouched(normals, MONTHS - 1)
    assert [run["sst"].dropped for run in runs] == [[range(4)]] * len(runs)


def test_a_neighbour_with_other_dates_does_not_hold_up_an_ensemble(store, name):
    for number in range(2):
        new_run(store, f"{name}/m{number}", range(MONTHS + 1))
    normals = by_hand(store[name], 0)
    normals.append({"time": DAYS, "sst": CELLS})
    store[name].set_members("m*")
    assert store[name].latest() == MONTHS
    store[name].unpublish(1)
    assert_untouched(normals, MONTHS - 1)


def test_an_ensemble_waits_for_a_lagged_control_run_that_has_other_dates(store, name):
    for number in range(2):
        new_run(store, f"{name}/m{number}", range(MONTHS + 1))
    control = new_run(store, f"{name}/control", ())
    control["time"].attrs["units"] = "hours since 2027-01-05 18:00"
    for hour in range(MONTHS):
        add(control, hour)
    store[name].set_members("m*", "control")
    assert store[name].latest() == MONTHS - 1


@pytest.mark.parametrize("publisher", ["arrays", "groups", "run"])
def test_means_with_other_dates_that_are_written_with_their_run_are_published(
    store, name, publisher
):
    run = preallocated(store, name)
    means = run.create_group("means")
    means.create_array("time", MONTHS, "i8", dims="time", attrs=dict(run["time"].attrs))
    means.create_array("sst", CELLS.shape, "f4", dims=("time", "x"))
    if publisher == "run":
        run.set_members("means")
    targets = {"arrays": [run["sst"], means["sst"]], "groups": [run, means], "run": [run]}
    for step in range(MONTHS):
        with store.transaction() as change:
            change.write(means["time"], step, step + 100)
            for group in (run, means):
                change.write(group["sst"], step, step)
            for target in targets[publisher]:
                change.publish(target, step)
    assert xr.open_dataset(means, published=True).sst[:, 0].values.tolist() == [0, 1, 2, 3]


@pytest.mark.parametrize("ahead", [1, 2])
def test_a_restart_covers_an_undated_nest_that_has_run_ahead(store, name, ahead):
    """It can run ahead only in steps that its run has made room for."""
    run = new_run(store, name, [])
    nest = by_hand(run, 0, dated=False)["sst"]
    with pytest.raises(ValueError, match="time"):
        nest.append(CELLS[0])
    run.resize(time={"time": range(ahead)})
    for array in (nest, run["sst"]):
        for step in range(ahead):
            array[step] = CELLS[step]
            array.publish(step)
    assert run.latest() == ahead - 1
    run.unpublish(0)
    assert nest.latest() is None


def test_a_member_that_is_renamed_to_another_members_name_stays_one(store, name):
    run = preallocated(store, name)
    means = run.create_group("means")
    means.create_array("time", MONTHS, "i8", dims="time", attrs=dict(run["time"].attrs))
    means.create_array("sst", CELLS.shape, "f4", dims=("time", "x"))
    run.set_members("means", "averages")
    for step in range(MONTHS):
        if step == 2:
            store.rename(f"{name}/means", f"{name}/averages")
        with store.transaction() as change:
            change.write(means["time"], step, step + 100)
            for group in (run, means):
                change.write(group["sst"], step, step)
            change.publish(run, step)
    assert means.latest() == MONTHS - 1
    run.unpublish(1)
    assert means.latest() == 0


def test_a_climatology_that_is_renamed_before_its_run_begins_keeps_its_steps(store, name):
    run = preallocated(store, name)
    normals = by_hand(run)
    for step in range(MONTHS):
        normals.publish(step)
    store.rename(f"{name}/normals", f"{name}/climate")
    run.unpublish(1)
    assert_untouched(normals, MONTHS - 1)


def test_a_restart_of_an_ensemble_leaves_the_forcing_beside_it(store, name):
    forcing = new_run(store, f"{name}/forcing", range(8))
    members = [new_run(store, f"{name}/m{number}", range(6)) for number in range(2)]
    store[name].set_members("m*")
    store[name].unpublish(4)
    for member in members:
        add(member, 4, 5, 6, 7)
    store[name].wait(7, timeout=0)
    assert forcing.latest() == 7


@pytest.mark.parametrize("how", ["append", "resize"])
def test_values_for_an_inner_run_that_is_no_member_are_refused(store, name, how):
    run = new_run(store, name, ())
    nest = new_run(run, "nest", ())
    values = {"time": 0, "sst": CELLS[0], "nest/time": 0, "nest/sst": CELLS[0]}
    with pytest.raises(upwell.InvalidArgument, match="set_members"):
        run.append(values) if how == "append" else run.resize(time=values)
    assert (run.sizes["time"], nest.sizes["time"]) == (0, 0)


def test_a_group_that_is_added_with_its_own_times_takes_no_restart_from_the_run(store, name, url):
    times = np.datetime64("2027-01-06", "s") + np.arange(MONTHS).astype("m8[h]")
    data = xr.Dataset({"sst": (("time", "x"), CELLS)}, {"time": times})
    upwell.to_upwell(data, url)
    store[name].unpublish(2)
    tree = xr.DataTree.from_dict({"own": data, "shared": data.drop_vars("time")})
    upwell.to_upwell(tree, url, mode="a")
    assert [store[f"{name}/{group}/sst"].latest() for group in ("own", "shared")] == [3, 1]


def test_values_for_steps_of_their_own_are_not_compared_with_the_times_above(store, name):
    normals = by_hand(preallocated(store, name))
    normals.delete("time")
    normals["sst"][:] = xr.DataArray(CELLS + 1, {"time": DAYS + 7}, ("time", "x"))
    assert normals["sst"][0, 0] == 1
