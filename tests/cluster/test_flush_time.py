"""What lets a flush be the last: `upwell close`, and the setting `flush_time`."""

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


def test_a_closed_cluster_takes_only_the_snapshots_that_reads_need(cluster):
    array = cluster.connect().create_array("a", 2, "int32")
    array[:] = 3
    cluster.run("close")
    with array.snapshot() as then:
        assert then[0] == 3
    with pytest.raises(upwell.Unavailable, match="no changes"):
        array.snapshot("named")
