"""A run's times stay in order, and a step that is written again holds one run's cells."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from plain_runs import NAN, add, hours_shown, new_run, opened

import upwell


def days(*numbers):
    times = [pd.Timestamp(2027, 1, number) for number in numbers]
    return xr.Dataset({"sst": ("time", np.float32(numbers))}, {"time": times})


@pytest.mark.parametrize("way", ["upsert", "append_dim", "file"])
@pytest.mark.parametrize("late", [[7], [11], [13, 7], [14, 13]])
def test_a_time_that_has_no_place_is_refused(store, name, url, tmp_path, way, late):
    upwell.to_upwell(days(10, 12), url)
    days(*late).to_netcdf(tmp_path / "late.nc")
    with pytest.raises(ValueError, match=r"in order|comes before|overlap"):
        if way == "file":
            upwell.import_files(tmp_path / "late.nc", store, name, append=True, workers=1)
        else:
            upwell.to_upwell(days(*late), url, **{way: "time"})
    assert store[name]["sst"][:].tolist() == [10, 12]


def test_an_upsert_takes_an_earlier_second_time_for_a_late_one(url):
    upwell.to_upwell(days(10), url, upsert="time")
    with pytest.raises(ValueError, match="in order"):
        upwell.to_upwell(days(7), url, upsert="time")


@pytest.mark.parametrize("is_dated", [True, False])
def test_nothing_lets_a_late_step_push_newer_ones_out_of_a_window(store, name, is_dated):
    run = new_run(store, name)
    if not is_dated:
        del run["time"].attrs["units"]
    run.retain(2)
    with pytest.raises(ValueError, match="window"):
        run.append({"time": 3, "sst": np.ones(4)}, repeat_labels=True)
    assert hours_shown(run) == [12, 18]


def test_an_append_says_that_its_step_has_expired(store, name):
    run = new_run(store, name)
    run.retain(2)
    run.unpublish(1)
    add(run, 12, 18, 24)
    with pytest.raises(upwell.Dropped, match="expired"):
        add(run, 6)
    assert hours_shown(run) == [18, 24]


@pytest.mark.parametrize("dim", ["record", "Time"])
def test_a_retry_is_refused_along_a_dimension_of_any_name(store, name, dim):
    run = store.create_group(name, steps=dim)
    run.create_array("XTIME", 0, "i8", dims=dim, attrs={"units": "minutes since 2027-01-01"})
    run.create_array("rain", 0, "f4", dims=dim, attrs={"coordinates": "XTIME"})
    for minute in (0, 60):
        run.append({"XTIME": minute, "rain": 1})
        with pytest.raises(ValueError, match="twice"):
            run.append({"XTIME": minute, "rain": 1})
    assert run["XTIME"][:].tolist() == [0, 60]


@pytest.fixture(params=[None, 1], ids=["kept", "expired"])
def restarted(request, store, name):
    run = new_run(store, name, ())
    run.create_array("inner/ice", (0, 4), "f4", dims=("time", "x"), chunks=(2, 2))
    run.append({"time": [0, 6, 12, 18], "sst": np.ones((4, 4)), "inner/ice": np.ones((4, 4))})
    run.create_array("late", (4, 4), "f4", dims=("time", "x"))[:] = 1
    run.retain(request.param)
    run.unpublish(2)
    return run


def test_the_first_write_to_a_withdrawn_step_empties_it(restarted):
    restarted["sst"][2, :1] = 2
    restarted["sst"][2, 1:2] = 3
    restarted["inner/ice"][2, 3] = 4
    restarted.publish(2)
    shown = xr.open_datatree(restarted, published=True, decode_times=False).sel(time=12)
    np.testing.assert_array_equal(shown.sst, [2, 3, NAN, NAN])
    np.testing.assert_array_equal(shown["inner"].ice, [NAN, NAN, NAN, 4])
    assert np.isnan(shown.late).all() and restarted["sst"][3, 0] == 1


@pytest.mark.parametrize("path", ["forcing", "inner/forcing"])
def test_a_variable_that_the_rerun_leaves_alone_is_published_only_if_asked(store, name, path):
    run = new_run(store, name, ())
    run.create_array(path, (0, 4), "f4", dims=("time", "x"))
    run.append({"time": [0, 6]} | dict.fromkeys(["sst", path], np.ones((2, 4))))
    run.unpublish(1)
    run["sst"][1] = 2
    with pytest.raises(ValueError, match="keep_cells"):
        run.publish(1)
    run[path].unpublish(1, keep_cells=True)
    run.publish(1)
    assert (run.latest(), run[path][1].tolist()) == (1, [1] * 4)


def test_a_rerun_keeps_the_coordinates_of_its_steps(store, name):
    run = new_run(store, name, ())
    run.create_array("lat", (0, 4), "f4", dims=("time", "x"))
    run["sst"].attrs["coordinates"] = "lat"
    run.append({"time": [0, 6], "sst": np.ones((2, 4)), "lat": np.ones((2, 4))})
    run.unpublish(0)
    run["lat"][0, 0] = 5
    run["sst"][1] = 2
    run.publish(0)
    run.publish(1)
    assert (run["sst"][:, 0].tolist(), run["lat"][:, :2].tolist()) == ([1, 2], [[5, 1], [1, 1]])


def test_a_rerun_from_before_the_window_brings_its_coordinates_steps_back(store, name):
    run = new_run(store, name, ())
    run.create_array("lat", (0, 4), "f4", dims=("time", "x"))
    run["sst"].attrs["coordinates"] = "lat"
    run.append({"time": [0, 6], "sst": np.ones((2, 4)), "lat": np.ones((2, 4))})
    run.retain(1)
    run.unpublish(0)
    run["sst"][0] = 0
    run.publish(0)
    assert hours_shown(run) == [0]


def test_a_late_variable_that_came_before_the_rerun_is_withheld(restarted):
    restarted["late"][3] = 2
    restarted["sst"][3] = restarted["inner/ice"][3] = 3
    restarted.publish(3)
    assert np.isnan(opened(restarted).late[-1]).all() and restarted["late"][3, 0] == 2


def test_a_restart_from_the_second_step_keeps_the_direction(store, name):
    run = new_run(store, name, [12, 18, 24])
    run.unpublish(1)
    with pytest.raises(ValueError, match="in order"):
        add(run, 6)


@pytest.mark.parametrize(("hours", "step"), [([20], 2), ([12, 24], 4)])
def test_a_withdrawn_step_that_the_rerun_has_passed_is_not_published(store, name, hours, step):
    run = new_run(store, name, range(0, 36, 6))
    run.unpublish(1)
    add(run, *hours)
    with pytest.raises(ValueError, match="has passed"):
        run.publish(step)
    run.publish(5)
    assert hours_shown(run)[-2:] == [hours[-1], 30]


def test_a_counter_may_start_again_under_a_window_if_the_dates_go_on(store, name):
    run = new_run(store, name, ())
    run.create_array("valid", 0, "i8", dims="time", attrs={"units": run["time"].attrs.pop("units")})
    run["sst"].attrs["coordinates"] = "valid"
    run.retain(2)
    for hour in range(5):
        run.append({"time": hour % 3, "valid": hour, "sst": np.ones(4)}, repeat_labels=True)
    assert run.latest() == 4


def test_a_step_that_nobody_has_written_comes_back_whole(restarted):
    restarted["late"][3, :1] = 2
    restarted.publish(3)
    assert restarted["sst"][3].tolist() == restarted["inner/ice"][3].tolist() == [1] * 4
    np.testing.assert_array_equal(opened(restarted).late[-1], [2, NAN, NAN, NAN])


def test_a_revert_brings_back_what_the_first_write_emptied(store, name):
    run = new_run(store, name)
    run.unpublish(2)
    run["sst"][2, :1] = 2
    store.revert(name, at=store.history(name)[-1])
    assert hours_shown(run) == [0, 6, 12, 18]


def test_an_array_alone_is_emptied_too_unless_it_keeps_its_cells(store, name):
    array = store.create_array(name, (3, 2), "f4", dims=("time", "x"))
    array[:] = 1
    array.unpublish(1)
    array.unpublish(2, keep_cells=True)
    array[:, 0] = 2
    np.testing.assert_array_equal(array[:, 1], [1, NAN, 1])


def test_a_mirror_follows_a_restart_from_before_the_window(store, name, tmp_path):
    run = new_run(store, name, range(0, 60, 6), chunks=(2, 4))
    run.retain(2)
    upwell.mirror_files(run, tmp_path / "copy")
    run.unpublish(1)
    add(run, 7, 8)
    upwell.mirror_files(run, tmp_path / "copy")
    copy = xr.load_dataset(tmp_path / "copy", engine="zarr")
    np.testing.assert_array_equal(copy.sst[:, 0], [NAN, 7, 8])
