"""A series of files equals each file decoded alone, then joined."""

import cftime
import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr
from random_files import random_series
from xarray.testing import assert_equal, assert_identical

import upwell
from upwell._files import appending

pytestmark = pytest.mark.filterwarnings("ignore")


def joined(files, dim="time"):
    parts = [xr.load_dataset(file) for file in files]
    return xr.concat(parts, dim, data_vars="different", coords="different", compat="equals")


@pytest.mark.parametrize("seed", range(30))
def test_a_series_equals_its_files_and_so_do_its_exports(load, seed, tmp_path):
    files = random_series(np.random.default_rng(seed), tmp_path)
    group, expected = load(tmp_path), joined(files)
    assert_equal(xr.load_dataset(group), expected)
    for target in (tmp_path / "out.nc", tmp_path / "out.zarr"):
        upwell.export_files(group, target)
        assert_equal(xr.load_dataset(target), expected)


@pytest.mark.parametrize("seed", range(30, 45))
def test_files_appended_in_any_batches_equal_the_series(load, seed, tmp_path):
    rng = np.random.default_rng(seed)
    files = random_series(rng, tmp_path)
    cuts = sorted({1, *rng.integers(1, len(files), 2)})
    for batch in np.split(np.array(files), cuts):
        group = load(batch[::-1], append=True)
    assert_equal(xr.load_dataset(group), joined(files))
    assert group["sst"].latest() == group.sizes["time"] - 1


def write(path, times, units="days since 2000-01-01", **variables):
    """Each variable is its type, its first cells as stored, and its attributes."""
    with netCDF4.Dataset(path, "w") as file:
        file.createDimension("time", None)
        file.createVariable("time", "f8", "time")[:] = times
        file["time"].units = units
        for name, (dtype, cells, attrs) in variables.items():
            file.createVariable(name, dtype, "time", fill_value=attrs.get("_FillValue"))
            file[name][: len(cells)] = np.array(cells, dtype)
            file[name].setncatts({key: attrs[key] for key in attrs.keys() - {"_FillValue"}})
    return path


@pytest.mark.parametrize("dtype", ["i1", "u1", "i2", "u2", "i4", "f4", "f8"])
@pytest.mark.parametrize(
    "limits",
    [{}, {"valid_range": [2, 8]}, {"valid_min": np.int16(2)}, {"valid_max": 8, "missing_value": 5}],
)
def test_what_netcdf4_masks_stays_missing_when_unpacked(load, dtype, limits, tmp_path):
    files = [
        write(tmp_path / f"{n}.nc", np.arange(4) + 4 * n, v=(dtype, [1, 5, 9], attrs))
        for n in range(2)
        for attrs in [limits | {"scale_factor": n + 0.5}]
    ]
    expected = np.ma.concatenate([netCDF4.Dataset(file)["v"][:] for file in files])
    np.testing.assert_array_equal(load(files)["v"][:], expected.astype(float).filled(np.nan))


def test_each_file_keeps_its_own_valid_range(load, tmp_path):
    files = [
        write(tmp_path / f"{n}.nc", [2 * n, 2 * n + 1], v=("i2", [5, 9], {"valid_max": 5 + 4 * n}))
        for n in range(2)
    ]
    result = load(files)["v"]
    np.testing.assert_array_equal(result[:], [5, np.nan, 5, 9])
    assert "valid_max" not in result.attrs


def test_limits_in_physical_units_are_not_held_against_packed_cells(load, tmp_path):
    limits = {"valid_range": np.float32([150, 400])}
    files = [
        write(tmp_path / f"{n}.nc", [n], v=("i2", [9], limits | {"add_offset": 200.0 + n}))
        for n in range(2)
    ]
    assert load(files)["v"][:].tolist() == [209, 210]


def test_bounds_with_units_of_their_own_take_the_calendar_of_their_time(load, tmp_path):
    files = []
    for year in (2000, 2050):
        units = f"days since {year}-01-01"
        files.append(
            write(tmp_path / f"{year}.nc", [15], units, end=("f8", [30], {"units": units}))
        )
        with netCDF4.Dataset(files[-1], "a") as file:
            file["time"].setncatts({"calendar": "360_day", "bounds": "end"})
    assert_identical(xr.load_dataset(load(files)), joined(files))


