"""Many processes prepare parts, and one commit shows all of them or none."""

import threading
import time
from contextlib import nullcontext, suppress

import dask
import dask.array as da
import numpy as np
import pytest
import xarray as xr

import upwell
from upwell import _collective


def ticket_for(cluster, array, key, value):
    with cluster.prepare() as part:
        part.write(array, key, value)
    return part.ticket


def test_parts_from_other_processes_show_together_and_in_order(store, ocean):
    before, keys = ocean[...], [np.s_[1, :4], np.s_[1, 3:], np.s_[1:3, 0, ::2]]

    def stage(i):
        with store.prepare() as part:
            part.write(ocean, keys[i], -i)
        return part.ticket

    parts = map(dask.delayed(stage), range(3))
    tickets = dask.compute(*parts, scheduler="processes", num_workers=2)
    with store.prepare() as idle:
        pass
    np.testing.assert_array_equal(ocean[...], before)
    store.commit([*tickets, idle.ticket])
    for i, key in enumerate(keys):
        before[key] = -i
    np.testing.assert_array_equal(ocean[...], before)
    store.flush()
    store.evict("disk")
    np.testing.assert_array_equal(ocean[...], before)


def test_a_bad_ticket_spoils_the_commit_but_not_the_other_tickets(store, ocean):
    good, other = ticket_for(store, ocean, 0, -1), ticket_for(store, ocean, 1, -1)
    flipped = [other[:i] + bytes([other[i] ^ 1]) + other[i + 1 :] for i in range(len(other))]
    for bad in [*flipped, b"", other[:-1], other + b"\0", good]:
        with pytest.raises(upwell.InvalidArgument, match=r"damaged|twice"):
            store.commit([good, bad])
    ocean.drop(time=1)
    with pytest.raises(upwell.Dropped):
        store.commit([good, other])
    with pytest.raises(TypeError):
        store.commit(good)
    assert ocean[0, 0, 1] == 1
    store.commit([good])
    assert ocean[0, 0, 1] == -1


def test_a_ticket_commits_only_once(store, ocean):
    ticket = ticket_for(store, ocean, 0, -1)
    store.commit([ticket])
    ocean[0] = 5
    with pytest.raises(upwell.AlreadyExists):
        store.commit([ticket_for(store, ocean, 1, -1), ticket])
    assert (ocean[0] == 5).all() and ocean[1, 0, 0] == 63


def test_a_part_that_failed_has_no_ticket(store, ocean):
    with pytest.raises(IndexError), store.prepare() as part:
        part.write(ocean, 6, 0)
    with pytest.raises(RuntimeError):
        assert part.ticket


def test_a_part_follows_the_shape_of_its_own_time(store, ocean, other):
    other().append(np.zeros((7, 9), "f4"))
    ticket = ticket_for(store, ocean, -1, 3)
    other().append(np.zeros((7, 9), "f4"))
    store.commit([ticket])
    assert ocean[5:, 0, 0].tolist() == [315, 3, 0]


def test_parts_append_a_step_with_its_time(store, name):
    run = store.create_group(name)
    run.create_array("time", 0, "i8", dims="time", attrs={"units": "hours since 2027-01-06"})
    sst = run.create_array("sst", (0, 4), "f4", dims=("time", "x"))
    for step in range(2):
        tickets = []
        for x in range(4):
            with store.prepare() as part:
                part.resize(sst, time=step + 1)
                part.write(sst, (step, x), 10 * step + x)
            tickets.append(part.ticket)
        with store.transaction() as transaction:
            transaction.add_tickets(tickets)
            transaction.resize(run, time={"time": [6 * step]})
            transaction.publish(run, step)
    stored = xr.open_dataset(run, published=True)
    assert stored.sst.sel(time="2027-01-06T06").values.tolist() == [10, 11, 12, 13]


def test_a_step_of_many_ranks_and_variables_fits_one_commit(store, name):
    run = store.create_group(name)
    arrays = [run.create_array(f"v{i}", (1, 40, 40), "i2", chunks=(1, 8, 8)) for i in range(40)]
    tickets = []
    for y in range(40):
        edits = upwell._native.Transaction()
        for array in arrays:
            boxes = np.array([[[0, 1, 1], [y, y + 1, 1], [x, x + 1, 1]] for x in range(40)])
            edits.write(array._native.info().id, boxes, np.full(40, y, "i2"))
        tickets.append(store._session.client.prepare(edits))
    assert sum(map(len, tickets)) > 1 << 20  # More than a record of the log may take.
    store.commit(tickets)
    assert all((np.arange(40) == array[0].T).all() for array in arrays)


