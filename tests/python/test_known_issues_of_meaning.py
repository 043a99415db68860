"""Known issues in which a time or a field is taken for another.

Only each test's last check may fail as expected, so the set-ups assert nothing.
"""

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from test_equal_times import upsert_each
from test_steps import add_diagnostic, new_run, opened

import upwell

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see the README's known issues"
)


def test_a_time_that_is_appended_as_a_number_is_not_taken_for_a_float32(store, name, url):
    upsert_each(url, [("time", np.float32([28128]), {"units": "days since 1950-01-01"})])
    store[name].append({"time": 28128 + 1 / 128, "level": 1})  # It is 00:11:15.
    assert len(upsert_each(url, [pd.to_datetime(["2027-01-05T00:10"])])) == 3


def test_a_late_variable_that_was_computed_from_a_withdrawn_step_is_not_shown(store, name):
    run = new_run(store, name)
    kelvin = add_diagnostic(run)
    run.unpublish(3)
    derived = run["sst"][3] + 273
    run.append({"time": 18, "sst": np.zeros(4)})
    kelvin[3] = derived
    assert opened(run).kelvin[3, 0] != 18 + 273


def test_unwritten_cells_of_a_packed_array_without_a_marker_are_missing(store, name):
    packing = {"scale_factor": 0.01, "add_offset": 273.0}
    store.create_group(name).create_array("sst", 2, "int16", dims="x", attrs=packing)[0] = 100
    assert xr.open_dataset(store[name]).sst[1].isnull()


def test_a_widened_series_keeps_netcdfs_default_fill_missing(store, name, tmp_path):
    files = [tmp_path / f"{day}.nc" for day in range(2)]
    for day, dtype in enumerate(["i2", "i4"]):
        with netCDF4.Dataset(files[day], "w") as file:
            file.createDimension("time", None)
            file.createDimension("x", 2)
            file.createVariable("time", "i4", "time").units = "days since 2027-01-01"
            file["time"][0] = day
            file.createVariable("count", dtype, ("time", "x"))[0, 0] = 1
    upwell.import_files(files, store, name)
    upwell.export_files(store[name], tmp_path / "out.nc")
    with netCDF4.Dataset(tmp_path / "out.nc") as file:
        assert file["count"][0, 1] is np.ma.masked
