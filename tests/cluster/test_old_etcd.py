"""etcd is put back to an earlier copy, along with most of what could tell."""

import shutil
import subprocess

import pytest
from harness import BINARY, wait_until
from test_up import ETCD

import upwell


def is_waiting(cluster):
    return any("trust_log_through" in log.read_text() for log in cluster.dir.rglob("node*.log"))


def go_back(cluster, copy, names):
    for name in names:
        shutil.rmtree(cluster.dir / name)
        (copy / name).rename(cluster.dir / name)


def assert_nothing_is_served(cluster):
    words = [BINARY, "up", "--dir", cluster.dir]
    with subprocess.Popen(words, stdout=subprocess.DEVNULL) as up:
        try:
            wait_until(lambda: up.poll() is not None or is_waiting(cluster))
            with pytest.raises(upwell.Unavailable):
                cluster.connect(timeout=3)["a"][0]
        finally:
            up.kill()


@pytest.mark.parametrize("witness", ["one node", "an archive that is away"])
def test_no_node_serves_an_old_copy_of_etcd(cluster, tmp_path, witness):
    cluster.connect().create_array("a", shape=(1,), dtype="int8")[:] = 1
    cluster.down()
    subprocess.run(["cp", "-a", "--sparse=always", cluster.dir, tmp_path / "old"], check=True)
    cluster.up()
    cluster.connect()["a"][:] = 2
    cluster.down()
    go_back(cluster, tmp_path / "old", [*ETCD, "node-1", "node-2"])
    if witness == "one node":
        go_back(cluster, tmp_path / "old", ["archive"])
    else:
        go_back(cluster, tmp_path / "old", ["node-3"])
        (cluster.dir / "archive/cluster").rename(tmp_path / "unmounted")
    assert_nothing_is_served(cluster)


def test_a_copy_that_was_written_over_a_nodes_files_is_no_original(cluster, tmp_path):
    cluster.connect().create_array("a", shape=(1,), dtype="int8")[:] = 1
    cluster.down()
    subprocess.run(["cp", "-a", "--sparse=always", cluster.dir, tmp_path / "old"], check=True)
    cluster.up()
    cluster.connect()["a"][:] = 2
    cluster.run("flush")
    cluster.down()
    go_back(cluster, tmp_path / "old", [*ETCD, "archive"])
    for node in ("node-1", "node-2"):
        subprocess.run(["cp", "-r", tmp_path / "old" / node, cluster.dir], check=True)
    assert_nothing_is_served(cluster)
