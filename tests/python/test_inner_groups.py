"""A group inside a run may have steps of its own, whatever their number is at the moment."""

import numpy as np
import pytest
import xarray as xr
from test_steps import add, new_run

import upwell

MONTHS = 4
CELLS = np.arange(MONTHS * 4.0).reshape(MONTHS, 4)
DAYS = 30 * np.arange(MONTHS)


def by_hand(run, steps=MONTHS, dated=True):
    normals = run.create_group("normals")
    normals.create_array("sst", (steps, 4), "f4", dims=("time", "x"))[:] = CELLS[:steps]
    if dated:
        units = {"units": "days since 2000-01-01"}
        normals.create_array("time", steps, "i8", dims="time", attrs=units)[:] = DAYS[:steps]
    return normals


def dated(store, run):
    return by_hand(run)


def undated(store, run):
    return by_hand(run, dated=False)


def from_xarray(store, run):
    times = np.datetime64("2000-01-01", "s") + DAYS.astype("m8[D]")
    data = xr.Dataset({"sst": (("time", "x"), CELLS)}, {"time": times})
    upwell.to_upwell(data, store.url(f"{run.name}/normals"))
    return run["normals"]


def assert_untouched(normals, latest):
    assert normals["sst"][:].tolist() == CELLS.tolist()
    assert normals["sst"].latest() == latest
    assert normals["sst"].retained_steps is None


JOINS = [(make, steps) for make in (dated, from_xarray) for steps in (0, 2, MONTHS)]


@pytest.mark.parametrize(("make", "steps"), [*JOINS, (undated, 0), (undated, 2)])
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


@pytest.mark.parametrize("dated", [False, True])
def test_a_window_spares_an_inner_group_that_was_empty(store, name, dated):
    run = new_run(store, name, ())
    normals = by_hand(run, 0, dated)
    run.retain(2)
    if dated:
        normals.append({"time": DAYS, "sst": CELLS})
    else:
        normals["sst"].append(CELLS)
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


@pytest.mark.parametrize("order", [1, -1], ids=["after", "before"])
def test_a_nest_without_times_restarts_with_its_run_though_it_commits_apart(store, name, order):
    run = new_run(store, name, ())
    nest = store.create_array(f"{name}/nest/sst", (0, 4), "f4", dims=("time", "x"))
    for step in range(3):
        for arrays in [(run["time"], run["sst"]), (nest,)][::order]:
            with store.transaction() as change:
                for array in arrays:
                    change.resize(array, time=step + 1)
                    change.write(array, step, 6 * step)
                    change.publish(array, step)
    run.unpublish(2)
    run.resize(time={"time": [9]})
    assert nest.latest() == 1 and np.isnan(nest[2]).all()


def test_an_inner_group_that_is_stored_with_its_runs_dates_restarts_with_it(store, name, url):
    times = np.datetime64("2027-01-06", "s") + np.arange(MONTHS).astype("m8[h]")
    data = xr.Dataset({"sst": (("time", "x"), CELLS)}, {"time": times})
    upwell.to_upwell(data, url)
    upwell.to_upwell(data, store.url(f"{name}/diag"))
    store[name].unpublish(2)
    step = data.isel(time=[2]) + 100
    upwell.to_upwell(xr.DataTree.from_dict({"/": step, "diag": step}), url, append_dim="time")
    assert xr.open_datatree(url, published=True).diag.sst.values[:, 0].tolist() == [0, 4, 108]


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
    assert_untouched(normals, latest or 0)  # The first call still covered it.


def test_an_inner_group_does_not_hold_up_an_ensemble(store, name):
    members = [new_run(store, f"{name}/m{number}", ()) for number in range(2)]
    by_hand(members[0])
    for hour in range(MONTHS + 1):
        for member in members:
            add(member, hour)
        store[name].wait(hour, timeout=0)


def test_a_nest_that_is_appended_with_its_run_shares_its_steps(store, name):
    run = new_run(store, name, ())
    nest = new_run(run, "nest", ())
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
    store[name].retain(2)
    normals.append({"time": DAYS[:3], "sst": CELLS[:3]})
    for hour in range(6):
        for run in runs:
            add(run, hour)
    normals.append({"time": DAYS[3:], "sst": CELLS[3:]})
    assert_untouched(normals, MONTHS - 1)
    if len(runs) > 1:
        assert [run["sst"].dropped for run in runs] == [[range(4)]] * 2


@pytest.mark.parametrize("static", ["mask", "normals/sst"])
@pytest.mark.parametrize("dated", [False, True])
def test_what_is_static_does_not_begin_a_cycle(store, name, static, dated):
    def store_static(day):
        store.create_array(f"{name}/{day}/{static}", (1, 4), "f4", dims=("time", "x")).publish(0)

    top = store.create_group(name)
    top.retain_cycles(1)
    if dated:
        new_run(top, "2027-01-06")
    else:
        store_static("2027-01-06")
        top.create_array("2027-01-06/ocean/sst", (0, 4), "f4", dims=("time", "x")).append(CELLS)
    store_static("2027-01-07")
    top.retain_cycles(1)
    assert set(top) == {"2027-01-06", "2027-01-07"}


