"""Datasets through xarray and dask."""

import pickle
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import dask.array as da
import distributed
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from xarray.testing import assert_identical

import upwell

CHUNKS = {"time": 2, "y": 3, "x": 4}


def sample(start="2020-01-01", steps=4, freq="D", **calendar):
    time = xr.date_range(start, periods=steps, freq=freq, **calendar)
    sst = np.random.default_rng(steps).uniform(270, 300, (steps, 7, 9)).astype("f4")
    sst[:, 0, 0] = np.nan
    return xr.Dataset(
        {"sst": (("time", "y", "x"), sst, {"units": "K", "valid": np.array([0, 400], "i2")})},
        {"time": time, "y": np.arange(7.0), "x": np.arange(9), "depth": 0.5},
        {"title": "a run", "version": np.int16(3)},
    )


def stored(url, **options):
    return xr.open_dataset(url, engine="upwell", **options)


@pytest.mark.parametrize("leaf", ["run", "run.nc", "run.zarr"])
@pytest.mark.parametrize("opener", ["open_dataset", "open_datatree"])
def test_a_fresh_process_guesses_the_engine_from_the_url(url, leaf, opener):
    upwell.to_upwell(sample(), f"{url}/{leaf}")
    script = f"import sys, xarray; print(xarray.{opener}(sys.argv[1]).attrs['title'])"
    command = [sys.executable, "-c", script, f"{url}/{leaf}"]
    assert subprocess.run(command, capture_output=True, text=True).stdout == "a run\n"


def failing(dataset):
    """Its last step cannot be computed."""

    def compute(block, block_id=None):
        if block_id[0] == dataset.sizes["time"] - 1:
            raise ZeroDivisionError
        return block

    cells = dataset.sst.chunk(time=1).data
    return dataset.assign(sst=dataset.sst.copy(data=cells.map_blocks(compute, meta=cells._meta)))


@pytest.mark.parametrize("chunks", [None, {"time": 3, "y": 2, "x": 5}])
@pytest.mark.parametrize("calendar", ["standard", "360_day"])
def test_a_dataset_comes_back_as_written(url, chunks, calendar):
    dataset = sample(calendar=calendar).assign(
        wet=("y", np.arange(7) > 2),
        label=("x", np.array(["é" * n for n in range(9)], object)),
        code=("x", np.array([b"ab"] * 9)),
        grade=("y", np.array([b"a"] * 7)),
        lead=("y", pd.to_timedelta(np.arange(7), "h")),
        seen=("y", pd.to_datetime([None, *["2001-02-03T04:05:06.789"] * 6])),
        wave=("y", np.arange(7) * 1j),
        crs=((), 1, {"name": "plain"}),
        run="control",
    )
    upwell.to_upwell(dataset.chunk(chunks) if chunks else dataset, url, chunks=CHUNKS)
    result = stored(url)
    assert_identical(result, dataset)
    assert result.sst.attrs["valid"].dtype == np.int16
    assert list(result.data_vars) == list(dataset.data_vars)


def test_encodings_of_real_files_are_kept(url):
    dataset = sample().assign(flags=("y", np.arange(249, 256, dtype="u1")))
    dataset.flags.encoding = {"dtype": "i1", "_Unsigned": "true"}
    dataset.time.encoding = {"units": "seconds since 0001-01-01", "calendar": "gregorian"}
    upwell.to_upwell(dataset, url)
    assert_identical(stored(url), dataset)


def test_one_array_opens_as_a_dataset(url, name, ocean):
    assert_identical(stored(url), xr.Dataset({name: (ocean.dims, ocean[:])}))


def test_groups_open_as_a_tree(url):
    upwell.to_upwell(sample(), f"{url}/ocean")
    assert_identical(xr.open_datatree(url, engine="upwell")["ocean"].to_dataset(), sample())


points = xr.DataArray([5, 0, 5], dims="point")


@pytest.mark.parametrize(
    "selection",
    [
        {"time": -1, "x": slice(None, None, -2)},
        {"time": [3, 0, 1], "x": [-1, 2], "y": 4},
        {"y": points, "x": points + 1},
        {"y": points, "x": points, "time": slice(None, None, -1)},
        {"y": points[:1], "x": points[:1], "time": slice(1, 4, 2)},
        {"y": points * 0, "x": points * 0},
        {"y": xr.DataArray([[1, 2], [3, 4]], dims=("a", "b")), "time": 0},
        {"y": [], "x": slice(4, 2)},
    ],
)
def test_lazy_selections_match_though_the_dataset_grows(url, selection):
    upwell.to_upwell(sample(), url, chunks=CHUNKS)
    lazy = pickle.loads(pickle.dumps(stored(url)))
    upwell.to_upwell(sample("2020-02-01"), url, append_dim="time")
    assert_identical(lazy.isel(selection), sample().isel(selection))
    assert_identical(lazy.sst.isel(selection).T, sample().sst.isel(selection).T)


