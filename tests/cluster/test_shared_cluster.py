"""What one user does, within all limits, leaves the cluster usable for the others."""

import base64
import contextlib
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import wait_until
from test_users import DIMS, assert_within_memory_cap, noise, total

import upwell


def test_a_listing_that_passes_one_message_is_whole_and_of_one_version(cluster):
    db = cluster.connect()
    names = [f"g/m{number}" for number in range(72)]
    for name in names:
        notes = {"history": base64.b64encode(os.urandom(375_000)).decode()}
        db.create_array(name, 1, "u1", attrs=notes)
    db.create_array("g/a", 1, "u1")
    done = threading.Event()

    def move_between_first_and_last_page():
        while not done.is_set():
            db.rename("g/a", "g/z")
            db.rename("g/z", "g/a")

    with ThreadPoolExecutor() as pool:
        moving = pool.submit(move_between_first_and_last_page)
        try:
            for _ in range(6):
                assert set(db.list()) - {"g"} in ({*names, "g/a"}, {*names, "g/z"})
        finally:
            done.set()
        moving.result()
    cluster.run("delete", "g", "--recursive")
    assert not db.list()


def test_snapshots_whose_names_pass_one_message_can_be_listed_opened_and_released(make_cluster):
    db = make_cluster(memory="256MiB").connect()
    array = db.create_array("a", 1, "u1")
    array[:] = 1
    names = [f"{number:05}" + "x" * 1019 for number in range(24_500)]
    with ThreadPoolExecutor(64) as pool:
        for _ in pool.map(array.snapshot, names):
            pass
    array[:] = 2
    assert db.open("a", snapshot=names[-1])[0] == 1
    db.delete_snapshot(names[0])
    assert sorted(db.snapshots()) == names[1:]


def test_a_layout_of_maps_on_an_array_of_series_is_built_in_parts(cluster):
    array = cluster.connect().create_array("a", (1, 300, 300), "u1", dims=DIMS, chunks=(1024, 1, 1))
    cells = np.zeros(array.shape, "u1")
    array[0, :, 7] = cells[0, :, 7] = np.arange(300).astype("u1")
    array.add_layout(chunks={"time": 1, "y": 300, "x": 300})
    assert total(cluster, "layout_built_bytes") > 0
    assert (array[:] == cells).all()


def test_a_huge_layout_does_not_hold_up_a_small_one(cluster):
    db = cluster.connect()
    huge = db.create_array("huge", (4096, 2**20, 2**20), "u1", dims=DIMS, chunks=(1, 1024, 1024))
    huge[::64, 0, 0] = 1
    huge.add_layout(chunks={"time": 64, "y": 64, "x": 64}, wait=False)
    wait_until(lambda: all(node["layout_built_bytes"] for node in cluster.status()["nodes"]))
    small = db.create_array("small", (16, 8, 8), "f4", dims=DIMS, chunks=(1, 8, 8))
    small[:] = 1
    small.add_layout(chunks={"time": 4, "y": 2, "x": 2}, wait=False)
    wait_until(lambda: small.layouts[0].built)


@pytest.mark.parametrize("rows", [512, 32])
def test_parts_that_fill_the_disks_give_way_to_other_writers_and_small_ones_stay(
    make_cluster, rows
):
    cluster = make_cluster(disk="64MiB", write_window="4s")
    db, greedy = cluster.connect(), cluster.connect(timeout=2)
    form = {"shape": (4000, 512, 512), "dtype": "u4", "chunks": (1, 32, 512), "codec": "none"}
    model, own = db.create_array("model", **form), greedy[db.create_array("own", **form).name]
    cells, tickets = noise(512, 512), []

    def prepare(client, array, step, rows):
        with client.prepare() as part:
            part.write(array, (step, slice(rows)), cells[:rows])
        return part.ticket

    with db.hold_parts(), cluster.connect().hold_parts():
        small = [prepare(db, model, 20, 32)]
        with contextlib.suppress(upwell.Unavailable, upwell.NoSpace):
            for step in range(4000):
                tickets.append(prepare(greedy, own, step, rows))
        small.append(prepare(db, model, 21, 1))
        model[:16] = cells
        db.commit(small)
        with pytest.raises(upwell.TimedOut, match="given up"):
            cluster.connect().commit(tickets)
    assert (model[20, :32] == cells[:32]).all()
    assert not db["own"][0].any()


