"""A write that another overtakes stores its own cells, as it meant them, or nothing."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr
from plain_runs import new_run
from stateful.c_client import CClient, Refused

import upwell


def computed_after(action, cells):
    def make():
        action()
        return np.array(cells)

    return da.from_delayed(dask.delayed(make)(), np.shape(cells), float)


def test_open_parts_of_one_collective_keep_their_own_cells(store, name):
    array = store.create_array(name, (3, 2), "f8")

    def save(row):
        with steps.part() as part:
            part.write(array, row, np.full(2, row))
        steps.wait()

    with store.collective() as steps, ThreadPoolExecutor(1) as other:
        save(0)
        with steps.part() as part:
            part.write(array, 1, np.full(2, 1))
            other.submit(save, 2).result()
    assert array[:, 0].tolist() == [0, 1, 2]


def test_a_thread_hears_of_its_failure_after_another_has(store, name):
    array, steps = store.create_array(name, 2, "f8"), store.collective()
    with steps.part() as part:
        part.write(array, 5, 1.0)
    with ThreadPoolExecutor(1) as other:
        assert isinstance(other.submit(steps.wait).exception(), IndexError)
    with pytest.raises(IndexError):
        steps.wait()


def test_coordinates_that_are_added_at_once_all_stay_coordinates(store, name, monkeypatch):
    from upwell._xarray import creating

    def add(label):
        upwell.to_upwell(xr.Dataset(coords={label: (f"{label}s", [1])}), store.url(name), mode="a")

    def overtaken(*args):
        monkeypatch.undo()
        add("second")
        return creating._merged_attributes(*args)

    upwell.to_upwell(xr.Dataset({"v": ("x", [1, 2])}), store.url(name))
    monkeypatch.setattr(creating, "_merged_attributes", overtaken)
    add("first")
    assert set(xr.open_dataset(store.url(name)).coords) == {"first", "second"}


@pytest.mark.parametrize(
    ("step", "options"),
    [
        (1, {"append_dim": "time"}),
        (0, {"upsert": "time"}),
        (0, {"region": "auto"}),
        (0, {"region": "auto", "atomic": False}),
        (0, {"mode": "a"}),
    ],
)
def test_an_update_is_not_stored_under_a_packing_that_came_meanwhile(store, name, step, options):
    data = xr.Dataset({"v": ("time", [2.0])}, {"time": [0]})
    upwell.to_upwell(data, store.url(name), encoding={"v": {"dtype": "i2", "scale_factor": 0.5}})
    array = store[name]["v"]
    cells = computed_after(lambda: array.attrs.update(scale_factor=0.25), [8.0])
    with pytest.raises(ValueError, match="scale_factor"):
        upwell.to_upwell(
            xr.Dataset({"v": ("time", cells)}, {"time": [step]}), store[name], **options
        )
    assert array[:].tolist() == [4]


def test_lazy_labels_may_be_replaced_with_all_that_they_label(store, name):
    data = xr.Dataset({"v": ("x", [1.0, 2.0])}, {"lat": ("x", [5.0, 6.0])})
    upwell.to_upwell(data, store.url(name))
    moved = data.assign_coords(lat=data.lat + 1)
    upwell.to_upwell(moved.chunk(1), store.url(name), mode="r+")
    xr.testing.assert_identical(xr.load_dataset(store.url(name)), moved)


@pytest.mark.parametrize("how", ["withdrawn", "unpublished"])
def test_an_overtaken_append_of_c_keeps_no_cells_of_another_time(store, name, how):
    run = new_run(store, name, ())
    with contextlib.closing(CClient(store.address)) as client, contextlib.ExitStack() as cleanup:
        change = client._make("transaction_begin", client.cluster)
        cleanup.callback(client._library.upwell_transaction_close, change)
        client.call("transaction_append", change, client.open_group(name, cleanup), 0, 9.0)
        run.resize(time={"time": [12]})
        run["sst"][0] = 12
        if how == "withdrawn":
            run.publish(0)
            run.unpublish(0)
        with pytest.raises(Refused):
            client.call("transaction_commit", change)
    assert (run["time"][:].tolist(), run.latest()) == ([12], None)
