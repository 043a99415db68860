"""A handle means one array or group for life, whatever becomes of its name."""

import contextlib
import pickle
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr

import upwell
from upwell._commit import commit
from upwell._session import Session


def days(value, start="2030-01-01", count=2):
    cells = np.full((count, 3), float(value))
    return xr.Dataset({"v": (("time", "x"), cells)}, {"time": xr.date_range(start, periods=count)})


def contents(store, name):
    group = store[name]
    arrays = {path: group[path] for path in group.list()}
    marks = {path: (a.dropped, a.latest(), a.retained_steps) for path, a in arrays.items()}
    cells = {path: a[...].tobytes() for path, a in arrays.items() if not a.dropped}
    return marks, cells, dict(group.attrs), list(group)


def publish_in_transaction(store, group):
    with store.transaction() as change:
        change.resize(group, time={"time": [2**31]})
        change.publish(group, 2)


EDITS = {
    "append": lambda store, g: g.append({"time": 2**31, "v": np.zeros(3)}),
    "attrs": lambda store, g: g.attrs.update(title="mine"),
    "create_array": lambda store, g: g.create_array("w", 3, "f4", dims="x"),
    "create_group": lambda store, g: g.create_group("inner"),
    "delete": lambda store, g: g.delete("v"),
    "drop": lambda store, g: g.drop(time=slice(0, 1)),
    "drop_dates": lambda store, g: g.drop(time="2030-01-01"),
    "rename": lambda store, g: g.rename("v", "w"),
    "retain": lambda store, g: g.retain(1),
    "transaction": publish_in_transaction,
    "unpublish": lambda store, g: g.unpublish(1),
    "add": lambda store, g: upwell.to_upwell(days(5).rename(v="w"), g, mode="a"),
    "extend": lambda store, g: upwell.to_upwell(days(5, "2030-01-03"), g, append_dim="time"),
    "overwrite": lambda store, g: upwell.to_upwell(days(5), g, mode="r+"),
    "overwrite_url": lambda store, g: upwell.to_upwell(days(5), store.url(g), mode="r+"),
    "replace": lambda store, g: upwell.to_upwell(days(5), g, mode="w"),
}


@pytest.fixture
def mine(store, name):
    upwell.to_upwell(days(1), store.url(f"{name}/latest"))
    return store[f"{name}/latest"]


def swap(store, name):
    store.rename(f"{name}/latest", f"{name}/earlier/run")
    upwell.to_upwell(days(2, "2031-01-01"), store.url(f"{name}/latest"))


@pytest.mark.parametrize("edit", EDITS.values(), ids=EDITS)
def test_an_edit_follows_its_group_through_a_rename(store, name, mine, edit):
    pickled = pickle.dumps(mine)
    upwell.to_upwell(days(1), store.url(f"{name}/twin"))
    swap(store, name)
    other, before = contents(store, f"{name}/latest"), contents(store, f"{name}/twin")
    edit(store, pickle.loads(pickled))
    edit(store, store[f"{name}/twin"])
    assert contents(store, f"{name}/earlier/run") == contents(store, f"{name}/twin") != before
    assert contents(store, f"{name}/latest") == other


@pytest.mark.parametrize("edit", EDITS.values(), ids=EDITS)
def test_an_edit_of_a_deleted_group_leaves_its_successor_alone(store, name, mine, edit):
    upwell.to_upwell(days(2), store.url(f"{name}/latest"), mode="w")
    before = contents(store, name)
    with pytest.raises(upwell.NotFound, match="deleted or replaced"):
        edit(store, mine)
    assert contents(store, name) == before


