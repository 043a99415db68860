"""Restarts of datasets whose times, variables or neighbours are not the plainest."""

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr
from plain_runs import new_run, opened

import upwell

START = np.datetime64("2027-01-06", "s")


def hour(number):
    return START + np.array([number], "m8[h]")


def step_with(times, number, dim="Time"):
    coords = {name: (dim, hour(value)) for name, value in times.items()}
    return xr.Dataset({"sst": ((dim, "x"), np.full((1, 4), float(number)))}, coords)


@pytest.mark.parametrize("hours", [(-12, -6, 0), (12, 6, 0)])
def test_a_last_step_at_hour_zero_keeps_its_cells(store, name, hours):
    run = new_run(store, name, hours)
    run.unpublish(1)
    run.resize(time={"time": hours[1:]})
    assert run["sst"][:, 0].tolist() == list(hours)


@pytest.fixture(params=[{}, {"issued": 0}], ids=["alone", "beside a constant time"])
def unindexed(request, store, name, url):
    def append(number):
        upwell.to_upwell(
            step_with({**request.param, "valid": number}, number), url, append_dim="Time"
        )

    for number in (0, 6, 12):
        append(number)
    return store[name], append


def test_a_time_that_is_no_index_stops_a_repeated_append(unindexed):
    run, append = unindexed
    with pytest.raises(ValueError, match="twice"):
        append(12)
    assert run["sst"][:, 0].tolist() == [0, 6, 12]


def test_a_time_that_is_no_index_places_a_restart(unindexed):
    run, append = unindexed
    run.unpublish(1)
    with pytest.raises(ValueError, match="withdrawn"):
        run["valid"][2] = run["valid"][2] + 1
    append(12)
    assert run["sst"][:, 0].tolist() == [0, 6, 12]
    assert opened(run).sst[:, 0].values.tolist() == [0, 12]


def test_an_open_dataset_notices_that_any_of_a_steps_times_has_changed(unindexed):
    run, append = unindexed
    before = opened(run)
    run.unpublish(2)
    append(9)
    assert before.sst[1, 0] == 6
    with pytest.raises(upwell.Dropped):
        before.sst[2].load()


@pytest.mark.parametrize("batches", [[[0, 0], [0, 6], [6]], [[0], [0], [0]], [[0], [6], [6]]])
def test_observations_may_share_a_time(store, name, url, batches):
    for numbers in batches:
        rows = [step_with({"time": number}, number, "obs") for number in numbers]
        upwell.to_upwell(xr.concat(rows, "obs"), url, append_dim="obs", repeat_labels=True)
    assert store[name]["sst"][:, 0].tolist() == [n for numbers in batches for n in numbers]


def test_observations_that_are_in_no_order_may_go_on_so_but_a_retry_is_refused(store, name, url):
    def append(*numbers):
        rows = [step_with({"time": number}, number, "obs") for number in numbers]
        upwell.to_upwell(xr.concat(rows, "obs"), url, append_dim="obs")

    append(6, 0, 6)
    append(3, 6)
    with pytest.raises(ValueError, match="twice"):
        append(3, 6)
    assert store[name]["sst"][:, 0].tolist() == [6, 0, 6, 3, 6]


def test_a_restart_along_a_second_time_axis(store, name):
    run = new_run(store, name)
    run.create_array("day", 0, "i8", dims="day", attrs={"units": "days since 2027-01-06"})
    run.create_array("mean", (0, 4), "f4", dims=("day", "x"))
    for day in (0, 2, 4):
        run.append({"day": day, "mean": np.full(4, day)})
    before = opened(run)
    run.unpublish(2, dim="day")
    assert dict(opened(run).sizes) == {"time": 4, "day": 2, "x": 4}
    run.append({"day": 3, "mean": np.full(4, 3)})
    with pytest.raises(upwell.Dropped):
        before["mean"].sel(day=4).load()


def test_a_step_that_is_published_again_hides_what_a_late_variable_has_withdrawn(store, name):
    run = new_run(store, name)
    diag = run.create_array("diag", (4, 4), "f4", dims=("time", "x"))
    diag[:] = 1
    run.unpublish(2)
    run["sst"][2] = 20
    run.publish(2)
    shown = opened(run).diag
    np.testing.assert_array_equal(shown[:, 0], [1, 1, np.nan])
    points = {"time": xr.DataArray([2, 0], dims="p"), "x": xr.DataArray([1, 3], dims="p")}
    np.testing.assert_array_equal(opened(run).diag.isel(points), [np.nan, 1])
    assert opened(run).diag.upwell.count() == 8
    diag[2] = 2
    diag.publish(2)
    assert opened(run).diag[2, 0] == 2


def restart_while(url, number, meanwhile):
    once = [meanwhile]

    def model():
        while once:
            once.pop()()
        return np.full((1, 4), number, "f4")

    cells = da.from_delayed(dask.delayed(model)(), (1, 4), "f4")
    step = xr.Dataset({"sst": (("time", "x"), cells)}, {"time": hour(number)})
    upwell.to_upwell(step, url, append_dim="time")


@pytest.mark.parametrize(("old", "number", "expected"), [(None, 9, np.nan), (1, 12, 5)])
def test_a_restart_sees_a_write_that_came_while_it_was_computed(
    store, name, url, old, number, expected
):
    run = new_run(store, name)
    diag = run.create_array("diag", (4, 4), "f4", dims=("time", "x"))
    if old:
        diag[:] = old
    run.unpublish(2)
    restart_while(url, number, lambda: diag.__setitem__(2, 5))
    np.testing.assert_array_equal([run["sst"][2, 0], diag[2, 0]], [number, expected])


def test_a_restart_sees_a_variable_that_joined_while_it_was_computed(store, name, url):
    run = new_run(store, name)
    diag = xr.open_dataset(url).load().rename(sst="diag")
    run.unpublish(2)
    restart_while(url, 9, lambda: upwell.to_upwell(diag, url, mode="a"))
    np.testing.assert_array_equal(run["diag"][:3, 0], [0, 6, np.nan])


@pytest.mark.parametrize("way", ["resize", "variable"])
def test_a_plain_write_changes_no_time_of_a_step_that_a_variable_has_withdrawn(store, name, way):
    run = new_run(store, name)
    if way == "resize":
        run.unpublish(2)
        run.resize(time={"time": [12, 18]})
    else:
        run["sst"].unpublish(2)
    with pytest.raises(ValueError, match="withdrawn"):
        run["time"][2] = 9
