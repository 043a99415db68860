"""Values keep their masks, names and labels by every way in, or are refused."""

import itertools
import random

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import upwell
from upwell import _labels

DIMS = ("time", "y", "x")
HOURS = {"units": "hours since 2027-01-06"}


def assign(store, array, key, value):
    array[key] = value


def transact(store, array, key, value):
    with store.transaction() as change:
        change.write(array, key, value)


def prepare(store, array, key, value):
    with store.prepare() as part:
        part.write(array, key, value)
    store.commit([part.ticket])


def collect(store, array, key, value):
    with store.collective() as ranks, ranks.part() as part:
        part.write(array, key, value)


WAYS = [assign, transact, prepare, collect]


def lazily(cells):
    return da.from_delayed(dask.delayed(cells.copy)(), cells.shape, cells.dtype)


class Readable:
    """As a variable of netCDF4."""

    def __init__(self, cells):
        self.cells = cells

    def __array__(self, dtype=None, copy=None):
        return self.cells


def wrapped(rng, cells):
    """The same masked cells, in any mix of containers."""
    if not np.ndim(cells):
        return cells
    form = rng.choice([list, list, tuple, lazily, Readable, np.ma.array, xr.DataArray])
    if form in (list, tuple):
        return form(wrapped(rng, row) for row in cells)
    if form is xr.DataArray:
        return form(lazily(cells), dims=DIMS[-cells.ndim :])
    return form(cells)


@pytest.mark.parametrize("dtype", ["int16", "float32"])
def test_masked_cells_become_fill_in_any_container(store, name, dtype):
    array = store.create_array(name, (2, 2, 3), dtype, dims=DIMS, fill_value=-1)
    for seed in range(30):
        numbers = np.random.default_rng(seed).integers(0, 4, (2, 2, 3))
        cells = np.ma.masked_equal(numbers, 0)
        WAYS[seed % len(WAYS)](store, array, np.s_[:2], wrapped(random.Random(seed), cells))
        assert_array_equal(array[:2], cells.filled(-1), f"seed {seed}")
        steps = array.append(wrapped(random.Random(seed), cells))
        assert_array_equal(array[steps.start :], cells.filled(-1), f"seed {seed}")


@pytest.mark.filterwarnings("ignore:invalid value")
@pytest.mark.parametrize("write", WAYS)
def test_scalars_and_lists_are_cast_as_numpy_casts_them(store, name, write):
    rng = random.Random(0)
    numbers = [1.5, 70000, -1, np.nan, 2**53 + 1]
    forms = [lambda n: n, lambda n: np.array(n)[()], np.array, xr.DataArray]
    for dtype in ("int16", "uint64"):
        array, model = store.create_array(f"{name}/{dtype}", 2, dtype), np.zeros(2, dtype)
        for number, form in itertools.product(numbers, forms):
            key, value = rng.choice([(0, form(number)), (np.s_[:], [form(number), 2.0])])
            try:
                model[key] = value
            except (ValueError, OverflowError) as error:
                with pytest.raises(type(error)):
                    write(store, array, key, value)
            else:
                write(store, array, key, value)
            assert_array_equal(array[:], model, f"{value!r} as {dtype}")


def test_an_append_keeps_the_integers_of_a_list(store, name):
    ids = store.create_array(f"{name}/ids", (0, 2), "uint64")
    ids.append([2**63 + 1, 2**60 + 1])
    ids.append([[2**53 + 1, 2.0], np.array([2**63 + 3, 1], "u8"), [np.int64(2**60 + 1), 2**63]])
    wanted = [[2**63 + 1, 2**60 + 1], [2**53 + 1, 2], [2**63 + 3, 1], [2**60 + 1, 2**63]]
    assert ids[:].tolist() == wanted
    with pytest.raises(ValueError, match="exactly"):
        store.create_array(f"{name}/floats", 0, "float64").append([2**53 + 1, 0.5])


def test_a_transaction_copies_the_arrays_in_a_list(store, name):
    array, buffer = store.create_array(name, (2, 2), "int8"), np.ones(2, "int8")
    with store.transaction() as change:
        change.write(array, ..., [buffer, memoryview(buffer)])
        buffer[:] = 2
    assert (array[:] == 1).all()