def test_nothing_is_replaced_unless_told_and_never_by_half(store, url):
    upwell.to_upwell(sample(), url)
    with pytest.raises(upwell.AlreadyExists, match="mode='w'"):
        upwell.to_upwell(sample(steps=2), url)
    with pytest.raises(ZeroDivisionError):
        upwell.to_upwell(failing(sample(steps=3)), url, mode="w")
    assert_identical(stored(url), sample())
    upwell.to_upwell(stored(url, chunks={}).isel(time=[0]), url, mode="w")
    assert_identical(stored(url), sample().isel(time=[0]))


@pytest.mark.parametrize("encoding", [{}, {"time": {"units": "days since 2020-01-01"}}])
@pytest.mark.parametrize("calendar", ["standard", "noleap"])
def test_six_hours_stay_six_hours_on_append(url, encoding, calendar):
    first = sample(calendar=calendar)
    later = sample("2020-01-05", 5, "6h", calendar=calendar)
    later.time.encoding["units"] = "hours since 2020-01-05"
    upwell.to_upwell(first, url, encoding=encoding, chunks=CHUNKS)
    units = stored(url).time.encoding["units"]
    added = upwell.to_upwell(later.transpose("x", "time", "y").chunk(x=5), url, append_dim="time")
    assert added == range(4, 9)
    assert_identical(stored(url), xr.concat([first, later], "time"))
    assert stored(url).time.encoding["units"] == units


def test_undecoded_times_and_their_bounds_are_converted_on_append(url):
    def raw(units, times):
        attrs = {"units": units, "bounds": "edges"}
        edges = [[t, t + 1.0] for t in times]
        return xr.Dataset({"edges": (("time", "two"), edges)}, {"time": ("time", times, attrs)})

    upwell.to_upwell(raw("hours since 2020-01-01", [0.0]), url)
    upwell.to_upwell(raw("days since 2020-01-02", [0.5]), url, append_dim="time")
    assert stored(url, decode_times=False).edges.values.tolist() == [[0, 1], [36, 60]]


PACKED = {
    "sst": {"dtype": "int16", "scale_factor": 0.01, "add_offset": 280.0, "_FillValue": -32768},
    "time": {"units": "days since 2020-01-01", "dtype": "int32"},
}
LATER = sample("2020-02-01")


@pytest.mark.parametrize(
    "bad",
    [
        sample("2020-02-01", freq="6h"),
        sample("2020-02-01", calendar="360_day"),
        LATER.assign_coords(time=np.arange(4)),
        LATER.isel(y=slice(None, None, -1)),
        LATER.isel(x=slice(1, None)),
        LATER.assign_coords(depth=5.0),
        LATER.drop_vars("time"),
        LATER.assign(more=LATER.sst),
        LATER.assign(sst=LATER.sst.assign_attrs(units="degC")),
        (LATER * 10).chunk(),
        failing(LATER),
    ],
)
def test_an_append_that_cannot_be_right_changes_nothing(url, bad):
    upwell.to_upwell(sample(), url, encoding=PACKED)
    before = stored(url).load()
    with pytest.raises((ValueError, ZeroDivisionError)):
        upwell.to_upwell(bad, url, append_dim="time")
    assert_identical(stored(url), before)


def test_an_append_is_packed_as_the_stored_steps(url):
    upwell.to_upwell(sample(), url, encoding=PACKED)
    upwell.to_upwell(LATER, url, append_dim="time")
    np.testing.assert_allclose(stored(url).sst[4:], LATER.sst, atol=0.006)


def test_values_that_do_not_fit_their_packing_are_refused(store, name, url):
    with pytest.raises(ValueError, match="cannot keep"):
        upwell.to_upwell(sample() * 10, url, encoding=PACKED)
    assert name not in store


def test_an_append_takes_blocks_that_do_not_line_up_with_chunks(url):
    upwell.to_upwell(sample(steps=0), url)
    upwell.to_upwell(LATER.chunk(time=1, y=4), url, append_dim="time")
    assert_identical(stored(url), LATER)


def test_clients_that_append_at_once_keep_their_labels(url):
    parts = [sample(f"20{year}-01-01", year - 9) for year in range(10, 15)]
    options = {"append_dim": "time", "repeat_labels": True}  # They come in any order.
    with ThreadPoolExecutor(5) as pool:
        list(pool.map(lambda part: upwell.to_upwell(part, url, **options), parts))
    assert_identical(stored(url).sortby("time"), xr.concat(parts, "time"))


