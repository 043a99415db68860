"""Floats count one time in many ways, and every write takes those for the same time."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import upwell


def forecast(folder, day):
    times = pd.date_range(f"2027-01-0{day}", periods=72, freq="h")
    data = xr.Dataset({"sst": ("time", np.full(72, day, "f4"))}, {"time": times})
    if folder is None:
        return data
    encoding = {"time": {"units": f"days since 2027-01-0{day}", "dtype": "float32"}}
    data.to_netcdf(folder / f"{day}.nc", encoding=encoding)
    return xr.load_dataset(folder / f"{day}.nc")


@pytest.mark.parametrize("in_file", [True, False])
@pytest.mark.parametrize("days", [(5, 6), (6, 5)])
def test_bulletins_in_float32_days_overwrite_each_other(store, name, tmp_path, in_file, days):
    upwell.to_upwell(forecast(tmp_path, days[0]), store.url(name), upsert="time")
    second = forecast(tmp_path if in_file else None, days[1])
    assert upwell.to_upwell(second, store.url(name), upsert="time") == range(72, 96)
    assert (store[name]["sst"][:] == days[1]).sum() == 72


def test_an_append_knows_a_time_from_another_days_file(store, name, tmp_path):
    upwell.to_upwell(forecast(tmp_path, 5), store.url(name))
    with pytest.raises(ValueError, match="twice"):
        upwell.to_upwell(forecast(tmp_path, 6).isel(time=[1]), store[name], append_dim="time")


@pytest.fixture
def run(store, name):
    run = store.create_group(name)
    run.create_array("time", 0, "f8", dims="time", attrs={"units": "days since 2027-01-05"})
    run.create_array("sst", 0, "f4", dims="time")
    run.append({"time": np.arange(24) * (1 / 24), "sst": np.ones(24)})
    return run


@pytest.mark.parametrize("options", [{"upsert": "time"}, {"region": "auto"}, {"mode": "r+"}])
def test_a_dataset_is_written_onto_itself(run, options):
    upwell.to_upwell(xr.load_dataset(run) + 1, run, **options)
    assert run["sst"][:].tolist() == [2] * 24


def test_an_append_knows_a_time_that_was_worked_out_otherwise(run):
    assert run["time"][5] != 5 / 24
    with pytest.raises(ValueError, match="twice"):
        run.append({"time": 5 / 24, "sst": 2})


def test_times_within_one_second_stay_apart(store, name):
    encoding = {"time": {"units": "days since 2027-01-05", "dtype": "f8"}}
    for step in range(3):
        time = np.datetime64("2027-01-05", "ns") + np.timedelta64(125 * step, "ms")
        data = xr.Dataset({"v": ("time", [step])}, {"time": [time]})
        data.time.encoding["dtype"] = np.dtype("f8")
        upwell.to_upwell(data, store.url(name), upsert="time", encoding=encoding)
    assert store[name]["v"][:].tolist() == [0, 1, 2]