@pytest.mark.parametrize("names", [("2027-01-05", "2027-01-06", "2027-01-07"), ("r1", "r2", "r3")])
def test_a_cycle_that_has_only_a_climatology_is_neither_old_nor_new(store, name, names):
    top = store.create_group(name)
    for day, cycle in enumerate(names):
        if day < 2:
            new_run(top, cycle, [24 * day])
        normals = by_hand(top.create_group(cycle) if day == 2 else top[cycle], 0)
        normals.append({"time": DAYS, "sst": CELLS})
    top.retain_cycles(1)
    assert set(top) == set(names[1:])


@pytest.mark.xfail(strict=True, reason="nothing tells it from a lagged member")
def test_a_neighbour_with_other_dates_does_not_hold_up_an_ensemble(store, name):
    for number in range(2):
        new_run(store, f"{name}/m{number}", range(MONTHS + 1))
    by_hand(store[name], 0).append({"time": DAYS, "sst": CELLS})
    assert store[name].latest() == MONTHS


def test_an_ensemble_waits_for_a_lagged_control_run_that_has_other_dates(store, name):
    for number in range(2):
        new_run(store, f"{name}/m{number}", range(MONTHS + 1))
    control = new_run(store, f"{name}/control", ())
    control["time"].attrs["units"] = "hours since 2027-01-05 18:00"
    for hour in range(MONTHS):
        add(control, hour)
    assert store[name].latest() == MONTHS - 1


@pytest.mark.parametrize("publisher", ["arrays", "groups", "run"])
def test_means_with_other_dates_that_are_written_with_their_run_are_published(
    store, name, publisher
):
    run = preallocated(store, name)
    means = run.create_group("means")
    means.create_array("time", MONTHS, "i8", dims="time", attrs=dict(run["time"].attrs))
    means.create_array("sst", CELLS.shape, "f4", dims=("time", "x"))
    targets = {"arrays": [run["sst"], means["sst"]], "groups": [run, means], "run": [run]}
    for step in range(MONTHS):
        with store.transaction() as change:
            change.write(means["time"], step, step + 100)
            for group in (run, means):
                change.write(group["sst"], step, step)
            for target in targets[publisher]:
                change.publish(target, step)
    assert xr.open_dataset(means, published=True).sst[:, 0].values.tolist() == [0, 1, 2, 3]


def test_a_grid_alone_does_not_replace_a_cycle_that_is_ordered_by_rows(store, name):
    def add_fields(day):
        times = np.datetime64(day, "s") + np.arange(MONTHS).astype("m8[h]")
        fields = xr.Dataset({"sst": (("time", "x"), CELLS)}, {"time": times})
        upwell.to_upwell(fields, store.url(f"{name}/{day}"), mode="a", order="x")

    grid = xr.Dataset({"mask": ("x", np.ones(4))})
    upwell.to_upwell(grid, store.url(f"{name}/2027-01-05"))
    add_fields("2027-01-05")
    store[name].retain_cycles(1)
    upwell.to_upwell(grid, store.url(f"{name}/2027-01-06"))
    assert set(store[name]) == {"2027-01-05", "2027-01-06"}
    add_fields("2027-01-06")
    assert set(store[name]) == {"2027-01-06"}


@pytest.mark.parametrize(
    "ahead",
    [1, pytest.param(2, marks=pytest.mark.xfail(reason="it looks like a climatology"))],
)
def test_a_restart_covers_an_undated_nest_that_has_run_ahead(store, name, ahead):
    run = new_run(store, name, [])
    nest = by_hand(run, 0, dated=False)["sst"]
    for step in range(ahead):
        nest.append(CELLS[step])
    for step in range(ahead):
        add(run, step)
    run.unpublish(0)
    assert nest.latest() is None


@pytest.mark.parametrize("lead", [False, True])
def test_coordinates_alone_do_not_replace_a_cycle(store, name, lead):
    def forecast(day):
        hours = np.arange(3).astype("m8[h]").astype("m8[s]")
        coords = {"time": np.datetime64(day, "s") + hours}
        coords |= {"forecast_period": ("time", hours)} if lead else {}
        return xr.Dataset({"sst": (("time", "x"), np.ones((3, 4)))}, coords)

    upwell.to_upwell(forecast("2027-01-05"), store.url(f"{name}/2027-01-05"))
    store[name].retain_cycles(1)
    upwell.to_upwell(forecast("2027-01-06").drop_vars("sst"), store.url(f"{name}/2027-01-06"))
    assert set(store[name]) == {"2027-01-05", "2027-01-06"}


