"""`to_upwell(upsert=...)`, for a bulletin that overwrites some days and adds others."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from numpy.testing import assert_array_equal
from xarray.testing import assert_identical

import upwell


def bulletin(days, value):
    times = pd.Timestamp("2027-01-01") + pd.to_timedelta(list(days), "D")
    sst = np.add.outer(list(days), [value, value + 0.5])
    return xr.Dataset(
        {"sst": (("time", "x"), sst), "ice": (("x", "time"), sst.T)}, {"time": times, "x": [1, 2]}
    )


def stored(url):
    ds = xr.load_dataset(url, published=True)
    assert_array_equal(ds.sst, ds.ice.T)
    return [*zip((ds.time.dt.day - 1).values.tolist(), ds.sst[:, 0].values.tolist(), strict=True)]


@pytest.mark.parametrize("lazy", [False, True])
@pytest.mark.parametrize("days", [[2, 3, 4], [1, 2], [4, 5], [4, 3, 0, 5, 1], []])
def test_it_overwrites_the_times_that_exist_and_appends_the_rest(url, days, lazy):
    assert upwell.to_upwell(bulletin(range(4), 100), url, upsert="time") == range(4)
    data, length = bulletin(days, 200), max([3, *days]) + 1
    added = upwell.to_upwell(data.chunk(time=2) if lazy else data, url, upsert="time")
    assert added == range(4, length)
    assert stored(url) == [(day, day + (200 if day in days else 100)) for day in range(length)]


def test_a_refused_one_changes_nothing(store, name, url):
    upwell.to_upwell(bulletin(range(3), 100), url)
    store[name].drop(time=0)
    before, good = xr.load_dataset(url, published=True), bulletin([2, 3], 200)

    def fail_last(block):
        return 1 // 0 if block.max() > 203 else block

    failing = good.sst.chunk(time=1).data.map_blocks(fail_last, meta=good.sst.values)
    for error, words, data, options in [
        (ValueError, "twice", bulletin([2, 2, 3], 200), {}),
        (ValueError, "differs", good.assign_coords(x=[1, 3]), {}),
        (ValueError, "lacks.*ice", good[["sst"]], {}),
        (ValueError, "needs that coordinate", good.drop_vars("time"), {}),
        (ValueError, "cannot be combined", good, {"append_dim": "time"}),
        (ValueError, "upsert='day' is none", good, {"upsert": "day"}),
        (TypeError, "names a dimension", good, {"upsert": True}),
        (upwell.Dropped, "step 0", bulletin(range(4), 200), {}),
        (ZeroDivisionError, "zero", good.assign(sst=(good.sst.dims, failing)), {}),
    ]:
        with pytest.raises(error, match=words):
            upwell.to_upwell(data, url, **{"upsert": "time"} | options)
        assert_identical(xr.load_dataset(url, published=True), before)


def test_it_publishes_steps_that_were_withdrawn_or_only_labelled(store, name, url):
    upwell.to_upwell(bulletin(range(4), 100), url)
    store[name].unpublish(2)
    upwell.to_upwell(bulletin(range(1, 5), 200), url, upsert="time")
    assert stored(url) == [(0, 100), (1, 201), (2, 202), (3, 203), (4, 204)]
    times = store[name]["time"]
    store[name].resize(time={"time": [2 * times[4] - times[3]]})
    upwell.to_upwell(bulletin([5], 300), url, upsert="time")
    assert stored(url)[4:] == [(4, 204), (5, 305)]


def test_each_run_of_a_tree_goes_by_its_own_times(url):
    upwell.to_upwell(xr.DataTree.from_dict({"a": bulletin([0], 0), "b": bulletin([0, 1], 0)}), url)
    tree = xr.DataTree.from_dict(dict.fromkeys("ab", bulletin([1, 2], 10)))
    upwell.to_upwell(tree, url, upsert="time")
    assert stored(f"{url}/a") == stored(f"{url}/b") == [(0, 0), (1, 11), (2, 12)]


def test_rivals_commit_whole_and_repeat_no_time(store, name, url):
    upwell.to_upwell(bulletin([0], 0), url)

    def issue(writer):
        for last in range(1, 6):
            upwell.to_upwell(bulletin(range(last + 1), 100 * writer), url, upsert="time")
            values = store[name]["sst"][: last + 1, 0] - np.arange(last + 1)
            assert len(set(values[:2])) == 1

    with ThreadPoolExecutor() as pool:
        list(pool.map(issue, range(1, 4)))
    days, values = np.transpose(stored(url))
    assert days.tolist() == [*range(6)] and len(set(values - days)) == 1


def test_it_relabels_no_variable_that_it_leaves_alone(url):
    upwell.to_upwell(bulletin([0, 1], 0).assign_coords(place=("time", [5, 6])), url)
    moved = bulletin([1], 10).assign_coords(place=("time", [7]))
    with pytest.raises(ValueError, match=r"also labels .*ice"):
        upwell.to_upwell(moved[["sst"]], url, upsert="time")
    upwell.to_upwell(moved, url, upsert="time")
    upwell.to_upwell(moved[["sst"]] + 1, url, upsert="time")
    last = xr.load_dataset(url).isel(time=1, x=0)
    assert (last.place, last.ice, last.sst) == (7, 11, 12)


def two_variables(times, value):
    cells = "time", np.full(len(times), value)
    return xr.Dataset({"sst": cells, "ssh": cells}, {"time": [*times]})


@pytest.mark.parametrize("how", [{"upsert": "time"}, {"region": "auto"}])
@pytest.mark.parametrize("twin", ["dropped", "withdrawn"])
def test_a_time_means_its_one_live_step(store, name, url, how, twin):
    upwell.to_upwell(two_variables(range(8), 0.0), url)
    run = store[name]
    if twin == "dropped":
        run.retain(steps=4)
        run["time"][0] = time = 4
    else:
        run.unpublish(3)
        upwell.to_upwell(two_variables([3, time := 6], 0.0), url, append_dim="time")
    upwell.to_upwell(two_variables([time], 1.0), url, **how)
    assert run["sst"][4] == 1


@pytest.mark.parametrize("times", [[1, 2], [1, 2, 3], [2, 3], [1, 3]])
def test_an_upsert_takes_steps_that_one_variable_has_withdrawn(store, name, url, times):
    upwell.to_upwell(two_variables(range(3), 0.0), url)
    store[name]["ssh"].unpublish(1)
    upwell.to_upwell(given := two_variables(times, 1.0), url, upsert="time")
    assert store[name]["time"][:].tolist() == [*range(times[-1] + 1)]
    assert np.flatnonzero(store[name]["sst"][:]).tolist() == times
    xr.testing.assert_equal(xr.load_dataset(url, published=True).isel(time=slice(1, None)), given)


def test_an_upsert_follows_variables_that_withdrew_from_different_steps(store, name, url):
    upwell.to_upwell(two_variables(range(4), 0.0), url)
    store[name]["ssh"].unpublish(1)
    store[name]["sst"].unpublish(2)
    upwell.to_upwell(given := two_variables([1, 5], 1.0), url, upsert="time")
    xr.testing.assert_equal(xr.load_dataset(url, published=True).isel(time=slice(1, None)), given)