def test_a_commit_of_parts_that_gave_way_ends_although_a_node_has_restarted(make_cluster):
    cluster = make_cluster(disk="64MiB", write_window="4s")
    db, greedy = cluster.connect(), cluster.connect(timeout=2)
    form = {"shape": (4000, 512, 512), "dtype": "u4", "chunks": (1, 32, 512), "codec": "none"}
    model, own = db.create_array("model", **form), greedy[db.create_array("own", **form).name]
    cells, tickets = noise(512, 512), []
    with cluster.connect().hold_parts():
        with contextlib.suppress(upwell.Unavailable, upwell.NoSpace):
            for step in range(4000):
                with greedy.prepare() as part:
                    part.write(own, step, cells)
                tickets.append(part.ticket)
        model[:16] = cells
        follower = next(node for node in cluster.status()["nodes"] if not node["committer"])
        cluster.kill(f"node-{follower['id']}")
        cluster.up()
        with pytest.raises(upwell.TimedOut, match="prepare the parts again"):
            cluster.connect(timeout=30).commit(tickets)
    assert not db["own"][0].any()


def test_a_reduction_of_large_chunks_that_are_mostly_fill_stays_within_the_memory(cluster):
    shape = (8, 4096, 4096)
    db = cluster.connect()
    array = db.create_array("a", shape, "u4", dims=DIMS, chunks=(1, *shape[1:]))
    with ThreadPoolExecutor() as pool:
        for sums in pool.map(lambda _: array.reduce("sum", ("y", "x")), range(4)):
            assert not sums.any()
    assert_within_memory_cap(cluster)

    cells = np.zeros((2, 1500, 1001), "u4")
    cells[:, ::3, 5:9] = noise(2, 500, 4) % 1000
    patchy = db.create_array("b", cells.shape, "u4", dims=DIMS, chunks=cells.shape)
    patchy[:] = cells
    for axis, dim in enumerate(DIMS):
        assert (patchy.reduce("sum", dim) == cells.sum(axis)).all()


def test_writes_of_many_small_chunks_stay_within_the_memory(make_cluster):
    cluster = make_cluster(nodes=2, memory="64MiB")
    cells = noise(240_000, 4)
    array = cluster.connect().create_array("a", (4, *cells.shape), "u4", chunks=(1, 1, 4))

    def write(step):
        array[step, :70_000] = cells[:70_000]

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(write, range(4)))
    assert (array[:, :70_000:997] == cells[:70_000:997]).all()
    assert_within_memory_cap(cluster)
    with pytest.raises(upwell.LimitExceeded, match=r"`memory`.*split it"):
        array[0] = cells
    assert_within_memory_cap(cluster)


@pytest.fixture
def many_parts(make_cluster):
    cluster = make_cluster(nodes=2, memory="32MiB")
    db, tickets = cluster.connect(), []
    array = db.create_array("a", (12, 40_000, 4), "u1", chunks=(1, 1, 4))
    for step in range(12):
        with db.prepare() as part:
            part.write(array, step, step + 1)
        tickets.append(part.ticket)
    return cluster, array, tickets


def test_parts_of_more_chunks_than_the_memory_tracks_commit(many_parts):
    cluster, array, tickets = many_parts
    cluster.connect().commit(tickets[:2])
    assert (array[:3, -1, 0] == [1, 2, 0]).all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see the README's known issues")
def test_parts_of_more_chunks_than_the_memory_tracks_stay_within_it(many_parts):
    cluster, _, tickets = many_parts
    cluster.connect().commit(tickets)
    assert_within_memory_cap(cluster)


@pytest.mark.xfail(reason="see journal/bugs/large-chunks-pass-the-memory.md", strict=False)
def test_chunks_of_half_the_memory_stay_within_it(make_cluster):
    cluster = make_cluster(disk="2GiB")
    db, cells = cluster.connect(), noise(4096, 4096)
    array = db.create_array("a", (3, *cells.shape), "u4", chunks=(1, *cells.shape))
    array[:] = cells
    db.flush()
    db.evict("memory")
    assert (array[:] == cells).all()
    assert_within_memory_cap(cluster)