def test_a_series_may_run_past_the_years_that_numpy_holds(load, tmp_path):
    years = (1, 2000, 2300)
    files = [write(tmp_path / f"{y}.nc", [0.25], f"days since {y:04}-01-01") for y in years]
    expected = [cftime.DatetimeGregorian(year, 1, 1, 6) for year in years]
    assert xr.load_dataset(load(files)).time.values.tolist() == expected


def test_plain_durations_take_the_shortest_units(load, tmp_path):
    units = ["days", "hours"]
    files = [
        write(tmp_path / f"{n}.nc", [n, n + 0.5], v=("i8", [6, -(2**63)], {"units": units[n]}))
        for n in range(2)
    ]
    result = load(files)["v"]
    np.testing.assert_array_equal(result[:], [144, np.nan, 6, np.nan])
    assert result.attrs["units"] == "hours"


@pytest.mark.parametrize(
    ("first", "second", "complaint"),
    [
        (("i8", [2**60 + 1], {}), ("f8", [0.5], {}), "cannot keep"),
        (("i8", [2**60 + 1], {"_FillValue": 1}), ("i8", [1], {"_FillValue": 2}), "cannot keep"),
        (("i8", [-1], {}), ("u8", [2**63 + 1], {}), "cannot keep"),
        (
            ("f8", [1], {"units": "months since 1900-1-1"}),
            ("f8", [1], {"units": "days since 1900-1-1"}),
            "months",
        ),
    ],
)
def test_values_that_no_one_type_holds_are_refused(
    store, name, load, first, second, complaint, tmp_path
):
    files = [write(tmp_path / f"{n}.nc", [n], v=v) for n, v in enumerate([first, second])]
    with pytest.raises(ValueError, match=complaint):
        load(files)
    assert name not in store


def test_a_file_without_steps_joins_in(load, tmp_path):
    files = [
        write(tmp_path / f"{n}.nc", times, f"days since 200{n}-01-01", v=("f4", times, {}))
        for n, times in enumerate([[], [1, 2], [], [3]])
    ]
    assert_identical(xr.load_dataset(load(files)), joined(files[1::2]))


def test_scalar_times_of_any_units_are_stacked_in_order(load, tmp_path):
    days = xr.date_range("2020-01-01", periods=3, freq="18h")
    whole = xr.Dataset({"v": (("time", "x"), np.eye(3))}, {"time": days, "made": days[0]})
    for step in range(3):
        whole.made.encoding["units"] = f"hours since 200{step}-01-01"
        whole.isel(time=step).to_netcdf(tmp_path / f"{9 - step}.nc")
    assert_identical(xr.load_dataset(load(tmp_path)), whole)


def test_zarr_stores_that_hold_times_at_two_resolutions_are_joined(store, name, load, tmp_path):
    times = [np.array(["2020-01-02"], "M8[D]"), np.array(["2020-01-01T06"], "M8[h]")]
    for number, time in enumerate(times):
        zarr.create_group(tmp_path / f"{number}.zarr").create_array(
            "time", data=time, dimension_names=["time"]
        )
    assert (load(f"{tmp_path}/*.zarr")["time"][:] == np.concatenate(times[::-1])).all()


def test_an_append_that_fits_the_stored_encoding_keeps_the_arrays(load, tmp_path):
    group = load(write(tmp_path / "a.nc", [0], v=("i2", [1], {"scale_factor": 0.5})))
    time, v = group["time"], group["v"]
    later = write(tmp_path / "b.nc", [12], "hours since 2000-01-02", v=("f4", [3.5], {}))
    load(later, append=True)
    assert (time[:].tolist(), v[:].tolist()) == ([0, 1.5], [1, 7])


