"""A model restarts from before its window, with other times."""

import numpy as np
import pytest
import xarray as xr
from test_steps import add, hours_shown, new_run, opened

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


@pytest.mark.xfail(strict=True, reason="see the README's known issues")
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
