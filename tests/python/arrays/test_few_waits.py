"""Calls on many variables or steps wait for the cluster a few times, and keep all their checks."""

import numpy as np
import pytest
import xarray as xr

import upwell
from upwell import _native, to_upwell
from upwell._xarray import storing
from upwell._xarray.cells import LazyCells

MANY_STEPS = 5000


def forecast(variables, steps=4):
    cells = np.random.default_rng(0).integers(100, size=(variables, steps, 3)).astype("f4")
    data = {f"v{v}": (("time", "x"), own) for v, own in enumerate(cells)}
    return xr.Dataset(data, {"time": xr.date_range("2027-01-01", periods=steps), "x": [1, 2, 4]})


@pytest.fixture
def lone_reads(monkeypatch):
    names, usual = [], LazyCells._read

    def read(cells, key):
        names.append(cells.handle.name.rpartition("/")[2])
        return usual(cells, key)

    monkeypatch.setattr(LazyCells, "_read", read)
    return names


@pytest.mark.parametrize("pick", [{}, {"time": 2}, {"time": -1, "x": 0}, {"x": slice(0, 3, 2)}])
def test_a_dataset_opens_and_loads_without_a_read_for_each_variable(url, lone_reads, pick):
    data = forecast(300)
    packed = {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -1}
    to_upwell(data, url, encoding={"v1": packed})
    xr.testing.assert_equal(xr.open_dataset(url).isel(pick).compute(), data.isel(pick))
    assert lone_reads == []


def test_a_tree_does_too(url, lone_reads):
    tree = xr.DataTree.from_dict({f"m{m}": forecast(2, steps=m + 1) for m in range(5)})
    to_upwell(tree, url)
    xr.testing.assert_equal(xr.open_datatree(url).load(), tree)
    assert lone_reads == []


def test_lists_and_large_reads_are_made_alone(url, lone_reads):
    data = forecast(2).assign(wide=("y", np.arange(1.1e6)), short=("z", [7, 8]))
    to_upwell(data, url)
    xr.testing.assert_equal(xr.open_dataset(url).isel(x=[2, 0]).load(), data.isel(x=[2, 0]))
    assert sorted(lone_reads) == ["v0", "v1", "wide"]


def test_a_failed_load_leaves_no_cells_for_a_later_read(store, name, url):
    to_upwell(forecast(3), url)
    opened = xr.open_dataset(url)
    store[f"{name}/v0"].drop(time=slice(0, 1))
    with pytest.raises(upwell.Dropped):
        opened.load()
    store[f"{name}/v2"][...] = -1
    assert (opened.v2.values == -1).all()


def test_a_load_refuses_steps_that_have_got_other_times(store, name, url):
    data = forecast(3)
    to_upwell(data, url)
    opened = xr.open_dataset(url)
    store[name].unpublish(3)
    earlier = data.isel(time=[3]).assign_coords(time=data.time[3:] - np.timedelta64(1, "h"))
    assert to_upwell(earlier, url, append_dim="time") == range(3, 4)
    xr.testing.assert_equal(opened.isel(time=2).load(), data.isel(time=2))
    with pytest.raises(upwell.Dropped, match="open it again"):
        opened.isel(time=3).load()


@pytest.mark.parametrize("pick", [{}, {"x": 0}, {"x": [2, 0]}])
def test_a_stream_takes_the_variables_of_a_sample_together(url, lone_reads, pick):
    data, picks = forecast(300), [{"time": step} | pick for step in (2, 0, 2)]
    to_upwell(data, url)
    for own, sample in zip(picks, xr.open_dataset(url).upwell.stream(picks), strict=True):
        xr.testing.assert_equal(sample, data.isel(own))
    assert lone_reads == []


def test_such_a_stream_sees_overwrites_drops_and_restarts(store, name, url):
    data = forecast(3)
    to_upwell(data, url)
    streams = [xr.open_dataset(url).upwell.stream([{"time": step}] * 2) for step in (0, 1, 3)]
    for samples in streams:
        next(samples)
    store[f"{name}/v1"].drop(time=slice(0, 1))
    store[f"{name}/v2"][1] = -1
    store[name].unpublish(3)
    earlier = data.isel(time=[3]).assign_coords(time=data.time[3:] - np.timedelta64(1, "h"))
    to_upwell(earlier, url, append_dim="time")
    with pytest.raises(upwell.Dropped, match="dropped"):
        next(streams[0])
    assert (next(streams[1]).v2 == -1).all()
    with pytest.raises(upwell.Dropped, match="open it again"):
        next(streams[2])


def test_small_arrays_share_commits(url, monkeypatch):
    commits, usual = [], storing.commit
    monkeypatch.setattr(storing, "commit", lambda *args: commits.append(usual(*args)))
    data = forecast(600)
    to_upwell(data, url)
    assert len(commits) == 2
    xr.testing.assert_equal(xr.load_dataset(url), data)


def test_a_listed_array_opens_in_the_snapshot_that_is_asked_for(store, name):
    array = store.create_array(name, (1,), "i4")
    with array.snapshot() as frozen:
        array.resize(5)
        sessions = {(5,): array._session, (1,): frozen._session}
        for lister in sessions.values():
            (info,) = lister.list(name).arrays
            for shape, opener in sessions.items():
                assert tuple(opener.open_array(info).info().spec.shape) == shape


def test_a_batch_refuses_what_is_no_read():
    with pytest.raises((TypeError, RuntimeError)):
        _native.read_each([("sst", 0, np.dtype("f4"), False)])


@pytest.mark.parametrize(
    ("dtype", "first"), [("i8", 2**60), ("i4", -9000), ("u8", 2**63 - 2000), ("f8", 0.5)]
)
def test_a_long_run_still_refuses_a_repeated_label_and_restarts(store, name, dtype, first):
    labels = np.array([first + 2 * step for step in range(MANY_STEPS + 9)], dtype)
    group = store.create_group(name)
    group.create_array("time", (0,), dtype, dims=("time",))
    group.create_array("v", (0,), "i4", dims=("time",))

    def append(*times):
        return group.append({"time": np.array(times, dtype), "v": np.ones(len(times), "i4")})

    append(*np.roll(labels[:MANY_STEPS], 100))  # The greatest is not the last.
    new = labels[MANY_STEPS:]
    for repeat in ([labels[0]], [labels[MANY_STEPS - 1]], new[[0, 0]], [new[0], labels[7]]):
        with pytest.raises(ValueError, match="twice"):
            append(*repeat)
    assert append(labels[5] + 1) == range(MANY_STEPS, MANY_STEPS + 1)
    assert append(*new[:3]) == range(MANY_STEPS + 1, MANY_STEPS + 4)
    group.unpublish(MANY_STEPS + 2)
    assert append(new[5]) == range(MANY_STEPS + 4, MANY_STEPS + 5)  # It passes them over.
    assert append(new[1]) == range(MANY_STEPS + 2, MANY_STEPS + 3)
