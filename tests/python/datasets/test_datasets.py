"""What `to_upwell` keeps, adds and refuses, and which cells xarray then sees as missing."""

import datetime

import cftime
import dask
import dask.array as da
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from numpy.testing import assert_array_equal
from xarray.testing import assert_identical

import upwell
from upwell import to_upwell

pytestmark = pytest.mark.filterwarnings("ignore:Converting non-nanosecond")


def steps(*times, **more):
    return xr.Dataset({"v": ("time", np.ones(len(times))), **more}, {"time": list(times)})


def line(cells, **attrs):
    return xr.Dataset({"v": ("time", cells, attrs)})


def tree(*times):
    ocean = xr.Dataset({"v": ("time", np.array(times) / 2)}, attrs={"realm": "ocean"})
    groups = {"/": xr.Dataset(coords={"time": list(times)}), "/ocean/deep": ocean, "/empty": None}
    return xr.DataTree.from_dict(groups | {"/grid": xr.Dataset({"area": ("x", [1.0, 2.0])})})


@pytest.mark.parametrize(
    ("dtype", "options", "masks"),
    [
        ("f4", {"fill_value": 1e20}, True),
        ("i2", {"fill_value": -1}, True),
        ("u1", {"fill_value": 255}, True),
        ("c8", {"fill_value": 1e20}, True),
        ("f4", {"attrs": {"_FillValue": 1e20}}, True),
        ("f4", {"attrs": {"missing_value": -999.9}}, True),
        ("f4", {"fill_value": 1e20, "attrs": {"_FillValue": -9.0}}, True),
        ("i2", {"fill_value": -1, "attrs": {"scale_factor": 1.0}}, True),
        ("f4", {"fill_value": 0}, False),
        ("i4", {}, False),
        ("u1", {"attrs": {"_FillValue": -9999}}, False),
        ("bool", {"fill_value": True}, False),
    ],
)
@pytest.mark.filterwarnings("ignore:.*multiple fill values")
def test_a_fill_is_missing_unless_it_is_zero(store, name, url, dtype, options, masks):
    store.create_array(name, 3, dtype, **options)[:2] = np.ma.masked_array([1, 1], [0, 1])
    assert xr.load_dataset(url)[name].isnull().values.tolist() == [False, masks, masks]


def test_a_masked_cell_takes_the_declared_marker_over_a_fill_of_zero(store, name, url):
    array = store.create_array(name, 3, "i2", fill_value=0, attrs={"_FillValue": -9})
    array[:2] = np.ma.masked_array([1, 1], [0, 1])
    assert_array_equal(xr.load_dataset(url)[name], [1, np.nan, 0])


@pytest.mark.parametrize("calendar", ["standard", "noleap", "360_day"])
@pytest.mark.parametrize("dtype", ["i4", "i8", "f8"])
@pytest.mark.parametrize("epoch", ["2000-01-01", "0001-01-01"])
@pytest.mark.filterwarnings("ignore")
def test_unwritten_dates_are_missing(store, name, url, calendar, dtype, epoch):
    attrs = {"units": f"days since {epoch}", "calendar": calendar}
    array = store.create_array(name, 3, dtype, attrs=attrs)
    assert xr.load_dataset(url)[name].isnull().all()
    array[1] = 0
    assert xr.load_dataset(url, chunks={})[name].isnull().values.tolist() == [True, False, True]


@pytest.mark.parametrize(
    ("cells", "encoding"),
    [
        (np.zeros(2, "M8[ns]"), {"units": "days since 1970-01-01", "dtype": "i4"}),
        (np.zeros(2, "m8[ns]"), {}),
        (np.zeros(2), {"dtype": "i2", "scale_factor": 0.5}),
        (np.zeros(2, "c8"), {}),
        (np.array([cftime.DatetimeNoLeap(2000, 1, 1)] * 2), {}),
    ],
)
def test_a_frame_is_missing_until_it_is_computed(url, cells, encoding):
    dataset = line(cells)
    pending = to_upwell(dataset.chunk(time=1), url, encoding={"v": encoding}, compute=False)
    assert xr.load_dataset(url).v.isnull().all()
    pending.compute()
    assert_identical(xr.load_dataset(url), dataset)


