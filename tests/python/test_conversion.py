"""A converted cell keeps its value, stays valid or missing, and takes its bounds along."""

import netCDF4
import numpy as np
import pytest
import xarray as xr
from routes.drawing import write_netcdf

import upwell
from upwell._commit import Draft
from upwell._xarray import validity

DAYS = {"units": "days since 2027-01-01"}
TENTHS = {"scale_factor": 0.1, "_FillValue": np.int16(-999)}


@pytest.fixture
def file(tmp_path):
    """Writes one step, or a variable "time" that is given."""

    def write(day, **variables):
        own = {"time": ("time", [day + 0.5], DAYS)} | variables
        return write_netcdf(tmp_path / f"{day}.nc", {"time": None, "x": 2}, own)

    return write


@pytest.fixture
def exported(store, name, tmp_path):
    """A variable as netCDF4 reads it from an export, with None for what it masks."""

    def read(key, **options):
        upwell.export_files(store[name], path := tmp_path / "out.nc", replace=True, **options)
        with netCDF4.Dataset(path) as copy:
            return np.ma.masked_invalid(copy[key][...]).tolist()

    return read


def step(day, cells, **attrs):
    return xr.Dataset({"a": (("time", "x"), [cells], attrs)}, {"time": [day]})


def test_the_limits_of_a_time_follow_it_into_seconds(url, file, exported):
    limits = {"valid_min": np.int32(1), "valid_max": np.int32(90000)}
    upwell.to_upwell(xr.load_dataset(file(0, time=("time", np.int32([0, 2]), DAYS | limits))), url)
    assert exported("time") == [None, 2 * 86400]


def test_limits_follow_floats_into_a_packing(url, exported):
    data = step(0, [50.0, 101.0], valid_range=[0.0, 100.0])
    upwell.to_upwell(data, url, encoding={"a": TENTHS | {"dtype": "i2"}})
    assert exported("a") == [[50, None]]


def test_values_without_limits_stay_valid(url, exported):
    upwell.to_upwell(step(0, [-999.0, 5], valid_range=[0.0, 9]), url)
    with pytest.raises(ValueError, match="valid range"):  # Dask's cannot be seen beforehand.
        upwell.to_upwell(step(1, [-1.0, 20]).chunk(), url, append_dim="time")
    upwell.to_upwell(step(1, [-1.0, 20]), url, append_dim="time")
    assert exported("a") == [[None, 5], [-1, 20]]


@pytest.mark.parametrize("is_lazy", [False, True])
@pytest.mark.parametrize("order", [1, -1])
def test_no_cell_outside_its_range_becomes_valid(store, name, url, order, is_lazy):
    first, second = [([5.0, 12], 10.0), ([5.0, 20], 20.0)][::order]
    upwell.to_upwell(step(0, first[0], valid_max=first[1]), url)
    later = step(1, second[0], valid_max=second[1])
    with pytest.raises(ValueError, match="valid range"):
        upwell.to_upwell(later.chunk() if is_lazy else later, url, append_dim="time")
    assert (store[name]["a"].shape, store[name]["a"].attrs["valid_max"]) == ((1, 2), first[1])


@pytest.mark.parametrize("is_lazy", [False, True])
@pytest.mark.parametrize("order", [1, -1])
def test_a_delayed_write_heeds_the_range_and_the_cells_of_its_commit(url, order, is_lazy):
    upwell.to_upwell(
        xr.concat([step(day, [5.0, 5], valid_max=10.0) for day in (0, 1)], "time"), url
    )
    steps = [step(0, [5.0, 12], valid_max=10.0), step(1, [5.0, 20], valid_max=20.0)][::order]
    steps = [own.chunk() if is_lazy else own for own in steps]
    first, second = (upwell.to_upwell(own, url, region="auto", compute=False) for own in steps)
    first.compute()
    with pytest.raises(ValueError, match="valid range"):
        second.compute()


