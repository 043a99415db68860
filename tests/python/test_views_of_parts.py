"""Which steps a view shows of unequal parts, and on which grid."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import upwell
from upwell._views import grids

LATS = np.array([0.0, 20, 40])


def store_run(url, day, path="", variable="sst", lats=LATS, **options):
    coords = {"time": pd.date_range(f"2027-01-0{day}", periods=3), "lat": lats}
    data = xr.Dataset({variable: (("time", "lat"), np.full((3, 3), float(day)))}, coords)
    upwell.to_upwell(data, f"{url}/2027-01-0{day}/{path}".rstrip("/"), **options)


def days_of_best(url, **options):
    return xr.open_dataset(url, view="best", **options).init.dt.day.values.tolist()


@pytest.fixture
def forecast(store, name):
    (group := store.create_group(name)).set_cycles("%Y-%m-%d")
    return group


def test_a_cycle_with_a_variable_of_its_own_takes_over(forecast, url):
    forecast.set_cycles("%Y-%m-%d", steps=3, members="m*", count=2)
    for day, member in [(5, "m0"), (5, "m1"), (6, "m0"), (6, "m1")]:
        store_run(url, day, member)
    store_run(url, 6, variable="average", mode="a")
    assert days_of_best(url) == [5, 6, 6, 6]
    assert (xr.open_dataset(url, view="cube").average[-1] == 6).all()


def test_the_chosen_members_are_awaited(forecast, url):
    forecast.set_cycles("%Y-%m-%d", steps=3, members="m*", count=3)
    for day, member in [(5, "m0"), (5, "m1"), (5, "m2"), (6, "m0")]:
        store_run(url, day, member)
    for members in (["m0", "m1"], slice(2), slice(None)):
        assert days_of_best(url, members=members) == [5, 5, 5]
    assert days_of_best(url, members="m0") == [5, 6, 6, 6]
    store_run(url, 6, "m1")
    assert days_of_best(url, members=["m0", "m1"]) == [5, 6, 6, 6]
    store_run(url, 6, "m3")  # In place of m2.
    assert days_of_best(url, members=["m0", "m2"]) == [5, 6, 6, 6]


def test_a_member_without_variables_is_awaited(forecast, url):
    for day, member in [(5, "m0"), (5, "m1"), (6, "m0")]:
        store_run(url, day, member)
        forecast[f"2027-01-0{day}"].set_members("m*")
    forecast.create_group("2027-01-06/m1")
    assert (forecast["2027-01-06"].latest(), days_of_best(url)) == (None, [5, 5, 5])
    assert days_of_best(url, members="m0") == [5, 6, 6, 6]


@pytest.mark.parametrize("inner", [None, "ocean"])
def test_an_older_cycle_stands_in_for_dropped_steps(forecast, inner):
    for day in (5, 6):
        run, units = forecast.create_group(f"2027-01-0{day}"), f"days since 2027-01-0{day}"
        run.create_array("time", 0, "i8", dims="time", attrs={"units": units})
        for path in ("sst", "ocean/sst"):
            run.create_array(path, 0, "f4", dims="time")
        run.append({"time": range(3), "sst": [day] * 3, "ocean/sst": [day] * 3})
    run.drop(time=0)
    run.create_array("late", 3, "f4", dims="time")
    assert xr.open_dataset(forecast, view="best", inner=inner).sst.values.tolist() == [5, 5, 6, 6]


@pytest.mark.parametrize("kind", ["cube", "best"])
@pytest.mark.parametrize("is_large", [False, True])
@pytest.mark.parametrize("higher", ["mslp", "mask"])
def test_a_field_is_never_shown_on_the_grid_of_a_deeper_part(
    forecast, url, kind, is_large, higher, monkeypatch
):
    for limit in ("SMALL_BYTES", "MAX_COMPARED_BYTES", "CORNER_CELLS") if is_large else ():
        monkeypatch.setattr(grids, limit, 1)
    if higher == "mask":
        upwell.to_upwell(xr.Dataset({"mask": ("lat", LATS)}, {"lat": LATS}), url, mode="a")
    else:
        store_run(url, 5, variable="mslp")
    store_run(url, 5, "nest")
    forecast["2027-01-05"].set_members("nest")
    assert xr.open_dataset(url, view=kind)[higher].notnull().all()
    forecast["2027-01-05/nest/lat"][2] = 21
    with pytest.raises(upwell.InvalidArgument, match="share no grid"):
        xr.open_dataset(url, view=kind)[higher].load()


def test_counts_outside_their_valid_range_stay_missing_when_they_are_unpacked(forecast, url):
    for day, scale in [(5, 1.0), (6, 2.0)]:
        attrs = {"scale_factor": scale, "valid_range": np.int16([0, 100])}
        data = xr.Dataset({"sst": (("time", "x"), np.int16([[3, -999]]), attrs)})
        dated = data.assign_coords(time=pd.date_range(f"2027-01-0{day}", periods=1))
        upwell.to_upwell(dated, f"{url}/2027-01-0{day}")
    np.testing.assert_array_equal(xr.open_dataset(url, view="best").sst, [[3, np.nan], [6, np.nan]])