@pytest.mark.parametrize("how", [{"region": {"time": slice(0, 4)}}, {"append_dim": "time"}])
def test_a_block_that_fails_leaves_the_dataset_as_it_was(url, how):
    def failing(block, block_id=None):
        if block_id == (3, 0):
            raise ArithmeticError
        return block + 1

    old = xr.Dataset({"sst": (("time", "x"), np.zeros((4, 5)))})
    upwell.to_upwell(old, url)
    cells = da.zeros((4, 5), chunks=(1, 5)).map_blocks(failing, dtype=float)
    with pytest.raises(ArithmeticError):
        upwell.to_upwell(old.copy(data={"sst": cells}), url, **how)
    xr.testing.assert_identical(xr.open_dataset(url), old)


@pytest.fixture(scope="module")
def hasty():
    with upwell.local_cluster(nodes=3, memory="128MiB", disk="1GiB", write_window="2s") as cluster:
        yield cluster


def test_tickets_go_stale_unless_they_are_held(hasty, store):
    array = hasty.create_array("stale", 2, "i4")
    forgotten = ticket_for(hasty, array, 0, 1)
    with pytest.raises(upwell.InvalidArgument, match="another cluster"):
        store.commit([forgotten])
    probe = hasty.create_array("probe", 1, "i4")
    with pytest.raises(upwell.TimedOut, match="stale"):  # A hold would keep one that is still good.
        for later in [ticket_for(hasty, probe, 0, 1) for _ in range(12)]:
            time.sleep(5)
            hasty.commit([later])
    deadline = time.monotonic() + 120
    while True:
        with hasty.hold_parts():
            held = ticket_for(hasty, array, 1, 2)
            time.sleep(5)
            released = time.monotonic()
        with pytest.raises(upwell.TimedOut, match="stale"):
            hasty.commit([held, forgotten])
        try:
            hasty.commit([held])
            break
        except upwell.TimedOut:  # Which is right only if this process was too slow for the window.
            if not released + 1 < time.monotonic() < deadline:
                raise
    assert array[...].tolist() == [0, 2]


@pytest.mark.parametrize("compute", [True, False])
def test_dask_may_take_longer_than_the_write_window(hasty, compute):
    def slow(block, block_id=None):
        time.sleep(5 * block_id[0])
        return block + 1

    url, cells = hasty.url(f"slow-{compute}"), da.zeros(2, chunks=1).map_blocks(slow, dtype=float)
    upwell.to_upwell(xr.Dataset({"a": ("x", np.zeros(2))}), url)
    later = upwell.to_upwell(
        xr.Dataset({"a": ("x", cells)}), url, region={"x": slice(0, 2)}, compute=compute
    )
    if not compute:
        later.compute()
    assert xr.open_dataset(url).a.values.tolist() == [1, 1]


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("collective", [False, True])
def test_a_part_commits_only_under_the_labels_of_its_values(
    store, name, collective, restarts, monkeypatch
):
    planned, send = threading.Event(), _collective.send

    def watched_send(session, build, deliver):
        return send(session, build, lambda edits: planned.set() or deliver(edits))

    monkeypatch.setattr(_collective, "send", watched_send)

    def hour(number):
        return xr.Dataset({"sst": ("time", [float(number)])}, {"time": [number]})

    upwell.to_upwell(hour(12), store.url(name), append_dim="time")
    run = store[name]
    ranks = [store.collective(key=name, rank=rank, ranks=2) for rank in range(2 * collective)]
    with ranks[0].part() if collective else store.prepare() as part:
        part.write(run["sst"], np.s_[:1], hour(12).sst + 0.5)
    assert not collective or planned.wait(60)  # A rank plans its part in the background.
    if restarts:
        run.unpublish(0)
    upwell.to_upwell(hour(18 - 9 * restarts), store.url(name), append_dim="time")
    with pytest.raises((ValueError, upwell.Unavailable)) if restarts else nullcontext():
        if collective:
            with ranks[1].part():
                pass
            ranks[1].wait()
        else:
            store.commit([part.ticket])
    for steps in ranks:
        with suppress(ValueError, upwell.Unavailable):
            steps.close()
    assert run["sst"][:].tolist() == ([9] if restarts else [12.5, 18])