def test_a_range_does_not_widen_over_a_cell_that_came_during_its_check(url, monkeypatch):
    days = [step(day, [5.0, 5], valid_max=10.0) for day in (0, 1)]
    upwell.to_upwell(xr.concat(days, "time"), url)

    def overtaken(*arguments):
        monkeypatch.undo()
        yield from validity._staying(*arguments)
        upwell.to_upwell(step(0, [5.0, 12], valid_max=10.0), url, region="auto")

    monkeypatch.setattr(validity, "_staying", overtaken)
    with pytest.raises(ValueError, match="valid range"):
        upwell.to_upwell(step(1, [5.0, 20], valid_max=20.0), url, region="auto")


def test_cells_that_are_overwritten_do_not_hold_the_range_back(url, exported):
    upwell.to_upwell(step(0, [5.0, 12], valid_max=10.0), url)
    upwell.to_upwell(step(0, [5.0, 20], valid_max=20.0), url, region="auto")
    assert exported("a") == [[5, 20]]


@pytest.mark.parametrize("limits", [{}, {"valid_min": -5.0, "valid_max": 50.0}])
def test_a_variable_that_is_written_anew_loses_its_old_range(url, exported, limits):
    upwell.to_upwell(step(0, [1.0, 2], valid_range=[0.0, 9]), url)
    upwell.to_upwell(step(0, [-1.0, 20], **limits), url, mode="a")
    assert exported("a") == [[-1, 20]]


@pytest.mark.parametrize("is_lazy", [False, True])
def test_counts_of_days_keep_their_missing_cells(url, file, exported, is_lazy):
    attrs = {"units": "days", "_FillValue": np.int16(-999)}
    for day, cells in enumerate([[40, 41], [42, -999]]):
        data = xr.load_dataset(file(day, frost=("time x", np.int16([cells]), attrs)))
        upwell.to_upwell(data.chunk() if is_lazy else data, url, append_dim="time")
    assert exported("frost") == [[40, 41], [42, None]]


@pytest.mark.parametrize("is_lazy", [False, True])
def test_counts_of_days_stay_missing_under_another_encoding(url, file, exported, is_lazy):
    attrs = {"units": "days", "_FillValue": np.int16(-999)}
    data = xr.load_dataset(file(0, frost=("time x", np.int16([[40, -999]]), attrs)))
    upwell.to_upwell(data.chunk() if is_lazy else data, url, encoding={"frost": {"chunks": 1}})
    assert exported("frost") == [[40, None]]


@pytest.mark.parametrize(("is_imported", "is_lazy"), [(False, False), (True, False), (True, True)])
def test_a_missing_date_is_missing_for_every_reader(
    store, name, url, file, exported, is_imported, is_lazy
):
    first = file(0, melt=("time x", np.int64([[1, 2]]), DAYS))
    if is_imported:
        upwell.import_files([first], store, name)
    else:
        upwell.to_upwell(xr.load_dataset(first), url)
    later = file(1, melt=("time x", np.int32([[3, -9]]), DAYS | {"_FillValue": np.int32(-9)}))
    data = xr.load_dataset(later)
    upwell.to_upwell(data.chunk() if is_lazy else data, url, append_dim="time")
    assert [[day is None for day in row] for row in exported("melt")] == [[0, 0], [0, 1]]


def test_unwritten_cells_of_an_imported_packing_never_pass_for_values(store, name, file, exported):
    packing = {"scale_factor": 0.5, "add_offset": 280.0}
    upwell.import_files([file(0, a=("time x", np.int16([[0, 2]]), packing))], store, name)
    with pytest.raises(ValueError, match="_FillValue"):
        store[name].resize(time={"time": [1.5]})
    store[name]["a"].attrs["_FillValue"] = store[name]["a"].fill_value
    store[name].resize(time={"time": [1.5]})
    assert xr.load_dataset(store[name]).a[1].isnull().all()
    assert exported("a") == [[280, 281], [None, None]]


