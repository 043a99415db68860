"""A sound copy is not given up for one in the archive that is damaged or unfinished."""

import contextlib
import os
import subprocess
from unittest import mock

import numpy as np
from buckets import Endpoint
from harness import upwell as command
from harness import wait_until

import upwell


def cells_or_error(cluster):
    try:
        return cluster.connect(timeout=5)["a"][:]
    except upwell.Error as error:
        return error


def cached_but_damaged_in_the_archive(cluster):
    cells = np.random.default_rng(0).random((1, 256, 256))
    array = cluster.connect().create_array("a", cells.shape, "float64", chunks=cells.shape)
    older = set(cluster.dir.glob("archive/shards/*/*"))
    array[:] = cells
    cluster.run("flush")
    newer = set(cluster.dir.glob("archive/shards/*/*")) - older
    pack = max((path for path in newer if not path.suffix), key=lambda path: path.stat().st_size)
    damaged = bytearray(pack.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    pack.write_bytes(damaged)
    cluster.run("evict", "--tier", "memory")
    assert np.array_equal(array[:], cells)
    return cells


def test_evict_loses_no_chunk_whose_damage_nobody_has_met(cluster):
    cells = cached_but_damaged_in_the_archive(cluster)
    cluster.run("evict", "--tier", "disk")
    assert np.array_equal(cells_or_error(cluster), cells)


def test_readers_lose_no_chunk_whose_damage_nobody_has_met(make_cluster):
    cluster = make_cluster(nodes=2, memory="16MiB", disk="16MiB", scrub_rate="10KiB/s")
    other = cluster.connect().create_array("b", (128, 256, 256), "float64", chunks=(1, 256, 256))
    for step in range(len(other)):
        other[step] = np.random.default_rng(step).random((256, 256))
    cluster.run("flush")
    cluster.run("evict", "--tier", "disk")
    cells = cached_but_damaged_in_the_archive(cluster)
    for step in range(len(other)):
        for _ in range(3):
            other[step], other[step // 2]
        if step % 8 == 7:
            cluster.run("evict", "--tier", "memory")
    assert cluster.status()["totals"]["disk_cache_evictions"] > 0
    assert np.array_equal(cells_or_error(cluster), cells)


def test_a_full_cache_loses_no_chunk_whose_damage_nobody_has_met(make_cluster):
    cluster = make_cluster(nodes=2, memory="16MiB", disk="16MiB", scrub_rate="10KiB/s")
    cells = cached_but_damaged_in_the_archive(cluster)
    other = cluster.connect().create_array("b", (128, 256, 256), "float64", chunks=cells.shape)
    for step in range(len(other)):
        other[step] = cells[0] + step
        for _ in range(3):
            other[step // 2]
    cluster.run("flush")
    assert np.array_equal(cluster.connect()["a"][:], cells)


@contextlib.contextmanager
def s3_endpoint(objects):
    """Processes that start meanwhile use this endpoint."""
    with mock.patch.dict(os.environ), Endpoint() as endpoint:
        endpoint.objects = objects
        try:
            yield
        finally:
            endpoint.shutdown()


def test_a_gateway_on_each_machine_is_not_taken_for_a_copy(make_cluster):
    def places():
        return [key for key in list(objects) if "/place/" in key and "probe" not in key]

    with contextlib.ExitStack() as gateways:
        gateways.enter_context(s3_endpoint(objects := {}))
        cluster = make_cluster(nodes=3, shards=6, archive=Endpoint.location)
        for name in ("node-2", "node-3"):
            gateways.enter_context(s3_endpoint(objects))
            cluster.kill(name)
            cluster.up()
        cells = np.random.default_rng(0).random((1, 256, 256))
        cluster.connect().create_array("a", cells.shape, "float64", chunks=cells.shape)[:] = cells
        other = cluster.connect().create_array("b", (1, 64), "int8", chunks=(1, 1))
        cluster.run("flush")
        cluster.run("evict", "--tier", "disk")
        wait_until(lambda: len(places()) == 3)
        del objects[max(list(objects), key=lambda key: len(objects.get(key, b"")))]
        for value, name in enumerate(("node-1", "node-2", "node-3"), 1):
            cluster.kill(name)
            other[:] = value
            cluster.run("flush")
            cluster.up()
        cluster.down()


def test_a_half_made_copy_at_another_s3_endpoint_is_not_adopted(make_cluster):
    with s3_endpoint(original := {}):
        cluster = make_cluster(archive=Endpoint.location)
        cluster.connect().create_array("a", (2, 64), "int8", chunks=(1, 1))[0] = 1
        cluster.run("flush")
        cluster.run("evict", "--tier", "disk")
        cluster.down()
    with s3_endpoint({key: body for key, body in original.items() if "/shards/1" not in key}):
        cluster.up()
        cluster.connect()["a"][1] = 2
        with contextlib.suppress(subprocess.TimeoutExpired):  # It should wait for a whole copy.
            cluster.run("flush", check=False, timeout=5)
        cluster.down()
    with s3_endpoint(original):
        command("up", "--dir", cluster.dir, check=False)
        assert np.array_equal(cells_or_error(cluster), [[1] * 64, [2] * 64])