def test_readers_follow_a_rename(store, name, mine, tmp_path):
    array, inner = mine["v"], mine.create_group("inner")
    sources = [mine, array, store.url(mine), store.url(array)]
    pickled = pickle.dumps([array, xr.open_dataset(mine)])
    swap(store, name)
    assert (mine.name, inner.name) == (f"{name}/earlier/run", f"{name}/earlier/run/inner")
    for source in sources:
        assert xr.open_dataset(source).v.values.max() == 1
    again, lazy = pickle.loads(pickled)
    assert again[0, 0] == lazy.v.values.max() == 1
    with mine.snapshot() as frozen:
        store.rename(mine.name, f"{name}/oldest")
        assert (frozen["v"][0, 0], frozen.name) == (1, f"{name}/earlier/run")
    for index, source in enumerate([mine, array]):
        path = tmp_path / f"{index}.nc"
        upwell.export_files(source, path, select={"time": slice("2030-01-02", None)})
        xr.testing.assert_equal(xr.load_dataset(path), days(1).isel(time=[1]))
    array.drop(time="2030-01-01")
    assert (mine["v"].dropped, store[f"{name}/latest/v"].dropped) == ([range(1)], [])


def test_a_wait_is_for_its_own_group(store, name, mine):
    mine.unpublish(1)
    swap(store, name)
    with pytest.raises(upwell.TimedOut):
        mine.wait(1, timeout=0.05)
    assert mine.latest() == 0
    store.delete(mine.name)
    for ask in (mine.latest, mine.list, lambda: mine.wait(0, 5), lambda: xr.open_dataset(mine)):
        with pytest.raises(upwell.NotFound):
            ask()


def test_an_arrays_handle_overwrites_only_that_array(store, name, mine):
    array = mine["v"]
    swap(store, name)
    upwell.to_upwell(days(5).v.drop_vars("time"), array, mode="r+")
    assert (array[0, 0], store[f"{name}/latest/v"][0, 0]) == (5, 2)


def test_the_handle_through_which_a_group_is_replaced_has_the_new_one(store, name, mine):
    other = store[f"{name}/latest"]
    upwell.to_upwell(days(5), mine, mode="w")
    assert mine["v"][0, 0] == 5
    with pytest.raises(upwell.NotFound):
        other["v"]


@contextlib.contextmanager
def trading_names(store, one, other):
    """Each commit swaps the two, so both names always exist."""

    def trade(draft):
        for old, new in ((one, f"{one}-"), (other, one), (f"{one}-", other)):
            draft.edits.rename(old, new, False)

    def keep_trading():
        while not done.wait(0.002):
            commit(store._session, trade)

    done = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        trading = pool.submit(keep_trading)
        try:
            yield
        finally:
            done.set()
        trading.result()


def test_dates_are_those_of_the_handles_own_group_during_renames(store, name, mine):
    upwell.to_upwell(days(2, "2029-12-31"), store.url(f"{name}/older"))
    array, last_day = mine["v"], days(1).v[1:]
    with trading_names(store, f"{name}/latest", f"{name}/older"):
        for _ in range(60):
            mine.drop(time="2030-01-01")
            array.drop(time="2030-01-01")
            array[1:] = last_day
    assert array.dropped == [range(1)]


def test_stored_weights_are_found_during_renames(store, name, mine):
    store.create_group(f"{name}/empty")
    array, weights = mine["v"], mine.create_array("area", 3, "f8", dims="x", fill_value=2)
    weights[:] = 3
    with trading_names(store, f"{name}/latest", f"{name}/empty"):
        for _ in range(40):
            assert array.reduce("sum", "x", weights=weights).tolist() == [9, 9]
            array.retain(5)


def test_the_attributes_of_what_is_gone_do_not_read_as_absent(store, name, mine):
    handles = mine, mine["v"]
    store.delete(f"{name}/latest")
    for attrs in (handle.attrs for handle in handles):
        for ask in (attrs.get, attrs.pop, attrs.setdefault):
            with pytest.raises(upwell.NotFound):
                ask("scale_factor", 1)
        with pytest.raises(upwell.NotFound):
            attrs.clear()
    for names in (mine, mine.attrs):
        with pytest.raises(upwell.NotFound):
            assert "v" in names


def test_an_array_that_appears_while_it_is_opened_is_an_array(store, name, monkeypatch):
    def come_just_too_late(*_):
        monkeypatch.undo()
        store.create_array(name, 3, "i4")
        raise upwell.NotFound(name)

    monkeypatch.setattr(Session, "open_array", come_just_too_late)
    assert store[name][:].tolist() == [0, 0, 0]