def test_named_values_land_where_xarray_puts_them_or_are_refused(store, name):
    """All selected lengths are 2, so that no shape gives a mistake away."""
    array = store.create_array(name, (3, 3, 3), "int32", dims=DIMS)
    model, rng, accepted = xr.DataArray(np.zeros((3, 3, 3), "i4"), dims=DIMS), random.Random(0), 0
    for attempt in range(150):
        key = tuple(rng.choice([1, slice(0, 2), slice(None, None, -2), [2, 0]]) for _ in DIMS)
        target, is_outer = rng.choice([(array, False), (array.oindex, True), (array.vindex, False)])
        lists = [k for k in key if isinstance(k, list)]
        given = key
        if len(lists) > 1 and not is_outer:
            grids = iter(np.ix_(*lists))
            given = tuple(next(grids) if isinstance(k, list) else k for k in key)
        dims = model[key].dims
        fitting = []
        for order in itertools.permutations(dims, rng.randint(0, len(dims))):
            cells = np.arange(2 ** len(order)).reshape([2] * len(order)) + 10 * attempt
            value = xr.DataArray(cells, dims=order)
            try:
                target[given] = value
            except ValueError:
                continue
            model[key] = value
            fitting.append(order)
            assert_array_equal(array[...], model, f"{key} = {order}")
        assert len(fitting) == 1, (key, fitting)
        accepted += len(fitting[0]) > 1
    assert accepted > 25


def test_named_values_in_a_list_or_an_append_are_checked_too(store, name):
    array = store.create_array(name, (2, 2, 2), "int32", dims=DIMS)
    step = xr.DataArray([[1, 2], [3, 4]], dims=("y", "x"))
    for wrong in ([step.T, step.T], step.rename(y="time"), step.rename(x="y", y="other")):
        for write in WAYS:
            with pytest.raises(ValueError, match="transpose"):
                write(store, array, ..., wrong)
        with pytest.raises(ValueError, match="transpose"):
            array.append(wrong)
    assert array.append([step, step]) == range(2, 4)


@pytest.fixture
def run(store, name):
    run = store.create_group(name)
    run.create_array("time", 0, "int64", dims="time", attrs=HOURS)
    run.create_array("x", 2, "float64", dims="x")[:] = [1e6, 1e6 + 0.01]
    run.create_array("sst", (0, 2), "float32", dims=("time", "x"))
    run.append({"time": 0, "sst": [0, 0]})
    return run


def by_append(run, steps):
    run.append({"time": [6, 12], "sst": steps})


def by_resize(run, steps):
    run.resize(time={"time": [6, 12], "sst": steps})


def by_resize_and_write(run, steps):
    with run.transaction() as change:
        change.resize(run, time={"time": [6, 12]})
        change.write(run["sst"], np.s_[1:], steps)


@pytest.mark.parametrize("decoded", [True, False])
@pytest.mark.parametrize("add", [by_append, by_resize, by_resize_and_write])
def test_new_steps_must_have_the_labels_of_their_commit(run, add, decoded):
    times = np.datetime64("2027-01-06", "s") + np.array([6, 12], "m8[h]") if decoded else [6, 12]
    steps = xr.DataArray([[1, 2], [3, 4]], {"time": times, "x": run["x"][:]}, ("time", "x"))
    for wrong in (steps[::-1], steps[:, ::-1]):
        with pytest.raises(ValueError, match=r"reorder|differ"):
            add(run, wrong)
    assert run.sizes["time"] == 1
    add(run, steps)
    assert_array_equal(run["sst"][1:], steps)


def test_a_transaction_may_write_labels_after_their_cells(run):
    row = xr.DataArray([1, 2], {"x": [5.0, 7.0]})
    with pytest.raises(ValueError, match="reorder"), run.transaction() as change:
        change.write(run["sst"], 0, row)
        change.write(run["x"], np.s_[::-1], [5, 7])
    with run.transaction() as change:
        change.write(run["sst"], 0, row)
        change.write(run["x"], np.s_[::-1], [7, 5])
    assert run["sst"][0].tolist() == [1, 2]


@pytest.mark.parametrize("write", [assign, transact])
def test_values_do_not_commit_under_labels_that_changed_meanwhile(store, run, monkeypatch, write):
    row, compare = xr.DataArray([1, 2], {"x": run["x"][:]}), _labels._compare

    def relabel_after(*arguments):
        compare(*arguments)
        run["x"][:] = [5, 7]

    monkeypatch.setattr(_labels, "_compare", relabel_after)
    with pytest.raises(ValueError, match="reorder"):
        write(store, run["sst"], 0, row)
    assert run["sst"][0].tolist() == [0, 0]


def test_labels_that_differ_only_in_float64_are_told_apart(run):
    row = xr.DataArray([1, 2], {"x": run["x"][:]})
    run.delete("time")
    for add in (run["sst"].append, lambda value: run["sst"].__setitem__(0, value)):
        with pytest.raises(ValueError, match="reorder"):
            add(row[::-1])
        add(row)
        add(row.assign_coords(x=row.x.astype("f4")))


