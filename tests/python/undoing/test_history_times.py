"""A time is answered with the cells of that time, or refused with the nearest moments."""

import re
import time

import numpy as np
import pytest

import upwell
from upwell import _history


def make(store, path, value=7):
    array = store.create_array(path, (2, 4), "int32", dims=("time", "x"))
    array[:] = value
    return array


def assert_refused(store, name, at, match="reaches back only to"):
    for call in (store.open, store.revert):
        with pytest.raises(upwell.NotFound, match=match) as refusal:
            call(name, at=at)
    return str(refusal.value)


@pytest.mark.parametrize("shuffled", [False, True])
def test_a_station_among_hundreds_is_put_back(store, name, shuffled):
    series = store.create_array(f"{name}/level", (10, 400), "int32", dims=("time", "station"))
    stations = np.random.default_rng(0).permutation(400) if shuffled else np.arange(400)
    for station in stations[:150]:
        series[:, station] = station
    assert store.history(name) == []
    before, then = series[...], time.time()
    series[:, stations[120]] = -1
    store.revert(name, at=then)
    np.testing.assert_array_equal(series, before)


def test_a_time_within_a_shared_moment_is_refused_and_the_moment_named(store, name):
    array, times = make(store, name, 0), []
    for value in range(1, 40):
        times.append(time.time())
        array[:] = value
    refused = []
    for value, then in enumerate(times):
        try:
            assert store.open(name, at=then)[0, 0] == value
        except upwell.NotFound:
            refused.append(value)
    assert min(refused) >= 8
    message = assert_refused(store, name, times[refused[-1]], "share one moment")
    named = [store.open(name, at=at)[0, 0] for at in re.findall(r"\d{4}-\S+Z", message)]
    assert max(set(range(refused[-1])) - set(refused)) in named


def test_one_cell_that_is_overwritten_again_has_both_times(store, name):
    array = make(store, name)
    array[0, 0] = 1
    then = time.time()
    array[0, 0] = 2
    assert store.open(name, at=then)[0, 0] == 1


def test_a_neighbours_burst_takes_no_steps_away(store, name):
    busy, calm = make(store, f"{name}/m0/sst"), make(store, f"{name}/m1/sst")
    for value in range(12):
        busy[:] = value
    calm.append(np.ones(4))
    then = time.time()
    calm[0] = -1
    later = time.time()
    busy[:] = 0
    assert store.open(f"{name}/m1/sst", at=later)[:, 0].tolist() == [-1, 7, 1]
    store.revert(f"{name}/m1", at=then)
    assert calm[:, 0].tolist() == [7, 7, 1]


@pytest.mark.parametrize("how", ["purged", "expired", "unkept", "unkept and deleted"])
def test_a_group_reaches_back_no_further_than_what_is_in_it(store, name, how):
    wind, rain = make(store, f"{name}/run/wind"), make(store, f"{name}/run/rain")
    if how != "purged":
        wind.keep_history("1ms" if how == "expired" else None)
    then = time.time()
    assert store.open(name, at=then)["run/wind"][0, 0] == 7
    wind[:] = -1
    if how == "purged":
        store.purge(wind.name)
    if how == "unkept and deleted":
        store.delete(wind.name)
    while store.history(name):
        time.sleep(0.05)
    store.flush()  # A checkpoint forgets what it takes for needless.
    assert_refused(store, name, then)
    later = time.time()
    rain[:] = -1
    assert store.open(rain.name, at=then)[0, 0] == store.open(name, at=later)["run/rain"][0, 0] == 7


def test_a_name_does_not_reach_back_past_a_rename_that_was_purged(store, name):
    array = make(store, f"{name}/draft")
    then = time.time()
    array[:] = -1
    store.rename(f"{name}/draft", f"{name}/issued")
    store.purge(f"{name}/draft")
    assert_refused(store, f"{name}/issued", then)


def test_an_overwrite_just_after_the_search_for_a_moment_does_not_show(store, name, monkeypatch):
    array, find = make(store, name), _history.find_moment

    def find_and_overwrite(*arguments):
        found = find(*arguments)
        array[:] = -1
        return found

    then = time.time()
    monkeypatch.setattr("upwell._group.find_moment", find_and_overwrite)
    assert store.open(name, at=then)[0, 0] == 7