def normals_of_a_cycle():
    months = np.datetime64("2000-01-01", "s") + DAYS.astype("m8[D]")
    return xr.Dataset({"sst": (("time", "x"), CELLS)}, {"time": months})


@pytest.mark.parametrize("static", ["mask", "normals", "coordinates"])
@pytest.mark.parametrize("old", ["regions", "restarted"])
def test_what_is_static_does_not_replace_a_cycle_with_no_published_step(store, name, old, static):
    def forecast(day):
        times = np.datetime64(day, "s") + np.arange(2).astype("m8[h]")
        return xr.Dataset({"sst": (("time", "x"), CELLS[:2])}, {"time": times})

    def store_static(day):
        if static == "normals":
            upwell.to_upwell(normals_of_a_cycle(), store.url(f"{name}/{day}/normals"))
        else:
            grid = xr.Dataset({"mask" if static == "mask" else "x": ("x", np.arange(4))})
            upwell.to_upwell(grid, store.url(f"{name}/{day}"), mode="a")

    first, second = "2027-01-05", "2027-01-06"
    url = store.url(f"{name}/{first}")
    if old == "regions":
        upwell.to_upwell(forecast(first).chunk(), url, compute=False)
        upwell.to_upwell(forecast(first), url, region="auto")
    else:
        upwell.to_upwell(forecast(first), url)
    store_static(first)
    store[name].retain_cycles(1)
    if old == "restarted":
        store[name][first].unpublish(0)
    store_static(second)
    assert set(store[name]) == {first, second}
    store[name].retain_cycles(1)
    assert set(store[name]) == {first, second}
    upwell.to_upwell(forecast(second), store.url(f"{name}/{second}"), mode="w")
    store[name].retain_cycles(1)
    assert set(store[name]) == {second}


def test_means_that_are_renamed_within_their_run_stay_with_it(store, name):
    run = preallocated(store, name)
    means = run.create_group("means")
    means.create_array("time", MONTHS, "i8", dims="time", attrs=dict(run["time"].attrs))
    means.create_array("sst", CELLS.shape, "f4", dims=("time", "x"))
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


@pytest.mark.parametrize("published", [False, True])
@pytest.mark.parametrize("has_normals", [False, True])
@pytest.mark.parametrize("dim", ["step", "time"])
def test_a_climatology_does_not_replace_a_cycle_without_dates(
    store, name, dim, has_normals, published
):
    forecast = xr.Dataset({"sst": ((dim, "y", "x"), np.ones((2, 3, 4)))})
    first, second = "2027-01-05", "2027-01-06"
    upwell.to_upwell(forecast.chunk(), store.url(f"{name}/{first}"), compute=published)
    if has_normals:
        upwell.to_upwell(normals_of_a_cycle(), store.url(f"{name}/{first}/normals"))
    store[name].retain_cycles(1)
    upwell.to_upwell(normals_of_a_cycle(), store.url(f"{name}/{second}/normals"))
    assert set(store[name]) == {first, second}
    store[name].retain_cycles(1)
    assert set(store[name]) == {first, second}
    store.create_array(f"{name}/{second}/sst", (0, 3, 4), "f8", dims=(dim, "y", "x"))
    store[name].retain_cycles(1)
    assert set(store[name]) == {first, second}
    store[name][second]["sst"].append(np.ones((3, 4)))
    store[name].retain_cycles(1)
    assert set(store[name]) == {second}


@pytest.mark.parametrize("published", [False, True])
@pytest.mark.parametrize("levels", [False, True])
def test_a_large_climatology_does_not_replace_a_cycle_along_step(store, name, levels, published):
    forecast, normals = xr.Dataset({"sst": (("step", "x"), CELLS)}), normals_of_a_cycle()
    normals = normals.expand_dims("depth", axis=1) if levels else normals
    upwell.to_upwell(forecast, store.url(f"{name}/2027-01-05/run"))
    upwell.to_upwell(normals, store.url(f"{name}/2027-01-05/normals"))
    if not published:
        store[f"{name}/2027-01-05/run"].unpublish(0)
    store[name].retain_cycles(1)
    upwell.to_upwell(normals, store.url(f"{name}/2027-01-06/normals"))
    assert "2027-01-05" in store[name]
    upwell.to_upwell(forecast, store.url(f"{name}/2027-01-06/run"))
    assert list(store[name]) == ["2027-01-06"]


def test_a_climatology_that_is_renamed_before_its_run_begins_keeps_its_steps(store, name):
    run = preallocated(store, name)
    normals = by_hand(run)
    for step in range(MONTHS):
        normals.publish(step)
    store.rename(f"{name}/normals", f"{name}/climate")
    run.unpublish(1)
    assert_untouched(normals, MONTHS - 1)
