"""What still goes wrong around etcd. The README's known issues describe each."""

import shutil
import subprocess

import pytest
from harness import upwell, wait_until
from test_deployment import Deployment
from test_up import ETCD

import upwell as package


def go_back(cluster, copy, names):
    for name in names:
        shutil.rmtree(cluster.dir / name)
        (copy / name).rename(cluster.dir / name)


@pytest.mark.xfail(raises=AssertionError, reason="only a node with a newer note can tell")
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
    upwell("up", "--dir", cluster.dir, check=False)
    try:
        value = cluster.connect(timeout=15)["a"][0]
    except package.Error:
        return
    assert value == 2


@pytest.mark.xfail(raises=AssertionError, reason="they cannot tell that no disk is old")
def test_two_members_start_after_a_power_cut_that_the_third_did_not_survive(tmp_path):
    site = Deployment(tmp_path)
    try:
        site.found()
        for machine in (1, 2, 3):
            site.stop("etcd", machine)
        for machine in (1, 2):
            site.start("etcd", machine)
        wait_until(lambda: site.run("admin", "flush", "--timeout=2s").returncode == 0, 5)
    finally:
        site.scrap()
