"""Reads of kept steps work while a window drops the others."""

import numpy as np
import pytest
import xarray as xr

import upwell
from upwell import _reading


@pytest.mark.parametrize(
    "read",
    [
        lambda now: now[-1, [0]][0],
        lambda now: now.oindex[-1, 0],
        lambda now: now.reduce("max", index=-1),
    ],
)
def test_the_last_step_is_read_though_each_try_is_overtaken(store, name, monkeypatch, read):
    now = store.create_array(name, (0, 1), "i4", dims=("time", "x"))
    now.retain(1)
    now.append([7])
    check = _reading.shape_check

    def overtaken(*arguments):
        now.append([7])
        return check(*arguments)

    monkeypatch.setattr(_reading, "shape_check", overtaken)
    assert read(now) == 7
    with pytest.raises(upwell.Dropped):
        now[0]


def test_a_follower_that_lags_behind_the_window_reads_the_last_step(store, name):
    now = store.create_array(name, (0, 1), "i4", dims=("time", "x"))
    now.retain(1)
    now.append([0])
    follower = upwell.connect(store.address, timeout=31)[name]
    for step in range(1, 4):
        now.append([step])
        assert follower[-1] == step


def test_a_reduction_that_timed_out_does_not_wait_to_release_its_snapshot(ocean, monkeypatch):
    def silence(*_):
        raise upwell.Unavailable("no node answers")

    monkeypatch.setattr(upwell._reducing, "reduce", silence)
    monkeypatch.setattr(upwell._session.Session, "leave", lambda _: pytest.fail("it waited"))
    with pytest.raises(upwell.Unavailable):
        ocean.reduce("mean", weights=ocean)


def test_weights_may_have_dropped_steps_that_are_not_selected(store, name):
    run, cells = store.create_group(name), np.random.default_rng(1).random((2, 7, 4))
    for array, values in zip(("temp", "thickness"), cells, strict=True):
        run.create_array(array, (7, 4), "f8", dims=("time", "depth"))[:] = values
    temp, thickness = run["temp"], run["thickness"]
    thickness.drop(time=slice(0, 2))
    thickness.drop(time=3)
    means = np.average(cells[0], axis=1, weights=cells[1])
    for steps in (np.s_[4:], np.s_[6:1:-2], 2):
        got = temp.reduce("mean", over="depth", index=steps, weights=thickness)
        np.testing.assert_allclose(got, means[steps])
    with pytest.raises(upwell.Dropped):
        temp.reduce("mean", over="depth", index=np.s_[2:5], weights=thickness)
    data = xr.open_dataset(run).isel(time=slice(6, 1, -2))
    np.testing.assert_allclose(
        data.temp.upwell.mean("depth", weights=data.thickness), means[6:1:-2]
    )
