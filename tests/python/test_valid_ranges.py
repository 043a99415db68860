"""A valid range masks only the cells that it was written for, and an append changes no cell."""

import netCDF4
import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal
from routes.drawing import write_netcdf

import upwell
from upwell._cells.coding import Coding
from upwell._files import recoding
from upwell._serving.unpacking import Unpacked

pytestmark = pytest.mark.filterwarnings("ignore")
f4, i2 = np.float32, np.int16
DAYS = {"units": "days since 2027-01-01"}
FILL = {"_FillValue": i2(-32767)}


@pytest.fixture
def file(tmp_path):
    """Writes one step of `v`."""

    def write(day, cells, attrs, **more):
        own = {"time": ("time", [day + 0.5], DAYS), "v": ("time x", np.array([cells]), attrs)}
        return write_netcdf(tmp_path / f"{day}.nc", {"time": None, "x": len(cells)}, own | more)

    return write


@pytest.fixture
def append(store, name):
    return lambda *paths: upwell.import_files(paths, store, name, append=True, workers=1)


def values(*sources):
    return np.concatenate([xr.load_dataset(source).v.values for source in sources])


def served(array):
    """As a series at a point gives it."""
    return Unpacked(array._native.refresh().spec).masked(array[:]).astype(float).filled(np.nan)


def ice(file, days=3):
    """Packing makes a little over 1 of full cover."""
    scales = f4([1e-4, 1.37e-4, 1.74e-4])[:days]
    attrs = FILL | {"add_offset": f4(0.5), "valid_range": f4([0, 1])}
    return [
        file(day, i2(np.rint(np.array([-0.5, 0.1, 0.5]) / scale)), attrs | {"scale_factor": scale})
        for day, scale in enumerate(scales)
    ]


@pytest.mark.parametrize("way", ["series", "import", "xarray"])
def test_limits_in_physical_units_mask_nothing_once_unpacked(store, name, url, file, append, way):
    paths = ice(file)
    for batch in [paths] if way == "series" else [[path] for path in paths]:
        if way == "xarray":
            upwell.to_upwell(xr.load_dataset(*batch), url, append_dim="time")
        else:
            append(*batch)
    assert values(*paths).max() > 1
    assert_array_equal(values(store[name]), values(*paths))
    assert_array_equal(served(store[name]["v"]), values(*paths))
    assert store[name]["v"].attrs["unpacked_valid_range"].tolist() == [0, 1]


def test_a_server_gives_no_limit_that_would_mask_what_it_has_unpacked(file, append):
    attrs = Unpacked(append(ice(file, 2)[1])["v"]._native.info().spec).attrs
    assert not Coding(np.dtype("f4"), attrs).masking_limits


def test_a_feed_goes_on_under_physical_limits_that_an_older_release_left(file, append):
    *first, last = paths = ice(file)
    append(*first)["v"].attrs["valid_range"] = f4([0, 1])
    assert_array_equal(values(append(last)), values(*paths))


@pytest.mark.parametrize("write", [upwell.export_files, upwell.mirror_files])
def test_limits_in_physical_units_mask_no_counts_in_zarr(store, name, file, tmp_path, write):
    attrs = {"scale_factor": f4(0.01), "add_offset": f4(477.65), "valid_range": f4([185, 331])}
    path = file(0, i2([-20000, -18000]), FILL | attrs)
    write(upwell.import_files(path, store, f"{name}/first"), tmp_path / "out.zarr")
    again = upwell.import_files(tmp_path / "out.zarr", store, f"{name}/again")
    assert_array_equal(served(again["v"]), values(path))


@pytest.mark.parametrize(
    "limits",
    [
        {"valid_min": i2(1), "valid_max": i2(26000)},
        {"valid_min": f4(1e20), "valid_max": f4(-1e20)},
        {"valid_max": 0.1},
    ],
    ids=["leftover", "placeholder", "not a float32"],
)
@pytest.mark.parametrize("together", [False, True])
def test_limits_that_mask_nothing_stay_so_in_a_wider_type(file, append, limits, together):
    paths = [file(0, f4([0.25, 0.5]), limits), file(1, [0.1 / 3, 0.05], limits)]
    group = append(*paths) if together else [*map(append, paths)][-1]
    assert group["v"].dtype == np.float64
    assert_array_equal(values(group), values(*paths))
    assert_array_equal(served(group["v"]), values(*paths))


