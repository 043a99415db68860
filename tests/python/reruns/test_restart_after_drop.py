"""A model that restarts from before steps that were dropped, though no window holds them now."""

import numpy as np
import pytest
import xarray as xr
from plain_runs import add, hours_shown, new_run

import upwell

HOURS = [0, 6, 12, 18, 24, 30]


@pytest.fixture
def run(store, name):
    return new_run(store, name, HOURS)


@pytest.mark.parametrize("by_hand", [True, False])
@pytest.mark.parametrize("hours", [HOURS[2:3], HOURS[2:]], ids=["one", "all"])
def test_no_time_is_stored_twice_or_confirmed_without_its_cells(run, by_hand, hours):
    if by_hand:
        run.drop(time=slice(0, 4))
    else:
        run.retain(steps=2)
        run.retain(steps=None)
    run.unpublish(2)
    add(run, *hours)
    assert (run["time"][:].tolist(), hours_shown(run)) == (HOURS, hours)


def test_only_a_withdrawn_step_may_be_written_by_index(run):
    run.drop(time=slice(0, 4))
    run.unpublish(2)
    run["sst"][3, :2] = 0
    np.testing.assert_array_equal(run["sst"][3], [0, 0, np.nan, np.nan])
    with pytest.raises(upwell.Dropped):
        run["sst"][1:3] = 0
    assert run["sst"].dropped == [range(3)]


def test_a_finer_time_step_leaves_no_step_out(run):
    run.drop(time=slice(0, 3))
    run.unpublish(0)
    for hour in range(0, 33, 3):
        add(run, hour)
    assert hours_shown(run) == [*range(0, 33, 3)]


@pytest.mark.parametrize("dropped", [slice(2, 3), slice(0, 6)], ids=["one", "all"])
def test_a_step_that_was_dropped_is_made_again(run, dropped):
    run.drop(time=dropped)
    run.unpublish(2)
    add(run, 12)
    assert (run["time"][:].tolist(), hours_shown(run)[-1]) == (HOURS, 12)


@pytest.mark.parametrize(("hour", "step"), [(18, 3), (15, 3), (24, 4)])
def test_a_client_that_has_not_seen_the_drop_restarts_from_before_it(store, name, hour, step):
    run = new_run(store, name)
    run.resize(time={"time": [24]})
    run.retain(1)
    run.unpublish(3)
    sst = run["sst"]  # While it is open, the client remembers the array.
    assert sst.dropped == [range(3)]
    run.drop(time=slice(0, 4))
    add(run, hour)
    assert (run.latest(), run["time"][step], run["sst"].dropped) == (step, hour, [range(step)])
    assert hours_shown(run) == [hour]


@pytest.mark.parametrize("labels", [HOURS, [0.0] * 6], ids=["times", "all zero"])
def test_appended_files_repeat_no_dropped_time(store, name, tmp_path, labels):
    def load(file, times, **options):
        sst = xr.Dataset({"sst": ("time", np.ones(len(times)))}, {"time": times})
        sst.to_netcdf(tmp_path / file)
        return upwell.import_files([tmp_path / file], store, name, workers=1, **options)

    run = load("all.nc", labels)
    run.drop(time=slice(0, 2))
    run.unpublish(0)
    for step, label in enumerate(labels):
        load(f"{step}.nc", [label], append=True, keep_order=labels != HOURS)
    assert (run["sst"][:].tolist(), run["time"][:].tolist()) == ([1] * 6, labels)