@pytest.mark.parametrize(
    "labels",
    [
        ["a", "bb"],
        np.array([6, 12], "m8[h]").astype("m8[ns]"),
        xr.date_range("2027", periods=2),
        xr.date_range("2027", periods=2, calendar="360_day", use_cftime=True),
    ],
)
def test_labels_of_any_kind_are_compared_unless_they_are_missing(store, name, url, labels):
    row = xr.DataArray([1.0, 2.0], {"x": labels}, "x", "v")
    upwell.to_upwell(row, url)
    run = store[name]
    with pytest.raises(ValueError, match="reorder"):
        run["v"][:] = row[::-1]
    run["v"][::-1] = row[::-1]
    run["x"][0] = np.ma.masked
    run["v"][:] = row[[1, 1]]
    assert run["v"][:].tolist() == [2, 2]


def test_the_comparison_of_a_handle_is_no_index(store, name):
    flags = store.create_array(name, 2, "U4")
    flags[:] = ["", "bad"]
    for other in ("", b"", np.str_(""), None, ["", ""], flags, store[name]):
        for mask in (flags == other, flags != other):
            with pytest.raises(TypeError, match="not its cells"):
                flags[mask] = "x"
    assert flags[:].tolist() == ["", "bad"]
    assert flags in ["", flags]
    assert flags not in ["", store[name]]
    assert (flags == np.array(["", "x"])).tolist() == [True, False]


@pytest.mark.parametrize(
    ("dtype", "encoding"),
    [
        ("f4", {}),
        ("f4", {"_FillValue": -5}),
        ("f8", {"dtype": "int16", "scale_factor": 0.5, "_FillValue": -32768}),
        ("i4", {"_FillValue": -1}),
        ("M8[s]", {}),
    ],
)
def test_masked_blocks_of_dask_read_back_as_xarray_computes_them(url, dtype, encoding):
    cells = np.ma.masked_equal([10, 999, 20], 999).astype(dtype)
    data = xr.Dataset({"v": ("time", lazily(cells))})
    upwell.to_upwell(data, url, encoding={"v": encoding})
    upwell.to_upwell(data, url, append_dim="time")
    upwell.to_upwell(data, url, region={"time": slice(2, 5)})
    stored = xr.open_dataset(url).v
    assert stored.isnull().values.tolist() == [False, True, False, True, False, False]
    assert_array_equal(stored[2:5], data.compute().v)


def test_a_masked_block_is_refused_if_nothing_can_say_so(store, name, url):
    with pytest.raises(ValueError, match="masked"):
        upwell.to_upwell(xr.Dataset({"v": ("x", lazily(np.ma.masked_equal([1, 2], 2)))}), url)
    assert name not in store


@pytest.mark.parametrize("options", [{"region": {"x": slice(0, 2)}}, {"mode": "a"}, {"mode": "r+"}])
def test_a_delayed_write_keeps_the_cells_of_its_call(store, name, url, options):
    upwell.to_upwell(xr.Dataset({"v": ("x", np.zeros(2))}), url)
    buffer = np.ones(2)
    pending = upwell.to_upwell(xr.Dataset({"v": ("x", buffer)}), url, compute=False, **options)
    buffer[:] = 2
    pending.compute()
    assert store[name]["v"][:].tolist() == [1, 1]


def test_integers_that_xarray_would_round_for_their_marker_are_refused(url):
    encoding = {"v": {"_FillValue": -1}}
    with pytest.raises(ValueError, match="cannot keep"):
        upwell.to_upwell(xr.Dataset({"v": ("x", [2**60 + 1])}), url, encoding=encoding)
    upwell.to_upwell(xr.Dataset({"v": ("x", [2**60])}), url, encoding=encoding)
    assert xr.open_dataset(url).v.item() == 2**60


def test_a_delayed_dataset_publishes_its_steps_once_it_is_computed(store, name, url):
    data = xr.Dataset({"v": ("time", da.ones(3))}, {"time": [0, 6, 12]})
    pending = upwell.to_upwell(data, url, compute=False)
    run = store[name]
    assert run.latest() is None
    pending.compute()
    assert run.latest() == 2
    run.unpublish(2)
    pending = upwell.to_upwell(data.rename(v="w"), url, mode="a", compute=False)
    assert run["w"].latest() is None
    pending.compute()
    assert (run["v"].latest(), run["w"].latest()) == (1, 1)


def test_a_marker_is_refused_while_unwritten_cells_would_read_as_zero(store, name):
    for number, shape in enumerate([(0, 2), (3, 2)]):
        array = store.create_array(f"{name}/{number}/v", shape, "int16")
        with pytest.raises(upwell.InvalidArgument, match="fill_value"):
            array.attrs["_FillValue"] = -99
    for written in (np.s_[:, 0], np.s_[:]):  # Even then, the next step may have gaps.
        array[written] = 1
        with pytest.raises(upwell.InvalidArgument, match="missing_value"):
            array.attrs["_FillValue"] = -99
    array.attrs["missing_value"] = -99
    store.create_array(f"{name}/floats", 2, "float32").attrs["_FillValue"] = -99
    store.create_array(f"{name}/declared", 2, "int16", fill_value=-99).attrs["_FillValue"] = -99