@pytest.mark.parametrize("source", ["url", "handle", "task"])
def test_a_dataset_is_replaced_by_a_lazy_function_of_itself(store, name, url, source):
    to_upwell(line([1.0, 2.0]), url)
    task = dask.delayed(lambda: xr.load_dataset(url).v.values)()
    cells = {
        "url": xr.open_dataset(url, chunks={}).v.data,
        "handle": da.from_array(store[name]["v"]),
        "task": da.from_delayed(task, (2,), float),
    }[source]
    pending = to_upwell(line(cells + 1), url, mode="w", compute=False)
    assert xr.load_dataset(url).v.values.tolist() == [1, 2]
    pending.compute()
    assert xr.load_dataset(url).v.values.tolist() == [2, 3]


def test_a_frame_of_other_cells_replaces_a_dataset_at_once(url):
    to_upwell(line([1.0, 2.0]), url)
    to_upwell(xr.zeros_like(xr.open_dataset(url, chunks={})), url, mode="w", compute=False)
    assert xr.load_dataset(url).v.isnull().all()


@pytest.mark.parametrize("lazy", [False, True])
@pytest.mark.parametrize(
    ("first", "encoding", "later"),
    [
        ([1.0], {"_FillValue": 0.0}, [0.0]),
        ([1.0], {"missing_value": -9.0, "dtype": "f4"}, [-9.0000000001]),
        ([1], {"_FillValue": -1}, [-1]),
        ([1.0], {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -2}, [-1.0]),
        ([1.0], {"dtype": "f2", "scale_factor": 0.5}, [1e9]),
        ([1.0], {"dtype": "i2"}, [np.nan]),
        ([1], {}, [1.5]),
        ([1], {}, np.array([2**63], "u8")),
        ([1], {"dtype": "u1"}, [256]),
        ([1.0], {}, [2**53 + 1]),
        ([1.0], {}, [1j]),
        ([True], {}, [2]),
        (["a"], {}, ["b" * 65]),
        (["a"], {"dtype": "U2"}, ["abc"]),
        (["a"], {"_FillValue": "none"}, ["none"]),
        (np.zeros(1, "M8[ns]"), {}, np.ones(1, "M8[ns]")),
    ],
)
def test_a_value_that_would_read_back_changed_is_refused(store, url, first, encoding, later, lazy):
    to_upwell(line(first), url, encoding={"v": encoding})
    before, bad = xr.load_dataset(url), line(later).chunk() if lazy else line(later)
    for how in ({"append_dim": "time"}, {"region": {"time": slice(0, 1)}}, {"mode": "a"}):
        with pytest.raises(ValueError, match="v'"):
            to_upwell(bad, url, **how)
    assert_identical(xr.load_dataset(url), before)


@pytest.mark.parametrize("cells", [[1.5], [np.nan], [1e9]])
def test_values_that_outgrew_their_file_are_stored_without_its_packing(url, cells):
    dataset = line(cells)
    dataset.v.encoding = {"dtype": np.dtype("i2"), "zlib": True, "chunksizes": (9,)}
    to_upwell(dataset, url)
    assert_identical(xr.load_dataset(url), dataset)


@pytest.mark.parametrize(
    ("cells", "wanted"),
    [
        (np.array(["a", None, np.nan], object), ["a", "", ""]),
        (np.array([b"a", None], object), [b"a", b""]),
        (np.array([None, None], object), ["", ""]),
        (np.array([np.nan, np.nan], object), [np.nan, np.nan]),
        (pd.array(["a", None], "string"), ["a", ""]),
        (pd.Categorical(["a", "b", None]), ["a", "b", ""]),
        (np.array(["é", "b"], np.dtypes.StringDType()), ["é", "b"]),
        (pd.array([1, None], "Int64"), [1, np.nan]),
        (np.array([2**62 + 1, 1], object), [2**62 + 1, 1]),
        (np.array([True, False], object), [True, False]),
        (np.array([datetime.date(2027, 1, 1), None]), np.array(["2027", "NaT"], "M8[s]")),
        (np.array([1.5, 2], ">f8"), [1.5, 2]),
        (np.array([1.5, 2], "f2"), [1.5, 2]),
    ],
)
def test_values_of_python_and_pandas_are_stored_and_appended(url, cells, wanted):
    for _ in range(2):
        to_upwell(line(cells), url, append_dim="time")
    assert_array_equal(xr.load_dataset(url).v.values, np.tile(wanted, 2))