@pytest.mark.parametrize("steps", [0, 1])
def test_dasks_steps_widen_the_range(url, exported, steps):
    upwell.to_upwell(step(0, [5.0, 6], valid_max=10.0).isel(time=slice(steps)), url)
    upwell.to_upwell(step(1, [5.0, 20], valid_max=20.0).chunk(), url, append_dim="time")
    assert exported("a")[steps:] == [[5, 20]]


def as_series(store, name, paths):
    upwell.import_files(paths, store, name)


def by_import(store, name, paths):
    for path in paths:
        upwell.import_files([path], store, name, append=True)


def by_xarray(store, name, paths, **options):
    for path in paths:
        upwell.to_upwell(xr.load_dataset(path, **options), store.url(name), append_dim="time")


def with_spans(store, name, paths):
    by_xarray(store, name, paths, decode_timedelta=True)


def as_view(store, name, paths):
    store.create_group(name).set_cycles("%Y-%m-%d")
    for day, path in enumerate(paths, 1):
        upwell.import_files([path], store, f"{name}/2027-01-0{day}")
    return {"view": "best"}


@pytest.mark.parametrize("join", [as_series, by_import, by_xarray, as_view])
def test_missing_text_stays_missing_under_another_marker(store, name, file, join):
    paths = [
        file(day, sky=("time x", [["rain", marker]], {key: marker}))
        for day, (key, marker) in enumerate([("missing_value", "NA"), ("_FillValue", "none")])
    ]
    found = xr.load_dataset(store.url(name), **join(store, name, paths) or {}).sky
    assert found.isnull().values.tolist() == [[False, True]] * 2


@pytest.mark.parametrize("join", [as_series, by_import, by_xarray])
def test_a_word_is_not_taken_for_another_files_marker(store, name, file, join):
    marks = enumerate(["NA", "none"])
    paths = [file(day, sky=("time x", [["a", "NA"]], {"missing_value": m})) for day, m in marks]
    with pytest.raises(ValueError, match="NA"):
        join(store, name, paths)


@pytest.mark.parametrize("options", [{}, {"mask_and_scale": False}])
def test_missing_text_needs_a_marker(store, name, file, options):
    marks = enumerate([{}, {"missing_value": "NA"}])
    paths = [file(day, sky=("time x", [["a", "NA"]], attrs)) for day, attrs in marks]
    with pytest.raises(ValueError, match="sky"):
        by_xarray(store, name, paths, **options)


@pytest.mark.parametrize("join", [as_series, by_import, by_xarray, with_spans, as_view])
def test_bounds_in_plain_days_follow_their_time(store, name, file, join):
    paths = [
        file(
            year,
            time=("time", [15.5], {"units": f"days since {year}-01-01", "bounds": "ends"}),
            ends=("time x", [[0.0, 31]], {"units": "days"}),
            sst=("time", [1.0], {}),
        )
        for year in (2027, 2028)
    ]
    found = xr.load_dataset(store.url(name), decode_times=False, **join(store, name, paths) or {})
    found.ends.attrs = {"units": found.time.units}  # As CF reads them.
    months = xr.decode_cf(found).ends.values.astype("M8[s]").astype(str).ravel().tolist()
    assert months == [f"{year}-0{month}-01T00:00:00" for year in (2027, 2028) for month in (1, 2)]


def test_the_bounds_of_a_lead_follow_it(store, name, url, file):
    for day, (units, count) in enumerate([("hours", 1), ("minutes", 120)]):
        path = file(
            day,
            lead=("time", np.int32([count]), {"units": units, "bounds": "ends"}),
            ends=("time x", np.int32([[0, count]]), {}),
        )
        upwell.to_upwell(xr.load_dataset(path, decode_timedelta=True), url, append_dim="time")
    assert store[name]["lead"][:].tolist() == store[name]["ends"][:, 1].tolist() == [1, 2]


