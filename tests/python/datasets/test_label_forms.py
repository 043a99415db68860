"""Labels are compared in every form in which they are stored, and by every kind of index."""

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import upwell

HOURS = np.datetime64("2027-01-06", "ns") + np.array([1, 2, 4], "m8[h]")


def imported(store, name, tmp_path, labels, **options):
    given = xr.DataArray([[1.0, 2, 3]], {"x": labels}, ("step", "x"), name="level")
    given.to_netcdf(tmp_path / "a.nc", **options)
    return given[0], upwell.import_files(str(tmp_path / "a.nc"), store, name)


def test_default_names_say_nothing_of_where_cells_go(store, name):
    group = store.create_group(name)
    step = group.create_array("step", (3, 3), "f4", fill_value=4)
    stack = group.create_array("stack", (2, 3, 3), "f4")
    stack[0] = step
    stack[1] = xr.DataArray(step[...])
    stack.append(step)
    assert_array_equal(stack[...], np.full((3, 3, 3), 4))
    with pytest.raises(ValueError, match="transpose"):
        step[...] = xr.DataArray(step[...]).T


@pytest.mark.parametrize(
    ("labels", "coding"),
    [
        (HOURS, {"units": "days since 2027-01-01", "dtype": "f4"}),
        ([0.1, 0.3, 0.7], {"dtype": "i2", "scale_factor": 0.1, "_FillValue": -1}),
    ],
)
def test_labels_that_storing_rounded_still_match(store, name, tmp_path, labels, coding):
    given, run = imported(store, name, tmp_path, labels, encoding={"x": coding})
    run["level"][0] = given * 2
    with pytest.raises(ValueError, match="reorder"):
        run["level"][0] = given[::-1]
    assert_array_equal(run["level"][0], [2, 4, 6])


@pytest.mark.parametrize("key", [1, -2, np.int64(1), np.array(1), slice(1, 3)])
def test_an_index_of_one_label_is_compared(store, name, tmp_path, key):
    given, run = imported(store, name, tmp_path, HOURS)
    with pytest.raises(ValueError, match="reorder"):
        run["level"][:, key] = given[2:3]
    run["level"][:, 1] = given[1:2] * 2
    run["level"][:, -1] = given[2:3] * 2
    assert_array_equal(run["level"][0], [1, 4, 6])


@pytest.mark.parametrize("kind", ["U", "S"])
def test_labels_of_characters_are_compared_and_matched(store, name, tmp_path, kind):
    names = np.array(["brest", "cork", "vigo"], kind)
    given, run = imported(store, name, tmp_path, names, format="NETCDF3_64BIT")
    level, backwards = run["level"], given[::-1]
    assert level.reduce("mean", weights=(backwards == 3).astype(float)) == 3
    with pytest.raises(ValueError, match="reorder"):
        level[0] = backwards
    with pytest.raises(ValueError, match="reorder"):
        level.append(backwards)
    level[0] = given.assign_coords(x=names.astype("U"))
    with store.transaction() as change:
        change.write(run["x"], ..., run["x"][::-1])
        change.write(level, 0, backwards)
    assert_array_equal(level[...], [[3, 2, 1]])
    with store.transaction() as change:
        change.write(run["x"], (1, 0), b"y")
        change.write(level, 0, given.assign_coords(x=["vigo", "york", "brest"]))
    assert_array_equal(level[...], [[1, 2, 3]])
