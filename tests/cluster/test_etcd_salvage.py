"""`upwell recover --from-etcd`, when one member of etcd is all that is left."""

import shutil
import time

import pytest
from harness import upwell
from test_deployment import MACHINES, Deployment
from test_up import assert_holds, write


@pytest.mark.parametrize("trimmed", [False, True])
def test_one_member_brings_back_every_write(make_cluster, trimmed):
    cluster = make_cluster(write_window="5s") if trimmed else make_cluster()
    write(cluster, "a")
    while trimmed and not cluster.etcdctl("get", "upwell/v1/snapshot"):
        cluster.connect()["a"].attrs["flushed"] = time.time()
        cluster.run("flush")
    cluster.kill("etcd-1")  # So the last write needs the third.
    array = cluster.connect().create_array("last", shape=(1,), dtype="int8")
    array[0] = 7
    cluster.kill(*cluster.processes())
    for name in ("etcd-1", "etcd-2"):
        shutil.rmtree(cluster.dir / name)
    words = ["recover", "--dir", cluster.dir, "--from-etcd"]
    assert "no sound directory" in upwell(*words, cluster.dir / "etcd-1", check=False).stderr
    upwell(*words, cluster.dir / "etcd-3")
    cluster.up()
    assert_holds(cluster, "a")
    assert cluster.connect()["last"][0] == 7
    write(cluster, "b")
    cluster.run("flush")


@pytest.mark.parametrize("resumed", [False, True])
def test_the_steps_for_many_machines_work_beside_a_new_etcd_with_the_same_ids(tmp_path, resumed):
    site = Deployment(tmp_path)
    try:
        site.found()
        site.stop("etcd", 1)
        site.connect("writer").create_array("a", shape=(4,), dtype="int8")[:] = 3
        for kind, machine in list(site.running):
            site.stop(kind, machine)
        for machine in MACHINES:
            (tmp_path / f"etcd-{machine}").rename(tmp_path / f"old-{machine}")
        config = tmp_path / "etc/upwell.toml"

        def recover():
            words = ["recover", "--config", config, "--from-etcd"]
            if resumed:  # The member that stopped early has the log's start, as a cut-off run does.
                upwell(*words, tmp_path / "old-1")
            upwell(*words, tmp_path / "old-3")
            assert "another log" in upwell(*words, tmp_path / "old-1", check=False).stderr

        site.found(recover)
        assert site.connect("reader")["a"][:].tolist() == [3] * 4
    finally:
        site.scrap()
