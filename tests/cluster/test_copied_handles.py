"""A handle's copy in another process knows what the handle knew of its cluster."""

import pickle
import shutil
import subprocess
import sys

from served import serving
from test_across_recoveries import recover
from test_restored_clients import put_back, take_copy

import upwell

READ = """
import pickle, sys, upwell
copy = pickle.load(sys.stdin.buffer)
try:
    print(copy[0])
except upwell.Unavailable as error:
    print(error)
"""


def read_elsewhere(pickled):
    return subprocess.check_output([sys.executable, "-c", READ], input=pickled).decode().strip()


def test_copies_and_new_callers_outlast_the_node_that_was_named(make_cluster):
    cluster = make_cluster(nodes=3)
    first = cluster.address.split(",")[0]
    array = upwell.connect(first).create_array("run/a", 1, "i4")
    array[0] = 5
    with serving(first, cluster.dir / "credentials" / "reader") as server:
        cluster.kill("node-1")
        assert read_elsewhere(pickle.dumps(array)) == "5"
        assert server.get("/zarr/run/zarr.json")[0] == 200


def test_a_copy_outlasts_a_recovery_but_not_a_restore(make_cluster, tmp_path):
    cluster = make_cluster()
    array = cluster.connect().create_array("a", 1, "i4")
    cluster.run("backup", tmp_path / "backup")
    array[0] = 5
    cluster.run("flush")
    pickled = pickle.dumps(array)
    recover(cluster)
    assert read_elsewhere(pickled) == "5"
    cluster.down()
    shutil.rmtree(cluster.dir / "archive")
    recover(cluster, "--from", tmp_path / "backup")
    assert "earlier time" in read_elsewhere(pickled)


def test_a_copy_is_refused_after_all_disks_are_put_back(make_cluster, tmp_path):
    cluster = make_cluster()
    array = cluster.connect().create_array("a", 1, "i4")
    copy = take_copy(cluster, tmp_path / "copy")
    for _ in range(1000):
        array[0] = 5
    assert array.shape == (1,)  # It hears how far the log has got.
    pickled = pickle.dumps(array)
    put_back(cluster, copy)
    assert "earlier time" in read_elsewhere(pickled)