@pytest.mark.parametrize("cells", [["a\0"], ["a", 1], [2**62 + 1, None], [2**70], [{}]])
def test_objects_that_no_array_keeps_are_refused(url, cells):
    with pytest.raises((ValueError, TypeError), match="'v'"):
        to_upwell(line(np.array(cells, object)), url)


@pytest.mark.parametrize("key", ["scalefactor", "least_significant_digit", "units"])
def test_an_encoding_that_would_go_unused_is_refused(store, name, url, key):
    with pytest.raises(ValueError, match=key):
        to_upwell(line([1.0]), url, encoding={"v": {key: 1}})
    assert name not in store


@pytest.mark.parametrize("key", ["chunks", "chunksizes"])
def test_an_encoding_gives_one_variable_its_chunks(store, name, url, key):
    to_upwell(steps(*range(9)), url, chunks={"time": 4}, encoding={"v": {key: (2,), "zlib": True}})
    assert (store[name]["v"].chunks, store[name]["time"].chunks) == ((2,), (4,))


@pytest.mark.parametrize("labels", [[1, 2], ["red", "infrared"], pd.date_range("2027", periods=2)])
def test_unique_labels_stay_unique(url, labels):
    first, second = labels
    to_upwell(steps(first), url)
    for repeated in (steps(first), steps(second, first), steps(second, second)):
        with pytest.raises(ValueError, match="twice"):
            to_upwell(repeated, url, append_dim="time")
    to_upwell(steps(first), url, append_dim="time", repeat_labels=True)
    is_dated = isinstance(labels, pd.DatetimeIndex)  # Dates may repeat then, but not go back.
    to_upwell(steps(second, first), url, append_dim="time", repeat_labels=is_dated)
    assert_identical(xr.load_dataset(url), steps(first, first, second, first))


def test_a_group_refuses_a_repeated_label_too(store, name, url):
    to_upwell(steps(1), url)
    with pytest.raises(ValueError, match="twice"):
        store[name].append({"time": 1, "v": 0})
    with pytest.raises(ValueError, match="twice"):
        store[name].resize(time={"time": [1]})
    assert store[name].append({"time": 1, "v": 0}, repeat_labels=True) == range(1, 2)


def test_a_label_that_repeats_excuses_no_other(store, name, url):
    to_upwell(steps(1, 1, 2), url)
    with pytest.raises(ValueError, match="label 2 twice"):
        store[name].append({"time": 2, "v": 0})
    assert store[name].append({"time": 1, "v": 0}) == range(3, 4)


@pytest.mark.parametrize("compute", [True, False])
def test_variables_are_added_and_overwritten(store, name, url, compute):
    to_upwell(steps(1, 2).assign_coords(height=2.0).assign_attrs(a=1), url, mode="a")
    old = xr.open_dataset(url, chunks={})
    new = old.assign(v=old.v.assign_attrs(note="x") * 3, w=old.v + 1).assign_attrs(b=2)
    new = new.assign_coords(run=("time", ["a", "b"]))
    wanted = new.compute()
    pending = to_upwell(new, url, mode="a", compute=compute)
    if not compute:
        pending.compute()
    assert_identical(xr.load_dataset(url), wanted)
    assert to_upwell(wanted.assign_coords(time=[3, 4]), url, append_dim="time") == range(2, 4)


@pytest.mark.parametrize("times", [(1, 3), (2, 1), (1, 2, 3)])
def test_a_variable_with_other_labels_is_not_added(url, times):
    to_upwell(steps(1, 2), url)
    with pytest.raises(ValueError, match="'time'"):
        to_upwell(steps(*times).rename(v="w"), url, mode="a")
    assert_identical(xr.load_dataset(url), steps(1, 2))


