"""A model restarts from before its window, with other times."""

import numpy as np
import pytest
import xarray as xr
from plain_runs import add, hours_shown, new_run, opened
from reruns.test_random_restarts import Model

import upwell


def test_a_rerun_with_finer_output_keeps_its_newest_steps(store, name):
    run = new_run(store, name, range(6, 126, 6))
    run.retain(6)
    run.unpublish(0)
    for hour in range(3, 61, 3):
        add(run, hour)
    assert hours_shown(run) == list(range(45, 61, 3))
    assert (np.diff(run["time"][:]) > 0).all()


def test_one_append_of_expired_and_new_times_leaves_them_in_order(store, name):
    run = new_run(store, name, range(0, 120, 6))
    run.retain(6)
    run.unpublish(4)
    add(run, *range(36, 500, 24))
    assert hours_shown(run) == list(range(372, 500, 24))
    assert (np.diff(run["time"][:]) > 0).all()


def test_a_member_with_its_own_window_stays_in_step(store, name):
    run, nest = (new_run(store, path, range(0, 120, 6)) for path in (name, f"{name}/nest"))
    run.set_members("nest")
    nest.retain(100)
    run.retain(4)
    run.unpublish(4)
    for hour in range(33, 200, 24):
        cells = np.full(4, hour)
        added = run.append({"time": hour, "sst": cells, "nest/time": hour, "nest/sst": cells})
    assert run.latest() == added[0]
    assert run["sst"][added[0], 0] == nest["sst"][added[0], 0] == 177


def test_new_dates_are_stored_beside_a_counter_that_has_expired(store, name):
    def record(number, hour):
        dates = ("time", [hour], {"units": "hours since 2027-01-01"})
        return xr.Dataset({"sst": ("time", [float(hour)])}, {"time": [number], "valid": dates})

    upwell.to_upwell(record(0, 0), store.url(name))
    run = store[name]
    run.retain(3)
    for number in range(1, 20):
        upwell.to_upwell(record(number, 6 * number), run, append_dim="time")
    run.unpublish(4)
    for number, hour in enumerate(range(33, 200, 24), 4):
        upwell.to_upwell(record(number, hour), run, append_dim="time")
    assert opened(run).sst.values.tolist() == [129, 153, 177]


def test_a_longer_window_lets_the_model_restart_from_before_it(store, name):
    run = new_run(store, name, range(0, 120, 6))
    run.retain(6)
    run.retain(12)
    run.unpublish(4)
    assert [add(run, hour)[0] for hour in range(24, 130, 6)] == list(range(4, 22))
    assert hours_shown(run) == list(range(60, 130, 6))


def test_steps_far_apart_are_stored_in_a_run_and_a_member_that_keeps_all(store, name):
    run, nest = (new_run(store, path, range(0, 120, 6)) for path in (name, f"{name}/nest"))
    run.set_members("nest")
    nest.retain(None)
    run.retain(4)
    run.unpublish(4)
    values = {"time": [33, 105], "sst": np.outer([33, 105], np.ones(4))}
    run.append(values | {f"nest/{path}": own for path, own in values.items()})
    assert (hours_shown(run), hours_shown(nest)) == ([33, 105], [0, 6, 12, 18, 33, 105])


@pytest.mark.parametrize("window", [4, None])
def test_a_rerun_that_counts_from_another_date_has_new_times(store, name, window):
    run = new_run(store, name, range(0, 60, 6))
    run.retain(window)
    for month in (2, 3):
        run.unpublish(0)
        run["time"].attrs["units"] = f"hours since 2027-0{month}-01"
        add(run, 0)
        step = add(run, 6, 12).stop
        assert hours_shown(run) == [0, 6, 12]
        run.resize(time={"time": [18]})
        assert run["time"][step] == 18 and np.isnan(run["sst"][step]).all()


@pytest.mark.parametrize("withdrawn_from", [10, 8])
def test_a_rerun_may_set_its_date_before_it_withdraws_the_steps(store, name, withdrawn_from):
    run = new_run(store, name, range(0, 60, 6))
    run.retain(3)
    run.unpublish(withdrawn_from)
    run["time"].attrs["units"] = "hours since 2027-02-01"
    run.unpublish(0)
    add(run, 0, 6, 12)
    assert hours_shown(run) == [0, 6, 12]


@pytest.mark.parametrize("goes_on", [True, False])
def test_a_date_that_the_run_goes_on_with_was_a_correction(store, name, goes_on):
    run = new_run(store, name, range(0, 30, 6))
    run["time"].attrs["units"] = "hours since 2027-02-01"
    if goes_on:
        add(run, 30)
    run.unpublish(0 if goes_on else 1)
    assert add(run, 18) == range(3, 4)


def test_members_with_other_windows_that_restart_alike_stay_in_step(store, name):
    members = [new_run(store, f"{name}/m{number}", range(0, 60, 6)) for number in (0, 1)]
    store[name].set_members("m*")
    members[0].retain(7)
    store[name].unpublish(2)
    for member in members:
        for hour in (13, 19, 25):
            add(member, hour)
    assert store[name].latest() == 4
    store[name].unpublish(3)
    assert (hours_shown(members[0]), hours_shown(members[1])) == ([13], [0, 6, 13])


def test_a_counter_beside_the_dates_stays_distinct(store, name):
    model = Model(store, name, "counter")
    model.retain("sst", 3)
    model.append([*range(0, 120, 6)])
    model.restart(7)
    model.append([100])
    assert opened(model.run, published=False).indexes["time"].is_unique


@pytest.mark.parametrize("call", ["append", "resize"])
def test_a_time_in_other_units_is_refused(store, name, call):
    run = new_run(store, name, [0])

    def give(units):
        time = xr.DataArray([1], dims="time", attrs={"units": units})
        if call == "append":
            run.append({"time": time[0], "sst": np.ones(4)})
        else:
            run.resize(time={"time": time})

    for units in ("days since 2027-01-06", "hours since 2027-01-07"):
        with pytest.raises(ValueError, match="units"):
            give(units)
    give("hour since 2027-1-6 00:00:00")
    assert run["time"][:].tolist() == [0, 1]


@pytest.mark.parametrize(
    ("window", "dates"),
    [
        (None, ["2027-01-06 00:00:00"]),
        (None, ["2027-02-01"]),
        (None, ["2027-02-01", "2027-01-06"]),
        (2, ["2027-1-6 00:00:00"]),
        (2, ["2027-02-01"]),
    ],
)
def test_a_restart_keeps_the_cells_of_steps_whose_units_were_corrected(store, name, window, dates):
    run = new_run(store, name)
    run.retain(window)
    for date in dates:
        run["time"].attrs["units"] = f"hours since {date}"
    run.unpublish(0)
    run.resize(time={"time": [12, 18] if window else [0, 6, 12, 18]})
    assert run["sst"][2:, 0].tolist() == [12, 18]


def test_a_transaction_converts_its_times_with_their_units(store, name):
    time = new_run(store, name, [0, 24])["time"]
    days = xr.DataArray([0, 1], dims="time", attrs={"units": "days since 2027-01-06"})
    with store.transaction() as change:
        change.set_attrs(time, days.attrs)
        change.write(time, slice(None), days)
    assert time[:].tolist() == [0, 1]
