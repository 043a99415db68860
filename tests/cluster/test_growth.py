"""A cluster that is founded with three nodes gets more shards as it grows, under load."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

import numpy as np
import pytest
from harness import wait_until
from test_deployment import Deployment

import upwell

GRID = (12, 20)


def test_steps_of_an_old_array_fall_evenly_on_five_nodes_and_no_call_fails(make_cluster):
    cluster = make_cluster(shards=24, memory="64MiB", disk="256MiB")
    noise = np.random.default_rng(0).integers(0, 2**30, GRID, np.int32)
    writing = cluster.connect()
    array = writing.create_array(
        "field", (0, *GRID), "int32", dims=("time", "y", "x"), chunks=(1, 1, 1)
    )
    array.append(noise[None])
    first = array.snapshot("first")
    stop = Event()

    def append_and_read():
        step = array.shape[0]
        array.append(noise[None] + step)
        assert np.array_equal(array[step], noise + step)

    def keep_appending():
        while not stop.wait(0.2):
            append_and_read()

    def under_load(change):
        stop.clear()
        with ThreadPoolExecutor() as pool:
            load = pool.submit(keep_appending)
            try:
                change()
            finally:
                stop.set()
            load.result()

    def grow():
        for _ in range(2):
            cluster.add_node()
        wait_until(lambda: (now := cluster.status())["shards"] == 48 and not now["shards_moving"])

    def staged():
        return np.array([node["staged_bytes"] for node in cluster.status()["nodes"]])

    under_load(grow)
    for _ in range(3):
        append_and_read()
    before = staged()
    append_and_read()
    shares = staged() - before
    assert shares.max() <= 1.15 * shares.mean()
    cluster.run("flush")
    assert (cluster.dir / "archive" / "shards" / "47").exists()

    under_load(lambda: cluster.run("drain", 4, 5))
    cluster.run("flush")
    cluster.run("evict", "--tier", "disk")
    assert np.array_equal(array[...], noise + np.arange(array.shape[0])[:, None, None])
    assert np.array_equal(first[...], noise[None])


@pytest.mark.xfail(strict=True, raises=upwell.Error, reason="etcd keeps its three members")
def test_five_machines_with_three_copies_outlast_two_of_the_founders(tmp_path):
    site = Deployment(tmp_path)
    try:
        site.found()
        for machine in (4, 5):
            site.start("etcd", machine)
            site.start("node", machine)
        wait_until(lambda: site.run("admin", "rebalance", "--copies=3").returncode == 0, 120)
        credentials = site.credentials("writer")
        site.connect("writer").create_array("a", shape=(1,), dtype="int32")[:] = 1
        for machine in (2, 3):
            site.stop("etcd", machine)
        array = upwell.connect(site.address, credentials=credentials, timeout=10)["a"]
        array[:] = 2
    finally:
        site.scrap()
