"""Known issues in which a time or a field is taken for another.

Only each test's last check may fail as expected, so the set-ups assert nothing.
"""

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


def test_an_exact_time_that_is_written_between_float32_ones_is_not_taken_for_one(store, name, url):
    units = {"units": "days since 1950-01-01"}
    rough = "time", np.float32([28127 + 1 / 128, 28128, 28129 + 1 / 128]), units
    upwell.to_upwell(xr.decode_cf(xr.Dataset({"level": ("time", [7] * 3)}, {"time": rough})), url)
    store[name]["time"][1] = 28128 + 1 / 128  # It is 00:11:15.
    assert upsert_each(url, [pd.to_datetime(["2027-01-05T00:10"])]) == [7, 7, 7, 0]


def test_a_late_variable_that_was_computed_from_a_withdrawn_step_is_not_shown(store, name):
    run = new_run(store, name)
    kelvin = add_diagnostic(run)
    run.unpublish(3)
    derived = run["sst"][3] + 273
    run.append({"time": 18, "sst": np.zeros(4)})
    kelvin[3] = derived
    assert opened(run).kelvin[3, 0] != 18 + 273
