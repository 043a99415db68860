"""Writes that wait for room must not keep it from each other."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import upwell

SHAPE, CHUNKS = (1300, 1500), (1, 180, 180)  # 15 MB a step, and half of it on each node.


def test_writes_that_were_given_up_hold_no_room(make_cluster):
    cluster = make_cluster(nodes=4, memory="16MiB", disk="64MiB", write_window="600s")
    array = cluster.connect().create_array("a", (2, *SHAPE), "int64", chunks=CHUNKS)
    array[0, 0, 0] = 0
    cluster.run("flush")
    hasty = cluster.connect(timeout=1)["a"]
    (cluster.dir / "archive").rename(cluster.dir / "away")
    with pytest.raises(upwell.Unavailable, match="archive is behind"):
        for value in range(20):
            cluster.connect(timeout=10)["a"][0] = value
    for _ in range(8):
        with pytest.raises(upwell.Unavailable):
            hasty[0] = -1
    (cluster.dir / "away").rename(cluster.dir / "archive")
    cluster.run("flush")
    array[:] = 7
    np.testing.assert_array_equal(array[:], 7)


def test_writes_that_together_exceed_the_disks_all_finish(make_cluster):
    cluster = make_cluster(nodes=4, memory="16MiB", disk="64MiB", write_window="600s")
    writers = 16
    array = cluster.connect(timeout=120).create_array(
        "a", (writers, *SHAPE), "int64", chunks=CHUNKS
    )
    with ThreadPoolExecutor(writers) as pool:
        list(pool.map(array.__setitem__, range(writers), range(writers)))
    for step in range(writers):
        np.testing.assert_array_equal(array[step], step)


def test_tiny_parts_that_wait_for_their_commit_stop_no_writer(make_cluster):
    cluster = make_cluster(nodes=2, disk="32MiB", checkpoint_interval="1s", write_window="10min")
    db, parts, rng = cluster.connect(), 100, np.random.default_rng(1)
    bulk = db.create_array("bulk", (1 << 16,), "int64", codec="none")
    small, tickets = db.create_array("small", (parts,), "int64"), []
    for number in range(parts):  # Each lands in another segment of the journals.
        with db.prepare() as part:
            part.write(small, number, number + 1)
        tickets.append(part.ticket)
        bulk[:] = rng.integers(2**62, size=bulk.shape)
    db.commit(tickets)
    cluster.down()
    cluster.up()
    np.testing.assert_array_equal(cluster.connect()["small"][:], np.arange(parts) + 1)