def test_a_tree_is_made_appended_overwritten_and_added_to(store, name, url):
    to_upwell(tree(1, 2), url, encoding={"/ocean/deep": {"v": {"dtype": "f4"}}})
    assert store[name]["ocean/deep/v"].dtype == np.float32
    assert to_upwell(tree(3), url, append_dim="time") == range(2, 3)
    assert_identical(xr.open_datatree(url), tree(1, 2, 3))
    for region in ("auto", {"time": "auto"}, {"time": slice(1, 2)}):
        store[name]["ocean/deep/v"][1] = 0
        to_upwell(tree(2), url, region=region)
        assert_identical(xr.open_datatree(url), tree(1, 2, 3))
    more = tree(1, 2, 3)
    more["ice/thin"] = xr.DataTree(xr.Dataset({"h": ("time", [4, 5, 6])}))
    more["grid/mask"] = xr.DataArray([True, False], dims="x")
    to_upwell(more, url, mode="a")
    assert_identical(xr.open_datatree(url), more)


def test_a_part_of_a_tree_never_grows_alone(store, name, url):
    to_upwell(tree(1, 2), url)
    with pytest.raises(ValueError, match="ocean/deep/v"):
        to_upwell(xr.Dataset(coords={"time": [3]}), url, append_dim="time")
    with pytest.raises(ValueError, match="shares 'time'"):
        to_upwell(line([1.0]), f"{url}/ocean/deep", append_dim="time")
    with pytest.raises(ValueError, match="shares 'time'"):
        store[name]["ocean/deep"].resize(time=3)
    store[name].resize(time={"time": [3]})
    store[name].append({"time": 4, "ocean/deep/v": 2.0})
    assert_array_equal(xr.open_datatree(url)["ocean/deep/v"], [0.5, 1, np.nan, 2])


@pytest.mark.parametrize("chunks", [None, {"time": 1}])
@pytest.mark.parametrize("calendar", ["standard", "noleap"])
@pytest.mark.parametrize("dropped", [slice(0, 2), slice(3, 4)])
@pytest.mark.filterwarnings("ignore:The specified chunks")
def test_dates_and_text_of_any_shape_open_after_a_drop(store, name, url, chunks, calendar, dropped):
    dates = xr.date_range("2027-01-01", periods=8, calendar=calendar).values.reshape(4, 2)
    dataset = steps(
        *dates[:, 0], seen=(("time", "x"), dates), note=("time", np.array([*"abcd"], object))
    )
    dataset = dataset.assign_coords(valid=dataset.seen)
    to_upwell(dataset, url)
    store[name].drop(time=dropped)
    result = xr.open_dataset(url, chunks=chunks)
    assert_identical(result.valid.variable, dataset.valid.variable)
    assert_identical(result.isel(time=2), dataset.isel(time=2))
    with pytest.raises(upwell.Dropped):
        result.seen.isel(time=dropped.start).load()


@pytest.mark.filterwarnings("ignore:Duplicate dimension")
def test_a_dimension_that_a_variable_has_twice_keeps_its_name(url):
    dataset = xr.Dataset({"cov": (("time", "x", "x"), np.arange(4.0).reshape(1, 2, 2))})
    for _ in range(2):
        to_upwell(dataset, url, append_dim="time")
    result = xr.load_dataset(url)["cov"]
    assert result.dims == ("time", "x", "x")
    assert_array_equal(result, [[[0, 1], [2, 3]]] * 2)


@pytest.mark.parametrize("labels", [[1, 2], ["a", "b"], pd.date_range("2027", periods=2)])
def test_a_dataset_opens_after_its_labels_were_dropped_too(store, name, url, labels):
    to_upwell(steps(*labels), url)
    for array in store[name]:
        store[name][array].drop(time=0)
    result = xr.open_dataset(url)
    assert result.time[0].isnull() or result.time[0] == ""
    assert result.v.sel(time=labels[1]) == 1


def packed_file(path, cells, scale):
    packing = {"dtype": "i2", "scale_factor": scale, "_FillValue": -1}
    line(cells).to_netcdf(path, encoding={"v": packing})
    return xr.load_dataset(path)