@pytest.mark.parametrize("atomic", [True, False])
def test_regions_fill_a_frame_however_they_line_up(url, atomic):
    whole = sample(steps=5)
    frame = whole.assign(sst=whole.sst.copy(data=da.zeros(whole.sst.shape, dtype="f4")))
    upwell.to_upwell(frame, url, chunks=CHUNKS, compute=False)
    assert stored(url).sst.isnull().all()
    upwell.to_upwell(whole.isel(x=slice(0, 5)), url, region={"x": slice(0, 5)}, atomic=atomic)
    rest = whole.isel(x=slice(5, 9)).chunk(time=3, y=2)
    upwell.to_upwell(rest, url, region="auto", atomic=atomic, compute=False).compute()
    assert_identical(stored(url), whole)


@pytest.mark.parametrize(
    ("bad", "region"),
    [
        (sample(steps=2), {"time": slice(1, 3)}),
        (sample(steps=2), {"time": slice(0, 3)}),
        (sample(steps=2).drop_vars("time"), {"time": slice(3, 5)}),
        (sample(steps=2).isel(y=slice(None, None, -1)), {"time": slice(0, 2)}),
        (sample(steps=2, freq="2D"), "auto"),
        (failing(sample(steps=2)), "auto"),
    ],
)
def test_a_region_that_cannot_be_right_changes_nothing(url, bad, region):
    upwell.to_upwell(sample(), url)
    with pytest.raises((ValueError, ZeroDivisionError)):
        upwell.to_upwell(bad, url, region=region)
    assert_identical(stored(url), sample())


def test_a_rolling_dataset_opens_after_a_drop(store, name, url):
    upwell.to_upwell(sample(), url)
    store[name].drop(time=slice(0, 2))
    kept = {"time": slice("2020-01-03", None)}
    assert_identical(stored(url).sel(kept), sample().sel(kept))
    with pytest.raises(upwell.Dropped):
        stored(url).load()


def test_a_snapshot_opens_by_name_or_by_handle(store, name, url):
    upwell.to_upwell(sample(), url)
    frozen = store[name].snapshot(name)
    upwell.to_upwell(sample(steps=1), url, mode="w")
    assert_identical(stored(url, snapshot=name), sample())
    assert_identical(stored(frozen, chunks={}), sample())
    store.delete_snapshot(name)


@pytest.mark.parametrize("opener", [xr.open_dataset, xr.open_datatree])
@pytest.mark.parametrize("by_url", [True, False])
def test_dask_never_takes_an_earlier_opening_for_a_new_one(ocean, url, opener, by_url):
    def cells():
        return opener(url if by_url else ocean, engine="upwell", chunks={})[ocean.name]

    earlier = cells().persist()
    ocean[...] = ocean[...] + 1
    assert (cells() - earlier).min() == 1


def test_a_group_inside_a_dataset_opens_by_its_path(url):
    upwell.to_upwell(sample(), f"{url}/inner")
    assert_identical(stored(url, group="/inner"), sample())


def test_workers_in_other_processes_read_and_write(url):
    with distributed.Client(n_workers=2, threads_per_worker=2, dashboard_address=None):
        upwell.to_upwell(sample().chunk(time=3, x=5), url, chunks=CHUNKS)
        upwell.to_upwell(LATER.chunk(y=2), url, append_dim="time")
        upwell.to_upwell(stored(url, chunks={}), f"{url}/copy", compute=False).compute()
        lazy = stored(f"{url}/copy", chunks={})
        upwell.to_upwell(lazy, f"{url}/copy", mode="w", compute=False).compute()
        result = stored(f"{url}/copy", chunks={}).compute()
    assert_identical(result, xr.concat([sample(), LATER], "time"))


def test_the_modes_and_errors_that_zarrs_users_know(store, name):
    url = store.url(name)
    with pytest.raises(FileNotFoundError):
        xr.open_dataset(url)
    data = xr.Dataset({"u": ("time", [1.0, 2.0]), "depth": 5.0}, {"time": [0, 1]})
    upwell.to_upwell(data, url)
    upwell.to_upwell((data * 2).assign_attrs(title="unused"), url, mode="r+")
    with pytest.raises(ValueError, match="has no arrays"):
        upwell.to_upwell(data.assign(v=data.u), url, mode="r+")
    upwell.to_upwell(data.assign_coords(time=[2, 3]), url, mode="a-", append_dim="time")
    want = xr.Dataset({"u": ("time", [2.0, 4, 1, 2]), "depth": 10.0}, {"time": range(4)})
    xr.testing.assert_identical(xr.load_dataset(url), want)
