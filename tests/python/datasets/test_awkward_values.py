"""Values that a plain cast would change without a word are kept, or refused."""

import datetime
import warnings

import netCDF4
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from numpy.testing import assert_allclose, assert_array_equal

import upwell

DAY = np.datetime64("2020-01-01")
UNKEPT = [
    ("i2", 1.5),
    ("u1", np.int8(-1)),
    ("bool", np.nan),
    ("f2", 1e20),
    ("f4", 1e300),
    ("c8", complex(0, 1e300)),
    ("f4", np.complex64(1j)),
    ("U2", "hello"),
    ("M8[D]", np.datetime64("2020-01-01T12")),
    ("M8[D]", "2020-01-01T12"),
    ("M8[us]", pd.Timestamp("2020-01-01 00:00:00.000000001")),
    ("M8[s]", 5),
    ("i8", DAY),
    ("f8", DAY),
    ("f8", np.timedelta64(1, "h")),
]


@pytest.mark.filterwarnings("ignore::numpy.exceptions.ComplexWarning")
@pytest.mark.parametrize(("dtype", "value"), UNKEPT)
def test_a_fill_or_an_append_that_the_type_cannot_keep_is_refused(store, name, dtype, value):
    with pytest.raises((ValueError, TypeError, OverflowError)):
        store.create_array(name, 1, dtype, fill_value=value)
    array = store.create_array(name, 0, dtype)
    with pytest.raises((ValueError, TypeError), match=name):
        array.append(value)
    assert array.shape == (0,)


@pytest.mark.parametrize(
    "date", ["2020-01-01", datetime.date(2020, 1, 1), pd.Timestamp("2020-01-01"), DAY]
)
def test_a_date_may_be_spelled_in_any_way(store, name, date):
    array = store.create_array(name, 1, "M8[s]", fill_value=date)
    array.append(date)
    assert_array_equal(array[:], [DAY, DAY])


@pytest.mark.parametrize(("dtype", "fill"), [("f4", np.nan), ("i2", -9)])
def test_masked_cells_are_written_as_fill(store, name, dtype, fill):
    values = np.ma.masked_array([1, 1e20, 3], [False, True, False])
    array = store.create_array(name, (4, 3), dtype, fill_value=fill)
    array[:] = 7
    array[0] = values
    array.oindex[[1], :] = values
    with store.transaction() as change:
        change.write(array, 2, values)
    array[3] = [1, 2, 3]
    array[3, 1] = np.ma.masked
    array.append(values)
    assert_array_equal(array[:], [[1, fill, 3]] * 5)


def test_labelled_values_are_never_stored_transposed(store, name):
    array = store.create_array(name, (1, 2, 2), "i4", dims=("time", "y", "x"))
    turned = xr.DataArray([[1, 2], [3, 4]], dims=("x", "y"))
    for write in (lambda value: array.__setitem__(0, value), array.append):
        with pytest.raises(ValueError, match="transpose"):
            write(turned)
        write(turned.T)
    assert_array_equal(array[:], [[[1, 3], [2, 4]]] * 2)


def test_a_handle_is_not_compared_with_a_number(ocean):
    with pytest.raises(TypeError, match="compare"):
        ocean[ocean == 0] = 1
    assert ocean in {ocean}


@pytest.mark.parametrize("key", ["_FillValue", "missing_value"])
def test_unwritten_cells_are_what_the_attributes_call_missing(store, name, url, key):
    store.create_array(name, 2, "i2", attrs={key: -999})[0] = 0
    assert_array_equal(xr.open_dataset(url, engine="upwell")[name], [0, np.nan])


def test_a_range_drops_exactly_its_steps(ocean):
    ocean.drop(time=range(-2))
    ocean.drop(time=range(2, 0, -1))
    for wrong in (range(-1, 2), range(0, 6, 2)):
        with pytest.raises((IndexError, ValueError)):
            ocean.drop(time=wrong)
    assert ocean.dropped == [range(1, 3)]


def series(values, **attrs):
    return xr.Dataset({"v": ("time", values, attrs)})


@pytest.mark.parametrize("lazy", [False, True])
@pytest.mark.parametrize(
    ("first", "later"),
    [
        (series(np.ones(1, "f4")), series([1e300])),
        (series(np.ones(1, "f4")), series([2**24 + 1])),
        (series(np.ones(1, "m8[h]")), series([5])),
        (series([1.0], units="K"), series(np.ones(1, "m8[h]"))),
    ],
)
def test_a_dataset_refuses_values_that_it_would_change(url, first, later, lazy):
    upwell.to_upwell(first, url)
    with warnings.catch_warnings(action="ignore"), pytest.raises(ValueError, match="'v'"):
        upwell.to_upwell(later.chunk() if lazy else later, url, append_dim="time")
    assert xr.open_dataset(url, engine="upwell").sizes == {"time": 1}