@pytest.mark.parametrize("later", [[0.125, 4.5], [0.125, 11]], ids=["within", "beyond"])
def test_a_copy_keeps_stored_cells_that_lie_outside_their_range(file, append, later):
    first = file(0, i2([2, 40]), FILL | {"scale_factor": 0.5, "valid_range": i2([0, 20])})
    append(first)
    group = append(second := file(1, later, {}))
    assert_array_equal(values(group), values(first, second))
    assert_array_equal(served(group["v"]), [[1, np.nan], later])


@pytest.mark.parametrize("later", [[0.5, 25], [0.125, 25]], ids=["in place", "copied"])
def test_an_append_that_would_make_a_stored_cell_valid_is_refused(file, append, later):
    first = file(0, i2([2, 40]), FILL | {"scale_factor": 0.5, "valid_range": i2([0, 20])})
    array = append(first)["v"]
    with pytest.raises(ValueError, match="valid range"):
        append(file(1, later, {}))
    assert array[:].tolist() == [[2, 40]]
    assert_array_equal(served(array), [[1, np.nan]])


def test_a_range_widens_under_a_window_without_a_copy(file, append):
    def day(number, most):
        return file(number, i2([-9, most]), FILL | {"scale_factor": 0.5, "valid_max": i2(most)})

    (group := append(day(0, 10))).retain(steps=1)
    array = group["v"]
    append(day(1, 8))
    append(day(2, 12))
    assert array[2].tolist() == [-9, 12]
    assert array.attrs["valid_max"] == 12


@pytest.mark.parametrize("wrong", [np.nan, 7.0])
def test_a_copy_that_differs_does_not_replace_the_array(file, append, monkeypatch, wrong):
    array, convert = append(file(0, i2([1, 2]), {}))["v"], recoding.convert

    def faulty(name, cells, *arguments):
        result = convert(name, cells, *arguments)
        return np.where(result == 2, wrong, result) if "the dataset" in name else result

    monkeypatch.setattr(recoding, "convert", faulty)
    with pytest.raises(ValueError, match="cell 2 would change"):
        append(file(1, [0.5, 3], {}))
    assert array[:].tolist() == [[1, 2]]


def dated(file, day):
    """Its float32 limits miss its time."""
    noon = 1798804800.0 + 86400 * day
    attrs = {"units": "seconds since 1970-01-01", "valid_min": f4(noon), "valid_max": f4(noon)}
    return file(day, f4([day]), {}, time=("time", [noon], attrs))


@pytest.mark.parametrize("together", [False, True])
def test_no_time_is_masked_by_its_limits(file, append, tmp_path, together):
    paths = [dated(file, day) for day in range(3)]
    group = append(*paths) if together else [*map(append, paths)][-1]
    wanted = [xr.load_dataset(path).time.values[0] for path in paths]
    assert_array_equal(xr.load_dataset(group).time, wanted)
    with pytest.raises(ValueError, match="overlap"):
        append(paths[-1])
    upwell.export_files(group, tmp_path / "out.nc")
    with netCDF4.Dataset(tmp_path / "out.nc") as copy:
        assert not np.ma.is_masked(copy["time"][1:])


def test_grids_that_differ_outside_their_limits_are_not_joined(file, append):
    paths = [
        file(day, f4([1, 2]), {}, x=("x", [1.0, east], {"valid_max": 100.0 + day}))
        for day, east in enumerate([200, 300])
    ]
    with pytest.raises(ValueError, match="differs"):
        append(*paths)


def test_a_transposed_file_keeps_its_default_fill_missing(file, append, tmp_path):
    gap = netCDF4.default_fillvals["i2"]
    own = {"time": ("time", [1.5], DAYS), "v": ("x time", i2([[3], [gap]]), {})}
    second = write_netcdf(tmp_path / "b.nc", {"time": None, "x": 2}, own)
    assert_array_equal(values(append(file(0, f4([1, 2]), {}), second)), [[1, 2], [3, np.nan]])