def test_a_view_masks_each_part_by_its_own_range(store, name, file):
    ends = enumerate([10.0, 20.0])
    paths = [file(day, a=("time x", [[5.0, 12]], {"valid_max": most})) for day, most in ends]
    found = xr.load_dataset(store.url(name), **as_view(store, name, paths)).a
    np.testing.assert_array_equal(found, [[5, np.nan], [5, 12]])


@pytest.mark.parametrize("engine", ["netcdf4", "scipy", "zarr", "upwell"])
def test_a_first_append_inherits_no_packing(store, name, tmp_path, engine):
    first, encoding = step(0, [0.0, 12.5]), {"a": TENTHS | {"dtype": "i2"}}
    source = store.url(f"{name}/source") if engine == "upwell" else tmp_path / "source"
    if engine in ("netcdf4", "scipy"):
        first.to_netcdf(source, engine=engine, encoding=encoding)
    else:
        (xr.Dataset.to_zarr if engine == "zarr" else upwell.to_upwell)(
            first, source, encoding=encoding
        )
    for data in (xr.load_dataset(source, engine=engine).a, step(1, [0.01, 0.04])):
        upwell.to_upwell(data, store.url(f"{name}/all"), append_dim="time")
    assert store[name]["all/a"][:].tolist() == [[0, 12.5], [0.01, 0.04]]


@pytest.mark.parametrize("join", [as_series, None])
def test_a_files_packing_rounds_later_steps_only_if_they_ask(store, name, url, file, join):
    path = file(0, a=("time x", np.int16([[0, 125]]), TENTHS))
    join(store, name, [path]) if join else upwell.to_upwell(xr.load_dataset(path), url)
    later = step(np.datetime64("2027-01-02T12", "ns"), [0.01, 0.14])
    with pytest.raises(ValueError, match="cannot keep"):
        upwell.to_upwell(later, url, append_dim="time")
    upwell.to_upwell(later, url, append_dim="time", encoding={"a": {"scale_factor": 0.1}})
    assert store[name]["a"][1].tolist() == [0, 1]


def test_joined_files_are_not_rounded_to_the_first_ones_packing(store, name, url, file):
    packings = enumerate([TENTHS, TENTHS | {"scale_factor": 0.01}])
    paths = [file(day, a=("time x", np.int16([[1, 4]]), attrs)) for day, attrs in packings]
    upwell.to_upwell(xr.concat([*map(xr.load_dataset, paths)], "time"), url)
    np.testing.assert_allclose(xr.load_dataset(url).a, [[0.1, 0.4], [0.01, 0.04]])


@pytest.mark.parametrize(
    ("ours", "theirs"),
    [
        ({"units": "hours"}, {"units": "minutes"}),
        ({"units": "K"}, {"units": "degC"}),
        ({"units": "hours"}, {"units": "hours since 2027-01-01"}),
        ({"units": "hours"}, {"units": "minutes"}),
        (DAYS, DAYS | {"calendar": "360_day"}),
        ({}, {"scale_factor": 0.01}),
        ({}, {"_FillValue": 60}),
        ({"_FillValue": 60}, {"_FillValue": -1}),
        ({"valid_max": 50}, {"valid_max": 70}),
        ({}, {"valid_max": 50}),
    ],
)
def test_a_handle_refuses_values_that_it_would_read_otherwise(store, name, ours, theirs):
    run = store.create_group(name)
    array = run.create_array("a", 0, "i2", dims="time", attrs=ours)
    run.append({"a": xr.DataArray([1], dims="time", attrs=ours)})
    value = xr.DataArray([60], dims="time", attrs=theirs)
    with pytest.raises(ValueError, match=f"{name}/a"):
        run.append({"a": value})
    with pytest.raises(ValueError, match=f"{name}/a"):
        array[:] = value
    assert run["a"][:].tolist() == [1]


