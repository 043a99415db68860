"""What `to_upwell` and `append` store means what they were given, or they refuse it."""

import dask.array as da
import netCDF4
import numpy as np
import pytest
import xarray as xr

import upwell

LAZY = pytest.mark.parametrize("form", [xr.Dataset.copy, xr.Dataset.chunk], ids=["memory", "dask"])


@pytest.mark.parametrize("unit", ["s", "ms"])
@pytest.mark.parametrize("units", ["hours since 1900-01-01", "days since 1950-01-01"])
def test_a_finer_time_than_the_stored_units_is_refused(url, unit, units):
    def step(date):
        return xr.Dataset({"v": ("time", [1.0])}, {"time": np.array([date], f"M8[{unit}]")})

    upwell.to_upwell(step("2027-01-06"), url, encoding={"time": {"units": units, "dtype": "i8"}})
    with pytest.raises(ValueError, match="cannot keep"):
        upwell.to_upwell(step("2027-01-06T12:30:15"), url, append_dim="time")
    assert xr.open_dataset(url).sizes["time"] == 1


@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_durations_keep_their_fractions_of_seconds(store, name, url, dtype):
    data = xr.Dataset({"v": ("x", np.array([1500, 250], "m8[ms]").astype("m8[ns]"))})
    upwell.to_upwell(data, url, encoding={"v": {"units": "seconds", "dtype": dtype}})
    assert store[name]["v"][:].tolist() == [1.5, 0.25]


@pytest.mark.parametrize("count", [4, 100_000_004])
def test_integers_are_not_rounded_to_a_packing(url, count):
    encoding = {"n": {"dtype": "i4", "scale_factor": 10.0}}
    upwell.to_upwell(xr.Dataset({"n": ("time", [count - 4])}), url, encoding=encoding)
    with pytest.raises(ValueError, match="cannot keep"):
        upwell.to_upwell(xr.Dataset({"n": ("time", [count])}), url, append_dim="time")


@pytest.mark.parametrize("kept", [0, 3])
def test_a_new_dataset_refuses_blocks_of_another_shape(store, name, url, kept):
    cells = da.ones(8, chunks=4).map_blocks(lambda block: block[:kept], dtype=float)
    with pytest.raises(ValueError, match="promised"):
        upwell.to_upwell(xr.Dataset({"v": ("x", cells)}), url)
    assert name not in store


@pytest.mark.parametrize(
    ("dtype", "value"),
    [
        ("M8[ns]", ["3000-01-01T00:00:00.000000000"]),
        ("M8[ns]", [np.datetime64("3000-01-01"), np.datetime64("2000-01-01", "ns")]),
        ("f2", np.int32(-(2**31))),
        ("f4", "1e60"),
    ],
)
def test_an_append_refuses_what_would_wrap_or_overflow(store, name, dtype, value):
    array = store.create_array(name, 0, dtype)
    with pytest.raises((ValueError, OverflowError)):
        array.append(value)
    assert array.shape == (0,)


def tile(variable, step, **parameters):
    crs = (), 0, {"grid_mapping_name": "transverse_mercator"} | parameters
    cells = ("time", "x"), [[1.0, 2.0]], {"grid_mapping": "crs"}
    return xr.Dataset({variable: cells, "crs": crs}, {"time": [step], "x": [0, 10]})


@pytest.mark.parametrize(
    ("variable", "step", "options"),
    [
        ("ice", 1, {"append_dim": "time"}),
        ("ice", 0, {"upsert": "time"}),
        ("ice", 0, {"region": "auto"}),
        ("ice", 0, {"mode": "r+"}),
        ("snow", 0, {"mode": "a"}),
    ],
)
def test_an_update_refuses_another_projection(url, variable, step, options):
    upwell.to_upwell(tile("ice", 0, false_easting=9), url)
    with pytest.raises(ValueError, match="false_easting"):
        upwell.to_upwell(tile(variable, step, false_easting=15), url, **options)
    upwell.to_upwell(tile(variable, step, false_easting=np.float32(9)), url, **options)


def test_a_projection_is_replaced_with_all_that_it_labels(url):
    upwell.to_upwell(tile("ice", 0, false_easting=9), url)
    upwell.to_upwell(new := tile("ice", 0, false_northing=3), url, mode="a")
    assert xr.open_dataset(url).crs.attrs == new.crs.attrs


def test_an_update_keeps_what_flags_and_levels_mean(url):
    def data(variable, step, meanings="sea ice", positive="down"):
        cells = ("time", "z"), [[0, 1]], {"flag_values": [0, 1], "flag_meanings": meanings}
        levels = "z", [0, 10], {"positive": positive}
        return xr.Dataset({variable: cells}, {"time": [step], "z": levels})

    upwell.to_upwell(data("a", 0), url)
    with pytest.raises(ValueError, match="flag_meanings"):
        upwell.to_upwell(data("a", 1, "ice sea"), url, append_dim="time")
    with pytest.raises(ValueError, match="positive"):
        upwell.to_upwell(data("b", 0, positive="up"), url, mode="a")
    xr.testing.assert_identical(xr.load_dataset(url), data("a", 0))


def climatology(year):
    attrs = {"units": f"days since {year:04}-01-01", "climatology": "b"}
    day = 720_000.0 if year == 1 else 15.0
    raw = xr.Dataset({"b": (("time", "nv"), [[day, day + 3600]])}, {"time": ("time", [day], attrs)})
    return xr.decode_cf(raw)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("first", [1, 1991])