@pytest.mark.parametrize(
    ("times", "variables", "complaint"),
    [
        ([6], {"v": ("f4", [1], {})}, "overlap"),
        ([1], {"v": ("f4", [1], {})}, "comes before"),
        ([7], {}, "lack"),
        ([7], {"v": ("f4", [1], {}), "w": ("f4", [1], {})}, "--skip w"),
        ([7], {"v": ("f4", [1], {"units": "K"})}, "units"),
    ],
)
def test_an_append_that_does_not_fit_changes_nothing(load, times, variables, complaint, tmp_path):
    group = load(write(tmp_path / "a.nc", [5, 6], v=("f4", [1, 2], {})))
    with pytest.raises(ValueError, match=complaint):
        load(write(tmp_path / "b.nc", times, **variables), append=True)
    assert_identical(xr.load_dataset(group), xr.load_dataset(tmp_path / "a.nc"))


def test_a_write_just_before_an_array_is_recoded_is_kept(load, tmp_path, monkeypatch):
    group = load(write(tmp_path / "a.nc", [5, 6], v=("f4", [1, 2], {})))
    group["v"].retain(steps=10)
    copy_steps, writes = appending._copy_steps, [9]

    def after_the_copy(*arguments):  # The swap's commit is all that follows.
        if writes:
            group["v"][0] = writes.pop()
        copy_steps(*arguments)

    monkeypatch.setattr(appending, "_copy_steps", after_the_copy)
    load(write(tmp_path / "b.nc", [7], v=("f8", [0.1], {})), append=True)
    assert not writes and group["v"][:].tolist() == [9, 2, 0.1]
    assert (group["v"].retained_steps, group.latest()) == (10, 2)


def test_files_of_one_step_and_one_variable_each_are_appended(load, tmp_path):
    days = xr.date_range("2020-01-01", periods=3, freq="6h")
    whole = xr.Dataset({name: (("time", "x"), np.eye(3)) for name in "uv"}, {"time": days})
    for step in range(3):
        for name in "uv":
            whole[[name]].isel(time=step).to_netcdf(tmp_path / f"{name}{step}.nc")
        group = load(f"{tmp_path}/?{step}.nc", append=True)
    assert_identical(xr.load_dataset(group), whole)


def test_an_append_that_another_overtakes_is_planned_again(load, tmp_path, monkeypatch):
    files = [write(tmp_path / f"{n}.nc", [n], v=("f4", [n], {})) for n in range(2)]
    group, check = load(files[0]), appending.check_write_size

    def overtake(*arguments):
        monkeypatch.setattr(appending, "check_write_size", check)
        group.append({"time": [1], "v": [1]})

    monkeypatch.setattr(appending, "check_write_size", overtake)
    with pytest.raises(ValueError, match="overlap"):
        load(files[1], append=True)
    assert group["v"][:].tolist() == [0, 1]


def test_a_longer_label_is_appended_but_not_twice(load, tmp_path):
    files = [tmp_path / f"{band}.nc" for band in ("red", "infrared")]
    for file in files:
        xr.Dataset({"v": ("band", [1])}, {"band": [file.stem]}).to_netcdf(
            file, format="NETCDF3_CLASSIC"
        )
        group = load(file, append=True, dim="band")
    with pytest.raises(ValueError, match="twice"):
        load(files[0], append=True, dim="band")
    assert_equal(xr.load_dataset(group), joined(files, "band"))


@pytest.mark.parametrize("how", ["files", "xarray"])
@pytest.mark.parametrize(("unit", "calendar"), [("months", "360_day"), ("common_years", "noleap")])
def test_times_that_count_months_or_years_are_appended(load, url, how, unit, calendar, tmp_path):
    files = [
        write(tmp_path / f"{n}.nc", [0, 1], f"{unit} since 200{2 * n}-01-01", v=("f4", [n, n], {}))
        for n in range(2)
    ]
    for path in files:
        with netCDF4.Dataset(path, "a") as file:
            file["time"].calendar = calendar
        if how == "files":
            load(path, append=True)
        else:
            upwell.to_upwell(xr.load_dataset(path), url, append_dim="time")
    assert_equal(xr.load_dataset(url), joined(files))