@pytest.mark.parametrize("units", ["days", "1"])
@pytest.mark.parametrize("options", [{}, {"mask_and_scale": False}])
def test_a_handle_gives_missing_values_its_own_marker(store, name, file, options, units):
    path = file(0, a=("time x", np.int16([[4, -9]]), {"units": units, "_FillValue": np.int16(-9)}))
    array = store.create_array(name, (1, 2), "i2", dims=("time", "x"), attrs={"_FillValue": -1})
    array[:] = xr.load_dataset(path, **options).a
    assert array[:].tolist() == [[4, -1]]


@pytest.mark.parametrize(
    "value",
    [
        xr.DataArray(np.int8([-56]), attrs={"_Unsigned": "true"}),
        xr.DataArray([np.nan]),
        xr.DataArray(np.array([3600], "m8[s]")),
        [np.timedelta64(60, "m")],
    ],
)
def test_an_assignment_casts_nothing_to_another_meaning(store, name, value):
    array = store.create_array(name, 1, "i2", attrs={"units": "hours"})
    array[:] = np.array([1], "m8[h]")
    with pytest.raises(ValueError, match=name):
        array[:] = value
    assert array[:].tolist() == [1]


def test_a_computed_nan_is_assigned_as_the_marker(store, name):
    array = store.create_array(name, 2, "i2", attrs={"_FillValue": -99})
    array[:] = xr.DataArray([3, np.nan])
    assert array[:].tolist() == [3, -99]


def test_counts_of_time_are_converted_to_numpys_dates(store, name, url):
    time = store.create_group(name).create_array("time", 0, "M8[s]", dims="time")
    upwell.to_upwell(xr.Dataset(coords={"time": ("time", [1], DAYS)}), url, append_dim="time")
    assert time[0] == np.datetime64("2027-01-02")


@pytest.mark.parametrize("kind", [np.float32, np.float64])
def test_kelvins_are_not_rounded_to_another_files_packing(store, name, url, file, kind):
    def day(number, scale, offset):
        attrs = {
            "_FillValue": np.int16(-999),
            "scale_factor": kind(scale),
            "add_offset": kind(offset),
        }
        return file(number, a=("time x", np.int16([[-3000, 77]]), attrs))

    upwell.import_files(day(0, 0.000573, 288.41), store, name)
    with pytest.raises(ValueError, match="cannot keep"):
        upwell.to_upwell(xr.load_dataset(day(1, 0.000569, 288.63)), url, append_dim="time")
    upwell.to_upwell(xr.load_dataset(day(1, 0.000573, 288.41)), url, append_dim="time")
    assert store[name]["a"][:].tolist() == [[-3000, 77]] * 2


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("marker", [np.int8(-1), np.int16(255)])
@pytest.mark.parametrize("way", ["xarray", "file"])
def test_a_missing_unsigned_byte_never_reads_as_a_value(store, name, url, file, marker, way):
    attrs = {"_Unsigned": "true", "missing_value": marker, "scale_factor": 0.5}
    upwell.import_files(file(0, a=("time x", np.int8([[1, 2]]), attrs)), store, name)
    later = file(1, a=("time x", [[np.nan, 1]], {}))
    if way == "file":
        upwell.import_files(later, store, name, append=True)
    elif marker == -1:  # xarray compares it with 255.
        with pytest.raises(ValueError, match="cannot keep"):
            upwell.to_upwell(xr.load_dataset(later), url, append_dim="time")
        return
    else:
        upwell.to_upwell(xr.load_dataset(later), url, append_dim="time")
    np.testing.assert_array_equal(xr.load_dataset(url).a, [[0.5, 1], [np.nan, 1]])


def test_an_append_relies_on_the_packing_that_it_compared(store, name, monkeypatch):
    run = store.create_group(name)
    array = run.create_array("a", 0, "i2", dims="time", attrs=TENTHS)

    def overtaken(draft, *arguments, real=Draft._steps):
        monkeypatch.undo()
        array.attrs["scale_factor"] = 0.01
        return real(draft, *arguments)

    monkeypatch.setattr(Draft, "_steps", overtaken)
    with pytest.raises(ValueError, match="packed"):
        run.append({"a": xr.DataArray([5], dims="time", attrs=TENTHS)})