def test_files_that_are_packed_each_in_its_own_way_append_unchanged(url, tmp_path):
    files = [packed_file(tmp_path / f"{s}.nc", [1234 * s], s) for s in (0.1, 0.001, 100.0)]
    for one in files:
        to_upwell(one, url, append_dim="time")
    assert_identical(xr.load_dataset(url), xr.concat(files, "time"))
    to_upwell(files[0], url, mode="w")
    with pytest.raises(ValueError, match="cannot keep"):
        to_upwell(files[1], url, append_dim="time")


def test_dates_keep_their_own_calendar_over_that_of_their_file(url):
    dataset = steps(*xr.date_range("2000-02-29", periods=2, calendar="360_day"))
    dataset.time.encoding = {"units": "days since 2000-01-01", "calendar": "standard"}
    to_upwell(dataset, url)
    assert_identical(xr.load_dataset(url), dataset)


@pytest.mark.parametrize("how", [{"mode": "w"}, {"append_dim": "time"}, {"mode": "a"}])
def test_blocks_of_another_type_than_dask_announced_are_not_cut(url, how):
    to_upwell(line([1, 2]), url)
    halves = da.arange(2, chunks=1).map_blocks(lambda block: block / 2, dtype=int)
    with pytest.raises(ValueError, match="cannot keep"):
        to_upwell(line(halves), url, **how)
    assert xr.load_dataset(url).v.values.tolist() == [1, 2]


def counted(units, times, link):
    attrs = {"units": units, link: "edges"}
    return xr.Dataset({"edges": (("time", "two"), [times * 2])}, {"time": ("time", times, attrs)})


def test_a_time_keeps_its_units_while_plain_numbers_count_in_them(url):
    raw = counted("days since 2000-01-01", [3], "climatology")
    to_upwell(xr.decode_cf(raw), url)
    result = xr.load_dataset(url, decode_times=False)
    assert (result.time.units, result.edges.values.tolist()) == (raw.time.units, [[3, 3]])


def test_added_bounds_count_in_the_units_that_they_came_with(url):
    raw = counted("days since 2000-01-01", [3], "bounds")
    to_upwell(xr.Dataset(coords={"time": pd.to_datetime(["2000-01-04"])}), url)
    to_upwell(raw, url, mode="a")
    assert_identical(xr.load_dataset(url), xr.decode_cf(raw))


@pytest.mark.parametrize("calendar", ["standard", "noleap"])
def test_files_of_one_step_each_append_at_any_interval(url, tmp_path, calendar):
    times = xr.date_range("2000-01-01", periods=3, freq="370min", calendar=calendar)
    for time in times:
        steps(time).to_netcdf(tmp_path / "step.nc")
        to_upwell(xr.load_dataset(tmp_path / "step.nc"), url, append_dim="time")
    assert_identical(xr.load_dataset(url), steps(*times))


def test_only_missing_text_takes_its_marker(url):
    dataset = line(np.array(["a", "", np.nan], object))
    for _ in range(2):
        to_upwell(dataset, url, append_dim="time", encoding={"v": {"_FillValue": "NA"}})
    assert_identical(xr.load_dataset(url), xr.concat([dataset] * 2, "time"))


@pytest.mark.parametrize(
    ("cells", "encoding"),
    [
        ([1.0], {"dtype": "i2", "scale_factor": 0.5}),
        (np.zeros(1, "M8[ns]"), {"dtype": "i4", "units": "hours since 1970-01-01"}),
        (np.zeros(1, "m8[ns]"), {}),
        ([cftime.DatetimeNoLeap(2000, 1, 1)], {}),
    ],
)
def test_the_cells_that_a_resize_adds_are_missing(store, name, url, cells, encoding):
    to_upwell(line(cells), url, encoding={"v": encoding})
    store[name].resize(time=2)
    assert xr.load_dataset(url).v.isnull().values.tolist() == [False, True]


def test_packing_may_use_every_integer(url):
    dataset = line([-64.0, 63.5])
    to_upwell(dataset, url, encoding={"v": {"dtype": "i1", "scale_factor": 0.5}})
    assert_identical(xr.load_dataset(url), dataset)
