"""Which steps a view shows of unequal parts, and on which grid."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from undoing.test_history_reach import add_user, outside  # noqa: F401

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


@pytest.mark.parametrize(
    "declared", [{}, {"members": "m*"}, {"members": "m0", "count": 1, "steps": 3}]
)
def test_chosen_members_are_awaited_though_nothing_counts_them(forecast, url, declared):
    forecast.set_cycles("%Y-%m-%d", **declared)
    for day, member in [(5, "m0"), (5, "m1"), (6, "m0")]:
        store_run(url, day, member)
        forecast[f"2027-01-0{day}"].set_members("m*")
    assert days_of_best(url, members=["m0", "m1"]) == [5, 5, 5]
    assert days_of_best(url, members="m0") == [5, 6, 6, 6]
    store_run(url, 6, "m1")
    assert days_of_best(url, members=["m0", "m1"]) == [5, 6, 6, 6]


def store_on_map(url, day, name="crs", positive="up", **mapping):
    field = ("time", "z"), np.ones((1, 2)), {"grid_mapping": name}
    coords = {"time": pd.date_range(f"2027-01-0{day}", periods=1)}
    coords["z"] = "z", [1, 2], {"positive": positive}
    data = xr.Dataset({"u": field, name: ((), 0, mapping)}, coords)
    upwell.to_upwell(data, f"{url}/2027-01-0{day}")


@pytest.mark.parametrize(
    ("older", "newer", "key"),
    [
        ({"crs_wkt": "UTM 32N"}, {"crs_wkt": "UTM 33N"}, "crs_wkt"),
        ({"epsg": 1, "false_easting": 5e5}, {"epsg": 1}, "false_easting"),
        ({"name": "mercator", "epsg": 3395}, {"name": "polar", "epsg": 3413}, "epsg"),
        ({"positive": "down"}, {}, "positive"),
    ],
)
def test_parts_on_other_maps_are_refused(forecast, url, older, newer, key):
    store_on_map(url, 5, **older)
    store_on_map(url, 6, **newer)
    with pytest.raises(upwell.InvalidArgument, match=key):
        xr.open_dataset(url, view="best")


def test_parts_may_spell_one_map_differently(forecast, url):
    store_on_map(url, 5, positive="UP", grid_mapping_name="x", lat=np.float32(0.1), comment="a")
    store_on_map(url, 6, grid_mapping_name="x", lat=0.1, comment="b")
    view = xr.open_dataset(url, view="best")
    assert (view.z.positive, view.crs.attrs) == ("up", {"grid_mapping_name": "x", "lat": 0.1})


def test_a_reduction_leaves_out_counts_outside_their_valid_range(forecast):
    for day, scale in ((5, 0.01), (6, 0.02)):
        run, units = forecast.create_group(f"2027-01-0{day}"), f"days since 2027-01-0{day}"
        run.create_array("time", 0, "i8", dims="time", attrs={"units": units})
        attrs = {"scale_factor": scale, "valid_max": np.int16(4000)}
        run.create_array("sst", (0, 200_000), "i2", dims=("time", "x"), attrs=attrs)
        run.append({"time": 0, "sst": np.resize([1000, 32000], 200_000)})
    means = xr.open_dataset(forecast, view="cube").sst.upwell.mean("x")
    assert means.values.ravel().tolist() == pytest.approx([10, 20])


@pytest.mark.parametrize("key", ["bounds", "climatology"])
def test_the_bounds_of_any_time_count_from_their_own_parts_date(forecast, key):
    for day in (5, 6):
        run, units = forecast.create_group(f"2027-01-0{day}"), f"days since 2027-01-0{day}"
        run.create_array("time", 0, "i8", dims="time", attrs={"units": units})
        run.create_array("middle", 0, "f8", dims="time", attrs={"units": units, key: "period"})
        run.create_array("period", (0, 2), "f8", dims=("time", "end"))
        run.create_array("sst", 0, "f4", dims="time", attrs={"coordinates": "middle"})
        run.append({"time": 1, "middle": 0.5, "period": [0, 1], "sst": 1})
    period = xr.open_dataset(forecast, view="best").period
    assert period.dt.strftime("%F").values.tolist() == [
        ["2027-01-05", "2027-01-06"],
        ["2027-01-06", "2027-01-07"],
    ]


def test_a_cycle_that_has_only_coordinates_does_not_take_over(forecast, url):
    for day in (5, 6):
        times = pd.date_range(f"2027-01-0{day}", periods=3)
        data = xr.Dataset(coords={"time": times, "iteration": ("time", [1, 2, 3])})
        data = data.assign(sst=("time", np.ones(3))) if day == 5 else data
        upwell.to_upwell(data, f"{url}/2027-01-0{day}")
    assert days_of_best(url) == [5, 5, 5]


@pytest.mark.parametrize(
    ("start", "valid", "steps"),
    [
        ({"standard_name": "forecast_reference_time"}, {}, [1, 1]),
        ({}, {"standard_name": "time"}, [1, 1]),
        ({}, {}, [2, 1]),
    ],
)
def test_steps_go_by_the_time_that_they_are_valid_for(forecast, url, start, valid, steps):
    for day, count in zip((5, 6), steps, strict=True):
        times = pd.date_range(f"2027-01-0{day}", periods=count + 1)
        coords = {"a": ("time", [times[0]] * count, start), "b": ("time", times[1:], valid)}
        data = xr.Dataset({"sst": ("time", np.ones(count))}, coords)
        upwell.to_upwell(data, f"{url}/2027-01-0{day}")
    assert xr.open_dataset(url, view="best").time.dt.day.values.tolist() == [6, 7]


def test_an_empty_member_is_awaited_if_the_forecast_declares_it(forecast, url):
    forecast.set_members("*/m*")
    for day, member in [(5, "m0"), (5, "m1"), (6, "m0")]:
        store_run(url, day, member)
    forecast.create_group("2027-01-06/m1")
    assert days_of_best(url) == [5, 5, 5]
    assert days_of_best(url, members="m0") == [5, 6, 6, 6]


def test_a_member_is_awaited_until_it_has_the_inner_group(forecast, url):
    forecast.set_cycles("%Y-%m-%d", members="m*")
    for day, path in [(5, "m0/ocean"), (5, "m1/ocean"), (6, "m0/ocean"), (6, "m1/air")]:
        store_run(url, day, path)
        forecast[f"2027-01-0{day}/{path[:2]}"].set_members("*")
    assert days_of_best(url, inner="ocean") == [5, 5, 5]
    store_run(url, 6, "m1/ocean")
    assert days_of_best(url, inner="ocean") == [5, 6, 6, 6]


def store_labelled(url, day, **coords):
    coords["time"] = pd.date_range(f"2027-01-0{day}", periods=1)
    data = xr.Dataset({"sst": (("time", "x"), [[1.0, 2]])}, coords)
    upwell.to_upwell(data, f"{url}/2027-01-0{day}")


def test_a_cycle_is_not_shown_at_coordinates_that_replace_its_own(forecast, url):
    store_labelled(url, 5, lon=("x", [1.0, 2]))
    store_labelled(url, 6, lon=("x", [1.0, 2]), area=("x", [9.0, 9]))
    assert days_of_best(url) == [5, 6]
    store_labelled(url, 7, longitude=("x", [5.0, 6]))
    with pytest.raises(upwell.InvalidArgument, match=r"05/lon.*07/longitude"):
        days_of_best(url)


def test_a_cycle_gets_no_scalar_coordinate_from_another(forecast, url):
    store_labelled(url, 5, level=10.0)
    store_labelled(url, 6, height=2.0)
    np.testing.assert_array_equal(xr.open_dataset(url, view="best").height, [np.nan, 2])


def test_an_open_view_masks_by_no_former_limit(forecast, url):
    for day, scale in ((5, 0.1), (6, 0.2)):
        sst = "time", np.int16([100]), {"scale_factor": scale, "valid_max": np.int16(1000)}
        data = xr.Dataset({"sst": sst}, {"time": pd.date_range(f"2027-01-0{day}", periods=1)})
        upwell.to_upwell(data, f"{url}/2027-01-0{day}")
    best, cycle = xr.open_dataset(url, view="best"), xr.open_dataset(f"{url}/2027-01-06")
    (today := forecast["2027-01-06/sst"]).attrs["valid_max"] = np.int16(5000)
    today[:] = 2000
    with pytest.raises(upwell.Dropped, match="valid range"):
        best.sst.load()
    assert (best.sst[0], cycle.sst[0], xr.open_dataset(url, view="best").sst[1]) == (10, 400, 400)


def test_a_valid_range_of_one_cycle_is_not_given_to_all(forecast, url):
    for day in (5, 6):
        store_run(url, day)
    forecast["2027-01-06/sst"].attrs["valid_min"] = 5.5
    assert "valid_min" not in xr.open_dataset(url, view="best").sst.attrs
    forecast["2027-01-05/sst"].attrs["valid_min"] = 5.5
    assert xr.open_dataset(url, view="best").sst.valid_min == 5.5


def test_a_snapshots_view_is_exported_whole_or_not_at_all(store, name, outside, add_user, tmp_path):  # noqa: F811
    store.create_group(name).set_cycles("%Y-%m-%d")
    for day in (5, 6):
        data = xr.Dataset({"sst": ("time", [1.0 * day])}, {"time": [pd.Timestamp(2027, 1, day)]})
        upwell.to_upwell(data, store.url(f"{name}/2027-01-0{day}"))
    store[name].snapshot(name)
    user = add_user(f"--read={name}")
    store.rename(f"{name}/2027-01-05", outside)
    issued = user.open(name, snapshot=name)
    with pytest.raises(upwell.PermissionDenied, match="moved out of your reach"):
        upwell.export_files(issued, tmp_path / "best.nc", view="best")
    with pytest.raises(upwell.PermissionDenied, match="moved out of your reach"):
        xr.open_dataset(issued, view="cube")


def test_one_map_may_have_two_names_and_state_its_defaults(forecast, url):
    store_on_map(url, 5, epsg=1)
    store_on_map(url, 6, name="spatial_ref", epsg=1, false_easting=0.0)
    assert xr.open_dataset(url, view="best").u.grid_mapping == "spatial_ref"


def test_parts_that_share_a_coordinate_may_differ_in_others(forecast, url):
    for day, name in (5, "mask"), (6, "area"):
        store_run(url, day)
        extra = xr.Dataset(coords={name: ("lat", LATS)})
        upwell.to_upwell(extra, f"{url}/2027-01-0{day}", mode="a")
    assert days_of_best(url) == [5, 6, 6, 6]


def test_a_view_has_the_widest_valid_range_however_it_is_spelled(forecast, url):
    for day, limits in (5, {"valid_min": 0.0, "valid_max": 9.0}), (6, {"valid_range": [1.0, 40.0]}):
        store_run(url, day)
        forecast[f"2027-01-0{day}/sst"].attrs.update(limits)
    assert xr.open_dataset(url, view="best").sst.attrs == {"valid_min": 0, "valid_max": 40}


def store_leads(url, path, start, says):
    """As cfgrib gives a forecast. Each cell has the hour that it is valid for."""
    valid = pd.Timestamp(start) + (leads := pd.to_timedelta([0, 6, 24], "h"))
    dates = {
        "time": ((), valid[0], {"standard_name": "forecast_reference_time"}),
        "valid_time": ("step", valid, {"standard_name": "time"}),
    }
    coords = {"step": leads} | {name: dates[name] for name in says}
    data = xr.Dataset({"hour": ("step", valid.hour.values)}, coords)
    upwell.to_upwell(data, f"{url}/{path}", append_dim="step")


SAYS = pytest.mark.parametrize("says", [["time"], ["valid_time"], ["time", "valid_time"]])


@SAYS
def test_leads_count_from_the_start_that_is_stored(forecast, url, says):
    for day in ("2027-01-05", "2027-01-06"):
        store_leads(url, day, f"{day}T12", says)
    for kind in ("best", "cube"):
        view = xr.open_dataset(url, view=kind)
        assert (view.time.dt.hour == view.hour).all() and (view.init.dt.hour == 12).all()
    assert view.lead[0] == np.timedelta64(0)
    store_leads(url, "2027-01-07", "2027-01-06T12", says)
    with pytest.raises(upwell.InvalidArgument, match="no later than"):
        xr.open_dataset(url, view="cube")
    assert (xr.open_dataset(url, view="cube", drop_variables=says).init.dt.hour == 0).all()


@pytest.mark.parametrize("role", ["forecast_reference_time", "time"])
def test_a_stored_date_that_only_misses_the_cycles_name_shifts_nothing(forecast, url, role):
    forecast.set_cycles("%Y-%m-%dT%H")
    for name in ("2027-01-05T00", "2027-01-05T04", "2027-01-05T08"):
        seconds = np.float32(pd.Timestamp(name).timestamp() + 3600 * np.arange(8))
        attrs = {"units": "seconds since 1970-1-1", "standard_name": role}
        dates = ("step", seconds, attrs) if role == "time" else ((), seconds[0], attrs)
        coords = {"step": ("step", range(8), {"units": "hours"}), "date": dates}
        data = xr.Dataset({"sst": ("step", np.ones(8))}, coords)
        upwell.to_upwell(data, f"{url}/{name}", append_dim="step")
    assert len(xr.open_dataset(url, view="best").time) == 16
    assert len(xr.open_dataset(url, view="cube").lead) == 8


@SAYS
def test_lagged_members_meet_at_their_valid_times(forecast, url, says):
    forecast.set_cycles("%Y-%m-%d", members="m*")
    for member, hour in enumerate(("00", "06")):
        store_leads(url, f"2027-01-05/m{member}", f"2027-01-05T{hour}", says)
    assert xr.open_dataset(url, view="best").hour.values.tolist() == [[6], [6]]
    cube = xr.open_dataset(url, view="cube")
    assert (cube.time.dt.hour == cube.hour).sum() == cube.hour.count() == 6


@pytest.mark.parametrize("members", [["nest"], ["nest", "other"]])
def test_an_inner_group_may_be_a_member_of_its_cycle(forecast, url, members):
    forecast.set_cycles("%Y-%m-%d", members=members, count=len(members))
    for day in (5, 6):
        for path in members:
            store_run(url, day, path)
    best = xr.open_dataset(url, view="best", inner="nest")
    assert best.sst.isel(lat=0).values.tolist() == [5, 6, 6, 6]


def test_a_cycle_is_not_awaited_for_times_that_only_its_members_have(forecast, url):
    cycle, units = forecast.create_group("2027-01-05"), {"units": "hours since 2027-01-05"}
    for run, hours in [(cycle, [0, 24]), (cycle.create_group("mean"), [12, 36])]:
        run.create_array("time", 0, "f8", dims="time", attrs=units)
        run.create_array(variable := "ice" if run is cycle else "sst", 0, "f4", dims="time")
        run.append({"time": hours, variable: hours})
    cycle.set_members("mean")
    assert days_of_best(url, members="mean") == [5]
    assert days_of_best(url) == [5, 5, 5]
    cycle.finish()
    assert days_of_best(url, members="mean") == [5, 5]
    best = xr.open_dataset(url, view="best")
    np.testing.assert_equal(best.sst.values, [[np.nan, 12, np.nan, 36]])
    np.testing.assert_equal(best.ice.values, [0, np.nan, 24, np.nan])
