"""What lets a flush be the last: `upwell close`, and the setting `flush_time`."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import upwell


def test_writers_keep_to_the_pace_of_a_slow_archive_and_do_not_fail(make_cluster):
    cluster = make_cluster(nodes=2, archive_rate="2MiB/s", flush_time="1s")
    client = cluster.connect()
    steps = client.create_array("steps", (24, 2**18), "int32", chunks=(1, 2**15), codec="none")
    cells = np.random.default_rng(1).integers(2**31, size=steps.shape, dtype="int32")
    backlogs = []
    for step in range(24):
        steps[step] = cells[step]
        backlogs.append(cluster.status()["totals"]["backlog_bytes_now"])
    assert max(backlogs) <= 12 * 2**20
    np.testing.assert_array_equal(steps[:], cells)


def noise(*shape):
    return np.random.default_rng(1).integers(2**31, size=shape, dtype="int32")


def test_writers_that_commit_at_once_keep_to_the_pace_too(make_cluster):
    cluster = make_cluster(nodes=2, archive_rate="8MiB/s", flush_time="100ms")
    db = cluster.connect()
    steps = db.create_array("steps", (16, 2**18), "int32", chunks=(1, 2**15), codec="none")
    tickets = []
    for step in range(16):
        with db.prepare() as part:
            part.write(steps, step, noise(2**18))
        tickets.append(part.ticket)

    def backlog_after(ticket):
        db.commit([ticket])
        return cluster.status()["totals"]["backlog_bytes_now"]

    with ThreadPoolExecutor(16) as pool:
        assert max(pool.map(backlog_after, tickets)) <= 6 * 2**20


def test_cells_that_compress_well_earn_no_room_for_others(make_cluster):
    cluster = make_cluster(nodes=2, archive_rate="4MiB/s", flush_time="500ms")
    steps = cluster.connect().create_array("steps", (116, 2**18), "int32", chunks=(1, 2**15))
    for step in range(100):
        steps[step] = 0
    cluster.run("flush")
    for step in range(100, 116):
        steps[step] = noise(2**18)
        assert cluster.status()["totals"]["backlog_bytes_now"] <= 7 * 2**20


def test_status_says_that_the_archive_has_every_write_only_after_a_flush(make_cluster):
    cluster = make_cluster(checkpoint_interval="1h")
    cluster.connect().create_array("a", 2, "int32")
    assert "The archive is behind" in cluster.status()["summary"][-1]
    cluster.run("flush")
    assert "The archive is behind" not in cluster.status()["summary"][-1]


def test_a_closed_cluster_takes_only_the_snapshots_that_reads_need(cluster):
    array = cluster.connect().create_array("a", 2, "int32")
    array[:] = 3
    cluster.run("close")
    with array.snapshot() as then:
        assert then[0] == 3
    with pytest.raises(upwell.Unavailable, match="no changes"):
        array.snapshot("named")
