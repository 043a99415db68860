"""Known issues in which a time or a field is taken for another.

Only each test's last check may fail as expected, so the set-ups assert nothing.
"""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from datasets.test_equal_times import upsert_each
from plain_runs import add_diagnostic, new_run, opened

from upwell import _attributes
from upwell._commit import commit
from upwell._spec import make_spec

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="see the README's known issues"
)


def test_a_late_variable_that_was_computed_from_a_withdrawn_step_is_not_shown(store, name):
    run = new_run(store, name)
    kelvin = add_diagnostic(run)
    run.unpublish(3)
    derived = run["sst"][3] + 273
    run.append({"time": 18, "sst": np.zeros(4)})
    kelvin[3] = derived
    assert opened(run).kelvin[3, 0] != 18 + 273


def test_nor_is_one_that_was_made_after_the_step_was_withdrawn(store, name):
    run = new_run(store, name)
    run.unpublish(3)
    kelvin = run.create_array("kelvin", run["sst"].shape, "f8", dims=("time", "x"))
    kelvin[3] = run["sst"][3] + 273
    run.append({"time": 18, "sst": np.zeros(4)})
    assert opened(run).kelvin[3, 0] != 18 + 273


def as_an_old_release_left(store, name, dtype, shape, dims, attributes):
    """Such a release wrote none of the notes that this one does."""
    spec = make_spec(name, shape, dtype, dims=dims, fill_value=0)
    spec.attributes = attributes
    commit(store._session, lambda draft: draft.edits.create_array(spec))
    return store[name]


def test_an_old_releases_unwritten_packed_cells_are_missing(store, name):
    run = store.create_group(name)
    as_an_old_release_left(store, f"{name}/v", "i2", 2, "x", {"add_offset": "280.0"})[0] = 5
    assert xr.open_dataset(run).v[1].isnull()


def test_an_old_releases_exact_time_is_not_taken_for_a_float32(store, name, url):
    units, run = {"units": "days since 1950-01-01"}, store.create_group(name)
    stored = _attributes.encode(units, {"attributes": ["units"]})
    as_an_old_release_left(store, f"{name}/time", "f8", 0, "time", stored)
    run.create_array("level", 0, "i8", dims="time")
    run.append({"time": 28128 + 1 / 128, "level": 0})  # It is 00:11:15.
    times = [("time", np.float32([28129]), units), pd.to_datetime(["2027-01-05T00:10"])]
    assert len(upsert_each(url, times)) == 3
