"""A drop guesses no dimension, and frees no step that is still to come."""

import subprocess
import sys
from pathlib import Path

import cftime
import numpy as np
import pytest
import xarray as xr

import upwell


def drop(store, *words):
    command = [Path(sys.executable).with_name("upwell"), "drop", *words, "--cluster", store.address]
    return subprocess.run(command, capture_output=True, text=True)


def two_clocks(hourly, daily):
    days = ((daily, "x"), np.ones((4, 2)))
    coords = {hourly: xr.date_range("2027", periods=4, freq="h")}
    coords[daily] = xr.date_range("2027", periods=4)
    return xr.Dataset({"hourly": ((hourly, "x"), np.ones((4, 2))), "a": days, "b": days}, coords)


def test_the_dimension_time_is_the_time(store, name, url):
    upwell.to_upwell(two_clocks("time", "time_daily"), url)
    assert drop(store, name, "--time", "0:2").returncode == 0
    store[name].retain(1)
    assert (store[name]["hourly"].dropped, store[name]["a"].dropped) == ([range(3)], [])


@pytest.mark.parametrize("dims", [("time_hourly", "time_daily"), ("t", "day"), ("Time", "obs")])
def test_one_of_several_times_must_be_named(store, name, url, dims):
    upwell.to_upwell(two_clocks(*dims), url)
    for steps in ("0:2", ":2027-01-02"):
        assert "name" in drop(store, name, "--time", steps).stderr
    with pytest.raises(ValueError, match="name"):
        store[name].retain(1)
    assert drop(store, name, "--time", "0:2", "--dim", dims[1]).returncode == 0
    assert (store[name]["hourly"].dropped, store[name]["a"].dropped) == ([], [range(2)])


def test_a_climatology_is_not_taken_for_the_steps(store, name):
    run = store.create_group(name)
    run.create_array("seen", 4, "f4", dims="obs")[:] = 1
    run.create_array("normal", (12, 2), "f4", dims=("month", "x"))[:] = 1
    assert "name that dimension" in drop(store, name, "--time", "0:2").stderr


def preallocated(store, name, hours):
    run = store.create_group(name)
    time = run.create_array("time", 10, "int32", dims="time")
    time.attrs["units"] = "hours since 2027-01-06"
    time[: len(hours)] = hours
    run.create_array("sst", (10, 2), "f4", dims=("time", "x"))[:4] = 1
    return run


DAY = slice(None, "2027-01-06")


@pytest.mark.parametrize("steps", [DAY, slice("2027", None), slice(0, None), slice(None, 8)])
@pytest.mark.parametrize("hours", [[0, 6, 12, 18], [0, 1, 2, 3, *[0] * 6], range(10)])
@pytest.mark.parametrize("leaf", ["", "/sst"])
def test_steps_that_are_still_to_come_stay(store, name, hours, steps, leaf):
    run = preallocated(store, name, hours)
    store[name + leaf].drop(time=steps)
    assert run["sst"].dropped == [range(4)]
    run["sst"][4] = 2


@pytest.mark.parametrize(
    ("hours", "count"), [([0, 6, 12, 18], 4), ([-12, -6, 0], 3), ([0], 1), ([0, 12, 24, 36], 2)]
)
def test_zeros_that_pad_the_times_are_no_dates(store, name, hours, count):
    run = preallocated(store, name, hours + [0] * (10 - len(hours)))
    run["sst"][:] = np.nan
    run.drop(time=DAY)
    assert run["sst"].dropped == [range(count)]


@pytest.mark.parametrize("steps", [slice(0, None), slice(None, 8), slice(0, 6)])
def test_an_array_in_no_group_keeps_its_steps_to_come_too(store, name, steps):
    sst = store.create_array(name, (10, 2), "f4", dims=("time", "x"))
    sst[:4] = 1
    sst.drop(time=steps)
    assert sst.dropped == [range(4)]
    sst[4] = 2


def test_a_step_that_any_variable_has_written_goes_from_all(store, name):
    run = preallocated(store, name, range(10))
    run.create_array("mean", 10, "f4", dims="time")
    run.drop(time=DAY)
    assert run["mean"].dropped == run["sst"].dropped == [range(4)]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("origin", ["-4713-01-01 12:00", "-0001-03-01", "0001-01-01"])
@pytest.mark.parametrize("calendar", ["standard", "julian", "proleptic_gregorian", "noleap"])
def test_dates_count_from_before_the_year_one_as_cftime_does(store, name, origin, calendar):
    coding = {"units": f"days since {origin}", "calendar": calendar}
    first = cftime.date2num(cftime.datetime(2000, 1, 1, 12, calendar=calendar), **coding)
    tide = xr.Dataset({"ssh": ("time", np.ones(500))})
    tide.coords["time"] = "time", first + np.arange(500.0), coding
    upwell.to_upwell(tide, store.url(name))
    store[name].drop(time=slice(None, "2000-01-04"))
    assert store[f"{name}/ssh"].dropped == [range(4)]


@pytest.mark.parametrize("calendar", [b"noleap", np.bytes_("noleap"), ["noleap"]])
def test_a_calendar_that_is_not_text_is_not_taken_for_the_standard_one(store, name, calendar):
    run = store.create_group(name)
    coding = {"units": "days since 1850-01-01", "calendar": calendar}
    run.create_array("time", 99, "f8", dims="time", attrs=coding)[:] = 150 * 365 + np.arange(99)
    run.create_array("ssh", 99, "f8", dims="time")[:] = 1
    run.publish(98)
    with pytest.raises(ValueError, match="calendar"):
        run.drop(time=slice(None, "2000-01-04"))
    assert run["ssh"].dropped == []


@pytest.mark.parametrize("leaf", ["", "/sst"])
def test_steps_of_their_own_are_not_dropped_by_the_dates_above(store, name, leaf):
    preallocated(store, name, range(10))
    normals = preallocated(store, f"{name}/normals", range(0, 7200, 720))
    normals.delete("time")
    with pytest.raises(ValueError, match="no coordinate"):
        store[f"{name}/normals{leaf}"].drop(time=DAY)
    assert normals["sst"].dropped == []


def test_an_array_at_the_top_level_dates_no_groups_steps(store, name):
    units = {"units": "hours since 2027-01-06"}
    store.create_array(name, 4, "i8", dims=name, attrs=units)[:] = range(4)
    sst = store.create_array(f"{name}-run/sst", 4, "f4", dims=name)
    sst[:] = 1
    for target in (sst, store[f"{name}-run"]):
        with pytest.raises(ValueError, match="no coordinate"):
            target.drop(**{name: DAY})
    assert sst.dropped == []
