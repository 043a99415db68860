"""A reduction takes each cell's own weight, label and packing, all of one version."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr

import upwell


def seen_during(change, read):
    with ThreadPoolExecutor() as pool:
        change(0)
        changing, seen = pool.submit(lambda: [change(turn) for turn in range(150)]), set()
        while not changing.done():
            seen.add(round(float(read()), 6))
        changing.result()
    return seen


@pytest.mark.parametrize("steps_per_chunk", [1, 5])
def test_weights_stay_with_their_cells_if_time_is_last(store, name, steps_per_chunk):
    cells, weights = np.random.default_rng(1).random((2, 40, 6))
    layout = {"chunks": (5, steps_per_chunk), "partition": ["station"]}
    array = store.create_array(name, cells.shape, "f8", dims=("station", "time"), **layout)
    array[:] = cells
    got = array.reduce("sum", "time", weights=weights)
    np.testing.assert_allclose(got, (cells * weights).sum(axis=1))


def test_large_packed_chunks_give_the_same_bits_in_any_partition(store, name):
    cells = np.random.default_rng(1).normal(285, 0.1, (8, 1000, 1000)).astype("f4")
    area, results = np.cos(np.linspace(-1.5, 1.5, 1000))[:, None], []
    for dim in ("y", "time"):
        layout = {"dims": ("time", "y", "x"), "partition": [dim]}
        array = store.create_array(f"{name}/{dim}-cut", cells.shape, "f4", **layout)
        array[:] = cells
        asked = [(how, np.s_[:stop]) for how in ("sum", "std") for stop in range(2, 9)]
        results.append([array.reduce(how, index=index, weights=area) for how, index in asked])
    assert results[0] == results[1]


def test_cells_are_unpacked_by_the_attributes_of_their_version(store, name):
    array = store.create_array(name, (64, 2), "i2", chunks=(4, 2))

    def recode(turn):
        with store.transaction() as change:
            change.set_attrs(array, {"add_offset": turn})
            change.write(array, ..., 10 - turn)

    assert seen_during(recode, lambda: array.reduce("mean")) == {10}


def test_weights_go_by_the_labels_of_the_cells_version(store, name):
    degrees = np.array([-60.0, 0, 60])
    arrays = [store.create_array(f"{name}/{one}", 3, "f8", dims="lat") for one in ("v", "lat")]

    def turn_round(turn):
        with store.transaction() as change:
            for array in arrays:
                change.write(array, ..., degrees[:: (-1) ** turn])

    north = xr.DataArray([0, 0, 1], {"lat": degrees})
    assert seen_during(turn_round, lambda: arrays[0].reduce("mean", weights=north)) == {60}


def test_stored_weights_are_of_that_version_by_any_address(store, name):
    cells, weights = (store.create_array(f"{name}/{one}", 4, "f8", dims="x") for one in "vw")
    same = upwell.connect(store.address.split(",")[-1])[weights.name]

    def rescale(turn):
        with store.transaction() as change:
            change.write(cells, ..., turn + 1)
            change.write(weights, ..., 1 / (turn + 1))

    assert seen_during(rescale, lambda: cells.reduce("sum", weights=same)) == {4}


def test_arrays_at_the_top_level_lend_each_other_no_labels(store, name):
    dim = f"{name}-lat"
    store.create_array(dim, 2, "f8", dims=dim)[:] = [20, 10]
    array = store.create_array(name, 2, "f8", dims=dim)
    array[:] = [1, 2]
    assert array.reduce("sum", weights=xr.DataArray([1, 0], {dim: [10.0, 20.0]})) == 1


def test_weights_of_an_open_dataset_keep_to_its_labels(store, name, url):
    lat = {"lat": [0, 30, 60]}
    upwell.to_upwell(xr.Dataset({"sst": ("lat", [1.0, 2, 3])}, lat), f"{url}/run")
    upwell.to_upwell(xr.Dataset({"area": ("lat", [1.0, 0, 0])}, lat), f"{url}/grid")
    sea, area = store[name], xr.open_dataset(f"{url}/grid").area

    def store_grid(lats, areas):
        with store.transaction() as change:
            change.write(sea["grid/lat"], ..., lats)
            change.write(sea["grid/area"], ..., areas)

    store_grid([60, 30, 0], [0, 0, 1])
    with pytest.raises(upwell.Dropped, match="lat"):
        sea["run/sst"].reduce("mean", weights=area)
    store_grid([0, 30, 60], [0, 1, 0])
    assert sea["run/sst"].reduce("mean", weights=area) == 2


def test_weights_of_the_same_run_follow_an_append_during_the_call(store, name, monkeypatch):
    run = store.create_group(name)
    sst, depth = (run.create_array(last, (0, 2), "f8", dims=("time", "x")) for last in "ab")
    run.append({"a": [1, 3], "b": [1, 1]})
    take_snapshot = upwell._weighing._snapshot_of

    def append_first(*args):
        run.append({"a": [4, 8], "b": [3, 1]})
        return take_snapshot(*args)

    monkeypatch.setattr(upwell._weighing, "_snapshot_of", append_first)
    assert sst.reduce("mean", "x", weights=depth).tolist() == [2, 5]


@pytest.mark.parametrize("older", ["weights", "cells", "both"])
def test_weights_of_another_version_of_the_group_go_by_their_labels(store, name, url, older):
    data = xr.Dataset(
        {"sst": ("lat", [1.0, 2, 3]), "south": ("lat", [1.0, 0, 0])}, {"lat": [-60, 0, 60]}
    )
    upwell.to_upwell(data, url)
    with store[name].snapshot() as before:
        upwell.to_upwell(data.sortby("lat", ascending=False), url, mode="w")
        with store[name].snapshot() as after:
            pairs = {"weights": (store[name], before), "cells": (before, store[name])}
            cells, weights = pairs.get(older, (after, before))
            assert cells["sst"].reduce("mean", weights=weights["south"]) == 1


@pytest.fixture
def sea(store, name, url):
    data = xr.Dataset(
        {"sst": ("lat", [1.0, 2, 3]), "south": ("lat", [1.0, 0, 0])}, {"lat": [-60, 0, 60]}
    )
    upwell.to_upwell(data, f"{url}/sea")
    upwell.to_upwell(data.sortby("lat", ascending=False), f"{url}/flipped")
    return store[f"{name}/sea"]


def test_a_snapshot_of_one_array_goes_by_its_labels_while_they_are_the_same(store, name, sea):
    with sea["south"].snapshot() as south, sea["sst"].snapshot() as sst:
        sea["south"][:] = 1
        sea["sst"].unpublish(0)
        for cells in (sea["sst"], sst, store[f"{name}/flipped/sst"]):
            assert cells.reduce("mean", weights=south) == 1
        assert sst.reduce("mean", weights=store[f"{name}/flipped/south"]) == 1


@pytest.mark.parametrize("older", ["sst", "south"])
@pytest.mark.parametrize("way", ["replaced", "written", "moved in"])
def test_a_snapshot_of_one_array_is_refused_once_its_labels_have_changed(
    store, name, url, sea, older, way
):
    with sea[older].snapshot() as old:
        if way == "replaced":
            upwell.to_upwell(xr.load_dataset(f"{url}/flipped"), f"{url}/sea", mode="w")
        elif way == "written":
            sea["lat"][:] = [60, 0, -60]
        else:
            sea.delete("lat")
            store.rename(f"{name}/flipped/lat", f"{name}/sea/lat")
        pair = {last: store[f"{name}/sea/{last}"] for last in ("sst", "south")} | {older: old}
        with pytest.raises(ValueError, match="snapshot of its group"):
            pair["sst"].reduce("mean", weights=pair["south"])


def test_a_snapshot_of_one_array_outlasts_new_labels_of_another_dimension(store, name, sea):
    sea.create_array("time", 0, "i8", dims="time")
    heat = sea.create_array("heat", (0, 3), "f8", dims=("time", "lat"))
    sea.append({"time": [0, 6], "heat": [[1, 2, 3]] * 2})
    with heat.snapshot() as old:
        sea.unpublish(1)
        sea.append({"time": 3, "heat": [4, 5, 6]})
        assert old.reduce("mean", "lat", weights=store[f"{name}/flipped/south"]).tolist() == [1, 1]
