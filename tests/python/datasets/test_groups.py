"""Datasets: arrays that share dimensions, and change together or not at all."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import upwell


@pytest.fixture
def run(store, name):
    group = store.create_group(name, {"title": "a run"})
    group.create_array("time", 0, "int32", dims="time", attrs={"units": "hours since 2020-01-01"})
    group.create_array("sst", (0, 4), "float32", dims=("time", "x"), chunks=(2, 3))
    group.create_array("x", 4, "float32", dims="x")
    group.append({"time": [0, 6], "sst": np.zeros((2, 4))})
    return group


def test_a_group_lists_its_members(store, run):
    run.create_array("ice/cover", 3, "uint8")
    assert list(run) == ["sst", "time", "x", "ice"]
    assert run.list() == ["ice/cover", "sst", "time", "x"]
    assert run.sizes == {"time": 2, "x": 4}
    assert dict(store[run.name].attrs) == {"title": "a run"}


@pytest.mark.parametrize(
    "change",
    [
        lambda run: run.append({"sst": np.zeros(4)}),
        lambda run: run.append({"time": [12], "sst": np.zeros((2, 4))}),
        lambda run: run.append({"time": 12, "sst": np.zeros(5)}),
        lambda run: run.append({"time": 12.5, "sst": np.zeros(4)}),
        lambda run: run["sst"].append(np.zeros(4)),
        lambda run: run["sst"].resize(time=3),
        lambda run: run.resize(time=3),
        lambda run: run.create_array("ssh", (3, 4), "float32", dims=("time", "x")),
    ],
)
def test_what_would_be_inconsistent_or_mislabelled_is_refused_whole(run, change):
    with pytest.raises(ValueError, match=r"time|sst"):
        change(run)
    assert (run["time"].shape, run["sst"].shape, len(run.list())) == ((2,), (2, 4), 3)


def test_a_resize_brings_its_labels(run):
    run.resize(time={"time": [12, 18]}, x=5)
    assert run["time"][:].tolist() == [0, 6, 12, 18]
    assert run["sst"].shape == (4, 5)
    assert run["sst"].latest() == 1


def test_steps_and_their_labels_appear_together(run, other):
    def append(client):
        group = other()
        for hour in range(client * 10, client * 10 + 4):
            group.append({"time": hour, "sst": np.full(4, hour)}, repeat_labels=True)

    with ThreadPoolExecutor(4) as pool:
        appends = [pool.submit(append, client) for client in range(1, 5)]
        while not all(append.done() for append in appends):
            with run.snapshot() as frozen:
                assert (frozen["sst"][2:] == frozen["time"][2:][:, None]).all()
        [append.result() for append in appends]
    assert len(set(run["time"][:])) == 18


def test_a_drop_keeps_the_labels(run):
    run.drop(time=slice(0, 1))
    assert run["time"][:].tolist() == [0, 6]
    with pytest.raises(upwell.Dropped):
        run["sst"][0]


def test_a_transaction_commits_all_or_nothing(run):
    time, sst, row = run["time"], run["sst"], np.ones(4, "f4")
    with pytest.raises(IndexError), run.transaction() as change:
        change.write(sst, 0, row)
        change.write(time, 2, 12)
    assert not sst[0].any()
    with run.transaction() as change:
        change.resize(time, time=3)
        change.resize(sst, time=3)
        change.write(time, -1, 12)
        change.write(sst, -1, row)
        row += 1
        change.write(sst, 0, row)
        change.publish(sst, 2)
        change.set_attrs(sst, {"revised": True})
    assert (time[:].tolist(), sst[:, 0].tolist()) == ([0, 6, 12], [2, 0, 1])
    assert (sst.latest(), sst.attrs["revised"]) == (2, True)