@pytest.fixture
def netcdf(tmp_path):
    def make(times, cells, variable="v", calendar="standard", **attrs):
        path = tmp_path / f"{len(list(tmp_path.iterdir()))}.nc"
        with netCDF4.Dataset(path, "w") as file:
            file.createDimension("time")
            time = file.createVariable("time", "f8", "time")
            time.setncatts({"units": "days since 2000-01-01", "calendar": calendar})
            time[:] = times
            stored = file.createVariable(variable, cells.dtype, "time")
            stored[:] = cells
            stored.setncatts(attrs)
        return path

    return make


@pytest.mark.parametrize(
    ("cells", "attrs"),
    [
        (np.int16([200, 999]), {"valid_max": np.int16(500)}),
        (np.int16([200, -1]), {"valid_min": np.int16(0)}),
        (np.int16([200, 999]), {"valid_range": np.int16([0, 500])}),
        (np.int16([200, 7]), {"valid_range": np.float32([0, 100]), "missing_value": np.int16(7)}),
        (np.int8([-56, -1]), {"_Unsigned": "true", "missing_value": np.int8(-1)}),
        (np.int8([-56, -1]), {"_Unsigned": "true", "missing_value": np.uint8(255)}),
        (np.int8([-56, -2]), {"_Unsigned": "true", "valid_range": np.int8([0, -6])}),
    ],
)
def test_unpacking_a_series_keeps_missing_cells_missing(store, name, netcdf, cells, attrs):
    files = netcdf([0, 1], cells, scale_factor=0.5, **attrs), netcdf([2], np.int16([3]))
    assert_allclose(upwell.import_files(files, store, name, workers=1)["v"][:], [100, np.nan, 3])


def test_files_that_cannot_be_joined_exactly_are_refused(store, name, netcdf):
    one = np.ones(1, "i8")
    calendars = netcdf([70], one, "u", "noleap"), netcdf([70], one, "v", "360_day")
    with pytest.raises(ValueError, match="'time' has the calendar"):
        upwell.import_files(calendars, store, name, workers=1)
    counts = netcdf([0], one + 2**60, missing_value=-1), netcdf([1], one, missing_value=-2)
    with pytest.raises(ValueError, match="cannot keep"):
        upwell.import_files(counts, store, name, workers=1)
    assert name not in store


def test_spans_of_time_come_back_from_netcdf(store, name, tmp_path):
    spans = np.array([36, "NaT"], "m8[h]")
    array = store.create_array(name, 2, spans.dtype)
    array[:] = spans
    upwell.export_files(array, tmp_path / "spans.nc")
    assert_array_equal(xr.load_dataset(tmp_path / "spans.nc")[name], spans)


@pytest.mark.parametrize(
    "make",
    [
        lambda: np.broadcast_to(0.5, 10**11),
        lambda: [[0] * 10**5] * 10**5,
        lambda: {"notes": ["x" * 10**6] * 10**5},
        lambda: np.broadcast_to(np.str_("x" * 10**4), 10**3),
    ],
)
def test_a_huge_attribute_is_refused_before_it_is_packed(make, monkeypatch):
    monkeypatch.setattr(upwell._attributes, "_pack", None)
    with pytest.raises(upwell.LimitExceeded, match="store large values as arrays"):
        upwell._attributes.encode({"history": make()})


@pytest.mark.parametrize("calendar", ["360_day", "noleap", "julian", "standard"])
def test_an_empty_time_axis_takes_the_calendar_of_its_first_dates(store, name, calendar):
    edges = xr.date_range("2000-02-27", periods=5, calendar=calendar, use_cftime=True)
    bounds = np.stack([edges[:-1], edges[1:]], axis=1)
    time = xr.Variable("time", edges[:-1], {"bounds": "spans"})
    data = xr.Dataset({"spans": (("time", "end"), bounds)}, {"time": time})
    upwell.to_upwell(data.isel(time=slice(0, 0)), store.url(name))
    assert xr.open_dataset(store.url(name)).sizes["time"] == 0
    for steps in (slice(0, 1), slice(1, None)):
        upwell.to_upwell(data.isel(time=steps), store.url(name), append_dim="time")
    coder = xr.coders.CFDatetimeCoder(use_cftime=True)
    xr.testing.assert_identical(xr.load_dataset(store.url(name), decode_times=coder), data)