@pytest.mark.parametrize("at_once", [1, 2, 3])
def test_float32_days_are_joined_in_units_that_other_tools_know(load, tmp_path, at_once):
    hours, days = np.float32(np.arange(24) / 24), ("2027-01-01", "2027-01-02", "2037-01-01")
    files = [write(tmp_path / f"{day}.nc", hours, f"days since {day}") for day in days]
    group = load(files[:at_once])
    for file in files[at_once:]:
        group = load(file, append=True)
    assert group["time"].attrs["units"].split()[0] in ("days", "hours", "seconds")
    assert abs(
        xr.load_dataset(group).time.values - joined(files).time.values
    ).max() < np.timedelta64(1, "us")
    with pytest.raises(ValueError, match="overlap"):
        load(files[-1], append=True)


def roms(path, seconds, **attrs):
    data = xr.Dataset({"ocean_time": ("time", seconds, {"units": "second"})}, attrs=attrs)
    data.to_netcdf(path, unlimited_dims=["time"])
    return path


def test_a_time_without_a_date_labels_the_steps(load, tmp_path):
    files = [roms(tmp_path / "spinup.nc", [0, 60]), roms(tmp_path / "restart.nc", [120, 180])]
    assert load(files)["ocean_time"][:].tolist() == [0, 60, 120, 180]
    with pytest.raises(ValueError, match="overlap"):
        load(files[1], append=True)


def test_the_tiles_of_roms_are_no_steps(load, tmp_path):
    files = [roms(tmp_path / f"{n}.nc", [n], partition=[n, 2, 1 + 4 * n, 1]) for n in (0, 1)]
    load(files[0])
    for given, how in [(files, "replace"), (files[1], "append")]:
        with pytest.raises(ValueError, match="different ranks of ROMS"):
            load(given, **{how: True})


@pytest.mark.parametrize("key", ["flag_values", "flag_masks"])
def test_flags_keep_their_meanings(load, tmp_path, key):
    tables = [([1, 2, 4], "sea land ice"), ([4, 1], "ice sea"), ([1, 2, 4], "sea ice land")]
    files = [
        write(tmp_path / f"{n}.nc", [n], v=("i1", [1], {key: codes, "flag_meanings": words}))
        for n, (codes, words) in enumerate(tables)
    ]
    load(files[:2])
    for given, how in [(files, "replace"), (files[2], "append")]:
        with pytest.raises(ValueError, match=r"other flags for .'ice', 'land'. in .*2\.nc"):
            load(given, **{how: True})


CHANGES = {
    "units": lambda group: group["time"].attrs.update(units="days since 1999-12-01"),
    "packing": lambda group: group["v"].attrs.update(scale_factor=0.25),
    "grid": lambda group: group["x"].__setitem__(..., [1, 0]),
    "restart": lambda group: group.append({"time": [1], "v": [[1, 1]]}),
}


@pytest.mark.parametrize("before", ["check_write_size", "runs_holding"])
@pytest.mark.parametrize("change", CHANGES)
def test_an_append_goes_by_the_dataset_as_it_is_at_its_commit(
    load, tmp_path, monkeypatch, change, before
):
    files = [tmp_path / f"{day}.nc" for day in range(2)]
    for day, file in enumerate(files):
        labels = {"time": ("time", [day], {"units": "days since 2000-01-01"}), "x": [0, 1]}
        xr.Dataset({"v": (("time", "x"), [[2, 4]], {"scale_factor": 0.5})}, labels).to_netcdf(file)
    group, real = load(files), getattr(appending, before)
    group.unpublish(1)

    def overtaken(*arguments):
        monkeypatch.undo()
        CHANGES[change](group)
        return real(*arguments)

    monkeypatch.setattr(appending, before, overtaken)
    if change in ("grid", "restart"):
        with pytest.raises(ValueError, match=r"differs|overlap"):
            load(files[1], append=True)
    else:
        last = xr.load_dataset(load(files[1], append=True)).isel(time=[-1])
        assert_equal(last, xr.load_dataset(files[1]))
