"""Reads that take their cells from the memory of a node on the same machine."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from harness import wait_until

import upwell

SHAPE = (8, 128, 128)


def direct_reads(cluster):
    return cluster.status()["totals"]["direct_reads"]


def filled(cluster):
    array = cluster.connect().create_array("a", shape=SHAPE, chunks=(1, 64, 64), dtype="int32")
    array[:] = 1
    return array


def read_until_direct(cluster, array, value):
    before = direct_reads(cluster)

    def read():
        assert (array[:, 10:100, 20:120] == value).all()
        return direct_reads(cluster) > before

    wait_until(read)


def test_a_write_a_drop_and_a_removal_are_seen_at_once(cluster):
    array, other = filled(cluster), cluster.connect(timeout=77)
    read_until_direct(cluster, array, 1)
    other["a"][:] = 2
    read_until_direct(cluster, array, 2)
    other["a"].drop(dim_0=slice(0, 1))
    with pytest.raises(upwell.Dropped):
        array[0, :8, :8]
    assert (array[1, :8, :8] == 2).all()
    del other["a"]
    with pytest.raises(upwell.NotFound):
        array[1, :8, :8]


@pytest.mark.parametrize("number", [signal.SIGSTOP, signal.SIGKILL])
def test_a_node_that_stopped_shows_nothing_stale(cluster, number):
    array = filled(cluster)
    read_until_direct(cluster, array, 1)
    pid = cluster.pid("node-2")
    os.kill(pid, number)
    cluster.connect(timeout=77)["a"][:] = 2
    for step in range(SHAPE[0]):
        assert (array[step] == 2).all()
    if number == signal.SIGSTOP:
        os.kill(pid, signal.SIGCONT)


def test_images_that_leave_memory_under_a_reader_never_show_other_cells(make_cluster):
    cluster = make_cluster(memory="16MiB")
    shape = (192, 256, 256)
    array = cluster.connect().create_array("a", shape=shape, chunks=(1, 256, 256), dtype="int64")
    for step in range(shape[0]):
        array[step] = step
    cluster.run("flush")
    stop = threading.Event()

    def read(seed):
        random = np.random.default_rng(seed)
        while not stop.is_set():
            step = random.integers(shape[0])
            assert (array[step] == step).all()

    with ThreadPoolExecutor(6) as pool:
        readers = [pool.submit(read, seed) for seed in range(6)]
        try:
            wait_until(lambda: direct_reads(cluster) > 2000 or any(r.done() for r in readers), 150)
        finally:
            stop.set()
        for reader in readers:
            reader.result()


@pytest.mark.parametrize("settings", [{"direct_reads": "off"}, {"link_rate": "1GiB/s"}])
def test_they_can_be_turned_off(make_cluster, settings):
    cluster = make_cluster(**settings)
    array = filled(cluster)
    for _ in range(20):
        assert (array[0] == 1).all()
        time.sleep(0.1)
    assert direct_reads(cluster) == 0
