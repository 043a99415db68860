"""What a value says of its own cells is not lost in silence."""

import contextlib

import numpy as np
import pytest
import xarray as xr

import upwell


def test_an_assignment_compares_undecoded_times_by_their_units(store, name, url):
    def dated(cells, counts, units):
        return xr.DataArray(cells, {"time": ("time", counts, {"units": units})}, "time", "a")

    upwell.to_upwell(dated([1, 2], [0, 1], "days since 2027-01-01"), url)
    with pytest.raises(ValueError, match="2028"):
        store[name]["a"][:] = dated([3, 4], [0, 1], "days since 2028-01-01")
    store[name]["a"][:] = dated([5, 6], [0, 24], "hours since 2027-01-01")
    assert store[name]["a"][:].tolist() == [5, 6]


def test_values_with_other_flags_are_refused(store, name, url):
    def flagged(meanings):
        attrs = {"flag_values": [0, 1], "flag_meanings": meanings}
        return xr.DataArray([0], dims="time", name="a", attrs=attrs)

    upwell.to_upwell(flagged("sea land"), url)
    with pytest.raises(ValueError, match="flags"):
        store[name].append({"a": flagged("land sea")})
    with pytest.raises(ValueError, match="flags"):
        store[name]["a"][:] = flagged("land sea")
    assert store[name].append({"a": flagged("sea land")}) == range(1, 2)


def test_unpacked_values_are_not_taken_for_counts(store, name, url):
    encoding = {"a": {"dtype": "i2", "scale_factor": 0.1, "add_offset": 280}}
    upwell.to_upwell(xr.Dataset({"a": ("time", [281.0])}), url, encoding=encoding)
    with pytest.raises(ValueError, match="to_upwell"):
        store[name]["a"][:] = xr.load_dataset(url).a
    store[name].append({"a": xr.load_dataset(url, mask_and_scale=False).a})
    assert xr.load_dataset(url).a.values.tolist() == [281, 281]


@pytest.mark.parametrize("missing", [None, np.nan])
def test_an_append_of_only_missing_text_stays_missing(url, missing):
    first = xr.Dataset({"a": ("time", np.array(["x"], object))})
    upwell.to_upwell(first, url, encoding={"a": {"_FillValue": "NA"}})
    upwell.to_upwell(xr.Dataset({"a": ("time", [missing])}), url, append_dim="time")
    assert xr.load_dataset(url).a.isnull().values.tolist() == [False, True]


def test_an_attribute_does_not_lose_its_mask(store, name):
    with pytest.raises(TypeError, match="masked"):
        store.create_group(name).attrs["depths"] = np.ma.masked_array([1, 2], [0, 1])


@pytest.mark.parametrize("unit", ["days", "months"])
@pytest.mark.parametrize("calendar", [{}, {"calendar": "365_day"}])
def test_undecoded_times_may_be_spelled_otherwise(store, name, unit, calendar):
    run, counts = store.create_group(name), np.arange(3) / 24
    attrs = {"units": f"{unit} since 2000-01-01", "calendar": "noleap"}
    run.create_array("time", 3, "f4", dims="time", attrs=attrs)[:] = counts
    time = "time", counts, {"units": f"{attrs['units']} 00:00:00"} | calendar
    run.create_array("a", 3, "f4", dims="time")[:] = xr.DataArray([1] * 3, {"time": time}, "time")
    assert run["a"][:].tolist() == [1] * 3


def assign_by(way, store, array, value):
    if way == "assignment":
        array[0:2] = value
        return
    with store.prepare() if way == "ticket" else store.transaction() as change:
        change.write(array, slice(0, 2), value)
    if way == "ticket":
        with store.transaction() as whole:
            whole.add_tickets([change.ticket])


@pytest.mark.parametrize("way", ["assignment", "transaction", "ticket"])
@pytest.mark.parametrize("scale", [0.1, 0.01])
def test_an_old_handle_compares_the_present_packing(store, name, way, scale):
    old = store.create_array(name, 2, "i2", dims="x", attrs={"scale_factor": 0.1})
    store[name].attrs["scale_factor"] = 0.01
    value = xr.DataArray([5, 5], dims="x", attrs={"scale_factor": scale})
    with pytest.raises(ValueError, match="packed") if scale == 0.1 else contextlib.nullcontext():
        assign_by(way, store, old, value)
    assert old[0] == (old.fill_value if scale == 0.1 else 5)


@pytest.mark.parametrize("way", ["assignment", "transaction", "ticket"])
def test_an_old_handle_writes_the_present_marker(store, name, way):
    (old := store.create_array(name, 2, "i2"))[:] = 3
    store[name].attrs["missing_value"] = -9
    assign_by(way, store, old, np.ma.masked_array([1, 2], [0, 1]))
    assert old[:].tolist() == [1, -9]


def test_a_transaction_writes_the_marker_that_it_sets(store, name):
    array, value = store.create_array(name, (2, 2), "i2"), np.ma.masked_array([1, 2], [0, 1])
    array[:] = 3
    with store.transaction() as change:
        change.write(array, 0, value)
        change.set_attrs(array, {"missing_value": -9})
        change.write(array, 1, value)
    assert array[:].tolist() == [[1, -9]] * 2


def test_dates_are_not_taken_for_counts_of_time(store, name):
    time = store.create_array(name, 1, "f8", attrs={"units": "hours since 2027-01-01"})
    dates = np.array(["2027-01-02"], "M8[s]")
    for value in (dates, dates[0], [*dates], xr.DataArray(dates)):
        with pytest.raises(ValueError, match="to_upwell"):
            time[:] = value


def test_a_transaction_copies_the_length_that_it_is_given(store, name):
    array, length = store.create_array(name, 1, "f4", dims="time"), np.array(2)
    with store.transaction() as change:
        change.resize(array, time=length)
        length += 1
    assert array.shape == (2,)