@pytest.mark.parametrize("asked", [None, {"chunks": (8,)}, {"units": "hours since 1950-01-01"}])
def test_a_climatology_keeps_its_period(store, name, url, first, asked):
    upwell.to_upwell(climatology(first), url, encoding=asked and {"time": asked})
    upwell.to_upwell(climatology(2001), url, append_dim="time")
    time, bounds = store[name]["time"], store[name]["b"]
    own = {**time.attrs, **bounds.attrs}
    starts = netCDF4.num2date(bounds[:, 0], own["units"], own["calendar"])
    assert (starts == netCDF4.num2date(time[:], time.attrs["units"], time.attrs["calendar"])).all()


@LAZY
def test_a_marker_that_is_an_attribute_survives_packing(url, form):
    def write(value):
        data = xr.Dataset({"t": ("x", [value, -999], {"missing_value": -999})})
        upwell.to_upwell(form(data), url, encoding={"t": {"dtype": "i4", "scale_factor": 0.01}})

    with pytest.raises(ValueError, match="cannot keep"):
        write(-9.99)
    write(2.5)
    np.testing.assert_array_equal(xr.open_dataset(url).t, [2.5, np.nan])


NOLEAP = {"calendar": "noleap", "_FillValue": np.nan}
UNDECODED = {
    "date": (
        [100, np.nan, 120],
        NOLEAP | {"units": "days since 2000-01-01"},
        NOLEAP | {"units": "days since 2001-01-01"},
        [465, np.nan, 485],
    ),
    "id": ([2**60 + 1], {}, {"_FillValue": -1}, [2**60 + 1]),
    "count": (np.int16([20000]), {"scale_factor": 10.0}, {"scale_factor": np.int16(10)}, [20000]),
    "float": (
        np.float32([1e20, 2]),
        {"_FillValue": np.float32(-999)},
        {"missing_value": np.float64(1e20)},
        [-999, 2],
    ),
    "text": (["-", "a"], {"_FillValue": "NA"}, {"_FillValue": "-"}, ["NA", "a"]),
}


@LAZY
@pytest.mark.parametrize("case", UNDECODED)
def test_undecoded_cells_are_brought_to_the_stored_coding(store, name, url, form, case):
    cells, first, second, wanted = UNDECODED[case]
    upwell.to_upwell(xr.Dataset({"v": ("time", cells, first)}), url)
    upwell.to_upwell(form(xr.Dataset({"v": ("time", cells, second)})), url, append_dim="time")
    np.testing.assert_array_equal(store[name]["v"][len(cells) :], wanted)


def packed(scale, offset):
    attrs = {"scale_factor": scale, "add_offset": offset, "valid_range": np.int16([-100, 200])}
    return xr.Dataset({"p": ("time", np.int16([10]), attrs)}, {"time": [0]})


@pytest.mark.parametrize(("scale", "wanted"), [(2.0, [800, 1400]), (-2.0, [600, 1200])])
def test_a_valid_range_is_unpacked_with_its_cells(store, name, url, tmp_path, scale, wanted):
    packed(scale, 1000.0).to_netcdf(tmp_path / "in.nc")
    upwell.to_upwell(xr.load_dataset(tmp_path / "in.nc"), url, append_dim="time")
    assert "scale_factor" not in store[name]["p"].attrs
    assert store[name]["p"].attrs["valid_range"].tolist() == wanted


@pytest.mark.parametrize("decode", [xr.Dataset.copy, xr.decode_cf])
def test_a_valid_range_is_packed_as_the_stored_cells(store, name, url, decode):
    upwell.to_upwell(packed(1.0, 0.0), url)
    upwell.to_upwell(decode(packed(2.0, 1000.0)), url, mode="a")
    assert store[name]["p"][0] == 1020
    assert store[name]["p"].attrs["valid_range"].tolist() == [800, 1400]


def test_an_index_with_a_name_of_its_own_is_compared(store, name, url):
    def tides(values, stations):
        return xr.DataArray(values, {"id": ("at", stations)}, "at", "tide").set_xindex("id")

    upwell.to_upwell(tides([1.0, 2.0], ["Brest", "Cork"]), url)
    store[name]["tide"][:] = tides([3.0, 4.0], ["Brest", "Cork"])
    with pytest.raises(ValueError, match="Cork"):
        store[name]["tide"][:] = tides([4.0, 3.0], ["Cork", "Brest"])
    assert store[name]["tide"][:].tolist() == [3, 4]
    assert store[name]["tide"].reduce("sum", weights=tides([1, 0], ["Cork", "Brest"])) == 4


@pytest.mark.parametrize(
    ("dtype", "attrs", "value"),
    [
        ("f4", {"valid_range": [np.float32(1), np.inf]}, 0.999),
        ("f4", {"valid_range": (-np.inf, np.float32(1))}, 1.001),
        ("f4", {"valid_range": np.array([1, np.inf], ">f4")}, 0.999),
        ("f4", {"missing_value": [np.nan, np.float32(-999)]}, -999),
        ("f2", {"missing_value": 0.0}, -1e-6),
    ],
)
def test_rounding_spares_markers_and_limits_of_any_form(store, name, dtype, attrs, value):
    array = store.create_array(name, 2, dtype, keep_bits=3, attrs=attrs)
    array[:] = value, 4.1
    assert array[:].tolist() == np.array([value, 4], dtype).tolist()
